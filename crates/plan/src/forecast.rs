//! The model's loads as a verdict. `journal/planning.md` has the runs that it was held against.

use harrow_base::Time;
use harrow_scenario::verdict::{Outlook, Verdict};

use crate::{Bottleneck, Siting};

/// The model knows no collisions or retries, so payments are in trouble well before they fill a relay. The
/// lightest plan that has jammed had them at 56%.
const EASY_PAYMENTS_MAX: f64 = 0.5;
/// Nor does it know of hop acks, routing and upkeep, which take a quarter or more of a busy relay's airtime.
const EASY_LOAD_MAX: f64 = 0.75;
/// Until then radios have no airtime saved up. Plans that cope later have jammed at a market that opened with the start.
pub const SETTLED: Time = Time::from_secs(3 * 3600);

/// From the busiest relay under all the traffic, and the busiest under the payments alone, which go first: routed
/// perfectly, and then by their `direct` ways. Real routing lies between the two, so a plan passes only if both fit.
pub fn verdict(
    busiest: Option<&Bottleneck>,
    paying: Option<&Bottleneck>,
    direct: Option<&Bottleneck>,
    paying_from: Time,
    best: Option<&Siting>,
) -> Verdict {
    let need = |relay: &Bottleneck, what: &str| {
        let Bottleneck { relay, village, load, .. } = relay;
        format!("The relay {relay} in {village} needs {:.0}% of its airtime for {what}.", 100.0 * load)
    };
    let mut reasons = Vec::from_iter(busiest.map(|relay| need(relay, "the busiest hour")));
    let crowded = direct.filter(|relay| relay.load > 1.0);
    let outlook = match (busiest, paying) {
        (_, Some(relay)) if relay.load > 1.0 => {
            reasons.push(need(relay, "the payments alone"));
            Outlook::Overloaded
        }
        _ if crowded.is_some() => {
            reasons.extend(crowded.map(|relay| need(relay, "the payments alone, unless they go round it")));
            reasons.push(
                "A rush may then take hours to drain. Play it with `harrow sim` before you rely on it."
                    .into(),
            );
            Outlook::Tight
        }
        (Some(relay), _)
            if relay.load > EASY_LOAD_MAX || paying.is_some_and(|it| it.load > EASY_PAYMENTS_MAX) =>
        {
            reasons.push(
                "Texts will wait, and payments may fall behind. `harrow sim` measures by how much.".into(),
            );
            Outlook::Tight
        }
        (_, Some(_)) if paying_from < SETTLED => {
            reasons.push(
                "The radios have only just started by then. Switch them on three hours before a market."
                    .into(),
            );
            return Verdict::new(Outlook::Tight, reasons);
        }
        _ => return Verdict::new(Outlook::Copes, reasons),
    };
    reasons.extend(best.map(cure));
    Verdict::new(outlook, reasons)
}

pub fn cure(best: &Siting) -> String {
    format!("One more relay would help most at {}.", best.at)
}
