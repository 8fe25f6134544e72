//! The payments that are still waiting, so that a run which has jammed need not be played to its end.

use std::collections::HashMap;
use std::num::NonZero;

use harrow_base::{Duration, RequestId, Time};
use harrow_charter::MemberId;
use harrow_ledger::rules::Seq;
use harrow_node::{Notice, Request};
use harrow_scenario::{Action, NodeId};

use crate::{Happening, Watcher};

/// A payment waits from being keyed in until its payee holds the certificate, or its payer is shown an outcome.
#[derive(Default)]
pub struct Backlog {
    waiting: HashMap<RequestId, (MemberId, Time)>,
    signed: HashMap<(MemberId, Seq), RequestId>,
    /// So many overdue payments end the run.
    limit: Option<NonZero<usize>>,
}

impl Backlog {
    /// Several times the p99 of a market day that is carried.
    pub const OVERDUE: Duration = Duration::from_secs(900);

    pub fn giving_up_at(limit: Option<NonZero<usize>>) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn overdue(&self, now: Time) -> usize {
        self.waiting.values().filter(|&&(_, since)| now.since(since) > Self::OVERDUE).count()
    }
}

impl Watcher for Backlog {
    #[inline]
    fn watch(&mut self, now: Time, _: Option<NodeId>, happening: Happening) {
        match happening {
            Happening::Played(Action::Request(_, Request::Pay(request, purchase))) => {
                self.waiting.insert(*request, (purchase.payer, now));
            }
            Happening::Showed(Notice::Signed { request, seq }) => {
                self.signed.extend(self.waiting.get(request).map(|&(payer, _)| ((payer, *seq), *request)));
            }
            Happening::Showed(Notice::Received(taking)) => {
                if let Some(request) = self.signed.remove(&(taking.payer, taking.seq)) {
                    self.waiting.remove(&request);
                }
            }
            Happening::Showed(Notice::Shown { request, .. }) => _ = self.waiting.remove(request),
            _ => {}
        }
    }

    fn gives_up(&self, now: Time) -> bool {
        self.limit.is_some_and(|limit| self.overdue(now) >= limit.get())
    }
}
