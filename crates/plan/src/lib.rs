//! Advice for a steward, from a flow model of the busiest hour. The model routes perfectly and knows
//! no collisions, so trust its ranking more than its figures. It can fail a plan, but only a run can pass one.
//!
//! `reach` refuses a plan that cannot work.
//! `demand` finds the hour, `valley` holds the survey and wards, `streams` turns the demand into
//! bytes between places, and `flow` routes them. `losses` and `siting` ask what one relay fewer or
//! one more would change. `forecast` gives the model's verdict, and `trial` a run's, of the scenario and of a `burst`.
//! `room` plays it with more trade. `roofline` holds a run against the least that any routing could spend.

mod burst;
mod demand;
mod flow;
mod forecast;
mod losses;
mod reach;
mod report;
mod roofline;
mod room;
mod siting;
mod streams;
mod trial;
mod valley;

use harrow_scenario::verdict::{Outlook, Verdict};
use harrow_scenario::{Draft, Scenario, ScenarioError};
use serde::Serialize;

use demand::Demand;
pub use losses::Loss;
pub use reach::{HILLS_DB, Reach, refuse};
pub use roofline::Roofline;
pub use room::{Load, Room};
pub use siting::Siting;
use valley::Valley;

/// How many of the busiest relays a plan names.
const BOTTLENECKS: usize = 8;

#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    pub verdict: Verdict,
    /// When the busiest hour starts, from the start of the scenario.
    pub busiest_from_s: u64,
    pub payments: usize,
    pub texts: usize,
    /// The busiest relays, the worst first.
    pub bottlenecks: Vec<Bottleneck>,
    /// The busiest under the payments alone, in the hour that has most.
    pub busiest_for_payments: Option<Bottleneck>,
    /// The same if each payment takes its cheapest way, and none goes round a busy relay.
    pub busiest_without_detours: Option<Bottleneck>,
    /// The relays and spots that would be cut off if the links were a few decibels weaker than surveyed.
    pub faint: Vec<String>,
    /// The relays that someone cannot do without.
    pub losses: Vec<Loss>,
    /// Where one more relay would help, the best first.
    pub sitings: Vec<Siting>,
    /// Only once it has been [measured](Room::measure).
    pub room: Option<Room>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Bottleneck {
    pub relay: String,
    pub village: String,
    pub is_witness: bool,
    /// The airtime that it needs, as a share of what it may use.
    pub load: f64,
}

impl Plan {
    /// A plan that the model passes is simulated. If that run passes too, so is a burst of payments from home.
    pub fn make(draft: &Draft) -> Result<Self, ScenarioError> {
        let mut plan = Self::estimate(draft)?;
        if plan.verdict.outlook == Outlook::Copes {
            let scenario = Scenario::found(draft)?;
            plan.verdict = trial::verdict(&scenario);
            if plan.verdict.outlook == Outlook::Copes {
                let burst = Scenario::found(&burst::in_valley(draft, &scenario.charter))?;
                plan.verdict = burst::add_verdict(plan.verdict, trial::verdict(&burst), burst.events.len());
            }
            if plan.verdict.outlook != Outlook::Copes {
                plan.verdict.reasons.extend(plan.sitings.first().map(forecast::cure));
            }
        }
        Ok(plan)
    }

    /// By the model alone, which passes some plans that jam.
    pub fn estimate(draft: &Draft) -> Result<Self, ScenarioError> {
        let scenario = Scenario::found(draft)?;
        let reach = Reach::of(&scenario.charter);
        reach.check()?;
        let valley = Valley::of(&scenario.charter, draft.settings.nearby_km);
        let [texting, paying] =
            Demand::peaks(&scenario).map(|demand| (flow::route(&valley, &demand), demand));
        let payments = Demand { texts: Vec::new(), ..paying.1.clone() };
        let (loads, demand) = if paying.0.strain() > texting.0.strain() { paying } else { texting };
        let busiest: Vec<_> = loads.busiest().into_iter().take(BOTTLENECKS).collect();
        let bottleneck = |&(relay, load): &(usize, f64)| Bottleneck {
            relay: valley.survey.sites[relay].name.clone(),
            village: valley.survey.sites[relay].village.clone(),
            is_witness: valley.wards.iter().flat_map(|ward| ward.seats).any(|seat| seat.index() == relay),
            load,
        };
        let bottlenecks = Vec::from_iter(busiest.iter().map(bottleneck));
        let [busiest_for_payments, busiest_without_detours] = [flow::route, flow::route_directly]
            .map(|route| route(&valley, &payments).busiest().first().map(bottleneck));
        let sitings = siting::advise(&valley, &demand, &loads);
        Ok(Self {
            verdict: forecast::verdict(
                bottlenecks.first(),
                busiest_for_payments.as_ref(),
                busiest_without_detours.as_ref(),
                payments.from,
                sitings.first(),
            ),
            busiest_from_s: demand.from.as_secs(),
            payments: demand.payments.len(),
            texts: demand.texts.len(),
            bottlenecks,
            busiest_for_payments,
            busiest_without_detours,
            faint: reach.faint().iter().map(|&site| valley.survey.site(site).name.clone()).collect(),
            losses: losses::find(&valley),
            sitings,
            room: None,
        })
    }
}
