//! Paying many members from one spreadsheet. A sheet with any bad line pays nobody.
//!
//! Each line's id comes from the sheet's name, its payee and its note. So a sheet that is given again pays only its new lines.

mod repeats;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::post;
use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query};
use harrow_base::RequestId;
use harrow_charter::stewardship::Membership;
use harrow_charter::{Amount, MemberId, Tenancy};
use harrow_ledger::papers::Order;
use harrow_ledger::wallet::standing::derived_id;
use harrow_member::account::Funds;
use harrow_node::{Handset, NOTE_BYTES_MAX, Novelty, PaidFor, PayError, Purchase, Terms};
use harrow_sheet::members::NAMES;
use harrow_sheet::{AMOUNT, Column, Import, Row, Sheet};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use self::repeats::{Repeats, letters};
use super::account::payments_of;
use super::forms::State;
use super::handset::retired_key;
use super::tenure::check_holds;
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::money::show;
use crate::names::spelling;

/// Half of the orders that the witnesses keep of an account, so that a repeat on another disk can find them all.
const LINES_MAX: usize = 500;
const NOTE: Column = &["note", "notes", "description", "reference", "memo"];

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Choice {
    payer: Option<String>,
    name: String,
    accept: bool,
    /// The member has seen which lines seem to have been paid under another name, and wants them paid.
    again: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PaySheet {
    pub lines: Vec<Line>,
    /// How many lines are new, and what they come to.
    pub count: usize,
    pub total: i128,
    /// What was left to spend before them.
    pub room: i128,
    pub unused: Vec<String>,
    pub notes: Vec<String>,
    pub faults: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Line {
    /// In the file.
    pub line: usize,
    /// That of its payment.
    pub id: u64,
    pub payee: String,
    pub amount: u64,
    pub note: String,
    /// Of the payment that this sheet has made for it before, if any.
    pub earlier: Option<State>,
    /// It is new, but may have been paid by hand, under another name, or too long ago for this handset to tell.
    pub seems_paid: bool,
}

struct Entry {
    line: usize,
    id: RequestId,
    purchase: Purchase,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/pay-sheet", post(pay).layer(DefaultBodyLimit::max(harrow_sheet::BYTES_MAX)))
}

async fn pay(
    caller: Caller,
    choice: Result<Query<Choice>, QueryRejection>,
    file: Result<Bytes, BytesRejection>,
) -> Reply<PaySheet> {
    let (Query(Choice { payer, name, accept, again }), file) = (choice?, file?);
    let (payer, handle) = (caller.own("payer", payer.as_deref())?, caller.handle.clone());
    if name.trim().is_empty() || name.len() > NOTE_BYTES_MAX {
        return Err(Problem::invalid(
            "name: give the sheet a short name of its own, like “Wages, March 2027”",
        ));
    }
    let likeness = letters(&name);
    let reading = tokio::task::spawn_blocking(move || read(&file, payer, name.trim(), &caller));
    let (entries, import) = reading.await.map_err(anyhow::Error::from)?.map_err(Problem::unfit)?;
    // In one turn, so that all of it reaches the disk or none does.
    let ask = move |turn: Turn<Handset>| {
        check_holds(turn.node, payer)?;
        let sheet = preview(&turn, payer, &entries, import, &Repeats::new(&turn, payer, &likeness, again)?);
        if !turn.node.is_balance_checked(payer) && !turn.node.is_checking_balance(payer) {
            turn.node.check_balance(payer, turn.now);
        }
        if accept {
            Import { faults: sheet.faults.clone(), ..Import::default() }.check().map_err(Problem::unfit)?;
            repeats::remember(&turn, payer, &likeness, entries.iter().map(|it| it.id))?;
            let made = BTreeSet::from_iter(payments_of(turn.node, payer).iter().map(|it| it.request));
            for Entry { id, purchase, .. } in entries.into_iter().filter(|it| !made.contains(&it.id)) {
                let made = turn.node.pay_as(turn.now, id, purchase, Terms::MayBeOld, Novelty::MayHaveChanged);
                made.context("a line that had passed the preview was refused")?;
            }
        }
        Ok(Json(sheet))
    };
    handle.ask(ask).await?
}

fn read(file: &[u8], payer: MemberId, sheet_name: &str, caller: &Caller) -> Result<(Vec<Entry>, Import)> {
    let charter = caller.charter();
    let sheet = Sheet::read_up_to(LINES_MAX, file, &[&NAMES[..], &[AMOUNT, NOTE]].concat())?
        .in_currency(&charter.stewardship.currency);
    sheet.require_names().and(sheet.require(AMOUNT)).and(sheet.require_somebody())?;
    let directory = BTreeMap::from_iter(charter.names().map(|(id, name)| (spelling(name), id)));
    let (mut seen, mut notes) = (BTreeMap::new(), Vec::new());
    let entry = |row: &Row| {
        let (name, line) = (row.name()?, row.line());
        let hundredths = row.money(AMOUNT)?.context("fill in “amount”")?;
        let hundredths = u64::try_from(hundredths).ok().context("write the amount with no minus sign")?;
        let payee = match charter.named(&name).or(directory.get(&spelling(&name)).copied()) {
            Some(payee) => payee,
            None => {
                caller.anyone("name", &name).map_err(|it| anyhow!("{}", it.1.trim_start_matches("name: ")))?
            }
        };
        let note = Some(row.optional(NOTE)).filter(|it| !it.is_empty()).unwrap_or(sheet_name.into());
        ensure!(payee != payer, "“{name}” is the payer: delete this line");
        ensure!(
            charter.membership(payee) == Membership::Staying,
            "“{name}” is leaving the exchange, or has left: delete this line"
        );
        ensure!(note.len() <= NOTE_BYTES_MAX, "a note holds up to {NOTE_BYTES_MAX} bytes: shorten it");
        let id = RequestId(derived_id(&("sheet", payer, spelling(sheet_name), payee, spelling(&note))));
        if let Some(first) = seen.insert(id, line) {
            bail!("“{name}” is on line {first} too: make the two one, or give each a note of its own");
        }
        let purchase =
            Purchase { payer, payee, amount: hundredths.try_into()?, note, paid_for: PaidFor::Anything };
        notes.extend((hundredths == 0).then(|| format!("Line {line} pays nothing, and is left out.")));
        Ok((purchase.amount != Amount::ZERO).then_some(Entry { line, id, purchase }))
    };
    let (entries, mut import) = sheet.convert_each(entry);
    import.notes.extend(notes);
    Ok((entries.into_iter().flatten().collect(), import))
}

fn preview(
    turn: &Turn<Handset>,
    payer: MemberId,
    entries: &[Entry],
    import: Import,
    repeats: &Repeats,
) -> PaySheet {
    let Import { unused, mut notes, mut faults, .. } = import;
    let (charter, payments) = (turn.node.charter(), payments_of(turn.node, payer));
    let room = Funds::of(turn.node, payer, &payments).room;
    let payments = BTreeMap::from_iter(payments.iter().map(|it| (it.request, it)));
    let (past, has_lost_past) = (turn.node.past_payments(payer), turn.node.has_lost_past(payer));
    let (mut lines, ids) = (Vec::new(), BTreeSet::from_iter(entries.iter().map(|it| it.id)));
    for &Entry { line, id, ref purchase } in entries {
        let (payee, made) = (charter.member(purchase.payee).name.to_owned(), payments.get(&id));
        let state_of =
            |order: Order| if order.payment().is_some() { State::Unreceipted } else { State::Refused };
        let earlier =
            made.map(|it| State::of(it)).or_else(|| turn.node.first_try(id, purchase).map(state_of));
        let changed = match made {
            Some(made) => (made.purchase.amount != purchase.amount).then(|| show(made.purchase.amount)),
            None => {
                past.iter().find(|it| purchase.was_changed_since(id, &it.0)).map(|it| show(it.0.amount()))
            }
        };
        let like = repeats.like(purchase, &ids).filter(|_| earlier.is_none() && changed.is_none()).map(show);
        if let Some(terms) = changed {
            faults.push(format!(
                "line {line}: a sheet of this name had {terms} for “{payee}”: put that back, and pay any difference by hand. A new month's sheet needs a new name"
            ));
        } else if let Some(sum) = like.as_ref().filter(|_| repeats.are_wanted) {
            notes.push(format!("Line {line} may be a repeat: you have paid “{payee}” {sum} already."));
        } else if let Some(sum) = &like {
            faults.push(format!(
                "line {line}: you have paid “{payee}” {sum} already, by hand or under another name: delete this line, or add --again to pay them again"
            ));
        } else if matches!(earlier, Some(State::Refused | State::Released)) {
            notes.push(format!(
                "Line {line} was refused or cancelled before, and is not tried again: pay it by hand, or on a sheet of another name."
            ));
        }
        lines.push(Line {
            line,
            id: id.0,
            payee,
            amount: purchase.amount.hundredths(),
            note: purchase.note.clone(),
            earlier,
            seems_paid: like.is_some() || earlier.is_none() && has_lost_past,
        });
    }
    let new = lines.iter().filter(|it| it.earlier.is_none());
    let (count, total) = (new.clone().count(), new.map(|it| i128::from(it.amount)).sum());
    if count > 0 && has_lost_past && repeats.are_wanted {
        notes.push("This handset cannot see your oldest payments, so it cannot tell whether this sheet was among them.".into());
    } else if count > 0 && has_lost_past {
        faults.push(
            "this handset cannot see your oldest payments, and this sheet may be among them: add --again if it is a new one".into(),
        );
    }
    if count > 0 && (charter.is_frozen(payer) || charter.membership(payer) != Membership::Staying) {
        faults.push("your key is frozen, or you are leaving the exchange: ask the steward".into());
    } else if count > 0 && turn.node.tenancy(payer) == Tenancy::TakingOver {
        faults.push(
            "this handset is still finding out what is left to spend: give the sheet again in a few minutes"
                .into(),
        );
    } else if total > room {
        faults.push(format!(
            "the lines come to {}, and {} is left to spend: pay less, or ask for a higher limit",
            show(total),
            show(room)
        ));
    }
    if entries.iter().filter(|it| !payments.contains_key(&it.id)).count() > turn.node.room_in_line(payer) {
        faults.push(PayError::TooManyPending.to_string());
    }
    faults.extend(retired_key(turn, payer).map(|it| it.to_string()));
    PaySheet { lines, count, total, room, unused, notes, faults }
}
