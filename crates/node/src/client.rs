//! What a handset is asked, and what it shows.

use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_payments::wallet::{self, Outcome, PayError, Purchase, Taking};
use harrow_post::{Text, TextError};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Text(RequestId, Text),
    Pay(RequestId, Purchase),
    Release(RequestId),
    /// A payment that is held is still wanted.
    Confirm(RequestId),
    /// And so is a text.
    ConfirmText(RequestId),
    /// This handset is to hold the member's account again, if it has stood down.
    TakeBack(MemberId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Text(#[from] TextError),
    #[error(transparent)]
    Pay(#[from] PayError),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    Stored(Text),
    Acked(RequestId),
    Signed { request: RequestId, seq: u32 },
    Received(Taking),
    Shown { request: RequestId, outcome: Outcome },
}

impl From<wallet::Notice> for Notice {
    fn from(notice: wallet::Notice) -> Self {
        match notice {
            wallet::Notice::Signed { request, seq } => Self::Signed { request, seq },
            wallet::Notice::Received(taking) => Self::Received(taking),
            wallet::Notice::Shown { request, outcome } => Self::Shown { request, outcome },
        }
    }
}

impl From<harrow_post::Notice> for Notice {
    fn from(notice: harrow_post::Notice) -> Self {
        match notice {
            harrow_post::Notice::Stored(text) => Self::Stored(text),
            harrow_post::Notice::Acked(request) => Self::Acked(request),
        }
    }
}
