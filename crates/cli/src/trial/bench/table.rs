//! The benchmark's results, in Markdown.

use std::fmt::{self, Write};

use harrow_scenario::figures::Seconds;

use super::Outcome;
use super::targets::{KINDS, MARKET_DAY, ORDINARY_DAY, Target, kind_of};

/// At twice the payments, texts count as still moving if half arrive within this.
const TEXTS_MOVING_S: f64 = 3600.0;
/// The most that a pocket device should send, counting the night after as part of the day.
const HANDSET_DUTY_PERCENT: f64 = 0.5;
const DAY_S: f64 = 86_400.0;
/// An hour's work for a Cortex-M4, if a pairing takes it two seconds. None has been timed.
const HANDSET_PAIRINGS: u64 = 1800;

fn verdict(is_met: bool) -> &'static str {
    if is_met { "yes" } else { "**no**" }
}

/// The first of `outcomes` is the one that any other loads are multiples of.
pub fn of(outcomes: &[Outcome]) -> Result<String, fmt::Error> {
    let mut page = String::from("| scenario | figure | target | worst run | met |\n|---|---|--:|--:|---|\n");
    for kind in &KINDS {
        let runs: Vec<_> = outcomes
            .iter()
            .filter(|run| kind_of(&run.name).name == kind.name && run.load.is_none())
            .collect();
        let name = if kind.name.is_empty() { "others" } else { kind.name };
        for &Target { name: wait, waits, percent, seconds } in kind.targets {
            let waits = runs.iter().map(|run| waits(&run.summary.figures));
            let Some(worst) = waits.clone().map(|waits| waits.percentile(percent)).reduce(f64::max) else {
                continue;
            };
            let is_met = worst <= seconds && waits.clone().all(|waits| waits.never() == 0);
            let target = if seconds.is_finite() { format!("{seconds} s") } else { "all arrive".into() };
            let (count, met) = (runs.len(), verdict(is_met));
            writeln!(
                page,
                "| {name} ({count}) | {wait}, p{percent} | {target} | {} | {met} |",
                Seconds(worst)
            )?;
        }
        if [MARKET_DAY, ORDINARY_DAY].contains(&kind.name) {
            handset_rows(&mut page, name, &runs)?;
        }
        if let Some(worst) = runs.iter().map(|run| run.summary.breaches.len() + run.troubles).max() {
            let (count, met) = (runs.len(), verdict(worst == 0));
            writeln!(
                page,
                "| {name} ({count}) | promises broken, or payments unpaid | 0 | {worst} | {met} |"
            )?;
        }
    }
    if let Some(doubled) = outcomes.iter().find(|run| run.load == Some(2.0)) {
        let [usual, completed] =
            [&outcomes[0], doubled].map(|run| run.summary.figures.most_completed_in_an_hour);
        let (name, met) = (&doubled.name, verdict(completed >= usual));
        writeln!(page, "| {name} | payments completed in an hour | {usual} or more | {completed} | {met} |")?;
        let median = doubled.summary.figures.texts_while_trading.percentile(50);
        let (wait, met) = (Seconds(median), verdict(median <= TEXTS_MOVING_S));
        writeln!(page, "| {name} | texts while trading, p50 | {TEXTS_MOVING_S} s | {wait} | {met} |")?;
    }
    page += "\n| run | payments p50 | p99 | unpaid | texts p50 | p99 | offered an hour | completed an hour | relay seconds a payment | a text | broken | took |\n";
    page += "|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n";
    for Outcome { name, summary, troubles, took, .. } in outcomes {
        let figures = &summary.figures;
        let [p50, p99] = [50, 99].map(|percent| Seconds(figures.payments.percentile(percent)));
        let [text_p50, text_p99] = [50, 99].map(|percent| Seconds(figures.texts.percentile(percent)));
        let (payment_s, text_s) = (figures.costs.payments.each_s(), figures.costs.texts.each_s());
        let (unpaid, faults) = (figures.payments.never(), summary.breaches.len() + troubles);
        let (offered, completed, took) =
            (figures.most_offered_in_an_hour, figures.most_completed_in_an_hour, took.as_secs());
        writeln!(
            page,
            "| {name} | {p50} | {p99} | {unpaid} | {text_p50} | {text_p99} | {offered} | {completed} | {payment_s:.3} | {text_s:.3} | {faults} | {took} s |"
        )?;
    }
    Ok(page)
}

fn handset_rows(page: &mut String, name: &str, runs: &[&Outcome]) -> fmt::Result {
    let Some(work) = runs.iter().map(|run| run.workload).max() else { return Ok(()) };
    let handsets = runs.iter().flat_map(|run| &run.summary.figures.handsets);
    let duty = 100.0 * handsets.map(|handset| handset.seconds).fold(0.0, f64::max) / DAY_S;
    let (name, met) = (format!("{name} ({})", runs.len()), verdict(duty <= HANDSET_DUTY_PERCENT));
    writeln!(page, "| {name} | busiest handset, duty | {HANDSET_DUTY_PERCENT}% | {duty:.2}% | {met} |")?;
    let met = verdict(work.pairings <= HANDSET_PAIRINGS);
    let worst = format!("{}, in {} signature checks", work.pairings, work.checks);
    writeln!(page, "| {name} | busiest handset, pairings an hour | {HANDSET_PAIRINGS} | {worst} | {met} |")
}
