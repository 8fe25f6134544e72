//! Notes each balance that a handset calls checked, as soon as it does, and later holds it against the certificates.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_node::{Handset, Outcome};
use harrow_scenario::fates::{Certified, Fates};
use harrow_scenario::{NodeId, Part, Scenario};

use crate::{Happening, Watcher};

struct Sighting {
    at: Time,
    started: Time,
    balance: i128,
}

pub struct Balances<'a> {
    scenario: &'a Scenario,
    /// A balance is noted again whenever it has changed, or has been unchecked in between.
    sightings: BTreeMap<MemberId, Vec<Sighting>>,
    checked: BTreeSet<MemberId>,
}

impl<'a> Balances<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, sightings: BTreeMap::new(), checked: BTreeSet::new() }
    }

    pub fn findings(&self, fates: &Fates) -> Vec<String> {
        let first_wrong = |(&member, sightings): (&MemberId, &Vec<Sighting>)| {
            let wrong =
                sightings.iter().find(|it| !self.could_be(member, it, fates).contains(&it.balance))?;
            let (name, at) = (self.scenario.charter.member(member).name, wrong.at.as_secs());
            let (shown, true_ones) = (wrong.balance, self.could_be(member, wrong, fates));
            Some(format!(
                "broken: a checked balance is true when it is shown ({name} at {at} s: {shown}, for one of {true_ones:?})"
            ))
        };
        self.sightings.iter().filter_map(first_wrong).collect()
    }

    /// It must hold each payment that its payee had before this handset started, and each that this handset has shown.
    /// It may hold any other that had been signed.
    fn could_be(&self, member: MemberId, sighting: &Sighting, fates: &Fates) -> BTreeSet<i128> {
        let is_shown_completed = |paid: &Certified| {
            paid.payment.map(|place| &fates.payments[place]).is_some_and(|payment| {
                payment.node == self.scenario.handset_of(member)
                    && matches!(payment.told, Some((at, Outcome::Completed)) if at < sighting.at)
            })
        };
        let mut sums = BTreeSet::from([0]);
        for paid in fates.certified.values().filter(|paid| paid.signed.is_none_or(|at| at <= sighting.at)) {
            let (is_payee, is_payer) = (paid.taking.payee == member, paid.taking.payer == member);
            let change = i128::from(paid.taking.amount) * (i128::from(is_payee) - i128::from(is_payer));
            let is_due = paid.received < if is_payee { sighting.at } else { sighting.started };
            let with_it = BTreeSet::from_iter(sums.iter().map(|sum| sum + change));
            if is_due || is_shown_completed(paid) {
                sums = with_it;
            } else {
                sums.extend(with_it);
            }
        }
        sums
    }
}

impl Watcher for Balances<'_> {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}

    fn inspect(&mut self, at: Time, node: NodeId, handset: &Handset, started: Time) {
        let Part::Handset(id) = self.scenario.node(node).part else { return };
        for &member in self.scenario.charter.handset(id).members {
            let Some(balance) = handset.balance(member).filter(|_| handset.is_balance_checked(member)) else {
                self.checked.remove(&member);
                continue;
            };
            let sightings = self.sightings.entry(member).or_default();
            let is_same = sightings.last().is_some_and(|it| (it.started, it.balance) == (started, balance));
            if self.checked.insert(member) || !is_same {
                sightings.push(Sighting { at, started, balance });
            }
        }
    }
}
