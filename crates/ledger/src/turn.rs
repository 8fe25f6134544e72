//! What a witness or a wallet has at hand while it deals with one input.

use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_base::{Dice, Duration, Time};
use harrow_charter::signature::Verifier;
use harrow_charter::{Address, Charter, Class, Congestion, Key, Parcel, Path, QUORUM, RelayId, WardId};
use rand::Rng;

use crate::message::Message;
use crate::papers::Wire;
use crate::params::{
    ANSWER_TIME, DRY_WAIT, IDLE_RETRY_WAIT_MAX, IDLE_WAIT, LOADED_WAIT, RETRY_WAIT_MAX, ROUND_TRIP_MARGIN,
};
use crate::wallet::Notice;

/// What is left for the node to do. The writes reach the disk before anything is shown or sent.
#[derive(Debug, Default)]
pub struct Effects {
    pub writes: Writes,
    pub notices: Vec<Notice>,
    /// The keys of earlier parcels that are no longer wanted. They are taken back before `parcels` are sent.
    pub cancelled: Vec<Key>,
    pub parcels: Vec<Parcel>,
}

/// What may be asked of the network. The defaults are those of an idle one.
pub trait Carrier {
    fn path(&self, _to: Address) -> Path {
        Path::default()
    }

    /// The seats that a multicast from this relay will most likely reach, a bit for each.
    fn multicast_reach(&self, _ward: WardId) -> u8 {
        u8::MAX
    }

    fn seems_down(&self, _relay: RelayId) -> bool {
        false
    }

    /// As far as this node knows.
    fn congestion_of(&self, _relay: RelayId) -> Congestion {
        Congestion::default()
    }

    /// How much of their budget the relays around are using: 0 when idle, 1 when spent, and more with a backlog.
    fn load(&self) -> f32 {
        0.0
    }

    /// How long it takes this node to earn the airtime that it has lately spent.
    fn airtime_debt(&self) -> Duration {
        Duration::ZERO
    }

    /// How long this node could send for at once.
    fn headroom(&self) -> Duration {
        Duration::MAX
    }

    /// Whether this is a handset within earshot of a market.
    fn is_at_market(&self) -> bool {
        false
    }

    /// Whether this node has lately heard anyone speak at a market nearby.
    fn hears_market(&self) -> bool {
        false
    }

    /// Whether another relay bears out [`Turn::date`].
    fn has_time(&self) -> bool {
        true
    }

    /// Whether the parcel with this key is still waiting to leave.
    fn holds(&self, _key: Key) -> bool {
        false
    }
}

pub struct Turn<'a> {
    /// The node's own clock, for timers.
    pub now: Time,
    /// The time that the relays agree on, for whatever is dated.
    pub date: Time,
    /// The class and the mark of the parcel that is being dealt with. Answers to it carry them on.
    pub class: Class,
    pub congestion: Congestion,
    pub charter: &'a Charter,
    pub verifier: &'a dyn Verifier,
    pub carrier: &'a dyn Carrier,
    pub dice: &'a mut Dice,
    pub effects: &'a mut Effects,
}

impl Turn<'_> {
    /// Returns the parcel, so that the caller can give it a deadline or a key.
    pub(crate) fn send(&mut self, to: Address, class: Class, message: &Message) -> &mut Parcel {
        let parcel = Parcel::new(to, class, message.purpose(), message.to_bytes(self.charter));
        harrow_base::count(
            message.name(),
            class as u32 + 10 * u32::from(matches!(to, Address::Broadcast(_))),
            parcel.bytes.len() as f64,
        ); // PROBE
        harrow_base::probe::label(&parcel.bytes, |cause| {
            alloc::format!(
                "L {}<{cause}",
                if let Message::Show { record: crate::papers::Record::Statement(_) } = message {
                    "Statement"
                } else {
                    message.name()
                }
            )
        }); // PROBE
        self.effects.parcels.push_mut(Parcel { key: message.key(to), ..parcel })
    }

    pub(crate) fn cancel(&mut self, key: Key) {
        self.effects.parcels.retain(|parcel| parcel.key != Some(key));
        self.effects.cancelled.push(key);
    }

    /// Whether the parcel with this key has yet to leave.
    pub(crate) fn is_queued(&self, key: Key) -> bool {
        self.effects.parcels.iter().any(|parcel| parcel.key == Some(key))
            || self.carrier.holds(key) && !self.effects.cancelled.contains(&key)
    }

    /// What this node's own clock read at a date. If the clock has started from zero since, that is zero.
    pub(crate) fn reading_at(&self, date: Time) -> Time {
        self.now - self.date.since(date)
    }

    pub fn writes(&mut self) -> &mut Writes {
        &mut self.effects.writes
    }

    /// The one retransmission timer: when a request that has been sent `tries` times before is overdue.
    ///
    /// An expedited request is timed by its path. Any other may wait in queues that this node cannot see, and
    /// hops seldom lose it, so it is timed by how loaded the relays are.
    pub(crate) fn overdue_at(&mut self, to: Address, class: Class, tries: u32) -> Time {
        let first = match class {
            Class::Expedited => {
                let Path { delay, congestion } = self.carrier.path(to);
                let congestion = match to {
                    Address::Ward(ward) => congestion.max(self.congestion_in(ward)),
                    _ => congestion,
                };
                ANSWER_TIME.mul_f32(if self.carrier.is_at_market() { harrow_base::knob(5, 3.0) } else { 1.0 })
                    + delay.mul_f32(ROUND_TRIP_MARGIN)
                    + DRY_WAIT.mul_f32(libm::powf(congestion.share(), 8.0))
            }
            Class::Standard | Class::Bulk => {
                IDLE_WAIT + LOADED_WAIT.mul_f32(libm::powf(self.carrier.load(), 3.0))
            }
        };
        let longest =
            IDLE_RETRY_WAIT_MAX.max(RETRY_WAIT_MAX.mul_f32(self.carrier.load().min(1.0))).max(first);
        self.after_about(Backoff { first, longest: longest.min(RETRY_WAIT_MAX) }.after(tries))
    }

    /// That of the fifth best of a ward's seats, since nothing is signed without it. A seat that is down is the worst.
    pub(crate) fn congestion_in(&self, ward: WardId) -> Congestion {
        let of = |relay| {
            if self.carrier.seems_down(relay) { Congestion::MAX } else { self.carrier.congestion_of(relay) }
        };
        let mut congestions = self.charter.ward(ward).seats.map(of);
        congestions.sort();
        congestions[QUORUM - 1]
    }

    /// Between one and one and a half times `wait` from now, so that nodes do not act in step.
    pub fn after_about(&mut self, wait: Duration) -> Time {
        self.now + wait.mul_f32(self.dice.random_range(1.0..1.5))
    }
}

/// A wait that doubles with each try, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    pub const fn secs(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_secs(first), longest: Duration::from_secs(longest) }
    }

    pub fn after(self, tries: u32) -> Duration {
        self.first.saturating_mul(1 << tries.min(20)).min(self.longest)
    }
}

/// The earliest of some times that may not be set.
pub(crate) fn earliest<const N: usize>(times: [Option<Time>; N]) -> Option<Time> {
    times.into_iter().flatten().min()
}
