//! A *claim* is the ack by which a taker hushes the others. It rides on the forward if it can.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7};
use harrow_base::radio::Tuning;
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId};

use super::Relay;
use super::rivals::Rivals;
use crate::Atlas;
use crate::channels::COMMON;
use crate::hop::{Draft, patience};
use crate::route::Route;
use crate::wire::{Piece, Receipt};

const CLAIMS_MAX: usize = 64;
/// How long an ack waits for the forward that would make it needless, or for a frame to ride on.
const FORWARD_WAIT: Duration = Duration::from_millis(60);
/// For how long an ack rides on later frames too, and on how many. In a rush that saved 7% of the airtime.
const LINGER: Duration = Duration::from_secs(6);
const LINGER_RIDES: u8 = 2;

#[derive(Clone, Copy)]
pub struct Claim {
    pub receipt: Receipt,
    pub sf: SpreadingFactor,
    /// The spot that is to echo it.
    pub spot: Option<SiteId>,
    pub due: Time,
    /// Whether a market's chatter could drown it for any who must hear.
    pub is_for_market: bool,
    /// The piece whose forward would do as well, and the spot that is to echo the ack if it rides on that.
    forward: Option<(u64, Option<SiteId>)>,
}

#[derive(Default)]
pub struct Claims {
    unsaid: Vec<Claim>,
    /// Frames that are known to have been taken, until when that is worth saying, and how often more.
    lingering: Vec<(Receipt, Time, u8)>,
}

impl Claims {
    pub fn dues(&self) -> impl Iterator<Item = Time> {
        self.unsaid.iter().map(|claim| claim.due)
    }

    /// One that needs a frame of its own now.
    pub fn due(&mut self, now: Time) -> Option<Claim> {
        self.unsaid.retain(|claim| now.since(claim.due) < 3 * patience::PATIENT_SLOT / 2);
        self.unsaid.iter().find(|claim| claim.due <= now).copied()
    }

    /// Whether this piece's forward is to carry an ack to a crowd.
    pub fn wants_crowd(&self, piece: &Piece) -> bool {
        let name = piece.name(piece.gist());
        self.unsaid.iter().any(|claim| matches!(claim.forward, Some((other, Some(_))) if other == name))
    }

    /// Lets word that a frame was taken ride on the next frames, for those who missed it.
    pub fn linger(&mut self, now: Time, receipt: Receipt) {
        self.lingering.retain(|&(other, until, _)| now < until && other != receipt);
        if self.lingering.len() < CLAIMS_MAX {
            self.lingering.push((receipt, now + LINGER, LINGER_RIDES));
        }
    }

    /// Whether any of those who must hear this piece's forward is beside a market.
    pub fn is_for_market(&self, piece: &Piece) -> bool {
        let name = piece.name(piece.gist());
        self.unsaid.iter().any(|claim| claim.is_for_market && claim.forward.is_some_and(|it| it.0 == name))
    }

    /// Drops the claims that a frame makes for itself, and lets others ride on it.
    pub fn ride(&mut self, atlas: &Atlas, now: Time, draft: &mut Draft, allowed: Duration) {
        let names: Vec<_> = draft.body.pieces.iter().map(|(_, piece)| piece.name(piece.gist())).collect();
        self.unsaid.retain(|claim| {
            let spot = match claim.forward.filter(|(name, _)| names.contains(name)) {
                Some((_, None)) => return false,
                Some((_, spot)) => spot,
                None => claim.spot,
            };
            let suits = match spot {
                Some(spot) => {
                    draft.tuning == Tuning { channel: COMMON, sf: Sf7 }
                        && draft.body.ack_echo.is_none_or(|other| other == spot)
                }
                None => draft.tuning.sf >= claim.sf,
            };
            let before = draft.body.ack_echo;
            draft.body.ack_echo = spot.or(before);
            let rides = suits
                && (draft.body.acks.contains(&claim.receipt) && spot == before
                    || draft.add_ack(atlas, claim.receipt, allowed));
            if !rides {
                draft.body.ack_echo = before;
            }
            !rides
        });
        self.lingering.retain_mut(|(receipt, until, rides)| {
            let is_wanted = now < *until && !draft.body.acks.contains(receipt) && !names.is_empty();
            *rides -= u8::from(is_wanted && *rides > 0 && draft.add_ack(atlas, *receipt, allowed));
            now < *until && *rides > 0
        });
    }
}

impl Relay {
    /// `forward` names the piece that this relay is about to send on, and the way.
    pub(super) fn claim(&mut self, now: Time, rivals: &Rivals, forward: Option<(u64, Route)>) {
        let (alone, alone_ms) = self.best_ack(now, rivals, None, false);
        // A sender that hears nothing takes this relay for dead, so it is answered whatever that costs.
        let alone = alone.or(rivals.sender.map(|_| (Sf7, None)));
        let is_drowned = |&rival: &RelayId| self.core.atlas.market_drowns(self.id, rival);
        let (receipt, is_for_market) =
            (rivals.receipt, rivals.later.iter().chain(&rivals.sender).any(is_drowned));
        let claim = |(sf, spot), due, forward| Claim { receipt, sf, spot, due, is_for_market, forward };
        let claim = match forward {
            None => alone.map(|ack| claim(ack, now + FORWARD_WAIT, None)),
            Some((name, route)) => {
                let rides =
                    self.suits(route, Tuning { channel: COMMON, sf: Sf7 }) || self.may_use_common(route);
                match self.best_ack(now, rivals, Some(route), rides) {
                    (None, _) => alone.map(|ack| claim(ack, now + FORWARD_WAIT, Some((name, None)))),
                    (Some((_, Some(spot))), with_ms) if rides && with_ms <= alone_ms => Some(claim(
                        alone.unwrap_or((Sf7, None)),
                        now + FORWARD_WAIT,
                        Some((name, Some(spot))),
                    )),
                    (Some(ack), _) => Some(claim(ack, now, None)),
                }
            }
        };
        if rivals.sender.is_some() || !rivals.later.is_empty() {
            self.claims.linger(now, receipt);
        }
        let has_room = self.claims.unsaid.len() < CLAIMS_MAX;
        self.claims.unsaid.extend(claim.filter(|_| has_room));
    }
}
