//! Agreeing on a closing, at night. One seat drafts it, and each of the next does the same sums and signs if
//! they come out alike. If they do not, the logs differ, and are compared before another seat tries.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::{MemberId, QUORUM, Urgency, WardId};

use super::lobby::Aside;
use super::{Witness, ask_payee};
use crate::message::{Message, Trip};
use crate::papers::{ClosedBooks, Closing, DAY, Reference, Seat, Stamp, Totals};
use crate::turn::Turn;

const SIGNED: Table<WardId, (Stamp, [u8; 32])> = Table::new(0x14);
const SIGNED_TOTALS: Table<WardId, Totals> = Table::new(0x17);
const MIDNIGHTS: Table<(WardId, Stamp), ()> = Table::new(0x18);

/// The seats take turns from this time of day on, this far apart, until one succeeds.
const FIRST_TRY: Duration = Duration::from_secs(3600);
const SEAT_GAP: Duration = Duration::from_secs(1800);
/// A closing costs about twenty frames, so it must save an emptied witness more than that.
const DROPPED_MIN: usize = 24;
/// A ward that is busy at night is left to its trade.
const SCARCITY_MAX: f32 = 0.8;
/// A cheat can set the date by radio, so a witness closes nothing while that is further ahead of its own clock.
const DATE_LEAD_MAX: Duration = Duration::from_secs(12 * 3600);

pub struct Closer {
    due: Time,
    /// The last closing that this witness has signed. The next must count all that it does, since five may have signed it.
    signed: Option<(Stamp, [u8; 32])>,
    signed_totals: Option<Totals>,
    /// Each that it has signed a closing for. One under a false date comes round again, and must not get a second.
    midnights: BTreeSet<Stamp>,
    /// The digest of the last closing that proved to count less than the witness's own.
    pub outdated: Option<[u8; 32]>,
}

impl Closer {
    pub fn load(now: Time, ward: WardId, seat: Seat, disk: &Disk) -> Result<Self, Damaged> {
        let mut signed: BTreeMap<_, _> = SIGNED.load(disk)?;
        let signed_totals = SIGNED_TOTALS.load::<BTreeMap<_, _>>(disk)?.remove(&ward);
        let rows = MIDNIGHTS.load::<Vec<_>>(disk)?.into_iter();
        let signed = signed.remove(&ward);
        // The first release kept only the last.
        let midnights = rows.filter_map(|((of, until), ())| (of == ward).then_some(until));
        let midnights = midnights.chain(signed.map(|it| it.0)).collect();
        Ok(Self { due: next_try(now, seat), signed, signed_totals, midnights, outdated: None })
    }

    pub fn due(&self) -> Time {
        self.due
    }
}

fn next_try(now: Time, seat: Seat) -> Time {
    let midnight = Time::from_secs(now.as_secs() - now.as_secs() % DAY.as_secs());
    let today = midnight + FIRST_TRY + SEAT_GAP * seat as u32;
    if now < today { today } else { today + DAY }
}

impl Witness {
    /// The latest stamp that a taking of the member's can bear, if it is in the closed books. Totals can fail to name a
    /// later midnight: an earlier version drew them up, or witnesses that never learnt of that closing. But any five
    /// witnesses include a sound one that signed it.
    pub(super) fn closed_takings_until(&self, member: MemberId) -> Stamp {
        let has_any = self.books.closed().is_some_and(|it| it.totals.paid.contains_key(&member));
        self.closer.midnights.last().copied().filter(|_| has_any).unwrap_or_default()
    }

    pub(super) fn tend_closing(&mut self, turn: &mut Turn) {
        if turn.now < self.closer.due {
            return;
        }
        self.closer.due = turn.reading_at(next_try(turn.date(), self.seat));
        self.books.undecided().for_each(|order| ask_payee(turn, order));
        // Whoever holds a closing that is dated after the ward's latest would go on taking it for the later one.
        let is_overdue = |until| {
            let last = self.closer.midnights.range(..until).next_back();
            last.copied() > self.books.closed_until()
        };
        if let Some(closed) = self.draft_closing(turn)
            && (self.books.count_dropped_by(&closed) >= DROPPED_MIN || is_overdue(closed.closing.until))
            && turn.carrier.scarcity() < SCARCITY_MAX
            && let Some(trip) = self.begin_trip(turn, Some(Aside::Draft))
        {
            self.review_closing(turn, closed.closing, trip);
        }
    }

    /// The first release kept no totals of what it signed. Books only grow, so the same sums now count all that they did then.
    pub(super) fn recover_signed_totals(&mut self, turn: &mut Turn) {
        if let (Some((last, _)), None) = (self.closer.signed, &self.closer.signed_totals) {
            self.keep_signed_totals(turn, self.books.totals_until(last, turn.charter));
        }
    }

    fn keep_signed_totals(&mut self, turn: &mut Turn, totals: Totals) {
        SIGNED_TOTALS.put(turn.writes(), &self.ward, &totals);
        self.closer.signed_totals = Some(totals);
    }

    /// What this witness would sign today, if anything.
    fn draft_closing(&self, turn: &Turn) -> Option<ClosedBooks> {
        let until = Closing::latest_at(turn.date());
        if !self.is_awake()
            || !turn.carrier.has_time()
            || turn.date().since(turn.now) > DATE_LEAD_MAX
            || until == Stamp::default()
        {
            return None;
        }
        let totals = self.books.totals_until(until, turn.charter);
        let closing = Closing::unsigned(self.ward, until, &totals.to_bytes());
        // A later midnight counts all that an earlier did. After one under a false date, that has to be shown.
        let may_follow = |last: Stamp, counted: Option<&Totals>| {
            last < until
                || Closing::is_premature(last, turn.date().max(turn.now))
                    && counted.is_some_and(|it| totals.exceed(it))
        };
        let Closer { signed, signed_totals, midnights, .. } = &self.closer;
        let is_new = |last| !midnights.contains(&until) && may_follow(last, signed_totals.as_ref());
        let is_free = signed.is_none_or(|it| it == (until, closing.digest) || is_new(it.0))
            && self.books.closed().is_none_or(|it| may_follow(it.closing.until, Some(&it.totals)));
        is_free.then_some(ClosedBooks { closing, totals })
    }

    pub(super) fn review_closing(&mut self, turn: &mut Turn, mut closing: Closing, trip: Trip) {
        if closing.endorsement.count() > 0 && !closing.is_genuine(turn.charter, turn.verifier) {
            return;
        }
        let terms = |closing: &Closing| (closing.until, closing.length, closing.digest);
        let own = self.draft_closing(turn).filter(|own| terms(&own.closing) == terms(&closing));
        if let Some(ClosedBooks { closing: own, totals }) = own {
            self.keep_signed_totals(turn, totals);
            closing = if closing.endorsement.count() == 0 { own } else { closing };
            self.closer.midnights.insert(closing.until);
            for until in self.closer.signed.map(|it| it.0).into_iter().chain([closing.until]) {
                MIDNIGHTS.put(turn.writes(), &(self.ward, until), &());
            }
            self.closer.signed = Some((closing.until, closing.digest));
            SIGNED.put(turn.writes(), &self.ward, &(closing.until, closing.digest));
            closing.sign(self.seat, &self.secret, turn.charter);
        } else if self.is_lying() {
            closing.sign(self.seat, &self.secret, turn.charter);
        } else {
            self.catch_up.suspect_gap(turn);
        }
        let trip = trip.past(self.seat);
        if self.trips.is_ahead(turn.now, Reference::of(&closing.digest), trip, closing.endorsement.count()) {
            self.pass_closing(turn, closing, trip);
        }
    }

    pub(super) fn pass_closing(&mut self, turn: &mut Turn, closing: Closing, trip: Trip) {
        let stops = QUORUM.saturating_sub(closing.endorsement.count());
        if stops == 0 {
            self.hear_closing(turn, self.seat, Some(closing));
            self.peers().for_each(|peer| self.tell_closing(turn, peer));
        } else if stops <= trip.visited.others().count()
            && let Some(&next) = self.next_stops(turn, trip.visited, stops).first()
        {
            turn.send(self.address_of(next), Urgency::Text, &Message::Close { closing, trip });
        }
    }
}
