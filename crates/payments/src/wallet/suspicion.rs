//! Which of the takings that reach a till may have been refunded by payments that it has no record of.
//!
//! A refund is certified after its taking. So once the till has found such a payment it asks for a statement, and a
//! taking is *new* if that statement cannot have counted it. No other is refunded.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use crate::papers::{Stamp, Statement};

const SUSPICIONS: Table<MemberId, Suspicion> = Table::new(0x27);

/// What a statement said of the takings that were final by then.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Horizon {
    /// The most that the till did not hold.
    unseen: i128,
    /// The most that the witnesses held no certificate for. Its payer can have it certified again, under a new stamp.
    open: i128,
    /// No stamp was later. That is so whatever the clerks' clocks said.
    until: Stamp,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Suspicion {
    /// Some of the payments were passed over unseen.
    is_of_anyone: bool,
    /// Whom the others went to.
    payees: BTreeSet<MemberId>,
    /// Of statements that were asked for after the last payment to their ward was found.
    horizons: BTreeMap<WardId, Horizon>,
    /// The challenges of statements that had been asked for already.
    #[serde(skip)]
    too_early: BTreeSet<u32>,
}

impl Suspicion {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(SUSPICIONS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default())
    }

    pub fn of_anyone() -> Self {
        Self { is_of_anyone: true, ..Self::default() }
    }

    pub fn save(&self, member: MemberId, writes: &mut Writes) {
        SUSPICIONS.put(writes, &member, self);
    }

    /// `payee` is `None` if it is not known. `asked` are the challenges of the statements that are on their way.
    pub fn add(&mut self, payee: Option<MemberId>, asked: BTreeSet<u32>, charter: &Charter) {
        self.is_of_anyone |= payee.is_none();
        self.payees.extend(payee);
        self.horizons.retain(|&ward, _| payee.is_some_and(|payee| charter.member(payee).ward != ward));
        self.too_early = asked;
    }

    pub fn wants_statement(&self, ward: WardId, charter: &Charter) -> bool {
        let is_of_ward =
            |payee: &MemberId| charter.members.get(payee.index()).is_some_and(|it| it.ward == ward);
        !self.horizons.contains_key(&ward) && (self.is_of_anyone || self.payees.iter().any(is_of_ward))
    }

    /// `held` is what the till held when it first asked. Says whether the statement was of use.
    pub fn hear_statement(&mut self, statement: &Statement, held: i128, charter: &Charter) -> bool {
        let Statement { ward, challenge, figures, .. } = *statement;
        let is_vague = self.horizons.get(&ward).is_some_and(|it| it.unseen.min(it.open) > 0);
        let is_of_use =
            (is_vague || self.wants_statement(ward, charter)) && !self.too_early.contains(&challenge);
        if is_of_use {
            let (unseen, open) = (figures.most - held, figures.most - figures.least);
            self.horizons.insert(ward, Horizon { unseen, open, until: figures.until });
        }
        is_of_use
    }

    pub fn may_have_paid(&self, payee: MemberId) -> bool {
        self.is_of_anyone || self.payees.contains(&payee)
    }

    /// Of a taking that the till does not hold yet.
    pub fn falls_on(&self, payer: MemberId, ward: WardId, amount: Amount, stamp: Stamp) -> bool {
        let amount = i128::from(amount);
        let is_new = |it: &Horizon| amount > it.unseen || stamp > it.until && amount > it.open;
        self.may_have_paid(payer) && !self.horizons.get(&ward).is_some_and(is_new)
    }
}
