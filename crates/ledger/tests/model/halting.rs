//! One payment, and every state that a ward's seats can be in when the desk asks for a halted account's balance.

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::halting::{AGREEING_MIN, AGREEING_TO_CLOSE, agreed};

/// Those whose votes let a payment be finished in spite of a halt.
const UNDER_WAY: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Seat {
    /// It lacks the halt, so it does not answer, and may vote at any time.
    Behind,
    /// It has voted, and has no certificate, so it does not answer.
    Open,
    /// It holds the halt, has not voted, and has no certificate.
    Halted,
    Certified,
    /// It votes, and says whether the payment counts as it likes.
    Liar(bool),
}

const STATES: [Seat; 6] =
    [Seat::Behind, Seat::Open, Seat::Halted, Seat::Certified, Seat::Liar(false), Seat::Liar(true)];

/// A ward whose agreed answer is wrong, or can come to be.
fn misleading(liars_max: usize, needed: usize) -> Option<[Seat; SEATS]> {
    let ward = |number: usize| {
        std::array::from_fn(|seat| STATES[number / STATES.len().pow(seat as u32) % STATES.len()])
    };
    (0..STATES.len().pow(SEATS as u32)).map(ward).find(|seats: &[Seat; SEATS]| {
        let count = |is_so: fn(&Seat) -> bool| seats.iter().filter(|it| is_so(it)).count();
        let (voters, is_certified) = (count(|it| *it != Seat::Halted), seats.contains(&Seat::Certified));
        let answers = seats.iter().filter_map(|seat| match *seat {
            Seat::Behind | Seat::Open => None,
            Seat::Halted => Some(false),
            Seat::Certified => Some(true),
            Seat::Liar(counts) => Some(counts),
        });
        let is_possible =
            count(|it| matches!(it, Seat::Liar(_))) <= liars_max && (!is_certified || voters >= QUORUM);
        is_possible
            && agreed(answers, needed)
                .is_some_and(|counts| if counts { !is_certified } else { voters >= UNDER_WAY })
    })
}

#[test]
fn a_balance_that_is_given_to_an_heir_cannot_be_spent_as_well_though_two_witnesses_lie() {
    assert_eq!(misleading(2, AGREEING_TO_CLOSE), None);
    assert!(misleading(2, AGREEING_TO_CLOSE - 1).is_some());
}

#[test]
fn a_leavers_balance_is_final_though_one_witness_lies() {
    assert_eq!(misleading(1, AGREEING_MIN), None);
    assert!(misleading(1, AGREEING_MIN - 1).is_some());
}
