//! What a node and its radio say to each other. LoRa at 125 kHz, coding rate 4/5, explicit header and CRC.

use alloc::vec::Vec;
use core::time::Duration;

use serde::{Deserialize, Serialize};

/// What a radio needs to go from hearing to sending or back, or to retune.
pub const TURNAROUND: Duration = Duration::from_millis(TURNAROUND_MS as u64);
pub const TURNAROUND_MS: u16 = 10;
/// A modem that cannot scan for frames calls a channel busy if its power is this far above the noise floor.
pub const BUSY_ABOVE_NOISE_DB: i8 = 6;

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

    /// With the usual preamble of eight symbols. Count airtime against the duty cycle with [`Band::time_on_air`].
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

/// How many preamble symbols a frame starts with, at each spreading factor from SF7 to SF10.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preamble(pub [u8; 4]);

impl Preamble {
    /// LoRa's usual length, which LoRaWAN and Semtech's packet forwarder use.
    pub const STANDARD: Self = Self([8; 4]);
    /// What MeshCore's firmware sends unless it is rebuilt. Its KISS protocol has no command to change that.
    pub const MESHCORE: Self = Self([32, 32, 16, 16]);

    pub const fn symbols(self, sf: SpreadingFactor) -> u8 {
        self.0[sf as usize - SpreadingFactor::Sf7 as usize]
    }
}

impl Default for Preamble {
    fn default() -> Self {
        Self::STANDARD
    }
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
    /// What every radio of the exchange sends before each frame.
    #[serde(default)]
    pub preamble_symbols: Preamble,
}

impl Band {
    /// Europe's 868 MHz band, with the fading of a hilly valley.
    pub const EU868: Self = Self {
        channels: 8,
        max_frame_bytes: 200,
        duty_cycle: 0.01,
        duty_window_s: 3600,
        fading_db: 3.0,
        preamble_symbols: Preamble::STANDARD,
    };

    /// How long a frame is on the air, with this band's preamble. The duty cycle is counted in these.
    pub fn time_on_air(&self, sf: SpreadingFactor, bytes: usize) -> Duration {
        let preamble_time = |preamble: Preamble| sf.symbol_time() * preamble.symbols(sf).into();
        sf.time_on_air(bytes) - preamble_time(Preamble::STANDARD) + preamble_time(self.preamble_symbols)
    }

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
    /// From end to end: payments' receipts and texts' acks.
    Acks,
    /// What is asked or sent because something went missing, or to unlock an account.
    Retries,
    /// Checks of disks, witnesses' comparisons and the steward's business.
    Upkeep,
    HopAcks,
    /// Beacons, load reports and location updates.
    Routing,
    /// Another node's packet. Its forwarder has made no guess at what it is for.
    Forwarded,
}

impl Purpose {
    /// Whether it is spent even while nobody pays or writes.
    pub fn is_overhead(self) -> bool {
        matches!(self, Self::Upkeep | Self::Routing | Self::HopAcks)
    }
}

/// A part of a frame, by which reports share out its airtime. It never goes on the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Portion {
    pub purpose: Purpose,
    pub bytes: u16,
    /// This node has sent it before, and had no ack.
    pub is_repeat: bool,
    pub packet: Option<PacketName>,
}

/// What a packet is known by at every hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketName {
    /// The same whenever its source sends the same bytes.
    pub content: u64,
    /// Tells those sendings apart.
    pub serial: u8,
    /// It serves a conversation: a text, or an ack or a probe of one.
    pub is_post: bool,
}

impl Portion {
    /// Of the link layer's own.
    pub fn overhead(purpose: Purpose, bytes: u16) -> Self {
        Self { purpose, bytes, is_repeat: false, packet: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub tuning: Tuning,
    pub bytes: Vec<u8>,
    pub purposes: Vec<Portion>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The frame has left the air, or the radio has given up on it.
    Sent,
    Clear,
    Busy,
}
