//! When a purse has its next order signed, and what it fetches or proves first.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_ledger::wallet::{Keyed, Verdict};

use super::Purse;
use crate::papers::{Deed, PaidFor, Reason, SaleLink};
use crate::turn::Turn;
use crate::wallet::attempt::Attempt;
use crate::wallet::bustle::Bustle;

/// Behind a payment that is stuck, the next is often the same one again. For this long it is left unsigned, and so can
/// surely be released.
const SECOND_THOUGHTS: Duration = Duration::from_secs(60);
/// Payments that are keyed in within so long keep their order during a check. A later one does not wait for it.
const ONE_SITTING: Duration = Duration::from_secs(120);

impl Purse {
    pub(super) fn sign_next(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let was_unlocking = self.payer.is_unlocking();
        self.release_doubtful_refunds(turn);
        let funds = self.credit_left(turn) + self.till.at_least();
        self.payer.hold_uncovered_lines(&mut turn.context(), funds);
        self.give_way(turn);
        let is_lapsing = self.payer.payments().lapsing().next().is_some();
        let has_request = self.payer.payments().first_in_line().is_some();
        if self.payer.lacks_epoch()
            && (is_lapsing || has_request || self.payer.wants_lease() || self.can_heed(turn))
        {
            self.claims.cancel_appointment();
            self.payer.claim(&mut turn.context());
            #[cfg(feature = "lying")]
            if !self.payer.lacks_epoch() && !self.payer.is_unlocking() {
                return self.sign_next(turn, bustle);
            }
        } else if is_lapsing {
            self.payer.sign_lapse(&mut turn.context());
        } else if has_request {
            self.sign_request(turn);
            self.keep_up_if_stalled(turn);
        } else if self.payer.owes_fence() {
            self.payer.sign_fence(&mut turn.context());
        } else if self.claims.is_due(turn.now) || self.claims.keeps_appointment(turn, &self.payer, bustle) {
            self.payer.claim(&mut turn.context());
        } else {
            self.sign_heed_or_lease(turn);
        }
        if !self.payer.is_open_number_free() {
            self.account_check.note_signing(turn.now);
        } else if self.payer.is_unlocking() && !was_unlocking {
            self.sign_next(turn, bustle);
        }
    }

    /// A request can lack its verdict for as long as another ward is down, and the device must catch up, take over,
    /// heed its limit and take a lease meanwhile.
    fn keep_up_if_stalled(&mut self, turn: &mut Turn) {
        let lacks_verdict = self.payer.next_to_sign().is_some_and(|(_, keyed)| {
            let verdict = self.payer.verdict(keyed, self.till.bounds(), turn.charter);
            matches!(verdict, Verdict::AwaitTerms | Verdict::AwaitTakings)
        });
        if !lacks_verdict || !self.payer.is_open_number_free() {
            return;
        }
        let is_due = self.claims.is_due(turn.now);
        if is_due && self.payer.owes_fence() {
            self.payer.sign_fence(&mut turn.context());
        } else if is_due {
            self.payer.claim(&mut turn.context());
        } else {
            self.sign_heed_or_lease(turn);
        }
        self.claims.note_line_stalled(self.payer.is_open_number_free());
    }

    fn sign_heed_or_lease(&mut self, turn: &mut Turn) {
        if self.can_heed(turn) {
            self.payer.sign_heed(&mut turn.context());
        } else if self.payer.wants_lease() {
            self.payer.sign_lease(&mut turn.context());
        }
    }

    /// A payment may need takings that the witnesses can neither prove nor rule out, which can last for
    /// good, or that the relays are too busy to be asked about. Or its refusal may wait for a relay's word on the terms.
    /// The oldest request that does not wait goes first. That is judged afresh until one is signed, or a later request
    /// could spend the very takings that an earlier one has waited for.
    pub(super) fn give_way(&mut self, turn: &mut Turn) {
        let may_pass = self.till.spares_check(turn) || self.till.checker.has_dragged();
        let mut line = Vec::from_iter(self.payer.payments().line().map(|(_, it)| it).enumerate());
        line.sort_by_key(|(_, it)| it.place);
        let latest = line.last().map(|(_, it)| it.keyed_at);
        let is_stuck = |keyed: &Keyed| {
            let (payee, amount) = (keyed.purchase.payee, i128::from(keyed.purchase.amount));
            if keyed.wants_release {
                false
            } else if self.is_surely_refused(turn, payee, amount) {
                !self.payer.may_refuse(keyed, turn.charter)
            } else {
                let has_waited = latest.is_some_and(|at| keyed.keyed_at + ONE_SITTING <= at);
                let spendable =
                    if may_pass || has_waited { Some(self.till.at_least()) } else { self.till.at_most() };
                spendable.is_some_and(|spendable| amount > self.credit_left(turn) + spendable)
            }
        };
        let (passed, rest) = line.split_at(line.iter().take_while(|(_, it)| is_stuck(it)).count());
        let is_refused =
            |it: &&Keyed| self.is_surely_refused(turn, it.purchase.payee, it.purchase.amount.into());
        let refused = passed.iter().map(|&(_, it)| it).filter(is_refused).map(|it| it.place).max();
        if let Some(&(place @ 1.., _)) = rest.first() {
            self.payer.let_pass(&mut turn.context(), place);
        }
        refused.inspect(|&place| self.payer.inquiry.want(place));
    }

    /// Chains on the requests that are next in line, as far as it is plain what becomes of them.
    pub(super) fn sign_ahead(&mut self, turn: &mut Turn) {
        let (now, is_stuck) = (turn.now, self.is_stuck());
        let may_be_regretted =
            |keyed: &Keyed| is_stuck && !keyed.wants_release && now.since(keyed.keyed_at) < SECOND_THOUGHTS;
        while self.payer.next_to_sign().is_some_and(|(_, keyed)| !may_be_regretted(keyed))
            && self.sign_request(turn)
        {}
    }

    /// Has the next request signed, or sends for what it waits for. Says whether it was signed.
    fn sign_request(&mut self, turn: &mut Turn) -> bool {
        let Some((request, keyed)) = self.payer.next_to_sign() else { return false };
        // Only a till waits for a link. A bare note follows the certificate.
        let memo = keyed.purchase.memo().filter(|it| it.paid_for != PaidFor::Anything);
        let (place, takings) = (keyed.place, self.till.bounds());
        match self.payer.verdict(keyed, takings, turn.charter) {
            Verdict::Pay { from_takings }
                if !self.evidence.prove_in_turn(turn, &mut self.till, self.ward, from_takings) =>
            {
                return false;
            }
            Verdict::AwaitTerms => self.payer.inquiry.want(place),
            Verdict::AwaitTakings if self.payer.is_open_number_free() => self.till.hurry_check(turn.now),
            _ => {}
        }
        let Some(order) = self.payer.sign_request(&mut turn.context(), takings) else { return false };
        if order.deed == Deed::Void(Reason::Refused) {
            self.refusals.note_obstacle(
                turn,
                &self.payer,
                &self.till,
                request,
                self.payer.signed_cost(turn.charter),
            );
        }
        let link = |memo| {
            SaleLink::make_chained(&order, self.payer.account().next, &memo, self.payer.key(), turn.charter)
        };
        if let Some(link) = memo.and_then(link) {
            self.telling.add(turn, order, link);
        }
        true
    }

    /// Shows the ward what it needs to see before it can vote for the signed order, or for the one that is being
    /// finished in its place. A closing may have dropped some of what that was first voted for on.
    pub(super) fn prove_funds(&mut self, turn: &mut Turn) {
        let finishing = self.finishing.filter(|order| order.seq == self.payer.account().next);
        let [own, other] = [
            self.payer.signed_cost(turn.charter),
            finishing.map_or(0, |order| self.payer.cost_of(order, turn.charter)),
        ]
        .map(|cost| cost - self.credit_left(turn));
        if other > self.till.at_least() {
            self.till.hurry_check(turn.now);
        }
        let from_takings = own.max(other).min(self.till.at_least());
        self.evidence.prove(turn, &mut self.till, self.ward, from_takings);
    }

    /// Whether a lowered limit is to be made binding, and the ward has seen that the balance is within it.
    fn can_heed(&mut self, turn: &mut Turn) -> bool {
        let from_takings = -self.credit_left(turn);
        self.payer.limit_to_heed(turn.charter).is_some()
            && from_takings <= self.till.at_least()
            && self.evidence.prove(turn, &mut self.till, self.ward, from_takings)
    }

    /// For a signed payment that the terms have since barred, or left uncovered.
    pub(super) fn refuse_if_curbed(&mut self, turn: &mut Turn) {
        let Some((payee, amount)) = self.payer.account().signed.and_then(|order| order.payment()) else {
            return;
        };
        let from_takings = i128::from(amount) - self.credit_left(turn);
        let is_covered = from_takings <= 0 || from_takings <= self.till.at_least();
        if is_covered && !turn.charter.bars(self.member, payee)
            || self.payer.wish() != self.payer.account().signed
        {
            return;
        }
        if !self.is_surely_refused(turn, payee, amount.into()) {
            self.till.hurry_check(turn.now);
        } else if self.payer.refuse_if_curbed(self.till.bounds(), turn.charter) {
            self.attempt = Some(Attempt::new(turn.now));
            // A life that an old disk has forgotten may have refused it already, for another reason.
            if let Some((request, _)) = self.payer.payments().first_in_line().filter(|_| self.is_current()) {
                self.refusals.note_obstacle(turn, &self.payer, &self.till, request, 0);
            }
        }
    }
}
