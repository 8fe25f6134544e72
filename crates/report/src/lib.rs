//! A run as one web page that needs nothing else: no script, no font and no picture from elsewhere.

mod airtime;
mod chart;
mod map;
mod waits;

use harrow_scenario::fates::Fates;
use harrow_scenario::promises::Breach;
use harrow_scenario::verdict::{Outlook, Verdict, in_words};
use harrow_scenario::{Figures, Record, Scenario};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::chart::{Axis, Chart, Series};

/// How many breaches are spelt out.
const BREACHES_LISTED_MAX: usize = 20;

pub fn of_run(
    title: &str,
    scenario: &Scenario,
    record: &Record,
    figures: &Figures,
    breaches: &[Breach],
) -> String {
    let (charter, fates) = (&scenario.charter, Fates::of(scenario, record));
    let tiles = [
        ("half of all payments within", figures.payments.percentile(50)),
        ("99 payments in 100 within", figures.payments.percentile(99)),
        ("half of all texts within", figures.texts.percentile(50)),
        ("99 texts in 100 within", figures.texts.percentile(99)),
    ];
    let verdict = Verdict::of_run(scenario, figures);
    let not_owed = fates.payments.len() - figures.payments.count();
    let body = html! {
        p.note {
            (charter.members.len()) " members, " (charter.handsets.len()) " handsets, " (charter.relays.len()) " relays; "
            (fates.payments.len()) " payments and " (fates.texts.len()) " texts in " (record.frames.len()) " frames; "
            "seed " (scenario.seed) "."
        }
        p class=(if verdict.outlook == Outlook::Copes { "kept" } else { "broken" }) { strong { (verdict.headline) } }
        ul { @for reason in &verdict.reasons { li { (reason) } } }
        @if not_owed > 0 {
            p.note { "The waits leave out " (not_owed) " payments that were unaffordable, cancelled or lost with a disk." }
        }
        div.tiles { @for (label, wait) in tiles { div { span { (label) } strong { (in_words(wait)) } } } }
        @if breaches.is_empty() {
            p.kept { "Every promise was kept." }
        } @else {
            details.broken {
                summary { "Promises were broken " (breaches.len()) " times." }
                ul { @for breach in breaches.iter().take(BREACHES_LISTED_MAX) { li { "“" (breach.promise) "” did not hold for " (breach.case) "." } } }
            }
        }
        (waits::table(figures))
        h2 { "The valley" }
        (map::draw(scenario, figures))
        h2 { "Waits through the day" }
        (waits::through_the_day(scenario, &fates))
        h2 { "Where the airtime went" }
        (airtime::by_purpose(figures))
        h2 { "Relays' airtime by purpose, hour by hour" }
        (airtime::by_purpose_and_hour(scenario, figures))
        h2 { "Each relay's budget, hour by hour" }
        (airtime::by_hour(scenario, record))
        h2 { "Waits by home village" }
        (waits::by_village(scenario, &fates))
    };
    page(title, body)
}

/// Each point is the most payments keyed in, and the most completed, in any hour of one run.
pub fn of_loads(title: &str, points: &[(f64, f64)]) -> String {
    let most = points.iter().map(|&(offered, completed)| offered.max(completed)).fold(1.0, f64::max);
    let chart = Chart {
        title: "Payments completed in the busiest hour, against payments offered in the busiest hour",
        x: Axis::counting(most),
        y: Axis::counting(most),
        height: 420.0,
        series: vec![
            Series {
                name: "all that were offered",
                colour: chart::GREY,
                points: vec![(0.0, 0.0), (most, most)],
            },
            Series { name: "completed", colour: chart::BLUE, points: points.to_vec() },
        ],
    };
    page(title, chart.draw())
}

fn page(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body { h1 { (title) } (body) }
        }
    };
    page.into_string()
}

/// Hours since the midnight before the run began.
fn hour_of_day(scenario: &Scenario, at: harrow_base::Time) -> f64 {
    ((scenario.clock_at_start.as_secs() % 86_400) as f64 + at.as_secs_f64()) / 3600.0
}

/// From pale, for a budget that is untouched, to dark red, for one that is spent.
fn heat(share: f64) -> String {
    let share = share.clamp(0.0, 1.0);
    format!("hsl({:.0} 85% {:.0}%)", 52.0 - 56.0 * share, 93.0 - 58.0 * share)
}

fn heat_legend(caption: &str) -> Markup {
    html! {
        p.legend {
            (caption)
            @for percent in [0, 25, 50, 75, 100] { (swatch(&heat(f64::from(percent) / 100.0), &format!("{percent}%"))) }
        }
    }
}

fn swatch(colour: &str, name: &str) -> Markup {
    html! { span { i style={ "background:" (colour) } {} (name) } }
}
