//! One ward's payments to one member. A payment counts only on a verified certificate, and only once.
//!
//! A busy stall's old takings are kept only as a sum for each payer, so that its handset does not grow for ever. A taking
//! is archived only below a later order of the same payer's that says all before it were receipted. So a certificate that
//! turns up for a lower number has been counted already: here, or else by a statement, if this handset has forgotten it.

use alloc::collections::BTreeMap;
use alloc::collections::btree_map::Entry;
use alloc::vec::Vec;
use core::ops::Deref;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, Charter, MemberId, RelayId, WardId};
use serde::{Deserialize, Serialize};

use super::{Context, Counted, Notice};
use crate::papers::{Certificate, Order, Stamp, Verified};
use crate::rules::Seq;

/// By payee, payer and number.
pub(super) const TAKINGS: Table<(MemberId, MemberId, Seq), Held> = Table::new(0x23);
/// By payee and payer.
pub(super) const ARCHIVES: Table<(MemberId, MemberId), Archived> = Table::new(0x25);

/// A payment that the payee has verified and stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taking {
    pub payer: MemberId,
    pub seq: Seq,
    pub payee: MemberId,
    pub amount: Amount,
    pub signers: Vec<RelayId>,
    pub certificate: Vec<u8>,
    pub received_at: Time,
}

/// The place of an event among those of one till.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tick(pub u64);

/// A taking with its certificate's stamp and its [`Labels`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    pub taking: Taking,
    pub stamp: Stamp,
    pub arrived: Tick,
    pub received_on: Time,
    pub is_recovered: bool,
    pub may_be_refunded: bool,
}

impl Held {
    pub(super) fn save(&self, writes: &mut Writes) {
        TAKINGS.put(writes, &(self.taking.payee, self.taking.payer, self.taking.seq), self);
    }
}

/// What the till notes beside a taking. None of it bears on the balance.
#[derive(Clone, Copy)]
pub struct Labels {
    pub arrived: Tick,
    /// The date by radio when it came.
    pub received_on: Time,
    /// It may have been held once already and forgotten, and does not seem to have been made since the handset started.
    pub is_recovered: bool,
    /// By a payment that this device has no record of.
    pub may_be_refunded: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Archived {
    before: Seq,
    sum: i128,
}

impl Archived {
    pub fn covers(&self, seq: Seq) -> bool {
        seq < self.before
    }
}

/// What a certified payment to the member is to their takings.
pub enum Arrival {
    New(NewTaking),
    Held(Counted),
    /// Only its payer's word says that it was counted.
    Archived(Counted),
}

/// A verified payment that has yet to be [stored](Takings::store).
pub struct NewTaking {
    order: Order,
    taking: Taking,
    stamp: Stamp,
}

/// It reads as a map of the takings that are held, by payer and number.
pub struct Takings {
    payee: MemberId,
    ward: WardId,
    held: BTreeMap<(MemberId, Seq), Held>,
    /// At most one entry for each member of the ward.
    archive: BTreeMap<MemberId, Archived>,
}

impl Takings {
    /// One for each ward.
    pub fn load(payee: MemberId, disk: &Disk, charter: &Charter) -> Result<Vec<Self>, Damaged> {
        let empty =
            |ward| Self { payee, ward: WardId::at(ward), held: BTreeMap::new(), archive: BTreeMap::new() };
        let mut by_ward = Vec::from_iter((0..charter.wards.len()).map(empty));
        let ward_of = |payer| charter.is_member(payer).then(|| charter.member(payer).ward.index());
        for ((_, payer, seq), held) in
            TAKINGS.load::<Vec<_>>(disk)?.into_iter().filter(|((to, ..), _)| *to == payee)
        {
            by_ward[ward_of(payer).ok_or(TAKINGS.damaged())?].held.insert((payer, seq), held);
        }
        for ((_, payer), archived) in
            ARCHIVES.load::<Vec<_>>(disk)?.into_iter().filter(|((to, _), _)| *to == payee)
        {
            by_ward[ward_of(payer).ok_or(ARCHIVES.damaged())?].archive.insert(payer, archived);
        }
        Ok(by_ward)
    }

    /// The payment, if this very certificate is held for it. That spares verifying it again.
    pub fn recognise(&self, certificate: &Certificate, place: usize, charter: &Charter) -> Option<Counted> {
        let order = certificate.batch.orders.get(place)?;
        let held = self.held.get(&(order.payer, order.seq))?;
        (held.taking.certificate == certificate.to_stored(charter)).then_some(Counted(*order))
    }

    /// `None` unless the order at this place is a certified payment to the member, from a known member of the ward.
    pub fn judge(&self, certificate: Verified<&Certificate>, place: usize, cx: &Context) -> Option<Arrival> {
        let order @ Order { payer, seq, .. } = *certificate.batch.orders.get(place)?;
        let (payee, amount) = order.payment().filter(|(payee, _)| *payee == self.payee)?;
        if certificate.batch.ward != self.ward
            || !cx.charter.is_member(payer)
            || !certificate.certifies(place)
        {
            None
        } else if self.held.contains_key(&(payer, seq)) {
            // Only a ward that has lost its records certifies a second order. That one is not stored, so it gets no receipt.
            let is_another = self.counted(payer, seq, cx.charter).is_some_and(|first| *first != order);
            (!is_another).then_some(Arrival::Held(Counted(order)))
        } else if self.has_archived(payer, seq) {
            Some(Arrival::Archived(Counted(order)))
        } else {
            let seats = cx.charter.witnesses(payer);
            let signers = certificate.tally.backers(place).iter().map(|seat| seats[seat]).collect();
            let (stamp, certificate) = (certificate.batch.stamp, certificate.to_stored(cx.charter));
            let taking = Taking { payer, seq, payee, amount, signers, certificate, received_at: cx.now };
            Some(Arrival::New(NewTaking { order, taking, stamp }))
        }
    }

    /// For a taking that these takings have judged new.
    pub fn store(&mut self, cx: &mut Context, new: NewTaking, labels: Labels) -> Counted {
        let NewTaking { order, taking, stamp } = new;
        assert_eq!(taking.payee, self.payee, "a taking is stored by those that judged it");
        if let Entry::Vacant(place) = self.held.entry((order.payer, order.seq)) {
            let Labels { arrived, received_on, is_recovered, may_be_refunded } = labels;
            cx.notices.push(Notice::Received(taking.clone()));
            let stored =
                place.insert(Held { taking, stamp, arrived, received_on, is_recovered, may_be_refunded });
            stored.save(cx.writes);
        }
        Counted(order)
    }

    pub fn certificate(&self, payer: MemberId, seq: Seq, charter: &Charter) -> Option<Certificate> {
        Certificate::from_stored(&self.held.get(&(payer, seq))?.taking.certificate, charter).ok()
    }

    /// The payment that is held under this number.
    pub fn counted(&self, payer: MemberId, seq: Seq, charter: &Charter) -> Option<Counted> {
        self.certificate(payer, seq, charter)?.order_of(payer, seq).map(|(_, order)| Counted(*order))
    }

    /// Of the archive, and of the takings held that count.
    pub fn sum(&self, counts: impl Fn(&Held) -> bool) -> i128 {
        let held = self.held.values().filter(|held| counts(held)).map(|held| i128::from(held.taking.amount));
        self.archive.values().map(|archived| archived.sum).chain(held).sum()
    }

    /// A payment that the device has no record of has gone to this member, or if `None` to anyone. It may have been a refund.
    pub fn suspect_refunds(&mut self, writes: &mut Writes, to: Option<MemberId>) {
        for held in self.held.values_mut().filter(|held| to.is_none_or(|to| to == held.taking.payer)) {
            if !core::mem::replace(&mut held.may_be_refunded, true) {
                held.save(writes);
            }
        }
    }

    /// The taking has turned out to be from since the start.
    pub fn clear_recovered(&mut self, writes: &mut Writes, payer: MemberId, seq: Seq) {
        if let Some(held) = self.held.get_mut(&(payer, seq)) {
            held.is_recovered = false;
            held.save(writes);
        }
    }

    pub fn has_archived(&self, payer: MemberId, seq: Seq) -> bool {
        self.archive.get(&payer).is_some_and(|archived| archived.covers(seq))
    }

    /// Keeps only the taking's sum, if a later order of its payer's allows that. Says whether it did.
    pub fn archive(&mut self, cx: &mut Context, payer: MemberId, seq: Seq) -> bool {
        let mut later = self.held.range((payer, seq)..=(payer, Seq::MAX)).skip(1).map(|(&(_, seq), _)| seq);
        let vouches =
            |&later: &Seq| self.counted(payer, later, cx.charter).is_some_and(|order| order.all_receipted);
        let Some(before) = later.find(vouches) else { return false };
        let Some(held) = self.held.remove(&(payer, seq)) else { return false };
        let archived = self.archive.entry(payer).or_default();
        *archived = Archived {
            before: archived.before.max(before),
            sum: archived.sum + i128::from(held.taking.amount),
        };
        TAKINGS.remove(cx.writes, &(self.payee, payer, seq));
        ARCHIVES.put(cx.writes, &(self.payee, payer), archived);
        true
    }
}

impl Deref for Takings {
    type Target = BTreeMap<(MemberId, Seq), Held>;

    fn deref(&self) -> &Self::Target {
        &self.held
    }
}
