//! The latest idempotency keys and their answers, in a file each, and a list of the keys whose answers have made way.
//!
//! An answer can hold a session or a pairing code, and a request a PIN. So a file is named by a hash of the key and
//! sealed with another, and only the client that made the key can open it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use serde::{Deserialize, Serialize};

use crate::{FileError, entropy, sync_parent, write_durably};

const FOLDER: &str = ".answers";
/// In that folder. It has a line for each key, which is never dropped: no clock can show that its client has given up.
const SPENT: &str = "spent";
/// Of a key's name. No two are alike in so many.
const SPENT_DIGITS: usize = 24;
const RECORDS_MAX: usize = 100;
const NONCE_BYTES: usize = 24;

/// A client's key for one path.
pub struct Key {
    name: String,
    cipher: XChaCha20Poly1305,
}

impl Key {
    pub fn new(key: &[u8], path: &str) -> Self {
        let material = [path.as_bytes(), b" ", key].concat();
        Self {
            name: hex::encode(blake3::derive_key("harrow 2027 idempotency name", &material)),
            cipher: XChaCha20Poly1305::new(
                &blake3::derive_key("harrow 2027 idempotency seal", &material).into(),
            ),
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    fn open(&self, file: &[u8]) -> Option<Answer> {
        let (&nonce, sealed) = file.split_first_chunk::<NONCE_BYTES>()?;
        postcard::from_bytes(&self.cipher.decrypt(&nonce.into(), sealed).ok()?).ok()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// The hash of the request, and how much went into it.
    pub request: [u8; 32],
    pub read_bytes: u64,
    pub json: Vec<u8>,
}

pub enum Record {
    /// It has no answer, or none that can be read.
    Begun,
    Answered(Answer),
    /// Its answer, if it had one, has made way for later ones.
    Spent,
}

pub struct Records(PathBuf);

/// The file of a try that is under way.
pub struct Begun(PathBuf);

impl Records {
    pub fn under(folder: &Path) -> Self {
        Self(folder.join(FOLDER))
    }

    /// Each file's name is a serial number and then its key's, so this is oldest first whatever the clock has done.
    fn names(&self) -> Result<Vec<String>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => {
                entries.and_then(Iterator::collect::<Result<Vec<_>, _>>).reading(&self.0, "remove it")?
            }
        };
        let mut names = Vec::from_iter(entries.iter().filter_map(|it| it.file_name().into_string().ok()));
        names.retain(|name| serial_of(name).is_some());
        names.sort();
        Ok(names)
    }

    pub fn find(&self, key: &Key) -> Result<Option<Record>> {
        let Some(name) = self.names()?.into_iter().find(|name| name.ends_with(&key.name)) else {
            return Ok(self.is_spent(key)?.then_some(Record::Spent));
        };
        let answer = fs::read(self.0.join(name)).ok().and_then(|file| key.open(&file));
        Ok(Some(answer.map_or(Record::Begun, Record::Answered)))
    }

    fn is_spent(&self, key: &Key) -> Result<bool> {
        let path = self.0.join(SPENT);
        let list = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            list => list.reading(&path, "remove it")?,
        };
        Ok(list.split(|&byte| byte == b'\n').any(|line| line == &key.name.as_bytes()[..SPENT_DIGITS]))
    }

    /// The record goes only once its key is listed. A line begins with its break, so a torn one spoils no other.
    fn retire(&self, name: &str) -> io::Result<()> {
        let key = name.split_once('-').and_then(|(_, key)| key.get(..SPENT_DIGITS)).unwrap_or_default();
        let path = self.0.join(SPENT);
        let mut list = File::options().append(true).create(true).open(&path)?;
        let is_new = list.metadata()?.len() == 0;
        list.write_all(format!("\n{key}").as_bytes())?;
        list.sync_all()?;
        if is_new {
            sync_parent(&path)?;
        }
        fs::remove_file(self.0.join(name))
    }

    /// Returns once the key is on the disk. The oldest record makes way.
    pub fn begin(&self, key: &Key) -> Result<Begun> {
        let names = self.names()?;
        if names.is_empty() {
            fs::create_dir_all(&self.0).and_then(|()| sync_parent(&self.0)).writing(&self.0)?;
        }
        for name in names.iter().rev().skip(RECORDS_MAX - 1) {
            // Another request may have been first to it. If the disk is full, it stays for now.
            let _ = self.retire(name);
        }
        let serial = names.last().and_then(|name| serial_of(name)).map_or(0, |last| last.saturating_add(1));
        let path = self.0.join(format!("{serial:020}-{}", key.name));
        write_durably(&path, &[]).map(|()| Begun(path))
    }
}

fn serial_of(name: &str) -> Option<u64> {
    name.split_once('-')?.0.parse().ok()
}

impl Begun {
    pub fn finish(self, key: &Key, answer: &Answer) -> Result<()> {
        let nonce = *entropy().first_chunk::<NONCE_BYTES>().expect("there are 32 bytes");
        let plain = postcard::to_allocvec(answer).expect("an answer is plain data");
        let sealed = key.cipher.encrypt(&nonce.into(), plain.as_slice()).expect("an answer is below 256 GiB");
        write_durably(&self.0, &[nonce.as_slice(), &sealed].concat())
    }

    pub fn forget(&self) -> Result<()> {
        fs::remove_file(&self.0).writing(&self.0)
    }
}
