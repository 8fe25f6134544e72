//! One ward's payments to one member: those that the till holds, and the bounds that a check sets on the rest.

use harrow_base::Time;
use harrow_ledger::balance::TakingsEvidence;
use harrow_ledger::wallet::Takings;

use super::backfill::Backfill;
use super::shortfall::Shortfall;
use super::sweep::Sweep;

pub struct Drawer {
    pub held: Takings,
    /// When old takings were last archived.
    pub tidied_at: Option<Time>,
    pub evidence: TakingsEvidence,
    /// What the member's witnesses have last said that they have proof of.
    pub proven: i128,
    pub backfill: Backfill,
    /// What the backfill has brought since the doubt.
    pub backfilled: i128,
    pub shortfall: Shortfall,
    pub sweep: Option<Sweep>,
}

impl Drawer {
    /// `is_whole` if the member is known never to have been paid.
    pub fn new(now: Time, held: Takings, is_whole: bool) -> Self {
        Self {
            evidence: TakingsEvidence::new(now, &held, is_whole),
            held,
            tidied_at: None,
            proven: 0,
            backfill: Backfill::new(now),
            backfilled: 0,
            shortfall: Shortfall::default(),
            sweep: None,
        }
    }

    pub fn at_least(&self) -> i128 {
        self.held.at_least()
    }

    pub fn at_most(&self) -> Option<i128> {
        self.unseen().map(|unseen| self.held.total().sum + unseen)
    }

    pub fn forgotten(&self) -> i128 {
        self.held.forgotten()
    }

    /// What has come back only in a sum, as a taking does after some days.
    pub fn summed(&self) -> i128 {
        self.held.unlisted() - self.forgotten()
    }

    pub fn unseen(&self) -> Option<i128> {
        self.evidence.unseen(&self.held)
    }

    pub fn is_exact(&self) -> bool {
        self.evidence.is_exact(&self.held)
    }

    /// Whether a check would most likely add nothing before the backfill has ended. What the ward has listed is seldom new.
    pub fn awaits_backfill(&self) -> bool {
        self.backfill.is_running()
            && self.forgotten() > 0
            && self.evidence.is_exact_but_for(&self.held, self.backfilled)
    }
}
