//! Admission control at the ward. Whatever goes round the seats costs five of them a frame each, and is worth
//! nothing until the last has spoken. So while they are short of airtime, what has been started is finished, and new
//! requests wait here, where waiting is free. The queue holds each request once, and lets the largest batch in first.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Class, Congestion, MemberId, QUORUM};

use super::Witness;
use crate::message::Message;
use crate::papers::{Seat, Seats};
use crate::params::{ADMISSION, ADMISSION_HEAD_START, ADMISSION_IN_DOUBT, ADMISSION_POLL, LONE_HEADROOM};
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
            submission.batch.chains().count().max(1)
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

    /// Every trip costs each seat about the same, so this seat's airtime in hand stands for the others' too. A trip that
    /// serves few, or seems unable to find five seats with airtime, is begun only with more to spare.
    fn has_room(&self, turn: &Turn, worth: usize) -> bool {
        let has_airtime = |&seat: &Seat| turn.carrier.congestion_of(self.seats[seat]) < Congestion::MAX;
        let ready = self.ready_peers(turn, Seats::default()).iter().filter(has_airtime).count();
        let (headroom, wait) = match ready + usize::from(self.is_awake()) {
            QUORUM.. => ADMISSION,
            _ => ADMISSION_IN_DOUBT,
        };
        let is_overdue = turn.now.since(self.admission.admitted_at) >= wait + 2 * wait / worth as u32;
        is_overdue || turn.carrier.headroom() >= headroom + LONE_HEADROOM / worth as u32
    }

    pub(super) fn admit(&mut self, turn: &mut Turn) {
        if self.admission.due.take_if(|due| *due <= turn.now).is_none() {
            return;
        }
        let now = turn.now;
        // Each payer's wait counts, so nothing is passed over for ever.
        let claim = |it: &Request| {
            (it.class == Class::Expedited, (now.since(it.since) + ADMISSION_HEAD_START) * it.worth() as u32)
        };
        let best =
            (0..self.admission.waiting.len()).max_by_key(|&place| claim(&self.admission.waiting[place]));
        if let Some(place) = best.filter(|&place| self.has_room(turn, self.admission.waiting[place].worth()))
        {
            let Request { from, message, class, congestion, .. } = self.admission.waiting.remove(place);
            (turn.class, turn.congestion, self.admission.admitted_at) = (class, congestion, now);
            self.handle_member(turn, from, message);
        }
        self.admission.due = (!self.admission.waiting.is_empty()).then(|| now + ADMISSION_POLL);
    }
}
