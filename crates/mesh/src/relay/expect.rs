//! What a relay expects to hear after its own frame, and what it learns from that.

use harrow_base::Time;
use harrow_base::radio::Heard;

use super::Relay;
use crate::hop::{Core, Draft, Held, patience};
use crate::route::Earshot;
use crate::wire::{Body, Hop, Opened, Outage};

/// About how often a taker takes a piece that those before it have left.
const TAKES: f32 = 0.6;

impl Relay {
    /// Takers and crowds are doubted from now until they are heard.
    pub(super) fn expect_answers(&mut self, now: Time, body: &Body) {
        for (hop, _) in body.pieces.iter().filter(|(hop, _)| matches!(hop, Hop::Any(_))) {
            let mut takes = TAKES;
            for taker in hop.relays() {
                let heard = Earshot::of(self.sender(now).odds(), taker, self.id.into()).forward;
                self.core.neighbours.expect(now, taker, takes * heard);
                takes *= 1.0 - TAKES;
            }
        }
        if let Some(echo) = body.echo {
            let odds = self.sender(now).odds();
            let sent =
                odds.atlas.link(self.id, echo.spot).map_or(0.0, |link| odds.crowd(self.id.into(), link));
            let heard = match odds.atlas.markets.contains(&echo.spot) {
                true => self.sender(now).landing_chance(echo.spot, self.id).unwrap_or(0.0),
                false => sent * odds.copies(echo, self.id),
            };
            self.core.neighbours.expect_echo(now, echo.spot, heard);
        }
    }

    /// The same for the takers that others name, so that each relay need not find out for itself which are off.
    pub(super) fn expect_others_answers(&mut self, now: Time, frame: &Opened) {
        for (hop, _) in frame.body.pieces.iter().filter(|(hop, _)| matches!(hop, Hop::Any(_))) {
            if let Some(taker) = hop.relays().next().filter(|&taker| taker != self.id) {
                let heard = Earshot::of(self.sender(now).odds(), taker, self.id.into()).forward;
                self.core.neighbours.expect(now, taker, TAKES * heard);
            }
        }
    }

    /// Adds word of an outage to a frame that is otherwise ready, if there is room.
    pub(super) fn tell_of_outage(&mut self, now: Time, draft: &mut Draft) {
        let Core { atlas, neighbours, shares, .. } = &mut self.core;
        neighbours.count_missing(atlas, now, self.id);
        draft.body.outage = neighbours.outages.next_word(now);
        match draft.body.outage {
            Some(outage) if draft.fits(atlas, shares.allowance(now, false).headroom) => {
                neighbours.outages.note_told(now, outage.relay)
            }
            _ => draft.body.outage = None,
        }
    }

    /// A relay that is said to be gone speaks up.
    pub(super) fn hear_of_outage(&mut self, now: Time, heard: Heard, outage: Outage) {
        if outage.relay != self.id {
            self.core.neighbours.hear_of_outage(now, outage);
        } else if !outage.is_over && outage.age == 0 {
            self.beacons.speak_up(now, heard.snr_db);
            self.core.wake_at(now);
        }
    }

    /// Either the echo is the ack, or the takers now have until their turns are over.
    pub(super) fn hear_own_echo(&mut self, now: Time, last_end: Time, frame: &Opened) -> bool {
        let (Some(echo), Some(_)) = (frame.body.echo, frame.copies_left) else { return false };
        self.core.neighbours.heard_echo(now, echo.spot);
        let was_in_it = |held: &Held| {
            (held.has_takers() || frame.is_for_lookouts(&self.core.atlas))
                && held.last.is_some_and(|it| it.is_among(now, &[frame.receipt]))
        };
        if echo.is_ack {
            self.core.custody.let_go_payments(was_in_it);
        }
        for flight in &mut self.core.custody.flights {
            if let Some((route, _)) =
                flight.pieces.iter().find(|held| was_in_it(held)).and_then(|held| held.route)
            {
                let turns = patience::PATIENT_SLOT * route.hop.relays().count() as u32;
                flight.until = last_end + turns + patience::PROMPT_FRAME;
                (flight.settled, flight.chance) = (flight.until, Some(route.chance));
            }
        }
        true
    }
}
