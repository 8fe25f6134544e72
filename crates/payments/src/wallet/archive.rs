//! A busy stall's old takings, kept only as a sum for each payer, so that its handset does not grow for ever.
//!
//! A taking is dropped only below a later order of the same payer's that says all before it were receipted.
//! So a certificate that turns up for a lower number has been counted already: here, or else by a statement,
//! if this handset has forgotten it. That is only the payer's word, so the till then fetches a statement, which counts
//! it in any case. The money is spent by a statement too.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::Table;
use harrow_base::{Duration, Time};
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::drawer::{Drawer, Held, TAKINGS};
use super::links::Links;
use crate::papers::{Certificate, DAY, Wire};
use crate::rules::Seq;
use crate::turn::Turn;

/// By payee and payer.
pub const ARCHIVES: Table<(MemberId, MemberId), Archived> = Table::new(0x25);

/// A stallholder who exports their statement once a month misses no line. At 2,000 takings a week this is 1.7 MB.
const KEPT_FOR: Duration = DAY.saturating_mul(40);
/// A drawer keeps this many however old they are, so that those who are seldom paid lose none.
const KEPT_MIN: usize = 200;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Archived {
    before: Seq,
    sum: i128,
}

impl Archived {
    pub fn covers(&self, seq: Seq) -> bool {
        seq < self.before
    }
}

/// At most one entry for each member of the ward.
#[derive(Default)]
pub struct Archive {
    payers: BTreeMap<MemberId, Archived>,
    tidied_at: Option<Time>,
}

/// Some takings are old enough, but must stay until a later statement has come.
#[derive(PartialEq, Eq)]
pub struct WantsStatement;

impl Archive {
    pub fn insert(&mut self, payer: MemberId, archived: Archived) {
        self.payers.insert(payer, archived);
    }

    pub fn sum(&self) -> i128 {
        self.payers.values().map(|archived| archived.sum).sum()
    }

    pub fn covers(&self, payer: MemberId, seq: Seq) -> bool {
        self.payers.get(&payer).is_some_and(|archived| archived.covers(seq))
    }
}

impl Drawer {
    /// Does nothing more than once a day.
    pub fn archive_old(
        &mut self,
        turn: &mut Turn,
        member: MemberId,
        links: &mut Links,
    ) -> Result<(), WantsStatement> {
        let spare = self.held.len().saturating_sub(KEPT_MIN);
        if spare == 0 || self.archive.tidied_at.is_some_and(|at| turn.now.since(at) < DAY) {
            return Ok(());
        }
        self.archive.tidied_at = Some(turn.now);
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
        old.into_iter().for_each(|(payer, seq)| self.archive_one(turn, member, links, payer, seq));
        verdict
    }

    fn archive_one(
        &mut self,
        turn: &mut Turn,
        member: MemberId,
        links: &mut Links,
        payer: MemberId,
        seq: Seq,
    ) {
        let mut later = self.held.range((payer, seq)..=(payer, Seq::MAX)).skip(1);
        let Some((&(_, before), _)) = later.find(|(_, held)| says_all_receipted(held, turn.charter)) else {
            return;
        };
        let Some(held) = self.held.remove(&(payer, seq)) else { return };
        let archived = self.archive.payers.entry(payer).or_default();
        *archived = Archived {
            before: archived.before.max(before),
            sum: archived.sum + i128::from(held.taking.amount),
        };
        TAKINGS.remove(turn.writes(), &(member, payer, seq));
        links.remove(turn.writes(), payer, seq);
        ARCHIVES.put(turn.writes(), &(member, payer), archived);
    }
}

fn says_all_receipted(Held { taking, .. }: &Held, charter: &Charter) -> bool {
    Certificate::from_bytes(&taking.certificate, charter)
        .is_ok_and(|it| it.order_of(taking.payer, taking.seq).is_some_and(|(_, order)| order.all_receipted))
}
