//! Whom a parcel to the household's address is for, where another handset holds some of its accounts.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::Heard;
use harrow_calls::Calls;
use harrow_charter::{Address, Charter, MemberId, Parcel, Tenancy};
use harrow_ledger::papers::{Record, Wire};
use harrow_mesh::{Port, Preopened};
use harrow_payments::message::Message;
use harrow_post::Post;

use super::Handset;

/// The members whom a parcel names as its addressees. An answer names none: it goes to where its question came from.
fn addressees(
    charter: &Charter,
    post: Option<&Post>,
    port: Port,
    from: Address,
    bytes: &[u8],
) -> Vec<MemberId> {
    if port == Port::Post {
        return Vec::from_iter(post.zip(from.handset()).and_then(|(post, from)| post.addressee(from, bytes)));
    }
    match Message::from_bytes(bytes, charter) {
        Ok(
            Message::Show { record: Record::Certificate(certificate) }
            | Message::ShowLinked { certificate, .. },
        ) => certificate.batch.orders.iter().filter_map(|order| Some(order.payment()?.0)).collect(),
        Ok(Message::Link { order, .. }) => Vec::from_iter(order.payment().map(|(payee, _)| payee)),
        Ok(Message::Unseen { payments }) => payments.into_iter().map(|(payer, _)| payer).collect(),
        Ok(
            Message::WantReceipt { payee: member, .. }
            | Message::Owed { payee: member, .. }
            | Message::Notice { member, .. }
            | Message::Nudge { payer: member, .. }
            | Message::Missed { payer: member, .. },
        ) => [member].into(),
        Ok(_) => Vec::new(),
        Err(_) => Vec::from_iter(Calls::addressee(bytes)),
    }
}

impl Handset {
    /// Notes which of the household's accounts are not held here. A desk is answered at the household's address too.
    pub(super) fn review_address(&mut self, now: Time) {
        let (Some(Address::Handset(id)), charter) = (self.chassis.own_address, self.chassis.atlas.charter())
        else {
            return;
        };
        let (members, is_held) =
            (charter.handset(id).members, |it| self.wallet.tenancy(it) != Tenancy::StoodDown);
        let elsewhere = members.iter().copied().filter(|&it| !is_held(it) && !charter.has_left(it));
        if !elsewhere.clone().eq(self.elsewhere.iter().copied()) {
            self.elsewhere = elsewhere.collect();
            tracing::info!(members = ?self.elsewhere, "the handset leaves these members' parcels to another");
        }
        let is_vacant =
            !self.elsewhere.is_empty() && !members.iter().any(|&it| is_held(it)) && self.desk.is_none();
        self.chassis.mesh.set_vacant(now, is_vacant);
    }

    pub(super) fn hear_frame(&mut self, now: Time, heard: Heard, preopened: Option<&Preopened>) -> bool {
        if self.elsewhere.is_empty() {
            return self.chassis.mesh.handle_preopened(now, heard, preopened);
        }
        let is_for_other = |port, from, bytes: &[u8]| {
            let named = addressees(self.chassis.atlas.charter(), self.post.as_ref(), port, from, bytes);
            named.iter().any(|it| self.elsewhere.contains(it))
        };
        self.chassis.mesh.handle_at_shared_address(now, heard, preopened, &is_for_other)
    }

    /// A parcel of its own to the household's address also goes on the air, unless it is known to be for a member here.
    pub(super) fn send_to_housemates(&mut self, now: Time, port: Port, parcel: &Parcel) {
        if !self.elsewhere.is_empty() {
            let named = addressees(self.charter(), self.post.as_ref(), port, parcel.to, &parcel.bytes);
            if named.is_empty() || named.iter().any(|it| self.elsewhere.contains(it)) {
                self.chassis.mesh.send(now, port, parcel.clone());
            }
        }
    }
}
