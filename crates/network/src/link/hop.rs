//! The expected cost of one hop, from the SNR of its link in each direction (ETX, in seconds of airtime).

use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::{Link, SiteId};

use crate::params::{CLEAR_SHARE, EXPEDITED_DELAY_PRICE, HANDSET_PRICE};

/// Costs are compared for a frame of this size, between a vote's and a batch's.
pub const TYPICAL_BYTES: usize = 100;
pub const ACK_BYTES: usize = 9;
/// What an ack costs when it rides on a frame that is sent anyway.
const RIDING_ACK_S: f32 = 0.005;
/// From a frame that was not acknowledged to the next try, and from a frame to a crowd's claim.
const RETRY_S: f32 = 2.0;
const ELECTION_S: f32 = 0.3;
/// What a packet that is doubled or lost costs the relays, and what any hop risks besides.
const FAILURE_S: f32 = 3.0;
const HOP_S: f32 = 0.01;
/// A hop that is made and acknowledged less often than this is not tried.
const CHANCE_MIN: f32 = 0.01;
/// An ack goes at the lowest spreading factor that is heard this often.
const ACK_CHANCE_MIN: f32 = 0.5;

/// One end of a hop.
#[derive(Clone, Copy, PartialEq)]
pub enum Radios {
    /// It hears every channel and spreading factor.
    Relay,
    Crowd {
        listeners: f32,
        listens: SpreadingFactor,
    },
}

impl Radios {
    /// The chance that a frame is heard, by anyone.
    pub fn chance(self, band: &Band, snr_db: f32, sf: SpreadingFactor) -> f32 {
        let one = Link { to: SiteId(0), snr_db, loss: 0.0 }.delivery(sf, band.fading_db);
        match self {
            Self::Relay => CLEAR_SHARE * one,
            Self::Crowd { listeners, .. } => CLEAR_SHARE * (1.0 - libm::powf(1.0 - one, listeners)),
        }
    }

    /// The spreading factor at which to send it an ack.
    pub fn ack_sf(self, band: &Band, snr_db: f32) -> SpreadingFactor {
        match self {
            Self::Crowd { listens, .. } => listens,
            Self::Relay => (SpreadingFactor::ALL.into_iter())
                .find(|&sf| self.chance(band, snr_db, sf) >= ACK_CHANCE_MIN)
                .unwrap_or(SpreadingFactor::Sf10),
        }
    }

    /// What a second of its airtime is worth while it is idle. A small crowd has less to spare.
    pub fn idle_price(self) -> f32 {
        match self {
            Self::Relay => 1.0,
            Self::Crowd { listeners, .. } => HANDSET_PRICE * (1.0 + 10.0 / listeners),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Hop {
    pub sf: SpreadingFactor,
    /// That one try is heard, and that its ack is.
    pub chance: f32,
    pub ack_chance: f32,
    /// Expected seconds, retries included.
    pub sender_s: f32,
    pub receiver_s: f32,
    pub delay_s: f32,
    /// What it costs others when the quick tries all fail, and a second copy sets out by another way.
    pub risk_s: f32,
}

impl Hop {
    pub fn is_hopeless(band: &Band, out_db: f32) -> bool {
        out_db < SpreadingFactor::Sf10.snr_floor_db() - band.fading_db
    }

    /// At the spreading factor that costs least.
    pub fn best(band: &Band, from: Radios, to: Radios, out_db: f32, back_db: f32) -> Option<Self> {
        if Self::is_hopeless(band, out_db) {
            return None;
        }
        let is_heard = |sf: &SpreadingFactor| !matches!(to, Radios::Crowd { listens, .. } if listens != *sf);
        let cost = |hop: &Self| hop.cost(from.idle_price(), to.idle_price(), EXPEDITED_DELAY_PRICE);
        (SpreadingFactor::ALL.into_iter().filter(is_heard))
            .filter_map(|sf| Self::at(sf, band, from, to, out_db, back_db))
            .min_by(|one, other| cost(one).total_cmp(&cost(other)))
    }

    pub fn at(
        sf: SpreadingFactor,
        band: &Band,
        from: Radios,
        to: Radios,
        out_db: f32,
        back_db: f32,
    ) -> Option<Self> {
        let seconds = |sf, bytes| band.time_on_air(sf, bytes).as_secs_f32();
        let chance = to.chance(band, out_db, sf);
        let ack_sf = if from == Radios::Relay && to != Radios::Relay {
            SpreadingFactor::Sf10
        } else {
            from.ack_sf(band, back_db)
        };
        // A handset can afford to repeat its ack.
        let ack_times = if to == Radios::Relay { 1 } else { 2 };
        let ack_chance = 1.0 - power(1.0 - from.chance(band, back_db, ack_sf), ack_times);
        if chance * ack_chance < CHANCE_MIN {
            return None;
        }
        let tries = 1.0 / (chance * ack_chance);
        let first_ack_s =
            if ack_sf == SpreadingFactor::Sf7 { RIDING_ACK_S } else { seconds(ack_sf, ACK_BYTES) };
        let election_s = if to == Radios::Relay { 0.0 } else { ELECTION_S };
        Some(Self {
            sf,
            chance,
            ack_chance,
            sender_s: tries * seconds(sf, TYPICAL_BYTES),
            risk_s: risk_s(chance * ack_chance),
            receiver_s: first_ack_s + (1.0 / ack_chance - 1.0) * seconds(ack_sf, ACK_BYTES),
            delay_s: election_s + (seconds(sf, TYPICAL_BYTES) + RETRY_S) / chance - RETRY_S,
        })
    }

    pub fn cost(&self, sender_price: f32, receiver_price: f32, delay_price: f32) -> f32 {
        self.sender_s * sender_price
            + self.receiver_s * receiver_price
            + self.delay_s * delay_price
            + self.risk_s * greater(sender_price, greater(receiver_price, 1.0))
    }
}

/// For a hop on which one try is heard and acknowledged with this chance.
pub fn risk_s(chance: f32) -> f32 {
    harrow_base::knob(17, FAILURE_S) * power(1.0 - chance, crate::params::QUICK_TRIES) + HOP_S
}

fn power(base: f32, exponent: u32) -> f32 {
    (0..exponent).map(|_| base).product()
}

/// `f32::max` also minds NaN, which is dear in the innermost loop of routing.
fn greater(one: f32, other: f32) -> f32 {
    if one > other { one } else { other }
}
