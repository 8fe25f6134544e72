//! Tells apart the messages that share a carrier, for stories that lose or count one kind.

use harrow_ledger::papers::Record;
use harrow_payments::message::{AskTotals, Draft, Message, Request};

pub fn asks_check(message: &Message) -> bool {
    matches!(message, Message::Ask { request: Request::Check(_), .. })
}

pub fn answers_check(message: &Message) -> bool {
    matches!(message, Message::Signed { draft: Draft::Check(_), .. })
}

/// As opposed to a routine poll.
pub fn asks_fresh_totals(message: &Message) -> bool {
    matches!(message, Message::Ask { request: Request::Totals(AskTotals { challenge: Some(_), .. }), .. })
}

pub fn shows_totals(message: &Message) -> bool {
    matches!(message, Message::Show { record: Record::Totals(_) })
}

pub fn shows_voucher(message: &Message) -> bool {
    matches!(message, Message::Show { record: Record::Voucher(_) })
}

pub fn is_notice(message: &Message) -> bool {
    matches!(message, Message::Notice { .. })
}

/// Any request to a ward, or a draft on its way round one.
pub fn is_drafting(message: &Message) -> bool {
    matches!(message, Message::Ask { .. } | Message::Sign { .. })
}

pub fn drafts_checkpoint(message: &Message) -> bool {
    matches!(message, Message::Sign { draft: Draft::Checkpoint(_), .. })
}

pub fn is_page(message: &Message) -> bool {
    matches!(message, Message::Page { .. })
}
