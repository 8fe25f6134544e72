//! How many orders go in one batch. Its votes cost the relays the same however long it is, and its way out goes by the frame.

use alloc::vec::Vec;

use harrow_base::Duration;

use crate::papers::{SignedOrder, Stamp, Submission, Wire};
use crate::parameters::rooms::{CALL_BYTES, FRAME_AIRTIME, FRAMES_MAX, LAST_FRAME_SHARE};
use crate::parts::capacity;
use crate::turn::Turn;

/// Whether a batch that has been open for so long, and may stay open for so much longer, takes this offer too. It begins
/// another frame only if it is likely to use that well, and its aggregator has the airtime.
pub fn has_room(
    turn: &Turn,
    tray: &[SignedOrder],
    offer: SignedOrder,
    open_for: Duration,
    time_left: Duration,
) -> bool {
    let others = tray.iter().filter(|held| held.order.payer != offer.order.payer);
    let (Some(before), Some(after)) =
        (length(turn, tray), length(turn, &Vec::from_iter(others.copied().chain([offer]))))
    else {
        return false;
    };
    let frames = |bytes| (1..=FRAMES_MAX).find(|&frames| bytes + CALL_BYTES <= capacity(turn, frames));
    let Some(needed) = frames(after) else { return false };
    let gathered = before.saturating_sub(length(turn, &tray[..tray.len().min(1)]).unwrap_or(0));
    let is_worth_it =
        time_left * gathered as u32 >= open_for.mul_f32(LAST_FRAME_SHARE * capacity(turn, 1) as f32);
    frames(before) >= Some(needed) || is_worth_it && turn.carrier.reserve() >= FRAME_AIRTIME * needed as u32
}

/// In bytes. `None` if the ward would not take it.
fn length(turn: &Turn, tray: &[SignedOrder]) -> Option<usize> {
    let Some(submission) = Submission::unsigned(tray, Stamp::at(turn.date()), turn.charter) else {
        return Some(0);
    };
    (!submission.batch.is_too_long(turn.charter)).then(|| submission.to_bytes(turn.charter).len())
}
