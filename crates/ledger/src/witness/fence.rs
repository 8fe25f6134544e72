//! Fencing off batches that may hold three forgotten votes.
//!
//! A vote stays valid after its voter has been wiped. Three such votes that no peer has heard of need only two more to
//! be a certificate, while the three are free to back a rival. So their peers add no vote to a batch that is older than
//! three losses of memory. A loss shows only once that relay runs, so nor do they add to the vote of any one seat that
//! has lost its memory since. Its orders are certified under a new stamp, which takes five new votes.
//!
//! Any start may be from an old image, so both rules hold for starts too.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Start, Time};
use harrow_charter::{SEATS, WardId};

use crate::Context;
use crate::papers::{Seat, Seats, Stamp};
use crate::rules::VOUCHERS;

/// When each peer last said that it had lost its memory.
type Losses = [Option<Stamp>; SEATS];

const LOSSES: Table<WardId, Losses> = Table::new(0x06);

/// How far a stamp may be ahead of its first voter's date. A ward pauses for as long after a third loss.
const LEAD_MAX: Duration = Duration::from_secs(120);

/// Such a batch gets no first vote, or it could pass for one from after a later loss.
pub fn is_postdated(stamp: Stamp, context: &Context) -> bool {
    context.has_date && stamp.time() > context.date + LEAD_MAX
}

pub struct Fence {
    ward: WardId,
    seat: Seat,
    losses: Losses,
    /// By this run's clock. They need not be saved, since its own next start will bar all that they do.
    starts: [Option<Time>; SEATS],
}

impl Fence {
    pub fn load(now: Time, ward: WardId, seat: Seat, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let losses = LOSSES.load::<BTreeMap<_, _>>(disk)?.remove(&ward).unwrap_or_default();
        let starts = core::array::from_fn(|it| (it == seat && start != Start::Founding).then_some(now));
        Ok(Self { ward, seat, losses, starts })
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

    pub fn note_loss(&mut self, context: &mut Context, peer: Seat) {
        self.losses[peer] = Some(Stamp::at(context.date));
        LOSSES.put(context.writes, &self.ward, &self.losses);
    }

    /// A loss that lies ahead of the date was noted by a wrong clock, and must not bar all that is stamped until then.
    pub fn bars(&self, stamp: Stamp, signers: Seats, date: Time) -> bool {
        let is_lost = |seat: Seat, lead| {
            self.losses[seat].is_some_and(|it| it <= Stamp::at(date) && stamp.time() <= it.time() + lead)
        };
        (0..SEATS).filter(|&seat| is_lost(seat, LEAD_MAX)).count() >= VOUCHERS
            || signers.iter().any(|seat| is_lost(seat, Duration::ZERO))
    }
}
