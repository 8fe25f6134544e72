//! A few bulletins in one another's earshot, with frames lost at random.

use std::collections::BTreeSet;

use harrow_base::disk::{Disk, Writes};
use harrow_base::{Dice, Duration, Time};
use harrow_bulletin::{Air, Bulletin, Kind, Line, PostError, Topic, Turn};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change};
use harrow_charter::{Charter, HandsetId, MemberId};
use harrow_scenario::Scenario;
use harrow_scenario::draw::Recipe;
use rand::{Rng, SeedableRng};

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);
const FRAME_BYTES: usize = 170;

struct Valley {
    scenario: Scenario,
    charter: Charter,
    handsets: Vec<(Bulletin, Disk)>,
    now: Time,
    air: Air,
    dice: Dice,
    frames: usize,
}

impl Valley {
    fn new() -> Self {
        let mut scenario =
            Scenario::found(&Recipe { members: 40, handsets: 40, ..Recipe::HAMLET }.draw(1)).unwrap();
        scenario.appoint_steward(HandsetId(0), 0);
        let (charter, now, dice) = ((*scenario.charter).clone(), Time::ZERO + DAY, Dice::seed_from_u64(1));
        let mut valley =
            Self { scenario, charter, handsets: Vec::new(), now, air: Air::Free, dice, frames: 0 };
        valley.handsets = (0..40).map(|own| (valley.start(own, &Disk::new()), Disk::new())).collect();
        valley
    }

    fn start(&mut self, own: usize, disk: &Disk) -> Bulletin {
        Bulletin::new(&self.charter, MemberId::at(own), disk, Dice::from_rng(&mut self.dice), self.now)
            .unwrap()
    }

    fn key(&self, own: usize) -> Secret {
        Secret::from_seed(&self.scenario.member_seed(MemberId::at(own)))
    }

    fn steward(&self) -> Secret {
        Secret::from_seed(&self.scenario.steward_seed())
    }

    fn with<T>(&mut self, own: usize, act: impl FnOnce(&mut Bulletin, &mut Turn) -> T) -> T {
        let (Self { now, air, .. }, mut writes) = (&*self, Writes::default());
        let (now, air, date) = (*now, *air, Some(*now));
        let (charter, verifier, (bulletin, disk)) = (&self.charter, &Pairings, &mut self.handsets[own]);
        let result = act(
            bulletin,
            &mut Turn { now, date, air, frame_bytes: FRAME_BYTES, charter, verifier, writes: &mut writes },
        );
        writes.apply_to(disk);
        result
    }

    fn post(&mut self, own: usize, kind: Kind, days: u8, body: &str) -> Result<Line, PostError> {
        let key = self.key(own);
        self.with(own, |it, turn| it.post(turn, (MemberId::at(own), &key), kind, days, body.into()))
    }

    /// These hear each other, but for one frame in five. The rest are off.
    fn meet(&mut self, present: std::ops::Range<usize>, span: Duration) {
        let end = self.now + span;
        while let Some((due, speaker)) =
            present.clone().map(|it| (self.handsets[it].0.poll_timeout(), it)).min()
            && due < end
        {
            self.now = self.now.max(due);
            let Some(frame) = self.with(speaker, Bulletin::handle_timeout) else { continue };
            assert!(frame.len() <= FRAME_BYTES);
            for hearer in present.clone().filter(|&it| it != speaker) {
                if self.dice.random_ratio(4, 5) {
                    self.with(hearer, |it, turn| it.handle_frame(turn, &frame));
                }
            }
            self.frames += 1;
        }
        self.now = end;
    }

    fn shown(&self, own: usize, topic: Topic) -> Vec<&str> {
        self.handsets[own].0.lines(topic, self.now, &self.charter).into_iter().map(|it| &*it.body).collect()
    }

    fn village(&self, own: usize) -> &str {
        &self
            .charter
            .survey
            .site(self.charter.handset(self.charter.member(MemberId::at(own)).handset).home)
            .village
    }
}

#[test]
fn a_traveller_brings_one_villages_offers_to_another_and_the_air_then_falls_quiet() {
    let mut valley = Valley::new();
    for (own, number) in (0..20).flat_map(|own| (0..3).map(move |it| (own, it))) {
        valley.post(own, Kind::Offer, 30, &format!("Firewood, lot {number} of {own}")).unwrap();
    }
    valley.post(39, Kind::Want, 30, "A plumber").unwrap();
    valley.meet(0..20, 4 * HOUR);
    valley.meet(19..40, 4 * HOUR);
    assert!((19..40).all(|it| valley.shown(it, Topic::Offers).len() == 61));
    assert!((0..19).all(|it| valley.shown(it, Topic::Offers).len() == 60));

    let villages = BTreeSet::from_iter((19..40).map(|it| valley.village(it))).len();
    valley.frames = 0;
    valley.meet(19..40, 10 * HOUR);
    assert!(valley.frames <= 10 * 5 * villages, "{} digests", valley.frames);
}

#[test]
fn a_member_has_five_offers_and_each_ends_when_it_expires_or_is_withdrawn() {
    let mut valley = Valley::new();
    let lines = ["a", "b", "c", "d", "e"]
        .map(|it| valley.post(1, Kind::Offer, if it == "a" { 1 } else { 30 }, it).unwrap());
    assert_eq!(valley.post(1, Kind::Want, 30, "f"), Err(PostError::Full(5)));
    assert_eq!(valley.post(1, Kind::Offer, 60, "e").unwrap().slot, lines[4].slot);
    for body in [" ", "a\nb", &"é".repeat(51)] {
        assert_eq!(valley.post(2, Kind::Offer, 30, body), Err(PostError::BadBody));
    }
    assert_eq!(valley.post(2, Kind::Offer, 61, "a"), Err(PostError::BadDays(60)));
    valley.meet(1..4, 2 * DAY);
    let key = valley.key(1);
    valley.with(1, |it, turn| it.take_down(turn, lines[1].id(), Kind::Withdrawn, &key)).unwrap();
    valley.meet(1..3, HOUR);
    // The third missed that, and must not bring it back.
    valley.meet(2..4, 4 * HOUR);
    let disk = valley.handsets[3].1.clone();
    valley.handsets[3].0 = valley.start(3, &disk);
    assert_eq!([2, 3].map(|it| valley.shown(it, Topic::Offers)), [["c", "d", "e"]; 2]);
    assert!(["f", "g"].iter().all(|it| valley.post(1, Kind::Want, 30, it).is_ok()));
}

#[test]
fn only_the_steward_removes_anothers_line_and_never_one_that_was_posted_since() {
    let mut valley = Valley::new();
    let [first, second] = ["Moonshine", "Eggs"].map(|it| valley.post(1, Kind::Offer, 30, it).unwrap().id());
    valley.meet(0..3, 2 * HOUR);
    for (kind, key) in [
        (Kind::Removed, valley.key(2)),
        (Kind::Withdrawn, valley.key(2)),
        (Kind::Withdrawn, valley.steward()),
    ] {
        assert_eq!(valley.with(2, |it, turn| it.take_down(turn, first, kind, &key)), Err(PostError::Barred));
    }
    let steward = valley.steward();
    valley.post(1, Kind::Offer, 30, "Eggs").unwrap();
    for id in [first, second] {
        valley.with(0, |it, turn| it.take_down(turn, id, Kind::Removed, &steward)).unwrap();
    }
    valley.meet(0..3, 4 * HOUR);
    assert_eq!([0, 1, 2].map(|it| valley.shown(it, Topic::Offers)), [["Eggs"]; 3]);

    let freeze =
        Amendment::sign(Change::Freeze { member: MemberId(1), is_frozen: true }, &steward, &valley.charter);
    valley.charter = valley.charter.amended(&freeze, &Pairings).unwrap();
    assert!(valley.shown(2, Topic::Offers).is_empty());
    assert_eq!(valley.post(1, Kind::Offer, 30, "More"), Err(PostError::Barred));
}

#[test]
fn no_altered_frame_is_taken_for_a_line() {
    let mut valley = Valley::new();
    let line = valley.post(1, Kind::Offer, 30, "Eggs, 2.50 a dozen").unwrap();
    let frame = valley.with(1, Bulletin::handle_timeout).unwrap();
    for bit in 0..8 * frame.len() {
        let mut altered = frame.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        valley.with(2, |it, turn| it.handle_frame(turn, &altered));
        assert!(
            valley.handsets[2]
                .0
                .lines(Topic::Offers, valley.now, &valley.charter)
                .iter()
                .all(|&it| *it == line)
        );
        valley.handsets[2].0 = valley.start(2, &Disk::new());
    }
}

#[test]
fn talk_stays_in_its_village_in_its_writers_order_for_a_week() {
    let mut valley = Valley::new();
    let said = Vec::from_iter((0..35).map(|it| format!("Line {it}")));
    said.iter().for_each(|body| drop(valley.post(1, Kind::Talk, 7, body).unwrap()));
    valley.meet(0..40, 6 * HOUR);
    let (near, far): (Vec<_>, Vec<_>) = (0..40).partition(|&it| valley.village(it) == valley.village(1));
    assert!(near.len() > 1 && near.iter().all(|&it| valley.shown(it, Topic::Village) == said[3..]));
    assert!(!far.is_empty() && far.iter().all(|&it| valley.handsets[it].1.is_empty()));
    valley.now += 7 * DAY;
    assert!(valley.shown(1, Topic::Village).is_empty());
}

#[test]
fn nothing_is_said_in_a_rush_and_only_a_members_own_line_while_a_market_is_on_elsewhere() {
    let mut valley = Valley::new();
    valley.post(1, Kind::Offer, 30, "Eggs").unwrap();
    for (air, frames) in [(Air::Taken, 0), (Air::Busy, 1)] {
        valley.air = air;
        valley.meet(0..10, 2 * HOUR);
        assert_eq!(valley.frames, frames);
    }
    valley.air = Air::Crowd;
    valley.meet(0..40, HOUR);
    assert!((0..40).all(|it| valley.shown(it, Topic::Offers) == ["Eggs"]));
    assert!(valley.frames < 3600 / 7, "{}", valley.frames);
}

#[test]
fn a_false_date_posts_nothing_and_costs_no_offer_its_slot() {
    let mut valley = Valley::new();
    let bodies = ["a", "b", "c", "d", "e"];
    bodies.iter().for_each(|it| drop(valley.post(1, Kind::Offer, 30, it).unwrap()));
    let key = valley.key(1);
    for date in [valley.now + 75 * DAY, valley.now - DAY] {
        let posted = valley.with(1, |it, turn| {
            turn.date = Some(date);
            it.post(turn, (MemberId::at(1), &key), Kind::Offer, 30, "f".into())
        });
        assert_eq!(posted, Err(PostError::DatesDiffer));
        assert_eq!(valley.shown(1, Topic::Offers), bodies);
    }
}
