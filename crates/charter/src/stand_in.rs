//! Stand-ins for the two curves, for simulations only. **A public key here is its own secret, so anyone can forge.**
//!
//! They have the real lengths and the real algebra, in the integers modulo a prime: a signature is the key times the
//! message's hash, so signatures add up as their keys do. Nodes send as many bytes and accept the same papers.

/// The part of `blst::min_sig` that Harrow uses.
pub mod min_sig {
    use blst::BLST_ERROR::{self, BLST_BAD_ENCODING, BLST_PK_IS_INFINITY, BLST_SUCCESS, BLST_VERIFY_FAIL};

    const PRIME: u64 = (1 << 61) - 1;
    /// The first byte of a compressed point, and of the point at infinity.
    const FLAGS: [u8; 2] = [0x80, 0xc0];

    /// An element of the group, which is written in `N` bytes. Zero is the point at infinity.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Point<const N: usize>(u64);

    pub type PublicKey = Point<96>;
    pub type SecretKey = PublicKey;
    pub type AggregatePublicKey = PublicKey;
    pub type Signature = Point<48>;
    pub type AggregateSignature = Signature;

    impl<const N: usize> Point<N> {
        pub fn compress(&self) -> [u8; N] {
            let mut bytes = [0; N];
            bytes[0] = FLAGS[usize::from(self.0 == 0)];
            bytes[1..9].copy_from_slice(&self.0.to_le_bytes());
            bytes
        }

        pub fn uncompress(bytes: &[u8]) -> Result<Self, BLST_ERROR> {
            let value = bytes.get(1..).and_then(<[u8]>::first_chunk).ok_or(BLST_BAD_ENCODING)?;
            let point = Self(u64::from_le_bytes(*value) % PRIME);
            if point.compress() == bytes { Ok(point) } else { Err(BLST_BAD_ENCODING) }
        }

        fn sum(points: impl IntoIterator<Item = Self>) -> Self {
            Self(points.into_iter().fold(0, |sum, point| (sum + point.0) % PRIME))
        }
    }

    impl PublicKey {
        pub fn key_gen(material: &[u8], info: &[u8]) -> Result<Self, BLST_ERROR> {
            Ok(Self(hash(info, material)))
        }

        pub fn sk_to_pk(&self) -> Self {
            *self
        }

        pub fn sign(&self, message: &[u8], domain: &[u8], _: &[u8]) -> Signature {
            Point((u128::from(self.0) * u128::from(hash(domain, message)) % u128::from(PRIME)) as u64)
        }

        pub fn serialize(&self) -> [u8; 192] {
            Point(self.0).compress()
        }

        pub fn deserialize(bytes: &[u8]) -> Result<Self, BLST_ERROR> {
            Point::<192>::uncompress(bytes).map(|point| Self(point.0))
        }

        pub fn validate(&self) -> Result<(), BLST_ERROR> {
            if self.0 == 0 { Err(BLST_PK_IS_INFINITY) } else { Ok(()) }
        }

        pub fn aggregate(keys: &[&Self], _: bool) -> Result<Self, BLST_ERROR> {
            Ok(Self::sum(keys.iter().map(|&&key| key)))
        }

        pub fn to_public_key(self) -> Self {
            self
        }
    }

    impl Signature {
        pub fn from_signature(signature: &Self) -> Self {
            *signature
        }

        pub fn add_signature(&mut self, other: &Self, _: bool) -> Result<(), BLST_ERROR> {
            *self = Self::sum([*self, *other]);
            Ok(())
        }

        pub fn to_signature(self) -> Self {
            self
        }

        pub fn verify(
            &self,
            _: bool,
            message: &[u8],
            domain: &[u8],
            _: &[u8],
            key: &PublicKey,
            _: bool,
        ) -> BLST_ERROR {
            self.aggregate_verify(true, &[message], domain, &[key], true)
        }

        pub fn aggregate_verify(
            &self,
            _: bool,
            messages: &[&[u8]],
            domain: &[u8],
            keys: &[&PublicKey],
            _: bool,
        ) -> BLST_ERROR {
            let are_keys_sound = !keys.is_empty() && keys.iter().all(|key| key.validate().is_ok());
            let sum =
                Self::sum(keys.iter().zip(messages).map(|(key, message)| key.sign(message, domain, &[])));
            if are_keys_sound && sum == *self { BLST_SUCCESS } else { BLST_VERIFY_FAIL }
        }
    }

    /// Never zero.
    fn hash(domain: &[u8], message: &[u8]) -> u64 {
        let hash = blake3::Hasher::new().update(domain).update(message).finalize();
        1 + u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) % (PRIME - 1)
    }
}

/// The part of `x25519_dalek` that Harrow uses. The shared secret is the sum of the two keys.
pub mod x25519_dalek {
    #[derive(Clone)]
    pub struct PublicKey([u8; 32]);

    pub type StaticSecret = PublicKey;

    impl PublicKey {
        pub fn diffie_hellman(&self, other: &Self) -> Self {
            Self(core::array::from_fn(|place| self.0[place].wrapping_add(other.0[place])))
        }

        pub fn as_bytes(&self) -> &[u8; 32] {
            &self.0
        }

        pub fn to_bytes(&self) -> [u8; 32] {
            self.0
        }
    }

    impl From<[u8; 32]> for PublicKey {
        fn from(bytes: [u8; 32]) -> Self {
            Self(bytes)
        }
    }

    impl From<&Self> for PublicKey {
        fn from(secret: &Self) -> Self {
            secret.clone()
        }
    }
}
