//! Which of a busy stall's takings are old enough to be archived.

use alloc::vec::Vec;

use harrow_base::{Duration, Readings};
use harrow_ledger::wallet::Held;

use super::drawer::Drawer;
use super::links::Links;
use crate::papers::DAY;
use crate::turn::Turn;

/// A stallholder who exports their statement once a month misses no line. At 2,000 takings a week this is 1.7 MB.
const KEPT_FOR: Duration = DAY.saturating_mul(40);
/// A drawer keeps this many however old they are, so that those who are seldom paid lose none.
const KEPT_MIN: usize = 200;

/// Some takings are old enough, but must stay until a check has shown that no earlier one is missing.
#[derive(PartialEq, Eq)]
pub struct NeedsCheck;

impl Drawer {
    /// The member's witnesses add a new taking to archived ones only on the paying ward's word, and that may be down by then.
    pub fn have_base_signed(&mut self, turn: &Turn) {
        if self.held.is_base_unsigned() && self.held.ward() != turn.charter.member(self.held.payee()).ward {
            self.backfill.fetch_signed_base();
        }
    }

    /// Does nothing more than once a day.
    pub fn archive_old(&mut self, turn: &mut Turn, links: &mut Links) -> Result<(), NeedsCheck> {
        let spare = self.held.len().saturating_sub(KEPT_MIN);
        if spare == 0 || self.tidied_at.is_some_and(|at| turn.now.since(at) < DAY) {
            return Ok(());
        }
        // Either clock may have leapt ahead, so a taking is old only if both say so.
        let now = Readings { by_clock: turn.now, by_relays: turn.date() };
        let age = |held: &Held| {
            now.since(Readings { by_clock: held.taking.received_at, by_relays: held.received_on })
        };
        let mut old = Vec::from_iter(self.held.values().filter(|held| age(held) > KEPT_FOR));
        let is_of_sale = links.of_sales(turn.charter);
        old.retain(move |held| !is_of_sale(held));
        self.held.keep_archivable(&mut old, turn.charter);
        old.sort_by_key(|held| held.arrived);
        old.truncate(spare);

        let newest = old.iter().map(|held| age(held)).min();
        let old: Vec<_> = old.into_iter().map(|held| (held.taking.payer, held.taking.seq)).collect();
        let complete_at = self.evidence.complete_at().filter(|_| self.forgotten() == 0);
        if newest.is_some_and(|age| complete_at.is_none_or(|at| turn.now.since(at) >= age)) {
            return Err(NeedsCheck);
        }
        self.tidied_at = Some(turn.now);
        self.held.archive(turn.writes(), &old);
        old.into_iter().for_each(|(payer, seq)| links.remove(turn.writes(), payer, seq));
        self.have_base_signed(turn);
        Ok(())
    }
}
