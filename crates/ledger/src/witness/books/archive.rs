//! The orders of the ward's own accounts whose certificates have been dropped. No rule of voting reads them.
//!
//! A witness archives what it holds when its books are closed, and never fetches what it has missed. So a wiped relay votes
//! again however long the history, and each seat may have gaps of its own.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::Books;
use crate::papers::{Order, Stamp, Totals};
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
    /// The numbers of the open books, from the first.
    fn open_endings(&self, payer: MemberId) -> impl Iterator<Item = Ending> {
        (self.open_from(payer)..self.account(payer).next).map_while(move |seq| {
            let settled =
                self.settled.get(&(payer, seq)).map(|(order, key)| Ending::Settled(*order, key.stamp));
            let bypassed = self.bypassed.get(&(payer, seq));
            settled.or(bypassed.map(|it| Ending::Bypassed { undecided: it.undecided.clone(), held: it.held }))
        })
    }

    /// Takes the archive out of these books, with every number added that the new totals close.
    pub(super) fn archive_for(&mut self, totals: &Totals, writes: &mut Writes) -> Archive {
        let mut archive = core::mem::take(&mut self.archive);
        if archive.origins.is_none() {
            let origins = self.accounts().map(|it| (it, self.open_from(it))).filter(|(_, seq)| *seq > 0);
            ORIGINS.put(writes, &self.ward, archive.origins.insert(origins.collect()));
        }
        for (&member, carried) in &totals.accounts {
            let (first, mut spent) = (self.open_from(member), self.carried(member).spent);
            for (seq, ending) in (first..carried.open_from).zip(self.open_endings(member)) {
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
            let oldest = (carried.open_from / NUMBERS_PER_PAGE).saturating_sub(PAGES_KEPT);
            for ((_, number), _) in archive.pages.extract_if((member, 0)..(member, oldest), |_, _| true) {
                PAGES.remove(writes, &(self.ward, member, number));
            }
            for page in archive.pages_from(member, first) {
                PAGES.put(writes, &(self.ward, member, page.first / NUMBERS_PER_PAGE), page);
            }
        }
        archive.pages.values_mut().for_each(|page| page.endings.shrink_to_fit());
        archive
    }

    /// It begins at `from`, or else at the first later number that the witness holds.
    pub fn history(&self, payer: MemberId, from: Seq) -> Stretch {
        let mut pages = self.archive.pages_from(payer, from).peekable();
        let open = (self.open_from(payer), self.carried(payer).spent);
        let (first, mut spent_before) = pages.peek().map_or(open, |page| (page.first, page.spent_before));
        let mut endings = Vec::new();
        while let Some(page) = pages.next_if(|page| page.first == first + endings.len() as Seq) {
            endings.extend(page.endings());
        }
        if first + endings.len() as Seq == self.open_from(payer) {
            endings.extend(self.open_endings(payer));
        }
        let unwanted = (from.saturating_sub(first) as usize).min(endings.len());
        spent_before += endings.drain(..unwanted).map(|it| it.cost()).sum::<i128>();
        Stretch { first: first.max(from), spent_before, endings }
    }

    /// The archived payments to a member, newest first.
    pub fn archived_payments_to(&self, member: MemberId) -> Vec<Order> {
        let endings = self.archive.pages.values().flat_map(Page::endings);
        let mut paid = Vec::from_iter(endings.filter_map(|ending| match ending {
            Ending::Settled(order, stamp) if order.payment()?.0 == member => Some((stamp, order)),
            _ => None,
        }));
        paid.sort();
        paid.into_iter().rev().map(|(_, order)| order).collect()
    }

    /// An order that the books are closed on, and the stamp of its certificate.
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
