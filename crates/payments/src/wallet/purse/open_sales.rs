//! The sales and bills that outlast their wallet, when that is damaged or put on a shelf.
//!
//! An order bears its sale's number, which no other sale has. So any disk can tell from the certificates whether the sale is paid,
//! and a till that may lack some says that it cannot tell. No certificate shows that a sale was cancelled, so that crosses too.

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

/// Whether open or cancelled. An earlier release's number may be another sale's too, so no other disk can judge it.
fn unpaid(rows: &Disk) -> Vec<Sale> {
    let (is_paid, sales) = (paid_outright(rows), SALES.rows(rows).flatten().map(|(_, sale)| sale));
    sales.filter(|sale| sale.number.is_unique() && !is_paid(sale)).collect()
}

/// Leaves only the unpaid sales of a damaged disk. Any other would seem unpaid if its taking were lost.
pub(super) fn salvage(rows: &mut Disk) {
    let kept = unpaid(rows);
    rows.take_table(SALES.prefix);
    kept.iter().for_each(|sale| SALES.insert(rows, &sale.id, sale));
}

/// Cancels the sales of the `live` wallet that the `other` has cancelled, unless it has been paid their price. The other may
/// have ended those only because it lacked the payments.
pub(super) fn carry_cancellations(live: &mut Disk, other: &Disk) -> Result<(), Damaged> {
    let ends = unpaid(other).into_iter().filter_map(|sale| Some((sale.number, sale.cancelled_at?)));
    let (ends, mut paid) = (BTreeMap::from_iter(ends), BTreeMap::<_, i128>::new());
    for (_, link) in LINKS.load::<Vec<_>>(live)?.into_iter().filter(|(_, link)| link.certified.is_some()) {
        *paid.entry(link.sale()).or_default() += link.order.amount();
    }
    for (id, sale) in SALES.load::<Vec<_>>(live)?.into_iter().filter(|(_, sale)| sale.is_open()) {
        let is_short = paid.get(&Some(sale.number)).is_none_or(|&sum| sum < sale.amount.into());
        if let Some(&ended_at) = ends.get(&sale.number).filter(|_| is_short) {
            tracing::info!(
                member = sale.seller.0,
                sale = id.0,
                "a cancellation is carried over from a shelf"
            );
            SALES.insert(live, &id, &Sale { cancelled_at: Some(ended_at), ..sale });
        }
    }
    Ok(())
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
    // A withdrawn bill crosses so that no older backup can bring it back.
    let crosses = |sale: &Sale| sale.is_open() || bills.contains_key(&(member, sale.id));
    for sale in unpaid(other).into_iter().filter(|sale| crosses(sale) && !numbers.contains(&sale.number)) {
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
