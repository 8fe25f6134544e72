//! Whom a taker must hush, and which kind of ack does that most cheaply.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::{self, Sf7};
use harrow_charter::{Link, RelayId, SiteId};

use super::Relay;
use crate::Atlas;
use crate::hop::patience;
use crate::route::cost::{ACK_FRAME_BYTES, airtime_ms};
use crate::route::{Ack, Earshot, Hush, OVERHEAD_BYTES, Odds, Route};
use crate::wire::{Echo, Opened, Piece, Receipt};

/// The later takers of a frame have mostly heard it too.
const LATER_HEARS: f32 = 0.85;

pub struct Rivals {
    pub receipt: Receipt,
    pub later: Vec<RelayId>,
    /// A sender that waits to hear a taker.
    pub sender: Option<RelayId>,
    /// The length of the frame that each would send.
    pub bytes: usize,
    /// Whether they wait long enough for an echo.
    pub are_patient: bool,
}

impl Rivals {
    pub fn of(atlas: &Atlas, frame: &Opened, piece: &Piece, later: Vec<RelayId>) -> Self {
        let waits = frame.body.echo.is_none_or(|echo| !echo.is_ack);
        Self {
            receipt: frame.receipt,
            later,
            sender: atlas.relay_at(frame.speaker.site()).filter(|_| waits),
            bytes: piece.bytes.len() + OVERHEAD_BYTES,
            are_patient: patience::is_patient(frame.speaker, frame.body.echo),
        }
    }
}

impl Relay {
    /// The ack's spreading factor and the spot that echoes it, or `None` if the risk costs less. And that cost.
    /// `rides` if the forward could carry an ack to a crowd.
    pub(super) fn best_ack(
        &self,
        now: Time,
        rivals: &Rivals,
        forward: Option<Route>,
        rides: bool,
    ) -> (Option<(SpreadingFactor, Option<SiteId>)>, f32) {
        let (atlas, neighbours, sender) = (&self.core.atlas, &self.core.neighbours, self.sender(now));
        let odds = sender.odds();
        let stakes = (rivals.later.iter().map(|&taker| (taker, LATER_HEARS)))
            .chain(rivals.sender.map(|sender| (sender, 1.0)));
        let earshots: Vec<_> = stakes
            .map(|(rival, share)| {
                let stake_ms =
                    share * Hush::fork_ms(rivals.bytes) * neighbours.scarcity_of(now, rival).price();
                (rival, self.earshot(odds, rival, rivals, forward), stake_ms)
            })
            .collect();
        let own_ms = if rides { 0.0 } else { sender.price * airtime_ms(Sf7, ACK_FRAME_BYTES + 1) };
        let weigh = |link: Option<&Link>| {
            let sent = link.map_or(0.0, |link| sender.echo_chance(link));
            let mut hush = Hush::default();
            for &(rival, earshot, stake_ms) in &earshots {
                let echoed = link.map_or(0.0, |link| sent * odds.copies(Echo::of_acks(link.to), rival));
                let direct = if rides { 0.0 } else { Earshot::of(odds, self.id, rival.into()).forward };
                hush.add(Earshot { echo: 1.0 - (1.0 - echoed) * (1.0 - direct), ..earshot }, stake_ms);
            }
            let echo_ms = link.map_or(f32::INFINITY, |_| own_ms + sender.ack_echo_ms(sender.price));
            let (ack, cost_ms) = hush.cheapest(sender.price, echo_ms);
            let how =
                |ack| if let Ack::Plain(sf) = ack { (sf, None) } else { (Sf7, link.map(|link| link.to)) };
            (ack.map(how), cost_ms)
        };
        let spots = atlas.spot_links(self.id.into()).iter().filter(|_| rivals.are_patient);
        spots
            .map(|link| weigh(Some(link)))
            .fold(weigh(None), |best, other| if other.1 < best.1 { other } else { best })
    }

    fn earshot(&self, odds: Odds, rival: RelayId, rivals: &Rivals, forward: Option<Route>) -> Earshot {
        let earshot = Earshot::of(odds, self.id, rival.into());
        let forward = match forward {
            None => 0.0,
            Some(Route { echo: Some(echo), .. }) => {
                let is_in_time =
                    rivals.are_patient && echo.span(rivals.bytes, 1) < patience::PATIENT_SLOT * 2 / 3;
                let echoed = if is_in_time { odds.copies(Echo { copies: 1, ..echo }, rival) } else { 0.0 };
                1.0 - (1.0 - earshot.forward) * (1.0 - echoed)
            }
            Some(route) => earshot.acks[(route.sf as usize - Sf7 as usize).min(earshot.acks.len() - 1)],
        };
        Earshot { forward, ..earshot }
    }
}
