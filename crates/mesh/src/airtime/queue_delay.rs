//! How long mail waits at a relay during a large market. A relay that keeps its airtime for a rush looks only half busy by its
//! [`Scarcity`](super::Scarcity), though it may hold mail for hours. Payments do not queue behind that, and pay it no heed.

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};

use crate::parameters::backpressure::{QUEUE_DELAYS, QUEUE_PRICE_STEP};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueDelay(u8);

impl QueueDelay {
    /// `waited` is the longest that any text has been due. A relay with no airtime to spare is about to have a queue.
    pub fn of(waited: Duration, has_spare: bool) -> Self {
        Self(
            (QUEUE_DELAYS.into_iter().filter(|&delay| waited > delay).count() as u8).max((!has_spare).into()),
        )
    }

    /// How much dearer the relay is for a piece that must queue.
    pub(crate) fn price_factor(self) -> f32 {
        libm::powf(QUEUE_PRICE_STEP, self.0.into())
    }

    /// Whether a traveller may well be quicker.
    pub(crate) fn is_long(self) -> bool {
        self.0 > 1
    }

    pub(crate) fn emit(self, out: &mut Writer) {
        out.index(self.0.into(), QUEUE_DELAYS.len() + 1);
    }

    pub(crate) fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self(input.index(QUEUE_DELAYS.len() + 1)? as u8))
    }
}
