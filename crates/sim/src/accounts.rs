//! Where a run's time went: the payments' phases, and what the relays did meanwhile. None of it reaches a node.

use std::fmt;
use std::ops::Range;

use harrow_base::{Duration, Time};
use harrow_node::{Handset, Relay};
use harrow_scenario::costs::departures;
use harrow_scenario::fates::Fates;
use harrow_scenario::figures::{RUSH, Waits};
use harrow_scenario::{Figures, NodeId, Scenario};

use crate::journeys::Journeys;
use crate::legs::{Funds, Group, Legs, PHASES};
use crate::relay_time::RelayTime;
use crate::{Happening, Run, Watcher};

/// Trade is not steady again until so long after the rush began.
const AFTERMATH: Duration = Duration::from_secs(1800);
/// The relays carry a rush for longer than it takes to key in.
const RUSH_AT_RELAYS: Duration = Duration::from_secs(600);
const BUSIEST: usize = 10;

/// The watcher that gathers what [`Accounts`] are made from.
pub struct Stopwatch {
    journeys: Journeys,
    relays: RelayTime,
}

impl Watcher for Stopwatch {
    #[inline]
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        self.journeys.watch(now, node, happening);
    }

    fn inspect(&mut self, now: Time, node: NodeId, handset: &Handset, started: Time) {
        self.journeys.inspect(now, node, handset, started);
    }

    fn sample(&mut self, now: Time, node: NodeId, relay: &Relay, clock: Time) {
        self.relays.sample(now, node, relay, clock);
    }
}

/// Printing it gives the tables. Whatever had not arrived when the run ended counts with its wait until then.
pub struct Accounts<'a> {
    stopwatch: &'a Stopwatch,
    figures: &'a Figures,
    payments: Vec<Legs>,
    texts_while_trading: Waits,
    trading: Range<Time>,
    /// By their seconds on the air while there was trade, the busiest first.
    relays: Vec<(NodeId, f64)>,
}

impl Stopwatch {
    pub fn new(scenario: &Scenario) -> Self {
        Self { journeys: Journeys::new(scenario), relays: RelayTime::default() }
    }

    pub fn accounts<'a>(&'a self, scenario: &Scenario, run: &Run, figures: &'a Figures) -> Accounts<'a> {
        let (fates, departures) = (Fates::of(scenario, &run.record), departures(scenario));
        let funds = Funds::of(&fates, &scenario.charter);
        let payments = Vec::from_iter(fates.owed(scenario).into_iter().map(|fate| {
            let departures = departures.get(&fate.node).map_or(&[][..], Vec::as_slice);
            Legs::of(fate, &self.journeys, &funds, departures, run.ended)
        }));
        let asked = |legs: Option<&Legs>| legs.map_or(Time::ZERO, |legs| legs.asked);
        let trading = asked(payments.first())..asked(payments.last());
        let texts = fates.texts_while_trading();
        let texts_while_trading =
            texts.map(|text| text.arrived.unwrap_or(run.ended).since(text.asked).as_secs_f64()).collect();
        let mut relays =
            Vec::from_iter(scenario.node_ids().filter(|&id| scenario.is_relay(id)).map(|id| (id, 0.0)));
        for frame in
            run.record.frames.iter().filter(|it| scenario.is_relay(it.node) && trading.contains(&it.at))
        {
            relays[frame.node.index()].1 += frame.airtime(&scenario.charter.band).as_secs_f64();
        }
        relays.sort_by(|one, other| other.1.total_cmp(&one.1));
        Accounts { stopwatch: self, figures, payments, texts_while_trading, trading, relays }
    }
}

impl Accounts<'_> {
    /// Of every payment that was or could be paid.
    pub fn waits(&self) -> Waits {
        self.all().waits()
    }

    /// The seconds that payments spent in each phase, on average.
    pub fn mean_phases(&self) -> [(&'static str, f64); PHASES.len()] {
        let all = self.all();
        std::array::from_fn(|phase| (PHASES[phase], all.mean(|legs| legs.seconds[phase])))
    }

    /// One line to compare trials by. Its counts and means vary far less with luck than its percentiles.
    pub fn line(&self) -> String {
        let spread = |waits: &Waits| [50, 90, 99].map(|it| format!("{:.0}", waits.percentile(it))).join("/");
        let [all, rush, steady] = [self.all(), self.rush(), self.steady()].map(|it| spread(&it.waits()));
        let funded = spread(&self.all().waits_once_funded());
        let (costs, texts) = (&self.figures.costs, spread(&self.texts_while_trading));
        let [payment_ms, text_ms] = [costs.payments, costs.texts].map(|bill| 1e3 * bill.each_s());
        let busiest = &self.relays[..BUSIEST.min(self.relays.len())];
        let busiest_s = busiest.iter().fold(0.0, |sum, it| sum + it.1) / busiest.len().max(1) as f64;
        let batch = costs.payments.count as f64 / self.stopwatch.journeys.certificates.max(1) as f64;
        let means = self.mean_phases().map(|(name, seconds)| format!("{name} {seconds:.1}")).join(", ");
        format!(
            "COUNTS paid {all} s, once funded {funded}, rush {rush}, steady {steady}, texts {texts} | relay ms a payment {payment_ms:.0}, \
             a text {text_ms:.0}, busiest ten {busiest_s:.0} s, {batch:.1} a certificate, {} unpaid | means: {means}",
            self.figures.payments.never()
        )
    }

    fn all(&self) -> Group<'_> {
        self.payments.iter().collect()
    }

    fn rush(&self) -> Group<'_> {
        let begins = self.figures.rush_begins;
        self.payments.iter().filter(|legs| (begins..=begins + RUSH).contains(&legs.asked)).collect()
    }

    fn steady(&self) -> Group<'_> {
        let begins = self.figures.rush_begins;
        self.payments.iter().filter(|legs| !(begins..begins + AFTERMATH).contains(&legs.asked)).collect()
    }
}

impl fmt::Display for Accounts<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (name, group) in [("all", self.all()), ("the rush", self.rush()), ("steady trade", self.steady())]
        {
            group.write_phases(f, name)?;
        }
        self.all().write_causes(f)?;
        RelayTime::write_heading(f)?;
        let (begins, relays) = (self.figures.rush_begins, Vec::from_iter(self.relays.iter().map(|it| it.0)));
        let rush = begins..begins + RUSH_AT_RELAYS;
        let steady = [self.trading.start..begins, begins + AFTERMATH..self.trading.end];
        for (when, spans) in [("the rush", std::slice::from_ref(&rush)), ("steady trade", &steady)] {
            for (who, relays) in [("busiest ten", &relays[..BUSIEST.min(relays.len())]), ("all", &relays)] {
                RelayTime::write_row(
                    f,
                    &format!("{when}, {who}"),
                    self.stopwatch.relays.shares(relays, spans),
                )?;
            }
        }
        write!(f, "{}", self.line())
    }
}
