//! A caller and two wardens, with every parcel in the test's hands.

use harrow_base::disk::Disk;
use harrow_base::{Duration, Time};
use harrow_calls::{CallError, Calls, DAY, Progress, Turn};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, MemberId, Parcel};
use harrow_scenario::Scenario;
use harrow_scenario::draw::Recipe;

const ADA: MemberId = MemberId(0);
const WARDENS: [MemberId; 2] = [MemberId(1), MemberId(2)];
const HELP: &str = "Fallen in the top field";

struct Valley {
    scenario: Scenario,
    disks: [Disk; 3],
    calls: Vec<Calls>,
    now: Time,
    /// The relays' date, by a reading of the handsets' clocks.
    date: fn(Time) -> Option<Time>,
    in_flight: Vec<Parcel>,
}

impl Valley {
    fn new() -> Self {
        let scenario =
            Scenario::found(&Recipe { members: 6, handsets: 6, ..Recipe::HAMLET }.draw(1)).unwrap();
        let (disks, calls, in_flight) = Default::default();
        let mut valley = Self { scenario, disks, calls, now: Time::ZERO + 10 * DAY, date: Some, in_flight };
        valley.restart();
        valley.with(ADA, |it, turn| it.set_wardens(turn, ADA, WARDENS.into())).unwrap();
        valley
    }

    fn restart(&mut self) {
        let start = |own| {
            Calls::new(&self.scenario.charter, &[MemberId::at(own)], &self.disks[own], self.now).unwrap()
        };
        self.calls = (0..3).map(start).collect();
    }

    fn with<T>(&mut self, own: MemberId, act: impl FnOnce(&mut Calls, &mut Turn) -> T) -> T {
        let (secret, charter) = (Secret::from_seed(&self.scenario.member_seed(own)), &self.scenario.charter);
        let (keys, (writes, parcels)) = (&|it| (it == own).then_some(&secret), Default::default());
        let mut turn = Turn { now: self.now, date: (self.date)(self.now), charter, keys, writes, parcels };
        let result = act(&mut self.calls[own.index()], &mut turn);
        turn.writes.apply_to(&mut self.disks[own.index()]);
        self.in_flight.extend(turn.parcels);
        result
    }

    fn call(&mut self, id: u64) -> Result<(), CallError> {
        self.with(ADA, |it, turn| it.call(turn, ADA, id, HELP.into()))
    }

    /// Only parcels for these arrive. Returns how many were sent.
    fn run(&mut self, span: Duration, reached: &[MemberId]) -> usize {
        let (end, mut sent) = (self.now + span, 0);
        loop {
            while let Some(Parcel { to, bytes, .. }) = self.in_flight.pop() {
                let is_for =
                    |&&it: &&MemberId| to == Address::Handset(self.scenario.charter.member(it).handset);
                if let Some(&own) = reached.iter().find(is_for) {
                    assert!(self.with(own, |it, turn| it.handle_parcel(turn, &bytes)));
                }
                sent += 1;
            }
            let due = self.calls[0].poll_timeout().filter(|&it| it < end);
            self.now = due.unwrap_or(end);
            if due.is_none() {
                return sent;
            }
            self.with(ADA, Calls::handle_timeout);
        }
    }

    fn answer(&mut self) {
        let id = self.calls[1].waiting_for(WARDENS[0]).next().unwrap().id;
        self.with(WARDENS[0], |it, turn| it.answer(turn, WARDENS[0], (ADA, id))).unwrap();
    }

    fn progress(&self) -> Vec<Progress> {
        self.calls[0].of(ADA)[0].wardens.values().copied().collect()
    }
}

#[test]
fn a_call_is_repeated_through_losses_and_restarts_until_a_warden_is_known_to_have_seen_it() {
    let (mut valley, hour) = (Valley::new(), DAY / 24);
    valley.call(7).unwrap();
    valley.run(hour, &[]);
    valley.restart();
    valley.run(hour, &[WARDENS[0]]);
    assert_eq!(valley.progress(), [Progress::Calling; 2]);
    valley.run(hour, &[ADA, WARDENS[0]]);
    assert_eq!(valley.progress(), [Progress::Stored, Progress::Calling]);
    assert_eq!(Vec::from_iter(valley.calls[1].waiting_for(WARDENS[0]).map(|it| &*it.body)), [HELP]);

    valley.answer();
    valley.in_flight.clear();
    valley.restart();
    valley.run(hour, &[ADA, WARDENS[0]]);
    assert_eq!(valley.progress(), [Progress::Answered, Progress::Calling]);
    assert_eq!((valley.run(DAY, &[]), valley.calls[1].waiting_for(WARDENS[0]).count()), (0, 0));
}

#[test]
fn a_recovered_handsets_call_does_not_get_the_answer_to_an_old_one_with_its_id() {
    let mut valley = Valley::new();
    let fresh = valley.disks[0].clone();
    for _ in 0..2 {
        valley.disks[0] = fresh.clone();
        valley.restart();
        valley.call(1).unwrap();
        valley.run(Duration::from_secs(60), &[ADA, WARDENS[0]]);
        assert_eq!(valley.progress(), [Progress::Stored, Progress::Calling]);
        valley.answer();
        valley.run(Duration::from_secs(60), &[ADA]);
        assert_eq!(valley.progress(), [Progress::Answered, Progress::Calling]);
    }
}

#[test]
fn an_unanswered_call_ends_after_a_day_and_no_clock_brings_it_back_or_keeps_the_limit_spent() {
    let mut valley = Valley::new();
    (1..=3).for_each(|id| valley.call(id).unwrap());
    assert_eq!([valley.call(3), valley.call(4)], [Ok(()), Err(CallError::Spent)]);
    assert_eq!(valley.with(ADA, |it, turn| it.call(turn, ADA, 3, "Other".into())), Err(CallError::Taken));
    assert_eq!(valley.run(2 * DAY, &[]), 3 * 2 * 53);
    valley.now = Time::ZERO;
    valley.restart();
    assert_eq!((valley.run(DAY, &[]), valley.calls[0].left_today(ADA, valley.now)), (0, 3));
}

#[test]
fn a_warden_keeps_six_calls_a_day_from_a_handset_that_forgets_its_limit() {
    let mut valley = Valley::new();
    let fresh = valley.disks[0].clone();
    for id in 0..10 {
        valley.disks[0] = fresh.clone();
        valley.restart();
        valley.call(id).unwrap();
        valley.run(Duration::from_secs(1), &WARDENS);
    }
    assert_eq!(valley.calls[1].waiting_for(WARDENS[0]).count(), 6);
}

#[test]
fn only_its_warden_reads_a_call_and_only_as_it_was_sent() {
    let mut valley = Valley::new();
    valley.call(7).unwrap();
    let bytes = valley.in_flight[0].bytes.clone();
    assert!(!valley.with(WARDENS[1], |it, turn| it.handle_parcel(turn, &bytes)));
    for bit in 0..8 * bytes.len() {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(!valley.with(WARDENS[0], |it, turn| it.handle_parcel(turn, &altered)), "bit {bit}");
    }
    for wardens in [&[ADA][..], &[WARDENS[0]; 2], &[MemberId(99)], &[1, 2, 3, 4, 5].map(MemberId)] {
        assert_eq!(
            valley.with(ADA, |it, turn| it.set_wardens(turn, ADA, wardens.into())),
            Err(CallError::BadWardens)
        );
    }
}

#[test]
fn a_call_outlives_the_setting_of_its_handsets_clock_and_still_ends_a_day_after_it_was_made() {
    let slow: fn(Time) -> Option<Time> = |now| Some(now + 2 * DAY);
    for date_as_made in [slow, |_| None] {
        let mut valley = Valley::new();
        valley.date = date_as_made;
        valley.call(1).unwrap();
        valley.date = slow;
        valley.run(DAY / 2, &[]);
        (valley.now, valley.date) = (valley.now + 2 * DAY, |_| None);
        valley.restart();
        valley.run(DAY / 100, &[]);
        valley.date = Some;
        valley.run(DAY / 4, &[]);
        assert!(valley.calls[0].of(ADA)[0].is_open());
        valley.run(DAY / 3, &[]);
        assert!(!valley.calls[0].of(ADA)[0].is_open());
    }
}

#[test]
fn a_call_outlives_a_false_date_and_ends_if_its_handset_was_truly_off_for_days() {
    let mut valley = Valley::new();
    valley.call(1).unwrap();
    valley.date = |now| Some(now + 75 * DAY);
    valley.restart();
    valley.run(DAY / 4, &[]);
    assert!(valley.calls[0].of(ADA)[0].is_open());
    (valley.now, valley.date) = (valley.now + 3 * DAY, Some);
    valley.restart();
    assert_eq!((valley.run(DAY, &[]), valley.calls[0].of(ADA)[0].is_open()), (0, false));
}

#[test]
fn calls_of_last_week_that_had_no_date_keep_their_time_and_leave_todays_limit_alone() {
    let mut valley = Valley::new();
    let made_at = valley.now;
    valley.date = |_| None;
    (1..=3).for_each(|id| valley.call(id).unwrap());
    (valley.now, valley.date) = (made_at + 7 * DAY, Some);
    valley.restart();
    valley.run(DAY / 10, &[]);
    assert!(valley.calls[0].of(ADA).iter().all(|it| it.at == made_at));
    assert_eq!(valley.call(4), Ok(()));
}

/// Nothing shows that the week was not the setting of a clock.
#[test]
#[should_panic(expected = "an old call rings")]
fn a_call_that_had_no_date_is_not_repeated_a_week_later() {
    let mut valley = Valley::new();
    valley.date = |_| None;
    valley.call(1).unwrap();
    valley.run(DAY / 100, &[]);
    (valley.now, valley.date) = (valley.now + 7 * DAY, Some);
    valley.restart();
    assert_eq!(valley.run(DAY / 10, &[]), 0, "an old call rings");
}
