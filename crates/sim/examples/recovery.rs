//! How long a restarted or blank handset takes to pay, and to have a checked balance: `recovery SCENARIO [WAIT_S]`.
//!
//! From 08:00 to 20:00 one handset is switched off every 20 minutes, and comes back a minute later: every third one blank.
//! Its member pays a neighbour at once, or after `WAIT_S`, and the payment is timed from then. A handset that has just started has
//! no airtime in hand.

use std::collections::BTreeMap;
use std::error::Error;

use harrow_base::Time;
use harrow_node::Handset;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::{Draft, NodeId, Part, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Happening, Simulation, Watcher};

const FIRST_S: u64 = 8 * 3600;
const GAP_S: u64 = 1200;
const STARTS: usize = 36;
const END: Time = Time::from_secs(24 * 3600);

struct Start {
    at: Time,
    is_blank: bool,
    /// Until the payment is completed, and until the balance is checked.
    waits_s: [Option<u64>; 2],
}

struct Starts<'a>(&'a Scenario, BTreeMap<NodeId, Start>);

impl Watcher for Starts<'_> {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}

    fn inspect(&mut self, now: Time, node: NodeId, handset: &Handset, _: Time) {
        let (Some(start), Part::Handset(id)) = (self.1.get_mut(&node), self.0.node(node).part) else {
            return;
        };
        let has_paid =
            handset.payments().iter().any(|it| it.purchase.amount.hundredths() == 1 && it.outcome.is_some());
        let is_checked = handset.is_balance_checked(self.0.charter.handset(id).members[0]);
        for (wait, is_over) in start.waits_s.iter_mut().zip([has_paid, is_checked]) {
            *wait = wait.or((is_over && now > start.at).then(|| now.since(start.at).as_secs()));
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut draft =
        Draft::read(std::env::args().nth(1).ok_or("usage: recovery SCENARIO [WAIT_S]")?.as_ref())?;
    let pays_after_s: u64 = std::env::args().nth(2).map_or(Ok(1), |it| it.parse())?;
    let (plain, mut starts) = (Scenario::found(&draft)?, BTreeMap::new());
    for (n, row) in
        draft.handsets.iter().rev().step_by(draft.handsets.len() / STARTS).take(STARTS).enumerate()
    {
        let place =
            draft.members.iter().position(|it| it.handset == row.handset).ok_or("an empty household")?;
        let (payer, payee) = (draft.members[place].member.clone(), draft.members[place - 1].member.clone());
        let (at_s, is_blank, node) = (FIRST_S + GAP_S * n as u64, n % 3 == 0, || row.handset.clone());
        let start = Start { at: Time::from_secs(at_s), is_blank, waits_s: [None; 2] };
        starts.insert(plain.handset_of(plain.charter.named(&payer).ok_or("an unknown member")?), start);
        let (stop, start) = match is_blank {
            true => (Verb::Destroy { node: node() }, Verb::Recover { handset: node() }),
            false => (Verb::Off { node: node() }, Verb::On { node: node() }),
        };
        let pay = Verb::Pay { id: format!("after-start-{n}"), payer, payee, amount: 1, handset: None };
        let lines = [(at_s - 60, stop), (at_s, start), (at_s + pays_after_s, pay)];
        draft.events.extend(lines.map(|(t, verb)| Line { t: t as f64, verb }));
    }
    draft.sort_events();
    let scenario = Scenario::found(&draft)?;
    let mut simulation = Simulation::new(&scenario, Mischief::default(), Starts(&scenario, starts));
    while simulation.now() < END && simulation.advance() {}

    for (kind, is_blank) in [("restarted", false), ("blank", true)] {
        for (column, (until, from_s)) in [("paid", pays_after_s), ("checked", 0)].into_iter().enumerate() {
            let starts = simulation.watcher().1.values().filter(|it| it.is_blank == is_blank);
            let mut waits_s =
                Vec::from_iter(starts.clone().filter_map(|it| Some(it.waits_s[column]? - from_s)));
            waits_s.sort_unstable();
            println!(
                "{kind}, seconds until {until}: {waits_s:?}, and {} not by midnight",
                starts.count() - waits_s.len()
            );
        }
    }
    Ok(())
}
