//! When a node asks for the time. It asks all in earshot in *rounds* of ever louder questions, with longer and longer pauses
//! between them. A relay that only wants one neighbour's date asks that one by name, which draws one answer and not twenty.

use alloc::collections::VecDeque;

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9, Sf10};
use harrow_base::{Duration, Time};
use harrow_charter::RelayId;

const ROUND: [SpreadingFactor; 6] = [Sf7, Sf7, Sf7, Sf8, Sf9, Sf10];
pub(super) const QUESTION_GAP: Duration = Duration::from_secs(12);
pub(super) const ROUND_PAUSE: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: usize = 7;
/// Anyone can send a frame that will not open. So questions by name go this often at most, at SF7, and less often in step
/// with the airtime.
const BY_NAME_GAP: Duration = Duration::from_secs(90);
const BY_NAME_SAVED_MAX: u32 = 40;
/// Relays spread their answers over this, and the asker listens a little longer.
pub const ANSWER_SPREAD: Duration = Duration::from_secs(3);
const ANSWER_WAIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub struct Question {
    pub due: Time,
    pub sf: SpreadingFactor,
    /// `None` for all in earshot.
    pub to: Option<RelayId>,
}

#[derive(Default)]
pub(super) struct Asking {
    /// When the round may go on, and when it last did.
    pub round_at: Time,
    pub asked_at: Time,
    /// How many questions have gone to all. A round that was cut short counts in full.
    asked: usize,
    /// Who is to be asked by name, in turn.
    named: VecDeque<Question>,
    /// When it will have all its questions by name saved up again.
    rested: Time,
    /// The last question with its challenge, and until when an answer may come.
    last: Option<(Question, u32, Time)>,
}

impl Asking {
    pub fn next_of_round(&self, due: Time) -> Question {
        Question { due, sf: ROUND[self.asked % ROUND.len()], to: None }
    }

    pub fn next_by_name(&self) -> Option<Question> {
        let earned_at = self.rested - BY_NAME_GAP * BY_NAME_SAVED_MAX;
        self.named.front().map(|&it| Question { due: it.due.max(earned_at), ..it })
    }

    /// One answer may be lost, so it is asked twice, at these spreading factors.
    pub fn name(&mut self, due: Time, relay: RelayId, [first, second]: [SpreadingFactor; 2]) {
        if self.named.iter().all(|it| it.to != Some(relay)) {
            self.named.extend([(due, first), (due + QUESTION_GAP, second)].map(|(due, sf)| Question {
                due,
                sf,
                to: Some(relay),
            }));
        }
    }

    pub fn hear_from(&mut self, relay: RelayId) {
        self.named.retain(|it| it.to != Some(relay));
    }

    /// `share` is a draw from 0 to 1.
    pub fn note_question(&mut self, now: Time, question: Question, challenge: u32, share: f32) {
        self.last = Some((question, challenge, now + ANSWER_WAIT));
        if question.to.is_some() {
            self.named.pop_front();
            self.rested = self.rested.max(now) + BY_NAME_GAP * (1 << (question.sf as u32 - 7));
        } else {
            (self.asked, self.asked_at) = (self.asked + 1, now);
            self.round_at = now + self.pause().mul_f32(0.5 + share / 2.0);
        }
    }

    pub fn awaited(&self, now: Time) -> Option<(u32, SpreadingFactor, Time)> {
        self.last.map(|(question, challenge, until)| (challenge, question.sf, until)).filter(|it| now < it.2)
    }

    pub fn has_run_its_round(&self) -> bool {
        self.last.is_some_and(|(question, ..)| question.sf == Sf10 && question.to.is_none())
    }

    pub fn begin_afresh(&mut self) {
        self.asked = 0;
    }

    pub fn end_round(&mut self) {
        if !self.asked.is_multiple_of(ROUND.len()) {
            self.asked = self.asked.next_multiple_of(ROUND.len());
            self.round_at = self.asked_at + self.pause();
        }
    }

    fn pause(&self) -> Duration {
        match (self.asked / ROUND.len(), self.asked % ROUND.len()) {
            (rounds, 0) => ROUND_PAUSE * (1 << rounds.min(DOUBLINGS_MAX)),
            _ => QUESTION_GAP,
        }
    }
}
