//! What the medium tells its driver.

use harrow_base::radio::{Answer, Frame};

use crate::{RadioId, Reception};

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A frame went on the air. It counts in full, even if a power cut ends it early.
    Began {
        sender: RadioId,
        frame: Frame,
    },
    /// A frame ended, and these radios have it.
    Ended {
        sender: RadioId,
        frame: Frame,
        receptions: Vec<Reception>,
    },
    Answered {
        radio: RadioId,
        answer: Answer,
    },
}

/// Why a command was not carried out. A sound node never meets one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Refusal {
    #[error("the frame is empty or too long")]
    BadLength,
    #[error("the frame would break the duty cycle")]
    OverBudget,
    #[error("the band has no such channel")]
    NoSuchChannel,
    #[error("a relay can neither tune nor sense")]
    NotAHandset,
    #[error("the radio is down, or has not answered its last command")]
    NotReady,
}
