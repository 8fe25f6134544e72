//! Holds the planner's verdict against runs: `verdicts SCENARIO...`. Run it after a change to the transport.
//!
//! Each scenario's trade is thinned until the plan only just passes, and is then played with other seeds. It fails if any of them jams.

use std::error::Error;

use harrow_plan::Plan;
use harrow_scenario::verdict::{Outlook, Verdict};
use harrow_scenario::{Draft, Figures, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;

/// The share of payments and texts that each step keeps.
const KEPT: f64 = 0.85;
const OTHER_SEEDS: usize = 2;

fn main() -> Result<(), Box<dyn Error>> {
    let mut jammed = 0;
    for folder in std::env::args().skip(1) {
        let mut draft = Draft::read(folder.as_ref())?;
        while Plan::estimate(&draft)?.verdict.outlook != Outlook::Copes {
            draft.scale(KEPT, KEPT);
        }
        let verdict = Plan::make(&draft)?.verdict;
        if verdict.outlook != Outlook::Copes {
            println!("{folder}: only the model passes it. {verdict}");
            continue;
        }
        for _ in 0..OTHER_SEEDS {
            draft.settings.seed += 1;
            let scenario = Scenario::found(&draft)?;
            let run = Simulation::new(&scenario, Mischief::default(), ()).finish();
            let figures = Figures::of(&scenario, &run.record);
            let (outlook, waits) = (Verdict::of_run(&scenario, &figures).outlook, &figures.payments);
            let (count, [p50, p99]) = (waits.count(), [50, 99].map(|percent| waits.percentile(percent)));
            println!("{folder}: {outlook:?} with {count} payments, p50 {p50:.0} s, p99 {p99:.0} s");
            jammed += usize::from(outlook == Outlook::Overloaded);
        }
    }
    if jammed == 0 { Ok(()) } else { Err(format!("{jammed} plans were passed, and jammed").into()) }
}
