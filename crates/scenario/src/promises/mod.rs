//! Holds a run's record against the promises. It sees only what members could: what they asked for and
//! what their handsets showed.

mod books;
mod payments;
mod texts;

use std::fmt;

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_node::Notice;

use crate::fates::Fates;
use crate::{Record, Scenario, Seen};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub promise: &'static str,
    /// The request, sequence number or member that it was broken for.
    pub case: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "broken: {} ({})", self.promise, self.case)
    }
}

/// Every breach in the record of a run that had time to settle.
pub fn check(scenario: &Scenario, record: &Record) -> Vec<Breach> {
    let fates = Fates::of(scenario, record);
    let mut inquiry = Inquiry { scenario, record, fates: &fates, breaches: Vec::new() };
    inquiry.check_inboxes();
    inquiry.check_acknowledgements();
    inquiry.check_certificates();
    inquiry.check_outcomes();
    inquiry.check_limits();
    inquiry.check_audits();
    inquiry.check_balances();
    inquiry.breaches
}

struct Inquiry<'a> {
    scenario: &'a Scenario,
    record: &'a Record,
    fates: &'a Fates<'a>,
    breaches: Vec<Breach>,
}

#[derive(Clone, Copy)]
enum Case {
    Request(RequestId),
    Number(MemberId, u32),
    Member(MemberId),
    Audit(Time),
}

impl<'a> Inquiry<'a> {
    fn demand(&mut self, holds: bool, promise: &'static str, case: Case) {
        if holds {
            return;
        }
        let name = |member| self.scenario.charter.member(member).name.to_owned();
        let case = match case {
            Case::Request(request) => {
                self.scenario.request_names.get(&request).cloned().unwrap_or_else(|| format!("{request:?}"))
            }
            Case::Number(payer, seq) => format!("{} at {seq}", name(payer)),
            Case::Member(member) => name(member),
            Case::Audit(at) => format!("the audit at {} s", at.as_secs()),
        };
        self.breaches.push(Breach { promise, case });
    }

    fn notices(&self) -> impl Iterator<Item = (Time, &'a Notice)> + use<'a> {
        self.record.history.iter().filter_map(|(at, seen)| match seen {
            Seen::Notice(notice) => Some((*at, notice)),
            _ => None,
        })
    }
}
