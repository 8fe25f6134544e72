//! The traffic class of each message, by which the mesh ranks it.

use harrow_charter::Class;

use super::{Message, Request, Route};

impl Message {
    pub fn class(&self) -> Class {
        match self {
            Self::Submit { submission } | Self::Call { submission, .. } => {
                let is_shared = submission.batch.orders.windows(2).any(|two| two[0].payer != two[1].payer);
                if is_shared { Class::Batch } else { Class::Order }
            }
            Self::Ask { attempt, .. } | Self::Sign { route: Route { attempt, .. }, .. }
                if attempt.is_urgent =>
            {
                Class::Order
            }
            Self::Part { .. } | Self::CallPart { .. } => Class::Batch,
            Self::Offer { .. } => Class::Order,
            Self::Tour { .. } | Self::Seal { .. } => Class::Vote,
            Self::Cry { .. }
            | Self::CryPart { .. }
            | Self::Show { .. }
            | Self::ShowLinked { .. }
            | Self::Deliver { .. }
            | Self::Signed { .. }
            | Self::History { .. } => Class::Certificate,
            Self::Receipt { .. } | Self::Receipts { .. } | Self::PassOn { .. } => Class::Ack,
            Self::Link { .. }
            | Self::Spoiled { .. }
            | Self::WantParts { .. }
            | Self::Misdated { .. }
            | Self::WantReceipt { .. }
            | Self::Missed { .. }
            | Self::Unseen { .. }
            | Self::Lengthen { .. }
            | Self::WantCustodian { .. }
            | Self::AskHistory { .. }
            | Self::Testify { .. }
            | Self::Lacking { .. }
            | Self::Open { .. }
            | Self::Inquiry { .. }
            | Self::WantReport { .. }
            | Self::Reported { .. }
            | Self::WantPaper { .. }
            | Self::Paper { .. } => Class::Query,
            Self::Ask { request: Request::Listing(_) | Request::Page(_), .. }
            | Self::Listed { .. }
            | Self::Page { .. }
            | Self::Want { .. }
            | Self::Compare { .. }
            | Self::Compared { .. }
            | Self::Fetch { .. }
            | Self::Awake { .. }
            | Self::AskArchive { .. }
            | Self::Archive { .. }
            | Self::Closed { .. } => Class::Sync,
            _ => Class::Plain,
        }
    }
}
