//! What becomes of a till's days when its disk is restored or mended, or is given another disk's certificates.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::MemberId;
use harrow_ledger::wallet::{Held, Labels, Tick, crossing, restoring};

use super::book::{Book, Booking, ENDED_DAYS, Entry};
use super::calendar::is_by_hand;
use super::cursors::{self, CURSORS, Cursor};
use super::lines::{KEPT_BOOKINGS, keep_bookings, moved_refunds, rows_of};
use super::{DAYS, DayStart, FIRST_TICKS, load_recent, shown};
use crate::wallet::links::LINKS;
use crate::wallet::pairing::SALES;
use crate::wallet::sales::{TICKS, Ticker};
use crate::wallet::suspicion::Suspicion;

/// For a disk that is being restored: each till goes on from its next tick, and knows that it may have lost days.
pub fn begin_again(disk: &Disk, writes: &mut Writes) -> Result<(), Damaged> {
    for (member, next) in TICKS.load::<Vec<_>>(disk)? {
        cursors::begin_again(member, next, disk, writes);
    }
    settle_bookings(disk, writes);
    Ok(())
}

/// A damaged disk is worth keeping without them.
pub fn settle_bookings(disk: &Disk, writes: &mut Writes) {
    TICKS.rows(disk).flatten().for_each(|(member, _)| _ = keep_bookings(member, disk, writes));
}

/// For what is left of a damaged disk: no tick is given twice, and no day rests on the lost wallet.
pub fn mend(disk: &mut Disk) -> Result<(), Damaged> {
    let mut next = BTreeMap::from_iter(TICKS.rows(disk).flatten());
    let takings = restoring::takings(disk)?.into_values().map(|held| (held.taking.payee, held.arrived));
    let days = ENDED_DAYS.rows(disk).flatten();
    let lines = days.flat_map(|((of, _), day)| day.lines.into_iter().map(move |line| (of, line.tick)));
    let sales = SALES.rows(disk).flatten().map(|(_, sale)| (sale.seller, sale.opening.tick));
    for (member, tick) in takings.chain(lines).chain(sales) {
        let next = next.entry(member).or_default();
        *next = cursors::after(tick).max(*next);
    }
    for (member, mut recent) in Vec::from_iter(DAYS.rows(disk).flatten()) {
        for day in &mut recent {
            *day = DayStart { payments_before: usize::MAX, unaccounted: 0, ..*day };
            let next = next.entry(member).or_default();
            *next = day.first_tick.max(*next);
        }
        DAYS.insert(disk, &member, &recent);
    }
    disk.take_table(TICKS.prefix);
    next.iter().for_each(|(member, tick)| TICKS.insert(disk, member, tick));
    Ok(())
}

/// The first tick since the disk was blank, restored or mended.
pub fn first_tick(member: MemberId, disk: &Disk) -> Result<Tick, Damaged> {
    Ok(FIRST_TICKS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default())
}

/// When the member has pressed *End the day* on this disk.
pub fn cashed_up(member: MemberId, disk: &Disk) -> Result<BTreeSet<Time>, Damaged> {
    let (book, recent) = (Book::load(member, disk)?, load_recent(member, disk)?);
    let starts = book.days().map(|day| day.began_on).chain(recent.iter().map(|day| day.began_on));
    Ok(starts.filter(|&it| is_by_hand(it)).collect())
}

/// Has the live disk turn down the cursors of the one that it replaces. If that one's clock was behind, they would pass for
/// old ones of its own.
pub fn disown_cursors(member: MemberId, live: &mut Disk, replaced: &Disk) -> Result<(), Damaged> {
    let takings = restoring::takings(replaced)?.into_values().map(|held| held.arrived);
    let refunds = moved_refunds(member, replaced)?.into_values().filter_map(|it| Some(it.moved?.0));
    let shown = rows_of(member, &shown::SHOWN, replaced)?.into_values().map(|(_, tick)| tick);
    let given = takings.chain(refunds).chain(shown).map(cursors::after);
    let firsts = FIRST_TICKS.load::<BTreeMap<_, _>>(replaced)?.remove(&member);
    let own = rows_of(member, &CURSORS, live)?;
    let next = Ticker::load(member, live)?.next;
    for cursor in given.chain(firsts).chain(rows_of(member, &CURSORS, replaced)?.into_keys()) {
        if Tick::default() < cursor && cursor < next && !own.contains_key(&cursor) {
            CURSORS.insert(live, &(member, cursor), &Cursor::Void);
        }
    }
    Ok(())
}

/// Which of two disks was in use later.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Later {
    Live,
    Other,
}

/// Gives the live disk the member's takings that only the other has. They come as the witnesses would bring them: with no
/// link, after every sale, and in doubt. One can count in a live day only if it is of a day that nobody has cashed up.
pub fn carry_takings(member: MemberId, live: &mut Disk, other: &Disk, later: Later) -> Result<(), Damaged> {
    let (suspicion, others_days) = (Suspicion::load(member, live)?, Book::load(member, other)?);
    let open_since = match later {
        Later::Live => load_recent(member, live)?.pop().map_or(Time::NEVER, |day| day.began_on),
        Later::Other => Time::ZERO,
    };
    let first = Ticker::load(member, live)?.next.max(Tick(1));
    let (mut next, mut uncounted, mut writes) = (first, Vec::new(), Writes::default());
    let (mut links, mut overtaken) = (LINKS.load::<BTreeMap<_, _>>(live)?, Vec::new());
    crossing::carry_takings(live, other, &mut writes, |held @ &Held { received_on, .. }| {
        let (entry, key) = (Entry::of(&held.taking), (member, held.taking.payer, held.taking.seq));
        // An order that is left in hand would keep its sale waiting for the certificate that comes here.
        overtaken.extend(links.remove(&key).filter(|link| link.certified.is_none()).map(|_| key));
        if received_on < open_since || others_days.booking(entry).is_some() {
            uncounted.push(entry);
        }
        let may_be_refunded = held.may_be_refunded || suspicion.may_have_paid(entry.customer);
        let arrived = next;
        next = cursors::after(arrived);
        Labels { arrived, received_on, is_recovered: true, may_be_refunded }
    })?;
    overtaken.iter().for_each(|key| LINKS.remove(&mut writes, key));
    uncounted.into_iter().for_each(|it| KEPT_BOOKINGS.put(&mut writes, &(member, it), &Booking::Earlier));
    if next > first {
        TICKS.put(&mut writes, &member, &next);
        if !FIRST_TICKS.load::<BTreeMap<_, _>>(live)?.contains_key(&member) && later == Later::Other {
            FIRST_TICKS.put(&mut writes, &member, &first);
        }
    }
    writes.apply_to(live);
    Ok(())
}
