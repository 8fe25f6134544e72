//! What one node costs in an exchange of several valleys. It joins copies of a scenario, plays them, and prints the figures
//! that should not grow with their number.
//!
//!     cargo run --profile trial -p harrow-sim --example valleys -- SCENARIO --copies 4 --stop 50400

use std::error::Error;
use std::path::PathBuf;

use clap::Parser;
use harrow_base::Time;
use harrow_base::radio::Purpose;
use harrow_scenario::fates::Fates;
use harrow_scenario::figures::{Airtime, Waits};
use harrow_scenario::{Draft, Figures, NodeId, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    #[arg(long)]
    copies: usize,
    /// The percentage of payments and texts that go to the next valley
    #[arg(long, default_value_t = 5.0)]
    crossing: f64,
    /// The second of the scenario at which to take stock
    #[arg(long)]
    stop: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Args { scenario, copies, crossing, stop } = Args::parse();
    let draft = Draft::read(&scenario)?;
    let draft = if copies > 1 { Draft::join(vec![draft; copies], crossing / 100.0)? } else { draft };
    let mut scenario = Scenario::found(&draft)?;
    scenario.stop_at(Time::from_secs(stop));
    let mut simulation = Simulation::new(&scenario, Mischief::none_with_marks(&scenario), ());
    while simulation.advance() {}

    let charter = &scenario.charter;
    println!("{} wards, and a charter of {} kB", charter.wards.len(), charter.to_file().len() / 1000);
    let disk = |id: NodeId| simulation.disk(id).iter().map(|(key, row)| key.len() + row.len()).sum::<usize>();
    let (relays, handsets): (Vec<_>, Vec<_>) = scenario.node_ids().partition(|&id| scenario.is_relay(id));
    for (name, nodes) in [("relay", relays), ("handset", handsets)] {
        print_spread(
            &format!("a {name}'s disk, in kB"),
            nodes.into_iter().map(|id| disk(id) as f64 / 1000.0),
        );
    }

    let run = simulation.finish();
    let figures = Figures::of(&scenario, &run.record);
    let upkeep = |it: &Airtime| it.spending.seconds(|usage| usage.purpose == Purpose::Upkeep);
    for (name, nodes) in [("relay", &figures.relays), ("handset", &figures.handsets)] {
        print_spread(&format!("a {name}'s airtime, in s"), nodes.iter().map(|it| it.seconds));
        print_spread("  for upkeep", nodes.iter().map(upkeep));
    }
    let fates = Fates::of(&scenario, &run.record);
    for (name, is_local) in [("local", true), ("crossing", false)] {
        let payments =
            fates.payments.iter().filter(|it| charter.share_market(it.what.payer, it.what.payee) == is_local);
        let waits = Waits::from_iter(payments.map(|it| it.wait()));
        let [p50, p90, p99] = [50, 90, 99].map(|percent| waits.percentile(percent));
        let (count, never) = (waits.count(), waits.never());
        println!("{count} {name} payments: {p50:.0}/{p90:.0}/{p99:.0} s, {never} not arrived");
    }
    run.remarks(&scenario).iter().for_each(|line| println!("{line}"));
    Ok(())
}

fn print_spread(name: &str, values: impl Iterator<Item = f64>) {
    let values = Vec::from_iter(values);
    let (mean, most) =
        (values.iter().sum::<f64>() / values.len() as f64, values.iter().copied().fold(0.0, f64::max));
    println!("{name}: mean {mean:.1}, most {most:.1}");
}
