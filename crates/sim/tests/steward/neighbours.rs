//! The bulletin and urgent calls, over the simulated radio.

use harrow_node::bulletin::{Kind, Topic};
use harrow_node::calls::Progress;

use super::*;

fn handsets(scenario: &Scenario) -> impl Iterator<Item = NodeId> {
    scenario.node_ids().filter(|&it| !scenario.is_relay(it))
}

#[test]
fn an_offer_reaches_its_authors_neighbours() {
    let scenario = scenario([(5 * HOUR, Verb::Audit)]);
    let mut simulation = play(&scenario, &[], HOUR);
    for node in handsets(&scenario) {
        simulation.press(node, |it, now| it.open_bulletin(now, &Disk::new()).unwrap());
    }
    let home = |it| scenario.charter.handset(scenario.charter.member(it).handset).home;
    let members = || (0..12).map(MemberId);
    for member in members() {
        let post = |it: &mut Handset, now| {
            drop(it.post_line(now, member, (Kind::Offer, 30), "Eggs".into()).unwrap())
        };
        simulation.press(scenario.handset_of(member), post);
    }
    play_on(&mut simulation, 4 * HOUR);
    let pairs = Vec::from_iter(members().flat_map(|one| members().map(move |other| (one, other))));
    let neighbours = Vec::from_iter(pairs.into_iter().filter(|&(one, other)| home(one) == home(other)));
    assert!(neighbours.iter().any(|&(one, other)| scenario.handset_of(one) != scenario.handset_of(other)));
    for (author, reader) in neighbours {
        let node = scenario.handset_of(reader);
        let lines = simulation.handset(node).unwrap().lines(Topic::Offers, simulation.clock(node)).unwrap();
        assert!(lines.iter().any(|it| it.slot.author == author), "{reader:?} lacks the offer of {author:?}");
    }
}

#[test]
fn a_call_reaches_the_furthest_warden_in_a_minute_and_so_does_their_answer() {
    let scenario = scenario([(5 * HOUR, Verb::Audit)]);
    let home = |it| scenario.charter.handset(scenario.charter.member(it).handset).home;
    let km = |&it: &MemberId| scenario.charter.survey.km(home(BEN), home(it));
    let warden = (0..12).map(MemberId).max_by(|one, other| km(one).total_cmp(&km(other))).unwrap();
    let mut simulation = play(&scenario, &[], HOUR);
    let progress = |it: &Simulation<()>| {
        it.handset(scenario.handset_of(BEN)).unwrap().calls().of(BEN)[0].wardens[&warden]
    };
    simulation.press(scenario.handset_of(BEN), |it, now| {
        it.set_wardens(now, BEN, [warden].into()).and(it.call_wardens(now, BEN, 1, "Fire".into())).unwrap()
    });
    let began_s = simulation.now().as_secs();
    play_on(&mut simulation, began_s + 60);
    assert_eq!(progress(&simulation), Progress::Stored);
    simulation.press(scenario.handset_of(warden), |it, now| {
        it.answer_call(now, warden, (BEN, it.calls().of(warden)[0].id)).unwrap()
    });
    play_on(&mut simulation, began_s + 120);
    assert_eq!(progress(&simulation), Progress::Answered);
}
