//! A member's PIN, and how often it may be guessed.
//!
//! Waits go by the time since the handset started, since whoever can set its clock could skip them. A restart therefore
//! begins a wait again.

use core::ops::RangeInclusive;

use argon2::{Algorithm, Argon2, Params, Version};
use serde::{Deserialize, Serialize};

pub const DIGITS: RangeInclusive<usize> = 4..=12;
const HASH_PASSES: u32 = 5;
/// After this many wrong PINs in a row there is a wait, which doubles with each further one. That allows
/// 16 guesses on the first day, and about one a day from then on.
const FREE_GUESSES: u32 = 5;
const FIRST_WAIT_S: u64 = 30;
const WAIT_S_MAX: u64 = 86_400;

/// It is hashed in `MEMORY_KIB` of memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pin<const MEMORY_KIB: u32> {
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    hash: [u8; 32],
    misses: u32,
    #[serde(skip)]
    missed_s: u64,
}

impl<const MEMORY_KIB: u32> Pin<MEMORY_KIB> {
    /// `None` unless it has so many [`DIGITS`], and nothing else.
    pub fn new(pin: &str, salt: [u8; 32]) -> Option<Self> {
        let is_fit = DIGITS.contains(&pin.len()) && pin.bytes().all(|byte| byte.is_ascii_digit());
        is_fit.then(|| Self { salt, hash: Self::hash(pin, &salt), misses: 0, missed_s: 0 })
    }

    /// Says whether the guess is right, with the PIN as it then stands. The error is the seconds that are left to wait.
    ///
    /// Right or wrong, the caller saves that PIN before any answer, even if nothing has changed. So whoever pulls the
    /// battery in time to stop a miss from being counted has learnt nothing.
    pub fn guess(&self, guess: &str, uptime_s: u64) -> Result<(bool, Self), u64> {
        if let Some(beyond) = self.misses.checked_sub(FREE_GUESSES) {
            let wait_s = FIRST_WAIT_S.saturating_mul(2_u64.saturating_pow(beyond)).min(WAIT_S_MAX);
            let left_s = (self.missed_s + wait_s).saturating_sub(uptime_s);
            if left_s > 0 {
                return Err(left_s);
            }
        }
        let is_right = blake3::Hash::from(Self::hash(guess, &self.salt)) == self.hash;
        let misses = if is_right { 0 } else { self.misses.saturating_add(1) };
        Ok((is_right, Self { misses, missed_s: uptime_s, ..*self }))
    }

    fn hash(pin: &str, salt: &[u8; 32]) -> [u8; 32] {
        let params = Params::new(MEMORY_KIB, HASH_PASSES, 1, None).expect("these are within Argon2's bounds");
        let mut hash = [0; 32];
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
            .hash_password_into(pin.as_bytes(), salt, &mut hash)
            .expect("a request is too short to exceed Argon2's bounds");
        hash
    }
}
