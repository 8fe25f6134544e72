//! The first hops out of a market that its relays have advised.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{Urgency, WardId};

use super::Handset;
use crate::hop::Held;
use crate::parameters::exits::{LIFE, OWN_COPIES_HEADROOM};
use crate::route::Route;
use crate::wire::{self, Echo, End, Exit, Hop, Takers};

#[derive(Default)]
pub struct Exits {
    advised: BTreeMap<WardId, (Exit, Time)>,
    /// The last batch that was sent, and whether it is this handset's turn to choose for itself.
    last: Option<(u64, bool)>,
}

impl Exits {
    pub fn hear(&mut self, now: Time, exit: Exit) {
        self.advised.insert(exit.ward, (exit, now));
    }

    /// Any member can forge advice. So a batch that is sent again and again follows it only every other time.
    pub fn note_sending(&mut self, held: &Held) {
        if held.piece.urgency == Urgency::Payment && matches!(held.piece.to, End::Ward(_)) {
            self.last = Some((held.gist, self.last == Some((held.gist, false))));
        }
    }
}

impl Handset {
    /// Whether it may name takers. None of them acks, so it must be sure of its place and have the airtime for its own copies.
    pub(super) fn can_repeat_itself(&self, now: Time) -> bool {
        self.was_in_crowd(now) && self.core.shares.allowance(now, false).headroom >= OWN_COPIES_HEADROOM
    }

    pub(super) fn advised_route(&self, now: Time, held: &Held) -> Option<Route> {
        let (atlas, here) = (&self.core.atlas, self.locator.place().spot);
        let is_for_it = |(exit, at): &&(Exit, Time)| {
            let seats = atlas.charter().ward(exit.ward).seats.map(End::Relay);
            now.since(*at) < LIFE && (held.piece.to == End::Ward(exit.ward) || seats.contains(&held.piece.to))
        };
        let &(Exit { ward, echo, takers }, _) = self.exits.advised.values().find(is_for_it)?;
        let applies = held.piece.urgency == Urgency::Payment
            && self.can_repeat_itself(now)
            && Exit::market(atlas, ward) == self.square()
            && self.exits.last != Some((held.gist, true))
            && !takers.iter().any(|taker| self.core.neighbours.outages.is_gone(now, taker));
        applies.then_some(())?;
        // Copies that are asked of the market itself are the sender's own.
        let is_own = Some(echo.spot) == self.square();
        let sf = if atlas.channels.echoes().is_some() { Sf7 } else { echo.sf };
        let echo = Some(if is_own { Echo { spot: here, ..echo } } else { echo });
        // Each taker takes room in the frame. The last are the surest.
        let hops = (0..Takers::MAX).map(|skipped| Hop::Any(takers.iter().skip(skipped).collect()));
        let hop = hops
            .take(takers.iter().count())
            .find(|&it| wire::fits_alone(atlas, here, it, echo, &held.piece))?;
        Some(Route { echo, ..Route::direct(hop, sf) })
    }
}
