//! What an emulated board says to the machine that runs it, which lends it a clock, a radio, keys and a screen.
//!
//! Each message is `length:4 ‖ postcard`, little end first. The board waits for a [`Reply`] to each call that has one.

use alloc::vec;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::Tuning;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Input, Tune, View};

const MESSAGE_BYTES_MAX: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// The reply has the next input, or none if this time comes first.
    Wait(Time),
    /// The reply comes at once, with no input.
    Now,
    Listen(Tuning),
    Sense(Tuning),
    Send(Tuning, Vec<u8>),
    /// A canvas's bytes follow the message, unless the screen is off.
    Show(Option<View>),
    Buzz(Tune),
    Usage(Usage),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    pub now: Time,
    pub input: Option<Input>,
}

/// Since the power came on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub heap_peak_bytes: usize,
    pub stack_peak_bytes: usize,
    pub instructions: u64,
}

pub fn emit(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("a message is plain data");
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// `fill` says whether it could fill its buffer.
pub fn read<T: DeserializeOwned>(mut fill: impl FnMut(&mut [u8]) -> bool) -> Option<T> {
    let mut length = [0; 4];
    let length = fill(&mut length).then(|| u32::from_le_bytes(length) as usize);
    let mut bytes = vec![0; length.filter(|&it| it <= MESSAGE_BYTES_MAX)?];
    fill(&mut bytes).then(|| postcard::from_bytes(&bytes).ok())?
}
