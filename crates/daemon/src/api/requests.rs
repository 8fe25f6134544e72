//! A customer who was asked by radio knows only of their own payments. So the till tells them when someone else has paid
//! that sale, and their button asks for no more than the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harrow_base::RequestId;
use harrow_charter::Amount;
use harrow_node::pairing::Sale;
use harrow_node::{Handset, IdempotencyKey, Text};

use super::sales::wording;
use super::texts::key_in_text;
use super::till::{load_sales, till_of};
use super::{Problem, bills};
use crate::driver::{Handle, Turn};

/// In a rush there is always news, and each look reads all the sales.
const LOOK_GAP: Duration = Duration::from_secs(3);

/// Twice a sale's life, since its request may have been late. After that the customer has no button, unless it is a bill.
const NEWS_LIFE: Duration = Duration::from_secs(24 * 3600);

/// Looks at the start, and after any news. It keeps no state, so a crash loses no text.
pub(crate) fn watch(handset: Handle<Handset>) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        loop {
            let look = |turn: Turn<Handset>| (turn.store.last_notice(), tell_customers(turn));
            // If the disk has failed, it is done next time.
            if let Ok((last, Ok(()))) = runtime.block_on(handset.ask(look)) {
                runtime.block_on(handset.feed_moves_from(last));
            }
            std::thread::sleep(LOOK_GAP);
        }
    });
    Ok(())
}

fn tell_customers(turn: Turn<Handset>) -> Result<(), Problem> {
    let (sales, bills) = (load_sales(&turn)?, bills::load(&turn)?);
    let is_recent = |at| turn.now.since(at) <= NEWS_LIFE;
    let is_asking = |sale: &&Sale| {
        sale.customer.is_some() && sale.is_open() && (is_recent(sale.opened_at) || bills.contains(&sale.id))
    };
    let asking = Vec::from_iter(sales.iter().filter(is_asking));
    let numbers = BTreeSet::from_iter(asking.iter().map(|sale| sale.number));
    // What each payer has paid for each sale.
    let (mut paid, mut lately_paid) = (BTreeMap::new(), BTreeSet::new());
    for seller in BTreeSet::from_iter(asking.iter().map(|sale| sale.seller)) {
        let till =
            till_of(&turn, seller, sales.clone(), |_, sale| sale.is_some_and(|it| numbers.contains(&it)))?;
        let ids = BTreeSet::from_iter(till.paid.iter().filter_map(|it| it.for_id));
        paid.extend(ids.into_iter().map(|id| (id, till.shares_of(id))));
        lately_paid
            .extend(till.paid.iter().filter(|it| is_recent(it.taking.received_at)).map(|it| it.for_id));
    }
    for sale in asking.into_iter().filter(|sale| lately_paid.contains(&Some(sale.id))) {
        let (Some(recipient), Some(parts)) = (sale.customer, paid.get(&sale.id)) else { continue };
        let sum = |is_own: bool| {
            let parts = parts.iter().filter(|&&(payer, _)| (payer == recipient) == is_own);
            parts.fold(0, |sum: u64, (_, part)| sum.saturating_add(*part)).min(sale.amount.hundredths())
        };
        if sum(false) > 0 && !turn.node.charter().has_left(recipient) && sum(true) < sale.amount.hundredths()
        {
            let part = Amount::try_from(sum(false)).unwrap_or(sale.amount);
            let text =
                Text { sender: sale.seller, recipient, body: wording(sale, false).paid_by_others(part) };
            write_once(Turn { node: &mut *turn.node, ..turn }, sale.id, text);
        }
    }
    Ok(())
}

/// Its id comes from the sale and the words, so each look, and each disk, writes the same text.
fn write_once(turn: Turn<Handset>, sale: RequestId, text: Text) {
    let hash = blake3::Hasher::new().update(&sale.0.to_le_bytes()).update(text.body.as_bytes()).finalize();
    let id = RequestId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("there are 32 bytes")) >> 11);
    let (now, key) = (turn.now, IdempotencyKey::of(id, &text.body));
    if let Err(Problem(_, why)) =
        key_in_text(turn, id, text, |node, text| node.write_under(now, id, text, key))
    {
        tracing::debug!(sale = sale.0, why, "a customer cannot be told of another's payment");
    }
}
