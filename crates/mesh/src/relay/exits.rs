//! The relays round a market choose each ward's first hop for the handsets there, which know neither the measured links
//! nor the prices beyond their earshot. The choice rides on frames that the market hears anyway.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Heard, Tuning};
use harrow_charter::{Urgency, WardId};

use super::Relay;
use crate::channels::COMMON;
use crate::hop::Draft;
use crate::parameters::exits::{INTERVAL_MAX, INTERVAL_MIN};
use crate::route::{HANDSET_PRICE, Sender};
use crate::wire::{End, Exit, Hop, Opened, Piece};

#[derive(Default)]
pub struct Exits {
    /// When any relay last told each ward's.
    told_at: BTreeMap<WardId, Time>,
    /// A batch that has left for each ward since then. The next exit is chosen as if for that one.
    batches: BTreeMap<WardId, Piece>,
}

impl Relay {
    pub(super) fn hear_exits(&mut self, now: Time, heard: Heard, frame: &Opened) {
        frame.body.exit.into_iter().for_each(|exit| self.note_exit(now, exit.ward));
        for (_, piece) in frame.body.pieces.iter().filter(|(hop, _)| matches!(hop, Hop::Any(_))) {
            if let (End::Ward(ward), Urgency::Payment) = (piece.to, piece.urgency)
                && Exit::market(&self.core.atlas, ward) == Some(frame.speaker.site())
            {
                let is_overdue = self.exits.told_at.get(&ward).is_none_or(|&at| now.since(at) > INTERVAL_MAX);
                let is_brisk = self.exits.batches.insert(ward, piece.clone()).is_some();
                if is_overdue && is_brisk && frame.copies_left.is_none() && self.is_loud_at(piece.from) {
                    self.beacons.hailed(now, Sf7, heard.snr_db);
                    self.core.wake_at(now);
                }
            }
        }
    }

    fn note_exit(&mut self, now: Time, ward: WardId) {
        self.exits.told_at.insert(ward, now);
        self.exits.batches.remove(&ward);
    }

    /// Adds the exit that has gone longest untold to a frame that is otherwise ready.
    pub(super) fn tell_of_exit(&mut self, now: Time, draft: &mut Draft) -> Option<()> {
        let atlas = &self.core.atlas;
        let told_at = |ward: &WardId| self.exits.told_at.get(ward).copied();
        let is_due = |&(ward, batch): &(&WardId, &Piece)| {
            let is_heard = draft.body.echo.map(|echo| echo.spot) == Exit::market(atlas, *ward)
                || draft.tuning == Tuning { channel: COMMON, sf: Sf7 } && self.is_loud_at(batch.from);
            is_heard && told_at(ward).is_none_or(|at| now.since(at) >= INTERVAL_MIN)
        };
        let (&ward, batch) =
            self.exits.batches.iter().filter(is_due).min_by_key(|(ward, _)| told_at(ward))?;
        let own = self.sender(now);
        let handset = Sender {
            site: Exit::market(atlas, ward)?,
            price: HANDSET_PRICE * own.usual_price,
            listening: Some(Sf7),
            ..own
        };
        let route = handset.route_with_price(batch, self.id, own.price)?;
        let (Hop::Any(takers), Some(echo)) = (route.hop, route.echo) else { return None };
        draft.body.exit = Some(Exit { ward, echo, takers });
        if draft.fits(atlas, self.core.shares.allowance(now, false).headroom) {
            self.note_exit(now, ward);
        } else {
            draft.body.exit = None;
        }
        Some(())
    }
}
