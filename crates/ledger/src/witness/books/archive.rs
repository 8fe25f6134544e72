//! The orders of the ward's own accounts whose certificates have been dropped. No rule of voting reads them.
//!
//! A witness archives the orders as it drops their certificates, and never fetches older ones. So each seat may have
//! gaps of its own.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::Books;
use crate::papers::{Order, RecordKey, Stamp};
use crate::rules::Seq;

/// By the number of the page.
const PAGES: Table<(WardId, MemberId, Seq), Page> = Table::new(0x0e);
/// Where each account's closed books ended when this seat began its archive.
const ORIGINS: Table<WardId, BTreeMap<MemberId, Seq>> = Table::new(0x0f);

const NUMBERS_PER_PAGE: Seq = 64;
/// For each account. That is three years of weekly markets, and at most 18 MB for a ward of 1,000.
const PAGES_KEPT: Seq = 16;

/// How one number ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ending {
    Settled(Order, Stamp),
    Bypassed { undecided: Vec<Order>, held: i128 },
}

impl Ending {
    pub fn cost(&self) -> i128 {
        match self {
            Self::Settled(order, _) => order.amount(),
            Self::Bypassed { held, .. } => *held,
        }
    }
}

/// Numbers that follow on without a gap.
#[derive(Serialize, Deserialize)]
struct Page {
    first: Seq,
    until: Seq,
    spent_before: i128,
    /// They stay packed in memory too, where they would take six times the room.
    endings: Vec<u8>,
}

impl Page {
    fn endings(&self) -> impl Iterator<Item = Ending> {
        let mut rest = &self.endings[..];
        core::iter::from_fn(move || {
            let ending;
            (ending, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(ending)
        })
    }
}

#[derive(Default)]
pub(super) struct Archive {
    pages: BTreeMap<(MemberId, Seq), Page>,
    origins: Option<BTreeMap<MemberId, Seq>>,
}

impl Archive {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let own = PAGES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, ..), _)| *of == ward);
        Ok(Self {
            pages: own.map(|((_, member, number), page)| ((member, number), page)).collect(),
            origins: ORIGINS.load::<BTreeMap<_, _>>(disk)?.remove(&ward),
        })
    }

    fn pages_from(&self, member: MemberId, seq: Seq) -> impl Iterator<Item = &Page> {
        let pages = self.pages.range((member, seq / NUMBERS_PER_PAGE)..=(member, Seq::MAX));
        pages.map(|(_, page)| page).filter(move |page| seq < page.until)
    }
}

/// An account's numbers from `first` on, as far as the witness knows them without a gap.
pub struct Stretch {
    pub first: Seq,
    pub spent_before: i128,
    pub endings: Vec<Ending>,
}

impl Books {
    fn ending(&self, payer: MemberId, seq: Seq) -> Option<Ending> {
        let settled = self.settled.get(&(payer, seq)).map(|(order, key)| Ending::Settled(*order, key.stamp));
        let bypassed = self.bypassed.get(&(payer, seq));
        settled.or(bypassed.map(|it| Ending::Bypassed { undecided: it.undecided.clone(), held: it.held }))
    }

    /// The account's latest numbers from `from` on, as far back as the log has no gap.
    fn logged(&self, payer: MemberId, from: Seq) -> Stretch {
        let account = self.account(payer);
        let mut endings = Vec::from_iter((from..account.next).rev().map_while(|seq| self.ending(payer, seq)));
        endings.reverse();
        let spent_before = account.spent - endings.iter().map(Ending::cost).sum::<i128>();
        Stretch { first: account.next - endings.len() as Seq, spent_before, endings }
    }

    /// Before this seat takes up its first checkpoint.
    pub(super) fn begin_archive(&mut self, writes: &mut Writes) {
        if self.archive.origins.is_none() {
            let origins =
                self.accounts().map(|it| (it, self.open_from(it))).filter(|(_, seq)| *seq > 0).collect();
            ORIGINS.put(writes, &self.ward, self.archive.origins.insert(origins));
        }
    }

    /// Archives each account's numbers up to the last that one of these records ended.
    pub(super) fn archive_orders_of(&mut self, records: &BTreeSet<RecordKey>, writes: &mut Writes) {
        let settled = self.settled.iter().map(|(number, (_, key))| (number, key));
        let ended = settled.chain(self.bypassed.iter().map(|(number, it)| (number, &it.key)));
        let dropped =
            BTreeSet::from_iter(ended.filter_map(|(&number, key)| records.contains(key).then_some(number)));
        let mut archive = core::mem::take(&mut self.archive);
        for (member, last) in BTreeMap::from_iter(dropped) {
            let from = archive.pages_from(member, 0).last().map_or(0, |page| page.until);
            let Stretch { first, spent_before: mut spent, endings } = self.logged(member, from);
            for (seq, ending) in (first..=last).zip(endings) {
                let key = (member, seq / NUMBERS_PER_PAGE);
                let begun = archive.pages.remove(&key).filter(|page| page.until == seq);
                let page = begun.unwrap_or(Page {
                    first: seq,
                    until: seq,
                    spent_before: spent,
                    endings: Vec::new(),
                });
                let endings = postcard::to_extend(&ending, page.endings).expect("an order is plain data");
                archive.pages.insert(key, Page { until: seq + 1, endings, ..page });
                spent += ending.cost();
            }
            let oldest = ((last + 1) / NUMBERS_PER_PAGE).saturating_sub(PAGES_KEPT);
            for ((_, number), _) in archive.pages.extract_if((member, 0)..(member, oldest), |_, _| true) {
                PAGES.remove(writes, &(self.ward, member, number));
            }
            for page in archive.pages_from(member, first) {
                PAGES.put(writes, &(self.ward, member, page.first / NUMBERS_PER_PAGE), page);
            }
        }
        archive.pages.values_mut().for_each(|page| page.endings.shrink_to_fit());
        self.archive = archive;
    }

    /// It begins at `from`, or else at the first later number that the witness holds.
    pub fn history(&self, payer: MemberId, from: Seq) -> Stretch {
        let mut pages = self.archive.pages_from(payer, from).peekable();
        let logged = self.logged(payer, from);
        let open = (logged.first, logged.spent_before);
        let (first, mut spent_before) = pages.peek().map_or(open, |page| (page.first, page.spent_before));
        let mut endings = Vec::new();
        while let Some(page) = pages.next_if(|page| page.first == first + endings.len() as Seq) {
            endings.extend(page.endings());
        }
        if let Some(overlap) = (first + endings.len() as Seq).checked_sub(logged.first) {
            endings.extend(logged.endings.into_iter().skip(overlap as usize));
        }
        let unwanted = (from.saturating_sub(first) as usize).min(endings.len());
        spent_before += endings.drain(..unwanted).map(|it| it.cost()).sum::<i128>();
        Stretch { first: first.max(from), spent_before, endings }
    }

    /// The payments to a member whose certificates have been dropped, newest first.
    pub fn archived_payments_to(&self, member: MemberId) -> Vec<Order> {
        let endings = self.archive.pages.values().flat_map(Page::endings);
        let mut paid = Vec::from_iter(endings.filter_map(|ending| match ending {
            Ending::Settled(order, stamp) if order.payment()?.0 == member => Some((stamp, order)),
            _ => None,
        }));
        paid.retain(|(_, order)| !self.holds(order.payer, order.seq));
        paid.sort();
        paid.into_iter().rev().map(|(_, order)| order).collect()
    }

    /// An archived order, and the stamp of its certificate.
    pub(super) fn archived(&self, payer: MemberId, seq: Seq) -> Option<(Order, Stamp)> {
        let page = self.archive.pages_from(payer, seq).next()?;
        match page.endings().nth(seq.checked_sub(page.first)? as usize)? {
            Ending::Settled(order, stamp) => Some((order, stamp)),
            Ending::Bypassed { .. } => None,
        }
    }

    /// The account's numbers before this were closed by a release that kept no history.
    pub fn history_origin(&self, member: MemberId) -> Seq {
        let origins = self.archive.origins.as_ref();
        origins.map_or(self.open_from(member), |it| it.get(&member).copied().unwrap_or(0))
    }
}
