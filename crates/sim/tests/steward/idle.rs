//! A mesh with airtime to spare, for a state machine that is driven by hand.

use harrow_base::Duration;
use harrow_charter::{Address, RelayId};
use harrow_payments::Carrier;

pub struct Idle;

impl Carrier for Idle {
    fn price_of(&self, _: RelayId) -> Option<f32> {
        Some(1.0)
    }
    fn scarcity(&self) -> f32 {
        0.0
    }
    fn reserve(&self) -> Duration {
        Duration::from_secs(100)
    }
    fn locate(&self, device: Address) -> Address {
        device
    }
    fn piece_bytes(&self) -> usize {
        200
    }
}
