//! What a till can learn of the first try of a request by radio, which a lost disk may have made under another number.

use std::collections::{BTreeMap, BTreeSet};

use harrow_node::pairing::{Sale, Unpaid, tag_of};
use harrow_node::{Handset, IdempotencyKey, SaleNumber, Tick};

use crate::driver::Turn;
use crate::sale_keys;

/// It leaves out the sale's number, so the customer is asked once whichever a disk draws.
pub fn key_of(sale: &Sale) -> IdempotencyKey {
    IdempotencyKey::of(sale.id, &format!("{} {}", sale.amount.hundredths(), sale.note))
}

/// Whether the customer's handset has answered that an earlier try was cancelled.
pub fn was_cancelled(handset: &Handset, sale: &Sale) -> bool {
    let asked = handset.post().zip(sale.customer);
    asked.is_some_and(|(post, customer)| post.was_withdrawn(sale.seller, customer, key_of(sale)))
}

/// A request may be paid if its customer has paid a number that it could have drawn, and that no sale had at the time.
/// `opened` has the number and the tick of each of the till's sales.
pub fn doubt_other_numbers(turn: &Turn<Handset>, unpaid: &mut [Unpaid], opened: Vec<(SaleNumber, Tick)>) {
    let asked =
        BTreeSet::from_iter(unpaid.iter().filter_map(|it| Some((it.sale.seller, it.sale.asked_before()?))));
    if asked.is_empty() {
        return;
    }
    let (opened, mut strays) = (BTreeSet::from_iter(opened), BTreeMap::<_, BTreeSet<_>>::new());
    for held in turn.node.held_takings() {
        if asked.contains(&(held.taking.payee, held.taking.payer))
            && let Some(tag) = tag_of(&held.taking, turn.node.charter())
            && opened.range((tag, Tick::default())..=(tag, held.arrived)).next().is_none()
        {
            strays.entry(held.taking.payer).or_default().insert(tag);
        }
    }
    let mut keys = None;
    for Unpaid { sale, may_be_paid, .. } in unpaid {
        if let Some(tags) = sale.asked_before().and_then(|customer| strays.get(&customer)) {
            let load = || turn.node.sale_number_key(sale.seller).map(|it| sale_keys::all(turn.folder, it));
            let keys = keys.get_or_insert_with(load).iter().flatten();
            *may_be_paid |= keys.flat_map(|key| sale.possible_numbers(key)).any(|it| tags.contains(&it));
        }
    }
}
