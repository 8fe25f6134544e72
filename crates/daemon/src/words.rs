//! Recovery words: a 32-byte seed as the 24 English words of BIP 39, whose checksum catches most slips.

use bip39::{Error, Mnemonic};

const WORDS: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WordsError {
    #[error("there should be {WORDS} words, and here are {0}: type them all, with spaces between")]
    Count(usize),
    #[error("word {0} is not one that recovery words are made of: check its spelling")]
    Unknown(usize),
    #[error("one of the words is wrong or out of place: check them in order")]
    Checksum,
}

pub fn of(seed: &[u8; 32]) -> String {
    Mnemonic::from_entropy(seed).expect("BIP 39 allows 32 bytes").to_string()
}

/// Capitals, numbering and punctuation do no harm.
pub fn read(typed: &str) -> Result<[u8; 32], WordsError> {
    let typed = typed.to_lowercase();
    let words: Vec<_> = typed.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
    if words.len() != WORDS {
        return Err(WordsError::Count(words.len()));
    }
    match Mnemonic::parse_normalized(&words.join(" ")) {
        Ok(mnemonic) => Ok(mnemonic.to_entropy().try_into().expect("24 words hold 32 bytes")),
        Err(Error::UnknownWord(place)) => Err(WordsError::Unknown(place + 1)),
        Err(_) => Err(WordsError::Checksum),
    }
}
