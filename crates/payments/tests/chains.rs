//! Chained orders add nothing to what can happen at one number, so the ledger's model checks hold for them too.
//!
//! By induction only one order can ever settle each earlier number: here, the one for cheese. A vote *counts* if
//! all before it in its chain are for cheese, since no other can be part of a certificate. This puts every request,
//! in every order, to one real [`Witness`], which starts afresh from its disk each time. At each number, its votes
//! that count must be those of one ordinary lock, and its reports must show exactly that lock.
//! Only a vote for the very order whose certificate it has been shown is outside the lock, since it decides nothing.
//! The middle order for eggs is marked. It and the ballots are put forward both with a clearance and without.

#[allow(dead_code)]
#[path = "stories/exchange.rs"]
mod exchange;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Address, Charter, QUORUM, RelayId};
use harrow_ledger::audit::{chained_votes, open_votes};
use harrow_ledger::papers::{
    Batch, Certificate, Deed, Grounds, Mark, Opening, Order, Phase, Record, Reports, Stamp, Submission,
    Tally, Wire,
};
use harrow_ledger::rules::{Lock, Report, Round, Seq};
use harrow_payments::message::{Message, Spare, Step, Trip};
use harrow_payments::{Carrier, Effects, Turn, Witness};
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

impl Carrier for Ideal {
    fn price_of(&self, _: RelayId) -> Option<f32> {
        Some(1.0)
    }

    fn scarcity(&self) -> f32 {
        0.0
    }

    fn is_in_crowd(&self) -> bool {
        false
    }

    fn reserve(&self) -> Duration {
        Duration::from_secs(10)
    }

    fn locate(&self, device: Address) -> Address {
        device
    }

    fn piece_bytes(&self) -> usize {
        180
    }
}

fn order(seq: Seq, sum: u64) -> Order {
    Order {
        mark: ((seq, sum) == (1, EGGS)).then_some(Mark::new(0)),
        ..Order::plain(ANN, seq, Deed::Pay { payee: BEN, amount: amount(sum) })
    }
}

fn counts(batch: &Batch, place: usize) -> bool {
    batch.orders[..place].iter().all(|before| *before == order(before.seq, CHEESE))
}

/// Every chain, and at each number an opening, each ballot for the second round, and the certificate.
fn requests(charter: &Charter) -> Vec<Message> {
    let batch =
        |round, orders| Batch { ward: charter.member(ANN).ward, stamp: Stamp::at(NOW), round, orders };
    let five = Tally { votes: (0..QUORUM).map(|seat| (seat, BTreeMap::new())).collect(), ..Tally::default() };
    let submit = |batch: Batch, grounds| {
        let laps = [None].into_iter().chain(batch.has_two_phases().then(|| Some(five.clone())));
        let submission = Submission { batch, signature: Signature::NONE, grounds, prevotes: None };
        laps.map(move |prevotes| Message::Submit {
            submission: Submission { prevotes, ..submission.clone() },
        })
    };
    let mut requests = Vec::new();
    for (first, end) in (0..=NUMBERS).tuple_combinations() {
        let chains =
            (first..end).map(|seq| [CHEESE, EGGS].map(|sum| order(seq, sum))).multi_cartesian_product();
        requests.extend(chains.flat_map(|orders| submit(batch(0, orders), None)));
    }
    for seq in 0..NUMBERS {
        let blank = Report { promised: 1, vote: None, opener: 0 };
        let by_seat = (0..QUORUM).map(|seat| (seat, blank.clone())).collect();
        let grounds = Grounds { reports: Reports { by_seat, ..Reports::none(ANN, seq) }, clearance: None };
        requests.extend(
            [CHEESE, EGGS]
                .into_iter()
                .flat_map(|sum| submit(batch(1, vec![order(seq, sum)]), Some(grounds.clone().into()))),
        );
        let opening = Opening { payer: ANN, seq, round: 1, opener: 0, signature: Signature::NONE };
        let certificate = Certificate { batch: batch(0, vec![order(seq, CHEESE)]), tally: five.clone() };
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
        let turn =
            &mut Turn { now: NOW, charter, verifier: &Ideal, carrier: &Ideal, dice, effects: &mut effects };
        let (ward, secret) = (charter.member(ANN).ward, relay_secret(charter.witnesses(ANN)[0]));
        let mut witness = Witness::new(turn, ward, 0, secret, &self.disk, Start::Founding).unwrap();
        match request.clone() {
            // A clearance comes from a peer, in a step of the second lap.
            Message::Submit { submission: submission @ Submission { prevotes: Some(_), .. } } => {
                let step = Step {
                    batch: submission.batch.reference(),
                    trip: Trip { visited: Default::default(), lap: 0 },
                    is_being_called: false,
                    is_from_waking: false,
                    takers: Vec::new(),
                    spare: Spare::PLENTY,
                    tally: Tally::default(),
                    prevotes: submission.prevotes.clone(),
                };
                for message in
                    [Message::Call { submission, clerk: handset(ANN) }, Message::Tour { ward, step }]
                {
                    witness.handle_message(turn, Address::Relay(charter.witnesses(ANN)[1]), &message);
                }
            }
            _ => witness.handle_message(turn, handset(ANN), request),
        }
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
                (Message::Submit { submission }, Message::Tour { step, .. }) => {
                    next.note_votes(submission, step.phase(&submission.batch), &step.tally)
                }
                (Message::Submit { submission }, Message::Seal { tally, .. }) => {
                    next.note_votes(submission, Phase::Vote, &tally)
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

    fn note_votes(&mut self, submission: &Submission, phase: Phase, tally: &Tally) {
        let batch = &submission.batch;
        for (place, order) in batch.orders.iter().enumerate() {
            let is_weighed = phase == Phase::Vote || batch.needs_clearance(place);
            if !is_weighed || !tally.backers(place).contains(0) || !counts(batch, place) {
                continue;
            }
            let is_certified = self.shown.contains(&order.seq) && *order == self::order(order.seq, CHEESE);
            if is_certified && batch.round == 0 {
                continue;
            }
            let lock = self.locks.entry(order.seq).or_default();
            if let Some(voted) = lock.vote_in(batch.round) {
                assert_eq!(voted, order, "one vote a round");
            } else {
                assert!(batch.round >= lock.promised, "a promise is kept");
                lock.promise(batch.round);
                let is_cleared = phase == Phase::Vote && submission.is_cleared(place);
                assert!(is_cleared || lock.prevote.is_none_or(|it| it == *order), "a prevote is kept to");
                assert!(phase == Phase::Prevote || !submission.lacks_clearance(place), "a vote waits for it");
                lock.prevote = (phase == Phase::Prevote).then_some(*order);
                lock.votes.extend((phase == Phase::Vote).then_some((batch.round, *order)));
            }
        }
    }

    fn check_report(&mut self, reports: &Reports, charter: &Charter) {
        let lock = self.locks.entry(reports.seq).or_default();
        lock.promise(1);
        assert_eq!(reports.by_seat[&0], lock.report(0), "a report shows the latest vote that counts");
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
