//! What a member is told of rows that a repair or a restore could not keep.

use harrow_base::disk::fates::Loss;

pub(crate) fn sentence(loss: Loss) -> &'static str {
    match loss {
        Loss::Texts => "Texts may be lost, with any that were waiting to go.",
        Loss::Payments => {
            "Payments that were waiting to go may be lost, and the notes of earlier payments and sales."
        }
        Loss::Takings => "Receipts and the till's ended days may be lost.",
        Loss::Sales => "Open sales and bills may be lost.",
        Loss::StandingOrders => "Standing orders may be lost: set up again any that is missing.",
        Loss::Wardens => "Your choice of wardens may be lost.",
        Loss::Calls => "Urgent calls may be lost.",
        Loss::Shelves => "Some of what was on the shelf may be lost.",
        Loss::WaitingChanges => {
            "Changes that were waiting at a steward's desk, such as a freeze, may be lost: make them again."
        }
        Loss::Records => "A steward's audits and notices may be lost.",
    }
}

/// An `earlier` notice that nobody has read yet, and then those of the sentences that it lacks.
pub(crate) fn added<'a>(earlier: Option<String>, sentences: impl Iterator<Item = &'a str>) -> String {
    let add = |all: String, it: &str| {
        if all.contains(it) { all } else { format!("{all} {it}").trim_start().into() }
    };
    sentences.fold(earlier.unwrap_or_default(), add)
}
