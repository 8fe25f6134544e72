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
use std::path::PathBuf;
use std::time::Instant;

use harrow_charter::MemberId;

use crate::FileError;
use crate::folder::entropy;
use crate::{Folder, write_durably};

pub(crate) const FILE: &str = "pins.json";
/// The leanest of OWASP's equally strong settings, since a handset has little memory.
const HASH_MEMORY_KIB: u32 = 7 << 10;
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

type Pin = harrow_member::pin::Pin<HASH_MEMORY_KIB>;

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
        self.save(member, Pin::new(pin, entropy()).ok_or(PinError::Malformed)?)?;
        self.sessions.remove(&member);
        Ok(())
    }

    /// Any PIN will do for a member who has none.
    pub fn check(&mut self, member: MemberId, guess: &str, uptime_s: u64) -> Result<(), PinError> {
        let Some(pin) = self.pins.get(&member) else { return Ok(()) };
        let (is_right, pin) = pin.guess(guess, uptime_s).map_err(PinError::Wait)?;
        self.save(member, pin)?;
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
