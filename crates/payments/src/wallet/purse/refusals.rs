//! Asking the witnesses before a refusal, and why each payment was refused. The reason is saved as the refusal is chosen,
//! since the balance and the terms move on.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;
use harrow_ledger::wallet::{Keyed, Verdict};

use super::Purse;
use crate::message::Try;
use crate::parameters::checks::CONGESTED_GAP;
use crate::parameters::queries::BUSY_POLL;
use crate::query::Query;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;
use crate::wallet::checker::Demand;
use crate::wallet::client::{Obstacle, Purchase};

const OBSTACLES: Table<(MemberId, RequestId), Obstacle> = Table::new(0x45);
const FIRST_TRY: Try = Try { number: 0, is_urgent: true };

pub(super) fn load(member: MemberId, disk: &Disk) -> Result<BTreeMap<RequestId, Obstacle>, Damaged> {
    let own = OBSTACLES.load::<Vec<_>>(disk)?.into_iter().filter(|((payer, _), _)| *payer == member);
    Ok(own.map(|((_, request), obstacle)| (request, obstacle)).collect())
}

impl Purse {
    /// A client is about to key this in. If the witnesses answer first, its refusal needs no certificate.
    pub(in crate::wallet) fn announce(&mut self, turn: &mut Turn, purchase: &Purchase, bustle: &Bustle) {
        self.payer.inquiry.announce(turn.now);
        if self.awaits_witnesses(turn, purchase, bustle) {
            let since = (!turn.charter.bars(self.member, purchase.payee)).then_some(turn.now);
            self.till.ask_for_views(turn, Demand::Any, since, FIRST_TRY);
        }
    }

    /// For the purchase that was announced last.
    pub(in crate::wallet) fn awaits_witnesses(
        &mut self,
        turn: &mut Turn,
        purchase: &Purchase,
        bustle: &Bustle,
    ) -> bool {
        if !self.would_refuse(turn, [purchase]) || bustle.is_at_busy_market(turn) {
            return false;
        }
        self.weigh_views(turn);
        !self.payer.inquiry.is_announcement_answered()
    }

    /// Whether one of these is barred or uncovered, by what the handset knows without its witnesses.
    fn would_refuse<'a>(&self, turn: &Turn, purchases: impl IntoIterator<Item = &'a Purchase>) -> bool {
        !self.payer.is_retired()
            && purchases.into_iter().any(|it| {
                turn.charter.bars(self.member, it.payee)
                    || self
                        .till
                        .at_most()
                        .is_some_and(|most| self.credit_left(turn) + most < it.amount.into())
            })
    }

    /// Views that tell of takings which the till lacks begin a check, and that fetches them.
    pub(super) fn weigh_views(&mut self, turn: &mut Turn) {
        let till = &mut self.till;
        let takings = till.drawers.iter().map(|drawer| &drawer.held);
        self.payer.hear_witnesses(&till.checker.views, takings, till.started_at, turn.charter);
        if self.payer.takings_at_most(till.bounds()) != till.at_most() && !till.checker.is_pending() {
            till.checker.want(Demand::Any, turn.now);
            till.review_check(turn);
        }
    }

    /// Keeps asking while a request waits for the witnesses' word. A busy market has hundreds of refusals for want of
    /// funds and no airtime for them, so there such a one is asked about only if it holds the open number.
    pub(super) fn tend_refusals(&mut self, turn: &mut Turn, bustle: &Bustle) {
        if self.has_undecided_refusal(turn) {
            self.weigh_views(turn);
        }
        if !self.has_undecided_refusal(turn) {
            return self.refusal_query = None;
        }
        let first = self.payer.payments().first_in_line().map(|(_, it)| &it.purchase);
        let holds_number = self.payer.account().signed.is_some() && self.would_refuse(turn, first);
        let is_barred = |it: &&Keyed| turn.charter.bars(self.member, it.purchase.payee);
        let short = self.undecided(turn).filter(|it| !is_barred(it));
        let since = short.map(|it| self.payer.payments().pending_since(it, self.till.started_at)).max();
        let is_common = !holds_number && !self.undecided(turn).any(|it| is_barred(&it));
        // Another answer from old totals would add nothing, and a ward makes no refresh during its market.
        let lacks_only_totals = self.undecided(turn).all(|it| {
            self.payer.knows_terms_for(it.place, turn.charter) && !self.payer.may_refuse(it, turn.charter)
        });
        let is_congested = turn.carrier.is_market_day() && !turn.are_relays_idle() || turn.is_any_jam_on();
        let query = self.refusal_query.get_or_insert(Query::from_try(turn.now, FIRST_TRY));
        let is_too_soon =
            lacks_only_totals && is_congested && query.has_asked_within(turn.now, CONGESTED_GAP);
        if query.due <= turn.now && (is_too_soon || is_common && bustle.is_at_busy_market(turn)) {
            query.due = turn.after_about(BUSY_POLL);
        } else if let Some(attempt) = query.poll(turn) {
            let demand = if lacks_only_totals { Demand::Fresh } else { Demand::Any };
            self.till.ask_for_views(turn, demand, since, attempt);
        }
    }

    fn has_undecided_refusal(&self, turn: &Turn) -> bool {
        self.undecided(turn).next().is_some()
    }

    /// The requests that the handset would refuse if it did not have to ask.
    fn undecided(&self, turn: &Turn) -> impl Iterator<Item = &Keyed> {
        let awaiting = self.payer.next_to_sign().filter(|(_, it)| {
            self.payer.verdict(it, self.till.bounds(), turn.charter) == Verdict::AwaitTerms
        });
        let is_undecided = move |&(request, it): &(RequestId, &Keyed)| {
            let is_decided = || {
                self.payer.may_refuse(it, turn.charter)
                    && self.is_surely_refused(turn, it.purchase.payee, it.purchase.amount.into())
            };
            awaiting.unzip().0 == Some(request) || self.would_refuse(turn, [&it.purchase]) && !is_decided()
        };
        self.payer.payments().line().filter(is_undecided).map(|(_, it)| it)
    }

    /// For a request that this device has just chosen to refuse, behind signed payments of so much. If it knows of nothing
    /// that stands in the way, no reason is kept.
    pub(in crate::wallet) fn note_obstacle(&mut self, turn: &mut Turn, request: RequestId, ahead: i128) {
        let Some(purchase) = self.payer.payments().get(request).map(|it| &it.purchase) else { return };
        let left = (self.credit_left(turn) + self.till.at_least() - ahead).max(0);
        let obstacle = if turn.charter.is_frozen(self.member) {
            Obstacle::Frozen
        } else if turn.charter.bars(self.member, purchase.payee) {
            Obstacle::Leaving
        } else if i128::from(purchase.amount) > left {
            Obstacle::Funds { left }
        } else {
            return;
        };
        OBSTACLES.put(turn.writes(), &(self.member, request), &obstacle);
        self.obstacles.insert(request, obstacle);
    }
}
