//! Asking the witnesses before a refusal, and why each payment was refused. The reason is saved as the refusal is chosen,
//! since the balance and the terms move on.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_ledger::wallet::{Keyed, Payer, Verdict};

use super::shared_fence::{has_large_market, is_in_large_crowd};
use crate::message::Try;
use crate::parameters::checks::{CONGESTED_GAP, PROMPT_TRIES};
use crate::parameters::queries::BUSY_POLL;
use crate::query::Query;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;
use crate::wallet::checker::Demand;
use crate::wallet::client::{Obstacle, Purchase};
use crate::wallet::till::Till;

const OBSTACLES: Table<(MemberId, RequestId), Obstacle> = Table::new(0x45);
const FIRST_TRY: Try = Try { number: 0, is_urgent: true };

pub(super) struct Refusals {
    obstacles: BTreeMap<RequestId, Obstacle>,
    /// While a request that would be refused waits for the witnesses.
    query: Option<Query>,
}

impl Refusals {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let own = OBSTACLES.load::<Vec<_>>(disk)?.into_iter().filter(|((payer, _), _)| *payer == member);
        Ok(Self { obstacles: own.map(|((_, request), obstacle)| (request, obstacle)).collect(), query: None })
    }

    pub fn obstacle(&self, request: RequestId) -> Option<Obstacle> {
        self.obstacles.get(&request).copied()
    }

    pub fn due(&self) -> Option<Time> {
        self.query.map(|it| it.due)
    }

    /// Keeps asking while a request waits for the witnesses' word. A busy market has hundreds of refusals for want of
    /// funds and no airtime for them, so until it ends such a one is asked about only if it holds the open number.
    pub fn handle_timeout(&mut self, turn: &mut Turn, payer: &mut Payer, till: &mut Till, bustle: &Bustle) {
        if undecided(turn, payer, till).next().is_some() {
            weigh_views(turn, payer, till);
        }
        if undecided(turn, payer, till).next().is_none() {
            return self.query = None;
        }
        let first = payer.payments().first_in_line().map(|(_, it)| &it.purchase);
        let holds_number = payer.account().signed.is_some() && would_refuse(turn, payer, till, first);
        let is_barred = |it: &&Keyed| turn.charter.bars(till.member, it.purchase.payee);
        let short = undecided(turn, payer, till).filter(|it| !is_barred(it));
        let since = short.map(|it| payer.payments().pending_since(it, till.started_at)).max();
        let is_common = !holds_number && !undecided(turn, payer, till).any(|it| is_barred(&it));
        // Another answer from old totals would add nothing, and a ward makes no refresh during its market.
        let lacks_only_totals = undecided(turn, payer, till)
            .all(|it| payer.knows_terms_for(it.place, turn.charter) && !payer.may_refuse(it, turn.charter));
        let is_congested = turn.carrier.is_market_day() && !turn.are_relays_idle() || turn.is_any_jam_on();
        // One who is still in the square can hear that trade has ended.
        let is_left_over =
            !turn.carrier.is_in_square() && since.is_some_and(|at| bustle.visit.has_left_over(turn, at));
        let awaits_close = spares_relays(turn, bustle)
            || is_left_over && turn.carrier.is_market_day() && has_large_market(turn, till.member);
        let query = self.query.get_or_insert(Query::from_try(turn.now, FIRST_TRY));
        // What is left over from a market needs fresh totals too, and one answer can bring both.
        let lacks_only_totals = lacks_only_totals
            || is_common && is_left_over && turn.is_any_jam_on() && query.tries() < PROMPT_TRIES;
        let is_too_soon =
            lacks_only_totals && is_congested && query.has_asked_within(turn.now, CONGESTED_GAP);
        if query.due <= turn.now && (is_too_soon || is_common && awaits_close) {
            query.due = turn.after_about(BUSY_POLL);
        } else if let Some(attempt) = query.poll(turn) {
            let demand = if lacks_only_totals { Demand::Fresh } else { Demand::Any };
            till.ask_for_views(turn, demand, since, attempt);
        }
    }

    /// For a request that this device has just chosen to refuse, behind signed payments of so much. If it knows of nothing
    /// that stands in the way, no reason is kept.
    pub fn note_obstacle(
        &mut self,
        turn: &mut Turn,
        payer: &Payer,
        till: &Till,
        request: RequestId,
        ahead: i128,
    ) {
        let Some(purchase) = payer.payments().get(request).map(|it| &it.purchase) else { return };
        let left_with = |takings: i128| (payer.credit_left(turn.charter) + takings - ahead).max(0);
        let (least, most) = (left_with(till.at_least()), payer.takings_at_most(till.bounds()).map(left_with));
        let obstacle = if turn.charter.is_frozen(till.member) {
            Obstacle::Frozen
        } else if turn.charter.bars(till.member, purchase.payee) {
            Obstacle::Leaving
        } else if let Some(left) = most.filter(|&most| i128::from(purchase.amount) > most) {
            if left == least { Obstacle::Funds { left } } else { Obstacle::UnknownFunds }
        } else {
            return;
        };
        OBSTACLES.put(turn.writes(), &(till.member, request), &obstacle);
        self.obstacles.insert(request, obstacle);
    }
}

/// A client is about to key this in. If the witnesses answer first, its refusal needs no certificate.
pub(in crate::wallet) fn announce(
    turn: &mut Turn,
    payer: &mut Payer,
    till: &mut Till,
    purchase: &Purchase,
    bustle: &Bustle,
) {
    payer.inquiry.announce(turn.now);
    if awaits_witnesses(turn, payer, till, purchase, bustle) {
        let since = (!turn.charter.bars(till.member, purchase.payee)).then_some(turn.now);
        till.ask_for_views(turn, Demand::Any, since, FIRST_TRY);
    }
}

/// For the purchase that was announced last.
pub(in crate::wallet) fn awaits_witnesses(
    turn: &mut Turn,
    payer: &mut Payer,
    till: &mut Till,
    purchase: &Purchase,
    bustle: &Bustle,
) -> bool {
    if !would_refuse(turn, payer, till, [purchase]) || spares_relays(turn, bustle) {
        return false;
    }
    weigh_views(turn, payer, till);
    !payer.inquiry.is_announcement_answered()
}

/// A large market counts from its opening: no ward refreshes its totals then, and a stall that waits for an answer hears no
/// certificates.
fn spares_relays(turn: &Turn, bustle: &Bustle) -> bool {
    bustle.is_at_busy_market(turn) || is_in_large_crowd(turn) && bustle.is_thronged(turn)
}

/// Whether one of these is barred or uncovered, by what the handset knows without its witnesses.
fn would_refuse<'a>(
    turn: &Turn,
    payer: &Payer,
    till: &Till,
    purchases: impl IntoIterator<Item = &'a Purchase>,
) -> bool {
    !payer.is_retired()
        && purchases.into_iter().any(|it| {
            turn.charter.bars(till.member, it.payee)
                || till
                    .at_most()
                    .is_some_and(|most| payer.credit_left(turn.charter) + most < it.amount.into())
        })
}

/// Views that tell of takings which the till lacks begin a check, and that fetches them.
pub(super) fn weigh_views(turn: &mut Turn, payer: &mut Payer, till: &mut Till) {
    let takings = till.drawers.iter().map(|drawer| &drawer.held);
    payer.hear_witnesses(&till.checker.views, takings, till.started_at, turn.charter);
    if payer.takings_at_most(till.bounds()) != till.at_most() && !till.checker.is_pending() {
        till.checker.want(Demand::Any, turn.now);
        till.review_check(turn);
    }
}

/// The requests that the handset would refuse if it did not have to ask.
fn undecided<'a>(turn: &Turn, payer: &'a Payer, till: &Till) -> impl Iterator<Item = &'a Keyed> {
    let awaiting = payer
        .next_to_sign()
        .filter(|(_, it)| payer.verdict(it, till.bounds(), turn.charter) == Verdict::AwaitTerms);
    let is_undecided = move |&(request, it): &(RequestId, &Keyed)| {
        let is_decided = || {
            payer.may_refuse(it, turn.charter)
                && payer.is_surely_refused(
                    it.purchase.payee,
                    it.purchase.amount.into(),
                    till.bounds(),
                    turn.charter,
                )
        };
        awaiting.unzip().0 == Some(request)
            || would_refuse(turn, payer, till, [&it.purchase]) && !is_decided()
    };
    payer.payments().line().filter(is_undecided).map(|(_, it)| it)
}
