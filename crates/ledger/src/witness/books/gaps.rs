//! The numbers that the books lack, and filing what peers have given for those of the archive.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::disk::Writes;
use harrow_charter::{Charter, MemberId};

use super::archive::{NUMBERS_PER_PAGE, oldest_page_kept};
use super::{Books, Ending, Stretch};
use crate::papers::Wire;
use crate::rules::Seq;
use crate::wire_fields;

/// So many orders take two frames as a rule, and the longest fit in a parcel.
pub const NUMBERS_PER_QUERY: usize = 16;

/// Some of an account's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub member: MemberId,
    pub from: Seq,
    pub until: Seq,
}
wire_fields!(Span { member, from, until });

impl Span {
    pub(in crate::witness) fn fit_a_parcel(spans: &[Self]) -> bool {
        spans.iter().all(|it| it.from < it.until)
            && spans.iter().flat_map(|it| it.from..it.until).nth(NUMBERS_PER_QUERY).is_none()
    }
}

/// For each number, what the account had spent before it, and how it ended.
pub type Found = BTreeMap<(MemberId, Seq), (i128, Ending)>;

impl Stretch {
    pub(in crate::witness) fn at(&self, seq: Seq) -> Option<(i128, Ending)> {
        let (before, rest) = self.endings.split_at_checked(seq.checked_sub(self.first)? as usize)?;
        let spent = before.iter().map(Ending::cost).try_fold(self.spent_before, i128::checked_add)?;
        Some((spent, rest.first()?.clone()))
    }
}

impl Books {
    /// The last certified number of one of the ward's accounts, if the books lack an earlier one.
    pub fn last_beyond_a_gap(&self, payer: MemberId) -> Option<Seq> {
        let mut later = self.settled.range((payer, self.account(payer).next)..=(payer, Seq::MAX));
        later.next_back().map(|(&(_, seq), _)| seq)
    }

    /// The next query's worth, going down by account and by number.
    pub(in crate::witness) fn gaps_below(&self, passed: Option<Span>) -> Vec<Span> {
        let below = passed.map_or((MemberId(u32::MAX), 0), |it| (it.member, it.from));
        let lacking = self.accounts.range(..=below.0).rev().flat_map(|(&member, _)| {
            let end = self.logged(member, self.archive.end(member)).first;
            let kept = (oldest_page_kept(end) * NUMBERS_PER_PAGE..end).rev().map(move |seq| (member, seq));
            kept.filter(move |&number| number < below && !self.archive.holds(number))
        });
        let numbers = Vec::from_iter(lacking.take(NUMBERS_PER_QUERY));
        let runs = numbers.chunk_by(|&later, &(member, seq)| later == (member, seq + 1));
        runs.map(|run| Span { member: run[0].0, from: run[run.len() - 1].1, until: run[0].1 + 1 }).collect()
    }

    pub(in crate::witness) fn held_of(&self, span: Span) -> Stretch {
        let mut held = self.history(span.member, span.from);
        held.endings.truncate(span.until.saturating_sub(held.first) as usize);
        if held.endings.is_empty() { Stretch::default() } else { held }
    }

    /// Moves to the archive all that belongs on later pages than the `next` gap. A page has no room for a gap, so it keeps
    /// its last run of numbers.
    pub(in crate::witness) fn file(&mut self, found: &mut Found, next: Option<&Span>, writes: &mut Writes) {
        let unfinished = next.map(|it| (it.member, (it.until - 1) / NUMBERS_PER_PAGE));
        let pages = BTreeSet::from_iter(found.keys().map(|&(member, seq)| (member, seq / NUMBERS_PER_PAGE)));
        for (member, page) in pages.into_iter().filter(|&it| Some(it) > unfinished) {
            let start = page * NUMBERS_PER_PAGE;
            let own = self.archive.page(member, page);
            let known = |seq| Some((seq, own.at(seq).or(found.remove(&(member, seq)))?));
            let known = Vec::from_iter((start..start + NUMBERS_PER_PAGE).map(known));
            let mut run = Stretch::default();
            for (seq, (spent, ending)) in
                known.into_iter().rev().skip_while(Option::is_none).map_while(|it| it)
            {
                (run.first, run.spent_before) = (seq, spent);
                run.endings.insert(0, ending);
            }
            self.put_page(member, &run, writes);
        }
    }
}

wire_fields!(Stretch { first, spent_before, endings });

impl Wire for Ending {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        match self {
            Self::Settled(order, stamp) => (true, (*order, *stamp)).emit(to, charter),
            Self::Bypassed { undecided, held } => (false, (undecided.clone(), *held)).emit(to, charter),
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        match from.flag()? {
            true => Wire::parse(from, charter).map(|(order, stamp)| Self::Settled(order, stamp)),
            false => Wire::parse(from, charter).map(|(undecided, held)| Self::Bypassed { undecided, held }),
        }
    }
}
