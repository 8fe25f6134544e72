//! An ordinary day again, on which members lose their handsets and pay as soon as they have new ones.

use std::collections::{BTreeMap, BTreeSet};

use harrow_scenario::Draft;
use harrow_scenario::draft::{Line, Verb};

const LOSSES_MAX: usize = 100;
/// From a payment to the loss of a handset that had a part in it, from there to a blank one, and from there to paying.
const LOST_AFTER_S: f64 = 1800.0;
const REPLACED_AFTER_S: f64 = 600.0;
const PAYS_AFTER_S: f64 = 1.0;
/// Each loss is of a different handset, at one payment in this many.
const PAYMENTS_PER_LOSS: usize = 5;

/// By turns it is a payer's handset, which leaves a number to be found again, and a payee's, which leaves takings.
pub fn add(draft: &mut Draft) {
    let handsets: BTreeMap<_, _> = draft.members.iter().map(|row| (&row.member, &row.handset)).collect();
    let payments = draft.events.iter().filter_map(|line| match &line.verb {
        Verb::Pay { payer, payee, .. } => Some((line.t, [payer, payee])),
        _ => None,
    });
    let (mut lost, mut added) = (BTreeSet::new(), Vec::new());
    for (turn, (t, mut parties)) in payments.step_by(PAYMENTS_PER_LOSS).take(LOSSES_MAX).enumerate() {
        parties.rotate_left(turn % 2);
        let Some(&handset) = handsets.get(parties[0]).filter(|&&handset| lost.insert(handset)) else {
            continue;
        };
        let [payer, payee] = parties.map(String::clone);
        let (id, replaced) = (format!("after-loss-{turn}"), t + LOST_AFTER_S + REPLACED_AFTER_S);
        added.extend([
            Line { t: t + LOST_AFTER_S, verb: Verb::Destroy { node: handset.clone() } },
            Line { t: replaced, verb: Verb::Recover { handset: handset.clone() } },
            Line {
                t: replaced + PAYS_AFTER_S,
                verb: Verb::Pay { id, payer, payee, amount: 1, handset: None },
            },
        ]);
    }
    draft.events.append(&mut added);
    draft.sort_events();
}
