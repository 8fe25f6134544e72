//! How lately the witnesses have borne out something that another handset with the same key could change: one ward's
//! payments to the member, or the account's open number. `purse/lookout.rs` acts on it.
//!
//! It takes five witnesses, as after a start, since any four may be two liars and two that lag. Each answer counts from
//! when it was asked for, however late it comes.

use harrow_base::Time;
use harrow_charter::{QUORUM, SEATS};

use crate::papers::Seat;

#[derive(Default)]
pub struct Lease {
    /// For each seat, when the latest question that it agreed on was asked.
    agreed_at: [Time; SEATS],
    /// The last summary differed.
    pub is_disputed: bool,
}

impl Lease {
    /// Five witnesses have agreed since this.
    pub fn began(&self) -> Time {
        let mut times = self.agreed_at;
        times.sort();
        times[SEATS - QUORUM]
    }

    pub fn agreed_at(&self, seat: Seat) -> Time {
        self.agreed_at[seat]
    }

    /// On proof, which five have signed.
    pub fn renew(&mut self, asked_at: Time) {
        *self = Self { agreed_at: self.agreed_at.map(|at| at.max(asked_at)), is_disputed: false };
    }

    /// Takes one witness's summary, and says whether to fetch proof. One witness may lie or lag, or count a payment that
    /// is on its way, so it takes two in a row that differ.
    pub fn weigh(&mut self, seat: Seat, asked_at: Time, agrees: bool) -> bool {
        if agrees {
            self.agreed_at[seat] = self.agreed_at[seat].max(asked_at);
        }
        let is_second = self.is_disputed && !agrees;
        self.is_disputed = !agrees && !is_second;
        is_second
    }
}
