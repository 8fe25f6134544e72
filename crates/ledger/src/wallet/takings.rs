//! One ward's payments to one member. A payment counts only on a verified certificate, and only once.
//!
//! Old payments count as one sum, the *base*, which covers each payer's numbers below a cut. A payment is counted by the
//! base if it is below the cut, and otherwise by its certificate. A busy stall moves its old takings into the base, so that
//! its handset does not grow for ever. One that has lost them takes the base that the paying ward signs.

use alloc::collections::BTreeMap;
use alloc::collections::btree_map::Entry;
use alloc::vec::Vec;
use core::ops::Deref;

use harrow_base::Time;
use harrow_base::bits::Malformed;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, Charter, MemberId, RelayId, WardId};
use serde::{Deserialize, Serialize};

use super::{Context, Counted, Finding, Notice, Subsets};
use crate::papers::{BroughtForward, Certificate, Cut, Endorsed, Manifest, Order, Stamp, Total, Verified};
use crate::rules::Seq;

/// By payee, payer and number.
pub(super) const TAKINGS: Table<(MemberId, MemberId, Seq), Held> = Table::new(0x23);
/// By payee and payer.
pub(super) const ARCHIVES: Table<(MemberId, MemberId), Archived> = Table::new(0x25);

/// By payee and paying ward.
pub(super) const BASES: Table<(MemberId, WardId), Base> = Table::new(0x46);
/// The same.
pub const FLOORS: Table<(MemberId, WardId), i128> = Table::new(0x43);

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
    /// Whether it may have been made later on the day of its stamp. A reissued certificate bears the earliest of its orders'.
    pub fn has_rough_stamp(&self, charter: &Charter) -> bool {
        self.is_recovered
            && Certificate::from_stored(&self.taking.certificate, charter)
                .is_ok_and(|it| it.batch.orders.len() > 1)
    }

    fn total(&self) -> Total {
        Total::of(self.taking.payer, self.taking.seq, self.taking.amount)
    }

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

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Base {
    cut: Cut,
    total: Total,
    /// False on a disk of a release up to 0.4, until a check has [shown](Takings::set_digest) how the ward's differs.
    has_digest: bool,
    /// The last that the ward signed, with the bytes of its cut. The member's witnesses can add later certificates to it.
    signed: Option<(Endorsed<BroughtForward>, Vec<u8>)>,
}

/// What a certified payment to the member is to their takings.
pub enum Arrival {
    New(NewTaking),
    Held(Counted),
    /// It is older than a taking of the same payer's that has been dropped.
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
    base: Base,
    /// The base, and the takings held that are not below its cut.
    total: Total,
    /// The most that the member's witnesses have said that they have proof of.
    floor: i128,
}

impl Takings {
    /// One for each ward.
    pub fn load(payee: MemberId, disk: &Disk, charter: &Charter) -> Result<Vec<Self>, Damaged> {
        let empty = |ward| Self {
            payee,
            ward: WardId::at(ward),
            held: BTreeMap::new(),
            archive: BTreeMap::new(),
            base: Base::default(),
            total: Total::ZERO,
            floor: 0,
        };
        let mut by_ward = Vec::from_iter((0..charter.wards.len()).map(empty));
        let ward_of = |payer| charter.is_member(payer).then(|| charter.member(payer).ward.index());
        for row in TAKINGS.rows(disk) {
            let ((to, payer, seq), held) = row?;
            if to == payee {
                by_ward[ward_of(payer).ok_or(TAKINGS.damaged())?].held.insert((payer, seq), held);
            }
        }
        for ((_, payer), archived) in
            ARCHIVES.load::<Vec<_>>(disk)?.into_iter().filter(|((to, _), _)| *to == payee)
        {
            by_ward[ward_of(payer).ok_or(ARCHIVES.damaged())?].archive.insert(payer, archived);
        }
        let (mut bases, floors): (BTreeMap<_, _>, BTreeMap<_, _>) = (BASES.load(disk)?, FLOORS.load(disk)?);
        for takings in &mut by_ward {
            takings.base = bases.remove(&(payee, takings.ward)).unwrap_or_else(|| takings.first_base());
            takings.floor = floors.get(&(payee, takings.ward)).copied().unwrap_or(0);
            takings.total = takings.total_over(&takings.base);
        }
        Ok(by_ward)
    }

    fn first_base(&self) -> Base {
        Base {
            cut: Cut(self.archive.iter().map(|(&payer, it)| (payer, it.before)).collect()),
            total: Total { sum: self.archive.values().map(|it| it.sum).sum(), digest: 0 },
            has_digest: self.held.is_empty(),
            signed: None,
        }
    }

    fn total_over(&self, base: &Base) -> Total {
        let above = self.held.iter().filter(|((payer, seq), _)| *seq >= base.cut.at(*payer));
        base.total + above.map(|(_, held)| held.total()).sum()
    }

    fn save_base(&self, writes: &mut Writes) {
        BASES.put(writes, &(self.payee, self.ward), &self.base);
    }

    pub fn payee(&self) -> MemberId {
        self.payee
    }

    pub fn ward(&self) -> WardId {
        self.ward
    }

    /// The payments that the device can tell from new ones.
    pub fn total(&self) -> Total {
        self.total
    }

    /// The ward has paid the member at least this.
    pub fn at_least(&self) -> i128 {
        self.total.sum.max(self.floor)
    }

    /// How much of that this disk has never held the certificates of.
    pub fn unlisted(&self) -> i128 {
        let held = self.held.values().map(|held| i128::from(held.taking.amount));
        self.at_least() - self.archive.values().map(|it| it.sum).chain(held).sum::<i128>()
    }

    pub fn subsets(&self) -> Subsets {
        let mut held = Vec::from_iter(self.held.values());
        held.sort_by_key(|it| it.arrived);
        Subsets::new(self.total, held.into_iter().map(Held::total))
    }

    pub fn is_in_base(&self, payer: MemberId, seq: Seq) -> bool {
        seq < self.base.cut.at(payer)
    }

    /// What the member is known to have been paid, and the till does not hold.
    pub fn forgotten(&self) -> i128 {
        self.at_least() - self.total.sum
    }

    /// The total without the takings that have come since this moment.
    pub(super) fn total_before(&self, moment: Time) -> Total {
        self.total
            - self
                .held
                .values()
                .filter(|it| it.taking.received_at >= moment && !self.is_below_cut(it))
                .map(Held::total)
                .sum()
    }

    fn is_below_cut(&self, held: &Held) -> bool {
        self.is_in_base(held.taking.payer, held.taking.seq)
    }

    /// Releases up to 0.4 left out of a ward's cut any payer whom their charter lacked. So a base that one of them took
    /// from the ward may count payments that also count singly, and it proves nothing until it has been fetched again.
    pub fn may_count_twice(&self) -> bool {
        !self.base.has_digest && self.base.total.sum > self.archive.values().map(|it| it.sum).sum()
    }

    /// Whether the till may hold these payments, and lacks the digest by which it could tell.
    pub fn cannot_compare(&self, total: Total) -> bool {
        !self.base.has_digest && !self.may_count_twice() && total.sum <= self.total.sum
    }

    /// The ward's digest of the payments held is known to be so much more than the till's.
    pub(crate) fn set_digest(&mut self, writes: &mut Writes, difference: u64) {
        self.base.total += Total { sum: 0, digest: difference };
        (self.total, self.base.has_digest) = (self.total_over(&self.base), true);
        self.save_base(writes);
    }

    pub(crate) fn raise_floor(&mut self, writes: &mut Writes, &Finding { floor, unseen, .. }: &Finding) {
        // An earlier version worked its floor out from stamps, and may have been misled.
        let is_refuted = unseen.is_some_and(|unseen| self.floor > floor.sum.max(self.total.sum + unseen));
        if floor.sum > self.at_least() || is_refuted {
            self.set_floor(writes, floor.sum);
        }
    }

    fn set_floor(&mut self, writes: &mut Writes, floor: i128) {
        self.floor = floor;
        FLOORS.put(writes, &(self.payee, self.ward), &floor);
    }

    pub fn signed_base(&self) -> Option<&(Endorsed<BroughtForward>, Vec<u8>)> {
        self.base.signed.as_ref()
    }

    /// Whether the base has payments that the till has no paper for.
    pub fn is_base_unsigned(&self) -> bool {
        self.base.total.sum > self.signed_base().map_or(0, |(paper, _)| paper.body.total.sum)
    }

    /// Keeps the paper as evidence, if it is for these takings and `cut` is its own. Says whether it is.
    pub fn keep_signed_base(
        &mut self,
        writes: &mut Writes,
        paper: Verified<&Endorsed<BroughtForward>>,
        cut: &[u8],
    ) -> bool {
        let is_own =
            (paper.body.member, paper.ward, paper.body.cut) == (self.payee, self.ward, Manifest::of(cut));
        if is_own {
            self.base.signed = Some((paper.cloned().into_inner(), cut.into()));
            self.save_base(writes);
        }
        is_own
    }

    /// The same, and takes the ward's base in place of its own. Fails if the charter lacks one of the cut's accounts.
    ///
    /// A bypass stops the ward's cut for good, so the till's own may be further on. The payments in between count by the
    /// floor until they have been fetched again, and stay [archived](Self::has_archived) so that none passes for new.
    pub fn bring_forward(
        &mut self,
        cx: &mut Context,
        paper: Verified<&Endorsed<BroughtForward>>,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        let cut = Cut::from_bytes(bytes, self.ward, cx.charter)?;
        if !self.keep_signed_base(cx.writes, paper, bytes) {
            return Ok(());
        }
        let proven = if self.may_count_twice() { self.floor } else { self.at_least() };
        for (payer, before) in core::mem::replace(&mut self.base.cut, cut).0 {
            if before > self.base.cut.at(payer) {
                let archived = self.archive.entry(payer).or_default();
                archived.before = archived.before.max(before);
                ARCHIVES.put(cx.writes, &(self.payee, payer), archived);
                self.set_floor(cx.writes, proven);
            }
        }
        (self.base.total, self.base.has_digest) = (paper.body.total, true);
        self.total = self.total_over(&self.base);
        self.save_base(cx.writes);
        Ok(())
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
        } else if self.has_archived(payer, seq) && self.is_in_base(payer, seq) {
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
    pub fn store(&mut self, cx: &mut Context, new: NewTaking, mut labels: Labels) -> Counted {
        let NewTaking { order, taking, stamp } = new;
        assert_eq!(taking.payee, self.payee, "a taking is stored by those that judged it");
        if self.held.is_empty() {
            self.save_base(cx.writes);
        }
        let is_in_base = self.is_in_base(order.payer, order.seq);
        if let Entry::Vacant(place) = self.held.entry((order.payer, order.seq)) {
            if let Some(archived) = self.archive.get_mut(&order.payer).filter(|it| it.covers(order.seq)) {
                archived.sum = (archived.sum - order.amount()).max(0);
                ARCHIVES.put(cx.writes, &(self.payee, order.payer), archived);
                let (arrived, received_on) = (Tick::default(), stamp.time());
                labels = Labels { arrived, received_on, is_recovered: true, may_be_refunded: true };
            } else {
                cx.notices.push(Notice::Received(taking.clone()));
            }
            let Labels { arrived, received_on, is_recovered, may_be_refunded } = labels;
            let stored =
                place.insert(Held { taking, stamp, arrived, received_on, is_recovered, may_be_refunded });
            stored.save(cx.writes);
            self.total += if is_in_base { Total::ZERO } else { stored.total() };
        }
        Counted(order)
    }

    /// Keeps a certificate of one held payment alone, in place of the one that it has. Says whether it is such a certificate.
    pub fn restamp(&mut self, cx: &mut Context, certificate: Verified<&Certificate>) -> bool {
        let &[order @ Order { payer, seq, .. }] = &certificate.batch.orders[..] else { return false };
        let is_held = certificate.batch.ward == self.ward
            && certificate.certifies(0)
            && self.counted(payer, seq, cx.charter).is_some_and(|it| *it == order);
        if let Some(held) = self.held.get_mut(&(payer, seq)).filter(|_| is_held) {
            let seats = cx.charter.witnesses(payer);
            held.taking.signers = certificate.tally.backers(0).iter().map(|seat| seats[seat]).collect();
            (held.stamp, held.taking.certificate) =
                (certificate.batch.stamp, certificate.to_stored(cx.charter));
            held.save(cx.writes);
        }
        is_held
    }

    pub fn certificate(&self, payer: MemberId, seq: Seq, charter: &Charter) -> Option<Certificate> {
        Certificate::from_stored(&self.held.get(&(payer, seq))?.taking.certificate, charter).ok()
    }

    /// The payment that is held under this number.
    pub fn counted(&self, payer: MemberId, seq: Seq, charter: &Charter) -> Option<Counted> {
        self.certificate(payer, seq, charter)?.order_of(payer, seq).map(|(_, order)| Counted(*order))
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

    /// A certificate below an archived one is taken for a repeat. So while some payment is known only by its sum, a taking
    /// stays until its payer has said that all before it are receipted.
    pub fn keep_archivable(&self, old: &mut Vec<&Held>, charter: &Charter) {
        if self.unlisted() > 0 {
            old.retain(|&&Held { taking: Taking { payer, seq, .. }, .. }| {
                let mut since = self.held.range((payer, seq)..=(payer, Seq::MAX));
                since.any(|(&(_, seq), _)| {
                    self.counted(payer, seq, charter).is_some_and(|it| it.all_receipted)
                })
            });
        }
    }

    /// Drops these takings, and moves what they come to into the base. The device must have held all the ward's payments
    /// at some moment since they came, or a payment that it lacks would fall below the cut uncounted.
    pub fn archive(&mut self, writes: &mut Writes, payments: &[(MemberId, Seq)]) {
        for &(payer, seq) in payments {
            let below = self.held.range((payer, self.base.cut.at(payer).min(seq + 1))..(payer, seq + 1));
            self.base.total += below.map(|(_, held)| held.total()).sum();
            self.base.cut.0.insert(payer, self.base.cut.at(payer).max(seq + 1));
            let archived = self.archive.entry(payer).or_default();
            archived.before = archived.before.max(seq + 1);
            archived.sum += self.held.remove(&(payer, seq)).map_or(0, |held| held.total().sum);
            TAKINGS.remove(writes, &(self.payee, payer, seq));
            ARCHIVES.put(writes, &(self.payee, payer), archived);
        }
        assert_eq!(self.total, self.total_over(&self.base), "archiving changes no total");
        self.save_base(writes);
    }
}

impl Deref for Takings {
    type Target = BTreeMap<(MemberId, Seq), Held>;

    fn deref(&self) -> &Self::Target {
        &self.held
    }
}
