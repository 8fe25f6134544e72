//! Which one of a member's handsets holds the account.
//!
//! A handset that replaces another has an order certified that says so, a *takeover*. The account's numbers put takeovers in
//! order, and a handset signs only at the first number that it has not seen settled. So before it can pay, it passes every
//! takeover that is later than its own, and then it stands down. `tests/model/claims/tenure.rs` checks these rules.

use harrow_charter::{Tenancy, Tenure};
use serde::{Deserialize, Serialize};

use crate::rules::Seq;

/// What one disk knows of that. It is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Title {
    step: Step,
    /// The last that it held under the key of this generation, if any.
    tenure: Tenure,
    /// The account has had a life on another disk since this one last took over. A new key alone is no sign of that.
    is_behind: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Step {
    #[default]
    Holds,
    /// The member has chosen this disk. It has yet to reach the head of the account, and replaces whatever lies before that.
    Replacing,
    /// It owes a takeover, and gives way to any other that comes first.
    TakingOver,
    StoodDown,
}

/// What a number that the disk has passed says of who holds the account. Its own ordinary orders and a guest's say nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passed {
    /// A takeover that no other disk can have signed.
    OwnTakeover(Seq),
    /// One that it did not sign, or numbers that may hold one and that no witness could show.
    Takeover,
    /// Any other order of the member's own handset that it does not know. The disk is an old image, or has a copy.
    Forgotten,
}

impl Title {
    pub fn tenancy(self) -> Tenancy {
        match self.step {
            Step::Holds => Tenancy::Holds(self.tenure),
            Step::Replacing | Step::TakingOver => Tenancy::TakingOver,
            Step::StoodDown => Tenancy::StoodDown,
        }
    }

    pub fn is_behind(self) -> bool {
        self.is_behind
    }

    pub fn last_tenure(self) -> Tenure {
        self.tenure
    }

    /// Whether the member has had another handset or disk, which may still be on and not know that it was replaced.
    pub fn may_have_rival(self) -> bool {
        self != Self::default()
    }

    /// The member has set this disk up, restored it, or asked to take the account back.
    pub fn chosen(self) -> Self {
        Self { step: Step::Replacing, is_behind: true, ..self }
    }

    /// To enter a new key on a handset is to choose it.
    pub fn under_key(self, generation: u32) -> Self {
        match generation > self.tenure.generation {
            true => Self { step: Step::Replacing, tenure: Tenure { generation, takeover: 0 }, ..self },
            false => self,
        }
    }

    /// Its claim is certified, so it has passed every order there is.
    pub fn at_head(self) -> Self {
        if self.step == Step::Replacing { Self { step: Step::TakingOver, ..self } } else { self }
    }

    pub fn after(self, passed: Passed) -> Self {
        let step = match (self.step, passed) {
            (_, Passed::OwnTakeover(seq)) => {
                let tenure = Tenure { takeover: seq.saturating_add(1), ..self.tenure };
                return Self { step: Step::Holds, tenure, is_behind: false };
            }
            (Step::Holds | Step::TakingOver, Passed::Takeover) => Step::StoodDown,
            (Step::Holds, Passed::Forgotten) => Step::TakingOver,
            (step, _) => step,
        };
        Self { step, is_behind: true, ..self }
    }
}
