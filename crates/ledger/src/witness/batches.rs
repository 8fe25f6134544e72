//! The batches that a witness has heard of lately, voted on or not. A batch is multicast once, and after that it
//! is named by a reference. Nothing here is on disk.

use alloc::collections::VecDeque;

use harrow_base::Time;
use harrow_charter::{Address, MemberId};

use crate::papers::{Reference, Submission, Tally};
use crate::rules::Seq;

const BATCHES_MAX: usize = 96;
const EARLY_TALLIES_MAX: usize = 16;

#[derive(Clone)]
pub struct Known {
    pub reference: Reference,
    pub submission: Submission,
    /// Where the reply goes.
    pub aggregator: Address,
    /// Its votes, if they certified anything, and when they were heard.
    pub certified: Option<(Tally, Time)>,
}

#[derive(Default)]
pub struct Batches {
    /// The latest first.
    known: VecDeque<Known>,
    /// Votes that were heard before their batch.
    early: VecDeque<(Reference, Tally)>,
}

impl Batches {
    pub fn get(&self, reference: Reference) -> Option<&Known> {
        self.known.iter().find(|known| known.reference == reference)
    }

    pub fn get_mut(&mut self, reference: Reference) -> Option<&mut Known> {
        self.known.iter_mut().find(|known| known.reference == reference)
    }

    /// Returns any votes that were waiting for it.
    pub fn add(&mut self, submission: Submission, aggregator: Address) -> Option<Tally> {
        let reference = submission.batch.reference();
        self.known.retain(|known| known.reference != reference);
        self.known.truncate(BATCHES_MAX - 1);
        self.known.push_front(Known { reference, submission, aggregator, certified: None });
        let place = self.early.iter().position(|(other, _)| *other == reference)?;
        self.early.remove(place).map(|(_, tally)| tally)
    }

    pub fn add_early(&mut self, reference: Reference, tally: Tally) {
        self.early.truncate(EARLY_TALLIES_MAX - 1);
        self.early.push_front((reference, tally));
    }

    /// A batch with this order in it whose votes have not been heard.
    pub fn uncertified_with(&self, payer: MemberId, seq: Seq) -> Option<Reference> {
        let mut open = self.known.iter().filter(|known| known.certified.is_none());
        open.find(|known| known.submission.batch.order_of(payer, seq).is_some()).map(|known| known.reference)
    }
}
