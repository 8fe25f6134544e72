//! Which of a ward's seats have most likely overheard a batch on its way in. The seat that gets it then aims its call at
//! the others, or saves the frame.

use alloc::collections::BTreeMap;

use harrow_base::radio::Heard;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::{Address, Class, Parcel, SEATS, WardId};

use super::Relay;
use crate::route::Audience;
use crate::wire::{End, Opened};

/// A call follows the last frame that brought its batch within this, unless it has waited for airtime.
const FRESH: Duration = Duration::from_secs(6);
/// How often an echo is sent that has only been heard to be asked for.
const ECHO_SENT: f32 = 0.7;

#[derive(Default)]
pub struct Coverage(BTreeMap<WardId, Approach>);

struct Approach {
    gist: u64,
    heard_at: Time,
    /// For each seat, the chance that it has missed every frame so far.
    missed: [f32; SEATS],
}

impl Relay {
    /// For each frame once, be it by the original or a copy.
    pub(super) fn note_approach(&mut self, now: Time, heard: Heard, frame: &Opened) {
        for (_, piece) in frame.body.pieces.iter().filter(|(_, it)| it.is_submission()) {
            let End::Ward(ward) = piece.to else { continue };
            if !self.is_end_of(piece.to) {
                continue;
            }
            let (odds, site) = (self.sender(now).odds(), frame.speaker.site());
            let (gist, seats) = (piece.gist(), odds.atlas.charter().ward(ward).seats);
            let known = self.coverage.0.get(&ward).filter(|it| it.gist == gist);
            let mut missed = known.map_or([1.0; SEATS], |it| it.missed);
            for (missed, seat) in missed.iter_mut().zip(seats) {
                let sf = if frame.body.echo.is_some() { Sf7 } else { heard.tuning.sf };
                let direct = odds.atlas.link(site, seat).map_or(0.0, |link| {
                    odds.common_clear(site, link) * odds.atlas.chance_over(link, sf, odds.weaker_db)
                });
                let sent = if frame.copies_left.is_some() { 1.0 } else { ECHO_SENT };
                let echoed = frame.body.echo.map_or(0.0, |echo| sent * odds.copies(echo, seat));
                *missed *= if site == seat.into() { 0.0 } else { (1.0 - direct) * (1.0 - echoed) };
            }
            self.coverage.0.insert(ward, Approach { gist, heard_at: now, missed });
        }
    }

    pub(super) fn audience(&self, now: Time, parcel: &Parcel) -> Option<Audience> {
        let is_call = matches!(parcel.class, Class::Order | Class::Batch);
        Some(match parcel.to {
            Address::SomeSeats(ward, seats) => {
                Audience::new(ward, core::array::from_fn(|it| f32::from(seats >> it & 1)), false)
            }
            Address::Seats(ward) => match self.coverage.0.get(&ward) {
                Some(it) if is_call && now.since(it.heard_at) < FRESH => Audience::new(ward, it.missed, true),
                _ => Audience::new(ward, [1.0; SEATS], false),
            },
            _ => return None,
        })
    }
}
