//! Which frames carry the [head](Head) of the steward's log.
//!
//! LoRa sends whole blocks of symbols, so two more bytes often take no more airtime. A relay adds its head to those
//! frames, and pays for it only when its hearers have gone without for long. In a market most of a relay's frames are
//! heard by one aggregator alone, who repeats the head in its next broadcast.

use harrow_base::radio::Heard;
use harrow_base::{Duration, Time};

use super::{Core, Draft};
use crate::Event;
use crate::channels::COMMON;
use crate::wire::{End, Head, Hop, Opened, Speaker, TICK};

/// Half the time between beacons, so that each of those has the head.
const PAID_GAP: Duration = Duration::from_secs(240);
/// The same for frames to a handset in a market, where refusals wait for a head.
const PAID_GAP_IN_MARKET: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Heads {
    /// On a relay, where there is a steward.
    pub own: Option<u16>,
    /// From when a relay pays to tell those on the common channel, at each spreading factor,
    common_due: [Time; 4],
    /// a handset in a market,
    market_due: Time,
    /// and other relays.
    trunk_due: Time,
    /// On a handset: a head that its neighbours cannot have heard, and when it was said.
    to_repeat: Option<(Head, Time)>,
}

impl Core {
    pub(super) fn hear_head(&mut self, now: Time, heard: Heard, frame: &Opened) {
        let Some(head) = frame.body.head.filter(|_| frame.copies_left.is_none()) else { return };
        // By its stamp, since a frame can be replayed for a minute.
        let stamped = self.clock.reading(Time::from_micros(frame.ticks * TICK.as_micros() as u64));
        let said_at = stamped.min(now) - Head::STEP * head.age.into();
        if heard.tuning.channel != COMMON && matches!(frame.speaker, Speaker::Relay { .. }) {
            self.heads.to_repeat = Some((head, said_at));
        }
        self.tell(Event::Head { relay: head.relay, bits: head.bits, said_at });
    }

    /// For a frame that is otherwise complete, so that no piece gives way to a head.
    pub fn add_head(&mut self, now: Time, draft: &mut Draft) {
        let (atlas, heads) = (&*self.atlas, &mut self.heads);
        let has_piece =
            |is_it: &dyn Fn(Hop, End) -> bool| draft.body.pieces.iter().any(|(hop, it)| is_it(*hop, it.to));
        let headroom = || self.shares.allowance(now, false).headroom;
        if let (Speaker::Relay { id, .. }, Some(bits)) = (draft.speaker, heads.own) {
            let is_to_market = |hop, to| {
                hop == Hop::Pocket && matches!(to, End::Pocket(_, at) if atlas.is_in_square(at.spot))
            };
            let (due, gap) = if draft.tuning.channel == COMMON {
                (&mut heads.common_due[draft.tuning.sf as usize - 7], PAID_GAP)
            } else if has_piece(&is_to_market) {
                (&mut heads.market_due, PAID_GAP_IN_MARKET)
            } else {
                (&mut heads.trunk_due, PAID_GAP)
            };
            let allowed = match draft.body.echo {
                _ if now >= *due => headroom(),
                // Its copies are sent at another spreading factor, where the bytes are not free.
                Some(_) => return,
                None => draft.airtime(atlas),
            };
            if draft.add_head(atlas, Head { relay: id, bits, age: 0 }, allowed) {
                *due = now + gap;
            }
        } else if atlas.relay_at(draft.speaker.site()).is_none()
            && let Some((head, said_at)) = heads.to_repeat
            && has_piece(&|_, to| to == End::Nearby)
        {
            let age = now.since(said_at).as_micros().div_ceil(Head::STEP.as_micros());
            if age >= Head::AGES.into() || draft.add_head(atlas, Head { age: age as u8, ..head }, headroom())
            {
                heads.to_repeat = None;
            }
        }
    }
}
