//! The sales and bills that outlast their wallet, when that is damaged or put on a shelf.
//!
//! An order bears its sale's number, which no other sale has. So any disk can tell from the certificates whether the sale is paid,
//! and a till that may lack some says that it cannot tell. The exception is a sale with a refunded part: see [`sales_in_doubt`].

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Duration, RequestId};
use harrow_charter::MemberId;
use harrow_ledger::wallet::standing::derived_id;
use harrow_ledger::wallet::{Origin, SaleOpening, Tick, restoring};

use crate::wallet::links::LINKS;
use crate::wallet::pairing::{BILLS, SALES, Sale};
use crate::wallet::sales::{TICKS, Ticker};
use crate::wallet::today::STAMP_LEAD_MAX;

/// Says whether these rows show a payment of a sale's whole price. The till judges one that was paid in parts, or has no link.
pub(super) fn paid_outright(rows: &Disk) -> impl Fn(&Sale) -> bool + use<> {
    let mut paid = BTreeMap::<_, Vec<_>>::new();
    for ((seller, ..), link) in LINKS.rows(rows).flatten().filter(|(_, link)| link.certified.is_some()) {
        paid.entry((seller, link.sale())).or_default().push((link.heard, link.order.amount()));
    }
    move |sale| {
        let mut links = paid.get(&(sale.seller, Some(sale.number))).into_iter().flatten();
        links.any(|&(heard, sum)| sale.opening.first_tick(sale.number) <= heard && sum >= sale.amount.into())
    }
}

/// Those that may still be paid. An earlier release's number may be another sale's too, so no other disk can judge it.
fn unpaid(rows: &Disk) -> Vec<Sale> {
    let (is_paid, sales) = (paid_outright(rows), SALES.rows(rows).flatten().map(|(_, sale)| sale));
    sales.filter(|sale| sale.is_open() && sale.number.is_unique() && !is_paid(sale)).collect()
}

/// The sales that no other wallet can judge, since only this one's ticks say whether a part was refunded before the last came.
/// A damaged wallet may have lost the refund, so parts that add up to the price are enough.
pub fn sales_in_doubt(rows: &Disk) -> BTreeSet<RequestId> {
    let purchases = restoring::requests(rows).unwrap_or_default().into_values().map(|it| it.purchase);
    let refunded: BTreeSet<_> =
        purchases.filter_map(|it| Some((it.payer, it.payee, it.paid_for.refund_of()?))).collect();
    let mut parts = BTreeMap::<_, (i128, bool)>::new();
    for ((seller, ..), link) in LINKS.rows(rows).flatten().filter(|(_, link)| link.certified.is_some()) {
        let (sum, has_refund) = parts.entry((seller, link.sale())).or_default();
        *sum += link.order.amount();
        *has_refund |= refunded.contains(&(seller, link.order.payer, link.order.seq));
    }
    let is_in_doubt = |sale: &Sale| {
        let parts = parts.get(&(sale.seller, Some(sale.number)));
        parts.is_some_and(|&(sum, has_refund)| has_refund || sum >= sale.amount.into())
    };
    unpaid(rows).into_iter().filter(is_in_doubt).map(|sale| sale.id).collect()
}

/// The unpaid sales that any wallet can judge.
fn crossing(rows: &Disk) -> Vec<Sale> {
    let in_doubt = sales_in_doubt(rows);
    unpaid(rows).into_iter().filter(|sale| !in_doubt.contains(&sale.id)).collect()
}

/// Leaves only the unpaid sales of a damaged disk. Any other would seem unpaid if its taking were lost.
pub(super) fn salvage(rows: &mut Disk) {
    let kept = crossing(rows);
    rows.take_table(SALES.prefix);
    kept.iter().for_each(|sale| SALES.insert(rows, &sale.id, sale));
}

/// Gives a member's `live` wallet the unpaid sales that only their `other` one has. It must have that one's takings already.
/// The `housemates`' sales share its ids.
pub(super) fn carry(
    member: MemberId,
    live: &mut Disk,
    other: &Disk,
    housemates: &Disk,
) -> Result<(), Damaged> {
    let (own, theirs): (BTreeMap<_, _>, BTreeMap<_, _>) = (SALES.load(live)?, SALES.load(housemates)?);
    let numbers = BTreeSet::from_iter(own.values().map(|sale| sale.number));
    let (takings, links) = (restoring::takings(live)?, LINKS.load::<Vec<_>>(live)?);
    let (bills, next) = (BILLS.load::<BTreeMap<_, _>>(other)?, Ticker::load(member, live)?.next);
    for sale in crossing(other).into_iter().filter(|sale| !numbers.contains(&sale.number)) {
        // Two disks' ticks need not agree. It must come before all that this one has heard since it was opened.
        let since = takings.values().filter(|it| sale.opened_on <= Some(it.stamp.time() + STAMP_LEAD_MAX));
        let named = links.iter().filter(|(_, link)| link.sale() == Some(sale.number));
        let heard = since.map(|held| held.arrived).chain(named.map(|(_, link)| link.heard));
        let tick = heard.fold(sale.opening.tick.min(next), Tick::min);
        // Here only its stamp can tell a payment that is older than the sale.
        let origin = match sale.opening.origin {
            Origin::New => Origin::Unchecked { since_start: Duration::ZERO },
            origin => origin,
        };
        let is_taken = own.contains_key(&sale.id) || theirs.contains_key(&sale.id);
        let id = if is_taken { RequestId(derived_id(&("sale", sale.id, sale.number))) } else { sale.id };
        if bills.contains_key(&(member, sale.id)) {
            BILLS.insert(live, &(member, id), &());
        }
        tracing::info!(member = member.0, sale = id.0, "an unpaid sale is carried over from a shelf");
        SALES.insert(live, &id, &Sale { id, opening: SaleOpening { tick, origin }, ..sale });
        TICKS.insert(live, &member, &Tick(next.0.saturating_add(1)));
    }
    Ok(())
}
