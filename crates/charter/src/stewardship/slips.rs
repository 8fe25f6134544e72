//! What people hand to the steward, as text that can be pasted or put in a table. There is nothing secret
//! in a slip, and each carries a signature that shows up any slip of the hand.

use alloc::format;
use alloc::string::String;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::cards::{Application, Card};
use super::{Move, Successor};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it should begin with `{kind}:` and be whole: copy it again, from there to the end of its line")]
pub struct BadSlip {
    kind: &'static str,
}

pub trait Slip: Serialize + DeserializeOwned {
    const KIND: &'static str;

    fn to_slip(&self) -> String {
        format!("{}:{}", Self::KIND, hex::encode(postcard::to_allocvec(self).expect("a slip is plain data")))
    }

    /// Spaces and line breaks do no harm.
    fn from_slip(slip: &str) -> Result<Self, BadSlip> {
        let slip: String = slip.split_whitespace().collect();
        let digits = slip.strip_prefix(Self::KIND).and_then(|rest| rest.strip_prefix(':'));
        let bytes = digits.and_then(|digits| hex::decode(digits).ok());
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or(BadSlip { kind: Self::KIND })
    }
}

impl Slip for Application {
    const KIND: &'static str = "apply";
}

impl Slip for Move {
    const KIND: &'static str = "move";
}

impl Slip for Card {
    const KIND: &'static str = "relay";
}

impl Slip for Successor {
    const KIND: &'static str = "steward";
}
