//! How short of airtime a relay is. It says so in every frame, and its neighbours route by it.

/// Each level makes airtime this much dearer, so a busy relay costs as much as thirteen idle ones.
const PRICE_STEP: f32 = 1.335;
/// How much dearer again at the last three levels. At 3.2 for the first, a rush was sent the long way round relays
/// that could still have carried it.
const DRY_PRICES: [f32; 3] = [1.7, 3.2, 8.0];
const LEVELS_TO_SPENT: f32 = 10.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scarcity(u8, pub u8);

impl Scarcity {
    pub const BITS: u32 = 4;
    /// Up to here the level is the pace of sending. The next three tell of a backlog of texts, which is
    /// nothing to a payment, and the last three that the payments' own reserve is going.
    pub const BUSY: u8 = 9;
    pub const BACKLOG_LONG: u8 = 12;

    pub fn from_level(level: u8) -> Self {
        Self(level.min((1 << Self::BITS) - 1), 0)
    }

    /// From 0 for an idle relay through 1 for one that has nothing left.
    pub fn from_share(share: f32) -> Self {
        Self::from_level((share * LEVELS_TO_SPENT + 0.5) as u8)
    }

    pub fn level(self) -> u8 {
        self.0
    }

    pub fn share(self) -> f32 {
        f32::from(self.0) / LEVELS_TO_SPENT
    }

    /// How much dearer it is for a piece that must queue.
    pub fn backlog_factor(self) -> f32 {
        match self.0 {
            ..=Self::BUSY => 1.0,
            10 => 1.5,
            11 => 2.7,
            Self::BACKLOG_LONG => 5.0,
            _ => 2.0,
        }
    }

    /// What a millisecond of this relay's airtime is worth, in milliseconds of an idle relay's.
    pub fn price(self) -> f32 {
        let dry =
            self.0.checked_sub(Self::BACKLOG_LONG + 1).map_or(1.0, |gone| DRY_PRICES[usize::from(gone)]);
        let dry = if harrow_base::knob!("PK") { libm::expf(harrow_base::knob!("PK", 0.0) * f32::from(self.1) / 8.0) } else { dry };
        (0..self.0.min(Self::BUSY)).fold(dry, |price, _| price * harrow_base::knob!("STEP", PRICE_STEP))
    }
}
