//! What people hand to the steward, as text that can be pasted or put in a table. There is nothing secret
//! in a slip, and each carries a signature that shows up any slip of the hand.

use alloc::format;
use alloc::string::String;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::cards::{Application, Card};
use super::{Candidacy, Closure, Move};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSlip {
    #[error("it is not what is needed here: use the code or slip that has “{0}:” in it")]
    OtherKind(&'static str),
    #[error("it has been cut short or mistyped: copy all of it again")]
    Damaged,
}

pub trait Slip: Serialize + DeserializeOwned {
    const KIND: &'static str;

    fn to_slip(&self) -> String {
        format!("{}:{}", Self::KIND, hex::encode(postcard::to_allocvec(self).expect("a slip is plain data")))
    }

    /// Spaces and line breaks do no harm, and nor does the link that a code puts before it.
    fn from_slip(slip: &str) -> Result<Self, BadSlip> {
        let slip: String = slip.split_whitespace().collect();
        let (_, digits) =
            slip.rsplit_once(&format!("{}:", Self::KIND)).ok_or(BadSlip::OtherKind(Self::KIND))?;
        let bytes = hex::decode(digits).map_err(|_| BadSlip::Damaged)?;
        postcard::from_bytes(&bytes).map_err(|_| BadSlip::Damaged)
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

impl Slip for Closure {
    const KIND: &'static str = "close";
}

impl Slip for Candidacy {
    const KIND: &'static str = "steward";
}
