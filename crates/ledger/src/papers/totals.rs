//! What a ward's payments come to, below a *cut*: the number from which each account is still open.
//!
//! An order is counted by the totals if its number is below the cut, and by its certificate if not. So however late a
//! certificate turns up, and whatever its stamp says, no payment is counted twice or left out.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_charter::{Amount, Charter, MemberId, WardId};

use super::{Cut, Height, HistoryHash, Order, Record, SignedHistory, Stamp, Total};
use crate::rules::{Round, Seq};

/// One account, as far as its numbers are settled or bypassed without a gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub next: Seq,
    /// With what is held back at bypassed numbers.
    pub spent: i128,
    /// The last number whose order said that all before it were receipted.
    pub unreceipted_from: Seq,
    /// Whether the member's own handset has yet to sign an order after a guest's.
    pub guest_was_last: bool,
    /// The latest amendment that the account has heeded, and its limit.
    pub heeded: Option<(u32, Amount)>,
}

impl AccountState {
    /// Goes on past the order that settles its next number.
    pub fn count(&mut self, order: &Order) {
        *self = Self {
            next: order.seq + 1,
            spent: self.spent + order.amount(),
            unreceipted_from: if order.all_receipted { order.seq } else { self.unreceipted_from },
            guest_was_last: order.is_from_guest(),
            heeded: self.heeded.max(order.heeded()),
        };
    }
}

/// What is left of a certified claim in the totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claimed {
    pub round: Round,
    pub is_guests: bool,
}

impl Claimed {
    pub fn by(claim: &Order) -> Self {
        Self { round: claim.round, is_guests: claim.is_from_guest() }
    }
}

/// All that a witness needs of the records below the cut, in order to vote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub accounts: BTreeMap<MemberId, AccountState>,
    /// The latest at each account's next number.
    pub claims: BTreeMap<MemberId, Claimed>,
    /// The other side of the same payments, by payee.
    pub paid: BTreeMap<MemberId, Total>,
    /// No rule of voting reads these. They let a wiped witness check the history that it copies.
    pub histories: BTreeMap<MemberId, SignedHistory>,
    /// Only in an earlier release's totals: a floor under the members' takings from each other ward.
    pub proven: BTreeMap<(MemberId, WardId), i128>,
}

impl Totals {
    pub fn account(&self, member: MemberId) -> AccountState {
        self.accounts.get(&member).copied().unwrap_or_default()
    }

    /// Whether the charter lists everyone whom they name.
    pub fn are_listed(&self, charter: &Charter) -> bool {
        let named = self.accounts.keys().chain(self.claims.keys()).chain(self.paid.keys());
        named.chain(self.proven.keys().map(|(member, _)| member)).all(|&member| charter.lists(member))
    }

    pub fn cut(&self) -> Cut {
        Cut(self.accounts.iter().map(|(&payer, it)| (payer, it.next)).collect())
    }

    pub fn claim(&self, payer: MemberId, seq: Seq) -> Option<Claimed> {
        self.claims.get(&payer).copied().filter(|_| seq == self.account(payer).next)
    }

    /// An account's next number, and the direct round there. It only grows.
    pub fn head(&self, payer: MemberId) -> (Seq, Round) {
        (self.account(payer).next, self.claims.get(&payer).map_or(0, |it| it.round))
    }

    pub fn counts(&self, entry: &Order) -> bool {
        let (next, round) = self.head(entry.payer);
        entry.seq < next || entry.is_claim() && entry.seq == next && entry.round <= round
    }

    /// Whether they count all that one of the ward's own records proves.
    pub fn cover(&self, record: &Record) -> bool {
        match record {
            Record::Certificate(it) => it.backed().all(|(_, entry)| self.counts(entry)),
            Record::Bypass(it) => it.0.seq < self.account(it.0.payer).next,
            Record::Voucher(_) | Record::Totals(_) => false,
        }
    }

    /// The same, for a record from before the [horizon](Stamp::horizon).
    pub fn supplant(&self, record: &Record, horizon: Stamp) -> bool {
        !matches!(record, Record::Certificate(it) if it.batch.stamp >= horizon) && self.cover(record)
    }

    /// Whether they count every order and claim that `earlier` ones do.
    pub fn follow(&self, earlier: &Self) -> bool {
        earlier.accounts.keys().all(|&member| earlier.head(member) <= self.head(member))
    }

    /// Of two totals of which one follows the other, that one is the higher, or they are the same.
    pub fn height(&self) -> Height {
        Height::Count {
            numbers: self.accounts.values().map(|it| u64::from(it.next)).sum(),
            rounds: self.claims.values().map(|it| u64::from(it.round)).sum(),
        }
    }

    /// These totals and some verified records of the same ward. An account's cut stops at a gap, and at a bypassed
    /// number that may yet turn out to have a certificate, since the totals would have no place for that.
    pub fn after(&self, records: &[&Record]) -> Self {
        let (mut orders, mut claims, mut unused) = (BTreeMap::new(), Vec::<&Order>::new(), BTreeSet::new());
        for record in records {
            match record {
                Record::Certificate(it) => {
                    orders.extend(it.certified().map(|(_, order)| ((order.payer, order.seq), order)));
                    claims.extend(it.backed().map(|(_, entry)| entry).filter(|entry| entry.is_claim()));
                }
                Record::Bypass(it) if it.undecided().is_empty() => _ = unused.insert(it.number()),
                _ => {}
            }
        }
        let mut totals = Self { proven: BTreeMap::new(), ..self.clone() };
        for number @ &(payer, seq) in BTreeSet::from_iter(orders.keys().chain(&unused)) {
            if seq == totals.account(payer).next {
                let (account, order) = (totals.accounts.entry(payer).or_default(), orders.get(number));
                let history = totals
                    .histories
                    .entry(payer)
                    .or_insert(SignedHistory { since: seq, hash: HistoryHash::default() });
                history.hash = history.hash.then(account.spent, order.copied());
                account.next += 1;
                order.inspect(|order| account.count(order));
                totals.claims.remove(&payer);
                if let Some((payee, total)) = order.and_then(|it| it.credit()) {
                    *totals.paid.entry(payee).or_default() += total;
                }
            }
        }
        for claim in claims {
            if claim.seq == totals.account(claim.payer).next && !totals.counts(claim) {
                totals.accounts.entry(claim.payer).or_default();
                totals.claims.insert(claim.payer, Claimed::by(claim));
            }
        }
        totals
    }
}
