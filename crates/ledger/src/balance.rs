//! Whether a balance is *checked*. [`checked_at`] is the only place that says so, and it goes by the evidence alone, in
//! whatever order that came.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Start, Time};
use harrow_charter::{MemberId, Tenancy};

use crate::Context;
use crate::continuity::{RunTable, run_table};
use crate::wallet::{Doubt, Finding, Payer, Takings, Views};

/// The accounts of which the disk is known to have forgotten nothing.
const WHOLE: Table<MemberId, Whole> = run_table(RunTable::WholeAccounts);

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Whole {
    /// The handset has only just been set up.
    Unused,
    /// It has run, and may have been lost and replaced since.
    Used,
}

/// Whether an earlier run knew that, and this one follows on from it. Others may have used the account meanwhile, so the
/// balance is still unchecked.
pub fn still_whole(member: MemberId, disk: &Disk, start: Start) -> Result<Option<Whole>, Damaged> {
    Ok(WHOLE.load::<BTreeMap<_, _>>(disk)?.remove(&member).filter(|_| start == Start::Resume))
}

pub fn note_whole(member: MemberId, whole: Option<Whole>, writes: &mut Writes) {
    match whole {
        Some(whole) => WHOLE.put(writes, &member, &whole),
        None => WHOLE.remove(writes, &member),
    }
}

/// The moment up to which the balance has every final payment, in or out, and each once. `None` if that is unknown.
/// `wards` has every ward's payments to the member.
pub fn checked_at<'a>(
    payer: &Payer,
    account: &AccountEvidence,
    wards: impl Iterator<Item = (&'a Takings, &'a TakingsEvidence)>,
) -> Option<Time> {
    // Until the takeover is certified, nothing stops the handset that was replaced from paying what it had pending.
    let holds = matches!(payer.tenancy(), Tenancy::Holds(_));
    let current_at = account.current_at(payer).filter(|_| holds && !payer.doubts_disk());
    wards.map(|(takings, evidence)| evidence.exact_at(takings)).chain([current_at]).min()?
}

/// What a device knows of whether it lacks an order of its own account.
#[derive(Default)]
pub struct AccountEvidence {
    /// Orders up to this moment may have been forgotten, or made by another device.
    doubted_at: Option<Time>,
    confirmed_at: Option<Time>,
}

impl AccountEvidence {
    pub fn doubt(&mut self, now: Time) {
        (self.doubted_at, self.confirmed_at) = (Some(now), None);
    }

    /// An order or a claim is certified that this device signed at this moment, and that no other can have.
    pub fn note_own_order(&mut self, signed_at: Time) {
        self.confirmed_at = self.confirmed_at.max(Some(signed_at));
    }

    /// Even an order at the number that this device has signed at may be a forgotten payment.
    pub fn hear(&mut self, views: &Views, payer: &Payer) {
        self.confirmed_at = self.confirmed_at.max(views.unused_at(payer.account().next));
    }

    /// No other device had got further with the account at this moment, which is since the doubt.
    pub fn current_at(&self, payer: &Payer) -> Option<Time> {
        let is_known = !payer.is_blank() && !payer.is_retired() && self.confirmed_at >= self.doubted_at;
        is_known.then(|| self.confirmed_at.unwrap_or_default())
    }
}

/// What checks have shown of one ward's payments to the member. Each call takes the [`Takings`] of that ward.
pub struct TakingsEvidence {
    doubt: Doubt,
    /// The most that the till can lack of what was paid before that doubt. `None` until a check has shown it.
    ceiling: Option<i128>,
    /// The witnesses know of all that it held then.
    is_accounted_for: bool,
    /// They have since told of a payment that it lacks, or have not been heard for too long.
    is_disputed: bool,
    complete_at: Option<Time>,
    /// The ceiling is an earlier run's, and says nothing of what was paid while the device was off.
    is_resumed: bool,
}

impl TakingsEvidence {
    /// `is_whole` if the member is known never to have been paid.
    pub fn new(now: Time, takings: &Takings, is_whole: bool) -> Self {
        Self {
            doubt: Doubt { at: now, held: takings.total().sum },
            ceiling: is_whole.then_some(0),
            is_accounted_for: is_whole,
            is_disputed: false,
            complete_at: is_whole.then_some(now),
            is_resumed: false,
        }
    }

    /// For a disk that [is still whole](still_whole).
    pub fn resumed(now: Time, takings: &Takings) -> Self {
        Self { complete_at: None, is_resumed: true, ..Self::new(now, takings, true) }
    }

    /// Whether it has yet to see totals from after its start, which an exact sum otherwise shows that it has.
    pub fn awaits_totals(&self) -> bool {
        self.is_resumed && self.complete_at < Some(self.doubt.at)
    }

    /// Payments up to now may have gone to another device.
    pub fn doubt(&mut self, now: Time, takings: &Takings) {
        *self = Self { complete_at: self.complete_at, ..Self::new(now, takings, false) };
    }

    /// Until the views are next judged.
    pub fn dispute(&mut self) {
        self.is_disputed = true;
    }

    pub fn judge(&mut self, cx: &mut Context, takings: &mut Takings, views: &Views) -> Finding {
        if let Some(difference) = views.digest_difference(takings, self.doubt, cx.charter) {
            takings.set_digest(cx.writes, difference);
        }
        let mut finding = views.judge(takings, self.doubt, cx.charter);
        takings.raise_floor(cx.writes, &finding);
        finding.is_short &= finding.complete_at.is_none() || takings.forgotten() > 0;
        self.ceiling = self.ceiling.into_iter().chain(finding.unseen).min();
        self.complete_at = self.complete_at.max(finding.complete_at);
        self.is_accounted_for |= finding.is_accounted_for;
        self.is_disputed = finding.is_short && self.unseen(takings) == Some(0);
        finding
    }

    /// The till holds every payment that was final at this moment.
    pub fn complete_at(&self) -> Option<Time> {
        self.complete_at
    }

    /// The most that the ward has paid and the till does not hold, if that is known.
    pub fn unseen(&self, takings: &Takings) -> Option<i128> {
        self.ceiling.map(|ceiling| ceiling.max(takings.forgotten()))
    }

    /// Whether the sum is known, though not every payment in it may be. One that comes while the floor stands for forgotten
    /// ones may be among those or beyond them, and so may one that came before a later check raised the floor.
    pub fn is_exact(&self, takings: &Takings) -> bool {
        self.is_exact_but_for(takings, 0)
            && (takings.forgotten() == 0 || takings.total().sum == self.doubt.held)
    }

    /// The same, if so much of what has come since the doubt was among the forgotten ones.
    pub fn is_exact_but_for(&self, takings: &Takings, in_floor: i128) -> bool {
        let is_met = |ceiling: i128| match takings.forgotten() {
            0 => ceiling == 0,
            forgotten => ceiling - in_floor <= forgotten,
        };
        self.is_accounted_for && self.ceiling.is_some_and(is_met)
    }

    /// The sum has every payment that was final at this moment, which is since the doubt.
    pub fn exact_at(&self, takings: &Takings) -> Option<Time> {
        self.complete_at
            .max(Some(self.doubt.at))
            .filter(|_| self.is_exact(takings) && !self.is_disputed && !self.awaits_totals())
    }
}
