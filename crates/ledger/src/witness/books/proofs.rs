//! Proving a stretch of history against the hash that the checkpoint signs.
//!
//! The giver states the hash of all before the stretch. The taker hashes on from there, through the stretch and the later
//! numbers that it holds, and must come to the signed hash.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};

use super::archive::{NUMBERS_PER_PAGE, oldest_page_kept};
use super::{Books, Ending, Found, Span, Stretch};
use crate::papers::HistoryHash;
use crate::rules::Seq;

/// For an account whose oldest orders are no longer kept: a number that is, and the hash of all before it.
const ANCHORS: Table<(WardId, MemberId), (Seq, HistoryHash)> = Table::new(0x0a);

pub(super) type Anchors = BTreeMap<MemberId, (Seq, HistoryHash)>;

pub(super) fn load_anchors(ward: WardId, disk: &Disk) -> Result<Anchors, Damaged> {
    let own = ANCHORS.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == ward);
    Ok(own.map(|((_, member), anchor)| (member, anchor)).collect())
}

/// `None` for a bypass that holds something back, which no checkpoint counts.
fn hash_on(hash: HistoryHash, (spent, ending): &(i128, Ending)) -> Option<HistoryHash> {
    match ending {
        Ending::Settled(order, _) => Some(hash.then(*spent, Some(order))),
        Ending::Bypassed { undecided, held } => {
            (undecided.is_empty() && *held == 0).then(|| hash.then(*spent, None))
        }
    }
}

impl Books {
    /// The first of the account's numbers whose history the checkpoint signs.
    pub(in crate::witness) fn signed_since(&self, member: MemberId) -> Option<Seq> {
        self.totals().histories.get(&member).map(|it| it.since)
    }

    /// Of the account's numbers before this one. `None` if that is of none, or the witness lacks some.
    pub(in crate::witness) fn hash_before(&self, member: MemberId, seq: Seq) -> Option<HistoryHash> {
        let since = self.signed_since(member).filter(|&since| since < seq)?;
        let anchor = self.archive.anchors.get(&member).copied().filter(|(first, _)| *first <= seq);
        let (first, hash) = anchor.unwrap_or((since, HistoryHash::default()));
        self.endings(Span { member, from: first, until: seq }, &Found::new())?.iter().try_fold(hash, hash_on)
    }

    /// Those of every number of the span, from the books or else from what has been `found`.
    fn endings(&self, Span { member, from, until }: Span, found: &Found) -> Option<Vec<(i128, Ending)>> {
        let mut all = Vec::new();
        while let Some(seq) = Some(from + all.len() as Seq).filter(|&seq| seq < until) {
            if let Some(it) = found.get(&(member, seq)) {
                all.push(it.clone());
                continue;
            }
            let held =
                Some(self.history(member, seq)).filter(|it| it.first == seq && !it.endings.is_empty())?;
            let mut spent = held.spent_before;
            for ending in held.endings.into_iter().take((until - seq) as usize) {
                let cost = ending.cost();
                all.push((spent, ending));
                spent += cost;
            }
        }
        Some(all)
    }

    /// The first number from which a peer's stretch is proven true, up to the end of the span.
    pub(in crate::witness) fn proves(
        &self,
        span: Span,
        (given, hash_before): (&Stretch, Option<HistoryHash>),
        found: &Found,
    ) -> Option<Seq> {
        let signed = self.totals().histories.get(&span.member)?;
        let first = Some(given.first.max(signed.since)).filter(|it| (span.from..span.until).contains(it))?;
        let hash = if first == signed.since { HistoryHash::default() } else { hash_before? };
        let hash = (first..span.until).try_fold(hash, |hash, seq| hash_on(hash, &given.at(seq)?))?;
        let later =
            self.endings(Span { from: span.until, until: self.open_from(span.member), ..span }, found)?;
        (later.iter().try_fold(hash, hash_on)? == signed.hash).then_some(first)
    }

    /// Saves a true hash of all before this number, if the witness could not work that out from the numbers that it keeps.
    pub(in crate::witness) fn anchor(
        &mut self,
        member: MemberId,
        seq: Seq,
        hash: HistoryHash,
        writes: &mut Writes,
    ) {
        let oldest = oldest_page_kept(self.open_from(member)) * NUMBERS_PER_PAGE;
        let is_of_use = |&(first, _): &(Seq, _)| first < seq && self.archive.holds((member, first));
        if self.signed_since(member) < Some(oldest)
            && !self.archive.anchors.get(&member).is_some_and(is_of_use)
        {
            ANCHORS.put(writes, &(self.ward, member), &(seq, hash));
            self.archive.anchors.insert(member, (seq, hash));
        }
    }
}
