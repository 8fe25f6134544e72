//! The first half of an unlocking round: the key holder's opening goes round the seats, and each
//! promises and reports. It goes to all seven unless the first five have voted for nothing.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::{Address, MemberId, QUORUM, SEATS, Urgency};
use harrow_ledger::witness::Paper;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::Votes;
use crate::message::{Message, Trip};
use crate::papers::{Opening, Reference, Reports, Seats};
use crate::rules::{Round, Seq};
use crate::turn::Turn;
use crate::witness::replica::{Aside, Replica};
use crate::witness::{Event, Events};

/// How often an inquiry that is being tried again leaves two seats out. A split may need all seven.
const SHORT_CUT_CHANCE: f64 = 0.4;
/// A copy of an inquiry is dropped as a duplicate only within a window of this length. A device sends the very
/// same opening until it gets enough reports, which may be when a dead relay has been replaced.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(300);

/// Whether every report grants the round to this opening.
fn is_unanimous(reports: &Reports, opening: &Opening) -> bool {
    reports.by_seat.values().all(|it| (it.promised, it.opener) == (opening.round, opening.opener))
}

impl Votes {
    pub fn begin_inquiry(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        opening: Opening,
        asker: Address,
    ) -> Events {
        let Some(mut trip) = me.begin_trip(turn, Some(Aside::Inquiry)) else { return Vec::new() };
        // One seat that swallows whatever comes round would stop every inquiry that visits all seven.
        if me.core.locks().has_promised(&opening) && turn.dice.random_bool(SHORT_CUT_CHANCE) {
            let (mut peers, doubtful) = (Vec::from_iter(me.peers()), me.doubtful_seats(turn));
            peers.shuffle(turn.dice);
            peers.sort_by_key(|&peer| !doubtful.contains(peer));
            trip.visited = peers.into_iter().take(SEATS - QUORUM).collect();
        }
        self.inquire(turn, me, opening, asker, trip, None)
    }

    pub fn inquire(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        opening: Opening,
        asker: Address,
        trip: Trip,
        mut reports: Option<Reports>,
    ) -> Events {
        let Opening { payer, seq, .. } = opening;
        let Some(verified) = opening.verify(turn.charter, turn.verifier) else { return Vec::new() };
        let next = me.core.books().account(payer).next;
        if seq < next && !me.core.is_lying() {
            let key = me.core.books().settling(payer, seq).next();
            self.tell(turn, me, asker, key);
            return Vec::new();
        }
        me.hear_of_aside(turn.now, Aside::Inquiry);
        let has_reported = me.core.promise(&mut turn.context(), verified, &mut reports);
        // Its peers may be able to fill a gap, or to end a doubt.
        let gap = (seq > next || !has_reported && me.is_awake()).then_some(Event::Gap);
        ask_after_doubted_vote(turn, me, payer);
        if let Some(reports) = reports.as_ref().filter(|_| has_reported) {
            spread_claim(turn, me, reports);
        }

        let (trip, signatures) =
            (trip.past(me.seat), reports.as_ref().map_or(0, |reports| reports.by_seat.len()));
        let Reference([a, b, c]) = Paper::Opening(opening).reference();
        let window = (turn.date().as_secs() / DUPLICATE_WINDOW.as_secs()).to_le_bytes();
        if self.laps.is_ahead(
            turn.now,
            Reference([a ^ window[0], b ^ window[1], c ^ window[2]]),
            trip,
            signatures,
        ) {
            pass_inquiry(turn, me, opening, asker, trip, reports);
        }
        gap.into_iter().chain([Event::Locked(payer)]).collect()
    }
}

/// With the paper behind it, the seat may be able to report that vote as its own.
pub(super) fn ask_after_doubted_vote(turn: &mut Turn, me: &Replica, payer: MemberId) {
    if let Some((round, bearers)) = me.core.doubted_vote_to_own(payer, turn.charter)
        && let Some(peer) = bearers.iter().choose(turn.dice)
    {
        let seq = me.core.books().account(payer).next;
        turn.send(me.address_of(peer), Urgency::Payment, &Message::WantPaper { payer, seq, round });
    }
}

/// A seat that has missed a certified claim still reports its vote from before that. With two seats down, such votes
/// would stand in the way of any ballot.
fn spread_claim(turn: &mut Turn, me: &Replica, reports: &Reports) {
    let books = me.core.books();
    let direct = books.direct_round(reports.payer, reports.seq);
    let claim = books.claim(reports.payer, reports.seq).and_then(|(_, key)| books.record(key));
    let votes = || reports.by_seat.iter().filter_map(|(&seat, report)| Some((seat, report.vote?)));
    for ((seat, _), record) in votes().filter(|(_, (round, _))| *round < direct).zip(claim.iter().cycle()) {
        turn.send(me.address_of(seat), Urgency::Payment, &Message::Show { record: (*record).clone() });
    }
    if let Some((seat, _)) = votes().find(|&(seat, (_, order))| order.round > direct && seat != me.seat) {
        me.want(turn, seat, me.want_account(reports.payer));
    }
}

pub fn pass_inquiry(
    turn: &mut Turn,
    me: &Replica,
    opening: Opening,
    asker: Address,
    trip: Trip,
    reports: Option<Reports>,
) {
    // Five reports with no vote in them leave the key holder free to sign anything.
    let is_enough = |it: &&Reports| {
        it.by_seat.len() >= QUORUM && it.latest_votes().is_empty() && is_unanimous(it, &opening)
    };
    if let Some(reports) = reports.as_ref().filter(is_enough).cloned() {
        return turn.send(asker, Urgency::Payment, &Message::Reported { reports });
    }
    // A dead seat swallows whatever is sent to it. So doubtful seats come last, and the asker is first sent
    // the reports of the others.
    let doubtful = me.doubtful_seats(turn);
    let likely = doubtful.iter().fold(trip.visited, Seats::with);
    let next = [likely, trip.visited].into_iter().find_map(|visited| {
        let stops = me.stops_left(turn, visited);
        me.next_stops(turn, visited, stops).first().copied().filter(|_| stops > 0)
    });
    let is_due =
        |reports: &&Reports| next.is_none_or(|it| doubtful.contains(it) && reports.by_seat.len() >= QUORUM);
    if let Some(reports) = reports.as_ref().filter(is_due).cloned() {
        turn.send(asker, Urgency::Payment, &Message::Reported { reports });
    }
    if let Some(next) = next {
        turn.send(me.address_of(next), Urgency::Payment, &Message::Inquiry { opening, asker, trip, reports });
    }
}

/// The paper behind this seat's vote in that round.
pub fn show_paper(turn: &mut Turn, me: &Replica, to: Address, (payer, seq): (MemberId, Seq), round: Round) {
    if let Some(submission) = me.core.locks().paper_behind(payer, seq, round).cloned() {
        turn.send(to, Urgency::Payment, &Message::Paper { submission });
    }
}
