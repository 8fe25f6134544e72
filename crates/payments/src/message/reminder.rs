//! A payee's word to a witness on which certificates it holds.

use harrow_charter::keys::{AgreementKey, PublicKey};
use harrow_charter::{Charter, MemberId};

use super::Nonce;
use crate::papers::Wire;
use crate::rules::Seq;

/// What authenticates the answer to a reminder, since a parcel's sender is only a claim. The secret is the payee's or the
/// witness's, and the public key the other's. It needs no challenge: a payee who once held a certificate is owed it no more.
pub fn reminder_tag(
    secret: &AgreementKey,
    other: &PublicKey,
    payments: &[(MemberId, Seq)],
    lacking: &[(MemberId, Seq)],
    charter: &Charter,
) -> Nonce {
    let said = (payments.to_vec(), lacking.to_vec()).to_bytes(charter);
    Nonce::tag(&secret.shared_with(other, "harrow 2027 reminder"), &[&charter.id[..], &said].concat())
}

/// What a reminder names, as if it were a payment, to tell a member that this amendment has brought them back.
/// It counts down from the last number, which no account will come near.
pub fn news_of_return(member: MemberId, amendment: u32) -> (MemberId, Seq) {
    (member, Seq::MAX - amendment)
}

/// The amendment, if that is what the reminder names.
pub fn return_in((_, seq): (MemberId, Seq)) -> Option<u32> {
    (seq > Seq::MAX / 2).then(|| Seq::MAX - seq)
}
