//! What a till can learn of the first try of a request by radio, which a lost disk may have made.

use std::collections::BTreeSet;

use harrow_node::pairing::{Sale, Unpaid, number_borne_by};
use harrow_node::{Handset, IdempotencyKey, SaleNumber};

/// It leaves out the sale's number, so the customer is asked once even if an earlier release made the first try.
pub fn key_of(sale: &Sale) -> IdempotencyKey {
    IdempotencyKey::of(sale.id, &format!("{} {}", sale.amount.hundredths(), sale.note))
}

/// Whether the customer's handset has answered that an earlier try was cancelled.
pub fn was_cancelled(handset: &Handset, sale: &Sale) -> bool {
    let asked = handset.post().zip(sale.customer);
    asked.is_some_and(|(post, customer)| post.was_withdrawn(sale.seller, customer, key_of(sale)))
}

/// An earlier release gave the first try a tag, where this one gives a longer number. So a request may be paid if its customer
/// has paid its price under a tag that none of the `known` sales has.
pub fn doubt_tagged_tries(handset: &Handset, unpaid: &mut [Unpaid], known: Vec<SaleNumber>) {
    let terms = |sale: &Sale| Some((sale.seller, sale.asked_before()?, sale.amount));
    let asked = BTreeSet::from_iter(unpaid.iter().filter_map(|it| terms(&it.sale)));
    if asked.is_empty() {
        return;
    }
    let known = BTreeSet::from_iter(known);
    let is_stray = |tag: SaleNumber| !tag.is_unique() && !known.contains(&tag);
    let takings = handset.held_takings().into_iter().map(|held| &held.taking);
    let strays = takings.filter_map(|it| {
        let terms = (it.payee, it.payer, it.amount);
        (asked.contains(&terms) && number_borne_by(it, handset.charter()).is_some_and(is_stray))
            .then_some(terms)
    });
    let strays = BTreeSet::from_iter(strays);
    unpaid.iter_mut().for_each(|it| it.may_be_paid |= terms(&it.sale).is_some_and(|it| strays.contains(&it)));
}
