//! Taking a piece that was sent to several relays at once. Each waits its turn, and lets go if it hears
//! that another has the piece.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, Urgency};

use super::Relay;
use super::fairness::Standing;
use super::rivals::Rivals;
use super::trail::{Track, Trail};
use crate::hop::{Held, patience};
use crate::route::height_of;
use crate::wire::{Hop, Opened, Part, Piece, Receipt, Speaker, Takers};

const STANDBYS_MAX: usize = 64;
/// How long each taker has to answer for a piece that has gone on already.
const ANSWER_SLOT: Duration = Duration::from_millis(90);
/// A batch's twins come within this of its arrival, and its aggregator does not send it again so soon.
const ARRIVED_MEMORY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Express {
    standbys: Vec<Standby>,
    trail: Trail,
}

struct Standby {
    name: u64,
    /// `None` if it has gone on already, and the others have only to be told so.
    held: Option<Held>,
    rivals: Rivals,
    takers: Takers,
    /// How long after the last copy of the frame its turn comes. `None` for a first taker that need not wait.
    turn: Option<Duration>,
    due: Time,
}

impl Express {
    pub fn due(&self) -> Option<Time> {
        self.standbys.iter().map(|standby| standby.due).min()
    }

    /// Another copy of a frame has come, which tells better when the last will end.
    pub fn retime(&mut self, receipt: Receipt, last_end: Time) {
        for standby in self.standbys.iter_mut().filter(|standby| standby.rivals.receipt == receipt) {
            standby.due = standby.turn.map_or(standby.due, |turn| last_end + turn);
        }
    }
}

impl Relay {
    /// `last_end` is when the frame's last copy will have ended.
    pub(super) fn hear_express(&mut self, now: Time, last_end: Time, frame: &Opened) {
        let speaker = if let Speaker::Relay { id, .. } = frame.speaker { Some(id) } else { None };
        if !frame.body.acks.is_empty() && (speaker.is_some() || frame.copies_left.is_some()) {
            self.hear_claims(now, speaker, &frame.body.acks);
        }
        let mut standing = None;
        for &(hop, ref piece) in
            frame.body.pieces.iter().filter(|(_, piece)| piece.urgency == Urgency::Payment)
        {
            let name = piece.name(piece.gist());
            if let Some(speaker) = speaker {
                self.express.trail.forget(name, speaker);
                self.follow_trail(now, speaker, name, hop, piece);
            }
            if let Hop::Any(takers) = hop
                && let Some(place) = takers.place_of(self.id)
            {
                let charter = self.core.atlas.charter();
                let mut held = Held::new(now, piece.clone());
                match *standing.get_or_insert_with(|| self.fairness.charge(charter, now, frame, place)) {
                    standing if !standing.admits(piece) => continue,
                    Standing::Over => (held.urgency, held.piece.urgency) = (Urgency::Errand, Urgency::Errand),
                    _ => {}
                }
                let rivals =
                    Rivals::of(&self.core.atlas, frame, piece, takers.iter().skip(place + 1).collect());
                self.await_turn(now, last_end, held, takers, rivals);
            }
            if let Some(speaker) = speaker {
                self.express.trail.add(Track { name, speaker, is_last_hop: hop == Hop::Pocket, at: now });
            }
        }
    }

    /// `speaker` is `None` for acks that a crowd has echoed.
    fn hear_claims(&mut self, now: Time, speaker: Option<RelayId>, acks: &[Receipt]) {
        let is_taker = |takers: Takers| speaker.is_none_or(|speaker| takers.place_of(speaker).is_some());
        let is_acked = |it: &mut Standby| is_taker(it.takers) && acks.contains(&it.rivals.receipt);
        for standby in self.express.standbys.extract_if(.., is_acked) {
            self.claims.linger(now, standby.rivals.receipt);
        }
        self.let_go(now, speaker, |held| {
            matches!((held.route, held.last), (Some((route, _)), Some(last))
                if matches!(route.hop, Hop::Any(takers) if is_taker(takers) && last.is_among(now, acks)))
        });
    }

    fn await_turn(&mut self, now: Time, last_end: Time, fresh: Held, takers: Takers, rivals: Rivals) {
        let name = fresh.piece.name(fresh.gist);
        self.express.standbys.retain(|standby| standby.name != name);
        let is_new = !self.core.seen.contains(now, name)
            && !self.core.custody.holds(fresh.gist)
            && !self.has_reached_ward(now, &fresh.piece)
            && !self.has_passed(now, name, &fresh.piece, takers);
        let place = takers.place_of(self.id).unwrap_or_default() as u32;
        let allowed = self.core.shares.allowance(now, false).for_piece(&fresh);
        let is_dry = fresh.urgency == Urgency::Payment
            && allowed < SpreadingFactor::Sf7.time_on_air(rivals.bytes)
            && !self.is_end_of(fresh.piece.to);
        let slot = patience::taker_slot(rivals.are_patient);
        let turn = match (is_new, is_dry) {
            (false, _) => ANSWER_SLOT * place,
            (true, false) => slot * place,
            // It would only keep the piece waiting, so any other taker goes first.
            (true, true) => slot * takers.iter().count() as u32 + ANSWER_SLOT * place,
        };
        // On a single channel the copies that are still to come would keep the other takers from hearing the first.
        let turn = Some(turn).filter(|turn| !turn.is_zero() || self.core.atlas.channels.is_single());
        let (held, due) = (is_new.then_some(fresh), turn.map_or(now, |turn| last_end + turn));
        if self.express.standbys.len() < STANDBYS_MAX {
            self.express.standbys.push(Standby { name, held, rivals, takers, turn, due });
            self.core.wake_at(due);
        }
    }

    /// A copy that is heard from a fellow taker, or from further downhill, makes this relay's own needless.
    fn follow_trail(&mut self, now: Time, speaker: RelayId, name: u64, hop: Hop, piece: &Piece) {
        let is_held = |held: &Held| held.piece.name(held.gist) == name;
        let is_waiting = self.express.standbys.iter().any(|standby| standby.name == name);
        if !is_waiting && !self.core.custody.payments().any(is_held) {
            return;
        }
        let is_below = self.is_below(speaker, piece);
        let is_ahead = is_below || hop == Hop::Pocket;
        let is_hushed =
            |it: &mut Standby| it.name == name && (is_ahead || it.takers.place_of(speaker).is_some());
        for standby in self.express.standbys.extract_if(.., is_hushed) {
            self.claims.linger(now, standby.rivals.receipt);
        }
        if is_below {
            self.let_go(now, Some(speaker), is_held);
        }
    }

    fn has_passed(&self, now: Time, name: u64, piece: &Piece, takers: Takers) -> bool {
        self.express.trail.of(now, name).any(|track| {
            track.is_last_hop
                || takers.place_of(track.speaker).is_some()
                || self.is_below(track.speaker, piece)
        })
    }

    fn is_below(&self, other: RelayId, piece: &Piece) -> bool {
        let [theirs, own] = height_of(&self.core.atlas, piece, [other, self.id]);
        theirs < own
    }

    fn let_go(&mut self, now: Time, taker: Option<RelayId>, is_taken: impl Fn(&Held) -> bool) {
        if self.core.custody.let_go_payments(is_taken) {
            if let Some(taker) = taker {
                self.core.neighbours.acked(now, taker);
            }
            self.quiet_until = self.quiet_until.min(now);
            self.core.wake_at(now);
        }
    }

    pub fn drop_arrived(&mut self, now: Time, bytes: &[u8]) {
        let is_it = |held: &Held| held.piece.is_submission() && held.piece.bytes == bytes;
        self.express.standbys.retain(|standby| !standby.held.as_ref().is_some_and(is_it));
        self.let_go(now, None, is_it);
        self.core.seen.insert(now, Part::check_of(bytes).into(), ARRIVED_MEMORY);
    }

    fn has_reached_ward(&self, now: Time, piece: &Piece) -> bool {
        piece.is_submission()
            && !self.is_end_of(piece.to)
            && self.core.seen.contains(now, Part::check_of(&piece.bytes).into())
    }

    pub(super) fn take_in_turn(&mut self, now: Time) {
        let due: Vec<_> = self.express.standbys.extract_if(.., |standby| standby.due <= now).collect();
        for Standby { name, held, rivals, .. } in due {
            // Only now is it known here. A taker that stood down may yet be the next hop.
            if let Some(held) = held.filter(|held| self.core.is_new(now, held)) {
                self.take(now, held);
            }
            let is_next = |held: &Held| held.piece.name(held.gist) == name && held.due <= now;
            let route =
                self.core.custody.waiting.iter().position(is_next).and_then(|index| self.route(now, index));
            self.claim(now, &rivals, route.map(|route| (name, route)));
            self.core.wake_at(now);
        }
    }
}
