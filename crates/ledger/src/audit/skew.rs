//! What shows that the disks of a ward were copied before a payment that an audit needs.
//!
//! A witness holds all that its own vote rested on, but another ward's payments only as a sum. So an account can be
//! judged as far as a certificate that is on the disk of one of its signers, if the audit has seen as much as those sums.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::Disk;
use harrow_charter::stewardship::{Change, Membership};
use harrow_charter::{Charter, MemberId, RelayId, WardId};

use crate::papers::{Certificate, ClosedBooks, Order};
use crate::rules::{Seq, VOUCHERS};
use crate::witness::books::CREDITS;

pub struct Skew<'a> {
    charter: &'a Charter,
    editions: BTreeMap<RelayId, u32>,
    /// Each payer's last number whose certificate one of its signers holds.
    signed_until: BTreeMap<MemberId, Seq>,
    /// The signers that hold such a certificate of each payer's.
    signers: BTreeSet<(MemberId, RelayId)>,
    /// What each of a member's witnesses knows another ward to have paid them.
    credits: BTreeMap<(MemberId, WardId), BTreeMap<RelayId, i128>>,
    /// What the audit has counted of each ward's payments to a member.
    counted: BTreeMap<(MemberId, WardId), i128>,
}

impl<'a> Skew<'a> {
    pub fn new(charter: &'a Charter) -> Self {
        let (editions, signed_until, signers, credits, counted) = Default::default();
        Self { charter, editions, signed_until, signers, credits, counted }
    }

    pub fn note_disk(&mut self, relay: RelayId, disk: &Disk, edition: u32) {
        raise(&mut self.editions, relay, edition);
        for ((_, member, from), credit) in CREDITS.load::<Vec<_>>(disk).unwrap_or_default() {
            raise(self.credits.entry((member, from)).or_default(), relay, credit.floor);
        }
    }

    /// For one that has been verified.
    pub fn note_certificate(&mut self, holder: RelayId, certificate: &Certificate) {
        let seats = self.charter.ward(certificate.batch.ward).seats;
        if certificate.tally.votes.keys().any(|&seat| seats[seat] == holder) {
            certificate.certified().for_each(|(_, it)| raise(&mut self.signed_until, it.payer, it.seq));
            self.signers.extend(certificate.certified().map(|(_, it)| (it.payer, holder)));
        }
    }

    /// The orders are those that the closed books do not count.
    pub fn count<'b>(
        &mut self,
        closed: impl Iterator<Item = &'b ClosedBooks>,
        orders: impl Iterator<Item = &'b Order>,
    ) {
        for books in closed {
            let paid = books.totals().paid.iter();
            self.counted.extend(paid.map(|(&payee, total)| ((payee, books.checkpoint.ward), total.sum)));
        }
        for order in orders {
            let Some((payee, _)) = order.payment() else { continue };
            *self.counted.entry((payee, self.charter.member(order.payer).ward)).or_default() +=
                order.amount();
        }
    }

    /// The payer's ward, if its disks may lack what this order rested on.
    pub fn behind(&self, order: &Order) -> Option<WardId> {
        (self.signed_until.get(&order.payer) < Some(&order.seq))
            .then(|| self.charter.member(order.payer).ward)
    }

    /// The wards whose missing payments could cover the `excess` by which these orders pass the member's limit.
    pub fn behind_excess<'b>(
        &self,
        member: MemberId,
        excess: i128,
        orders: impl Iterator<Item = &'b Order>,
    ) -> Vec<WardId> {
        let (own, mut doubts) = (self.charter.member(member).ward, BTreeMap::new());
        for order in orders.filter(|it| self.behind(it).is_some()) {
            // A deed that heeds a lower limit may rest on takings of any size.
            *doubts.entry(own).or_default() += order.heeded().map_or(order.amount(), |_| excess);
        }
        for (source, credits) in self.credits.range((member, WardId(0))..=(member, WardId(u16::MAX))) {
            // One signer's disk has an order judged, so one is also believed about the sums that it rested on.
            let of_signers = credits.iter().filter(|&(&relay, _)| self.signers.contains(&(member, relay)));
            let known = of_signers.map(|(_, &sum)| sum).fold(self.attested(own, credits), i128::max);
            let uncounted = known.saturating_sub(*self.counted.get(source).unwrap_or(&0));
            *doubts.entry(source.1).or_default() += uncounted.clamp(0, excess);
        }
        doubts.retain(|_, sum: &mut i128| *sum > 0);
        if doubts.values().sum::<i128>() >= excess { doubts.into_keys().collect() } else { Vec::new() }
    }

    /// The wards whose disks are from before the member left.
    pub fn behind_leaving(&self, member: MemberId) -> Vec<WardId> {
        let left = Change::Membership { member, membership: Membership::Left };
        let number = self.charter.amendments().iter().rfind(|it| it.change == left).map_or(0, |it| it.number);
        let wards = (0..self.charter.wards.len()).map(WardId::at);
        wards.filter(|&ward| self.attested(ward, &self.editions) < number).collect()
    }

    /// The most that more of a ward's witnesses reach than may lie.
    fn attested<T: Copy + Default + Ord>(&self, ward: WardId, figures: &BTreeMap<RelayId, T>) -> T {
        let mut figures =
            self.charter.ward(ward).seats.map(|it| figures.get(&it).copied().unwrap_or_default());
        figures.sort();
        figures[figures.len() - VOUCHERS]
    }
}

fn raise<K: Ord, T: Copy + Ord>(figures: &mut BTreeMap<K, T>, key: K, figure: T) {
    figures.entry(key).and_modify(|it| *it = figure.max(*it)).or_insert(figure);
}
