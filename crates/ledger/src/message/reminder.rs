//! A payee's word to a witness on which certificates it holds.

use harrow_charter::keys::{PublicKey, Secret};
use harrow_charter::{Charter, MemberId};

use super::Nonce;
use crate::papers::Wire;
use crate::rules::Seq;

/// What authenticates the answer to a reminder, since a parcel's sender is only a claim. The secret is the payee's or the
/// witness's, and the public key the other's. It needs no challenge: a payee who once held a certificate is owed it no more.
pub fn reminder_tag(
    secret: &Secret,
    other: &PublicKey,
    payments: &[(MemberId, Seq)],
    lacking: &[(MemberId, Seq)],
    charter: &Charter,
) -> Nonce {
    let said = (payments.to_vec(), lacking.to_vec()).to_bytes(charter);
    Nonce::tag(&secret.shared_with(other, "harrow 2027 reminder"), &[&charter.id[..], &said].concat())
}
