//! Which new lines of a sheet look like payments that were made by hand, or under another name.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Table, Writes};
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::standing::derived_id;
use harrow_node::{Handset, Payment, Purchase};

use crate::api::Problem;
use crate::api::account::payments_of;
use crate::api::forms::State;
use crate::driver::Turn;
use crate::names::spelling;

/// The same sum to the same member so soon may be a sheet that is given again under another name. A weekly wage is not.
const REPEAT_WITHIN: Duration = Duration::from_secs(5 * 86_400);

/// Each line that was accepted, by its payer and the letters of its sheet's name.
const SHEET_LINES: Table<(MemberId, u64, RequestId), ()> = Table::new(0x5e);

pub fn remember(
    turn: &Turn<Handset>,
    payer: MemberId,
    likeness: &str,
    lines: impl Iterator<Item = RequestId>,
) -> Result<(), Problem> {
    let mut writes = Writes::default();
    lines.for_each(|id| SHEET_LINES.put(&mut writes, &(payer, derived_id(&likeness), id), &()));
    Ok(turn.store.keep(&writes)?)
}

pub fn letters(name: &str) -> String {
    spelling(name).chars().filter(|it| it.is_alphanumeric()).collect()
}

/// The payments that a new line may repeat, each with its id if this disk has that.
pub struct Repeats {
    /// Those of the last days, by payee and sum.
    recent: BTreeMap<(MemberId, Amount), Vec<Option<RequestId>>>,
    /// Those whose sheet or note has this sheet's name but for its punctuation, by payee.
    namesakes: BTreeMap<MemberId, Vec<(RequestId, Amount)>>,
    pub are_wanted: bool,
}

impl Repeats {
    pub fn new(
        turn: &Turn<Handset>,
        payer: MemberId,
        likeness: &str,
        are_wanted: bool,
    ) -> Result<Self, Problem> {
        let (rows, sheet) = (turn.store.table(SHEET_LINES.prefix)?, derived_id(&likeness));
        let lines: BTreeMap<_, ()> = SHEET_LINES.load(&rows).map_err(anyhow::Error::from)?;
        let mut repeats = Self { recent: BTreeMap::new(), namesakes: BTreeMap::new(), are_wanted };
        let is_recent = |date: Time| turn.node.date(turn.now).since(date) < REPEAT_WITHIN;
        let is_void = |it: &Payment| matches!(State::of(it), State::Refused | State::Released);
        for it in payments_of(turn.node, payer).iter().filter(|it| !is_void(it)) {
            let (payee, amount) = it.purchase.payment();
            if it.keyed_on.is_some_and(is_recent) || turn.now.since(it.keyed_at) < REPEAT_WITHIN {
                repeats.recent.entry((payee, amount)).or_default().push(Some(it.request));
            }
            let is_noted = !likeness.is_empty() && letters(&it.purchase.note) == likeness;
            if is_noted || lines.contains_key(&(payer, sheet, it.request)) {
                repeats.namesakes.entry(payee).or_default().push((it.request, amount));
            }
        }
        let past = turn.node.past_payments(payer).into_iter().filter(|&(_, date)| is_recent(date));
        past.filter_map(|(order, _)| order.payment())
            .for_each(|it| repeats.recent.entry(it).or_default().push(None));
        Ok(repeats)
    }

    /// The sum of one that is no line of this sheet.
    pub fn like(&self, purchase: &Purchase, lines: &BTreeSet<RequestId>) -> Option<Amount> {
        let mut recent = self.recent.get(&purchase.payment()).into_iter().flatten();
        let mut namesakes = self.namesakes.get(&purchase.payee).into_iter().flatten();
        let same = recent.any(|it| it.is_none_or(|id| !lines.contains(&id))).then_some(purchase.amount);
        same.or(namesakes.find(|(id, _)| !lines.contains(id)).map(|&(_, amount)| amount))
    }
}
