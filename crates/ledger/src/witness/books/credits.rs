//! Who has been paid what: by this ward's members, and by other wards to this ward's members.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::Books;
use crate::papers::{Cut, Order, Record, Total};
use crate::rules::Seq;

/// By this ward, its member and the ward that paid them.
pub const CREDITS: Table<(WardId, MemberId, WardId), Credit> = Table::new(0x19);

/// The most that another ward has signed for. It outlives the papers that it came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// By any paper. It counts the same payments as that ward's certificates do, so the two are never added.
    pub floor: i128,
    /// By running totals.
    pub exact: Total,
}

pub(super) type Credits = BTreeMap<(MemberId, WardId), Credit>;

pub(super) fn load(ward: WardId, disk: &Disk) -> Result<Credits, Damaged> {
    let rows = CREDITS.load::<Vec<_>>(disk)?.into_iter().filter(|((of, ..), _)| *of == ward);
    Ok(rows.map(|((_, member, from), credit)| ((member, from), credit)).collect())
}

/// The ward that signed a voucher or running totals, and its figure for each member.
fn figures_of(record: &Record) -> Option<(WardId, Vec<(MemberId, Credit)>)> {
    let at_least = |&(member, floor)| (member, Credit { floor, exact: Total::ZERO });
    let exactly = |&(member, exact): &(_, Total)| (member, Credit { floor: exact.sum, exact });
    match record {
        Record::Voucher(it) => Some((it.ward, it.body.lines.iter().map(at_least).collect())),
        Record::Totals(it) => Some((it.ward, it.body.lines.iter().map(exactly).collect())),
        _ => None,
    }
}

impl Books {
    /// Whether later papers say more than each line of a voucher or of running totals.
    pub(super) fn is_superseded(&self, record: &Record) -> bool {
        figures_of(record).is_some_and(|(from, lines)| {
            lines.iter().all(|&(member, line)| {
                self.credits.get(&(member, from)).is_none_or(|known| match record {
                    Record::Totals(_) => line.exact.sum < known.exact.sum,
                    _ => line.floor < known.floor || line.floor <= known.exact.sum,
                })
            })
        })
    }

    /// Keeps all that a member has proven of another ward's payments, before some of the evidence is dropped.
    pub(super) fn save_floor(&mut self, source: (MemberId, WardId), writes: &mut Writes) {
        self.raise_floor(source, self.takings.get(&source).map_or(0, |it| it.sum), writes);
    }

    /// Another ward has paid the member `base` below this cut, and so its certificates from the cut on add to that. Says
    /// whether that proves more than was known.
    pub(in crate::witness) fn credit_base(
        &mut self,
        source @ (member, from): (MemberId, WardId),
        (base, cut): (i128, &Cut),
        charter: &Charter,
        writes: &mut Writes,
    ) -> bool {
        let from_cut = |&payer: &MemberId| self.settled.range((payer, cut.at(payer))..=(payer, Seq::MAX));
        let later =
            charter.ward(from).members.iter().flat_map(from_cut).filter_map(|(_, (order, _))| order.credit());
        let later: i128 = later.filter(|(payee, _)| *payee == member).map(|(_, total)| total.sum).sum();
        self.raise_floor(source, base + later, writes)
    }

    fn raise_floor(
        &mut self,
        source @ (member, from): (MemberId, WardId),
        floor: i128,
        writes: &mut Writes,
    ) -> bool {
        let credit = self.credits.entry(source).or_default();
        let is_higher = floor > credit.floor;
        credit.floor = credit.floor.max(floor);
        CREDITS.put(writes, &(self.ward, member, from), credit);
        is_higher
    }

    /// Takes the figures of a voucher or of running totals. Credits only grow, so papers may come in any order.
    pub(super) fn credit(&mut self, record: &Record, charter: &Charter, writes: &mut Writes) {
        let Some((from, lines)) = figures_of(record) else { return };
        for (member, line) in
            lines.into_iter().filter(|(member, _)| charter.member(*member).ward == self.ward)
        {
            let known = self.credits.entry((member, from)).or_default();
            let raised =
                Credit { floor: known.floor.max(line.floor), exact: known.exact.updated_by(line.exact) };
            if core::mem::replace(known, raised) != raised {
                CREDITS.put(writes, &(self.ward, member, from), &raised);
            }
        }
    }

    /// All that a member of this ward is proven to have been paid.
    pub fn proven_takings(&self, member: MemberId) -> i128 {
        self.proven_by_ward(member).values().sum()
    }

    /// The same by paying ward. A paper's figure counts the same payments as the certificates do, so the two are never added.
    pub fn proven_by_ward(&self, member: MemberId) -> BTreeMap<WardId, i128> {
        let wards = (member, WardId(0))..=(member, WardId(u16::MAX));
        let mut proven =
            BTreeMap::from_iter(self.credits.range(wards.clone()).map(|(source, it)| (source.1, it.floor)));
        for (&(_, ward), certified) in self.takings.range(wards) {
            proven.insert(ward, certified.sum.max(proven.get(&ward).copied().unwrap_or(0)));
        }
        proven
    }

    /// The records that a peer most likely lacks, if it has proof of only `theirs` of this ward's payments to the member: one
    /// that makes up the difference, or else the latest certificates.
    pub fn proofs_beyond(&self, member: MemberId, ward: WardId, theirs: i128) -> Vec<&Record> {
        let ours = self.proven_by_ward(member).remove(&ward).unwrap_or(0);
        let paid = |record: &Record| match record {
            Record::Certificate(it) if it.batch.ward == ward => {
                let credits = it.certified().filter_map(|(_, order)| order.credit());
                credits.filter(|(payee, _)| *payee == member).map(|(_, total)| total.sum).sum()
            }
            _ => 0,
        };
        let states_all = |record: &Record| {
            figures_of(record).is_some_and(|(from, lines)| {
                from == ward && lines.iter().any(|(payee, line)| (*payee, line.floor) == (member, ours))
            })
        };
        let (latest, mut lacking) = (self.log.values().rev().take_while(|_| theirs < ours), ours - theirs);
        if let Some(record) = latest.clone().find(|it| states_all(it) || paid(it) == lacking) {
            return Vec::from([record]);
        }
        let is_lacked = |it: &&Record| {
            lacking -= paid(it);
            lacking + paid(it) > 0
        };
        latest.filter(|it| paid(it) > 0).take_while(is_lacked).collect()
    }

    /// What a ward has paid a member: by the certificates if it is this ward, and otherwise by its running totals.
    pub fn paid_by(&self, ward: WardId, member: MemberId) -> Total {
        let total = match ward == self.ward {
            true => self.takings.get(&(member, ward)).copied(),
            false => self.credits.get(&(member, ward)).map(|it| it.exact),
        };
        total.unwrap_or_default()
    }

    /// The same for all the members of a ward.
    pub fn paid_between(&self, from: WardId, to: WardId, charter: &Charter) -> Total {
        charter.ward(to).members.iter().map(|&member| self.paid_by(from, member)).sum()
    }

    /// This ward's payments whose certificates are at hand, each once, about newest first.
    pub fn latest_payments(&self) -> impl Iterator<Item = (&Order, MemberId)> {
        let certificates = self.log.iter().rev().filter_map(|(key, record)| match record {
            Record::Certificate(it) if it.batch.ward == self.ward => Some((key, it)),
            _ => None,
        });
        let orders = certificates.flat_map(|(key, it)| it.batch.orders.iter().map(move |order| (order, key)));
        orders
            .filter(|&(order, key)| self.settled.get(&(order.payer, order.seq)) == Some(&(*order, *key)))
            .filter_map(|(order, _)| Some((order, order.payment()?.0)))
    }
}
