//! A market day again, with three relays gone when they are needed most.

use std::collections::BTreeMap;

use harrow_charter::RelayId;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::fates::Fates;
use harrow_scenario::{Draft, Figures, Record, Scenario};

/// How long before the rush the relays go off.
const LEAD_S: f64 = 60.0;

/// Switches off, from just before the rush until the last payment, the relay that sent most and the two
/// witnesses that sent most in the ward that paid most.
///
/// That ward is not the first relay's own, since three of one ward's seven would leave it no quorum.
pub fn add(draft: &mut Draft, scenario: &Scenario, figures: &Figures) {
    let charter = &scenario.charter;
    let by_airtime = |relays: &mut [RelayId]| {
        relays.sort_by(|one, other| {
            figures.relays[other.index()].seconds.total_cmp(&figures.relays[one.index()].seconds)
        });
    };
    let mut relays: Vec<_> = (0..charter.relays.len()).map(RelayId::at).collect();
    by_airtime(&mut relays);
    relays.truncate(1);

    let nothing = Record::default();
    let payments = Fates::of(scenario, &nothing).payments;
    let mut counts = BTreeMap::<_, usize>::new();
    payments
        .iter()
        .for_each(|payment| *counts.entry(*charter.witnesses(payment.what.payer)).or_default() += 1);
    counts.retain(|seats, _| !seats.contains(&relays[0]));
    if let Some((mut seats, _)) = counts.into_iter().max_by_key(|&(_, count)| count) {
        by_airtime(&mut seats);
        relays.extend(&seats[..2]);
    }

    let off = (figures.rush_begins.as_secs_f64() - LEAD_S).max(0.0);
    let on = payments.last().map_or(off, |payment| payment.asked.as_secs_f64());
    for relay in relays {
        let node = || charter.relay_name(relay).into();
        draft.events.push(Line { t: off, verb: Verb::Off { node: node() } });
        draft.events.push(Line { t: on, verb: Verb::On { node: node() } });
    }
    draft.sort_events();
}
