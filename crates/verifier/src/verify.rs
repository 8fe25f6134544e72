//! Whether the votes are genuine, and what they certify: the document's "What is signed" and "Verifying".

use anyhow::{Context, Result, ensure};
use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Prepared, Gt, multi_miller_loop};

use crate::certificate::{EXTENDED, LONG_SALE};
use crate::directory::{Directory, Key};
use crate::{Certificate, Order};

const TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub const QUORUM: usize = 5;

impl Certificate {
    /// The orders that it certifies, or why it is not genuine.
    pub fn verify(&self, directory: &Directory) -> Result<Vec<Order>> {
        ensure!(!self.votes.is_empty(), "nobody voted");
        let messages = |bench| {
            self.votes.iter().map(|vote| vote.seat).zip(self.vote_messages(&directory.id, bench)).collect()
        };
        verify_sum(&self.signature, self.ward, directory, messages)?;
        Ok(self.certified())
    }

    /// The orders that it would certify if it were genuine.
    pub fn certified(&self) -> Vec<Order> {
        let (mut certified, mut broken_chain) = (Vec::new(), None);
        for (place, order) in (0..).zip(&self.orders) {
            let backers = self.votes.iter().filter(|vote| !vote.objections.contains_key(&place));
            if backers.count() >= QUORUM && broken_chain != Some(order.payer) {
                certified.push(*order);
            } else {
                broken_chain = Some(order.payer);
            }
        }
        certified
    }

    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.ward.to_be_bytes());
        hasher.update(&self.stamp.to_be_bytes());
        hasher.update(&self.round.to_be_bytes());
        for order in &self.orders {
            hasher.update(&order.canonical());
        }
        hasher.finalize().into()
    }

    fn vote_messages(&self, id: &[u8], bench: usize) -> impl Iterator<Item = Vec<u8>> {
        let start = [heading("vote", bench).as_bytes(), id, &self.digest()].concat();
        self.votes.iter().map(move |vote| {
            let objections = vote.objections.iter().flat_map(|(&place, &why)| [place, why]);
            start.iter().copied().chain(objections).collect()
        })
    }
}

impl Order {
    fn canonical(&self) -> Vec<u8> {
        let reference = &self.reference.to_be_bytes()[if self.subject == LONG_SALE { 0 } else { 4 }..];
        let extension = [&self.round.to_be_bytes()[..], &[self.subject], reference].concat();
        [
            &self.payer.to_be_bytes()[..],
            &self.seq.to_be_bytes(),
            &[self.kind],
            &self.target.to_be_bytes(),
            &self.sum.to_be_bytes(),
            &[self.receipted.into(), self.marking],
            &self.mark.to_be_bytes(),
            if self.marking >= EXTENDED { &extension } else { &[] },
        ]
        .concat()
    }
}

pub fn heading(kind: &str, bench: usize) -> String {
    if bench == 0 { format!("harrow {kind}\0") } else { format!("harrow {kind} {bench}\0") }
}

/// Whether it is the sum of the signatures of some one bench. `messages` gives each seat with what it signed.
pub fn verify_sum(
    signature: &[u8; 48],
    ward: u16,
    directory: &Directory,
    messages: impl Fn(usize) -> Vec<(usize, Vec<u8>)>,
) -> Result<()> {
    let signature = G1Affine::from_compressed(signature).into_option();
    let signature = signature.context("the signature is no point of G1")?;
    let ward = directory.wards.get(usize::from(ward)).context("there is no such ward")?;
    let is_signed_by = |(bench, keys): (usize, &[Key; _])| {
        let hashes =
            Vec::from_iter(messages(bench).iter().map(|(seat, message)| (hash(message), &keys[*seat].0)));
        let (generator, negated) = (G2Prepared::from(G2Affine::generator()), -signature);
        let pairs: Vec<_> =
            hashes.iter().map(|(hash, key)| (hash, *key)).chain([(&negated, &generator)]).collect();
        multi_miller_loop(&pairs).final_exponentiation() == Gt::identity()
    };
    ensure!(ward.benches.iter().enumerate().any(is_signed_by), "no bench signed it");
    Ok(())
}

fn hash(message: &[u8]) -> G1Affine {
    <G1Projective as HashToCurve<ExpandMsgXmd<sha2::Sha256>>>::hash_to_curve(message, TAG).into()
}
