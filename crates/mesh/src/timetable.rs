//! When and where each village's corner (`handset/corner.rs`) is open in a market. A village's share of the time follows its size,
//! since its mail does. With equal shares, most frames of the large ones collided while the hamlets' corners stood empty.

use alloc::vec::Vec;
use core::ops::Range;

use harrow_base::Duration;

/// How often a corner opens.
pub const PERIOD: Duration = Duration::from_secs(24);
/// The part of the time that all villages share equally.
const EQUAL_SHARE: f32 = 0.4;
/// Those who listen in a corner miss the common channel. So where villages are few, a turn is no longer than the first of
/// these, and the second for each handset, or than a fifth of the period.
const TURN_MAX: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(10));
/// Where villages are many, turns overlap rather than be too short for a frame and its answer.
const TURN_MIN: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub channel: u8,
    /// From the start of a period.
    pub start: Duration,
    pub length: Duration,
}

/// One turn for each of the villages that have these numbers of handsets. The channels' periods are laid end to end.
pub fn turns(sizes: &[u32], channels: Range<u8>) -> Vec<Turn> {
    let (time, handsets) = (PERIOD * channels.len() as u32, sizes.iter().sum::<u32>().max(1));
    let mut taken = 0.0;
    let turn = |&size: &u32| {
        let share = EQUAL_SHARE / sizes.len() as f32 + (1.0 - EQUAL_SHARE) * size as f32 / handsets as f32;
        let channel = channels.start + ((taken + share / 2.0) * channels.len() as f32) as u8;
        let start = PERIOD.mul_f32(taken * channels.len() as f32 % 1.0);
        let longest = (TURN_MAX.0 + TURN_MAX.1 * size).min(PERIOD / 5);
        taken += share;
        Turn { channel, start, length: time.mul_f32(share).clamp(TURN_MIN, longest) }
    };
    sizes.iter().map(turn).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_village_has_a_longer_turn_and_turns_on_one_channel_follow_each_other() {
        let turns = turns(&[300, 2, 100, 98].repeat(6), 4..6);
        assert!(turns[0].length > 4 * turns[1].length && turns[1].length > Duration::from_millis(800));
        assert_eq!((turns[11].channel, turns[12].channel, turns[23].channel), (4, 5, 5));
        for pair in turns[..12].windows(2) {
            assert!((pair[0].start + pair[0].length).abs_diff(pair[1].start) < Duration::from_millis(1));
        }
    }
}
