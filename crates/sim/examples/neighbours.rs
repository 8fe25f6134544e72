//! What the bulletin and urgent calls cost a market, and what they deliver: `neighbours SCENARIO SEED OFFERS CALLS END_H`.
//!
//! At 05:00 so many members each post an offer. From 08:00 to 14:00 so many others each call two wardens, one of their own
//! village and one from anywhere, who answer within a minute of having it. The day is played until `END_H`.

use std::collections::BTreeMap;
use std::error::Error;

use harrow_base::disk::Disk;
use harrow_base::{Dice, Time};
use harrow_charter::MemberId;
use harrow_node::bulletin::{Kind, Topic};
use harrow_scenario::{Figures, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};

const POSTING_S: u64 = 5 * 3600;
const CALLING_S: std::ops::Range<u64> = 8 * 3600..14 * 3600;
const OFFER: &str = "Seasoned ash logs, 40 a trailer, and I can bring them on Saturdays";
const CALL: &str = "I have fallen in the top field and cannot get up";

fn spread(mut all: Vec<u64>) -> String {
    all.sort_unstable();
    let [p10, p50, p90, max] =
        [10, 50, 90, 100].map(|it| all.get(all.len().saturating_sub(1) * it / 100).unwrap_or(&0));
    format!("p10 {p10}, p50 {p50}, p90 {p90}, most {max}, of {}", all.len())
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, seed, offers, calls, end_h] = &Vec::from_iter(std::env::args())[..] else {
        return Err(
            "give a scenario's folder, a seed, how many offers and calls, and the hour at which to stop"
                .into(),
        );
    };
    let mut scenario = Scenario::load(folder.as_ref(), Some(seed.parse()?))?;
    let (offers, calls, end) =
        (offers.parse()?, calls.parse::<u64>()?, Time::from_secs(3600 * end_h.parse::<u64>()?));
    scenario.events.retain(|event| event.at < end);
    scenario.end = end;
    let (charter, mut dice) = (&scenario.charter, Dice::seed_from_u64(seed.parse()?));
    let mut members = Vec::from_iter(charter.accounts().map(|it| it.0));
    members.shuffle(&mut dice);
    let village = |it| &charter.survey.site(charter.handset(charter.member(it).handset).home).village;
    let handsets = || scenario.node_ids().filter(|&it| !scenario.is_relay(it));

    let mut simulation = Simulation::new(&scenario, Mischief::none_with_marks(&scenario), ());
    while simulation.now() < Time::from_secs(POSTING_S) && simulation.advance() {}
    for node in handsets().filter(|_| offers > 0) {
        simulation.press(node, |it, now| it.open_bulletin(now, &Disk::new()).expect("it is empty"));
    }
    for &member in members.iter().take(offers) {
        let post = |it: &mut harrow_node::Handset, now| {
            drop(it.post_line(now, member, (Kind::Offer, 30), OFFER.into()))
        };
        simulation.press(scenario.handset_of(member), post);
    }
    let (mut made, mut unheard, mut waits_s) = (0, BTreeMap::<_, Time>::new(), [Vec::new(), Vec::new()]);
    while simulation.advance() {
        let now = simulation.now();
        if made < calls && now.as_secs() >= CALLING_S.start + made * (CALLING_S.end - CALLING_S.start) / calls
        {
            let caller = members[members.len() - 1 - made as usize];
            let others = |is_near| {
                let is_fit = |&it: &MemberId| {
                    (village(it) == village(caller)) == is_near
                        && scenario.handset_of(it) != scenario.handset_of(caller)
                };
                Vec::from_iter(members.iter().copied().filter(is_fit))
            };
            let wardens =
                Vec::from_iter([true, false].iter().filter_map(|&it| others(it).choose(&mut dice).copied()));
            unheard.extend(wardens.iter().map(|&it| ((caller, it), now)));
            simulation.press(scenario.handset_of(caller), |it, now| {
                it.set_wardens(now, caller, wardens)
                    .and(it.call_wardens(now, caller, 1, CALL.into()))
                    .expect("it is the first")
            });
            made += 1;
        }
        unheard.retain(|&(caller, warden), &mut made_at| {
            let node = scenario.handset_of(warden);
            let waiting = simulation.handset(node).into_iter().flat_map(|it| it.calls().waiting_for(warden));
            let Some((arrived_at, id)) =
                waiting.filter(|it| it.caller == caller).map(|it| (it.at, it.id)).last()
            else {
                return true;
            };
            let wait = now.since(made_at).saturating_sub(simulation.clock(node).since(arrived_at));
            waits_s[usize::from(village(caller) == village(warden))].push(wait.as_secs());
            simulation.press(node, |it, now| drop(it.answer_call(now, warden, (caller, id))));
            false
        });
    }

    let held =
        |node| Some(simulation.handset(node)?.lines(Topic::Offers, simulation.clock(node))?.len() as u64);
    println!("Offers on a handset: {}", spread(handsets().filter_map(held).collect()));
    let [far, near] = waits_s.map(spread);
    let is_unheard = |caller| unheard.keys().filter(|it| it.0 == caller).count() == 2;
    let lost = members.iter().filter(|&&it| is_unheard(it)).count();
    println!(
        "Seconds to a warden of the village: {near}. To another: {far}. Calls that reached neither: {lost}"
    );
    let run = simulation.take_stock();
    println!("{}", Figures::of(&scenario, &run.record));
    let [handsets_s, relays_s] = [false, true].map(|is_relay| {
        let frames = run.record.frames.iter().filter(|it| scenario.is_relay(it.node) == is_relay);
        frames.map(|it| it.airtime(&charter.band).as_secs_f64()).sum::<f64>()
    });
    println!("Relays sent for {relays_s:.0} s, and handsets for {handsets_s:.0} s");
    Ok(())
}
