//! The model's loads as a verdict. `journal/planning.md` has the runs that it was held against.

use harrow_scenario::verdict::{Outlook, Verdict};

use crate::{Bottleneck, Siting};

/// The model knows no collisions or retries, so payments are in trouble well before they fill a relay.
const EASY_PAYMENTS_MAX: f64 = 0.6;

/// From the busiest relay under all the traffic, and the busiest under the payments alone, which go first.
pub fn verdict(busiest: Option<&Bottleneck>, paying: Option<&Bottleneck>, best: Option<&Siting>) -> Verdict {
    let need = |relay: &Bottleneck, what: &str| {
        let Bottleneck { relay, village, load, .. } = relay;
        format!("The relay {relay} in {village} needs {:.0}% of its airtime for {what}.", 100.0 * load)
    };
    let mut reasons = Vec::from_iter(busiest.map(|relay| need(relay, "the busiest hour")));
    let outlook = match (busiest, paying) {
        (_, Some(relay)) if relay.load > 1.0 => {
            reasons.push(need(relay, "the payments alone"));
            Outlook::Overloaded
        }
        (Some(relay), _) if relay.load > 1.0 || paying.is_some_and(|it| it.load > EASY_PAYMENTS_MAX) => {
            reasons.push(
                "Texts will wait, and payments may fall behind. `harrow sim` measures by how much.".into(),
            );
            Outlook::Tight
        }
        _ => return Verdict::new(Outlook::Copes, reasons),
    };
    reasons.extend(best.map(|siting| format!("One more relay would help most at {}.", siting.at)));
    Verdict::new(outlook, reasons)
}
