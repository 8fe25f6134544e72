//! Merges the tills of two disks: their takings, links, sales, days, and what each has noted of its refunds.
//!
//! The result has all that either knew, and of what both knew the first record stands. So backups give the same till in any
//! order and number. The disk that is added to keeps its ticks, so that nothing old is news to one who follows it.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_ledger::wallet::{Held, Labels, Tender, Tick, restoring};

use super::book::{Book, Booking, Entry};
use super::cursors::{self, Move};
use super::lines::{CARRIED_REFUNDS, KEPT_BOOKINGS, RefundTicks, late_bookings, moved_refunds, rows_of};
use super::timeline::{Event, interleave};
use super::{DAYS, DayStart, FIRST_TICKS, load_recent, midnight_before};
use crate::rules::Seq;
use crate::wallet::links::{LINKS, LinkedOrder};
use crate::wallet::pairing::{SALES, Sale};
use crate::wallet::sales::{SALES_KEPT, TICKS};
use crate::wallet::suspicion::Suspicion;

/// A payee, a payer and the payment's number.
type Key = (MemberId, MemberId, Seq);

/// Adds another disk's tills to those of a disk, which keeps its own wallet.
pub fn add_tills(disk: &mut Disk, other: &Disk) -> Result<(), Damaged> {
    let payees = restoring::takings(other)?.into_keys().map(|(payee, ..)| payee);
    for member in BTreeSet::from_iter(payees.chain(TICKS.rows(other).flatten().map(|(it, _)| it))) {
        merge(member, disk, other)?.apply_to(disk);
    }
    Ok(())
}

fn merge(member: MemberId, disk: &Disk, other_disk: &Disk) -> Result<Writes, Damaged> {
    let (mut own, mut other) = (Rows::load(member, disk)?, Rows::load(member, other_disk)?);
    if let Ok(Some(bookings)) = late_bookings(member, other_disk) {
        other.kept_bookings = bookings;
    }
    let (has_archived, mut writes) = (restoring::archived(disk)?, Writes::default());
    let first_tick = FIRST_TICKS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
    let [own_ticks, other_ticks] = [&own, &other].map(Rows::ticks);
    let next_tick = other.renumber(&own, first_tick);
    TICKS.put(&mut writes, &member, &next_tick);
    let moves = |rows: &Rows, ticks: BTreeSet<(Tick, Entry)>| {
        Vec::from_iter(ticks.into_iter().filter_map(|(from, entry)| {
            let first = if other.had_first(&own, entry) { &other } else { &own };
            Some(Move { from, place: rows.line(entry)?.0, to: first.line(entry)?.0 })
        }))
    };
    let (own_moves, other_moves) = (moves(&own, own_ticks), moves(&other, other_ticks));
    cursors::merge(member, [(disk, &own_moves), (other_disk, &other_moves)], next_tick, &mut writes);

    let suspicion = Suspicion::load(member, disk)?;
    restoring::carry_takings(disk, other_disk, &mut writes, |key @ (_, payer, _)| {
        let (held, known) = (other.takings.get(&key)?, own.takings.get(&key));
        let &Held { arrived, received_on, is_recovered, may_be_refunded, .. } = held;
        // That is about what the wallet has no record of.
        let may_be_refunded =
            known.map_or(may_be_refunded || suspicion.may_have_paid(payer), |it| it.may_be_refunded);
        let labels = Labels { arrived, received_on, is_recovered, may_be_refunded };
        other.had_first(&own, Entry::of(&held.taking)).then_some(labels)
    })?;
    let is_dropped = |key: &Key| !own.takings.contains_key(key) && has_archived(*key);
    for (key, held) in other.takings.iter().filter(|(key, _)| !is_dropped(key)) {
        let first = if other.had_first(&own, Entry::of(&held.taking)) { held } else { &own.takings[key] };
        match merge_links([&own, &other].map(|it| it.links.get(key)), first.arrived) {
            Some(linked) => LINKS.put(&mut writes, key, &linked),
            // No receipt has covered a link that is not certified, so its payer sends it again.
            None => LINKS.remove(&mut writes, key),
        }
    }
    // A sale would seem unpaid without its taking.
    let dropped = other.links.iter().filter(|(key, _)| is_dropped(key));
    let dropped = BTreeSet::from_iter(dropped.filter_map(|(_, linked)| linked.sale()));
    let sales = other.sales.values().filter(|sale| !dropped.contains(&sale.number));
    merge_sales(member, disk, sales, &(&own.paid_in_time() | &other.paid_in_time()), &mut writes)?;
    for (&entry, ticks) in other.refunds.iter().filter(|(entry, _)| other.had_first(&own, **entry)) {
        CARRIED_REFUNDS.put(&mut writes, &(member, entry), ticks);
    }
    for (entry, ..) in other.lines() {
        let [owns, others] = [&own, &other].map(|it| it.kept_bookings.get(&entry));
        let is_replaced = others == Some(&Booking::Counted) || other.had_first(&own, entry);
        if is_replaced && owns != others && owns != Some(&Booking::Counted) {
            KEPT_BOOKINGS.remove(&mut writes, &(member, entry));
            others.into_iter().for_each(|booking| KEPT_BOOKINGS.put(&mut writes, &(member, entry), booking));
        }
    }

    let open = later_day(&own, &other);
    // A taking that the disk has archived is not carried over, so it has no line of the other's open day to defer to.
    own.defer_to(&other);
    let mut dropped = own.book.list_again(disk, |entry| other.line(entry));
    dropped.extend(other.book.list_again(other_disk, |entry| own.line(entry)));
    other.defer_to(&own);
    own.book.merge(disk, &mut writes, other.book);
    dropped.retain(|&entry| own.line(entry).is_none());
    own.book.drop_lines(&mut writes, |line| dropped.contains(&line.entry));
    if let Some(open) = open {
        let began_on = own.book.free_name(open.began_on, &[]);
        DAYS.put(&mut writes, &member, &[DayStart { began_on, ..open }].into());
    }
    Ok(writes)
}

/// An order's first link stands, and can only gain its note.
fn merge_links(links: [Option<&LinkedOrder>; 2], arrived: Tick) -> Option<LinkedOrder> {
    let certified = links.into_iter().flatten().filter(|it| it.certified.is_some());
    let mut first = certified.clone().min_by_key(|it| it.heard)?.clone();
    if let Some(noted) = certified.filter(|it| !it.memo.note.is_empty()).min_by_key(|it| it.heard) {
        first.memo.note.clone_from(&noted.memo.note);
    }
    let heard = if first.certified == Some(first.heard) { arrived } else { first.heard };
    Some(LinkedOrder { heard, certified: Some(arrived), ..first })
}

/// A sale was opened when either disk first opened it, and is cancelled if either cancelled it, unless the other saw it
/// `paid_in_time`. An id that the disk has given to another sale stays with that.
fn merge_sales<'a>(
    seller: MemberId,
    disk: &Disk,
    others: impl Iterator<Item = &'a Sale>,
    paid_in_time: &BTreeSet<RequestId>,
    writes: &mut Writes,
) -> Result<(), Damaged> {
    let mut sales = SALES.load::<BTreeMap<_, _>>(disk)?;
    let terms = |it: &Sale| (it.seller, it.number, it.amount, it.customer);
    for other in others {
        let own = sales.entry(other.id).or_insert_with(|| other.clone());
        if terms(own) == terms(other) {
            let (first, second) = if other.age() < own.age() { (other, &*own) } else { (&*own, other) };
            *own = Sale {
                cancelled_at: first
                    .cancelled_at
                    .or(second.cancelled_at)
                    .filter(|_| !paid_in_time.contains(&other.id)),
                opened_on: first.opened_on.or(second.opened_on),
                ..first.clone()
            };
            SALES.put(writes, &own.id, own);
        }
    }
    let mut sales = Vec::from_iter(sales.values().filter(|sale| sale.seller == seller));
    sales.sort_by_key(|sale| sale.age());
    sales.iter().rev().skip(SALES_KEPT).for_each(|sale| SALES.remove(writes, &sale.id));
    Ok(())
}

/// Of the two open days, the one that began later goes on. What came before it and is in no day is then filed by its date.
fn later_day(own: &Rows, other: &Rows) -> Option<DayStart> {
    let began_s = |it: &Rows| it.open.map(|day| day.began_on.as_secs());
    let (later, earlier, start) = if began_s(other) > began_s(own) {
        (other, own, DayStart { payments_before: usize::MAX, unaccounted: 0, ..other.open? })
    } else {
        (own, other, own.open?)
    };
    let kept = later.lines().filter(|&(entry, ..)| !earlier.had_first(later, entry));
    let added = earlier.lines().filter(|&(entry, ..)| earlier.had_first(later, entry));
    let (before, since): (Vec<_>, Vec<_>) = kept
        .map(|(_, tick, date)| (tick, start.follows(tick, date)))
        .chain(added.map(|(_, tick, date)| (tick, date < start.began_on)))
        .filter(|&(tick, _)| tick > Tick::default())
        .partition(|&(_, is_before)| is_before);
    let after = before.iter().map(|(tick, _)| Tick(tick.0.saturating_add(1))).max().unwrap_or_default();
    let first_tick = since.iter().map(|&(tick, _)| tick).min().unwrap_or(after);
    Some(DayStart { first_tick, ..start })
}

/// One member's till, as one disk has it.
struct Rows {
    takings: BTreeMap<Key, Held>,
    links: BTreeMap<Key, LinkedOrder>,
    sales: BTreeMap<RequestId, Sale>,
    /// Those whose money has moved.
    refunds: BTreeMap<Entry, RefundTicks>,
    kept_bookings: BTreeMap<Entry, Booking>,
    book: Book,
    open: Option<DayStart>,
    member: MemberId,
    next: Tick,
}

impl Rows {
    /// The takings of a damaged disk are worth keeping without its days.
    fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let mut rows = Self {
            takings: restoring::takings(disk)?,
            links: LINKS.load(disk)?,
            sales: SALES.load(disk)?,
            refunds: moved_refunds(member, disk).unwrap_or_default(),
            kept_bookings: rows_of(member, &KEPT_BOOKINGS, disk).unwrap_or_default(),
            book: Book::load(member, disk).or_else(|_| Book::load(member, &Disk::new()))?,
            open: load_recent(member, disk).unwrap_or_default().pop(),
            member,
            next: TICKS.rows(disk).flatten().find(|(of, _)| *of == member).unwrap_or((member, Tick(0))).1,
        };
        rows.takings.retain(|&(payee, ..), _| payee == member);
        rows.links.retain(|&(payee, ..), _| payee == member);
        rows.sales.retain(|_, sale| sale.seller == member);
        rows.open = rows.open.or_else(|| rows.day_of_last_line());
        Ok(rows)
    }

    /// The sales that are not cancelled, and whose price the stall has held at some time.
    fn paid_in_time(&self) -> BTreeSet<RequestId> {
        let (mut parts, mut refunded) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        self.links.values().for_each(|linked| parts.entry(linked.sale()).or_default().push(linked));
        for (refund, ticks) in &self.refunds {
            // One that the till learned of late may have come before any later part.
            let asked = ticks.made_on.map_or(ticks.asked, |_| Tick::default());
            refunded.entry((refund.customer, refund.seq)).or_default().push((asked, refund.amount));
        }
        let is_paid = |sale: &&Sale| {
            let named = parts.get(&Some(sale.number)).into_iter().flatten();
            let mut tenders = Vec::from_iter(named.filter_map(|LinkedOrder { order, certified, .. }| {
                let certified = certified.filter(|&it| it >= sale.opening.tick)?;
                let stamp = self.takings.get(&(self.member, order.payer, order.seq))?.stamp;
                let refunds = refunded.get(&(order.payer, order.seq)).cloned().unwrap_or_default();
                Some(Tender { order, certified, stamp, recovered_from: None, refunds })
            }));
            tenders.sort_by_key(|it| it.certified);
            let mut in_turn = tenders.iter().enumerate();
            in_turn.any(|(at, it)| {
                Tender::makes_up(sale.amount, &tenders[..at], it.order.amount(), it.certified)
            })
        };
        self.sales.values().filter(|sale| sale.is_open()).filter(is_paid).map(|sale| sale.id).collect()
    }

    /// For a disk that has never had the date.
    fn day_of_last_line(&self) -> Option<DayStart> {
        let began_on = midnight_before(self.lines().max_by_key(|&(_, tick, date)| (tick, date))?.2);
        let first_tick =
            self.lines().filter(|&(.., date)| date >= began_on).map(|(_, tick, _)| tick).min()?;
        Some(DayStart { began_on, first_tick, payments_before: usize::MAX, unaccounted: 0 })
    }

    /// Each taking and refund, with the tick and the date at which the till learned of it.
    fn lines(&self) -> impl Iterator<Item = (Entry, Tick, Time)> {
        let takings = self.takings.values().map(|it| (Entry::of(&it.taking), it.arrived, it.received_on));
        let refunds = self.refunds.iter().filter_map(|(&entry, it)| Some((entry, it.moved?)));
        takings.chain(refunds.map(|(entry, (tick, date))| (entry, tick, date)))
    }

    fn ticks(&self) -> BTreeSet<(Tick, Entry)> {
        self.lines().map(|(entry, tick, _)| (tick, entry)).collect()
    }

    fn line(&self, entry: Entry) -> Option<(Tick, Time)> {
        if entry.refund.is_some() {
            return self.refunds.get(&entry)?.moved;
        }
        self.takings.get(&(self.member, entry.customer, entry.seq)).map(|it| (it.arrived, it.received_on))
    }

    /// Whether this disk learned of it before the other did, if that ever has.
    fn had_first(&self, other: &Self, entry: Entry) -> bool {
        let learned = |rows: &Self| {
            let held = rows.takings.get(&(rows.member, entry.customer, entry.seq));
            // With no relay in reach, an old taking that is shown again is dated by its stamp.
            let is_recovered = entry.refund.is_none() && held?.is_recovered;
            Some((is_recovered, rows.line(entry)?.1))
        };
        learned(self).is_some_and(|own| learned(other).is_none_or(|others| own < others))
    }

    /// Moves its events to the ticks of a disk whose own life began at `first_tick`. Returns the next tick of both.
    fn renumber(&mut self, own: &Self, first_tick: Tick) -> Tick {
        // What the handset in hand has rung up with no date is taken to be later than any backup.
        let date_of = |it: &Sale| it.opened_on.or((it.opening.tick >= first_tick).then_some(Time::NEVER));
        let sales = own.sales.values().filter_map(|it| Some((it.opening.tick, date_of(it)?)));
        let lines = own.lines().map(|(_, tick, date)| (tick, date)).filter(|it| it.0 > Tick::default());
        let mut dated = Vec::from_iter(lines.chain(sales));
        dated.sort_unstable();

        let mut events = BTreeMap::new();
        self.each_tick(|tick| _ = events.insert(*tick, Event::Undated));
        for (key, held) in &self.takings {
            let early = self.links.get(key).filter(|linked| linked.heard < held.arrived);
            events.extend(early.map(|linked| (linked.heard, Event::Dated(held.received_on))));
        }
        for sale in self.sales.values() {
            let same = own.sales.get(&sale.id).filter(|it| it.opened_at == sale.opened_at);
            let event = same.map(|it| Event::Shared(it.opening.tick)).or(sale.opened_on.map(Event::Dated));
            events.extend(event.map(|event| (sale.opening.tick, event)));
        }
        for (entry, tick, date) in self.lines() {
            let same = own.line(entry).filter(|&(tick, on)| on == date && tick > Tick::default());
            events.insert(tick, same.map_or(Event::Dated(date), |(tick, _)| Event::Shared(tick)));
        }
        // Tick 0 is older than everything, on every disk.
        events.remove(&Tick::default());
        let ticks = interleave(&dated, own.next, &events);
        self.each_tick(|tick| *tick = ticks.get(tick).copied().unwrap_or_default());
        let next = ticks.values().map(|tick| Tick(tick.0.saturating_add(1))).fold(own.next, Tick::max);
        if let Some(open) = &mut self.open {
            open.first_tick = ticks.range(open.first_tick..).next().map_or(next, |(_, &tick)| tick);
        }
        next
    }

    fn each_tick(&mut self, mut visit: impl FnMut(&mut Tick)) {
        self.takings.values_mut().for_each(|held| visit(&mut held.arrived));
        self.sales.values_mut().for_each(|sale| visit(&mut sale.opening.tick));
        for LinkedOrder { heard, certified, .. } in self.links.values_mut() {
            certified.iter_mut().chain([heard]).for_each(&mut visit);
        }
        for RefundTicks { asked, moved, .. } in self.refunds.values_mut() {
            moved.iter_mut().map(|(tick, _)| tick).chain([asked]).for_each(&mut visit);
        }
        self.book.ticks_mut().for_each(visit);
    }

    /// Readies its days for the merge. They give up what they left uncounted and the other had first or counts.
    fn defer_to(&mut self, other: &Self) {
        let uncounted = self.book.lines().filter(|line| line.booking == Booking::Earlier);
        let is_others = |entry: &Entry| {
            other.had_first(self, *entry) || other.kept_bookings.get(entry) == Some(&Booking::Counted)
        };
        let yielded = uncounted.map(|line| line.entry).filter(is_others).collect();
        self.book.give_up(&yielded);
    }
}
