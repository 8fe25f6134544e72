//! Every order in which one sound witness can learn six certificates, sign totals and go on from a checkpoint.
//!
//! Any two checkpoints share three signers, of whom one is sound. So they are in order if all that such a witness signs is.

use std::collections::BTreeSet;

use harrow_charter::{MemberId, QUORUM, WardId};
use harrow_ledger::papers::{
    Batch, Certificate, ClosedBooks, Deed, Mark, Order, Record, Stamp, Tally, Total, Totals,
};
use itertools::Itertools;

const WARD: WardId = WardId(0);
const STALL: MemberId = MemberId(2);

/// In the order of their stamps, which is not that of their numbers. One order has two certificates, and one number two claims.
fn log() -> Vec<Record> {
    let pay = |payer, seq, sum: u64| {
        Order::plain(MemberId(payer), seq, Deed::Pay { payee: STALL, amount: sum.try_into().unwrap() })
    };
    let claim =
        |round| Order { round, mark: Some(Mark::new(7)), ..Order::plain(MemberId(1), 1, Deed::Claim) };
    let batches: [&[Order]; 6] = [
        &[pay(0, 1, 2)],
        &[claim(2)],
        &[pay(0, 0, 1)],
        &[pay(1, 0, 4)],
        &[claim(1)],
        &[pay(0, 0, 1), pay(1, 1, 8)],
    ];
    let certify = |(stamp, orders): (u32, &[Order])| {
        let tally = Tally { votes: (0..QUORUM).map(|seat| (seat, [].into())).collect(), ..Tally::default() };
        let batch = Batch { ward: WARD, stamp: Stamp(stamp), round: 0, orders: orders.into() };
        Record::Certificate(Certificate { batch, tally })
    };
    (0..).zip(batches).map(certify).collect()
}

/// Those of each subset of the log, from the empty one.
fn every_checkpoint(log: &[Record]) -> Vec<ClosedBooks> {
    let all = log.iter().powerset().map(|it| ClosedBooks::unsigned(WARD, Totals::default().after(&it)));
    all.unique_by(|it| it.checkpoint.body.totals.digest).collect()
}

/// Records and checkpoints go by their places.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    known: BTreeSet<usize>,
    closed: usize,
    /// Oldest first.
    signed: Vec<usize>,
}

/// Whether the witness can sign two totals of which neither follows the other.
fn can_fork(heeds_last_signed: bool) -> bool {
    let log = log();
    let all = every_checkpoint(&log);
    let (mut seen, mut left) = (BTreeSet::new(), vec![Witness::default()]);
    while let Some(witness) = left.pop() {
        if !seen.insert(witness.clone()) {
            continue;
        }
        let closed = &all[witness.closed];
        let tail =
            witness.known.iter().map(|&it| &log[it]).filter(|it| !closed.totals().cover(it)).collect_vec();
        for record in 0..log.len() {
            left.push(Witness { known: &witness.known | &[record].into(), ..witness.clone() });
        }
        for (place, books) in all.iter().enumerate() {
            left.extend(books.supersede(closed).then(|| Witness { closed: place, ..witness.clone() }));
            let follows = |&earlier: &usize| books.totals().follow(all[earlier].totals());
            if !witness.signed.contains(&place)
                && (!heeds_last_signed || witness.signed.last().is_none_or(follows))
                && ClosedBooks::derive(&books.checkpoint, closed.totals(), &tail).is_some()
            {
                if witness.signed.iter().any(|it| !follows(it) && !all[*it].totals().follow(books.totals())) {
                    return true;
                }
                left.push(Witness { signed: [&witness.signed[..], &[place]].concat(), ..witness.clone() });
            }
        }
    }
    println!("{} states", seen.len());
    false
}

#[test]
fn of_two_checkpoints_one_follows_the_other_but_only_if_a_witness_remembers_what_it_signed() {
    assert_eq!([true, false].map(can_fork), [false, true]);
}

#[test]
fn a_checkpoint_and_the_records_that_it_does_not_cover_count_every_payment_once() {
    let log = log();
    let whole = Totals::default().after(&log.iter().collect_vec());
    assert_eq!((whole.paid[&STALL].sum, [0, 1].map(|it| whole.account(MemberId(it)).spent)), (15, [3, 12]));
    for books in every_checkpoint(&log) {
        let totals = Totals::from_stored(books.bytes()).unwrap();
        assert_eq!(totals, *books.totals());
        assert_eq!(
            totals.paid.values().copied().sum::<Total>().sum,
            totals.accounts.values().map(|it| it.spent).sum()
        );
        assert_eq!(totals.after(&log.iter().filter(|it| !totals.cover(it)).collect_vec()), whole);
        assert_eq!(totals.after(&log.iter().collect_vec()), whole);
    }
}

#[test]
fn the_later_of_two_checkpoints_is_the_higher() {
    for pair in every_checkpoint(&log()).iter().permutations(2) {
        let follows = pair[0].totals().follow(pair[1].totals());
        assert_eq!(pair[0].supersede(pair[1]), follows);
        assert!(!follows || pair[0].checkpoint.may_follow(&pair[1].checkpoint));
    }
}
