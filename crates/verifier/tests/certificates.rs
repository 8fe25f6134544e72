//! The second verifier agrees with the document and with what handsets accept, and takes no forgery.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_base::disk::Disk;
use harrow_charter::keys::{Card, Secret};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change};
use harrow_charter::{Charter, HandsetId, MemberId};
use harrow_ledger::papers;
use harrow_node::{Notice, Taking};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{NodeId, Scenario, Seen};
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::{Happening, Simulation, Watcher};
use harrow_steward::desk::Task;
use harrow_verifier::{Certificate, Checkpoint, Directory, Order, Vote};

const EXAMPLE: &str = "b01194e820efb1f586d800c04f9327bd5b7dde7a953693a02acbc9de1bda504d682d56\
                       22c8de05f418c2db2e216891a78c2b03eebfb8bfee1423dd3f89369502c7af898f7e23";

fn example() -> (Vec<u8>, Directory) {
    let directory = serde_json::from_str(include_str!("../../../docs/protocol-example.json")).unwrap();
    (hex::decode(EXAMPLE).unwrap(), directory)
}

/// Ten minutes of trade that is brisk enough for batches and chains, with some of it going wrong.
fn rush() -> (Vec<Taking>, Directory) {
    let recipe = Recipe { minutes: 10, payments: 200, texts: 0, faults: 6, ..Recipe::HAMLET };
    let scenario = Scenario::found(&recipe.draw(1)).unwrap();
    let history = Simulation::new(&scenario, Mischief::default(), ()).finish().record.history;
    let takings = history.into_iter().filter_map(|(_, seen)| match seen {
        Seen::Notice(Notice::Received(taking)) => Some(taking),
        _ => None,
    });
    (takings.collect(), exported(&scenario.charter))
}

fn exported(charter: &Charter) -> Directory {
    serde_json::from_str(&serde_json::to_string(&harrow_charter::Directory::of(charter)).unwrap()).unwrap()
}

fn chain_start(certificate: &Certificate) -> Option<usize> {
    certificate.orders.windows(2).position(|pair| pair[0].payer == pair[1].payer)
}

#[test]
fn the_documents_example_certifies_what_the_document_says() {
    let (bytes, directory) = example();
    let certificate = Certificate::parse(&bytes, &directory).unwrap();
    assert_eq!(
        hex::encode(certificate.digest()),
        "f1dea7dfccf2ab201dcad0ec01c0ce58cc58f8086524fe25b45af4b1b5606cf9"
    );
    let paid = Order { seq: 7, target: 4, sum: 1250, receipted: true, ..Order::default() };
    let released = Order { payer: 3, seq: 41, kind: 2, marking: 2, mark: 0xdead_beef, ..Order::default() };
    assert_eq!(certificate.verify(&directory).unwrap(), [paid, released]);
}

#[test]
fn a_certificate_with_a_bit_flipped_or_its_length_changed_is_rejected() {
    let (bytes, directory) = example();
    let genuine = Certificate::parse(&bytes, &directory).unwrap();
    let flipped = (0..bytes.len() * 8).map(|bit| {
        let mut forged = bytes.clone();
        forged[bit / 8] ^= 0x80 >> (bit % 8);
        forged
    });
    let cut_short = (0..bytes.len()).map(|length| bytes[..length].to_vec());
    for forged in flipped.chain(cut_short).chain([[&bytes[..], &[0]].concat()]) {
        // Different bytes can stand for the same certificate.
        if let Ok(read) = Certificate::parse(&forged, &directory) {
            assert!(read == genuine || read.verify(&directory).is_err(), "{}", hex::encode(forged));
        }
    }
}

#[test]
fn a_vote_cannot_be_added_dropped_or_rid_of_its_objection() {
    let (bytes, directory) = example();
    let forgeries: [fn(&mut Certificate); 5] = [
        |it| it.votes.push(Vote { seat: 5, objections: [].into() }),
        |it| _ = it.votes.pop(),
        |it| it.votes[2].objections.clear(),
        |it| it.votes[4].seat = 5,
        // The point at infinity is the sum of no signatures.
        |it| {
            (it.votes, it.signature) =
                (vec![], std::array::from_fn(|place| if place == 0 { 0xc0 } else { 0 }))
        },
    ];
    for forge in forgeries {
        let mut certificate = Certificate::parse(&bytes, &directory).unwrap();
        forge(&mut certificate);
        assert!(certificate.verify(&directory).is_err(), "{certificate:?}");
    }
}

#[test]
fn every_taking_of_a_rush_is_proved_and_no_chain_in_it_can_be_altered() {
    let (takings, directory) = rush();
    for Taking { payer, seq, payee, amount, certificate, .. } in &takings {
        let certified = Certificate::parse(certificate, &directory).unwrap().verify(&directory).unwrap();
        let claimed = (payer.0, *seq, 0, payee.0, amount.hundredths());
        assert!(certified.iter().any(|it| (it.payer, it.seq, it.kind, it.target, it.sum) == claimed));
    }

    let distinct: BTreeSet<_> = takings.iter().map(|taking| &taking.certificate).collect();
    let certificates = distinct.iter().map(|bytes| Certificate::parse(bytes, &directory).unwrap());
    let chained: Vec<_> = certificates.filter_map(|it| Some((chain_start(&it)?, it))).collect();
    assert!(!chained.is_empty(), "the rush made no chain");
    for (first, genuine) in chained {
        let forgeries: [fn(&mut Vec<Order>, usize); 4] = [
            |orders, first| _ = orders.remove(first),
            |orders, first| orders.swap(first, first + 1),
            |orders, first| orders[first + 1].sum += 1,
            |orders, first| orders[first + 1].target ^= 1,
        ];
        for forge in forgeries {
            let mut certificate = genuine.clone();
            forge(&mut certificate.orders, first);
            assert!(certificate.verify(&directory).is_err(), "{certificate:?}");
        }

        let (mut broken, payer) = (genuine.clone(), genuine.orders[first].payer);
        broken.votes.iter_mut().for_each(|vote| _ = vote.objections.insert(first as u8, 2));
        assert!(broken.certified().iter().all(|order| order.payer != payer));
    }
}

#[test]
fn after_a_relay_is_replaced_a_later_directory_proves_both_old_and_new_takings() {
    let mut scenario = Scenario::found(&Recipe { texts: 0, ..Recipe::HAMLET }.draw(1)).unwrap();
    scenario.appoint_steward(HandsetId(0), 0);
    let (stall, relay) = (scenario.handset_of(MemberId(0)), scenario.charter.witnesses(MemberId(0))[6]);
    let replace = Task::Amend(Change::Replace { relay, card: Card::of(&Secret::from_seed(&[1; 32])) });
    let pranks = [(Time::from_secs(2700), stall, Prank::Task(0))].into();
    let mut simulation =
        Simulation::new(&scenario, Mischief { pranks, tasks: [replace].into(), ..Mischief::default() }, ());
    while simulation.now() < Time::from_secs(2 * 3600) {
        simulation.advance();
    }

    let stall = simulation.handset(stall).unwrap();
    let proved_by = |directory: Directory| {
        let is_proved = |taking: &Taking| {
            Certificate::parse(&taking.certificate, &directory).unwrap().verify(&directory).is_ok()
        };
        stall.takings().into_iter().filter(is_proved).count()
    };
    assert_eq!(proved_by(exported(stall.charter())), stall.takings().len());
    assert!((1..stall.takings().len()).contains(&proved_by(exported(&scenario.charter))));
}

#[test]
fn payees_that_are_counted_from_a_base_are_read_as_the_ledger_wrote_them() {
    let charter = Scenario::found(&Recipe::HAMLET.draw(1)).unwrap().charter;
    let (ward, last) = (charter.member(MemberId(0)).ward, charter.members.len() as u32 - 1);
    let length_if_paid_to = |stalls: [u32; 2]| {
        let order = |(&payer, &payee)| {
            let deed = papers::Deed::Pay { payee: MemberId(payee), amount: 100.try_into().unwrap() };
            papers::Order::plain(payer, 0, deed)
        };
        let orders =
            charter.ward(ward).members.iter().zip(stalls.iter().cycle()).take(20).map(order).collect();
        let batch = papers::Batch { ward, stamp: papers::Stamp(1), round: 0, orders };
        let bytes = papers::Certificate { batch, tally: papers::Tally::default() }.to_stored(&charter);
        let read = Certificate::parse(&bytes, &exported(&charter)).unwrap();
        assert!(read.orders.iter().zip(stalls.iter().cycle()).all(|(order, &stall)| order.target == stall));
        bytes.len()
    };
    assert!(length_if_paid_to([last, 0]) <= length_if_paid_to([0, 1]) + 3);
}

#[test]
fn the_longest_certificate_is_read_as_the_ledger_wrote_it_with_an_objection_to_its_last_order() {
    let charter =
        Scenario::found(&Recipe { handsets: 400, members: 400, ..Recipe::HAMLET }.draw(1)).unwrap().charter;
    let ward = charter.member(MemberId(0)).ward;
    let deed = papers::Deed::Pay { payee: MemberId(1), amount: 100.try_into().unwrap() };
    let chain = |&payer| (0..4).map(move |seq| papers::Order::plain(payer, seq, deed));
    let orders = Vec::from_iter(charter.ward(ward).members.iter().flat_map(chain).take(250));
    assert_eq!(orders.len(), papers::Batch::ORDERS_MAX);
    let batch = papers::Batch { ward, stamp: papers::Stamp(1), round: 0, orders };
    let mut tally =
        papers::Tally { votes: (0..5).map(|seat| (seat, [].into())).collect(), ..Default::default() };
    tally.votes.insert(2, [(249, harrow_ledger::rules::Objection::Funds)].into());
    let written = papers::Certificate { batch, tally };
    let read = Certificate::parse(&written.to_stored(&charter), &exported(&charter)).unwrap();
    assert_eq!((read.digest(), read.certified().len()), (written.batch.digest(), 249));
}

#[test]
fn a_certificate_reads_the_same_after_room_is_made_and_an_earlier_directory_misreads_no_later_one() {
    let mut scenario = Scenario::found(&Recipe::HAMLET.draw(1)).unwrap();
    scenario.appoint_steward(HandsetId(0), 40);
    let (founded, steward) = (&*scenario.charter, Secret::from_seed(&scenario.steward_seed()));
    let (home, ward) = (founded.handset(HandsetId(0)).home, founded.member(MemberId(0)).ward);
    let room = Change::MakeRoom { home, ward, count: founded.room_left() as u16 };
    let grown = founded.amended(&Amendment::sign(room, &steward, founded), &Pairings).unwrap();
    let written = |charter: &Charter, last_payee: usize| {
        // Nineteen payees at the end of the list and one at its start, so that they are counted round from a base.
        let order = |(place, &payer)| {
            let payee = MemberId::at(if place == 0 { 0 } else { last_payee });
            let deed = papers::Deed::Pay { payee, amount: 100.try_into().unwrap() };
            papers::Order::plain(payer, 0, deed)
        };
        let orders = charter.ward(ward).members.iter().take(20).enumerate().map(order).collect();
        let batch = papers::Batch { ward, stamp: papers::Stamp(1), round: 0, orders };
        papers::Certificate { batch, tally: papers::Tally::default() }.to_stored(charter)
    };
    let old = written(founded, founded.members.len() - 1);
    assert_eq!(old, written(&grown, founded.members.len() - 1));
    let read = |bytes: &[u8], charter| Certificate::parse(bytes, &exported(charter)).ok();
    assert_eq!(read(&old, &grown).unwrap(), read(&old, founded).unwrap());
    assert_eq!(read(&old, &grown).unwrap().orders[0].target, 0);
    let new = written(&grown, founded.members.len());
    assert!(read(&new, &grown).is_some() && read(&new, founded).is_none());
    assert!(papers::Certificate::from_stored(&new, founded).is_err());
}

#[test]
fn claims_rounds_ids_sales_leases_and_refunds_give_the_digest_that_the_ledger_signs() {
    use papers::{Deed, Mark, PaidFor, Reason, SaleNumber};
    let charter = Scenario::found(&Recipe::HAMLET.draw(1)).unwrap().charter;
    let (ward, directory) = (charter.member(MemberId(0)).ward, exported(&charter));
    let pay = Deed::Pay { payee: MemberId(1), amount: 450.try_into().unwrap() };
    let forms = [
        (pay, PaidFor::Anything),
        (pay, PaidFor::Sale(SaleNumber(0xbeef))),
        (pay, PaidFor::Sale(SaleNumber(1 << 16))),
        (pay, PaidFor::Sale(SaleNumber((1 << 49) - 1))),
        (pay, PaidFor::Sale(SaleNumber::drawn(0xfeed_dead_beef))),
        (Deed::Lease(papers::Lease { from: 500_000, lane: 3 }), PaidFor::Anything),
        (pay, PaidFor::Refund(77)),
        (Deed::Claim, PaidFor::Anything),
        (Deed::Void(Reason::Released), PaidFor::Anything),
    ];
    for (deed, paid_for) in forms {
        let derived = Mark { is_derived: deed == pay, ..Mark::new(8) };
        for mark in
            [None, Some(Mark::new(7)), Some(derived), Some(Mark { is_guest: true, ..Mark::new(u32::MAX) })]
        {
            let order = |(&payer, round)| papers::Order {
                round,
                mark,
                paid_for,
                ..papers::Order::plain(payer, 3, deed)
            };
            let orders = charter.ward(ward).members.iter().zip([0, 1, 4096]).map(order).collect();
            let batch = papers::Batch { ward, stamp: papers::Stamp(1), round: 0, orders };
            let digest = batch.digest();
            let bytes = papers::Certificate { batch, tally: papers::Tally::default() }.to_stored(&charter);
            assert_eq!(Certificate::parse(&bytes, &directory).unwrap().digest(), digest);
        }
    }
}

#[test]
fn a_checkpoint_proves_the_sums_of_its_certificates_and_with_a_bit_flipped_proves_nothing() {
    let recipe = Recipe { minutes: 30, payments: 80, texts: 0, faults: 0, ..Recipe::HAMLET };
    let mut draft = recipe.draw(1);
    draft.events.push(Line { t: 3.0 * 3600.0, verb: Verb::Audit });
    draft.sort_events();
    let (scenario, mut saved) = (Scenario::found(&draft).unwrap(), Checkpoints(Vec::new()));
    let history = Simulation::new(&scenario, Mischief::default(), &mut saved).finish().record.history;
    let (books, directory) = (saved.0.pop().expect("a checkpoint was made"), exported(&scenario.charter));
    let bytes = papers::Wire::to_bytes(&books.checkpoint, &scenario.charter);
    let proven = Checkpoint::verify(&bytes, books.bytes(), &directory).unwrap();

    let mut paid = BTreeMap::new();
    for (_, seen) in history {
        if let Seen::Notice(Notice::Received(it)) = seen
            && proven.accounts.get(&it.payer.0.into()).is_some_and(|&(next, _)| u64::from(it.seq) < next)
        {
            *paid.entry(it.payee.0.into()).or_default() += u128::from(it.amount.hundredths());
        }
    }
    assert!(paid.len() > 1 && proven.paid == paid);

    for bit in (0..(bytes.len() + books.bytes().len()) * 8).step_by(3) {
        let mut forged = [&bytes, books.bytes()].concat();
        forged[bit / 8] ^= 0x80 >> (bit % 8);
        let (checkpoint, totals) = forged.split_at(bytes.len());
        assert!(Checkpoint::verify(checkpoint, totals, &directory).is_err(), "bit {bit}");
    }
}

struct Checkpoints(Vec<papers::ClosedBooks>);

impl Watcher for Checkpoints {
    fn watch(&mut self, _: Time, _: Option<NodeId>, happening: Happening) {
        if let Happening::Saved(writes) = happening {
            let mut written = Disk::new();
            writes.clone().apply_to(&mut written);
            self.0.extend(harrow_ledger::audit::closed_books(&written).unwrap());
        }
    }
}
