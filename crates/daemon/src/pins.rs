//! Each member's PIN, and the sessions that it opens.
//!
//! A PIN guards the API and not the disk. The keys stay usable without it, since a locked handset must
//! still store texts, send receipts and finish what was signed.
//!
//! Waits and sessions go by [`Pins::uptime_s`], since whoever can set the system clock could skip or stretch them.
//! A restart therefore begins a wait again.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Instant;

use argon2::{Algorithm, Argon2, Params, Version};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::folder::entropy;
use crate::{Folder, write_durably};

pub(crate) const FILE: &str = "pins.json";
const DIGITS: RangeInclusive<usize> = 4..=12;
/// The leanest of OWASP's equally strong settings, since a handset has little memory.
const HASH_MEMORY_KIB: u32 = 7 << 10;
const HASH_PASSES: u32 = 5;
/// After this many wrong PINs in a row there is a wait, which doubles with each further one. That allows
/// 16 guesses on the first day, and about one a day from then on.
const FREE_GUESSES: u32 = 5;
const FIRST_WAIT_S: u64 = 30;
const WAIT_S_MAX: u64 = 86_400;
/// A long day at a stall.
const SESSION_S: u64 = 12 * 3600;
/// A page that nobody has touched for longer may be in anyone's hands.
const IDLE_S_MAX: u64 = 5 * 60;
/// It only bounds memory. Each running command has a session, and one that is killed leaves it open.
const SESSIONS_PER_MEMBER_MAX: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub enum PinError {
    #[error("a PIN has 4 to 12 digits and nothing else")]
    Malformed,
    #[error("that is not the PIN: try again")]
    Wrong,
    #[error("too many wrong PINs: try again in {} min, or set a new one with your recovery words, under “I forgot my PIN” or with `harrow pin --forgotten`", .0.div_ceil(60))]
    Wait(u64),
    #[error("{0:#}")]
    Disk(#[from] anyhow::Error),
}

#[derive(Clone, Serialize, Deserialize)]
struct Pin {
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    hash: [u8; 32],
    misses: u32,
    #[serde(skip)]
    missed_s: u64,
}

struct Session {
    /// Hashes compare in constant time.
    key: blake3::Hash,
    ends_s: u64,
    used_s: Cell<u64>,
    attention: Cell<Attention>,
}

#[derive(Clone, Copy, PartialEq)]
enum Attention {
    /// A program's session, which has no screen to be left at.
    Unwatched,
    TouchedAt(u64),
    Left,
}

pub struct Pins {
    path: PathBuf,
    loaded: Instant,
    pins: BTreeMap<MemberId, Pin>,
    sessions: BTreeMap<MemberId, Vec<Session>>,
}

impl Pins {
    pub fn load(folder: &Folder) -> anyhow::Result<Self> {
        let path = folder.path().join(FILE);
        let cure = "remove it, and have everyone choose a PIN";
        let pins = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            bytes => serde_json::from_slice(&bytes.reading(&path, cure)?).reading(&path, cure)?,
        };
        Ok(Self { path, loaded: Instant::now(), pins, sessions: BTreeMap::new() })
    }

    pub fn uptime_s(&self) -> u64 {
        self.loaded.elapsed().as_secs()
    }

    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }

    pub fn has(&self, member: MemberId) -> bool {
        self.pins.contains_key(&member)
    }

    /// Ends the member's sessions too.
    pub fn set(&mut self, member: MemberId, pin: &str) -> Result<(), PinError> {
        if !DIGITS.contains(&pin.len()) || !pin.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(PinError::Malformed);
        }
        let salt = entropy();
        self.save(member, Pin { salt, hash: hash(pin, &salt), misses: 0, missed_s: 0 })?;
        self.sessions.remove(&member);
        Ok(())
    }

    /// Any PIN will do for a member who has none.
    pub fn check(&mut self, member: MemberId, guess: &str, uptime_s: u64) -> Result<(), PinError> {
        let Some(pin) = self.pins.get(&member).cloned() else { return Ok(()) };
        if let Some(beyond) = pin.misses.checked_sub(FREE_GUESSES) {
            let wait_s = FIRST_WAIT_S.saturating_mul(2_u64.saturating_pow(beyond)).min(WAIT_S_MAX);
            let left_s = (pin.missed_s + wait_s).saturating_sub(uptime_s);
            if left_s > 0 {
                return Err(PinError::Wait(left_s));
            }
        }
        let is_right = blake3::Hash::from(hash(guess, &pin.salt)) == pin.hash;
        let misses = if is_right { 0 } else { pin.misses.saturating_add(1) };
        // Right or wrong, a guess makes this one write before any answer, even if it changes nothing. So whoever
        // pulls the battery in time to stop a miss from being counted has learnt nothing.
        self.save(member, Pin { misses, missed_s: uptime_s, ..pin })?;
        if is_right { Ok(()) } else { Err(PinError::Wrong) }
    }

    /// Returns the new session's key. Sessions end with the process. With too many, the least recently used ends.
    pub fn open_session(&mut self, member: MemberId, uptime_s: u64) -> String {
        let (key, sessions) = (hex::encode(entropy()), self.sessions.entry(member).or_default());
        sessions.sort_by_key(|session| Reverse(session.used_s.get()));
        sessions.truncate(SESSIONS_PER_MEMBER_MAX - 1);
        let (ends_s, used_s) = (uptime_s + SESSION_S, uptime_s.into());
        sessions.insert(
            0,
            Session {
                key: blake3::hash(key.as_bytes()),
                ends_s,
                used_s,
                attention: Attention::Unwatched.into(),
            },
        );
        key
    }

    pub fn holder(&self, key: &[u8], uptime_s: u64) -> Option<MemberId> {
        self.session(key, uptime_s).map(|(member, _)| member)
    }

    /// Takes a page's word of how long ago it was touched, and says whether it has been left. A page that falls silent
    /// counts as untouched. No later word undoes that, since it may be a stranger's.
    pub fn note_idleness(&self, key: &[u8], idle_s: Option<u64>, uptime_s: u64) -> bool {
        let Some((member, session)) = self.session(key, uptime_s) else { return true };
        session.attention.update(|attention| match (attention, idle_s) {
            (Attention::TouchedAt(at_s), _) if uptime_s > at_s + IDLE_S_MAX => Attention::Left,
            (Attention::Left, _) | (_, None) => attention,
            (_, Some(idle_s)) if idle_s > IDLE_S_MAX => Attention::Left,
            (_, Some(idle_s)) => Attention::TouchedAt(uptime_s.saturating_sub(idle_s)),
        });
        self.has(member) && session.attention.get() == Attention::Left
    }

    fn session(&self, key: &[u8], uptime_s: u64) -> Option<(MemberId, &Session)> {
        let key = blake3::hash(key);
        self.sessions.iter().find_map(|(&member, sessions)| {
            let session = sessions.iter().find(|it| it.key == key && uptime_s < it.ends_s)?;
            session.used_s.set(uptime_s);
            Some((member, session))
        })
    }

    pub fn end_session(&mut self, key: &[u8]) {
        let key = blake3::hash(key);
        self.sessions.values_mut().for_each(|sessions| sessions.retain(|session| session.key != key));
    }

    fn save(&mut self, member: MemberId, pin: Pin) -> Result<(), PinError> {
        let mut pins = self.pins.clone();
        pins.insert(member, pin);
        write_durably(&self.path, &serde_json::to_vec(&pins).expect("PINs are plain data"))?;
        self.pins = pins;
        Ok(())
    }
}

fn hash(pin: &str, salt: &[u8; 32]) -> [u8; 32] {
    let params =
        Params::new(HASH_MEMORY_KIB, HASH_PASSES, 1, None).expect("these are within Argon2's bounds");
    let mut hash = [0; 32];
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(pin.as_bytes(), salt, &mut hash)
        .expect("a request is too short to exceed Argon2's bounds");
    hash
}
