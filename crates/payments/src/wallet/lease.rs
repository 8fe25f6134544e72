//! How lately the witnesses have borne out something that another handset with the same key could change: one ward's
//! payments to the member, or the account's open number. `purse/lookout.rs` acts on it.
//!
//! It takes five witnesses, as after a start, since any four may be two liars and two that lag. Each answer counts from
//! when it was asked for, however late it comes.

use harrow_base::Time;
use harrow_charter::{QUORUM, SEATS};

use crate::papers::{Seat, Seats};

#[derive(Default)]
pub struct Lease {
    /// For each seat, when the latest question that it agreed on was asked.
    agreed_at: [Time; SEATS],
    /// The seats whose latest summary differed.
    dissenters: Seats,
    /// When the latest proof was asked for. A summary is none, since a witness may answer from a cache.
    pub proven_at: Time,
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

    pub fn dissenters(&self) -> Seats {
        self.dissenters
    }

    /// On proof, which five have signed.
    pub fn renew(&mut self, asked_at: Time) {
        self.agreed_at = self.agreed_at.map(|at| at.max(asked_at));
        (self.dissenters, self.proven_at) = (Seats::default(), self.proven_at.max(asked_at));
    }

    /// Takes one witness's summary, and says whether to fetch proof. Two witnesses may lie for good, so it takes a third.
    pub fn weigh(&mut self, seat: Seat, asked_at: Time, agrees: bool) -> bool {
        if agrees {
            self.agreed_at[seat] = self.agreed_at[seat].max(asked_at);
        }
        self.dissenters = if agrees { self.dissenters.without(seat) } else { self.dissenters.with(seat) };
        let is_outvoted = self.dissenters.count() > SEATS - QUORUM;
        if is_outvoted {
            self.dissenters = Seats::default();
        }
        is_outvoted
    }
}
