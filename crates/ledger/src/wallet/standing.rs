//! Standing orders, and the rule that pays no month twice.
//!
//! A standing order is a row on the payer's disk. Each month it yields one *instalment*: an ordinary request, whose id and
//! mark come from the order and the month, and not from the terms. So one disk keys a month in once, and another finds the
//! month's order, whatever date it was paid under.
//!
//! That is not enough. A lost disk may have paid the month so long ago that no witness can show the order. So the row also
//! has a *watermark*: a number of the account below which no month that is still to come was paid, unless by a false date.
//! An instalment goes unasked only if all that was spent since is accounted for, either as this disk's own payments or
//! as payments to someone else. Otherwise it is [held](super::Payer::hold). So is any request for which the device meets such
//! a payment later, which covers the numbers that it has yet to pass. `tests/model/standing.rs` checks both.
//!
//! An instalment also needs the member's [`Consent`], which no copy of the row inherits, and a date that two have given
//! ([`Today`]).

use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;

use harrow_base::disk::{Disk, Table};
use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, MemberId, Tenancy, Tenure};
use serde::{Deserialize, Serialize};

use super::Purchase;
use crate::papers::PaidFor;
use crate::rules::Seq;

/// By the payer and [`StandingOrder::id`].
pub const STANDING_ORDERS: Table<(MemberId, u64), StandingOrder> = Table::new(0x5c);

/// Counted in the valley's calendar, from any start.
pub type Month = u32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StandingTerms {
    pub payer: MemberId,
    pub payee: MemberId,
    /// It tells two orders to one payee apart.
    pub note: String,
    pub amount: Amount,
    /// Of the month. With none, the handset picks one.
    pub day: Option<u8>,
    pub last_month: Option<Month>,
    /// The date by radio at which they were set.
    pub set_on: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StandingOrder {
    pub terms: StandingTerms,
    /// The first that this disk has not keyed in.
    next_month: Month,
    watermark: Watermark,
    consent: Consent,
    /// Terms that begin in a later month leave those before it at their own sums. Each is paid before its month, in order.
    earlier_sums: Vec<(Month, Amount)>,
}

/// When the member last said that they want an order. It holds only until the account is next taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Consent {
    Lacking,
    In(Tenure),
    /// In the tenure for which the run that began at this reading was taking over. No other run can tell which that was.
    InTakeoverOf(Time),
}

impl Consent {
    /// That of a member who speaks now, in a run that began at `started_at`.
    pub fn now(tenancy: Tenancy, started_at: Time) -> Self {
        match tenancy {
            Tenancy::Holds(tenure) => Self::In(tenure),
            Tenancy::TakingOver => Self::InTakeoverOf(started_at),
            Tenancy::StoodDown => Self::Lacking,
        }
    }
}

/// For rows that come from a backup, a repair or a copy. The member may have stopped any of them since.
pub fn pause_all(disk: &mut Disk) {
    for (key, order) in Vec::from_iter(STANDING_ORDERS.rows(disk).flatten()) {
        STANDING_ORDERS.insert(disk, &key, &StandingOrder { consent: Consent::Lacking, ..order });
    }
}

/// A number of the account, and all that was paid at those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermark {
    pub next: Seq,
    pub spent: i128,
}

/// A payment that a device can show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Spent {
    pub seq: Seq,
    pub payee: MemberId,
    pub amount: Amount,
    /// It stands for a request on this disk.
    pub is_own: bool,
}

/// What a device knows of its account.
pub struct Spending {
    pub head: Watermark,
    pub listed: Vec<Spent>,
}

/// What one clock says of an order. Alone it makes nothing due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub month: Month,
    /// Whether the order's hour in this month has come.
    pub is_due: bool,
}

/// A reading that something else bears out. Relays take their date from each other, so all of them are one word.
#[derive(Clone, Copy, Debug)]
pub struct Today(Reading);

impl Today {
    pub fn reading(self) -> Reading {
        self.0
    }

    /// The second reading is that of the handset's own clock, or of a date that the member has given.
    pub fn agreed(by_relays: Reading, second: Reading) -> Option<Self> {
        (by_relays == second).then_some(Self(by_relays))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instalment {
    pub month: Month,
    pub request: RequestId,
    pub purchase: Purchase,
    /// It may have been paid already, so only the member can let it go.
    pub is_doubtful: bool,
}

/// An id that every disk gives to the same thing. Orders on the ledger rest on it, so it must never change. It is below 2^53.
pub fn derived_id(fields: &impl Serialize) -> u64 {
    let bytes = postcard::to_allocvec(fields).expect("the fields are plain data");
    let hash = blake3::derive_key("harrow 2027 derived id", &bytes);
    u64::from_le_bytes(*hash.first_chunk().expect("there are 32 bytes")) >> 11
}

impl StandingTerms {
    pub fn id(&self) -> u64 {
        let words = Vec::from_iter(self.note.split_whitespace().map(str::to_lowercase));
        derived_id(&("standing order", self.payer, self.payee, words))
    }

    /// It leaves out the sum, so that a month stays paid when that is changed.
    pub fn request(&self, month: Month) -> RequestId {
        RequestId(derived_id(&(self.id(), month)))
    }
}

impl StandingOrder {
    /// Any earlier disk may have had an order like it, so its watermark is the account's first number.
    pub fn new(terms: StandingTerms, first_month: Month, consent: Consent) -> Self {
        Self {
            terms,
            next_month: first_month,
            watermark: Watermark::default(),
            consent,
            earlier_sums: Vec::new(),
        }
    }

    /// The member has given its terms afresh. Unless they name a first month, these replace the latest terms, and begin when those did.
    pub fn renewed(self, terms: StandingTerms, first_month: Option<Month>, consent: Consent) -> Self {
        assert_eq!(terms.id(), self.terms.id());
        let Some(first_month) = first_month else { return Self { terms, consent, ..self } };
        // The watermark says nothing of the months before `next_month`.
        if first_month < self.next_month {
            return Self::new(terms, first_month, consent);
        }
        // The member has not said that they still want the old terms.
        if self.consent == Consent::Lacking {
            return Self { terms, consent, next_month: first_month, earlier_sums: Vec::new(), ..self };
        }
        let mut earlier_sums = self.earlier_sums.clone();
        earlier_sums.retain(|&(before, _)| before < first_month);
        // No month is paid that the old terms had left out, so if they end before that, the new ones wait alone.
        let old_end = self.terms.last_month.map_or(first_month, |last| first_month.min(last + 1));
        earlier_sums.push((old_end, self.sum_of(old_end.saturating_sub(1))));
        earlier_sums.push((first_month, Amount::ZERO));
        earlier_sums.dedup_by_key(|it| it.0);
        earlier_sums.retain(|&(before, _)| before > self.next_month);
        Self { terms, consent, earlier_sums, ..self }
    }

    /// The member still wants it as it is.
    pub fn kept(self, consent: Consent) -> Self {
        Self { consent, ..self }
    }

    pub fn pays_as(&self, other: &Self) -> bool {
        let plan = |it: &Self| {
            (it.terms.amount, it.terms.day, it.terms.last_month, it.next_month, it.earlier_sums.clone())
        };
        plan(self) == plan(other)
    }

    /// Nothing, for a month between the end of its old terms and the start of its new ones.
    pub fn sum_of(&self, month: Month) -> Amount {
        self.earlier_sums.iter().find(|it| month < it.0).map_or(self.terms.amount, |it| it.1)
    }

    /// `None` once it has run its course.
    pub fn next_month(&self) -> Option<Month> {
        let unpaid = self.earlier_sums.iter().filter(|it| it.1 == Amount::ZERO && self.next_month < it.0);
        let next = unpaid.map(|it| it.0).find(|_| self.sum_of(self.next_month) == Amount::ZERO);
        Some(next.unwrap_or(self.next_month))
            .filter(|&next| self.terms.last_month.is_none_or(|last| next <= last))
    }

    /// Brings the consent up to date, in a run that began at `started_at`.
    pub fn review(&mut self, tenancy: Tenancy, started_at: Time) {
        if let Consent::InTakeoverOf(run) = self.consent {
            self.consent = if run == started_at { Consent::now(tenancy, run) } else { Consent::Lacking };
        }
    }

    /// The account has been restored, or used on another handset, and the member may have stopped the order there.
    pub fn is_paused(&self, tenancy: Tenancy, started_at: Time) -> bool {
        let mut order = self.clone();
        order.review(tenancy, started_at);
        let is_wanted =
            order.consent != Consent::Lacking && order.consent == Consent::now(tenancy, started_at);
        self.next_month().is_some() && !is_wanted
    }

    /// The months that would be due if this reading were true.
    pub fn months_due(&self, reading: Reading) -> Range<Month> {
        let end = reading.month + Month::from(reading.is_due);
        self.next_month..self.terms.last_month.map_or(end, |last| end.min(last + 1))
    }

    /// The instalments that are now due. They must be keyed in, and the order saved, in one transaction.
    pub fn fall_due(
        &mut self,
        Today(today): Today,
        tenure: Tenure,
        spending: impl FnOnce() -> Spending,
    ) -> Vec<Instalment> {
        let months = self.months_due(today);
        if self.consent != Consent::In(tenure) || months.is_empty() {
            return Vec::new();
        }
        let spending = spending();
        let may_be_paid = !self.is_accounted_for(&spending);
        self.next_month = months.end;
        // Any disk may have paid a month that has begun, whatever its day.
        if self.next_month > today.month {
            self.watermark = spending.head;
        }
        let StandingTerms { payer, payee, ref note, .. } = self.terms;
        let instalment = |month| Instalment {
            month,
            request: self.terms.request(month),
            purchase: Purchase {
                payer,
                payee,
                amount: self.sum_of(month),
                note: note.clone(),
                paid_for: PaidFor::Anything,
            },
            // A month that was missed may well have been settled by hand.
            is_doubtful: may_be_paid || month < today.month,
        };
        months.map(instalment).filter(|it| it.purchase.amount != Amount::ZERO).collect()
    }

    fn is_accounted_for(&self, Spending { head, listed }: &Spending) -> bool {
        let since = listed.iter().filter(|it| it.seq >= self.watermark.next);
        let harmless = since.filter(|it| it.is_own || it.payee != self.terms.payee);
        harmless.map(|it| i128::from(it.amount)).sum::<i128>() == head.spent - self.watermark.spent
    }
}
