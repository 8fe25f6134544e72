//! Fencing off batches that may hold forgotten votes.
//!
//! A vote stays valid after its voter has been wiped, while the voter is free to back a rival. So a seat that hears of a
//! wipe adds no vote to any batch from before it. Each of the peers that the wiped seat wakes on has then either told it of
//! such a batch, or will never vote for it. The orders are certified under a new stamp, which takes five new votes.
//!
//! Any start may be from an old image. Starts are common, so it takes three to bar a batch, or one by a seat that has voted for it.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Start, Time};
use harrow_charter::{SEATS, WardId};

use crate::Context;
use crate::papers::{Nonce, Seat, Seats, Stamp};
use crate::rules::VOUCHERS;

/// When each seat was first heard to speak of its latest loss of memory.
type Losses = [Option<Stamp>; SEATS];

const LOSSES: Table<WardId, Losses> = Table::new(0x06);

/// How far a stamp may be ahead of its first voter's date. A ward pauses for as long after a loss.
const LEAD_MAX: Duration = Duration::from_secs(120);
/// A liar could say again and again that it was wiped. So a peer is believed so many times in a row,
const LOSS_BURST: u32 = 3;
/// and then once in this long.
const LOSS_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Such a batch gets no first vote, or it could pass for one from after a later loss.
pub fn is_postdated(stamp: Stamp, context: &Context) -> bool {
    stamp.time() > context.date + LEAD_MAX
}

pub struct Fence {
    ward: WardId,
    seat: Seat,
    losses: Losses,
    /// By this run's clock. They need not be saved, since its own next start will bar all that they do.
    starts: [Option<Time>; SEATS],
    /// The name of each peer's latest loss, and when its token bucket will be full again.
    believed: [Option<(Nonce, Time)>; SEATS],
}

impl Fence {
    pub fn load(now: Time, ward: WardId, seat: Seat, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let losses = LOSSES.load::<BTreeMap<_, _>>(disk)?.remove(&ward).unwrap_or_default();
        let starts = core::array::from_fn(|it| (it == seat && start != Start::Founding).then_some(now));
        Ok(Self { ward, seat, losses, starts, believed: [None; SEATS] })
    }

    /// When that seat last started, if it has and the date is known.
    pub fn start_of(&self, seat: Seat, context: &Context) -> Option<Stamp> {
        self.starts[seat]
            .filter(|_| context.has_date)
            .map(|at| Stamp::at(context.date - context.now.since(at)))
    }

    /// A start that either of the two cannot date may have been just now.
    pub fn note_start(&mut self, context: &Context, peer: Seat, started: Option<Stamp>) {
        let age =
            started.filter(|_| context.has_date).map_or(Duration::ZERO, |it| context.date.since(it.time()));
        self.starts[peer] = self.starts[peer].max(Some(context.now - age));
    }

    /// Its own vote counts among the `signers`', since its peers would add nothing to it.
    pub fn predates_starts(&self, stamp: Stamp, signers: Seats, context: &Context) -> bool {
        let has_started = |seat: &Seat| Some(stamp) < self.start_of(*seat, context);
        (0..SEATS).filter(has_started).count() >= VOUCHERS
            || signers.with(self.seat).iter().any(|it| has_started(&it))
    }

    /// Says whether the fence stands for the loss of this name. Until it does, the peer must get no answer to wake on.
    pub fn hear_of_loss(&mut self, context: &mut Context, peer: Seat, name: Nonce) -> bool {
        let (known, full_at) = self.believed[peer].unzip();
        let full_at = full_at.unwrap_or_default().max(context.now) + LOSS_INTERVAL;
        if known == Some(name) {
            return true;
        } else if !context.has_date || full_at > context.now + LOSS_INTERVAL * LOSS_BURST {
            return false;
        }
        self.believed[peer] = Some((name, full_at));
        self.note_loss(context, peer);
        true
    }

    pub fn note_loss(&mut self, context: &mut Context, seat: Seat) {
        tracing::info!(
            ward = self.ward.0,
            seat,
            "fencing off the batches from before a seat lost its memory"
        );
        self.losses[seat] = Some(Stamp::at(context.date));
        LOSSES.put(context.writes, &self.ward, &self.losses);
    }

    /// A loss that lies ahead of the date was noted by a wrong clock, and must not bar all that is stamped until then.
    pub fn bars(&self, stamp: Stamp, date: Time) -> bool {
        self.losses.iter().flatten().any(|it| *it <= Stamp::at(date) && stamp.time() <= it.time() + LEAD_MAX)
    }
}
