//! A member's word to a witness that their handset holds all their takings.

use harrow_charter::Charter;
use harrow_charter::keys::{AgreementKey, PublicKey};
use harrow_charter::{MemberId, SEATS};

use super::Nonce;
use crate::papers::{Seat, Total, Wire};
use crate::rules::{Seq, VOUCHERS};

/// The seats that tell a member of changes, in the order in which they do. They are one more than can be faulty.
pub fn notifying_seats(member: MemberId) -> impl Iterator<Item = Seat> {
    (0..VOUCHERS).map(move |place| (SEATS - member.index() % SEATS + place) % SEATS)
}

/// What a member is to confirm: these takings, and their latest return to the exchange. One who was brought back and does
/// not know it would otherwise never ask.
pub fn news_for(member: MemberId, takings: &[Total], charter: &Charter) -> Total {
    let digest = charter.returns().remove(&member).unwrap_or(0).into();
    takings.iter().copied().chain([Total { sum: 0, digest }]).sum()
}

/// Authenticates `Noted`, since a parcel's sender is only a claim. The secret is the member's or the witness's, and the
/// public key the other's. It needs no challenge: a member who once held these takings is owed them no more.
pub fn noted_tag(secret: &AgreementKey, other: &PublicKey, takings: Total, charter: &Charter) -> Nonce {
    Nonce::tag(
        &secret.shared_with(other, "harrow 2027 notice"),
        &[&charter.id[..], &takings.to_bytes(charter)].concat(),
    )
}

/// The same for `Holds`.
pub fn holds_tag(
    secret: &AgreementKey,
    other: &PublicKey,
    payment: (MemberId, Seq),
    charter: &Charter,
) -> Nonce {
    let key = secret.shared_with(other, "harrow 2027 payment held");
    Nonce::tag(&key, &[&charter.id[..], &payment.to_bytes(charter)].concat())
}
