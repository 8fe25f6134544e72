//! The file that ties a pocket handset to its exchange. It lies in flash beside the program, and is read in place.
//!
//! It is `"harrow pocket\0\0\0" ‖ length:4 ‖ CRC-32:4 ‖ (plan, the image's length) in postcard ‖ padding to four ‖ the charter's image`.

use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::{Illegal, Plan};
use harrow_charter::Charter;
use harrow_node::Atlas;

/// What a board sets aside for it. An exchange of 4,000 members takes under two thirds of it.
pub const EXCHANGE_BYTES_MAX: usize = 2 << 20;
const MAGIC: &[u8] = b"harrow pocket\0\0\0";

pub struct Exchange {
    pub plan: Plan,
    pub atlas: Arc<Atlas>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum BadExchange {
    #[error(
        "The exchange's file is missing, damaged or another release's. Have the steward load a new one. Your account and texts are kept."
    )]
    Unreadable,
    #[error("the exchange uses {0} channels: list them all in plan.channels_hz")]
    TooFewChannels(u8),
    #[error(transparent)]
    Illegal(#[from] Illegal),
}

impl Exchange {
    /// It is refused if the radio would break the rules of the plan's region.
    pub fn new(plan: Plan, charter: Arc<Charter>) -> Result<Self, BadExchange> {
        if plan.channels_hz.len() < charter.band.channels.into() {
            return Err(BadExchange::TooFewChannels(charter.band.channels));
        }
        plan.check(&charter.band)?;
        Ok(Self { plan, atlas: Arc::new(Atlas::new(charter)) })
    }

    pub fn to_file(&self) -> Vec<u8> {
        let image = self.atlas.to_image();
        let heading = postcard::to_allocvec(&(&self.plan, image.len())).expect("a plan is plain data");
        let (length, crc) = ((heading.len() as u32).to_le_bytes(), crc32fast::hash(&heading).to_le_bytes());
        let mut file = [MAGIC, &length, &crc, &heading].concat();
        file.resize(file.len().next_multiple_of(4), 0);
        file.extend(image);
        file
    }

    pub fn is_file(bytes: &[u8]) -> bool {
        bytes.starts_with(MAGIC)
    }

    /// `flash` begins with the file, at a multiple of four.
    pub fn in_place(flash: &'static [u8]) -> Result<Self, BadExchange> {
        let read = || {
            let (length, rest) = flash.strip_prefix(MAGIC)?.split_first_chunk()?;
            let (crc, rest) = rest.split_first_chunk()?;
            let heading = rest.get(..u32::from_le_bytes(*length) as usize)?;
            (crc32fast::hash(heading).to_le_bytes() == *crc).then_some(())?;
            let (plan, image_bytes): (Plan, usize) = postcard::from_bytes(heading).ok()?;
            let image = rest.get(heading.len().next_multiple_of(4)..)?.get(..image_bytes)?;
            Some((plan, Charter::in_place(image).ok()?))
        };
        let (plan, charter) = read().ok_or(BadExchange::Unreadable)?;
        Self::new(plan, Arc::new(charter))
    }
}
