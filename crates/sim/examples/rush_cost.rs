//! Plays one market from its opening through the rush, and fails if the relays' seconds for a payment have risen past the
//! recorded figure. That is a count of virtual time, so it is the same on any machine.
//!
//!     cargo run --profile trial -p harrow-sim --example rush_cost --features stand-in

use std::error::Error;

use harrow_base::Duration;
use harrow_scenario::draw::Day;
use harrow_scenario::{Figures, Record, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Simulation, Stopwatch};

/// What this program printed when the figure was last set. Lower it with each gain.
const RECORDED_MS: f64 = 225.0;
/// Any change to a frame draws the run's luck afresh, which moves the figure by less than this share.
const LUCK: f64 = 0.08;
/// A market that holds its orders back spends little, however badly it serves them.
const UNPAID_SHARE_MAX: f64 = 0.1;
const VALLEY: u64 = 5;
const AFTER_RUSH_BEGINS: Duration = Duration::from_secs(900);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let mut scenario = Scenario::found(&Day::named("market-day").ok_or("no such day")?.draw(VALLEY, &[])?)?;
    let stop = Figures::of(&scenario, &Record::default()).rush_begins + AFTER_RUSH_BEGINS;
    scenario.stop_at(stop);
    let mut stopwatch = Stopwatch::new(&scenario);
    let run = Simulation::new(&scenario, Mischief::default(), &mut stopwatch).finish();
    let figures = Figures::of(&scenario, &run.record);
    println!("{}", stopwatch.accounts(&scenario, &run, &figures));
    let (cost_ms, unpaid) = (1e3 * figures.costs.payments.each_s(), figures.payments.never());
    println!("a payment cost the relays {cost_ms:.0} ms, and the recorded figure is {RECORDED_MS} ms");
    if let Some(trouble) = run.troubles.first() {
        Err(format!("the run met trouble: {trouble}").into())
    } else if unpaid as f64 > UNPAID_SHARE_MAX * figures.payments.count() as f64 {
        Err(format!("the market has jammed: {unpaid} payments were unpaid at {} s", stop.as_secs()).into())
    } else if cost_ms > RECORDED_MS * (1.0 + LUCK) {
        Err("a payment has become dearer. If that is the price of a fix, raise RECORDED_MS, and say why"
            .into())
    } else {
        Ok(())
    }
}
