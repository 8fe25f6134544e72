//! What a node and its radio say to each other. LoRa at 125 kHz, coding rate 4/5, explicit header,
//! CRC and eight preamble symbols.

use alloc::vec::Vec;
use core::time::Duration;

use serde::{Deserialize, Serialize};

/// What a radio needs to go from hearing to sending or back, or to retune.
pub const TURNAROUND: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SpreadingFactor {
    Sf7 = 7,
    Sf8,
    Sf9,
    Sf10,
}

impl SpreadingFactor {
    pub const ALL: [Self; 4] = [Self::Sf7, Self::Sf8, Self::Sf9, Self::Sf10];

    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|&sf| sf as u8 == number)
    }

    /// The weakest signal that decodes.
    pub fn snr_floor_db(self) -> f32 {
        10.0 - 2.5 * f32::from(self as u8)
    }

    pub const fn symbol_time(self) -> Duration {
        Duration::from_micros(8 << self as u32)
    }

    pub const fn time_on_air(self, bytes: usize) -> Duration {
        let sf = self as u64;
        let blocks = (8 * bytes as u64 + 44 - 4 * sf).div_ceil(4 * sf);
        let quarter_symbols = 81 + 20 * blocks;
        Duration::from_micros(quarter_symbols * (2 << sf))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tuning {
    pub channel: u8,
    pub sf: SpreadingFactor,
}

/// What the law and the band allow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Band {
    pub channels: u8,
    pub max_frame_bytes: usize,
    /// The share of any window that one radio may send for.
    pub duty_cycle: f64,
    pub duty_window_s: u32,
    /// The deviation of a frame's SNR from its link's mean.
    pub fading_db: f32,
}

impl Band {
    /// Europe's 868 MHz band, with the fading of a hilly valley.
    pub const EU868: Self =
        Self { channels: 8, max_frame_bytes: 200, duty_cycle: 0.01, duty_window_s: 3600, fading_db: 3.0 };

    /// With so few channels, all of a market's wards gather their orders on one.
    pub fn is_narrow(&self) -> bool {
        self.channels < 4
    }
}

/// A frame as a radio hands it over.
#[derive(Clone, Copy, Debug)]
pub struct Heard<'a> {
    pub bytes: &'a [u8],
    pub tuning: Tuning,
    pub snr_db: f32,
}

/// What airtime was spent on. For reports only: it never goes on the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    Orders,
    Votes,
    Certificates,
    Texts,
    Acks,
    Retries,
    Upkeep,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub tuning: Tuning,
    pub bytes: Vec<u8>,
    /// Weights, in bytes, by which to share out the frame's airtime.
    pub purposes: Vec<(Purpose, u16)>,
}

/// After `Send` or `Sense` the radio gets no other command until it has answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Answered by [`Answer::Sent`]. A handset then goes back to listening as before.
    Send(Frame),
    /// Handsets only. Not answered.
    Listen(Tuning),
    /// Handsets only. Answered by [`Answer::Clear`] or [`Answer::Busy`].
    Sense(Tuning),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The frame has left the air, or the radio has given up on it.
    Sent,
    Clear,
    Busy,
}
