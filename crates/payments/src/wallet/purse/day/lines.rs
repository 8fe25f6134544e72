//! What a till's takings and refunds are to its days.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::{Binding, Held, Keyed, Payer, Purchase, Stage, Taking, Tick, restoring};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::book::{Booking, DayLine, Entry};
use super::{Days, Purse};
use crate::papers::{DAY, Order};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::links::{LINKS, LinkedOrder};
use crate::wallet::pairing::order_of;
use crate::wallet::sales::Ticker;
use crate::wallet::today::STAMP_LEAD_MAX;

const REFUND_TICKS: Table<(MemberId, Source), RefundTicks> = Table::new(0x62);
/// See [`keep_bookings`].
pub(super) const KEPT_BOOKINGS: Table<(MemberId, Entry), Booking> = Table::new(0x66);

/// Where the wallet keeps a refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Request(RequestId),
    /// Another device made it at this number, or a forgotten life did.
    Past(Seq),
}

/// A refund's place among the till's events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RefundTicks {
    pub asked: Tick,
    /// When the till learned that it was final, with the date by radio. One that is older than the day book has tick 0.
    pub moved: Option<(Tick, Time)>,
    /// The date of its stamp, if another device or a forgotten life may have seen it move.
    pub made_on: Option<Time>,
}

/// A refund that has moved money, or still may.
#[derive(Clone, Copy, Debug)]
pub struct GivenBack {
    pub source: Source,
    pub entry: Entry,
    pub ticks: RefundTicks,
    /// The date by radio at which it was keyed in on this disk.
    pub asked_on: Option<Time>,
}

/// What decides which day a line is in.
#[derive(Clone, Copy)]
pub(super) enum Place {
    Tick(Tick),
    /// It is older than the day book, and came on this date.
    Unticked(Time),
    /// It was made on this date, before the handset was recovered, and has come back since.
    Recovered(Time),
}

impl Entry {
    pub fn of(&Taking { payer, seq, amount, .. }: &Taking) -> Self {
        Self { customer: payer, seq, amount, refund: None }
    }
}

pub(super) fn rows_of<K: Ord + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned>(
    member: MemberId,
    table: &Table<(MemberId, K), V>,
    disk: &Disk,
) -> Result<BTreeMap<K, V>, Damaged> {
    let own = table.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == member);
    Ok(own.map(|((_, key), value)| (key, value)).collect())
}

/// For a backup that is being restored. What came late to its open day stays counted or uncounted, whatever the restored
/// disk comes to doubt.
pub(super) fn keep_bookings(member: MemberId, disk: &Disk, writes: &mut Writes) -> Result<(), Damaged> {
    let Some(bookings) = late_bookings(member, disk)? else { return Ok(()) };
    for entry in rows_of(member, &KEPT_BOOKINGS, disk)?.into_keys() {
        KEPT_BOOKINGS.remove(writes, &(member, entry));
    }
    bookings.iter().for_each(|(&entry, booking)| KEPT_BOOKINGS.put(writes, &(member, entry), booking));
    Ok(())
}

/// How a disk books what came late to its open day. One that has not caught up with its account cannot say.
fn late_bookings(member: MemberId, disk: &Disk) -> Result<Option<BTreeMap<Entry, Booking>>, Damaged> {
    if !restoring::has_caught_up(member, disk)? {
        return Ok(None);
    }
    let (days, takings) = (Days::load(member, disk, false)?, restoring::takings(disk)?);
    let links = LINKS.load::<BTreeMap<_, _>>(disk)?;
    // An earlier release saved no date from which a replaced till has had every day.
    let doubts = Doubts { may_lack_days: restoring::may_have_rival(member, disk)?, may_lack_refunds: false };
    let booking_at = |key| Some(days.booking_of_trade(takings.get(&key)?, links.get(&key), doubts));
    let late = takings.iter().filter(|(_, it)| it.taking.payee == member && it.is_recovered);
    let late = late.filter_map(|(&key, held)| Some((Entry::of(&held.taking), booking_at(key)?)));
    let refunds = moved_refunds(member, disk)?.into_iter().filter(|(_, ticks)| ticks.made_on.is_some());
    let refunds = refunds.map(|(entry, ticks)| {
        let is_trade = booking_at((member, entry.customer, entry.seq)) == Some(Booking::Counted);
        (entry, days.booking_of_refund(entry, ticks, is_trade, doubts))
    });
    Ok(Some(late.chain(refunds).filter(|&(entry, _)| days.book.booking(entry).is_none()).collect()))
}

/// What a till suspects, beyond what its days say.
#[derive(Clone, Copy)]
pub(super) struct Doubts {
    may_lack_days: bool,
    pub may_lack_refunds: bool,
}

impl Days {
    fn booking_or(&self, entry: Entry, is_counted: bool) -> Booking {
        let settled = self.book.booking(entry).or(self.kept_bookings.get(&entry).copied());
        settled.unwrap_or(if is_counted { Booking::Counted } else { Booking::Earlier })
    }

    /// A taking that seems to have been made before the start counts unless a day that the book is known to lack may have
    /// had it, or a forgotten refund may have undone it.
    fn booking_of_trade(&self, held: &Held, linked: Option<&LinkedOrder>, doubts: Doubts) -> Booking {
        let is_doubted = held.may_be_refunded
            || doubts.may_lack_refunds
            || self.may_be_in_lost_day(held.stamp.time(), held.received_on, doubts);
        self.booking_or(
            Entry::of(&held.taking),
            !held.is_recovered || self.is_for_sale(held, linked) || !is_doubted,
        )
    }

    fn is_for_sale(&self, held: &Held, linked: Option<&LinkedOrder>) -> bool {
        linked.and_then(LinkedOrder::sale).is_some_and(|it| self.sales.contains(&it))
            && held.arrived > Tick::default()
    }

    /// For a line that came at this tick and date. `made_on` is its stamp's, if a lost disk may have had it.
    fn place(&self, tick: Tick, came_on: Time, made_on: Option<Time>) -> Place {
        let is_unticked = tick == Tick::default();
        let has_come_back = self.first_tick.is_some_and(|first| first <= tick || is_unticked);
        match made_on.filter(|&it| has_come_back && it <= came_on && Some(it) < self.whole_from) {
            Some(date) => Place::Recovered(date),
            None if is_unticked => Place::Unticked(came_on),
            None => Place::Tick(tick),
        }
    }

    fn booking_of_refund(&self, entry: Entry, ticks: RefundTicks, is_trade: bool, doubts: Doubts) -> Booking {
        let is_doubted = |(made_on, (_, learned_on))| self.may_be_in_lost_day(made_on, learned_on, doubts);
        self.booking_or(entry, is_trade && !ticks.made_on.zip(ticks.moved).is_some_and(is_doubted))
    }

    /// Whether a day that the book is known to lack may have had a taking or a refund with this stamp. One that is of a
    /// later date than that on which the till learned of it is false, and may hide any date.
    fn may_be_in_lost_day(&self, made_on: Time, learned_on: Time, doubts: Doubts) -> bool {
        let whole_from = self.whole_from.or(doubts.may_lack_days.then_some(learned_on));
        let date = |time| self.calendar.midnight_before(time);
        let last = date(learned_on + STAMP_LEAD_MAX);
        whole_from.is_some_and(|from| !(date(from.min(learned_on))..=last).contains(&date(made_on)))
    }
}

/// The places of one member's refunds.
pub(super) struct Refunds {
    noted: BTreeMap<Source, RefundTicks>,
}

impl Refunds {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { noted: rows_of(member, &REFUND_TICKS, disk)? })
    }

    fn describe<'a>(
        &self,
        keyed: impl Fn(RequestId) -> Option<&'a Keyed>,
        past: impl Iterator<Item = &'a Order>,
    ) -> Vec<GivenBack> {
        let past = BTreeMap::from_iter(past.map(|order| (order.seq, order)));
        let terms = |source| match source {
            Source::Request(request) => {
                let keyed = keyed(request)?;
                let Purchase { payee, amount, paid_for, .. } = keyed.purchase;
                let stands = keyed.is_paid() || !matches!(keyed.stage, Stage::Done(_));
                stands.then_some((payee, amount)).zip(paid_for.refund_of())
            }
            Source::Past(seq) => past.get(&seq).and_then(|it| it.payment().zip(it.paid_for.refund_of())),
        };
        let (mut noted, mut alike) = (Vec::from_iter(&self.noted), BTreeMap::new());
        noted.sort_by_key(|(_, ticks)| (ticks.moved.is_none(), ticks.moved));
        let describe = |(&source, ticks): (_, &RefundTicks)| {
            let key @ ((customer, amount), seq) = terms(source)?;
            let refund = Some(*alike.entry(key).and_modify(|count| *count += 1).or_insert(0));
            let entry = Entry { customer, seq, amount, refund };
            let asked_on =
                if let Source::Request(request) = source { keyed(request)?.keyed_on } else { None };
            Some(GivenBack { source, entry, ticks: *ticks, asked_on })
        };
        noted.into_iter().filter_map(describe).collect()
    }
}

/// All that a disk knows to have moved. An earlier release saved no ticks, so its refunds go by their dates.
pub(super) fn moved_refunds(member: MemberId, disk: &Disk) -> Result<BTreeMap<Entry, RefundTicks>, Damaged> {
    let (mut refunds, requests) = (Refunds::load(member, disk)?, restoring::requests(disk)?);
    let asked = Tick(Ticker::load(member, disk)?.next.0.saturating_sub(1));
    for (&request, keyed) in requests.iter().filter(|(_, it)| it.purchase.payer == member && it.is_paid()) {
        let moved = Some((Tick::default(), keyed.keyed_on.unwrap_or(keyed.keyed_at)));
        refunds.noted.entry(Source::Request(request)).or_insert(RefundTicks { asked, moved, made_on: None });
    }
    let known = refunds.describe(|it| requests.get(&it), Payer::past_orders_on(member, disk)?.iter());
    Ok(known.into_iter().filter(|it| it.ticks.moved.is_some()).map(|it| (it.entry, it.ticks)).collect())
}

impl Purse {
    /// Gives each refund a tick when it is asked for, and another when its money moves.
    pub(super) fn note_refunds(&mut self, turn: &mut Turn) {
        self.note_new_refunds(turn);
        let pending = self.days.refunds.noted.iter().filter(|(_, ticks)| ticks.moved.is_none());
        for (source, mut ticks) in Vec::from_iter(pending.map(|(&source, &ticks)| (source, ticks))) {
            if let Source::Past(seq) = source
                && self.awaits_taking_of(seq, turn.charter)
            {
                continue;
            } else if let Source::Request(request) = source {
                let Some(keyed) = self.payer.payments().get(request).filter(|it| it.is_paid()) else {
                    continue;
                };
                if keyed.binding == Binding::FirstTry {
                    ticks.made_on = ticks.made_on.or(keyed.keyed_on);
                    ticks = self.take_first_try(turn, ticks.made_on).unwrap_or(ticks);
                }
            }
            ticks.moved.get_or_insert_with(|| (self.till.tick(turn), turn.date()));
            self.save_refund(turn, source, ticks);
        }
    }

    /// Another device's refund counts if its taking does, so it is in no day until the till holds that, or never will.
    fn awaits_taking_of(&self, refund: Seq, charter: &Charter) -> bool {
        let order = self.payer.past_payments().map(|(order, _)| order).find(|order| order.seq == refund);
        let taking = order.and_then(|it| Some((it.payment()?.0, it.paid_for.refund_of()?)));
        taking.filter(|&(customer, _)| charter.is_member(customer) && !self.is_guest).is_some_and(
            |(customer, seq)| {
                let drawer = &self.till.drawers[charter.member(customer).ward.index()];
                let is_ruled_out = drawer.unseen() == Some(0) || drawer.held.is_in_base(customer, seq);
                !is_ruled_out && !drawer.held.contains_key(&(customer, seq))
            },
        )
    }

    fn note_new_refunds(&mut self, turn: &mut Turn) {
        let payments = self.payer.payments();
        let counted = self.days.payments_noted.replace(payments.count());
        // What a start finds with no ticks, an earlier release has saved. That goes by its date.
        let (is_start, mut news) = (counted.is_none(), Vec::new());
        let may_have_any = self.may_lack_days() || self.till.drawers.iter().any(|it| !it.held.is_empty());
        if counted != Some(payments.count()) && may_have_any {
            let is_refund = |(_, it): &(_, &Keyed)| it.purchase.paid_for.refund_of().is_some();
            for (request, keyed) in payments.oldest_first().into_iter().filter(is_refund) {
                let old_date = (is_start && keyed.is_paid()).then(|| self.date_of_unticked(turn, keyed));
                news.push((Source::Request(request), old_date, None));
            }
        }
        let past = self.payer.past_payments().filter(|(order, _)| order.paid_for.refund_of().is_some());
        news.extend(past.map(|&(it, date)| (Source::Past(it.seq), is_start.then_some(date), Some(date))));
        news.retain(|(source, ..)| !self.days.refunds.noted.contains_key(source));
        let last = Tick(self.till.first_tick().0.saturating_sub(1));
        for (source, old_date, made_on) in news {
            let asked = if is_start { last } else { self.till.tick(turn) };
            let moved = old_date.map(|date| (Tick::default(), date));
            self.save_refund(turn, source, RefundTicks { asked, moved, made_on });
        }
    }

    /// An earlier release put a refund in the day that was open when it was keyed in, whatever the date was then.
    fn date_of_unticked(&self, turn: &Turn, keyed: &Keyed) -> Time {
        let date = keyed.keyed_on.unwrap_or_else(|| turn.carrier.date(keyed.keyed_at));
        let began_on =
            self.days.recent.last().filter(|it| keyed.place >= it.payments_before).map(|it| it.began_on);
        began_on.filter(|&it| !(it..self.days.calendar.date_of_day(it) + DAY).contains(&date)).unwrap_or(date)
    }

    /// A request has turned out to repeat an order of this date, and has taken its place in the wallet. So it does here.
    fn take_first_try(&mut self, turn: &mut Turn, made_on: Option<Time>) -> Option<RefundTicks> {
        let is_replaced = |seq| self.payer.past_payments().all(|(order, _)| order.seq != seq);
        let (&source, _) = self.days.refunds.noted.iter().find(|&(&source, ticks)| {
            ticks.made_on == made_on && matches!(source, Source::Past(seq) if is_replaced(seq))
        })?;
        REFUND_TICKS.remove(turn.writes(), &(self.member, source));
        self.days.refunds.noted.remove(&source)
    }

    /// For a request whose order may have been certified before this start.
    pub(in crate::wallet) fn date_refund(&mut self, turn: &mut Turn, request: RequestId, date: Time) {
        self.note_new_refunds(turn);
        let source = Source::Request(request);
        if let Some(&ticks) = self.days.refunds.noted.get(&source) {
            self.save_refund(turn, source, RefundTicks { made_on: Some(date), ..ticks });
        }
    }

    fn save_refund(&mut self, turn: &mut Turn, source: Source, ticks: RefundTicks) {
        REFUND_TICKS.put(turn.writes(), &(self.member, source), &ticks);
        self.days.refunds.noted.insert(source, ticks);
    }

    /// Those that are noted, whatever has become of them.
    pub(in crate::wallet) fn count_refunds(&self) -> usize {
        self.days.refunds.noted.len()
    }

    /// Those that have moved come first, oldest first.
    pub(in crate::wallet) fn given_back(&self) -> Vec<GivenBack> {
        let past = self.payer.past_payments().map(|(order, _)| order);
        self.days.refunds.describe(|request| self.payer.payments().get(request), past)
    }

    /// The lines that no ended day lists and that are wanted for their places, oldest first.
    pub(super) fn list_lines(&mut self, turn: &mut Turn, is_wanted: impl Fn(Place) -> bool) -> Vec<DayLine> {
        let mut lines = Vec::new();
        for (mut line, is_in_doubt) in self.open_lines(turn.charter, is_wanted) {
            if is_in_doubt {
                line.tick = self.days.shown.tick_of(turn, &line, |turn| self.till.tick(turn));
            }
            lines.push(line);
        }
        lines.sort_by_key(|line| (line.tick, line.date));
        lines
    }

    /// Each says whether its booking can still change.
    fn open_lines(&self, charter: &Charter, is_wanted: impl Fn(Place) -> bool) -> Vec<(DayLine, bool)> {
        let date_if_open = |entry, tick, came_on, made_on| {
            let place = self.days.place(tick, came_on, made_on);
            let date = if let Place::Recovered(date) = place { date } else { came_on };
            (is_wanted(place) && self.days.book.booking(entry).is_none()).then_some(date)
        };
        let mut lines = Vec::new();
        for held in self.till.drawers.iter().flat_map(|drawer| drawer.held.values()) {
            let (entry, tick) = (Entry::of(&held.taking), held.arrived);
            let is_for_sale = || self.days.is_for_sale(held, self.till.links.get(entry.customer, entry.seq));
            let made_on = (held.is_recovered && !is_for_sale()).then(|| held.stamp.time());
            if let Some(date) = date_if_open(entry, tick, held.received_on, made_on) {
                let line = DayLine { entry, tick, date, booking: self.booking_of(held, charter) };
                lines.push((line, held.is_recovered || self.days.shown.has(entry)));
            }
        }
        for GivenBack { source, entry, ticks, .. } in self.given_back() {
            let dated = |(tick, came_on)| Some((tick, date_if_open(entry, tick, came_on, ticks.made_on)?));
            let Some((tick, date)) = ticks.moved.and_then(dated) else { continue };
            // Another device's refund counts if its taking does.
            let is_own = |request| {
                self.payer.payments().get(request).is_some_and(|it| it.binding != Binding::FirstTry)
            };
            let is_trade = matches!(source, Source::Request(it) if is_own(it))
                || matches!((source, ticks.made_on), (Source::Past(_), None))
                || (self.till.held(entry.customer, entry.seq))
                    .is_some_and(|it| self.booking_of(it, charter) == Booking::Counted);
            let booking = self.days.booking_of_refund(entry, ticks, is_trade, self.doubts());
            let line = (DayLine { entry, tick, date, booking }, ticks.made_on.is_some());
            lines.extend(charter.is_member(entry.customer).then_some(line));
        }
        lines
    }

    /// It can change until the taking's day has ended.
    pub(in crate::wallet) fn booking_of(&self, held: &Held, charter: &Charter) -> Booking {
        let taking = &held.taking;
        self.days.book.booking(Entry::of(taking)).unwrap_or_else(|| {
            let linked = self.till.links.get(taking.payer, taking.seq);
            let told = linked.map(|linked| linked.memo.paid_for);
            let paid_for = told.or_else(|| order_of(taking, charter).map(|order| order.paid_for));
            if paid_for.is_some_and(|it| it.refund_of().is_some()) || taking.payer == taking.payee {
                Booking::NotTrade
            } else {
                self.days.booking_of_trade(held, linked, self.doubts())
            }
        })
    }

    pub(super) fn doubts(&self) -> Doubts {
        let may_lack_refunds =
            self.days.has_started_behind && self.payer.is_behind() && self.payer.doubts_disk();
        Doubts { may_lack_days: self.may_lack_days(), may_lack_refunds }
    }
}
