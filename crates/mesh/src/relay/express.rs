//! Taking a piece that was sent to several relays at once. Each waits its turn, and lets go if it hears
//! that another has the piece.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, Urgency};

use super::Relay;
use super::fairness::Standing;
use crate::hop::{Draft, Held, patience};
use crate::route::{Earshot, Hush, height_of};
use crate::wire::{Hop, Opened, Piece, Receipt, Speaker, Takers};

const STANDBYS_MAX: usize = 64;
const TRAIL_MAX: usize = 128;
/// How long each taker has to answer for a piece that has gone on already.
const ANSWER_SLOT: Duration = Duration::from_millis(90);
/// How long an ack waits for the forward that would make it needless, or for a frame to ride on.
const FORWARD_WAIT: Duration = Duration::from_millis(60);
/// The later takers of a frame have mostly heard it too.
const LATER_HEARS: f32 = 0.85;
/// A label, a header and a tag.
const OVERHEAD_BYTES: usize = 16;

#[derive(Default)]
pub struct Express {
    standbys: Vec<Standby>,
    /// Pieces that were overheard lately, by name, and who sent each.
    trail: VecDeque<(u64, RelayId)>,
    /// One for each standby whose turn came, until it is said or stale.
    claims: Vec<Claim>,
}

struct Standby {
    name: u64,
    /// `None` if it has gone on already, and the others have only to be told so.
    held: Option<Held>,
    bytes: usize,
    /// A sender that waits to hear a taker.
    sender: Option<RelayId>,
    receipt: Receipt,
    takers: Takers,
    /// How long after the last copy of the frame its turn comes. `None` for the first taker, which need not wait.
    turn: Option<Duration>,
    due: Time,
}

/// The ack by which a taker hushes the others.
pub struct Claim {
    pub receipt: Receipt,
    pub sf: SpreadingFactor,
    pub due: Time,
    /// The piece whose forward would do as well.
    unless: Option<u64>,
}

impl Express {
    pub fn dues(&self) -> impl Iterator<Item = Time> {
        self.standbys.iter().map(|standby| standby.due).chain(self.claims.iter().map(|claim| claim.due))
    }

    pub fn due_claim(&mut self, now: Time) -> Option<&Claim> {
        self.claims.retain(|claim| now.since(claim.due) < patience::TAKER_SLOT * Takers::MAX as u32);
        self.claims.iter().find(|claim| claim.due <= now)
    }

    /// Drops the claims that a frame makes for itself, and lets others ride on it.
    pub fn ride(&mut self, atlas: &crate::Atlas, draft: &mut Draft, allowed: Duration) {
        self.claims.retain(|claim| {
            let is_forwarded =
                draft.body.pieces.iter().any(|(_, piece)| Some(name_of(piece)) == claim.unless);
            let rides = |draft: &mut Draft| {
                draft.body.acks.contains(&claim.receipt) || draft.add_ack(atlas, claim.receipt, allowed)
            };
            !(is_forwarded || draft.tuning.sf >= claim.sf && rides(draft))
        });
    }

    /// Another copy of a frame has come, which tells better when the last will end.
    pub fn retime(&mut self, receipt: Receipt, last_end: Time) {
        for standby in self.standbys.iter_mut().filter(|standby| standby.receipt == receipt) {
            standby.due = standby.turn.map_or(standby.due, |turn| last_end + turn);
        }
    }
}

fn name_of(piece: &Piece) -> u64 {
    piece.name(piece.gist())
}

impl Relay {
    /// `last_end` is when the frame's last copy will have ended.
    pub(super) fn hear_express(&mut self, now: Time, last_end: Time, frame: &Opened) {
        let speaker = if let Speaker::Relay { id, .. } = frame.speaker { Some(id) } else { None };
        if let Some(speaker) = speaker {
            self.hear_claims(now, speaker, &frame.body.acks);
        }
        let mut standing = None;
        for (hop, piece) in &frame.body.pieces {
            let takers = if let Hop::Any(takers) = *hop { Some(takers) } else { None };
            if takers.is_none() && piece.urgency != Urgency::Payment {
                continue;
            }
            let name = name_of(piece);
            if let Some(speaker) = speaker {
                self.follow_trail(now, speaker, name, piece);
            }
            if let Some((takers, place)) = takers.and_then(|takers| Some((takers, takers.place_of(self.id)?)))
            {
                let charter = self.core.atlas.charter();
                let standing =
                    *standing.get_or_insert_with(|| self.fairness.charge(charter, now, frame, place));
                let mut held = Held::new(now, piece.clone());
                if standing == Standing::Over {
                    (held.urgency, held.piece.urgency) = (Urgency::Errand, Urgency::Errand);
                }
                if standing != Standing::Refused {
                    let sender = speaker.filter(|_| frame.body.echo.is_none());
                    self.await_turn(now, last_end, held, sender, frame.receipt, takers);
                }
            }
            if let Some(speaker) = speaker {
                if self.express.trail.len() >= TRAIL_MAX {
                    self.express.trail.pop_front();
                }
                self.express.trail.push_back((name, speaker));
            }
        }
    }

    fn hear_claims(&mut self, now: Time, speaker: RelayId, acks: &[Receipt]) {
        let is_acked =
            |takers: Takers, receipt| takers.place_of(speaker).is_some() && acks.contains(&receipt);
        self.express.standbys.retain(|standby| !is_acked(standby.takers, standby.receipt));
        self.let_go(now, speaker, |held| {
            matches!((held.route, held.last), (Some((route, _)), Some((receipt, _)))
                if matches!(route.hop, Hop::Any(takers) if is_acked(takers, receipt)))
        });
    }

    fn await_turn(
        &mut self,
        now: Time,
        last_end: Time,
        fresh: Held,
        sender: Option<RelayId>,
        receipt: Receipt,
        takers: Takers,
    ) {
        let (name, bytes) = (name_of(&fresh.piece), fresh.piece.bytes.len() + OVERHEAD_BYTES);
        self.express.standbys.retain(|standby| standby.name != name);
        let is_new = !self.core.seen.contains(now, name)
            && !self.core.custody.holds(fresh.gist)
            && !self.has_passed(name, &fresh.piece, takers);
        let place = takers.place_of(self.id).unwrap_or_default() as u32;
        let allowed = self.core.shares.allowance(now, false).for_piece(&fresh);
        let is_dry = fresh.urgency == Urgency::Payment
            && allowed < SpreadingFactor::Sf7.time_on_air(bytes)
            && !self.is_end_of(fresh.piece.to);
        let turn = match (is_new, is_dry) {
            (false, _) => ANSWER_SLOT * place,
            (true, false) => patience::TAKER_SLOT * place,
            // It would only keep the piece waiting, so any other taker goes first.
            (true, true) => patience::TAKER_SLOT * takers.iter().count() as u32 + ANSWER_SLOT * place,
        };
        let turn = Some(turn).filter(|turn| !turn.is_zero());
        let (held, due) = (is_new.then_some(fresh), turn.map_or(now, |turn| last_end + turn));
        if self.express.standbys.len() < STANDBYS_MAX {
            self.express.standbys.push(Standby { name, held, bytes, sender, receipt, takers, turn, due });
            self.core.wake_at(due);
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
        let mut taken = custody.waiting.extract_if(.., |held| is_taken(held)).count();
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
        for standby in due {
            let claim = self.claim_for(now, &standby).filter(|_| self.express.claims.len() < STANDBYS_MAX);
            self.express.claims.extend(claim);
            // Only now is it known here. A taker that stood down may yet be the next hop.
            if let Some(held) = standby.held.filter(|held| self.core.is_new(now, held)) {
                self.take(now, held);
            }
            self.core.wake_at(now);
        }
    }

    /// `None` if nobody is left to hush, or none could be for less than they would waste.
    fn claim_for(&self, now: Time, standby: &Standby) -> Option<Claim> {
        let (atlas, neighbours) = (&self.core.atlas, &self.core.neighbours);
        let later = standby.takers.iter().skip_while(|&taker| taker != self.id).skip(1);
        let stakes = (later.map(|taker| (taker, LATER_HEARS * Hush::fork_ms(standby.bytes))))
            .chain(standby.sender.map(|sender| (sender, Hush::fork_ms(standby.bytes))));
        let (mut with_forward, mut alone) = (Hush::default(), Hush::default());
        for (other, stake_ms) in stakes {
            let earshot = Earshot::of(atlas, self.id, other.into(), neighbours.weather_db());
            let stake_ms = stake_ms * neighbours.scarcity_of(now, other).price();
            with_forward.add(earshot, stake_ms);
            alone.add(earshot.without_forward(), stake_ms);
        }
        let (receipt, price) = (standby.receipt, self.scarcity.price());
        // A sender that hears nothing takes this relay for dead, so it is answered whatever that costs.
        let alone_sf = alone.cheapest(price).0.or(standby.sender.map(|_| SpreadingFactor::Sf7));
        match (&standby.held, with_forward.cheapest(price).0) {
            (None, _) => alone_sf.map(|sf| Claim { receipt, sf, due: now, unless: None }),
            (Some(held), Some(sf)) if !self.is_end_of(held.piece.to) => {
                Some(Claim { receipt, sf, due: now, unless: None })
            }
            _ => {
                alone_sf.map(|sf| Claim { receipt, sf, due: now + FORWARD_WAIT, unless: Some(standby.name) })
            }
        }
    }
}
