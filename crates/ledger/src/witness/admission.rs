//! Admission control at the ward. Whatever goes round the seats costs five of them a frame each, and is worth
//! nothing until the last has spoken. So while they are short of airtime, what has been started is finished, and new
//! requests wait here, where waiting is free. The queue holds each request once, and lets the largest batch in first.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Class, Congestion, MemberId, QUORUM};

use super::Witness;
use crate::message::Message;
use crate::params::{ADMISSION_POLL, ADMISSION_POWER, ADMISSION_WAIT_MAX};
use crate::turn::Turn;

const WAITING_MAX: usize = 64;

struct Request {
    from: Address,
    message: Message,
    class: Class,
    congestion: Congestion,
    /// When it first came.
    since: Time,
}

#[derive(Default)]
pub struct Admission {
    waiting: Vec<Request>,
    pub due: Option<Time>,
    admitted_at: Time,
}

impl Request {
    /// How many payers wait for it.
    fn worth(&self) -> usize {
        if let Message::Submit { submission, .. } = &self.message {
            submission.batch.chains().count()
        } else {
            1
        }
    }

    /// A later request for the same thing takes its place.
    fn subject(&self) -> (u8, Option<MemberId>) {
        match &self.message {
            Message::Submit { submission, .. } => {
                (0, submission.batch.orders.first().map(|order| order.payer))
            }
            Message::Open { opening } => (1, Some(opening.payer)),
            Message::AskStatement { member, .. } => (2, Some(*member)),
            _ => (3, None),
        }
    }
}

impl Witness {
    pub(super) fn request_admission(&mut self, turn: &mut Turn, from: Address, message: Message) {
        let mut request =
            Request { from, message, class: turn.class, congestion: turn.congestion, since: turn.now };
        let waiting = &mut self.admission.waiting;
        if let Some(place) =
            waiting.iter().position(|it| (it.subject(), it.from) == (request.subject(), from))
        {
            request.since = waiting.remove(place).since;
        } else if waiting.len() == WAITING_MAX {
            waiting.remove(0);
        }
        waiting.push(request);
        self.admission.due = Some(turn.now);
        self.admit(turn);
    }

    pub(super) fn admit(&mut self, turn: &mut Turn) {
        if self.admission.due.take_if(|due| *due <= turn.now).is_none() {
            return;
        }
        let (now, mut congestions) = (turn.now, self.seats.map(|relay| turn.carrier.congestion_of(relay)));
        let own = congestions[self.seat];
        congestions.sort();
        let congestion = own.max(congestions[QUORUM - 1]).share();
        let gap = ADMISSION_WAIT_MAX.mul_f32(libm::powf(congestion, ADMISSION_POWER));
        let has_room = now.since(self.admission.admitted_at) >= gap;
        // Each payer's wait counts, so nothing is passed over for ever.
        let claim = |it: &Request| {
            (it.class == Class::Expedited, (now.since(it.since) + ADMISSION_POLL) * it.worth() as u32)
        };
        let best =
            (0..self.admission.waiting.len()).max_by_key(|&place| claim(&self.admission.waiting[place]));
        if let Some(place) = best.filter(|_| has_room) {
            let Request { from, message, class, congestion, .. } = self.admission.waiting.remove(place);
            (turn.class, turn.congestion, self.admission.admitted_at) = (class, congestion, now);
            self.handle_member(turn, from, message);
        }
        self.admission.due = (!self.admission.waiting.is_empty()).then(|| now + ADMISSION_POLL);
    }
}
