//! Where and when a market's receipts are read out. The common channel has no room for them.
//!
//! When a certificate is called out its payers step into a room, and its payees read out their receipts there in the
//! order of the batch. Both count from the call, so nothing has to be agreed. A payer who misses theirs asks.

use alloc::vec::Vec;
use core::cmp::Reverse;
use core::ops::Range;

use harrow_base::{Duration, Time};
use harrow_charter::{Charter, WardId};

use super::bustle::FULL_ORDERS;
use crate::papers::{Batch, Order};
use crate::turn::Turn;

/// From the call to the first receipt, which is what a handset takes to verify the certificate, and between receipts.
const DELAY: Duration = Duration::from_millis(2200);
const SLOT: Duration = Duration::from_millis(100);
/// In a rush the rooms are needed for offers, so there is one reading, and it is put off until the peak is over.
const RUSH_DELAY: Duration = Duration::from_secs(150);
/// By when a full batch's receipts have all been read once.
const FIRST_PASS: Duration = Duration::from_secs(6);
/// From the first reading to the last, which is for payers who heard only the third call.
const LAST_READING: Duration = Duration::from_secs(8);
/// How long a payer stays in the room. Its payee may have heard only the third call.
const STAY: Duration = Duration::from_secs(15);

const GLIMPSE: Duration = Duration::from_millis(700);
const ATTENDANCES_MAX: usize = 18;

/// In a rush the large wards' rooms are full, and the small wards' are shared. So it is one of the middling ones.
pub fn room_for(batch: &Batch, charter: &Charter) -> WardId {
    let mut wards: Vec<_> = charter.fellow_wards(batch.ward).collect();
    wards.sort_by_key(|&ward| Reverse(charter.founded_size(ward)));
    let middling = (wards.len() - 1) / 2;
    wards[middling.saturating_sub((batch.stamp.0 as usize + batch.ward.index()) % 2)]
}

/// When the payee of the order at this place reads out. It is up to three times, since one in four is missed.
pub fn turns(
    called_at: Time,
    batch: &Batch,
    place: usize,
    is_rush: bool,
) -> impl Iterator<Item = Time> + use<> {
    let payee = |order: &Order| order.payment().map(|(to, _)| to);
    let first = batch.orders.iter().position(|order| payee(order) == payee(&batch.orders[place]));
    let turn = called_at + DELAY + SLOT * first.unwrap_or(place) as u32;
    let first = if is_rush { turn + RUSH_DELAY } else { turn };
    [first, turn + SLOT * batch.orders.len() as u32, turn + LAST_READING].into_iter().take(if is_rush {
        1
    } else {
        3
    })
}

/// The readings that a payer means to attend.
#[derive(Default)]
pub struct Attendance {
    readings: Vec<Reading>,
    as_of: Time,
}

struct Reading {
    room: WardId,
    span: Range<Time>,
    /// Whether it is just the payee's own turn, for a payer who cannot be away for long.
    is_glimpse: bool,
}

impl Attendance {
    /// Returns when the payee should have been heard. The payee may take it for a rush when the payer does not.
    pub fn plan(&mut self, turn: &Turn, batch: &Batch, place: usize, is_rush: bool) -> Time {
        let (now, room) = (turn.now, room_for(batch, turn.charter));
        let may_be_rush = is_rush || batch.orders.len() >= FULL_ORDERS;
        let delays = [Duration::ZERO].into_iter().chain(may_be_rush.then_some(RUSH_DELAY));
        let whole =
            delays.map(|delay| Reading { room, span: now + delay..now + delay + STAY, is_glimpse: false });
        let late_turns = turns(now, batch, place, true).filter(|_| may_be_rush);
        let glimpses = turns(now, batch, place, false).chain(late_turns).map(|at| Reading {
            room,
            span: at - SLOT * 2..at + GLIMPSE,
            is_glimpse: true,
        });
        self.readings.extend(whole.chain(glimpses));
        self.readings.drain(..self.readings.len().saturating_sub(ATTENDANCES_MAX));
        self.as_of = now;
        now + STAY + if is_rush { RUSH_DELAY } else { Duration::ZERO }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.readings.retain(|reading| reading.span.end > now);
        self.as_of = now;
    }

    /// The payer has its receipts. It stays for the rest of the first pass, whose receipts it may bring home to a neighbour.
    pub fn leave_early(&mut self) {
        self.readings.retain(|it| !it.is_glimpse && it.span.contains(&self.as_of));
        self.readings.iter_mut().for_each(|it| it.span.end = it.span.start + FIRST_PASS);
    }

    pub fn due(&self) -> Option<Time> {
        self.readings
            .iter()
            .flat_map(|reading| [reading.span.start, reading.span.end])
            .filter(|&at| at > self.as_of)
            .min()
    }

    pub fn room(&self, is_hurried: bool) -> Option<WardId> {
        let is_on =
            |reading: &&Reading| reading.is_glimpse == is_hurried && reading.span.contains(&self.as_of);
        self.readings.iter().rfind(is_on).map(|reading| reading.room)
    }
}
