//! No balance goes below its limit, and audits and handsets agree with what payees hold.

use std::collections::{BTreeMap, VecDeque};

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;

use super::{Case, Inquiry};
use crate::fates::Certified;
use crate::{Action, Seen};

/// An audit may miss a payment that is younger than this.
const AUDIT_LAG: Duration = Duration::from_secs(3600);

impl<'a> Inquiry<'a> {
    /// Looks for any order of events in which every payment was affordable: each is granted as soon as it is
    /// signed, next in line and covered, and no payee may have held it before that.
    ///
    /// A payee can spend what their witnesses know of, without its certificate. So a signed payment that stays pending counts
    /// for its payee, if the last audit differs from what payees hold. That breaks a promise by itself, so no record passes for it.
    pub(super) fn check_limits(&mut self) {
        let signed = |certified: &Certified| certified.signed.unwrap_or(certified.received);
        let mut room: Vec<i128> =
            self.scenario.charter.members.iter().map(|member| member.credit_limit.into()).collect();
        let mut queues = vec![VecDeque::new(); room.len()];
        for (&(payer, _), certified) in &self.fates.certified {
            queues[payer.index()].push_back(certified);
        }
        let mut signings: Vec<(_, _, i128)> =
            self.fates.certified.values().map(|paid| (signed(paid), paid.taking.payer, 0)).collect();
        let (held, last_audit) = (self.bounds(|_| true, self.scenario.end), self.audits().pop());
        let is_in_doubt = |member: MemberId| {
            last_audit.is_some_and(|(_, it)| it.get(&member).copied().unwrap_or(0) != held[member.index()].0)
        };
        let pending =
            self.fates.payments.iter().filter(|it| it.arrived.or(it.erased).is_none() && it.told.is_none());
        let pending = pending.filter(|it| is_in_doubt(it.what.payer) || is_in_doubt(it.what.payee));
        signings.extend(pending.filter_map(|it| Some((it.signed?, it.what.payee, it.what.amount.into()))));
        signings.sort();
        let mut early = Vec::new();
        for (now, member, undelivered) in signings {
            room[member.index()] += undelivered;
            let mut payers = vec![member];
            while let Some(payer) = payers.pop().map(MemberId::index) {
                while let Some(paid) = queues[payer]
                    .pop_front_if(|next| signed(next) <= now && i128::from(next.taking.amount) <= room[payer])
                {
                    room[payer] -= i128::from(paid.taking.amount);
                    room[paid.taking.payee.index()] += i128::from(paid.taking.amount);
                    payers.push(paid.taking.payee);
                    early.extend((paid.received < now).then_some(paid));
                }
            }
        }
        for Certified { taking, .. } in early.into_iter().chain(queues.into_iter().flatten()) {
            let case = Case::Number(taking.payer, taking.seq);
            self.demand(false, "payments go in order, and leave no balance below its limit", case);
        }
    }

    fn audits(&self) -> Vec<(Time, &'a BTreeMap<MemberId, i128>)> {
        (self.record.history.iter())
            .filter_map(
                |(at, seen)| if let Seen::Audit(balances) = seen { Some((*at, balances)) } else { None },
            )
            .collect()
    }

    pub(super) fn check_audits(&mut self) {
        let audits = self.audits();
        let asked = self.scenario.events.iter().filter(|event| event.action == Action::Audit).count();
        self.demand(audits.len() == asked + 1, "every audit is answered", Case::Audit(self.scenario.end));
        for (place, &(at, balances)) in audits.iter().enumerate() {
            self.demand(balances.values().sum::<i128>() == 0, "an audit sums to zero", Case::Audit(at));
            let is_last = place + 1 == audits.len();
            let bounds = self.bounds(|paid| is_last || paid.received + AUDIT_LAG < at, at);
            for (member, (least, most)) in (0..).map(MemberId).zip(bounds) {
                let balance = balances.get(&member).copied().unwrap_or(0);
                let limit = i128::from(self.scenario.charter.member(member).credit_limit);
                self.demand(
                    balance >= -limit,
                    "an audit finds no balance below its limit",
                    Case::Member(member),
                );
                let promise = if is_last {
                    "the last audit matches what payees hold"
                } else {
                    "an audit is up to date"
                };
                self.demand((least..=most).contains(&balance), promise, Case::Member(member));
            }
        }
    }

    pub(super) fn check_balances(&mut self) {
        let shown: BTreeMap<_, _> = (self.record.history.iter())
            .filter_map(|(_, seen)| match *seen {
                Seen::Balance { member, amount, is_checked } => Some((member, (amount, is_checked))),
                _ => None,
            })
            .collect();
        for (member, (balance, _)) in (0..).map(MemberId).zip(self.bounds(|_| true, self.scenario.end)) {
            let (holds, promise) = match shown.get(&member) {
                // The handset does not vouch for it, so it is late, and not a wrong answer.
                Some(&(amount, false)) => (amount == balance, "an unchecked balance catches up in the end"),
                shown => (shown == Some(&(balance, true)), "a handset shows the true balance"),
            };
            self.demand(holds, promise, Case::Member(member));
        }
    }

    /// The least and the most that each member's balance can be, if some payments must be counted and any
    /// other that was signed by `now` may be.
    fn bounds(&self, must_count: impl Fn(&Certified) -> bool, now: Time) -> Vec<(i128, i128)> {
        let mut bounds = vec![(0, 0); self.scenario.charter.members.len()];
        for paid in self.fates.certified.values() {
            let amount = i128::from(paid.taking.amount);
            let sure = if must_count(paid) { amount } else { 0 };
            let possible = if paid.signed.is_none_or(|signed| signed <= now) { amount } else { sure };
            let (payer, payee) = (paid.taking.payer.index(), paid.taking.payee.index());
            bounds[payer] = (bounds[payer].0 - possible, bounds[payer].1 - sure);
            bounds[payee] = (bounds[payee].0 + sure, bounds[payee].1 + possible);
        }
        bounds
    }
}
