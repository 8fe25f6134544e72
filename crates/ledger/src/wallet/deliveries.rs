//! What a payer owes its payees. It keeps a certificate until the payee's own receipt comes, and a sale link until a
//! receipt covers that too.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::Deref;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, MemberId};

use super::Context;
use super::receipts::ReceiptTags;
use crate::papers::{Certificate, Memo, Nonce, Order, SaleLink};
use crate::rules::Seq;

const DELIVERIES: Table<(MemberId, Seq), Row> = Table::new(0x22);
type Row = (Order, Certificate, Option<RequestId>, Option<Memo>);

pub struct Delivery {
    pub order: Order,
    pub certificate: Certificate,
    pub payee: MemberId,
    /// `None` for a payment that was keyed in on another device, or forgotten, or is already shown as completed.
    pub request: Option<RequestId>,
    pub link: Option<(Memo, SaleLink)>,
    receipt: ReceiptTags,
}

impl Delivery {
    fn new((order, certificate, request, memo): Row, key: &AgreementKey, charter: &Charter) -> Option<Self> {
        let (payee, _) = order.payment()?;
        let receipt = ReceiptTags::of(&order, key, payee, charter);
        let link = memo.and_then(|memo| SaleLink::make(&order, &memo, key, charter).map(|link| (memo, link)));
        Some(Self { order, certificate, payee, request, link, receipt })
    }

    fn row(&self) -> Row {
        (self.order, self.certificate.clone(), self.request, self.link.clone().map(|(memo, _)| memo))
    }

    /// The link, if that is all that the payee lacks. Only a payment that was keyed in here has one.
    pub fn owed_link(&self) -> Option<&SaleLink> {
        self.link.as_ref().filter(|_| self.request.is_none()).map(|(_, link)| link)
    }
}

/// What a true receipt was for.
#[derive(Clone, Copy)]
pub struct Receipted {
    pub seq: Seq,
    /// The request that it has completed.
    pub request: Option<RequestId>,
}

/// By number.
#[derive(Default)]
pub struct Deliveries(BTreeMap<Seq, Delivery>);

impl Deliveries {
    pub(super) fn load(
        payer: MemberId,
        key: &AgreementKey,
        disk: &Disk,
        charter: &Charter,
    ) -> Result<Self, Damaged> {
        let mut deliveries = Self::default();
        for (_, row) in DELIVERIES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == payer) {
            if !row.1.batch.orders.iter().chain([&row.0]).all(|order| order.is_listed(charter)) {
                return Err(DELIVERIES.damaged());
            }
            deliveries.open(row, key, charter);
        }
        Ok(deliveries)
    }

    pub(super) fn add(&mut self, cx: &mut Context, row: Row, key: &AgreementKey) {
        DELIVERIES.put(cx.writes, &(row.0.payer, row.0.seq), &row);
        self.open(row, key, cx.charter);
    }

    fn open(&mut self, row: Row, key: &AgreementKey, charter: &Charter) {
        self.0.extend(Delivery::new(row, key, charter).map(|delivery| (delivery.order.seq, delivery)));
    }

    /// Expects each receipt under the key that its payee has now.
    pub(super) fn rekey(&mut self, key: &AgreementKey, charter: &Charter) {
        core::mem::take(&mut self.0).values().for_each(|delivery| self.open(delivery.row(), key, charter));
    }

    pub(super) fn hear_receipt(&mut self, cx: &mut Context, tag: Nonce) -> Option<Receipted> {
        let (&seq, delivery) = self.0.iter_mut().find(|(_, delivery)| delivery.receipt.contains(tag))?;
        let (number, request) = ((delivery.order.payer, seq), delivery.request.take());
        if delivery.receipt.covers(tag, delivery.link.as_ref().map(|(memo, _)| memo)) {
            self.remove(cx, seq);
        } else if request.is_some() {
            DELIVERIES.put(cx.writes, &number, &delivery.row());
        }
        Some(Receipted { seq, request })
    }

    pub(super) fn remove(&mut self, cx: &mut Context, seq: Seq) -> Option<Delivery> {
        self.0.remove(&seq).inspect(|delivery| DELIVERIES.remove(cx.writes, &(delivery.order.payer, seq)))
    }

    /// Whether every payee holds their certificate, though some may lack the link.
    pub fn are_receipted(&self) -> bool {
        self.unreceipted() == 0
    }

    pub fn unreceipted(&self) -> usize {
        self.values().filter(|delivery| delivery.owed_link().is_none()).count()
    }
}

impl Deref for Deliveries {
    type Target = BTreeMap<Seq, Delivery>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
