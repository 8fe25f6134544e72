//! What a payment and a text cost the relays. It needs no knowledge of the kinds of message.
//!
//! One frame serves many payments, so no single payment has a cost of its own. The costs of a prompt and of a late
//! one are fitted by least squares, to how many of each were finished in each ten minutes and what was spent then.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use harrow_base::Time;
use harrow_base::radio::Purpose;
use harrow_charter::SiteId;
use harrow_node::Purchase;

use crate::fates::{Fate, Fates};
use crate::{Action, NodeId, Record, Scenario};

const WINDOW_S: u64 = 600;

/// What the relays spent on all of one kind that arrived, with their share of the hop acks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Bill {
    pub count: usize,
    pub seconds: f64,
}

impl Bill {
    pub fn each_s(&self) -> f64 {
        self.seconds / self.count.max(1) as f64
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Estimate {
    pub seconds: f64,
    pub standard_error: f64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Costs {
    pub payments: Bill,
    pub texts: Bill,
    /// The payments whose payer had left the market, or the village, before seeing the outcome.
    pub late: usize,
    /// `None` if the run cannot tell them apart.
    pub prompt_and_late: Option<[Estimate; 2]>,
}

#[derive(Clone, Copy, Default)]
struct Window {
    /// Prompt payments, and late ones.
    finished: [f64; 2],
    seconds: f64,
}

impl Costs {
    pub fn of(scenario: &Scenario, record: &Record, fates: &Fates) -> Self {
        let mut windows = BTreeMap::<_, Window>::new();
        // What the ledger sends before the first payment and after the last is not for any of them.
        let first = fates.payments.first().map_or(Time::NEVER, |payment| payment.asked);
        let trading = first..fates.payments.iter().map(|it| waiting(it).end).max().unwrap_or_default();
        let (mut texts_s, mut acks_s, mut carried_s) = (0.0, 0.0, 0.0);
        for frame in record.frames.iter().filter(|frame| scenario.is_relay(frame.node)) {
            let bytes = |counts: fn(Purpose) -> bool| -> u16 {
                frame.purposes.iter().filter(|(usage, _)| counts(usage.purpose)).map(|(_, bytes)| bytes).sum()
            };
            let byte_s =
                frame.airtime(&scenario.charter.band).as_secs_f64() / f64::from(bytes(|_| true).max(1));
            let seconds = |bytes: u16| byte_s * f64::from(bytes);
            texts_s += seconds(frame.post_bytes);
            acks_s += seconds(bytes(|it| it == Purpose::HopAcks));
            carried_s += seconds(bytes(|it| it != Purpose::HopAcks));
            if trading.contains(&frame.at) {
                windows.entry(frame.at.as_secs() / WINDOW_S).or_default().seconds +=
                    seconds(bytes(|it| !it.is_overhead()) - frame.post_bytes);
            }
        }
        let with_acks = if carried_s > 0.0 { 1.0 + acks_s / carried_s } else { 1.0 };
        windows.values_mut().for_each(|window| window.seconds *= with_acks);

        let (departures, mut counts) = (departures(scenario), [0; 2]);
        for payment in &fates.payments {
            let Some(arrived) = payment.arrived else { continue };
            let kind = usize::from(is_late(payment, &departures));
            let finished = payment.told.map_or(arrived, |(told, _)| told);
            windows.entry(finished.as_secs() / WINDOW_S).or_default().finished[kind] += 1.0;
            counts[kind] += 1;
        }
        let windows = Vec::from_iter(windows.into_values().filter(|it| it.seconds > 0.0));
        let texts = fates.texts.iter().filter(|text| text.arrived.is_some()).count();
        Self {
            payments: Bill {
                count: counts[0] + counts[1],
                seconds: windows.iter().fold(0.0, |sum, it| sum + it.seconds),
            },
            texts: Bill { count: texts, seconds: texts_s * with_acks },
            late: counts[1],
            prompt_and_late: fit(&windows),
        }
    }
}

/// When each handset left a market or a village.
pub fn departures(scenario: &Scenario) -> BTreeMap<NodeId, Vec<Time>> {
    let place = |id: SiteId| (&scenario.terrain.site(id).village, scenario.terrain.site(id).is_market);
    let mut sites = Vec::from_iter(scenario.nodes.iter().map(|node| node.site));
    let mut departures = BTreeMap::<_, Vec<_>>::new();
    for event in &scenario.events {
        if let Action::Move(node, to) = event.action
            && place(std::mem::replace(&mut sites[node.index()], to)) != place(to)
        {
            departures.entry(node).or_default().push(event.at);
        }
    }
    departures
}

fn waiting(payment: &Fate<Purchase>) -> Range<Time> {
    payment.asked..payment.told.map_or(Time::NEVER, |(told, _)| told)
}

fn is_late(payment: &Fate<Purchase>, departures: &BTreeMap<NodeId, Vec<Time>>) -> bool {
    departures.get(&payment.node).into_iter().flatten().any(|at| waiting(payment).contains(at))
}

/// Ordinary least squares in two unknowns, by the normal equations.
fn fit(windows: &[Window]) -> Option<[Estimate; 2]> {
    let sum = |term: &dyn Fn(&Window) -> f64| windows.iter().map(term).sum::<f64>();
    let squares = [0, 1].map(|kind| sum(&|it| it.finished[kind].powi(2)));
    let moments = [0, 1].map(|kind| sum(&|it| it.finished[kind] * it.seconds));
    let cross = sum(&|it| it.finished[0] * it.finished[1]);
    let determinant = squares[0] * squares[1] - cross * cross;
    if determinant <= 0.0 || windows.len() <= 2 {
        return None;
    }
    let costs =
        [0, 1].map(|kind| (squares[1 - kind] * moments[kind] - cross * moments[1 - kind]) / determinant);
    let miss = |it: &Window| (it.seconds - costs[0] * it.finished[0] - costs[1] * it.finished[1]).powi(2);
    let variance = sum(&miss) / (windows.len() - 2) as f64;
    Some([0, 1].map(|kind| Estimate {
        seconds: costs[kind],
        standard_error: (variance * squares[1 - kind] / determinant).sqrt(),
    }))
}

/// It prints nothing for a record whose frames have no purposes.
impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { payments, texts, late, prompt_and_late } = self;
        if payments.seconds + texts.seconds == 0.0 {
            return Ok(());
        }
        writeln!(f, "\n{:<22}{:>8}{:>11}", "relay seconds for", "count", "each")?;
        writeln!(f, "{:<22}{:>8}{:>11.3}", "a payment", payments.count, payments.each_s())?;
        let kinds = [("  a prompt one", payments.count - late), ("  a late one", *late)];
        for ((name, count), it) in kinds.into_iter().zip(prompt_and_late.iter().flatten()) {
            writeln!(f, "{name:<22}{count:>8}{:>11.3} ± {:.3}", it.seconds, it.standard_error)?;
        }
        writeln!(f, "{:<22}{:>8}{:>11.3}", "a text", texts.count, texts.each_s())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn windows(finished: &[[f64; 2]]) -> Vec<Window> {
        finished
            .iter()
            .map(|&finished| Window { finished, seconds: 0.2 * finished[0] + 5.0 * finished[1] })
            .collect()
    }

    #[test]
    fn the_fit_finds_known_costs_and_its_error_grows_with_the_noise() {
        let mut windows = windows(&[[700.0, 0.0], [650.0, 30.0], [300.0, 10.0], [0.0, 40.0]]);
        let [prompt, late] = fit(&windows).unwrap();
        assert!((prompt.seconds - 0.2).abs() + (late.seconds - 5.0).abs() + late.standard_error < 1e-9);
        windows[2].seconds += 50.0;
        let [_, late] = fit(&windows).unwrap();
        assert!((late.seconds - 5.0).abs() < late.standard_error && late.standard_error < 1.0, "{late:?}");
    }

    #[test]
    fn there_is_no_fit_without_late_payments_or_where_they_are_always_the_same_share() {
        assert_eq!(fit(&windows(&[[700.0, 0.0], [650.0, 0.0], [300.0, 0.0]])), None);
        assert_eq!(fit(&windows(&[[700.0, 7.0], [600.0, 6.0], [300.0, 3.0]])), None);
    }
}
