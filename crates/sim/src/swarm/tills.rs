//! Tills in the storm. Each payment is for a sale that its payee opens shortly before, beside others of the same price
//! that nobody pays. Stallholders refund some customers, and press the button again after each of their restarts.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::{Dice, Duration, RequestId, Time};
use harrow_charter::MemberId;
use harrow_node::pairing::Till;
use harrow_node::{Notice, PaidFor, Purchase, Request};
use harrow_scenario::fates::{Fate, Fates};
use harrow_scenario::{Action, Event, NodeId, Record, Scenario, Seen};
use rand::Rng;

use crate::mischief::{Offer, Prank};
use crate::{Simulation, Watcher};

/// Nothing is drawn for the last hours before `peace`, in which the valley must settle.
const LAST_REFUND_BEFORE: Duration = Duration::from_secs(5 * 3600);

pub fn draw(scenario: &Scenario, peace: Time, dice: &mut Dice) -> Vec<(Time, NodeId, Prank)> {
    let mut pranks = Vec::new();
    let storm = || scenario.events.iter().filter(|event| event.at < peace);
    let soon = |dice: &mut Dice, most_s: f64| Duration::from_secs_f64(most_s * dice.random::<f64>().powi(2));
    for Event { at, action } in storm() {
        let Action::Request(_, Request::Pay(id, purchase)) = action else { continue };
        let (seller, amount, node) = (purchase.payee, purchase.amount, scenario.handset_of(purchase.payee));
        let decoy = dice.random_bool(0.5).then(|| RequestId(dice.random()));
        for id in decoy.into_iter().chain([*id]) {
            pranks.push((*at - soon(dice, 300.0), node, Prank::Sell(Offer { id, seller, amount })));
        }
        if dice.random_bool(0.3) {
            let is_start = |it: &&Event| [Action::On(node), Action::Recover(node)].contains(&it.action);
            for after in storm().filter(is_start).map(|start| start.at.max(*at)).chain([*at]) {
                let at = (after + soon(dice, 3600.0)).min(peace - LAST_REFUND_BEFORE);
                pranks.push((at, node, Prank::Refund { seller, customer: purchase.payer }));
            }
        }
    }
    pranks
}

/// The scenario with the refunds that were keyed in, and the releases of those that were held.
pub fn with_refunds(scenario: &Scenario, refunds: &[Event]) -> Scenario {
    let mut played = scenario.clone();
    played.events.splice(..0, refunds.iter().cloned());
    played.events.sort_by_key(|event| event.at);
    played
}

fn has_forgotten(scenario: &Scenario, node: NodeId, by: Time) -> bool {
    let is_loss = |it: &Event| [Action::Restore(node), Action::Destroy(node)].contains(&it.action);
    scenario.events.iter().any(|event| event.at <= by && is_loss(event))
}

/// The numbers at which each request was signed.
type Signings = BTreeMap<RequestId, BTreeSet<u32>>;

fn signings(record: &Record) -> Signings {
    let mut signings = Signings::new();
    for (_, seen) in &record.history {
        if let Seen::Notice(Notice::Signed { request, seq }) = seen {
            signings.entry(*request).or_default().insert(*seq);
        }
    }
    signings
}

/// The payment, and any that a record cannot tell from it: those of the same sum that were signed at one of its numbers,
/// if both were lost with no outcome.
fn alike<'a>(payment: &Fate<Purchase>, fates: &'a Fates, signings: &Signings) -> Vec<&'a Fate<'a, Purchase>> {
    let terms = |it: &Fate<Purchase>| (it.what.payer, it.what.payee, it.what.amount, it.told);
    let shares_number = |it: &Fate<Purchase>| {
        signings.get(&it.request).zip(signings.get(&payment.request)).is_some_and(|(a, b)| !a.is_disjoint(b))
    };
    let is_twin = |it: &Fate<Purchase>| it.told.is_none() && terms(it) == terms(payment) && shares_number(it);
    fates.payments.iter().filter(|it| it.request == payment.request || is_twin(it)).collect()
}

/// How a till showed a sale.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    PaidBy(MemberId, u32),
    MayBePaid,
    Unpaid,
}

/// Notes what the tills show, and later holds it against the certificates.
#[derive(Default)]
pub struct Tills {
    /// Each change, with the last time that it was still so.
    sightings: BTreeMap<RequestId, Vec<(Time, Shown)>>,
    looked_at: Time,
}

impl Tills {
    pub fn look(&mut self, simulation: &Simulation<impl Watcher>) {
        self.looked_at = simulation.now();
        let sellers = BTreeSet::from_iter(simulation.trade().sales.values().map(|sale| sale.seller));
        for Till { paid, unpaid, .. } in sellers.into_iter().filter_map(|seller| simulation.till(seller)) {
            let paid = (paid.iter())
                .filter_map(|it| Some((it.sale.as_ref()?.id, Shown::PaidBy(it.taking.payer, it.taking.seq))));
            let unpaid = unpaid
                .iter()
                .map(|it| (it.sale.id, if it.may_be_paid { Shown::MayBePaid } else { Shown::Unpaid }));
            for (id, shown) in paid.chain(unpaid) {
                let sightings = self.sightings.entry(id).or_default();
                sightings.pop_if(|(_, last)| *last == shown);
                sightings.push((self.looked_at, shown));
            }
        }
    }

    /// How many sales are shown as paid, and of how many the till cannot tell.
    pub fn count(&self) -> (usize, usize) {
        let last = || self.sightings.keys().filter_map(|id| self.last_shown(*id));
        (
            last().filter(|it| matches!(it, Shown::PaidBy(..))).count(),
            last().filter(|it| *it == Shown::MayBePaid).count(),
        )
    }

    /// `None` if the sale has gone with a disk.
    fn last_shown(&self, id: RequestId) -> Option<Shown> {
        self.sightings.get(&id)?.last().filter(|(at, _)| *at == self.looked_at).map(|&(_, shown)| shown)
    }

    /// What is wrong, given that the valley has had time to settle.
    pub fn findings(
        &self,
        scenario: &Scenario,
        record: &Record,
        simulation: &Simulation<impl Watcher>,
    ) -> Vec<String> {
        let (fates, signings) = (&Fates::of(scenario, record), signings(record));
        let (mut findings, trade) = (Vec::new(), simulation.trade());
        let mut demand = |holds: bool, promise: &str, id: RequestId| {
            let name = scenario.request_names.get(&id).cloned().unwrap_or_else(|| format!("{id:?}"));
            findings.extend((!holds).then(|| format!("broken: {promise} ({name})")));
        };
        let mut sales_paid = BTreeMap::new();
        for (&id, sale) in &trade.sales {
            let (till, sightings) =
                (scenario.handset_of(sale.seller), self.sightings.get(&id).map_or(&[][..], Vec::as_slice));
            let payment = fates.payments.iter().find(|it| it.request == id && trade.purchases.contains(&id));
            let alike = payment.map(|payment| alike(payment, fates, &signings)).unwrap_or_default();
            for (place, &(at, shown)) in sightings.iter().enumerate() {
                let Shown::PaidBy(payer, seq) = shown else { continue };
                let is_paid =
                    alike.iter().any(|it| it.what.payer == payer && it.arrived.is_some_and(|it| it <= at));
                let was_signed = signings.get(&id).is_some_and(|numbers| numbers.contains(&seq));
                demand(is_paid && was_signed, "a sale that was not paid is never shown as paid", id);
                demand(*sales_paid.entry((payer, seq)).or_insert(id) == id, "one payment pays one sale", id);
                let stays = sightings.get(place + 1).is_none_or(|&(by, _)| has_forgotten(scenario, till, by));
                demand(stays, "a sale that is shown as paid stays so", id);
            }
            if payment.is_none() || alike.iter().any(|it| it.arrived.is_none()) {
                continue;
            }
            let last = self.last_shown(id);
            demand(last != Some(Shown::Unpaid), "a sale that was paid is not left as unpaid", id);
            let may_not_know = has_forgotten(scenario, till, self.looked_at) && last.is_none();
            demand(
                may_not_know || matches!(last, Some(Shown::PaidBy(..))),
                "a sale that was paid shows as paid",
                id,
            );
        }
        let mut refunded = BTreeSet::new();
        for refund in fates.payments.iter().filter(|it| it.arrived.is_some()) {
            if let PaidFor::Refund(seq) = refund.what.paid_for {
                demand(
                    refunded.insert((refund.what.payee, seq)),
                    "a taking is refunded once",
                    refund.request,
                );
            }
        }
        findings
    }
}
