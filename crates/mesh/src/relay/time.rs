//! A relay tells the time to whoever asks, and asks for it when it cannot read its neighbours.

use alloc::vec::Vec;

use harrow_base::radio::{Command, Heard, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};

use super::Relay;
use crate::channels::COMMON;
use crate::clock::ANSWER_SPREAD;
use crate::wire::{self, Speaker};

/// Questions are answered this often at most, at SF7, and less often in step with the airtime. That is a tenth of the budget.
const ANSWER_GAP: Duration = Duration::from_secs(45);
const ANSWERS_SAVED_MAX: u32 = 40;

#[derive(Default)]
pub struct TimeAnswers {
    /// When each is due, with its question's spreading factor and challenge.
    owed: Vec<(Time, SpreadingFactor, u32)>,
    /// When it will have all its answers saved up again.
    rested: Time,
}

impl Relay {
    pub(super) fn hear_time_question(&mut self, now: Time, heard: Heard) {
        let (answers, sf) = (&mut self.time_answers, heard.tuning.sf);
        if let Some(challenge) = wire::open_time_question(&self.core.atlas, heard.bytes)
            && answers.rested < now + ANSWER_GAP * ANSWERS_SAVED_MAX
        {
            answers.rested = answers.rested.max(now) + ANSWER_GAP * (1 << (sf as u32 - 7));
            answers.owed.push((now + self.core.jitter(ANSWER_SPREAD), sf, challenge));
            self.core.wake_at(now);
        }
    }

    /// An answer or a question that is due. If there is none, the relay wakes for the next.
    pub(super) fn speak_of_time(&mut self, now: Time) -> Option<Command> {
        let speaker = Speaker::Relay { id: self.id, scarcity: self.scarcity };
        self.time_answers.owed.retain(|&(due, ..)| now < due + ANSWER_SPREAD);
        let answer =
            self.time_answers.owed.iter().min().map(|&(due, sf, challenge)| (due, sf, Some(challenge)));
        let (due, sf, challenge) =
            answer.or(self.core.clock.next_question().map(|(due, sf)| (due, sf, None)))?;
        let tuning = Tuning { channel: COMMON, sf };
        if now < due.max(self.quiet_until) {
            self.core.wake_at(due.max(self.quiet_until));
            return None;
        }
        self.core.can_speak_of_time(now, tuning).then(|| match challenge {
            Some(challenge) => {
                self.time_answers.owed.retain(|it| it.2 != challenge);
                self.core.tell_time(now, speaker, tuning, challenge)
            }
            None => self.core.ask_time(now, speaker, tuning),
        })
    }
}
