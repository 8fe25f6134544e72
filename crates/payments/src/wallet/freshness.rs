//! Whether the disk that a handset started from is current. It may be an old backup, and cannot tell.
//!
//! Proof takes a fence and a statement from every ward, which is far too dear to fetch after every start. So the
//! handset asks five of its witnesses for a short summary, and fetches proof at once only of what differs.
//!
//! A summary is unsigned hearsay, and no rule of safety rests on it: orders stay marked until one is settled, and only
//! proven takings are spent. Five that agree are enough to refuse a payment that the disk cannot cover, which moves no
//! money. A witness may lie, so proof is fetched in the end all the same, as a scrub reads a disk with no errors.
//!
//! This file only decides. `purse/checking.rs` says when.

use alloc::vec::Vec;

use harrow_charter::{QUORUM, SEATS, WardId};

use crate::message::Summary;
use crate::papers::{Seat, Seats};

/// Any so many include three signers of every certificate, so two liars and those that lag cannot pass an old disk as current.
const OPINIONS: usize = QUORUM;
/// A seat hears only from the one with its number, and two dead in each of two wards leave so many pairs.
const PAIRS_MIN: usize = SEATS - 2 * (SEATS - QUORUM);
/// A ward that they have covered, and that so many summaries have left out, is asked for a statement.
const OMISSIONS_MAX: usize = 4;

pub struct Freshness {
    /// For each ward, the seats whose summaries have covered it.
    heard: Vec<Seats>,
    /// For each ward, how many summaries have left it out.
    omissions: Vec<usize>,
    /// The seat that is next to be asked comes first.
    turns: Vec<Seat>,
}

/// What a summary gives cause to fetch proof of.
#[derive(Debug, PartialEq, Eq)]
pub struct Doubts {
    /// The witness knows of an order beyond all that this device has signed.
    pub is_account_behind: bool,
    /// The wards whose payments to the member add up to something else, or that summaries cannot cover.
    pub takings: Vec<WardId>,
}

impl Freshness {
    /// The seats are asked in the order given, and then round again.
    pub fn new(wards: usize, turns: Vec<Seat>) -> Self {
        Self { heard: alloc::vec![Seats::default(); wards], omissions: alloc::vec![0; wards], turns }
    }

    pub fn has_heard_enough(&self) -> bool {
        self.heard.iter().all(|seats| seats.count() >= OPINIONS)
    }

    /// Whether enough witnesses have spoken of this ward. Any that differed has prompted a proof.
    pub fn has_heard_of(&self, ward: WardId) -> bool {
        self.heard.get(ward.index()).is_some_and(|seats| seats.count() >= OPINIONS)
    }

    /// The next seats that can add an opinion, as many as are still wanted.
    pub fn next_to_ask(&mut self) -> Vec<Seat> {
        let wanted =
            OPINIONS.saturating_sub(self.heard.iter().map(|it| it.count()).min().unwrap_or(OPINIONS));
        let can_add = |&seat: &Seat| self.heard.iter().any(|it| it.count() < OPINIONS && !it.contains(seat));
        let seats: Vec<_> = self.turns.iter().copied().filter(can_add).take(wanted).collect();
        self.turns.sort_by_key(|seat| seats.contains(seat));
        seats
    }

    /// Holds a seat's summary against the one that the handset makes of its own disk.
    pub fn weigh(&mut self, seat: Seat, theirs: &Summary, own: &Summary) -> Doubts {
        let mut takings = Vec::new();
        for (ward, (heard, paid)) in self.heard.iter_mut().zip(&theirs.paid).enumerate() {
            if paid.is_some() {
                *heard = heard.with(seat);
                takings.extend((own.paid.get(ward) != Some(paid)).then_some(WardId::at(ward)));
            } else if heard.count() < OPINIONS {
                self.omissions[ward] += 1;
                if heard.count() >= PAIRS_MIN && self.omissions[ward] >= OMISSIONS_MAX {
                    *heard = Seats::default().others();
                    takings.push(WardId::at(ward));
                }
            }
        }
        Doubts { is_account_behind: theirs.used > own.used, takings }
    }
}
