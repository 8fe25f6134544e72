//! Failover for a market's batch. Its aggregator may go home or be switched off before the certificate is back, so it
//! broadcasts a `Backup` of the batch and names a few of its payers as *standbys*. When the batch is overdue and the
//! aggregator is silent, the first standby sends the very same batch. So the ward votes on it only once.

use harrow_base::Time;
use harrow_charter::{Address, MemberId};

use crate::message::{Queue, Ticket};
use crate::papers::{Order, Submission, Wire};
use crate::parameters::standbys::{ANSWER_WAIT, LOOK, QUESTIONS, SILENT_GAPS, STAGGER};
use crate::turn::Turn;
use crate::wallet::attempt::ask_nearby;
use crate::wallet::bustle::Bustle;
use crate::wallet::line::Line;

pub struct Standby {
    pub submission: Submission,
    /// The household's order in the batch.
    pub order: Order,
    /// Among the standbys, from 0.
    rank: u32,
    /// Who was last heard to see to the batch.
    keeper: Address,
    /// The queue up to and with the batch, until that has run out or the batch has left.
    ahead: Option<Line>,
    questions: u32,
    pub due: Time,
}

impl Standby {
    /// `None` unless the payer is named, and is in the batch.
    pub fn new(
        turn: &Turn,
        (keeper, payer): (Address, MemberId),
        submission: &Submission,
        standbys: &[MemberId],
        queue: Queue,
        bustle: &Bustle,
    ) -> Option<Self> {
        let rank = standbys.iter().position(|&it| it == payer)? as u32;
        let order = *submission.batch.orders.iter().find(|order| order.payer == payer)?;
        let mut ahead = Line::default();
        ahead.hear(turn.now, bustle.gap(turn, submission.batch.ward), queue);
        let submission = submission.clone();
        Some(Self { submission, order, rank, keeper, ahead: Some(ahead), questions: 0, due: turn.now })
    }

    pub fn hear_departure(&mut self, turn: &Turn, from: Address, ticket: Ticket, bustle: &Bustle) {
        if ticket == Ticket::of(&self.submission.batch) {
            (self.keeper, self.ahead) = (from, None);
            self.wait_afresh(turn, bustle);
        }
    }

    pub fn hear_of_delay(&mut self, turn: &Turn, from: Address, bustle: &Bustle) {
        if from == self.keeper && self.ahead.is_none() {
            self.wait_afresh(turn, bustle);
        }
    }

    fn wait_afresh(&mut self, turn: &Turn, bustle: &Bustle) {
        let batch = &self.submission.batch;
        let timeout = bustle.timeout(turn, batch.ward, self.submission.to_bytes(turn.charter).len());
        let silence = bustle.assurance_gap(turn, turn.reading_at(batch.stamp.time())).mul_f32(SILENT_GAPS);
        (self.due, self.questions) = (turn.now + timeout.max(silence) + STAGGER * self.rank, 0);
    }

    /// Says whether it is time to take the batch over. First it asks, since it may only have missed the certificate.
    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) -> bool {
        let (now, gap) = (turn.now, bustle.gap(turn, self.submission.batch.ward));
        if let Some(ahead) = &mut self.ahead {
            ahead.run_down(now, gap);
            self.due = ahead.end(gap).min(now + LOOK);
            if self.due <= now {
                self.ahead = None;
                self.wait_afresh(turn, bustle);
            }
        } else if self.questions < QUESTIONS {
            ask_nearby(turn, &self.order);
            (self.due, self.questions) = (now + ANSWER_WAIT, self.questions + 1);
        }
        self.due <= now
    }
}
