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
use crate::papers::{Certificate, Order};
use crate::parameters::gossip::{ANSWER_SPREAD, ANSWERS_MAX, BATCHES_MAX};
use crate::parameters::receipts::PER_FRAME;
use crate::rules::Seq;
use crate::turn::Turn;

/// The latest batches that the household paid in, oldest first.
#[derive(Default)]
pub struct Gossip(VecDeque<Carried>);

struct Carried {
    /// As stored, which takes a sixth of the memory.
    certificate: Vec<u8>,
    /// Each order's payer, and its number unless it is a claim.
    orders: Vec<(MemberId, Option<Seq>)>,
    receipts: Vec<Paid>,
    answers: u32,
    answer_at: Option<Time>,
}

impl Carried {
    fn certificate(&self, charter: &Charter) -> Option<Certificate> {
        Certificate::from_stored(&self.certificate, charter).ok()
    }
}

pub fn are_neighbours(members: [MemberId; 2], charter: &Charter) -> bool {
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
        let is_same = |it: &Carried| it.certificate(charter).is_some_and(|it| it.batch == certificate.batch);
        if has_neighbour && !self.0.iter().any(is_same) {
            let listed = |it: &Order| (it.payer, certificate.order_of(it.payer, it.seq).map(|_| it.seq));
            if self.0.len() >= BATCHES_MAX {
                self.0.pop_front();
            }
            self.0.push_back(Carried {
                certificate: certificate.to_stored(charter),
                orders: certificate.batch.orders.iter().map(listed).collect(),
                receipts: Vec::new(),
                answers: 0,
                answer_at: None,
            });
        }
    }

    /// A receipt does not name its order, so it is kept with its payer's latest batch.
    pub fn hear_receipts(&mut self, receipts: &[Paid], own: MemberId, charter: &Charter) {
        for paid in receipts.iter().filter(|it| it.payer != own && are_neighbours([own, it.payer], charter)) {
            let has_payer = |it: &&mut Carried| it.orders.iter().any(|&(payer, _)| payer == paid.payer);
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
        let knows = |it: &&mut Carried| it.answers < ANSWERS_MAX && it.orders.contains(&(payer, Some(seq)));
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
            let Some(certificate) = carried.certificate(turn.charter) else { continue };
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
