//! What a relay and a handset both do to keep their [clock](crate::clock): open frames by it, and ask for the time.

use alloc::vec::Vec;

use harrow_base::radio::{Command, Frame, Heard, Portion, Purpose, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId};
use rand::Rng;

use super::{Core, patience};
use crate::Event;
use crate::channels::COMMON;
use crate::clock::Question;
use crate::wire::{self, Header, Opened, Preopened, STAMP_CYCLE, Speaker, TICK};

/// A handset tries a relay's frame at dates up to so many cycles of the stamp from its own, which is over an hour. That
/// spares a village the question when its clocks are wrong, or when its relay changes its date.
const CYCLES_TRIED: u32 = 32;
/// Those who fail to open one frame spread their questions over this.
const QUESTION_SPREAD: Duration = Duration::from_secs(10);
/// A relay with less airtime than this in hand gives a neighbour that it knows so long to be heard at its old date again.
/// Else a few recordings take all that a valley earns after a power cut.
const EASY_HEADROOM: Duration = Duration::from_secs(1);
const DRY_QUESTION_WAIT: Duration = Duration::from_secs(120);

impl Core {
    /// Opens a frame or a copy of one, unless it has been heard before: the strength of a replay, and all else about it,
    /// is up to whoever plays it. `site` is this node's.
    pub fn open(
        &mut self,
        now: Time,
        site: SiteId,
        heard: Heard,
        preopened: Option<&Preopened>,
    ) -> Option<Opened> {
        let frame = self.open_by_date(now, site, heard, preopened)?;
        // A handset learns nothing from the strength of its neighbours in a market, and hears too many to remember.
        let is_lookouts =
            frame.copies_left.is_some() && heard.tuning.sf == harrow_base::radio::SpreadingFactor::Sf7;
        let is_chatter = (site == frame.speaker.site() || is_lookouts) && self.atlas.markets.contains(&site);
        (is_chatter || self.frames_heard.insert(now, name_of(&frame), patience::REPLAY_MEMORY))
            .then_some(())?;
        if let (Speaker::Relay { id, .. }, None) = (frame.speaker, frame.copies_left) {
            self.note_if_unlisted(now, id, heard);
            self.earshot.hear_relay(now);
            if self.atlas.relay_at(site).is_some_and(|own| own != id) {
                self.note_contact(now, id, heard.snr_db);
            }
        }
        self.hear_head(now, heard, &frame);
        Some(frame)
    }

    fn note_if_unlisted(&mut self, now: Time, relay: RelayId, heard: Heard) {
        if self.atlas.is_unlisted(relay) && self.neighbours.unlisted.hear(now, relay, heard) {
            self.tell(Event::Unlisted { relay });
        }
    }

    /// Also learns what it can of the time.
    fn open_by_date(
        &mut self,
        now: Time,
        site: SiteId,
        heard: Heard,
        preopened: Option<&Preopened>,
    ) -> Option<Opened> {
        let (atlas, date) = (&*self.atlas, self.clock.date(now));
        let speaker = Header::parse(atlas, heard.bytes).ok()?.0.speaker;
        let relay = atlas.relay_at(speaker.site());
        let open_at = |date| {
            wire::open(atlas, date, heard.bytes).or_else(|_| wire::open_copy(atlas, date, heard.bytes)).ok()
        };
        let opened = preopened.and_then(|it| it.for_hearer(atlas, date)).or_else(|| open_at(date));
        let opened = opened.or_else(|| self.clock.other_dates(now).into_iter().find_map(open_at));
        if opened.is_none()
            && let Some(version) =
                wire::version_of(atlas, date, heard.bytes).filter(|&it| it != wire::VERSION)
        {
            self.other_versions.hear(now, speaker, version);
            return None;
        }
        let Some(relay) = relay.filter(|&relay| site != relay.into()) else { return opened };
        let began = now - atlas.charter().band.time_on_air(heard.tuning.sf, heard.bytes.len());
        if opened.is_none() && wire::is_about_time(atlas, heard.bytes) {
            let (challenge, ..) = self.clock.awaited(now)?;
            let answer = wire::open_time_answer(atlas, heard.bytes, challenge)?;
            self.clock.hear_answer(&atlas.seniority, began, relay, answer);
            self.note_if_unlisted(now, relay, heard);
            return None;
        }
        let (is_relay, is_guess) = (atlas.relay_at(site).is_some(), opened.is_none());
        let opened = opened.or_else(|| {
            let spans = (1..=CYCLES_TRIED).filter(|_| !is_relay).map(|cycles| STAMP_CYCLE * cycles);
            spans.flat_map(|span| [date + span, date - span]).find_map(open_at)
        });
        let is_believed = match &opened {
            Some(frame) if self.frames_heard.contains(now, name_of(frame)) => return None,
            // A copy is late, and a frame from afar may have been recorded there. Neither is worth a question.
            Some(frame) if frame.copies_left.is_some() => return opened.filter(|_| !is_guess),
            _ if is_relay && atlas.link(relay, site).is_none() && self.clock.is_confirmed() => return opened,
            Some(frame) => {
                let date = Time::from_micros(frame.ticks * TICK.as_micros() as u64);
                self.clock.hear_frame(&atlas.seniority, began, relay, date)
            }
            None => false,
        };
        if !is_believed {
            let is_dry = self.shares.allowance(now, false).headroom < EASY_HEADROOM;
            let can_wait = is_relay && is_dry && self.clock.has_vote_of(relay);
            let wait = self.jitter(QUESTION_SPREAD) + DRY_QUESTION_WAIT * can_wait.into();
            self.clock.hear_unreadable(&self.atlas.seniority, now, relay, heard.tuning.sf, wait);
            self.wake_at(now);
        }
        opened.filter(|_| is_believed)
    }

    pub fn next_time_question(&self, now: Time) -> Option<Question> {
        self.clock.next_question(&self.atlas.seniority, now)
    }

    pub fn ask_time(&mut self, now: Time, speaker: Speaker, question: Question) -> Command {
        let (challenge, tuning) = (self.dice.random(), Tuning { channel: COMMON, sf: question.sf });
        self.clock.note_question(now, question, challenge, self.dice.random());
        let question = self.clock.address(now, question);
        self.send_about_time(now, tuning, wire::seal_time_question(&self.atlas, speaker, challenge, question))
    }

    /// `asker` is `None` for a handset.
    pub fn tell_time(
        &mut self,
        now: Time,
        speaker: Speaker,
        tuning: Tuning,
        challenge: u32,
        asker: Option<RelayId>,
    ) -> Command {
        let answer = self.clock.answer(&self.atlas.seniority, now, asker);
        #[cfg(feature = "lying")]
        let answer = {
            let lie_micros = i64::from(self.time_lie_s) * 1_000_000;
            let lie = |time: Time| Time::from_micros(time.as_micros().saturating_add_signed(lie_micros));
            wire::TimeAnswer { date: lie(answer.date), clock: answer.clock.map(lie), ..answer }
        };
        self.send_about_time(now, tuning, wire::seal_time_answer(&self.atlas, speaker, challenge, answer))
    }

    /// Whether a question or an answer can be paid for. If not, the node wakes when it may be.
    pub fn can_speak_of_time(&mut self, now: Time, tuning: Tuning) -> bool {
        const BYTES_MAX: usize = 19;
        let airtime = self.atlas.charter().band.time_on_air(tuning.sf, BYTES_MAX);
        let short = airtime.saturating_sub(self.shares.allowance(now, false).headroom);
        if !short.is_zero() {
            self.wake_at(now + self.shares.time_to_earn(short).max(patience::SLACK));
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

/// Each copy of a frame has a name of its own.
fn name_of(frame: &Opened) -> u64 {
    frame.name() ^ frame.copies_left.map_or(0, |left| u64::from(left) + 1) << 60
}
