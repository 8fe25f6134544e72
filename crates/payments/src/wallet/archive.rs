//! Which of a busy stall's takings are old enough to be archived. The ledger says which may be.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_ledger::wallet::Held;

use super::drawer::Drawer;
use super::links::Links;
use crate::papers::DAY;
use crate::turn::Turn;

/// A stallholder who exports their statement once a month misses no line. At 2,000 takings a week this is 1.7 MB.
const KEPT_FOR: Duration = DAY.saturating_mul(40);
/// A drawer keeps this many however old they are, so that those who are seldom paid lose none.
const KEPT_MIN: usize = 200;

/// Some takings are old enough, but must stay until a later statement has come.
#[derive(PartialEq, Eq)]
pub struct WantsStatement;

impl Drawer {
    /// Does nothing more than once a day.
    pub fn archive_old(&mut self, turn: &mut Turn, links: &mut Links) -> Result<(), WantsStatement> {
        let spare = self.held.len().saturating_sub(KEPT_MIN);
        if spare == 0 || self.tidied_at.is_some_and(|at| turn.now.since(at) < DAY) {
            return Ok(());
        }
        self.tidied_at = Some(turn.now);
        // Either clock may have leapt ahead, so a taking is old only if both say so.
        let age =
            |held: &Held| turn.now.since(held.taking.received_at).min(turn.date().since(held.received_on));
        let of_sales = links.of_sales();
        let old =
            self.held.iter().filter(|(payment, held)| age(held) > KEPT_FOR && !of_sales.contains(payment));
        let mut old: Vec<_> = old.map(|(_, held)| held).collect();
        old.sort_by_key(|held| held.arrived);
        old.truncate(spare);

        // The archive is taken to be counted in the statement, so anything later would be set against
        // the takings that only the statement knows of.
        let statement = self.statement.as_ref().filter(|&statement| self.forgotten(Some(statement)) > 0);
        let (counted, later): (Vec<_>, Vec<_>) =
            old.into_iter().partition(|held| statement.is_none_or(|it| held.stamp <= it.figures.until));
        let verdict = if later.is_empty() { Ok(()) } else { Err(WantsStatement) };
        let old: Vec<_> = counted.into_iter().map(|held| (held.taking.payer, held.taking.seq)).collect();
        for (payer, seq) in old {
            if self.held.archive(&mut turn.context(), payer, seq) {
                links.remove(turn.writes(), payer, seq);
            }
        }
        verdict
    }
}
