//! Getting three witnesses to agree on a page of the account's history. It has no timer: its caller decides whom to ask, and when.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, QUORUM, SEATS};

use crate::papers::{HistoryAnswer, HistoryPage, HistoryQuery, Nonce, Seat, Seats, Stamp};
use crate::rules::{Round, Seq, VOUCHERS};

/// What became of the numbers between those that were asked for and the page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Gap {
    None,
    /// A release that kept no history closed them, so they hold only that release's requests.
    Legacy,
    /// Five witnesses lack them, so no three can ever agree on them.
    Lost,
    /// Fewer than three of the witnesses who have answered hold them, but the others may.
    OutOfReach,
}

/// A page that three witnesses have given.
pub(super) struct Agreed {
    pub gap: Gap,
    pub first: Seq,
    pub page: HistoryPage,
    pub has_more: bool,
    /// The least that any of them gave, so that liars cannot use up the key's rounds.
    pub claimed: Round,
    /// When each order of the page was certified. It is for the member to see, and decides nothing.
    pub dates: Vec<Time>,
}

fn median_date(answers: &[&HistoryAnswer], place: usize) -> Time {
    let stamps = answers.iter().map(|it| it.stamps.get(place).copied().unwrap_or_default());
    let mut dates = Vec::from_iter(stamps.map(Stamp::time));
    dates.sort_unstable();
    dates[dates.len() / 2]
}

pub struct HistoryReader {
    /// What the device wants to know.
    wanted: HistoryQuery,
    /// The part of that which three witnesses seem to hold.
    query: HistoryQuery,
    gap: Gap,
    answers: BTreeMap<Seat, HistoryAnswer>,
    has_changed: bool,
    /// How many requests had been keyed in when it was begun.
    pub(super) requests: usize,
    /// It has taken the place of a question that was on its way. It stands, or steady keying would void every answer.
    is_second: bool,
}

impl HistoryReader {
    /// The reader in this slot, which is begun afresh unless it is for that query.
    pub(super) fn of(slot: &mut Option<Self>, wanted: HistoryQuery, requests: usize) -> &mut Self {
        let is_second =
            slot.take_if(|it| it.wanted != wanted).is_some_and(|it| it.is_second || !it.has_changed);
        slot.get_or_insert_with(|| Self {
            query: wanted.clone(),
            wanted,
            gap: Gap::None,
            answers: BTreeMap::new(),
            has_changed: true,
            requests,
            is_second,
        })
    }

    /// How many requests its query is for, if that stands. `query_for` makes the one that is now wanted for so many.
    pub(super) fn standing(&self, query_for: impl Fn(usize) -> Option<HistoryQuery>) -> Option<usize> {
        let is_asked = self.is_second && !self.has_changed;
        (is_asked && query_for(self.requests).as_ref() == Some(&self.wanted)).then_some(self.requests)
    }

    pub fn query(&self) -> &HistoryQuery {
        &self.query
    }

    /// Whether the query is another than when this was last called, so that no answer to it is on its way.
    pub fn take_change(&mut self) -> bool {
        core::mem::take(&mut self.has_changed)
    }

    pub fn answered(&self) -> Seats {
        self.answers.keys().copied().collect()
    }

    /// Takes an answer if some witness has tagged it for the present query.
    pub(super) fn hear(
        &mut self,
        answer: &HistoryAnswer,
        tag: Nonce,
        key: &AgreementKey,
        charter: &Charter,
    ) -> Option<Agreed> {
        let is_by = |&relay| tag == answer.tag(&self.query, key, &charter.relay(relay).key, charter);
        self.answers.insert(charter.witnesses(self.query.member).iter().position(is_by)?, answer.clone());
        let gist = |it: &HistoryAnswer| (it.page.clone(), it.held_from, it.has_lost);
        let alike = Vec::from_iter(self.answers.values().filter(|it| gist(it) == gist(answer)));
        match &answer.page {
            Some(page) if alike.len() >= VOUCHERS => {
                let claimed = alike.iter().map(|it| it.claimed).min()?;
                let has_more = alike.iter().all(|it| it.has_more);
                return Some(Agreed {
                    has_more,
                    gap: self.gap,
                    first: self.query.from,
                    page: page.clone(),
                    claimed,
                    dates: (0..page.orders.len()).map(|place| median_date(&alike, place)).collect(),
                });
            }
            None if alike.len() >= VOUCHERS && !answer.has_lost => {
                self.pass_over(answer.held_from, Gap::Legacy)
            }
            _ if self.answers.len() == SEATS
                || self.answers.values().filter(|it| it.page.is_none()).count() >= QUORUM =>
            {
                self.narrow();
            }
            _ => {}
        }
        None
    }

    /// For when no more answers are to be had: asks only for what three of those who have answered say that they hold.
    /// It passes numbers over only if three of five lack them, which is more than can be lying.
    pub fn narrow(&mut self) {
        let mut ends = Vec::from_iter(self.answers.values().filter_map(|it| Some(it.page.as_ref()?.until)));
        let mut starts = Vec::from_iter(self.answers.values().map(|it| it.held_from));
        ends.sort_unstable();
        starts.sort_unstable();
        let lackers = self.answers.len() - ends.len();
        let end = ends.iter().nth_back(VOUCHERS - 1).copied().filter(|&end| end > self.query.from);
        if end.is_some_and(|end| self.query.until.is_none_or(|until| end < until)) {
            (self.query.until, self.answers, self.has_changed) = (end, BTreeMap::new(), true);
        } else if self.answers.len() >= QUORUM
            && lackers >= VOUCHERS
            && let Some(&start) = starts.iter().skip(VOUCHERS - 1).find(|&&it| it > self.query.from)
        {
            let is_lost = starts.iter().filter(|&&it| it >= start).count() >= QUORUM;
            self.pass_over(start, if is_lost { Gap::Lost } else { Gap::OutOfReach });
        }
    }

    fn pass_over(&mut self, until: Seq, gap: Gap) {
        (self.query.from, self.query.until) = (until, self.wanted.until);
        (self.gap, self.answers, self.has_changed) = (self.gap.max(gap), BTreeMap::new(), true);
    }
}
