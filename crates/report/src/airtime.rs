//! What airtime was spent on, and when each relay spent it.

use std::slice;

use harrow_base::radio::Purpose;
use harrow_scenario::figures::{Airtime, seconds_by_purpose};
use harrow_scenario::{Figures, Record, Scenario};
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
        Purpose::Upkeep => "#9aa39b",
    }
}

fn name(purpose: Purpose) -> String {
    format!("{purpose:?}").to_lowercase()
}

pub fn by_purpose(figures: &Figures) -> Markup {
    let purposes = seconds_by_purpose(figures.relays.iter().chain(&figures.handsets));
    html! {
        p.legend { @for &purpose in purposes.keys() { (swatch(colour(purpose), &name(purpose))) } }
        div.scrolls { table {
            thead { tr { th { "sent by" } th { "seconds" } th { "fullest hour" } th.wide { "spent on" } } }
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
    let peak = nodes.iter().map(|node| node.peak).fold(0.0, f64::max);
    html! {
        tr {
            th { (heading) }
            td { (format!("{seconds:.0}")) }
            td { (format!("{:.0}%", 100.0 * peak)) }
            td.wide { div.bar {
                @for (purpose, spent) in seconds_by_purpose(nodes) {
                    @let percent = format!("{:.1}%", 100.0 * spent / seconds);
                    div style={ "width:" (percent) ";background:" (colour(purpose)) } title={ (name(purpose)) " " (percent) } {}
                }
            } }
        }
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
