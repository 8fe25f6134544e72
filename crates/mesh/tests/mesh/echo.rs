//! Relay 1 hears a hamlet on a ridge only faintly, and the ridge reaches relays 4 and 5 at SF10. Its crowd can
//! spare relays 2 and 3 their hops.

use std::ops::Range;

use harrow_base::radio::{Band, Heard};
use harrow_base::{Duration, Start};
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::{HandsetId, Link, Site, SiteId, Survey};
use harrow_mesh::Role;

use crate::valley::*;

const RIDGE: SiteId = SiteId(12);
const PAYMENTS: u16 = 200;

struct Ridge {
    residents: usize,
    forwards: bool,
    band: Band,
}

const CROWDED: Ridge = Ridge { residents: 24, forwards: true, band: BAND };

impl Ridge {
    fn crowd(&self) -> Range<usize> {
        RELAYS..RELAYS + self.residents
    }

    fn valley(&self) -> Valley {
        self.valley_in(survey())
    }

    fn valley_in(&self, survey: Survey) -> Valley {
        self.misjudged(survey, |survey| survey, |truth| truth)
    }

    fn misjudged(
        &self,
        mut survey: Survey,
        belief: fn(Survey) -> Survey,
        truth: fn(Survey) -> Survey,
    ) -> Valley {
        let link = |to, snr_db| Link { to: SiteId(to), snr_db, loss: 0.06 };
        let links = vec![
            link(1, -8.0),
            link(2, 6.0),
            link(3, 0.0),
            link(4, -10.0),
            link(5, -13.0),
            link(RIDGE.0, 16.0),
        ];
        for back in &links[..5] {
            survey.sites[back.to.index()].links.to_mut().push(Link { to: RIDGE, ..*back });
        }
        survey.sites.iter_mut().for_each(|site| site.is_market = false);
        survey.sites.push(Site { name: "ridge".into(), links: links.into(), ..survey.site(WEST).clone() });
        let mut valley = Valley::with_links(
            atlas_of(self.band, belief(survey.clone()), &vec![RIDGE; self.residents]),
            &truth(survey),
            1,
        );
        for node in self.crowd() {
            valley.switch_off(node);
            let id = HandsetId::at(node - RELAYS);
            valley.start(
                node,
                Role::Handset { id, secret: secret(node), forwards: self.forwards },
                Start::Founding,
            );
        }
        valley
    }
}

/// Sends payments from relay 1 to relay 6 and answers back, for over an hour. How many of them did not arrive.
fn trade(valley: &mut Valley) -> usize {
    let bytes = |number: u16| number.to_le_bytes().repeat(30);
    let ends = |number: u16| if number.is_multiple_of(4) { (6, 1) } else { (1, 6) };
    for number in 0..PAYMENTS {
        valley.send(ends(number).0, address(ends(number).1), Payment, &bytes(number));
        valley.run(20);
    }
    valley.run(600);
    (0..PAYMENTS).filter(|&number| !valley.has(ends(number).1, &bytes(number))).count()
}

#[test]
fn a_crowd_spares_the_relays_a_quarter_of_their_airtime() {
    let (mut helped, mut alone) = (CROWDED.valley(), Ridge { forwards: false, ..CROWDED }.valley());
    assert!(trade(&mut helped) <= 2);
    assert_eq!(trade(&mut alone), 0);
    assert!(helped.airtime(0..RELAYS) < alone.airtime(0..RELAYS).mul_f32(0.75));
}

#[test]
fn a_night_of_soundings_keeps_payments_off_uplinks_that_the_survey_made_up() {
    let without_uplinks = |truth| with_link(with_link(truth, 4, RIDGE.0, None), 5, RIDGE.0, None);
    let too_hopeful = |survey| with_link(with_link(survey, 4, RIDGE.0, Some(-4.0)), 5, RIDGE.0, Some(-4.0));
    let [at_once, next_day] = [0, 8].map(|hours| {
        let mut valley = CROWDED.misjudged(survey(), too_hopeful, without_uplinks);
        valley.run(3600 * hours);
        trade(&mut valley)
    });
    assert!(at_once > 10 && next_day <= 2, "{at_once} were lost at once, and {next_day} after a night");
}

#[test]
fn uplinks_that_the_survey_lacks_are_found_and_used() {
    let without_uplinks = |survey| with_link(with_link(survey, 4, RIDGE.0, None), 5, RIDGE.0, None);
    let [unaware, measured] = [without_uplinks, |truth| truth].map(|truth| {
        let mut valley = CROWDED.misjudged(survey(), without_uplinks, truth);
        valley.run(8 * 3600);
        assert!(trade(&mut valley) <= 2);
        valley.airtime(0..RELAYS)
    });
    assert!(measured < unaware.mul_f32(0.9), "{measured:?} against {unaware:?}");
}

#[test]
fn one_resident_echoes_a_frame_however_many_heard_it() {
    let mut valley = CROWDED.valley();
    trade(&mut valley);
    let copies: Vec<_> = valley.frames.iter().filter(|(_, node, _)| CROWDED.crowd().contains(node)).collect();
    let is_repeat = |(place, (_, _, copy)): (usize, &&(_, _, harrow_base::radio::Frame))| {
        copies[..place].iter().any(|(_, _, earlier)| earlier.bytes == copy.bytes)
    };
    assert!(copies.len() > 100);
    assert!(copies.iter().enumerate().filter(|&it| is_repeat(it)).count() < copies.len() / 20);
}

#[test]
fn a_crowd_that_will_not_echo_is_soon_not_asked() {
    let (mut unwilling, mut nobody) =
        (Ridge { forwards: false, ..CROWDED }.valley(), Ridge { residents: 1, ..CROWDED }.valley());
    nobody.switch_off(RELAYS);
    assert_eq!((trade(&mut unwilling), trade(&mut nobody)), (0, 0));
    assert_eq!(unwilling.airtime(CROWDED.crowd()), Duration::ZERO);
    assert!(unwilling.airtime(0..RELAYS) < nobody.airtime(0..RELAYS).mul_f32(1.2));
}

#[test]
fn payments_still_arrive_with_three_residents_or_one_channel_or_rain() {
    assert!(trade(&mut Ridge { residents: 3, ..CROWDED }.valley()) <= 2);
    assert_eq!(trade(&mut Ridge { band: Band { channels: 1, ..BAND }, ..CROWDED }.valley()), 0);
    let mut wet = CROWDED.valley();
    wet.medium.fade(3.0);
    assert!(trade(&mut wet) <= 4);
}

#[test]
fn an_echo_is_not_taken_for_an_ack_for_long_after_its_takers_are_cut_off() {
    let mut valley = CROWDED.valley();
    trade(&mut valley);
    valley.medium.cut(&[3, 4, 5, 6, 7].map(SiteId));
    valley.run(300);
    valley.send(2, address(6), Payment, b"kept for later");
    valley.run(30);
    valley.medium.cut(&[]);
    valley.run(560);
    let is_handed_back = valley.events.iter().any(|(_, _, event)| {
        matches!(event, harrow_mesh::Event::Stranded { parcel, .. } if parcel.bytes == b"kept for later")
    });
    assert!(valley.has(6, b"kept for later") || is_handed_back);
}

#[test]
fn a_resident_gives_under_three_thousandths_of_a_day() {
    let few = Ridge { residents: 6, ..CROWDED };
    let mut valley = few.valley();
    for number in 0..86_400u32 / 30 {
        let (from, to) = if number.is_multiple_of(4) { (6, 1) } else { (2, 6) };
        valley.send(from, address(to), Payment, &number.to_le_bytes().repeat(30));
        valley.run(30);
    }
    let most = few.crowd().map(|node| valley.airtime(node..node + 1)).max().unwrap();
    assert!((Duration::from_secs(200)..Duration::from_secs(86_400 * 3 / 1000)).contains(&most), "{most:?}");
}

#[test]
fn a_recording_is_not_echoed_again() {
    let mut valley = CROWDED.valley();
    trade(&mut valley);
    let echoed_frame = |number| {
        let before = valley.frames.len();
        valley.send(1, address(6), Payment, &[number; 60]);
        valley.run(15);
        let frames = &valley.frames[before..];
        let was_echoed = |bytes: &[u8]| frames.iter().any(|it| it.1 != 1 && it.2.bytes.starts_with(bytes));
        frames.iter().find(|it| it.1 == 1 && was_echoed(&it.2.bytes)).cloned()
    };
    let (_, _, recording) = (0..20).find_map(echoed_frame).expect("some payments are echoed");
    let heard = Heard { bytes: &recording.bytes, tuning: recording.tuning, snr_db: -6.0 };
    let mut given = Vec::new();
    for _ in 0..3 {
        for node in CROWDED.crowd() {
            valley.with(node, |mesh, now| mesh.handle_frame(now, heard));
        }
        valley.run(10);
        given.push(valley.airtime(CROWDED.crowd()));
    }
    assert_eq!(given[0], given[2]);
}

/// Relay 2 has hours of texts for relay 3, and only a faint link to it.
#[test]
fn a_crowd_helps_a_backlogged_relay_over_a_faint_link() {
    let text = |number: u16| number.to_le_bytes().repeat(15);
    let [helped, alone] = [true, false].map(|forwards| {
        let cut = [(1, 3, None), (2, 4, None), (2, 3, Some(-7.5))];
        let survey = cut.into_iter().fold(survey(), |it, (one, other, db)| with_link(it, one, other, db));
        let mut valley = Ridge { forwards, ..CROWDED }.valley_in(survey);
        (0..1800).for_each(|number| valley.send(2, address(3), Text, &text(number)));
        valley.run(3 * 3600);
        let count = |valley: &Valley| (0..1800).filter(|&number| valley.has(3, &text(number))).count();
        let early = count(&valley);
        valley.run(9 * 3600);
        assert!(count(&valley) >= 1790, "{} arrived in the end", count(&valley));
        early
    });
    assert!(helped > alone * 4 / 3, "{helped} in three hours, and {alone} with no help");
}
