//! A member's payments in and out, for the page and for a spreadsheet.

pub mod balances;
pub mod dating;

use std::collections::BTreeSet;

use harrow_charter::Charter;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use self::balances::Summary;
use crate::api::forms::State;
use crate::dates::{Almanac, Dates};
use crate::names::{letters, search};
use crate::{Clock, money};

const COLUMNS: [&str; 13] = [
    "time",
    "member",
    "note",
    "state",
    "paid in",
    "paid out",
    "not paid",
    "not known",
    "local time",
    "kind",
    "sale",
    "server",
    "balance",
];
/// Without it, a spreadsheet takes UTF-8 for an older encoding.
const BYTE_ORDER_MARK: &str = "\u{feff}";

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Statement {
    /// Newest first.
    pub lines: Vec<Line>,
    /// How many there are without a limit.
    pub count: usize,
    /// What the account was founded with. It is 0 unless all the lines are listed.
    pub opening: i128,
    /// In a whole statement, the part of the balance that only a lost handset, or a second one, had lines for.
    pub unlisted: i128,
    /// If a month or some days were asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<Summary>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Line {
    /// When it was keyed in or came, by this handset's clock.
    pub at_s: f64,
    /// The time that it bears, if not that: it is a taking from before the handset started, or the clock was wrong.
    pub made_s: Option<f64>,
    /// Of a taking that came an hour or more after the time on its certificate: that time.
    #[serde(default)]
    pub stamped_s: Option<f64>,
    /// When it was made, like `2027-03-21 14:05:00`.
    #[serde(default)]
    pub local_time: Option<String>,
    /// After this line, if its money has moved and the handset has every later line.
    #[serde(default)]
    pub balance: Option<i128>,
    pub with: String,
    /// Below zero for a payment out.
    pub amount: i128,
    pub state: State,
    /// It is in the balance. So is a pending payment that lacks only its payee's receipt.
    pub moved: bool,
    pub kind: Kind,
    /// The number of the sale that it was made for.
    pub sale: Option<u64>,
    /// The phone that rang that sale up.
    pub server: Option<String>,
    pub note: String,
    /// Of a payment out.
    pub id: Option<u64>,
    /// Of a payment in.
    pub seq: Option<u32>,
    /// The member's own number for a payment out, or for the payment that a refund to them gives back.
    pub own_seq: Option<u32>,
}

/// A till's total is its takings, less the refunds that it has given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Taking,
    /// An earlier day may have counted it.
    EarlierTaking,
    RefundGiven,
    /// Among a till's lines: another handset's refund of an earlier taking.
    EarlierRefund,
    RefundReceived,
    Payment,
}

impl Line {
    /// The time that it bears.
    pub fn dated_s(&self) -> f64 {
        self.made_s.unwrap_or(self.at_s)
    }

    /// Whether a line has that date or month, that very sum, or those letters in its name or note.
    pub fn finder(typed: &str, charter: &Charter, almanac: &Almanac) -> impl Fn(&Self) -> bool + use<> {
        let (typed, day) = (typed.trim(), Some(typed.to_owned()));
        let dates = Dates::read([&None, &day, &day]).or_else(|_| Dates::read([&day, &None, &None]));
        let span_s = dates.ok().map(|it| almanac.span_s(it));
        let sum = money::parse(&typed.trim_start_matches(['-', '−', '+']).replace(',', ".")).ok();
        let (sought, named) = (letters(typed), search(charter.names(), typed));
        let named =
            BTreeSet::from_iter(named.into_iter().map(|(_, it, _)| charter.member(it).name.to_owned()));
        move |line| match &span_s {
            Some(span_s) => span_s.contains(&line.dated_s()),
            None => {
                sum.is_some_and(|sum| line.amount.abs() == i128::from(sum))
                    || named.contains(&line.with)
                    || letters(&line.note).contains(&sought)
            }
        }
    }
}

impl Statement {
    /// The parts of the balance that have no line, each with its name.
    pub fn undated(&self) -> impl DoubleEndedIterator<Item = (&'static str, i128)> {
        let parts = [
            ("opening balance", self.opening),
            ("payments that this handset has no record of", self.unlisted),
        ];
        parts.into_iter().filter(|(_, sum)| *sum != 0)
    }

    /// Oldest first. Whatever has not been paid has a column of its own, so that no sum can take it for paid.
    /// So has a lapsed payment, which may well have been. Among a till's lines that one also has what the day does not count.
    pub fn to_csv(&self, clock: &Clock, zone: &TimeZone, is_tills: bool) -> String {
        let sums = |amount: i128, moved, state, kind| {
            let column = match state {
                _ if is_tills && matches!(kind, Kind::EarlierTaking | Kind::EarlierRefund) => 3,
                _ if moved => usize::from(amount < 0),
                State::Lapsed => 3,
                _ => 2,
            };
            [0, 1, 2, 3].map(|place| if place == column { money::show(amount.abs()) } else { String::new() })
        };
        let remark = |note: &str, state: &str, sums, balance: Option<i128>| {
            (["", "", note, state].map(String::from), sums, None, None, None, None, balance.map(money::show))
        };
        let undated = (self.undated()).map(|(note, sum)| {
            remark(note, "completed", sums(sum, true, State::Completed, Kind::Payment), None)
        });
        let summary = self.summary.as_ref();
        let opening = summary.map(|it| remark("opening balance", "", Default::default(), it.opening));
        let closing = summary.map(|it| remark("closing balance", "", Default::default(), it.closing));
        let lines = self.lines.iter().rev().map(|line| {
            let at_s = line.dated_s();
            let date = clock.date(at_s);
            let time = humantime::format_rfc3339_seconds(date).to_string();
            let local = local_time(clock, zone, at_s);
            let state = format!("{:?}", line.state).to_lowercase();
            let words = [time, inert(&line.with), inert(&line.note), state];
            (
                words,
                sums(line.amount, line.moved, line.state, line.kind),
                local,
                Some(line.kind),
                line.sale,
                line.server.as_deref().map(inert),
                line.balance.map(money::show),
            )
        });
        sheet(&COLUMNS, undated.chain(opening).chain(lines).chain(closing))
    }
}

/// A table for a spreadsheet.
pub(crate) fn sheet(columns: &[&str], rows: impl Iterator<Item: Serialize>) -> String {
    let mut table = csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::NonNumeric)
        .has_headers(false)
        .from_writer(Vec::from(BYTE_ORDER_MARK));
    table.write_record(columns).expect("memory takes any write");
    for row in rows {
        table.serialize(row).expect("memory takes any write");
    }
    String::from_utf8_lossy(&table.into_inner().expect("memory takes any write")).into()
}

pub(crate) fn local_time(clock: &Clock, zone: &TimeZone, reading_s: f64) -> Option<String> {
    Timestamp::try_from(clock.date(reading_s))
        .ok()
        .map(|it| zone.to_datetime(it).strftime("%F %T").to_string())
}

/// Merges two lists that are oldest first. Each keeps its own order, since the clock that dated it may have gone back.
pub fn newest_first(ins: impl Iterator<Item = Line>, outs: impl Iterator<Item = Line>) -> Vec<Line> {
    let (mut ins, mut outs) = (Vec::from_iter(ins), Vec::from_iter(outs));
    let at_s = |lines: &[Line]| lines.last().map(|line| line.at_s);
    std::iter::from_fn(|| if at_s(&ins) >= at_s(&outs) { ins.pop() } else { outs.pop() }).collect()
}

/// A spreadsheet would run a cell that begins like a formula, and names are other people's doing.
pub(crate) fn inert(words: &str) -> String {
    let words = words.replace(char::is_control, " ");
    if words.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{words}") } else { words }
}
