//! What a relay and a handset both do to keep their [clock](crate::clock): open frames by it, and ask for the time.

use alloc::vec::Vec;

use harrow_base::radio::{Command, Frame, Heard, Portion, Purpose, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::SiteId;
use rand::Rng;

use super::Core;
use crate::wire::{self, Header, Opened, STAMP_CYCLE, Speaker, TICK};

/// A handset that has heard no relay yet tries a frame at dates up to so many cycles of the stamp from its own. That
/// spares most of them the question.
const CYCLES_TRIED: u32 = 4;
/// Those who fail to open one frame spread their questions over this.
const QUESTION_SPREAD: Duration = Duration::from_secs(10);

impl Core {
    /// Opens a frame or a copy of one, and learns what it can of the time. `site` is this node's.
    pub fn open(&mut self, now: Time, site: SiteId, heard: Heard) -> Option<Opened> {
        let (atlas, date) = (&*self.atlas, self.clock.date(now));
        let opened =
            wire::open(atlas, date, heard.bytes).or_else(|_| wire::open_copy(atlas, date, heard.bytes));
        let speaker = opened
            .as_ref()
            .map(|it| it.speaker)
            .or_else(|_| Header::parse(atlas, heard.bytes).map(|it| it.0.speaker));
        let Ok(Speaker::Relay { id: relay, .. }) = speaker else { return opened.ok() };
        if site == relay.into() {
            return opened.ok();
        }
        let began = now - atlas.charter().band.time_on_air(heard.tuning.sf, heard.bytes.len());
        if opened.is_err() && wire::is_about_time(atlas, heard.bytes) {
            let (challenge, ..) = self.clock.awaited(now)?;
            let (date, is_known) = wire::open_time_answer(atlas, heard.bytes, challenge)?;
            self.clock.hear_answer(began, relay, date, is_known);
            return None;
        }
        let is_relay = atlas.relay_at(site).is_some();
        let opened = opened.ok().or_else(|| {
            let spans = (1..=CYCLES_TRIED).filter(|_| !is_relay && !self.clock.is_confirmed());
            let mut dates =
                spans.flat_map(|cycles| [date + STAMP_CYCLE * cycles, date - STAMP_CYCLE * cycles]);
            dates.find_map(|date| wire::open(atlas, date, heard.bytes).ok())
        });
        match &opened {
            // A copy is late. So may be a frame from afar, if someone has recorded it there.
            Some(frame) if frame.copies_left.is_some() || is_relay && atlas.link(relay, site).is_none() => {}
            Some(frame) => {
                self.clock.hear_frame(began, relay, Time::from_micros(frame.ticks * TICK.as_micros() as u64))
            }
            None => {
                if self.clock.hear_unreadable(now, relay, || QUESTION_SPREAD.mul_f32(self.dice.random())) {
                    self.wake_at(now);
                }
            }
        }
        opened
    }

    pub fn ask_time(&mut self, now: Time, speaker: Speaker, tuning: Tuning) -> Command {
        let challenge = self.dice.random();
        self.clock.note_question(now, challenge, self.dice.random());
        self.send_about_time(now, tuning, wire::seal_time_question(&self.atlas, speaker, challenge))
    }

    pub fn tell_time(&mut self, now: Time, speaker: Speaker, tuning: Tuning, challenge: u32) -> Command {
        let (date, is_known) = (self.clock.date(now), self.clock.is_known());
        #[cfg(feature = "lying")]
        let date =
            Time::from_micros(date.as_micros().saturating_add_signed(i64::from(self.time_lie_s) * 1_000_000));
        self.send_about_time(
            now,
            tuning,
            wire::seal_time_answer(&self.atlas, speaker, challenge, date, is_known),
        )
    }

    /// Whether a question or an answer can be paid for. If not, the node wakes when it may be.
    pub fn can_speak_of_time(&mut self, now: Time, tuning: Tuning) -> bool {
        const BYTES_MAX: usize = 18;
        let airtime = self.atlas.charter().band.time_on_air(tuning.sf, BYTES_MAX);
        let short = airtime.saturating_sub(self.shares.allowance(now, false).headroom);
        if !short.is_zero() {
            self.wake_at(now + self.shares.time_to_earn(short).max(super::patience::SLACK));
        }
        short.is_zero()
    }

    fn send_about_time(&mut self, now: Time, tuning: Tuning, bytes: Vec<u8>) -> Command {
        let airtime = self.atlas.charter().band.time_on_air(tuning.sf, bytes.len());
        self.shares.spend(now, airtime, airtime);
        self.await_answer();
        Command::Send(Frame { tuning, bytes, purposes: [Portion::overhead(Purpose::Routing, 1)].into() })
    }
}
