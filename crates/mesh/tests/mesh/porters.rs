//! A hamlet on a ridge hears relays 1 and 2 well, and reaches relay 3 at a high spreading factor. Its
//! handsets can spare relay 2 a hop.

use std::ops::Range;

use harrow_base::radio::Purpose;
use harrow_base::{Duration, Start};
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::{HandsetId, Link, Site, SiteId};
use harrow_mesh::Role;

use crate::valley::*;

const RIDGE: SiteId = SiteId(12);
const RESIDENTS: Range<usize> = RELAYS..RELAYS + 12;

fn ridge(forwards: bool) -> Valley {
    let mut survey = survey();
    let link = |to, snr_db| Link { to: SiteId(to), snr_db, loss: 0.06 };
    let links = vec![link(1, 14.0), link(2, 6.0), link(3, -8.0), link(RIDGE.0, 16.0)];
    for back in &links[..3] {
        survey.sites[back.to.index()].links.push(Link { to: RIDGE, ..*back });
    }
    survey.sites[1].links.retain(|link| link.to != SiteId(3));
    survey.sites.push(Site { name: "ridge".into(), links, ..survey.site(WEST).clone() });
    let mut valley = Valley::of(atlas_of(BAND, survey, &[RIDGE; RESIDENTS.end - RELAYS]), 1);
    for node in RESIDENTS {
        valley.switch_off(node);
        let role = Role::Handset { id: HandsetId::at(node - RELAYS), secret: secret(node), forwards };
        valley.start(node, role, Start::Founding);
    }
    valley
}

/// Sends texts past the ridge, `gap_s` apart, with a little trade nearby. How many did not arrive.
fn gossip(valley: &mut Valley, count: u16, gap_s: u64) -> usize {
    let text = |number: u16| number.to_le_bytes().repeat(12);
    for number in 0..count {
        valley.send(1, address(3), Text, &text(number));
        if number % 2 == 0 {
            valley.send(0, address(1), Payment, &number.to_le_bytes());
        }
        valley.run(gap_s);
    }
    valley.run(1800);
    (0..count).filter(|&number| !valley.has(3, &text(number))).count()
}

fn text_bytes(valley: &Valley, relay: usize) -> usize {
    let purposes =
        valley.frames.iter().filter(|(_, node, _)| *node == relay).flat_map(|(_, _, frame)| &frame.purposes);
    purposes.filter(|(purpose, _)| *purpose == Purpose::Texts).map(|&(_, bytes)| usize::from(bytes)).sum()
}

#[test]
fn porters_carry_most_texts_past_a_busy_relay_and_lose_none() {
    let (mut with, mut without) = (ridge(true), ridge(false));
    assert_eq!((gossip(&mut with, 900, 12), gossip(&mut without, 900, 12)), (0, 0));
    let (with, without) = (text_bytes(&with, 2), text_bytes(&without, 2));
    assert!(2 * with < without, "{with} of {without}");
}

#[test]
fn a_handset_whose_owner_says_no_never_sends_for_others() {
    let mut valley = ridge(false);
    gossip(&mut valley, 900, 12);
    assert_eq!(valley.airtime(RESIDENTS), Duration::ZERO);
}

#[test]
fn nobody_is_troubled_while_the_relays_are_idle() {
    let mut valley = ridge(true);
    gossip(&mut valley, 30, 300);
    assert_eq!(valley.airtime(RESIDENTS), Duration::ZERO);
}

#[test]
fn a_lone_porter_on_a_busy_way_gives_under_three_thousandths_of_its_day() {
    let mut valley = ridge(true);
    for node in RESIDENTS.skip(1) {
        valley.switch_off(node);
    }
    gossip(&mut valley, 8460, 10);
    let frames = valley.frames.iter().filter(|(_, node, _)| *node == RESIDENTS.start);
    let sent: Duration = frames.map(|(_, _, frame)| frame.tuning.sf.time_on_air(frame.bytes.len())).sum();
    assert!((Duration::from_secs(100)..Duration::from_secs(259)).contains(&sent), "{sent:?}");
}
