//! Confirms the model's pass by a run. The model leaves out restarts, retries and collisions, and each can jam a valley.

use harrow_scenario::Scenario;
use harrow_scenario::verdict::{Outlook, Verdict};

/// The outlook that `harrow sim` would give.
#[cfg(feature = "simulator")]
pub fn verdict(scenario: &Scenario) -> Verdict {
    use harrow_base::{Duration, Time};
    use harrow_scenario::Figures;
    use harrow_sim::{Run, Simulation};

    /// A run that has met its aims so long after its last event need not be played on until the nodes are at rest.
    const AFTERMATH: Duration = Duration::from_secs(600);

    let judge = |run: Run| Verdict::of_run(scenario, &Figures::of(scenario, &run.record));
    let early_end = scenario.events.last().map_or(Time::ZERO, |event| event.at) + AFTERMATH;
    let mut simulation = Simulation::new(scenario, Default::default(), ());
    while simulation.now() < early_end && simulation.advance() {}
    let early = judge(simulation.take_stock());
    if early.outlook == Outlook::Copes { early } else { judge(simulation.finish()) }
}

#[cfg(not(feature = "simulator"))]
pub fn verdict(_: &Scenario) -> Verdict {
    Verdict {
        outlook: Outlook::Tight,
        headline: "This plan may work, but has not been simulated.",
        reasons: vec!["The program for relays and handsets has no simulator. Use the full one.".into()],
    }
}
