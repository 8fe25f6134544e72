//! Finding a handset. A piece says where its handset is thought to be, and a relay with later word
//! turns it round. Each turn carries a later date than the last, so a piece cannot circle.

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::hop::Held;
use crate::route::KEEPER_SILENCE_MAX;
use crate::wire::{AVOID_MAX, End, Moment, Piece, Place, Pocket};

/// How old the place in a piece is taken to be, if it has no date. For a payment it is all but fresh.
const PAYMENT_AGE: Duration = Duration::from_secs(20);
const TEXT_AGE: Duration = Duration::from_secs(600);
/// One that names the place which its sender has left was more likely parked, or brought by hand.
const LATE_TEXT_AGE: Duration = Duration::from_secs(4000);
/// The pause after each time that a handset does not answer. It may be in a room, or switched off.
const PAUSES_S: [u64; 7] = [0, 10, 90, 400, 1200, 2400, 3600];
/// On a market day it has more likely left, and is heard when it comes home.
const MARKET_DAY_PAUSES_S: [u64; 7] = [3, 30, 2400, 2400, 2400, 3600, 3600];
const PAYMENT_PAUSES_MS: [u64; 6] = [500, 1500, 4000, 6000, 10_000, 20_000];
/// A handset that is a little wrong about its spot may hear only the relay that keeps it. So after this many
/// misses any other relay lets the piece go round it.
const MISSES_TO_STAND_ASIDE: u8 = 4;
/// After this many misses a piece is tried somewhere else.
const MISSES_TO_MOVE_ON: u8 = 4;
/// The pauses for a ward's answer in a busy market. Most often it is the ack that was lost, and the clerk will soon be heard
/// calling out its certificate. One that is missed after all these is most likely a twin. If not, the clerk asks again.
const MARKET_ANSWER_PAUSES_MS: [u64; 3] = [2500, 3500, 6000];

impl Relay {
    /// Any piece that is heard says where its sender was.
    pub(super) fn learn_from(&mut self, now: Time, piece: &Piece) {
        let End::Pocket(pocket, place) = piece.from else { return };
        let as_of = match (piece.to, piece.as_of, piece.urgency) {
            (End::Around(_), Some(moment), _) => moment.time(&self.core.clock, now),
            (_, _, Urgency::Payment) => now - PAYMENT_AGE,
            (_, _, Urgency::Text) if self.whereabouts.has_left(pocket, place.spot) => now - LATE_TEXT_AGE,
            (_, _, Urgency::Text) => now - TEXT_AGE,
            (_, _, Urgency::Errand) => return,
        };
        // Word of a move can lie in a queue until the night, and is no sign of a market then.
        let is_news = matches!(piece.to, End::Around(_)) && now.since(as_of) < TEXT_AGE;
        if is_news && self.core.atlas.markets.contains(&place.spot) {
            self.core.shares.hear_arrival(now);
        }
        self.learn(now, pocket, place, as_of);
        if piece.is_word() {
            self.whereabouts.learn_told(pocket, place);
        }
        if let End::Around(left) = piece.to
            && left.spot != place.spot
            && piece.from.home(&self.core.atlas) != Some(left)
        {
            self.whereabouts.learn_left(pocket, left.spot);
        }
    }

    pub(super) fn learn(&mut self, now: Time, pocket: Pocket, place: Place, as_of: Time) {
        if !self.whereabouts.learn(pocket, place, as_of) {
            return;
        }
        let mut any = false;
        for held in self.core.custody.waiting.iter_mut().filter(|held| held.piece.to.pocket() == Some(pocket))
        {
            held.route = None;
            let is_home = held.piece.to.home(&self.core.atlas) == Some(place);
            if held.parked.is_some() && (is_home || held.piece.to != End::Pocket(pocket, place)) {
                held.unpark(now);
                any = true;
            }
            if held.pocket_misses > 0 {
                // Not at once: a handset that has just spoken is waiting for its own ack.
                held.put_off(held.due.min(now + Duration::from_secs(2)));
                any = true;
            }
        }
        if any {
            self.core.wake_at(now);
        }
    }

    /// Points the piece to where its handset is, if this relay knows better.
    pub(super) fn redirect(&self, now: Time, held: &mut Held) {
        let End::Pocket(pocket, place) = held.piece.to else { return };
        let Some((known, as_of)) = self.whereabouts.find(&self.core.atlas, now, pocket) else { return };
        if held.urgency != Urgency::Payment && self.may_have_gone_home(now, pocket, known, as_of) {
            return;
        }
        let believed = match held.piece.as_of {
            Some(moment) => moment.time(&self.core.clock, now),
            None if held.pocket_misses >= 2 => Time::ZERO,
            None if held.piece.urgency == Urgency::Payment && matches!(held.piece.from, End::Relay(_)) => {
                held.since - PAYMENT_AGE
            }
            None if held.piece.to.home(&self.core.atlas) == Some(place) => Time::ZERO,
            None if self.whereabouts.has_left(pocket, place.spot) => Time::ZERO,
            None => held.since - TEXT_AGE * 3,
        };
        if known != place && Moment::of(&self.core.clock, as_of).time(&self.core.clock, now) > believed {
            // The commonest turn, from home to market, can do without a date, since the next must have one.
            let is_first = held.piece.as_of.is_none() && held.piece.to.home(&self.core.atlas) == Some(place);
            turn(held, End::Pocket(pocket, known), Moment::of(&self.core.clock, as_of));
            held.piece.as_of.take_if(|_| is_first);
        }
    }

    /// The handset did not answer. Whether the piece is still worth keeping.
    pub(super) fn keep_looking(&mut self, now: Time, held: &mut Held) -> bool {
        let End::Pocket(pocket, place) = held.piece.to else { return false };
        let is_market_day = self.is_market_day(now) && !self.core.atlas.markets.contains(&place.spot);
        if is_market_day && held.piece.urgency != Urgency::Payment {
            self.miss_on_market_day(now, held);
        }
        let misses = usize::from(held.pocket_misses);
        held.pocket_misses += 1;
        let pause = match held.piece.urgency {
            _ if self.is_market_answer(now, &held.piece) => {
                MARKET_ANSWER_PAUSES_MS.get(misses).copied().map(Duration::from_millis)
            }
            Urgency::Payment => PAYMENT_PAUSES_MS.get(misses).copied().map(Duration::from_millis),
            _ if is_market_day => MARKET_DAY_PAUSES_S.get(misses).copied().map(Duration::from_secs),
            _ => PAUSES_S.get(misses).copied().map(Duration::from_secs),
        };
        let Some(pause) = pause else { return false };
        // Two relays that have the same answer would go on spoiling each other's tries.
        let pause = pause + self.core.jitter(Duration::from_millis(600));
        held.ready += pause;
        held.due += pause;
        let atlas = &self.core.atlas;
        if held.pocket_misses == MISSES_TO_STAND_ASIDE
            && held.piece.urgency != Urgency::Payment
            && held.piece.avoid.len() < AVOID_MAX
            && !atlas.markets.contains(&place.spot)
            && let Some(keeper) = atlas.keeper(place.spot).filter(|keeper| !held.piece.avoid.contains(keeper))
            && self.core.neighbours.last_heard(keeper).is_some_and(|at| now.since(at) < KEEPER_SILENCE_MAX)
        {
            held.piece.avoid.push(self.id);
        }
        if let (MISSES_TO_MOVE_ON, Some(home)) = (held.pocket_misses, held.piece.to.home(atlas)) {
            let market = atlas.nearest_market(home.spot);
            let is_stranger =
                held.piece.as_of.is_none() && self.whereabouts.find(&self.core.atlas, now, pocket).is_none();
            if place.spot != home.spot {
                // Home is where word of its next move will go.
                turn(held, End::Pocket(pocket, home), Moment::of(&self.core.clock, now - TEXT_AGE / 4));
            } else if let (true, Some(market)) = (is_stranger && !is_market_day, market) {
                // Word of its move may have been lost on the way, or when this relay restarted.
                turn(held, End::Pocket(pocket, market), Moment::of(&self.core.clock, now - TEXT_AGE * 6));
            }
        }
        true
    }
}

fn turn(held: &mut Held, to: End, as_of: Moment) {
    held.piece.to = to;
    held.piece.as_of = Some(as_of);
    held.piece.avoid.clear();
    held.piece.is_handed_out = false;
    held.pocket_misses = 0;
}
