//! What `harrow public-keys` prints: the document's "The directory".

use bls12_381::{G2Affine, G2Prepared};
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer};

pub const SEATS: usize = 7;

#[derive(Deserialize)]
pub struct Directory {
    #[serde(with = "hex")]
    pub(crate) id: [u8; 16],
    pub(crate) capacity: u64,
    pub(crate) members: Vec<IgnoredAny>,
    pub(crate) wards: Vec<Ward>,
}

#[derive(Deserialize)]
pub struct Ward {
    pub members: Vec<u32>,
    pub benches: Vec<[Key; SEATS]>,
}

pub struct Key(pub G2Prepared);

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes: [u8; 96] = hex::deserialize(from)?;
        let point = G2Affine::from_compressed(&bytes).into_option();
        let point = point.filter(|point| !bool::from(point.is_identity()));
        point.map(|point| Self(point.into())).ok_or_else(|| Error::custom("a key is no point of G2"))
    }
}
