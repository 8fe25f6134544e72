//! Chained orders add nothing to what can happen at one number, so the other checks hold for them too.
//!
//! By induction only one order can ever settle each earlier number: here, the one for cheese. A vote *counts* if
//! all before it in its chain are for cheese, since no other can be part of a certificate. This puts every request,
//! in every order, to one real [`Witness`], which starts afresh from its disk each time. At each number, its votes
//! that count must be those of one ordinary lock, and its reports must show exactly that lock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, Class, Congestion, QUORUM};
use harrow_ledger::audit::{chained_votes, open_votes};
use harrow_ledger::message::Message;
use harrow_ledger::papers::{
    Batch, Certificate, Deed, Grounds, Opening, Order, Record, Reports, Stamp, Submission, Tally, Wire,
};
use harrow_ledger::proposal::Report;
use harrow_ledger::rules::{Lock, Round, Seq};
use harrow_ledger::{Carrier, Effects, Turn, Witness};
use itertools::Itertools;
use rand::SeedableRng;

use crate::exchange::{ANN, BEN, amount, charter, handset, relay_secret};

const NUMBERS: Seq = 3;
const CHEESE: u64 = 1;
const EGGS: u64 = 2;
const NOW: Time = Time::from_secs(1000);

/// Signatures are not in question here, and the network is always ready.
struct Ideal;

impl Verifier for Ideal {
    fn verify(&self, _: &[Claim], _: &Signature) -> bool {
        true
    }
}

impl Carrier for Ideal {}

fn order(seq: Seq, sum: u64) -> Order {
    Order {
        payer: ANN,
        seq,
        deed: Deed::Pay { payee: BEN, amount: amount(sum) },
        mark: None,
        all_receipted: true,
    }
}

fn counts(batch: &Batch, place: usize) -> bool {
    batch.orders[..place].iter().all(|before| *before == order(before.seq, CHEESE))
}

/// Every chain, and at each number an opening, each ballot for the second round, and the certificate.
fn requests(charter: &Charter) -> Vec<Message> {
    let batch =
        |round, orders| Batch { ward: charter.member(ANN).ward, stamp: Stamp::at(NOW), round, orders };
    let submit = |batch, grounds| Message::Submit {
        submission: Submission { batch, signature: Signature::NONE, grounds },
        retry_lap: None,
    };
    let mut requests = Vec::new();
    for (first, end) in (0..=NUMBERS).tuple_combinations() {
        let chains =
            (first..end).map(|seq| [CHEESE, EGGS].map(|sum| order(seq, sum))).multi_cartesian_product();
        requests.extend(chains.map(|orders| submit(batch(0, orders), None)));
    }
    for seq in 0..NUMBERS {
        let blank = Report { lock: Lock { promised: 1, votes: Vec::new() }, opener: 0 };
        let by_seat = (0..QUORUM).map(|seat| (seat, blank.clone())).collect();
        let grounds =
            Grounds { inquiries: vec![Reports { by_seat, ..Reports::none(ANN, seq) }], admits_split: false };
        requests
            .extend([CHEESE, EGGS].map(|sum| submit(batch(1, vec![order(seq, sum)]), Some(grounds.clone()))));
        let opening = Opening { payer: ANN, seq, round: 1, opener: 0, signature: Signature::NONE };
        // The witness under test is in seat 0, and is not among the signers.
        let tally =
            Tally { votes: (1..=QUORUM).map(|seat| (seat, BTreeMap::new())).collect(), ..Tally::default() };
        let certificate = Certificate { batch: batch(0, vec![order(seq, CHEESE)]), tally };
        requests
            .extend([Message::Open { opening }, Message::Show { record: Record::Certificate(certificate) }]);
    }
    requests
}

#[derive(Clone, Default)]
struct State {
    disk: Disk,
    /// For each number, the votes that count and the promises, as the witness has given them.
    locks: BTreeMap<Seq, Lock<Order>>,
    shown: BTreeSet<Seq>,
}

impl State {
    fn ask(&mut self, request: &Message, charter: &Charter) -> Vec<Message> {
        let (mut effects, dice) = (Effects::default(), &mut Dice::seed_from_u64(0));
        let turn = &mut Turn {
            now: NOW,
            date: NOW,
            class: Class::Expedited,
            congestion: Congestion(0),
            charter,
            verifier: &Ideal,
            carrier: &Ideal,
            dice,
            effects: &mut effects,
        };
        let (ward, secret) = (charter.member(ANN).ward, relay_secret(charter.witnesses(ANN)[0]));
        let mut witness = Witness::new(turn, ward, 0, secret, &self.disk, Start::Founding).unwrap();
        witness.handle_message(turn, handset(ANN), request);
        // It holds a batch for a moment, in the hope of certificates that it lacks.
        turn.now = NOW + Duration::from_secs(10);
        witness.handle_timeout(turn);
        effects.writes.apply_to(&mut self.disk);
        effects.parcels.iter().map(|parcel| Message::from_bytes(&parcel.bytes, charter).unwrap()).collect()
    }

    fn after(&self, request: &Message, charter: &Charter) -> Self {
        let mut next = self.clone();
        for answer in next.ask(request, charter) {
            match (request, answer) {
                (Message::Submit { submission, .. }, Message::Batch { token: Some(token), .. }) => {
                    next.note_votes(&submission.batch, &token.tally)
                }
                (Message::Submit { submission, .. }, Message::Votes { tally, .. }) => {
                    next.note_votes(&submission.batch, &tally)
                }
                (_, Message::Inquiry { reports: Some(reports), .. }) => next.check_report(&reports, charter),
                _ => {}
            }
        }
        if let Message::Show { record: Record::Certificate(certificate) } = request {
            next.shown.insert(certificate.batch.orders[0].seq);
        }
        next
    }

    fn note_votes(&mut self, batch: &Batch, tally: &Tally) {
        for (place, order) in batch.orders.iter().enumerate() {
            if !tally.backers(place).contains(0) || !counts(batch, place) {
                continue;
            }
            let lock = self.locks.entry(order.seq).or_default();
            if let Some(voted) = lock.vote_in(batch.round) {
                assert_eq!(voted, order, "one vote a round");
            } else {
                assert!(batch.round >= lock.promised, "a promise is kept");
                lock.promise(batch.round);
                lock.votes.push((batch.round, *order));
            }
        }
    }

    fn check_report(&mut self, reports: &Reports, charter: &Charter) {
        let lock = self.locks.entry(reports.seq).or_default();
        lock.promise(1);
        assert_eq!(reports.by_seat[&0].lock, *lock, "a report shows the votes that count, and no others");
        for (round, order) in lock.votes.clone() {
            let answers = self.ask(&Message::WantPaper { payer: ANN, seq: order.seq, round }, charter);
            assert!(answers.iter().any(|it| is_paper_for(it, round, &order)), "each vote has its paper");
        }
    }
}

fn is_paper_for(message: &Message, round: Round, order: &Order) -> bool {
    let Message::Paper { submission: Submission { batch, .. } } = message else { return false };
    batch.round == round && batch.orders.iter().position(|it| it == order).is_some_and(|at| counts(batch, at))
}

#[test]
fn at_each_number_of_a_chain_a_witness_acts_as_one_ordinary_lock() {
    let charter = charter();
    let requests = requests(&charter);
    let (mut seen, mut waiting, mut longest) = (BTreeSet::new(), VecDeque::from([State::default()]), 0);
    while let Some(state) = waiting.pop_front() {
        for request in &requests {
            let next = state.after(request, &charter);
            let (open, ahead) = (open_votes(&next.disk).unwrap(), chained_votes(&next.disk).unwrap());
            longest = longest.max(1 + ahead.len());
            if seen.insert((open, ahead, next.locks.clone(), next.shown.clone())) {
                waiting.push_back(next);
            }
        }
    }
    println!("{} requests in each of {} states", requests.len(), seen.len());
    assert_eq!(longest, NUMBERS as usize);
}
