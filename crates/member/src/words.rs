//! Recovery words: 32 bytes as the 24 English words of BIP 39, whose checksum catches most slips.

use alloc::string::{String, ToString};
use alloc::vec::Vec;

use bip39::{Error, Language, Mnemonic};
use harrow_charter::keys::{Secret, Words};
use harrow_charter::{Charter, MemberId};

pub const WORDS: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WordsError {
    #[error("there should be {WORDS} words, and here are {0}: type them all, with spaces between")]
    Count(usize),
    #[error("word {0} is not one that recovery words are made of: check its spelling")]
    Unknown(usize),
    #[error("one of the words is wrong or out of place: check them in order")]
    Checksum,
}

pub fn of(words: &Words) -> String {
    Mnemonic::from_entropy(&words.0).expect("BIP 39 allows 32 bytes").to_string()
}

/// Capitals, numbering and punctuation do no harm.
pub fn read(typed: &str) -> Result<Words, WordsError> {
    let typed = typed.to_lowercase();
    let words: Vec<_> = typed.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
    if words.len() != WORDS {
        return Err(WordsError::Count(words.len()));
    }
    match Mnemonic::parse_normalized(&words.join(" ")) {
        Ok(mnemonic) => Ok(Words(mnemonic.to_entropy().try_into().expect("24 words hold 32 bytes"))),
        Err(Error::UnknownWord(place)) => Err(WordsError::Unknown(place + 1)),
        Err(_) => Err(WordsError::Checksum),
    }
}

/// The one word that is spelt so, or begins so. No two begin with the same four letters.
pub fn complete(typed: &str) -> Option<&'static str> {
    let typed = typed.to_lowercase();
    let mut fitting = Language::English.word_list().iter().copied().filter(|word| word.starts_with(&typed));
    // The list is in order, so a word comes before those that begin with it.
    fitting.next().filter(|&first| first == typed || fitting.next().is_none())
}

/// Whose words they are, and the seed of that member's everyday key.
pub fn holder(words: &Words, charter: &Charter) -> Option<(MemberId, [u8; 32])> {
    let (member, fingerprint) =
        (listed(words, charter).find(|&id| !charter.has_left(id))?, words.fingerprint());
    // A charter that lets other words move the account is not one to join.
    let is_safe = charter.stewardship.recovery.get(member).is_none_or(|listed| listed == fingerprint);
    Some((member, charter.seed_from(member, words).filter(|_| is_safe)?))
}

/// The member who has left the exchange, if they are that member's words.
pub fn leaver(words: &Words, charter: &Charter) -> Option<MemberId> {
    listed(words, charter).find(|&member| charter.has_left(member))
}

/// The seeds of every key that the member has had, the first first.
pub fn seeds(words: &Words, member: MemberId, charter: &Charter) -> Vec<[u8; 32]> {
    (0..=charter.generation(member)).map(|generation| words.seed(generation)).collect()
}

fn listed(words: &Words, charter: &Charter) -> impl Iterator<Item = MemberId> {
    let (first_key, fingerprint) = (Secret::from_seed(&words.seed(0)).enrol().key, words.fingerprint());
    let accounts = charter.accounts().filter(move |(id, member)| {
        *member.key == first_key || charter.stewardship.recovery.get(*id) == Some(fingerprint)
    });
    accounts.map(|(id, _)| id)
}
