//! One ward's payments to one member: those that the till holds, and the bounds that a check sets on the rest.

use harrow_base::Time;
use harrow_ledger::wallet::{Doubt, Finding, Takings, Views};

use super::backfill::Backfill;
use crate::turn::Turn;

pub struct Drawer {
    pub held: Takings,
    /// When old takings were last archived.
    pub tidied_at: Option<Time>,
    doubt: Doubt,
    /// The most that the till can lack of what was paid before that doubt. `None` until a check has shown it.
    ceiling: Option<i128>,
    /// The till holds every payment that was final at this moment.
    pub complete_at: Option<Time>,
    /// What the member's witnesses have last said that they have proof of.
    pub proven: i128,
    pub backfill: Backfill,
    /// What the backfill has brought since the doubt.
    pub backfilled: i128,
}

impl Drawer {
    /// `is_whole` if the member is known never to have been paid.
    pub fn new(now: Time, held: Takings, is_whole: bool) -> Self {
        Self {
            doubt: Doubt { at: now, held: held.total().sum },
            held,
            tidied_at: None,
            ceiling: is_whole.then_some(0),
            complete_at: is_whole.then_some(now),
            proven: 0,
            backfill: Backfill::new(now),
            backfilled: 0,
        }
    }

    pub fn at_least(&self) -> i128 {
        self.held.at_least()
    }

    pub fn at_most(&self) -> Option<i128> {
        self.unseen().map(|unseen| self.held.total().sum + unseen)
    }

    /// What the member is known to have been paid, and the till does not hold.
    pub fn forgotten(&self) -> i128 {
        self.at_least() - self.held.total().sum
    }

    /// The most that the ward has paid and the till does not hold, if that is known.
    pub fn unseen(&self) -> Option<i128> {
        self.ceiling.map(|ceiling| ceiling.max(self.forgotten()))
    }

    /// Whether the sum is known, though not every payment in it may be. One that comes while the floor stands for forgotten
    /// ones may be among those or beyond them, and so may one that came before a later check raised the floor.
    pub fn is_exact(&self) -> bool {
        self.is_exact_but_for(0) && (self.forgotten() == 0 || self.held.total().sum == self.doubt.held)
    }

    /// Whether a check would most likely add nothing before the backfill has ended. What the ward has listed is seldom new.
    pub fn awaits_backfill(&self) -> bool {
        self.backfill.is_running() && self.forgotten() > 0 && self.is_exact_but_for(self.backfilled)
    }

    fn is_exact_but_for(&self, in_floor: i128) -> bool {
        self.at_most()
            .is_some_and(|at_most| at_most - in_floor.min(self.ceiling.unwrap_or(0)) <= self.at_least())
            && (self.forgotten() > 0 || self.ceiling == Some(0))
    }

    /// The sum has every payment that was final at this moment.
    pub fn exact_at(&self) -> Option<Time> {
        self.complete_at.max(self.is_exact().then_some(self.doubt.at))
    }

    /// Payments up to now may have gone to another device.
    pub fn doubt(&mut self, now: Time) {
        (self.doubt, self.ceiling, self.backfilled) =
            (Doubt { at: now, held: self.held.total().sum }, None, 0);
    }

    pub fn judge(&mut self, turn: &mut Turn, views: &Views) -> Finding {
        let mut finding = views.judge(&self.held, self.doubt, turn.charter);
        if self.held.raise_floor(turn.writes(), &finding) {
            finding = views.judge(&self.held, self.doubt, turn.charter);
        }
        self.ceiling = self.ceiling.into_iter().chain(finding.unseen).min();
        self.complete_at = self.complete_at.max(finding.complete_at);
        self.proven = self.proven.max(finding.floor.sum);
        finding
    }
}
