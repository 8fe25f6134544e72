//! The waits and the airtime of a run. Printing [`Figures`] gives the summary that ends one.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use harrow_base::{Duration, Time};
use harrow_node::Purchase;

use crate::costs::Costs;
use crate::fates::{Fate, Fates};
use crate::spending::{Spending, name_of};
use crate::{Action, NodeId, Record, Scenario};

/// The rush is the stretch of this length in which most payments are keyed in.
pub const RUSH: Duration = Duration::from_secs(300);
const HOUR: Duration = Duration::from_secs(3600);
const BUSIEST_RELAYS_SHOWN: usize = 5;

/// Waits in seconds, shortest first. What never arrived waits for ever.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Waits(Vec<f64>);

impl FromIterator<f64> for Waits {
    fn from_iter<I: IntoIterator<Item = f64>>(waits: I) -> Self {
        let mut waits = Vec::from_iter(waits);
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }
}

impl Waits {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn never(&self) -> usize {
        self.0.iter().rev().take_while(|wait| wait.is_infinite()).count()
    }

    /// The shortest wait that this many in a hundred do not exceed. Zero if there are none.
    pub fn percentile(&self, percent: usize) -> f64 {
        self.0.get((percent * self.0.len()).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0.0)
    }
}

/// A wait, printed for people.
pub struct Seconds(pub f64);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.0.is_finite() { f.pad(&format!("{:.1} s", self.0)) } else { f.pad("never") }
    }
}

/// What one node sent.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Airtime {
    pub name: String,
    pub frames: usize,
    pub seconds: f64,
    /// The share of its budget that it used in its fullest window.
    pub peak: f64,
    pub spending: Spending,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Figures {
    /// From keying in to the payee holding the certificate, for every payment that was or could be paid.
    pub payments: Waits,
    pub rush: Waits,
    pub rush_begins: Time,
    pub busiest_payee: Waits,
    pub payer_told: Waits,
    /// The first that is keyed in on each blank handset.
    pub after_recovery: Waits,
    /// Of the payments that count.
    pub most_offered_in_an_hour: usize,
    pub most_completed_in_an_hour: usize,
    pub texts: Waits,
    /// Texts written between the first payment and the last.
    pub texts_while_trading: Waits,
    /// In the order of the scenario's nodes.
    pub relays: Vec<Airtime>,
    pub handsets: Vec<Airtime>,
    /// What all relays sent in each hour, counted from the midnight before the run began.
    pub relays_by_hour: BTreeMap<u64, Spending>,
    pub costs: Costs,
}

impl Figures {
    pub fn of(scenario: &Scenario, record: &Record) -> Self {
        let fates = Fates::of(scenario, record);
        let owed = fates.owed(scenario);
        let waits = |keep: &dyn Fn(&Fate<Purchase>) -> bool| {
            owed.iter().filter(|payment| keep(payment)).map(|payment| payment.wait()).collect()
        };
        let offered: Vec<_> = owed.iter().map(|payment| payment.asked).collect();
        let mut completed: Vec<_> = owed.iter().filter_map(|payment| payment.arrived).collect();
        completed.sort();
        let (rush_begins, _) = fullest(&offered, RUSH);
        let mut sales = BTreeMap::<_, usize>::new();
        owed.iter().for_each(|payment| *sales.entry(payment.what.payee).or_default() += 1);
        let busiest_payee = sales.into_iter().max_by_key(|&(_, sales)| sales).map(|(payee, _)| payee);
        let told = owed.iter().filter_map(|payment| Some(payment.told?.0.since(payment.asked).as_secs_f64()));

        let after_recovery = scenario.events.iter().filter_map(|event| {
            let Action::Recover(node) = event.action else { return None };
            owed.iter().find(|payment| payment.node == node && payment.asked >= event.at).map(|it| it.wait())
        });

        let mut relays = airtimes(scenario, record);
        let handsets = relays.split_off(scenario.charter.relays.len());
        Self {
            payments: waits(&|_| true),
            rush: waits(&|payment| (rush_begins..=rush_begins + RUSH).contains(&payment.asked)),
            rush_begins,
            busiest_payee: waits(&|payment| Some(payment.what.payee) == busiest_payee),
            payer_told: told.collect(),
            after_recovery: after_recovery.collect(),
            most_offered_in_an_hour: fullest(&offered, HOUR).1,
            most_completed_in_an_hour: fullest(&completed, HOUR).1,
            texts: fates.owed_texts().map(Fate::wait).collect(),
            texts_while_trading: fates.texts_while_trading().map(Fate::wait).collect(),
            relays,
            handsets,
            relays_by_hour: relays_by_hour(scenario, record),
            costs: Costs::of(scenario, record, &fates),
        }
    }

    /// Each kind of wait, under its name.
    pub fn waits(&self) -> [(&'static str, &Waits); 6] {
        [
            ("payments", &self.payments),
            ("  in the rush", &self.rush),
            ("  at the busiest stall", &self.busiest_payee),
            ("  payer told", &self.payer_told),
            ("texts", &self.texts),
            ("  while trading", &self.texts_while_trading),
        ]
    }

    /// The relays, the one that sent most first.
    pub fn busiest_relays(&self) -> Vec<&Airtime> {
        let mut relays = Vec::from_iter(&self.relays);
        relays.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
        relays
    }
}

/// When the first stretch of this length that holds most of these times begins, and how many it holds.
pub(crate) fn fullest(times: &[Time], length: Duration) -> (Time, usize) {
    let stretch = |(before, &begins): (usize, &Time)| {
        (begins, times.partition_point(|&at| at <= begins + length) - before)
    };
    times.iter().enumerate().rev().map(stretch).max_by_key(|&(_, count)| count).unwrap_or_default()
}

fn airtimes(scenario: &Scenario, record: &Record) -> Vec<Airtime> {
    let band = scenario.charter.band;
    let window = Duration::from_secs(band.duty_window_s.into());
    let budget = window.as_secs_f64() * band.duty_cycle;
    let named = |node: NodeId| Airtime { name: scenario.node(node).name.clone(), ..Airtime::default() };
    let mut airtimes: Vec<_> = scenario.node_ids().map(named).collect();
    // For each node, when each frame in its window began, and its total airtime before that frame.
    let mut windows = vec![VecDeque::<(Time, f64)>::new(); airtimes.len()];
    for frame in &record.frames {
        let (airtime, recent) = (&mut airtimes[frame.node.index()], &mut windows[frame.node.index()]);
        let seconds = frame.airtime(&scenario.charter.band).as_secs_f64();
        while recent
            .pop_front_if(|(began, _)| *began + window < frame.at + frame.airtime(&scenario.charter.band))
            .is_some()
        {}
        recent.push_back((frame.at, airtime.seconds));
        airtime.frames += 1;
        airtime.seconds += seconds;
        airtime.peak = airtime.peak.max((airtime.seconds - recent[0].1) / budget);
        airtime.spending.add(frame, &band);
    }
    airtimes
}

fn relays_by_hour(scenario: &Scenario, record: &Record) -> BTreeMap<u64, Spending> {
    let mut hours = BTreeMap::<_, Spending>::new();
    for frame in record.frames.iter().filter(|frame| scenario.is_relay(frame.node)) {
        let since_midnight_s = scenario.clock_at_start.as_secs() % (24 * HOUR.as_secs()) + frame.at.as_secs();
        hours.entry(since_midnight_s / HOUR.as_secs()).or_default().add(frame, &scenario.charter.band);
    }
    hours
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<22}{:>8}{:>11}{:>11}{:>11}{:>11}{:>8}",
            "waits", "count", "p50", "p90", "p99", "max", "never"
        )?;
        for (name, waits) in self.waits() {
            let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| Seconds(waits.percentile(percent)));
            writeln!(
                f,
                "{name:<22}{:>8}{p50:>11}{p90:>11}{p99:>11}{max:>11}{:>8}",
                waits.count(),
                waits.never()
            )?;
        }
        writeln!(
            f,
            "\n{:<10}{:>9}{:>9}{:>11}{:>9}  spent on",
            "airtime", "frames", "seconds", "peak hour", "repeats"
        )?;
        airtime_row(f, "relays", &self.relays)?;
        for relay in self.busiest_relays().into_iter().take(BUSIEST_RELAYS_SHOWN) {
            airtime_row(f, &format!("  {}", relay.name), std::slice::from_ref(relay))?;
        }
        airtime_row(f, "handsets", &self.handsets)?;
        if let Some(handset) = self.handsets.iter().max_by(|one, other| one.seconds.total_cmp(&other.seconds))
        {
            airtime_row(f, &format!("  {}", handset.name), std::slice::from_ref(handset))?;
        }
        write!(f, "{}\npayments p99: {}", self.costs, Seconds(self.payments.percentile(99)))
    }
}

fn airtime_row(f: &mut fmt::Formatter, name: &str, nodes: &[Airtime]) -> fmt::Result {
    let frames: usize = nodes.iter().map(|node| node.frames).sum();
    let seconds: f64 = nodes.iter().map(|node| node.seconds).sum();
    let peak = 100.0 * nodes.iter().map(|node| node.peak).fold(0.0, f64::max);
    let spending: Spending = nodes.iter().map(|node| &node.spending).sum();
    let percent = |spent: f64| 100.0 * spent / seconds.max(f64::MIN_POSITIVE);
    let share = |purpose| {
        format!("{} {:.0}%", name_of(purpose), percent(spending.seconds(|it| it.purpose == purpose)))
    };
    let (shares, repeats) =
        (Vec::from_iter(spending.purposes().map(share)), percent(spending.seconds(|it| it.is_repeat)));
    writeln!(f, "{name:<10}{frames:>9}{seconds:>9.0}{peak:>10.0}%{repeats:>8.0}%  {}", shares.join(", "))
}
