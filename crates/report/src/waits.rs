//! How long members waited: in all, through the day, and by where they live.

use std::collections::BTreeMap;

use harrow_charter::MemberId;
use harrow_scenario::fates::Fates;
use harrow_scenario::figures::{Seconds, Waits};
use harrow_scenario::{Figures, Scenario};
use maud::{Markup, html};

use crate::chart::{Axis, BLUE, Chart, GREY, ORANGE, Series};

/// About how many points a line through the day has.
const POINTS: f64 = 72.0;
/// Each stands for a multiple of this.
const ROUND_MINUTES: f64 = 5.0;

/// One payment or text.
struct Wait {
    hour: f64,
    by: MemberId,
    seconds: f64,
}

fn payments_and_texts(scenario: &Scenario, fates: &Fates) -> [Vec<Wait>; 2] {
    let wait = |asked, by, seconds| Wait { hour: crate::hour_of_day(scenario, asked), by, seconds };
    [
        fates.owed(scenario).iter().map(|fate| wait(fate.asked, fate.what.payer, fate.wait())).collect(),
        fates.owed_texts().map(|fate| wait(fate.asked, fate.what.sender, fate.wait())).collect(),
    ]
}

fn grouped<K: Ord>(waits: &[Wait], key: impl Fn(&Wait) -> K) -> BTreeMap<K, Waits> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for wait in waits {
        groups.entry(key(wait)).or_default().push(wait.seconds);
    }
    groups.into_iter().map(|(key, seconds)| (key, seconds.into_iter().collect())).collect()
}

fn cells(waits: &Waits, percents: &[usize]) -> Markup {
    html! {
        td { (waits.count()) }
        @for &percent in percents { td { @if waits.count() > 0 { (Seconds(waits.percentile(percent)).to_string()) } } }
    }
}

pub fn table(figures: &Figures) -> Markup {
    html! {
        div.scrolls { table {
            thead { tr { @for heading in ["waits", "count", "p50", "p90", "p99", "longest", "never"] { th { (heading) } } } }
            tbody {
                @for (name, waits) in figures.waits() {
                    tr { th { (name) } (cells(waits, &[50, 90, 99, 100])) td { (waits.never()) } }
                }
            }
        } }
    }
}

pub fn through_the_day(scenario: &Scenario, fates: &Fates) -> Markup {
    let [payments, texts] = payments_and_texts(scenario, fates);
    html! { (charts("Payments", &payments)) (charts("Texts", &texts)) }
}

fn charts(what: &str, waits: &[Wait]) -> Markup {
    let (Some(first), Some(last)) = (waits.first(), waits.last()) else { return html! {} };
    let step_minutes =
        ROUND_MINUTES * (60.0 * (last.hour - first.hour) / POINTS / ROUND_MINUTES).ceil().max(1.0);
    let steps = grouped(waits, |wait| (wait.hour * 60.0 / step_minutes) as u32);
    let line = |name, colour, figure: fn(&Waits) -> f64| {
        let point = |(&step, waits)| ((f64::from(step) + 0.5) * step_minutes / 60.0, figure(waits));
        Series { name, colour, points: steps.iter().map(point).collect() }
    };
    let top = |series: &Series| series.points.iter().map(|&(_, up)| up).fold(0.0, f64::max);
    let (p50, p99) =
        (line("p50", BLUE, |waits| waits.percentile(50)), line("p99", ORANGE, |waits| waits.percentile(99)));
    let counts = line("keyed in", GREY, |waits| waits.count() as f64);
    let x = || Axis::hours(first.hour, last.hour);
    let (title, counted) = (
        format!("{what}: the wait, by when they were keyed in"),
        format!("{what} in each {step_minutes} minutes"),
    );
    html! {
        (Chart { title: &title, x: x(), y: Axis::waits(top(&p99)), height: 220.0, series: vec![p50, p99] }.draw())
        (Chart { title: &counted, x: x(), y: Axis::counting(top(&counts)), height: 120.0, series: vec![counts] }.draw())
    }
}

pub fn by_village(scenario: &Scenario, fates: &Fates) -> Markup {
    let charter = &scenario.charter;
    let village =
        |wait: &Wait| &charter.survey.site(charter.handset(charter.member(wait.by).handset).home).village;
    let [payments, texts] = payments_and_texts(scenario, fates).map(|waits| grouped(&waits, village));
    let none = Waits::default();
    let slowest = |village: &String| payments.get(village).unwrap_or(&none).percentile(99);
    let mut villages: Vec<_> =
        payments.keys().chain(texts.keys().filter(|name| !payments.contains_key(*name))).collect();
    villages.sort_by(|one, other| slowest(other).total_cmp(&slowest(one)));
    html! {
        p.note { "By where the payer or sender lives, the slowest payments first." }
        div.scrolls { table {
            thead { tr { @for heading in ["village", "payments", "p50", "p99", "texts", "p50", "p99"] { th { (heading) } } } }
            tbody {
                @for village in villages {
                    tr { th { (village) } @for waits in [&payments, &texts] { (cells(waits.get(village).unwrap_or(&none), &[50, 99])) } }
                }
            }
        } }
    }
}
