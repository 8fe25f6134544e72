//! What a purse signs at its open number, and at those that follow.

use harrow_base::{Duration, Time};

use super::Purse;
use crate::papers::{Deed, Mark, Order, Reason, SaleLink, SignedOrder};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::attempt::Attempt;
use crate::wallet::client::{Notice, Purchase};
use crate::wallet::payments::Keyed;

/// Behind a payment that is stuck, the next is often the same one again. For this long it is left unsigned, and so can
/// surely be released.
const SECOND_THOUGHTS: Duration = Duration::from_secs(60);

impl Purse {
    pub(super) fn sign_next(&mut self, turn: &mut Turn) {
        self.give_way(turn);
        let (deed, mark) = if let Some((_, keyed)) = self.payments.lapsing().next() {
            let kept = self.mark_for(keyed).random & Mark::KEPT;
            (Deed::Void(Reason::Released), Some(keyed.lapse_mark() | kept))
        } else if let Some((request, keyed)) = self.payments.first_in_line() {
            let (keyed, seq) = (keyed.clone(), self.account.next);
            let Some(deed) = self.decide(turn, &keyed) else { return };
            let is_payment = matches!(deed, Deed::Pay { .. });
            if is_payment {
                turn.effects.notices.push(Notice::Signed { request, seq });
            }
            let is_marked = !is_payment || self.payments.needs_mark(&keyed) || !self.is_sole_signer;
            (deed, is_marked.then_some(self.mark_for(&keyed).random))
        } else if self.fence_at.or(self.scrub_fence_at).is_some_and(|at| at <= turn.now)
            || self.keeps_appointment(turn)
        {
            self.fence_mark = self.draw_mark(turn);
            (Deed::Void(Reason::Fence), Some(self.fence_mark))
        } else if let Some(deed) = self.deed_to_heed(turn) {
            self.fence_mark = self.draw_mark(turn);
            (deed, Some(self.fence_mark))
        } else {
            return;
        };
        let all_receipted = !self.is_guest && self.deliveries.are_receipted();
        let mark = mark.map(|random| Mark { random, is_guest: self.is_guest });
        let order = Order { payer: self.member, seq: self.account.next, deed, mark, all_receipted };
        (self.account.signed, self.lookout.signed_at) = (Some(order), turn.now);
        self.save(turn);
        let keyed = self.payments.first_in_line().map(|(_, keyed)| keyed);
        if let Some(link) = keyed.and_then(|keyed| self.link_for(turn, &order, &keyed.purchase)) {
            self.telling.add(turn, order, link);
        }
    }

    /// A payment may need takings that the witnesses can neither prove nor rule out (`open_votes.rs`), which can last for
    /// good, or that the relays are too busy to be asked about. Or its refusal may wait for a relay's word on the terms.
    /// The next request that can be decided goes before it.
    fn give_way(&mut self, turn: &mut Turn) {
        let on_disk = || self.spares_summaries(turn).then(|| self.till.at_least());
        let spendable = self.till.spendable_at_most().or_else(on_disk);
        let is_stuck = |keyed: &Keyed| {
            let (payee, amount) = (keyed.purchase.payee, i128::from(keyed.purchase.amount));
            if keyed.wants_release {
                false
            } else if self.is_surely_refused(turn, payee, amount) {
                !self.knows_terms_for(turn, keyed.place)
            } else {
                spendable.is_some_and(|spendable| amount > self.credit_left(turn) + spendable)
            }
        };
        let stuck = self.payments.line().take_while(|(_, keyed)| is_stuck(keyed)).count();
        let is_refused =
            |it: &&Keyed| self.is_surely_refused(turn, it.purchase.payee, it.purchase.amount.into());
        let passed = self.payments.line().take(stuck).map(|(_, keyed)| keyed);
        if let Some(place) = passed.filter(is_refused).map(|keyed| keyed.place).max() {
            self.inquiry.want(place);
        }
        if stuck > 0 {
            self.payments.move_to_front(turn, stuck);
        }
    }

    /// The run in which a guest's request was keyed in may still be going on another device, and must be able to tell
    /// from the closed books that this one has ended it.
    pub(super) fn mark_for(&self, keyed: &Keyed) -> Mark {
        let is_inherited = self.is_guest && !self.payments.is_fresh(keyed);
        Mark {
            random: if is_inherited { keyed.mark | Mark::KEPT } else { keyed.mark },
            is_guest: self.is_guest,
        }
    }

    fn link_for(&self, turn: &Turn, order: &Order, purchase: &Purchase) -> Option<SaleLink> {
        SaleLink::make_chained(order, self.account.next, &purchase.memo()?, &self.secret, turn.charter)
    }

    /// Chains on the requests that are next in line, as far as it is plain what becomes of them.
    pub(in crate::wallet) fn sign_ahead(&mut self, turn: &mut Turn) {
        let Some(first) = self.account.signed.filter(Order::is_for_request) else { return };
        if self.payments.lapsing().next().is_some() {
            return;
        }
        // A request from before the start may be on another copy of this disk, which would chain other orders to it.
        if !self.payments.first_in_line().is_some_and(|(_, keyed)| self.payments.is_fresh(keyed)) {
            return;
        }
        let is_stuck = self.attempt.as_ref().is_some_and(Attempt::is_repeated);
        let may_be_regretted =
            |keyed: &Keyed, now: Time| is_stuck && now.since(keyed.keyed_at) < SECOND_THOUGHTS;
        while self.account.ahead.len() < SignedOrder::AHEAD_MAX {
            let place = 1 + self.account.ahead.len();
            let Some((request, keyed)) = self
                .payments
                .line()
                .nth(place)
                .filter(|(_, keyed)| keyed.wants_release || !may_be_regretted(keyed, turn.now))
            else {
                break;
            };
            let Purchase { payee, amount, .. } = keyed.purchase;
            let cost = self.signed_cost(turn) + i128::from(amount);
            let from_takings = cost - self.credit_left(turn);
            let deed = if keyed.wants_release {
                Deed::Void(Reason::Released)
            } else if self.is_surely_refused(turn, payee, cost - self.signed_to_self()) {
                if !self.knows_terms_for(turn, keyed.place) {
                    self.inquiry.want(keyed.place);
                    break;
                }
                Deed::Void(Reason::Refused)
            } else if from_takings <= self.till.at_least()
                && self.evidence.prove(turn, &mut self.till, self.ward, from_takings)
            {
                Deed::Pay { payee, amount }
            } else {
                break;
            };
            let is_payment = matches!(deed, Deed::Pay { .. });
            let seq = first.seq + place as Seq;
            let mark = (!is_payment || self.payments.needs_mark(keyed) || first.mark.is_some())
                .then_some(self.mark_for(keyed));
            let order = Order { seq, deed, mark, all_receipted: false, ..first };
            if let Some(link) = self.link_for(turn, &order, &keyed.purchase) {
                self.telling.add(turn, order, link);
            }
            self.account.ahead.push(order);
            turn.effects.notices.extend(is_payment.then_some(Notice::Signed { request, seq }));
            self.save(turn);
        }
    }

    fn signed_cost(&self, turn: &Turn) -> i128 {
        self.account.signed.iter().chain(&self.account.ahead).map(|&order| self.cost_of(turn, order)).sum()
    }

    /// That comes back as takings once it is settled.
    fn signed_to_self(&self) -> i128 {
        let payments = self.account.signed.iter().chain(&self.account.ahead).filter_map(Order::payment);
        payments.filter(|(payee, _)| *payee == self.member).map(|(_, amount)| i128::from(amount)).sum()
    }

    /// What to sign for a request, or `None` until the wards have said more about the member's takings, or a relay
    /// about the terms.
    fn decide(&mut self, turn: &mut Turn, keyed: &Keyed) -> Option<Deed> {
        let Purchase { payee, amount, .. } = keyed.purchase;
        let from_takings = i128::from(amount) - self.credit_left(turn);
        if keyed.wants_release {
            Some(Deed::Void(Reason::Released))
        } else if self.is_surely_refused(turn, payee, amount.into()) {
            self.seek_terms_for(turn, keyed.place).then_some(Deed::Void(Reason::Refused))
        } else if from_takings > self.till.at_least() {
            self.seek_takings(turn);
            None
        } else {
            self.evidence
                .prove(turn, &mut self.till, self.ward, from_takings)
                .then_some(Deed::Pay { payee, amount })
        }
    }

    /// Shows the ward what it needs to see before it can vote for the signed order, or for the one that is being
    /// finished in its place. A closing may have dropped some of what that was first voted for on.
    pub(in crate::wallet) fn prove_funds(&mut self, turn: &mut Turn) {
        let finishing = self.finishing.filter(|order| order.seq == self.account.next);
        let [own, other] = [self.signed_cost(turn), finishing.map_or(0, |order| self.cost_of(turn, order))]
            .map(|cost| cost - self.credit_left(turn));
        if other > self.till.at_least() {
            self.till.hurry_uncertain(turn);
        }
        let from_takings = own.max(other).min(self.till.at_least());
        self.evidence.prove(turn, &mut self.till, self.ward, from_takings);
    }

    /// What the member would like the open number to be settled by.
    pub(in crate::wallet) fn wish(&self) -> Option<Order> {
        let signed = self.account.signed?;
        let is_curbed = self.curbed_at == Some(signed.seq);
        let stopped = (self.payments.first_in_line())
            .filter(|(_, keyed)| (keyed.wants_release || is_curbed) && signed.payment().is_some());
        Some(stopped.map_or(signed, |(_, keyed)| {
            let mark = Some(self.mark_for(keyed));
            let reason = if keyed.wants_release { Reason::Released } else { Reason::Refused };
            Order { deed: Deed::Void(reason), mark, ..signed }
        }))
    }
}
