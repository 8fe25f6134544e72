//! The phones that are paired with a handset, and the code that pairs the next one.
//!
//! A code works once. If it worked twice, a phone that had been unpaired could come back with the link in
//! its history. Only hashes are kept, of the code and of each phone's key.

use std::path::PathBuf;

use anyhow::Result;
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::{Folder, entropy, write_durably};

pub(crate) const FILE: &str = "phones.json";
/// A large household, with a tablet at the stall.
pub const PHONES_MAX: usize = 16;
/// 128 bits keep a code's picture coarse enough for a cheap camera.
const CODE_BYTES: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum PairError {
    #[error(
        "code: that code has been used, has run out or is another handset's: get a new one under More on a phone that is paired, or follow “The code does not work”"
    )]
    BadCode,
    #[error(
        "this handset has {PHONES_MAX} phones already: unpair one first, under More or with `harrow unpair`"
    )]
    Full,
    #[error("{0:#}")]
    Disk(#[from] anyhow::Error),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phone {
    /// Never given to another phone.
    pub number: u32,
    pub name: String,
    pub paired_unix_s: u64,
    /// It works this member's till with no PIN, and can do nothing else.
    pub sells_for: Option<MemberId>,
    key: Hashed,
    /// False for the key of a release that spoke plain HTTP, which anyone on the Wi-Fi may have recorded.
    #[serde(default)]
    is_key_private: bool,
    /// It takes the place of such a key at its first use, so a lost answer shuts nobody out.
    #[serde(default)]
    next_key: Option<Hashed>,
    /// What paired it, until the first use of its key shows that the answer has come.
    #[serde(default)]
    unanswered: Option<Request>,
}

/// What is known of a request to pair.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Request {
    secret: Option<Hashed>,
    replaces: Option<u32>,
}

impl Request {
    /// `secret` is the same in each try, and only its phone knows it. `replaces` is that phone's present pairing.
    pub fn new(secret: Option<&str>, replaces: Option<u32>) -> Self {
        Self { secret: secret.map(Hashed::of), replaces }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Hashed(#[serde(with = "hex")] [u8; 32]);

impl Hashed {
    fn of(secret: &str) -> Self {
        Self(blake3::hash(secret.as_bytes()).into())
    }

    /// Hashes compare in constant time.
    fn is(&self, secret: &str) -> bool {
        blake3::hash(secret.as_bytes()) == self.0
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Code {
    secret: Hashed,
    ends_unix_s: u64,
    sells_for: Option<MemberId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Saved {
    phones: Vec<Phone>,
    last_number: u32,
    code: Option<Code>,
}

pub struct Phones {
    path: PathBuf,
    saved: Saved,
}

impl Phones {
    pub fn load(folder: &Folder) -> Result<Self> {
        let saved = folder.json(FILE, "remove it, and pair each phone again")?;
        Ok(Self { path: folder.path().join(FILE), saved })
    }

    pub fn all(&self) -> &[Phone] {
        &self.saved.phones
    }

    pub fn holder(&self, key: &str) -> Option<&Phone> {
        self.all().iter().find(|phone| phone.key.is(key))
    }

    /// The key that the holder of this one is to use from now on.
    pub fn renew(&mut self, key: &str) -> Result<String> {
        let mut saved = self.saved.clone();
        let exposed = saved.phones.iter_mut().find(|phone| phone.key.is(key) && !phone.is_key_private);
        let Some(phone) = exposed else { return Ok(key.into()) };
        let next = hex::encode(entropy());
        phone.next_key = Some(Hashed::of(&next));
        self.save(saved).map(|()| next)
    }

    /// The first use of a key ends the key, or the pairing, whose place it takes.
    pub fn note_use(&mut self, key: &str) -> Result<()> {
        let is_new = |phone: &Phone| {
            phone.next_key.as_ref().is_some_and(|next| next.is(key))
                || phone.unanswered.is_some() && phone.key.is(key)
        };
        let Some(place) = self.all().iter().position(is_new) else { return Ok(()) };
        let mut saved = self.saved.clone();
        let phone = &mut saved.phones[place];
        (phone.key, phone.is_key_private, phone.next_key) = (Hashed::of(key), true, None);
        if let Some(earlier) = phone.unanswered.take().and_then(|request| request.replaces) {
            let is_lost_try = |request: &Request| request.replaces == Some(earlier);
            saved
                .phones
                .retain(|it| it.number != earlier && !it.unanswered.as_ref().is_some_and(is_lost_try));
        }
        self.save(saved)
    }

    /// A new key for the phone that a request with this secret has paired, if its first has never been used.
    pub fn answer_again(&mut self, secret: &str) -> Result<Option<String>> {
        let mut saved = self.saved.clone();
        let is_same = |request: &Request| request.secret.as_ref().is_some_and(|it| it.is(secret));
        let paired = saved.phones.iter_mut().find(|it| it.unanswered.as_ref().is_some_and(is_same));
        let Some(phone) = paired else { return Ok(None) };
        let key = hex::encode(entropy());
        phone.key = Hashed::of(&key);
        self.save(saved).map(|()| Some(key))
    }

    /// The new code takes the place of any that is still unused.
    pub fn new_code(&mut self, ends_unix_s: u64, sells_for: Option<MemberId>) -> Result<String> {
        let secret = hex::encode(&entropy()[..CODE_BYTES]);
        let code = Some(Code { secret: Hashed::of(&secret), ends_unix_s, sells_for });
        self.save(Saved { code, ..self.saved.clone() }).map(|()| secret)
    }

    /// Uses the code up, and returns the phone's key.
    pub fn pair_by_code(
        &mut self,
        secret: &str,
        name: &str,
        unix_s: u64,
        request: Request,
    ) -> Result<String, PairError> {
        let mut saved = self.saved.clone();
        let code = saved
            .code
            .take_if(|code| code.secret.is(secret) && unix_s < code.ends_unix_s)
            .ok_or(PairError::BadCode)?;
        self.add(saved, name, unix_s, code.sells_for, request)
    }

    /// For one who has proved in some other way that the handset is theirs. Returns the phone's key.
    pub fn pair(&mut self, name: &str, unix_s: u64, request: Request) -> Result<String, PairError> {
        self.add(self.saved.clone(), name, unix_s, None, request)
    }

    /// Returns the phone, if there was one with that number. An unused code goes too, since that phone may
    /// have seen it.
    pub fn unpair(&mut self, number: u32) -> Result<Option<Phone>> {
        let Some(place) = self.all().iter().position(|phone| phone.number == number) else { return Ok(None) };
        let mut saved = Saved { code: None, ..self.saved.clone() };
        let phone = saved.phones.remove(place);
        self.save(saved).map(|()| Some(phone))
    }

    fn add(
        &mut self,
        mut saved: Saved,
        name: &str,
        unix_s: u64,
        sells_for: Option<MemberId>,
        request: Request,
    ) -> Result<String, PairError> {
        if saved.phones.len() >= PHONES_MAX {
            return Err(PairError::Full);
        }
        let key = hex::encode(entropy());
        saved.last_number += 1;
        let (number, name) = (saved.last_number, name.into());
        saved.phones.push(Phone {
            number,
            name,
            paired_unix_s: unix_s,
            sells_for,
            key: Hashed::of(&key),
            is_key_private: true,
            next_key: None,
            unanswered: Some(request),
        });
        self.save(saved)?;
        Ok(key)
    }

    fn save(&mut self, saved: Saved) -> Result<()> {
        write_durably(&self.path, &serde_json::to_vec(&saved).expect("phones are plain data"))?;
        self.saved = saved;
        Ok(())
    }
}
