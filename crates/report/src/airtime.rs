//! What airtime was spent on, and when each relay spent it.

use std::slice;

use harrow_base::radio::Purpose;
use harrow_scenario::figures::Airtime;
use harrow_scenario::spending::{Spending, name_of};
use harrow_scenario::{Figures, Record, Scenario, Usage};
use maud::{Markup, html};

use crate::chart::{LEFT, WIDTH};
use crate::{heat, heat_legend, hour_of_day, swatch};

const RELAYS_LISTED: usize = 12;
const ROW: f64 = 10.0;

/// Okabe and Ito's colours, which the colour-blind can tell apart.
fn colour(purpose: Purpose) -> &'static str {
    match purpose {
        Purpose::Orders => "#0072b2",
        Purpose::Votes => "#56b4e9",
        Purpose::Certificates => "#cc79a7",
        Purpose::Texts => "#009e73",
        Purpose::Acks => "#f0e442",
        Purpose::Retries => "#d55e00",
        Purpose::Upkeep => "#e69f00",
        Purpose::HopAcks => "#59625b",
        Purpose::Routing => "#b4bbb5",
        Purpose::Forwarded => "#000000",
    }
}

fn legend(spending: &Spending) -> Markup {
    html! {
        p.legend {
            @for purpose in spending.purposes() { (swatch(colour(purpose), name_of(purpose))) }
            span { i.repeat style="background-color:#59625b" {} "hatched: repeats" }
        }
    }
}

/// A bar whose whole length stands for `whole_s` seconds.
fn bar(spending: &Spending, whole_s: f64) -> Markup {
    html! {
        div.bar {
            @for (Usage { purpose, is_repeat }, seconds) in spending.iter() {
                div.repeat[is_repeat]
                    style=(format!("width:{:.2}%;background-color:{}", 100.0 * seconds / whole_s, colour(purpose)))
                    title=(format!("{}, {}: {seconds:.0} s", name_of(purpose), if is_repeat { "repeats" } else { "first copies" })) {}
            }
        }
    }
}

fn percent(part: f64, whole: f64) -> String {
    format!("{:.0}%", 100.0 * part / whole.max(f64::MIN_POSITIVE))
}

pub fn by_purpose(figures: &Figures) -> Markup {
    html! {
        (legend(&figures.relays.iter().chain(&figures.handsets).map(|node| &node.spending).sum()))
        div.scrolls { table {
            thead { tr { th { "sent by" } th { "seconds" } th { "fullest hour" } th { "repeats" } th.wide { "spent on" } } }
            tbody {
                (row("all relays", &figures.relays))
                (row("all handsets", &figures.handsets))
                @for relay in figures.busiest_relays().into_iter().take(RELAYS_LISTED) { (row(&relay.name, slice::from_ref(relay))) }
            }
        } }
    }
}

fn row(heading: &str, nodes: &[Airtime]) -> Markup {
    let seconds: f64 = nodes.iter().map(|node| node.seconds).sum();
    let spending: Spending = nodes.iter().map(|node| &node.spending).sum();
    html! {
        tr {
            th { (heading) }
            td { (format!("{seconds:.0}")) }
            td { (percent(nodes.iter().map(|node| node.peak).fold(0.0, f64::max), 1.0)) }
            td { (percent(spending.seconds(|it| it.is_repeat), seconds)) }
            td.wide { (bar(&spending, seconds)) }
        }
    }
}

/// A bar for each hour, and the same in figures. It is empty where the runner cannot know what frames were for.
pub fn by_purpose_and_hour(scenario: &Scenario, figures: &Figures) -> Markup {
    let (hours, charter) = (&figures.relays_by_hour, &scenario.charter);
    let budget_s = charter.relays.len() as f64 * 3600.0 * charter.band.duty_cycle;
    let fullest_s = hours.values().map(|hour| hour.seconds(|_| true)).fold(0.0, f64::max);
    let all: Spending = hours.values().sum();
    let label = |hour: &u64| format!("{:02}:00", hour % 24);
    html! {
        (legend(&all))
        div.scrolls { table.dense {
            thead { tr { th { "hour" } th { "seconds" } th { "of the budget" } th { "repeats" } th.wide { "spent on" } } }
            tbody { @for (hour, spending) in hours {
                @let seconds = spending.seconds(|_| true);
                tr {
                    th { (label(hour)) }
                    td { (format!("{seconds:.0}")) }
                    td { (percent(seconds, budget_s)) }
                    td { (percent(spending.seconds(|it| it.is_repeat), seconds)) }
                    td.wide { (bar(spending, fullest_s)) }
                }
            } }
        } }
        p.note { "The same in seconds. Each cell gives first copies + repeats." }
        div.scrolls { table.dense {
            thead { tr { th { "hour" } @for purpose in all.purposes() { th { (name_of(purpose)) } } } }
            tbody { @for (heading, spending) in hours.iter().map(|(hour, it)| (label(hour), it)).chain([("all".into(), &all)]) {
                tr {
                    th { (heading) }
                    @for purpose in all.purposes() {
                        @let [first, repeats] = [false, true].map(|is_repeat| spending.seconds(|it| it == Usage { purpose, is_repeat }));
                        td { (format!("{first:.0}")) span.note { (format!(" + {repeats:.0}")) } }
                    }
                }
            } }
        } }
    }
}

pub fn by_hour(scenario: &Scenario, record: &Record) -> Markup {
    let hour = |at| hour_of_day(scenario, at) as usize;
    let first = hour(harrow_base::Time::ZERO);
    let hours = record.frames.last().map_or(1, |frame| hour(frame.at) + 1 - first);
    let mut shares = vec![vec![0.0; hours]; scenario.charter.relays.len()];
    for frame in record.frames.iter().filter(|frame| scenario.is_relay(frame.node)) {
        shares[frame.node.index()][hour(frame.at) - first] +=
            frame.airtime(&scenario.charter.band).as_secs_f64() / (3600.0 * scenario.charter.band.duty_cycle);
    }
    let cell = (WIDTH - LEFT) / hours as f64;
    let (x, y) =
        (|column: usize| (LEFT + cell * column as f64).round(), |row: usize| 20.0 + ROW * row as f64);
    html! {
        (heat_legend("Budget used:"))
        svg viewBox={ "0 0 " (WIDTH) " " (y(shares.len())) } role="img" aria-label="Each relay's airtime in each hour" {
            @for column in (0..hours).step_by(hours.div_ceil(12)) {
                text x=(x(column)) y="12" { (format!("{:02}:00", (first + column) % 24)) }
            }
            @for (row, (shares, relay)) in shares.iter().zip(&scenario.nodes).enumerate() {
                text.small x=(LEFT - 6.0) y=(y(row) + 8.0) text-anchor="end" { (relay.name) }
                @for (column, &share) in shares.iter().enumerate() {
                    rect x=(x(column)) y=(y(row)) width=(x(column + 1) - x(column) - 1.0) height=(ROW - 1.0) fill=(heat(share)) {
                        title { (format!("{}: {:.0}%", relay.name, 100.0 * share)) }
                    }
                }
            }
        }
    }
}
