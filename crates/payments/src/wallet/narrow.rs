//! How a market slows down on a narrow band, where all that is said in it shares one channel. `journal/one-channel.md`
//! has the trials.
//!
//! The square and the relays round it then carry about what a busy hour asks, and no rush. So payments are
//! turned away much sooner than on a wide band: `admission.rs`.

use harrow_base::Duration;

use crate::turn::Turn;

/// Between two roll calls. A payer in the room is deaf to nothing, and can wait.
pub const CALL_GAP: Duration = Duration::from_secs(8);
pub const ASSURANCE_GAP: Duration = Duration::from_secs(60);

/// The least time between two batches, and how much more for each step of the relays' strain. On a single channel a
/// batch costs the relays round the market 2.3 s, and with a second one 1.4 s.
const SINGLE_GAP: Duration = Duration::from_secs(20);
const SINGLE_GAP_PER_STRAIN: Duration = Duration::from_secs(4);
const GAPS: (Duration, Duration) = (Duration::from_secs(14), Duration::from_secs(7));

/// Any crowd is taken for a market in full swing. The orders that went alone in its first minute spent the relays for hours.
pub fn is_throng(turn: &Turn) -> bool {
    turn.is_narrow() && turn.carrier.is_in_crowd()
}

pub fn batch_gap(turn: &Turn) -> Duration {
    if !turn.is_narrow() {
        return Duration::ZERO;
    }
    let (least, per_strain) =
        if turn.charter.band.channels > 1 { GAPS } else { (SINGLE_GAP, SINGLE_GAP_PER_STRAIN) };
    least + per_strain.mul_f32(turn.carrier.strain())
}
