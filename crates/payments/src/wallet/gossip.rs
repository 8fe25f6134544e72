//! Store-carry-forward of payments' outcomes, for shoppers who leave a market before theirs is known.
//!
//! The payers of a batch are of one ward, and they all hear its certificate and its receipts. Those who stayed bring both home,
//! and answer a neighbour who asks. That costs the relays nothing. Nobody is trusted: the payer checks both as ever.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Charter, MemberId, Urgency};
use rand::Rng;

use crate::message::{Message, Paid};
use crate::papers::Certificate;
use crate::parameters::gossip::{ANSWER_SPREAD, ANSWERS_MAX, BATCHES_MAX};
use crate::parameters::receipts::PER_FRAME;
use crate::rules::Seq;
use crate::turn::Turn;

/// The latest batches that the household paid in, oldest first.
#[derive(Default)]
pub struct Gossip(VecDeque<Carried>);

struct Carried {
    certificate: Certificate,
    receipts: Vec<Paid>,
    answers: u32,
    answer_at: Option<Time>,
}

fn are_neighbours(members: [MemberId; 2], charter: &Charter) -> bool {
    let home = |member| charter.handset(charter.member(member).handset).home;
    let [one, other] = members.map(|member| &charter.survey.sites[home(member).index()].village);
    one == other
}

impl Gossip {
    /// `own` is a member of the household whose order the certificate has settled.
    pub fn keep(&mut self, certificate: &Certificate, own: MemberId, charter: &Charter) {
        let has_neighbour = certificate
            .certified()
            .any(|(_, it)| it.payer != own && are_neighbours([own, it.payer], charter));
        if has_neighbour && self.0.iter().all(|it| it.certificate.batch != certificate.batch) {
            if self.0.len() >= BATCHES_MAX {
                self.0.pop_front();
            }
            self.0.push_back(Carried {
                certificate: certificate.clone(),
                receipts: Vec::new(),
                answers: 0,
                answer_at: None,
            });
        }
    }

    /// A receipt does not name its order, so it is kept with its payer's latest batch.
    pub fn hear_receipts(&mut self, receipts: &[Paid], own: MemberId, charter: &Charter) {
        for paid in receipts.iter().filter(|it| it.payer != own && are_neighbours([own, it.payer], charter)) {
            let has_payer =
                |it: &&mut Carried| it.certificate.batch.orders.iter().any(|order| order.payer == paid.payer);
            if let Some(carried) = self.0.iter_mut().rfind(has_payer)
                && carried.receipts.len() < PER_FRAME
                && !carried.receipts.contains(paid)
            {
                carried.receipts.push(*paid);
            }
        }
    }

    /// Says whether there is now an answer to give.
    pub fn hear_question(&mut self, turn: &mut Turn, payer: MemberId, seq: Seq) -> bool {
        let knows =
            |it: &&mut Carried| it.answers < ANSWERS_MAX && it.certificate.order_of(payer, seq).is_some();
        let Some(carried) = self.0.iter_mut().find(knows) else { return false };
        carried.answer_at.get_or_insert(turn.now + ANSWER_SPREAD.mul_f32(turn.dice.random()));
        true
    }

    pub fn due(&self) -> Option<Time> {
        self.0.iter().filter_map(|it| it.answer_at).min()
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        for carried in &mut self.0 {
            if carried.answer_at.take_if(|at| *at <= turn.now).is_none() {
                continue;
            }
            carried.answers += 1;
            let certificate = carried.certificate.clone();
            turn.send(Address::Nearby, Urgency::Payment, &Message::Cry { certificate, load: None });
            if !carried.receipts.is_empty() {
                turn.send(
                    Address::Nearby,
                    Urgency::Payment,
                    &Message::Receipts { paid: carried.receipts.clone() },
                );
            }
        }
    }
}
