//! A handset that was given up for lost and is still at work beside its successor, and seats that forget or lie.

use harrow_base::{Dice, Start};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::wires::{AtWork, Wires, turn};
use super::*;

fn seats(scenario: &Scenario) -> [RelayId; 7] {
    *scenario.charter.witnesses(STEWARD)
}

/// Desks that have each heard from the whole ward, one after the other.
fn ready<const COUNT: usize>(wires: &mut Wires) -> [AtWork; COUNT] {
    [(); COUNT].map(|()| {
        let mut desk = wires.start(Start::Restart);
        wires.connect(&mut desk, &wires.everyone());
        assert!(desk.desk.is_ready());
        desk
    })
}

/// Makes Ben the deputy, as all know. Returns his key.
fn name_deputy(wires: &mut Wires) -> Secret {
    let ((charter, steward), key) = (&mut wires.charter, Secret::from_seed(&[9; 32]));
    let deputy = Change::Deputy(Some(Successor::sign(charter.member(BEN).handset, &key, charter)));
    *charter = charter.amended(&Amendment::sign(deputy, steward, charter), &Pairings).unwrap();
    key
}

#[test]
fn a_second_desk_finishes_the_first_ones_run_and_says_that_it_has_dropped_its_own() {
    let scenario = scenario([]);
    let (mut wires, seats) = (Wires::new(&scenario), seats(&scenario));
    // Either may have the later ballot.
    for _ in 0..4 {
        seats.iter().for_each(|&seat| wires.restart(seat, Disk::new()));
        let [first, second] = &mut [(); 2].map(|()| wires.start(Start::Founding));
        assert!(wires.decides(first, freeze(BEN), &seats[..5]));
        assert!(wires.give(second, limit(1)) && !wires.decides(second, limit(2), &seats[2..]));
        assert_eq!(
            (second.charter.amendments(), second.desk.dropped()),
            (first.charter.amendments(), Some(1..=2))
        );
        assert!(wires.decides(second, limit(2), &seats) && second.desk.dropped().is_none());
    }
}

#[test]
fn a_desk_whose_queue_a_takeover_drops_says_so_in_place_of_any_other_answer() {
    let scenario = scenario([]);
    let mut wires = Wires::new(&scenario);
    let key = name_deputy(&mut wires);
    let (away, deputy) = (&mut wires.start(Start::Founding), &mut wires.start_as(BEN, key, Start::Restart));
    assert!(!wires.decides(away, freeze(MemberId(2)), &[]) && wires.give(deputy, Task::TakeOver));
    wires.connect(deputy, &seats(&scenario));
    let (refusal, _) = turn(&mut wires.dice, wires.now_s, &deputy.charter, |turn| {
        away.desk.handle_amendment(turn, &away.reader);
        away.desk.handle_task(turn, &mut away.reader, Task::AskForReports)
    });
    assert_eq!(refusal, Err(harrow_steward::desk::TaskError::TakenOver(2, 2)));
}

#[test]
fn of_two_desks_on_either_side_of_a_cut_only_one_with_five_seats_decides() {
    let scenario = scenario([]);
    for cut in 0..=7 {
        let (mut wires, seats) = (Wires::new(&scenario), seats(&scenario));
        let [lost, successor] = &mut ready(&mut wires);
        let decided = [
            wires.decides(lost, limit(1), &seats[..cut]),
            wires.decides(successor, freeze(BEN), &seats[cut..]),
        ];
        assert_eq!(decided, [cut >= 5, cut <= 2]);
        [&mut *lost, successor].into_iter().for_each(|desk| wires.connect(desk, &seats));
        assert!(lost.log().len() == 1 && lost.log() == successor.log(), "with {cut} seats on one side");
    }
}

/// Terms are counted afresh under a new key, so the promises that were given to the old one must not count.
#[test]
fn nor_do_both_after_the_first_has_changed_its_key() {
    let scenario = scenario([]);
    let (mut wires, key, seats) = (Wires::new(&scenario), Secret::from_seed(&[9; 32]), seats(&scenario));
    let [.., lost] = &mut ready::<6>(&mut wires);
    turn(&mut wires.dice, wires.now_s, &lost.charter, |turn| {
        lost.desk.add_key(turn, &lost.reader, key.clone())
    });
    let handover = Change::HandOver(Successor::sign(HandsetId(0), &key, &scenario.charter));
    assert!(wires.decides(lost, Task::Amend(handover), &seats));
    wires.charter = (lost.charter.clone(), key);
    wires.connect(lost, &seats);

    let [successor] = &mut ready(&mut wires);
    assert!(wires.decides(successor, freeze(BEN), &seats[..5]));
    assert!(!wires.decides(lost, limit(1), &seats[2..]));
    assert_eq!(lost.log(), successor.log());
}

#[test]
fn a_desk_carries_on_by_itself_after_a_lost_one_has_been_switched_on_for_a_while() {
    let scenario = scenario([]);
    let mut wires = Wires::new(&scenario);
    let [own, _] = &mut ready(&mut wires);
    assert!(wires.decides(own, freeze(BEN), &seats(&scenario)));
}

#[test]
fn a_desk_outbids_a_lost_one_that_reached_two_seats_once_it_needs_them_in_place_of_two_dead() {
    let scenario = scenario([]);
    let (mut wires, seats) = (Wires::new(&scenario), seats(&scenario));
    let ([own], lost) = (&mut ready(&mut wires), &mut wires.start(Start::Restart));
    for _ in 0..3 {
        wires.connect(lost, &seats[..2]);
    }
    assert!(wires.decides(own, limit(2), &seats[..5]));
}

/// Each new term asks every seat afresh.
#[test]
fn a_desk_that_a_thief_keeps_outbidding_can_still_proceed_without_four_dead_seats() {
    let scenario = scenario([]);
    let (mut wires, alive) = (Wires::new(&scenario), &seats(&scenario)[..3]);
    let own = &mut wires.start(Start::Restart);
    let may_proceed = (0..20).any(|_| {
        // So many starts take the seats past the term that the desk bids next.
        for _ in 0..6 {
            let thief = &mut wires.start(Start::Restart);
            wires.connect(thief, alive);
        }
        wires.exchange(own, alive);
        wires.give(own, Task::Force)
    });
    assert!(may_proceed);
}

/// No relay has the signed amendment, and two of the five that accepted it have lost their disks.
#[test]
fn a_blank_desk_or_the_deputy_finishes_what_the_last_one_had_decided_as_it_was_lost() {
    let scenario = with_vacancies(QUIET.draw(1), 1, []);
    let (vacancy, seats) = (scenario.charter.vacancies().next().unwrap().0, seats(&scenario));
    for (task, by_deputy) in
        [limit(1), admit(vacancy)].into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut wires = Wires::new(&scenario);
        let key = by_deputy.then(|| name_deputy(&mut wires));
        let lost = &mut wires.start(Start::Founding);
        assert!(wires.decides(lost, task, &seats[..5]));
        seats[..2].iter().for_each(|&seat| wires.restart(seat, Disk::new()));
        let next = &mut match key {
            Some(key) => wires.start_as(BEN, key, Start::Restart),
            None => wires.start(Start::Restart),
        };
        assert_eq!(wires.give(next, Task::TakeOver), by_deputy);
        wires.connect(next, &[seats[0], seats[1], seats[4], seats[5], seats[6]]);
        assert!(next.charter.amendments().starts_with(lost.charter.amendments()) && next.desk.is_in_office());
        assert!(by_deputy || next.desk.is_ready());
    }
}

/// The steward's word was for a ward that has since been mended, and must not leave the desk unguarded for good.
#[test]
fn a_desk_that_was_told_to_proceed_needs_five_seats_again_once_five_have_accepted_a_run() {
    let scenario = scenario([]);
    for (word, count) in [(Task::Proceed, 4), (Task::Force, 0)] {
        let (mut wires, seats) = (Wires::new(&scenario), seats(&scenario));
        let [desk] = &mut ready(&mut wires);
        assert!(!wires.decides(desk, limit(1), &seats[..count]) && wires.give(desk, word));
        assert!(wires.decides(desk, limit(2), &seats[..count]));
        wires.connect(desk, &seats);
        assert!(wires.decides(desk, limit(3), &seats) && !wires.decides(desk, limit(4), &seats[..4]));
    }
}

/// The four that it goes on with include two of the five that decided.
#[test]
fn a_desk_that_proceeds_finds_what_was_decided_though_three_seats_are_cut_off_and_one_was_wiped() {
    let scenario = scenario([]);
    let (mut wires, seats) = (Wires::new(&scenario), seats(&scenario));
    let ([lost], blank) = (&mut ready(&mut wires), &mut wires.start(Start::Restart));
    assert!(wires.decides(lost, freeze(BEN), &seats[..5]));
    wires.restart(seats[3], Disk::new());
    wires.connect(blank, &seats[3..]);
    assert!(!blank.desk.is_ready() && wires.give(blank, Task::Proceed));
    wires.connect(blank, &seats[3..]);
    assert!(wires.decides(blank, limit(1), &seats[3..]));
    assert_eq!(blank.log(), [freeze(BEN), limit(1)]);
}

/// Two desks of the steward's and the deputy's run at once, and are lost and replaced. Questions are lost, late and out of
/// order. Two seats keep going back to any disk that they have ever had, and the others restart. Then all is mended.
/// Returns the length of the log.
fn storm(seed: u64) -> usize {
    let scenario = scenario([]);
    let (mut wires, seats, mut dice) = (Wires::new(&scenario), seats(&scenario), Dice::seed_from_u64(seed));
    let key = name_deputy(&mut wires);
    let faulty = Vec::from_iter(seats.choose_multiple(&mut dice, 2).copied());
    let start = |wires: &mut Wires, place| match place {
        2 => wires.start_as(BEN, key.clone(), Start::Restart),
        _ => wires.start(Start::Restart),
    };
    let mut desks = [0, 1, 2].map(|place| start(&mut wires, place));
    let (mut pasts, mut on_air, mut longest) = (vec![Disk::new()], Vec::new(), Vec::new());
    let mut check = |desk: &AtWork| {
        let log = desk.charter.amendments();
        assert!(
            log.starts_with(&longest) || longest.starts_with(log),
            "the charter has forked, with seed {seed}"
        );
        longest.extend_from_slice(log.get(longest.len()..).unwrap_or_default());
    };
    for step in 1..3000 {
        let (place, seat) = (dice.random_range(0..3), *seats.choose(&mut dice).unwrap());
        match dice.random_range(0..100) {
            0 if dice.random_ratio(1, 3) => desks[place] = start(&mut wires, place),
            1..6 if place < 2 => {
                _ = wires.give(
                    &mut desks[place],
                    Task::Amend(Change::Freeze { member: MemberId(2 + step % 10), is_frozen: dice.random() }),
                )
            }
            1 if step > 2000 => _ = wires.give(&mut desks[place], Task::TakeOver),
            6..9 if faulty.contains(&seat) => wires.restart(seat, pasts.choose(&mut dice).unwrap().clone()),
            6..9 => wires.restart(seat, wires.disks[seat.index()].clone()),
            9..12 => pasts.push(wires.disks[seat.index()].clone()),
            12..20 => wires.now_s += dice.random_range(1..120),
            20..45 => {
                let questions = wires.questions(&mut desks[place]).into_iter();
                on_air.extend(questions.filter(|it| seats.contains(&it.0)).map(|it| (place, it)));
                check(&desks[place]);
            }
            _ if !on_air.is_empty() => {
                let (asker, (seat, question)) = on_air.swap_remove(dice.random_range(0..on_air.len()));
                if dice.random_ratio(4, 5) {
                    on_air.extend(wires.deliver(&mut desks[asker], seat, question).map(|it| (asker, it)));
                }
            }
            _ => {}
        }
    }
    let mut last = start(&mut wires, 0);
    (0..3).for_each(|_| wires.connect(&mut last, &seats));
    let has_handed_over = !last.desk.is_in_office();
    assert!(
        has_handed_over || wires.decides(&mut last, limit(0), &seats),
        "the log has stopped, with seed {seed}"
    );
    check(&last);
    assert_eq!(last.charter.amendments(), longest, "with seed {seed}");
    longest.len()
}

#[test]
fn three_desks_and_two_faulty_seats_neither_fork_the_log_nor_stop_it() {
    assert!((0..200).into_par_iter().map(storm).sum::<usize>() > 1000, "too little was decided to tell");
}
