//! Links are measured, and the survey is only the first guess.

use harrow_charter::{Link, RelayId, SiteId, Survey};
use harrow_network::wire::Advertisement;

use crate::Class;
use crate::terrain::{self, BAND, EAST, MARKET, RELAYS, WEST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds, numbered};

const SENDER: usize = resident(WEST, 0);
const READER: usize = resident(EAST, 0);

/// Plays a story where the true links are the survey's with a change.
fn with_true_links(count: u64, change: impl Fn(&mut Survey), story: impl Fn(&mut Valley)) {
    for seed in 0..count {
        println!("seed {seed}");
        let mut true_links = terrain::survey(seed);
        change(&mut true_links);
        story(&mut Valley::with_links(seed, BAND, &true_links));
    }
}

fn set_link(survey: &mut Survey, one: usize, other: usize, snr_db: f32) {
    for (from, to) in [(one, SiteId::at(other)), (other, SiteId::at(one))] {
        let links = &mut survey.sites[from].links;
        links.retain(|link| link.to != to);
        links.insert(links.partition_point(|link| link.to < to), Link { to, snr_db, loss: 0.06 });
    }
}

/// Sends twenty parcels across the valley, and says how many are still on their way ten minutes after the last.
fn late_of_twenty(valley: &mut Valley) -> usize {
    let first = valley.transmissions.len();
    for number in first..first + 20 {
        valley.send(SENDER, address(READER), Class::Standard, &numbered(number, 40));
        valley.run(MINUTE);
    }
    valley.run(10 * MINUTE);
    (first..first + 20).filter(|&number| !valley.recipients(&numbered(number, 40)).contains(&READER)).count()
}

/// What a relay last said of its own links.
fn advertised(valley: &Valley, relay: usize) -> &[(SiteId, i8)] {
    let reports = valley.transmissions.iter().filter(|it| it.node == relay).flat_map(|it| &it.frame.report);
    let own = |it: &&Advertisement| it.relay == SiteId::at(relay);
    reports.flat_map(|report| &report.advertisements).rfind(own).map_or(&[], |it| &it.offsets_db)
}

#[test]
fn a_true_survey_leaves_next_to_nothing_to_advertise() {
    for_seeds(5, |valley| {
        valley.run(6 * HOUR);
        assert!((0..RELAYS).map(|relay| advertised(valley, relay).len()).sum::<usize>() <= RELAYS / 2);
    });
}

#[test]
fn routes_follow_a_fade_that_lasts_and_its_end() {
    for_seeds(5, |valley| {
        valley.run(2 * HOUR);
        valley.medium.fade(8.0);
        valley.run(6 * HOUR);
        assert!(advertised(valley, 5).iter().any(|&(_, offset_db)| offset_db <= -5));
        assert_eq!(late_of_twenty(valley), 0);
        valley.medium.fade(0.0);
        valley.run(12 * HOUR);
        let is_mended = |&(_, offset_db): &(SiteId, i8)| offset_db > -5;
        assert!(advertised(valley, 5).iter().filter(|it| it.0.index() < RELAYS).all(is_mended));
        // A silent crowd gives no evidence, and the old has to be forgotten.
        valley.run(12 * HOUR);
        assert!(advertised(valley, 5).iter().all(is_mended));
    });
}

#[test]
fn a_link_that_only_the_survey_has_is_given_up_and_its_far_end_is_not_taken_for_dead() {
    let lose = |survey: &mut Survey| {
        [(4, 6), (5, 6), (5, 7)].into_iter().for_each(|(a, b)| set_link(survey, a, b, -30.0))
    };
    with_true_links(5, lose, |valley| {
        valley.run(4 * HOUR);
        assert!(!valley.with(5, |network, now| network.seems_down(now, RelayId::at(6))));
        assert!(advertised(valley, 5).iter().any(|&(site, offset_db)| site == SiteId(6) && offset_db < -8));
        assert_eq!(late_of_twenty(valley), 0);
    });
}

#[test]
fn a_link_that_the_survey_lacks_bridges_relays_that_are_gone_for_good() {
    with_true_links(
        5,
        |survey| set_link(survey, 2, 9, 2.0),
        |valley| {
            (4..8).for_each(|relay| valley.switch_off(relay));
            valley.run(6 * HOUR);
            assert!(valley.with(2, |network, now| network.seems_down(now, RelayId::at(4))));
            assert_eq!(late_of_twenty(valley), 0);
        },
    );
}

#[test]
fn a_handset_that_is_wrong_about_its_place_opens_no_wormhole() {
    for_seeds(3, |valley| {
        for _ in 0..60 {
            valley.inject(11, MARKET, Vec::new(), Vec::new());
            valley.run(MINUTE);
        }
        assert!(advertised(valley, 11).iter().all(|&(site, _)| site != MARKET));
    });
}
