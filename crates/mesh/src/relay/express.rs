//! Taking a piece that was sent to several relays at once. Each waits its turn, and lets go if it hears
//! that another has carried the piece on. The forward is also the sender's ack.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, Urgency};

use super::Relay;
use super::acks::Owed;
use crate::hop::{Held, patience};
use crate::route::height_of;
use crate::wire::{Hop, Opened, Piece, Receipt, Speaker, Takers};

const STANDBYS_MAX: usize = 32;
const TRAIL_MAX: usize = 96;
/// How long each taker has to answer for a piece that has gone on already.
const ANSWER_SLOT: Duration = Duration::from_millis(90);

#[derive(Default)]
pub struct Express {
    standbys: Vec<Standby>,
    /// Payments' pieces that were overheard lately, by name, and who sent each.
    trail: VecDeque<(u64, RelayId)>,
}

struct Standby {
    name: u64,
    /// `None` if it has gone on already, and the sender has only to be told so.
    held: Option<Held>,
    sender: RelayId,
    receipt: Receipt,
    sf: SpreadingFactor,
    takers: Takers,
    due: Time,
}

impl Express {
    pub fn due(&self) -> Option<Time> {
        self.standbys.iter().map(|standby| standby.due).min()
    }
}

fn name_of(piece: &Piece) -> u64 {
    piece.name(piece.gist())
}

impl Relay {
    pub(super) fn hear_express(&mut self, now: Time, sf: SpreadingFactor, frame: &Opened) {
        let Speaker::Relay { id: speaker, .. } = frame.speaker else { return };
        let is_acked = |takers: Takers, receipt| {
            takers.place_of(speaker).is_some() && frame.body.acks.contains(&receipt)
        };
        self.express.standbys.retain(|standby| !is_acked(standby.takers, standby.receipt));
        self.let_go(now, speaker, |held| {
            matches!((held.route, held.last), (Some((route, _)), Some((receipt, _)))
                if matches!(route.hop, Hop::Any(takers) if is_acked(takers, receipt)))
        });
        for (hop, piece) in frame.body.pieces.iter().filter(|(_, piece)| piece.urgency == Urgency::Payment) {
            let name = name_of(piece);
            self.follow_trail(now, speaker, name, piece);
            if let Hop::Any(takers) = *hop
                && let Some(place) = takers.place_of(self.id)
                && self.express.standbys.len() < STANDBYS_MAX
            {
                self.express.standbys.retain(|standby| standby.name != name);
                let fresh = Held::new(now, piece.clone());
                let is_new = !self.core.seen.contains(now, name)
                    && !self.core.custody.holds(fresh.gist)
                    && !self.has_passed(name, piece, takers);
                let held = is_new.then_some(fresh);
                let slot = if held.is_some() { patience::TAKER_SLOT } else { ANSWER_SLOT };
                let due = now + slot * place as u32;
                self.express.standbys.push(Standby {
                    name,
                    held,
                    sender: speaker,
                    receipt: frame.receipt,
                    sf,
                    takers,
                    due,
                });
                self.core.wake_at(due);
            }
            if self.express.trail.len() >= TRAIL_MAX {
                self.express.trail.pop_front();
            }
            self.express.trail.push_back((name, speaker));
        }
    }

    /// A copy that is heard from a fellow taker, or from further downhill, makes this relay's own needless.
    fn follow_trail(&mut self, now: Time, speaker: RelayId, name: u64, piece: &Piece) {
        let is_held = |held: &Held| held.piece.name(held.gist) == name;
        let is_waiting = self.express.standbys.iter().any(|standby| standby.name == name);
        if !is_waiting && !self.core.custody.all().any(is_held) {
            return;
        }
        let is_below = self.is_below(speaker, piece);
        self.express
            .standbys
            .retain(|it| it.name != name || !(is_below || it.takers.place_of(speaker).is_some()));
        if is_below {
            self.let_go(now, speaker, is_held);
        }
    }

    fn has_passed(&self, name: u64, piece: &Piece, takers: Takers) -> bool {
        self.express.trail.iter().any(|&(other, speaker)| {
            other == name && (takers.place_of(speaker).is_some() || self.is_below(speaker, piece))
        })
    }

    fn is_below(&self, other: RelayId, piece: &Piece) -> bool {
        let [theirs, own] = height_of(&self.core.atlas, piece, [other, self.id]);
        theirs < own
    }

    fn let_go(&mut self, now: Time, taker: RelayId, is_taken: impl Fn(&Held) -> bool) {
        let custody = &mut self.core.custody;
        let mut taken =
            custody.waiting.extract_if(.., |held| held.urgency == Urgency::Payment && is_taken(held)).count();
        for flight in &mut custody.flights {
            taken += flight.pieces.extract_if(.., |held| is_taken(held)).count();
        }
        if taken > 0 {
            custody.flights.retain(|flight| !flight.pieces.is_empty());
            self.core.neighbours.acked(now, taker);
            self.quiet_until = self.quiet_until.min(now);
            self.core.wake_at(now);
        }
    }

    pub(super) fn take_in_turn(&mut self, now: Time) {
        let due: Vec<_> = self.express.standbys.extract_if(.., |standby| standby.due <= now).collect();
        for Standby { held, sender, receipt, sf, .. } in due {
            let due = now
                + if held.is_some() {
                    patience::ack_delay(Urgency::Payment, self.scarcity)
                } else {
                    Duration::ZERO
                };
            self.acks.owe(Owed {
                receipt,
                to: sender.into(),
                tuning: None,
                sf,
                due,
                is_prompt: true,
                unheard: 1.0,
            });
            // Only now is it known here. A taker that stood down may yet be the next hop.
            if let Some(held) = held.filter(|held| self.core.is_new(now, held)) {
                self.take(now, held);
            }
            self.core.wake_at(now);
        }
    }
}
