//! The orders of the ward's own accounts whose certificates have been dropped. No rule of voting reads them.
//!
//! A witness archives the orders as it drops their certificates, and copies from its peers those that it has missed: see `gaps`.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::Books;
use super::proofs::{Anchors, load_anchors};
use crate::papers::{Order, RecordKey, Stamp};
use crate::rules::Seq;

/// By the number of the page.
const PAGES: Table<(WardId, MemberId, Seq), Page> = Table::new(0x0e);
/// Where each account's closed books ended when this seat began its archive.
const ORIGINS: Table<WardId, BTreeMap<MemberId, Seq>> = Table::new(0x0f);

pub(super) const NUMBERS_PER_PAGE: Seq = 64;
/// For each account. That is three years of weekly markets, and at most 18 MB for a ward of 1,000.
const PAGES_KEPT: Seq = 16;

/// Of an archive that ends before this number.
pub(super) fn oldest_page_kept(end: Seq) -> Seq {
    (end / NUMBERS_PER_PAGE).saturating_sub(PAGES_KEPT)
}

/// How one number ended.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    /// Whether they are the same but for their stamps.
    pub(in crate::witness) fn is_like(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Settled(one, _), Self::Settled(two, _)) if one == two) || self == other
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
    pub(super) anchors: Anchors,
}

impl Archive {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let own = PAGES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, ..), _)| *of == ward);
        Ok(Self {
            pages: own.map(|((_, member, number), page)| ((member, number), page)).collect(),
            origins: ORIGINS.load::<BTreeMap<_, _>>(disk)?.remove(&ward),
            anchors: load_anchors(ward, disk)?,
        })
    }

    /// The number after the account's last.
    pub fn end(&self, member: MemberId) -> Seq {
        self.pages_from(member, 0).last().map_or(0, |page| page.until)
    }

    pub fn holds(&self, (member, seq): (MemberId, Seq)) -> bool {
        self.pages_from(member, seq).next().is_some_and(|page| page.first <= seq)
    }

    pub fn page(&self, member: MemberId, number: Seq) -> Stretch {
        let unpack = |it: &Page| Stretch {
            first: it.first,
            spent_before: it.spent_before,
            endings: it.endings().collect(),
        };
        self.pages.get(&(member, number)).map(unpack).unwrap_or_default()
    }

    fn pages_from(&self, member: MemberId, seq: Seq) -> impl Iterator<Item = &Page> {
        let pages = self.pages.range((member, seq / NUMBERS_PER_PAGE)..=(member, Seq::MAX));
        pages.map(|(_, page)| page).filter(move |page| seq < page.until)
    }
}

/// An account's numbers from `first` on, as far as the witness knows them without a gap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
    pub(super) fn logged(&self, payer: MemberId, from: Seq) -> Stretch {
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

    pub(in crate::witness) fn raise_origin(&mut self, member: MemberId, origin: Seq, writes: &mut Writes) {
        if origin > self.history_origin(member) {
            let origins = self.archive.origins.get_or_insert_default();
            origins.insert(member, origin);
            ORIGINS.put(writes, &self.ward, origins);
        }
    }

    /// In place of the page that these numbers are on.
    pub(super) fn put_page(&mut self, member: MemberId, run: &Stretch, writes: &mut Writes) {
        let pack = |bytes, it| postcard::to_extend(it, bytes).expect("an order is plain data");
        let mut endings = run.endings.iter().fold(Vec::new(), pack);
        endings.shrink_to_fit();
        let (until, number) = (run.first + run.endings.len() as Seq, run.first / NUMBERS_PER_PAGE);
        let page = Page { first: run.first, until, spent_before: run.spent_before, endings };
        PAGES.put(writes, &(self.ward, member, number), &page);
        self.archive.pages.insert((member, number), page);
    }

    /// Archives each account's numbers up to the last that one of these records ended.
    pub(super) fn archive_orders_of(&mut self, records: &BTreeSet<RecordKey>, writes: &mut Writes) {
        let settled = self.settled.iter().map(|(number, (_, key))| (number, key));
        let ended = settled.chain(self.bypassed.iter().map(|(number, it)| (number, &it.key)));
        let dropped =
            BTreeSet::from_iter(ended.filter_map(|(&number, key)| records.contains(key).then_some(number)));
        for (member, last) in BTreeMap::from_iter(dropped) {
            let logged = self.logged(member, self.archive.end(member));
            let ended = (logged.first..=last).filter_map(|seq| Some(((member, seq), logged.at(seq)?)));
            self.file(&mut ended.collect(), None, writes);
            let too_old = (member, 0)..(member, oldest_page_kept(last + 1));
            let oldest = too_old.end.1 * NUMBERS_PER_PAGE;
            let hash = self
                .archive
                .pages
                .range(too_old.clone())
                .next()
                .and_then(|_| self.hash_before(member, oldest));
            for ((_, number), _) in self.archive.pages.extract_if(too_old, |_, _| true) {
                PAGES.remove(writes, &(self.ward, member, number));
            }
            if let Some(hash) = hash {
                self.anchor(member, oldest, hash, writes);
            }
        }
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

    /// Those of them that are not known to have reached the member.
    pub fn archived_and_unreceipted(&self, member: MemberId) -> impl Iterator<Item = (MemberId, Seq)> {
        let accounts = self.accounts.iter().filter(|(_, it)| it.unreceipted_from + 1 < it.next);
        let orders = accounts.flat_map(|(&payer, _)| self.unreceipted(payer));
        let paid = orders.filter_map(move |it| (it.payment()?.0 == member).then_some((it.payer, it.seq)));
        paid.filter(|&(payer, seq)| !self.holds(payer, seq))
    }

    /// The account's settled orders from the first that may lack a receipt.
    pub fn unreceipted(&self, payer: MemberId) -> impl Iterator<Item = Order> {
        let endings = self.history(payer, self.account(payer).unreceipted_from).endings;
        endings.into_iter().filter_map(|ending| match ending {
            Ending::Settled(order, _) => Some(order),
            Ending::Bypassed { .. } => None,
        })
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
