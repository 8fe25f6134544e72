//! Whether a valley copes with its trade, in words for a steward. A plan foretells it, and a run measures it.

use std::fmt;

use serde::Serialize;

use crate::figures::Waits;
use crate::{Figures, Scenario};

/// The waits that a market can live with: for what, for how many in a hundred, and the seconds.
const AIMS: [(Trade, usize, f64); 3] =
    [(Trade::Payments, 50, 75.0), (Trade::Payments, 99, 600.0), (Trade::Texts, 50, 1800.0)];
/// A payment that misses its aim by this factor has lost its customer.
const JAMMED_FACTOR: f64 = 4.0;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trade {
    Payments,
    Texts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outlook {
    Copes,
    /// The run was stopped before all of the trade was played.
    Untried,
    Tight,
    Overloaded,
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub outlook: Outlook,
    pub headline: &'static str,
    /// Whole sentences, which may hold the names of places.
    pub reasons: Vec<String>,
}

impl Verdict {
    pub fn new(outlook: Outlook, reasons: Vec<String>) -> Self {
        let headline = match outlook {
            Outlook::Copes => "This plan can work.",
            Outlook::Untried => "This run gives no verdict on the plan.",
            Outlook::Tight => "This plan is tight: members will be kept waiting.",
            Outlook::Overloaded => "This plan will not cope.",
        };
        Self { outlook, headline, reasons }
    }

    pub fn of_run(scenario: &Scenario, figures: &Figures) -> Self {
        if let count @ 1.. = scenario.requests_unplayed {
            let reason =
                format!("It was stopped before {count} of its requests were made. Play it to its end.");
            return Self::new(Outlook::Untried, vec![reason]);
        }
        let (mut outlook, mut reasons) = (Outlook::Copes, Vec::new());
        for (trade, percent, aim_s) in AIMS {
            let (name, waits): (_, &Waits) = match trade {
                Trade::Payments => ("payments", &figures.payments),
                Trade::Texts if figures.texts_while_trading.count() > 0 => {
                    ("texts", &figures.texts_while_trading)
                }
                Trade::Texts => ("texts", &figures.texts),
            };
            let wait_s = waits.percentile(percent);
            if wait_s > aim_s {
                let is_jammed =
                    wait_s.is_infinite() || trade == Trade::Payments && wait_s > JAMMED_FACTOR * aim_s;
                outlook = outlook.max(if is_jammed { Outlook::Overloaded } else { Outlook::Tight });
            }
            let found = if wait_s.is_finite() {
                format!("{percent}% of {name} arrived within {}", in_words(wait_s))
            } else {
                format!("Over {}% of {name} never arrived", 100 - percent)
            };
            reasons.extend((waits.count() > 0).then(|| format!("{found}. The aim is {}.", in_words(aim_s))));
        }
        for (name, waits) in [("payments", &figures.payments), ("texts", &figures.texts)] {
            if waits.never() > 0 {
                outlook = outlook.max(Outlook::Tight);
                reasons.push(format!("{} of {} {name} never arrived.", waits.never(), waits.count()));
            }
        }
        let busiest = figures.relays.iter().zip(&scenario.charter.survey.sites);
        if let Some((relay, site)) = busiest.max_by(|(one, _), (other, _)| one.peak.total_cmp(&other.peak)) {
            let (name, village, percent) = (&relay.name, &site.village, 100.0 * relay.peak);
            reasons.push(format!(
                "The busiest relay, {name} in {village}, used {percent:.0}% of its airtime in its fullest hour."
            ));
        }
        Self::new(outlook, reasons)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.headline)?;
        self.reasons.iter().try_for_each(|reason| write!(f, "\n  {reason}"))
    }
}

pub fn payments_meet_aims(waits: &Waits) -> bool {
    AIMS.iter().all(|&(trade, percent, aim_s)| trade != Trade::Payments || waits.percentile(percent) <= aim_s)
}

/// A wait in the largest unit of which it has two or more.
pub fn in_words(seconds: f64) -> String {
    match seconds {
        ..120.0 => format!("{seconds:.0} s"),
        120.0..7200.0 => format!("{:.0} min", seconds / 60.0),
        7200.0..f64::INFINITY => format!("{:.1} h", seconds / 3600.0),
        _ => "never".into(),
    }
}
