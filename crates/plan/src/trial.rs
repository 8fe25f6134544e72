//! Confirms the model's pass by a run. The model leaves out restarts, retries and collisions, and each can jam a valley.

use harrow_scenario::Scenario;
use harrow_scenario::figures::Waits;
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

/// The payments' waits, in a run that is stopped soon after the last is keyed in. A day that has jammed would take hours more.
#[cfg(feature = "simulator")]
pub fn payments(scenario: &Scenario) -> Option<Waits> {
    use harrow_node::Request;
    use harrow_scenario::{Action, Figures};

    /// Longer than any aim.
    const AFTERMATH: harrow_base::Duration = harrow_base::Duration::from_secs(1800);

    let last =
        scenario.events.iter().rfind(|it| matches!(it.action, Action::Request(_, Request::Pay(..))))?;
    let mut simulation = harrow_sim::Simulation::new(scenario, Default::default(), ());
    while simulation.now() < last.at + AFTERMATH && simulation.advance() {}
    Some(Figures::of(scenario, &simulation.take_stock().record).payments)
}

#[cfg(not(feature = "simulator"))]
pub fn payments(_: &Scenario) -> Option<Waits> {
    None
}
