//! All that the firmware asks of a board.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::{Answer, Command, Tuning};
use serde::{Deserialize, Serialize};

use crate::{DiskMark, View};

pub trait Board {
    /// It goes back or jumps only when it is set. A clock that has lost its power begins again from zero.
    fn now(&mut self) -> Time;
    fn set_clock(&mut self, to: Time);
    /// What the memory beside the clock holds, unless there is none or it has lost its power. With it a restart costs no wait.
    fn mark(&mut self) -> Option<DiskMark>;
    /// A board that has such memory does not return until the mark is in it.
    fn keep_mark(&mut self, mark: DiskMark);
    /// Keys are made from it, so it must come from a true random source.
    fn entropy(&mut self) -> [u8; 32];
    /// Each command that is owed an [`Input::Answer`] gets exactly one, whatever the radio does or fails to do.
    fn command_radio(&mut self, command: Command);
    /// `None` switches the screen off.
    fn show(&mut self, view: Option<&View>);
    fn buzz(&mut self, tune: Tune);
    fn battery_percent(&mut self) -> Option<u8>;
}

pub const SECTOR_BYTES: usize = 4096;

/// The store's part of a NOR flash. Offsets and lengths are multiples of four, and no byte is programmed twice.
pub trait Flash {
    fn sectors(&self) -> usize;
    fn read(&mut self, offset: usize, bytes: &mut [u8]) -> Result<(), FlashError>;
    fn program(&mut self, offset: usize, bytes: &[u8]) -> Result<(), FlashError>;
    fn erase(&mut self, sector: usize) -> Result<(), FlashError>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("The flash memory does not answer. Switch the handset off and on.")]
pub struct FlashError;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Input {
    Key(Key),
    Heard {
        bytes: Vec<u8>,
        tuning: Tuning,
        snr_db: f32,
    },
    Answer(Answer),
    /// The radio has failed, or has come back.
    Radio {
        is_answering: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Key {
    Char(char),
    Delete,
    Up,
    Down,
    Enter,
    Back,
    /// It lights the screen, and does nothing else.
    Wake,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tune {
    Text,
    /// A payment has been completed, or one has come in.
    Paid,
    NotPaid,
    Urgent,
}

impl Tune {
    /// Each note's pitch in hertz, and its length in milliseconds.
    pub fn notes(self) -> &'static [(u16, u16)] {
        match self {
            Self::Urgent => &[(3136, 200), (2349, 200), (3136, 200), (2349, 200), (3136, 200)],
            Self::Text => &[(2637, 90), (2093, 90)],
            Self::Paid => &[(2093, 80), (2637, 80), (3136, 160)],
            Self::NotPaid => &[(784, 500)],
        }
    }
}
