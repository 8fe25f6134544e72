//! Adding the evidence up. Nothing goes in but certified payments and closed books.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::Time;
use harrow_charter::{Amount, Charter, MemberId, RelayId, WardId};
use harrow_ledger::audit::{bring_forward, carried, credit_rivals};
use harrow_ledger::papers::{ClosedBooks, Order, Record, Stamp};
use harrow_ledger::rules::Seq;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// The payments and balances are those of this moment. The findings also cover what was paid while the audit ran.
    pub as_of: Time,
    /// Until it is, the figures are only of what has come so far.
    pub is_finished: bool,
    /// It is finished, and five witnesses of each ward have shown all that they hold, and agree. Otherwise it neither
    /// clears the books, nor finds anything that a missing certificate would explain.
    pub is_complete: bool,
    /// The opening balances, and the payments that are known only by the wards' checkpoints.
    pub brought_forward: BTreeMap<MemberId, i128>,
    /// The rest, oldest first.
    pub payments: Vec<Entry>,
    pub balances: BTreeMap<MemberId, i128>,
    /// Whatever should never be, in plain words.
    pub findings: Vec<String>,
    pub witnesses: Vec<(WardId, RelayId, Verdict)>,
    /// An earlier release did not keep it.
    pub basis: Option<Basis>,
}

/// What the books need to know of an audit, beyond its sums.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// That of the charter whose opening balances and closures it has counted.
    pub edition: u32,
    /// The payments that are refunds, by payer and number, each with the number of its payee's payment that it gives back.
    pub refunds: BTreeMap<(MemberId, Seq), Seq>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entry {
    /// By its clerk's clock.
    pub at: Time,
    pub payer: MemberId,
    pub seq: Seq,
    pub payee: MemberId,
    pub amount: Amount,
}

impl Entry {
    pub fn post(&self, balances: &mut BTreeMap<MemberId, i128>) {
        *balances.entry(self.payer).or_default() -= i128::from(self.amount);
        *balances.entry(self.payee).or_default() += i128::from(self.amount);
    }

    fn take_back(&self, balances: &mut BTreeMap<MemberId, i128>) {
        Self { payer: self.payee, payee: self.payer, ..*self }.post(balances);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Waiting,
    /// It did not answer, or stopped before it had shown all that it holds.
    Silent,
    Agrees,
    /// It lacks some of what the others proved, as does any sound witness that has been off.
    Behind,
    /// It says that it has settled orders which the ward's seven could not prove between them. These are the counts.
    Disagrees {
        claims: u32,
        proven: u32,
    },
}

impl Audit {
    /// Without those whose admissions were withheld at the time, and have been taken back since.
    pub fn under(mut self, charter: &Charter) -> Self {
        self.balances.retain(|&member, balance| *balance != 0 || charter.is_member(member));
        self
    }

    /// Leaves the payments that are stamped in this span to the next audit, and the closures from its start on.
    pub(super) fn without(mut self, span: RangeInclusive<Time>, charter: &Charter) -> Self {
        let closures =
            charter.closures().filter(|&(date_s, _)| Time::from_secs(date_s.into()) >= *span.start());
        for (member, sum) in closures.flat_map(|(_, it)| it.postings()) {
            for sums in [&mut self.balances, &mut self.brought_forward] {
                *sums.entry(member).or_default() -= sum;
            }
        }
        let later = self.payments.extract_if(.., |it| span.contains(&it.at));
        later.for_each(|payment| payment.take_back(&mut self.balances));
        self
    }

    /// Whether it is complete, found nothing, and has no witness that disagrees.
    pub fn is_in_order(&self) -> bool {
        let disagrees = |(.., verdict): &(_, _, Verdict)| matches!(verdict, Verdict::Disagrees { .. });
        self.is_complete && self.findings.is_empty() && !self.witnesses.iter().any(disagrees)
    }
}

/// The closed books and the records must have been verified. Each record comes with whether all that it
/// rested on has been gathered. If not, it is counted, but held against nobody. `is_complete` says the same of the books.
pub fn reckon<'a>(
    charter: &Charter,
    is_complete: bool,
    had_left: &[MemberId],
    closed: &BTreeMap<WardId, ClosedBooks>,
    records: impl Iterator<Item = (&'a Record, bool)>,
) -> Audit {
    let name = |member| charter.member(member).name;
    let carried = |member| carried(closed.get(&charter.member(member).ward), member);
    let mut brought_forward = charter.opening_balances();
    let mut findings: Vec<_> =
        closed.values().filter_map(|books| bring_forward(books, &mut brought_forward)).collect();
    let mut accounts: BTreeMap<MemberId, BTreeMap<Seq, (Order, Stamp)>> = BTreeMap::new();
    let (mut rivals, mut bypassed) = (BTreeSet::new(), BTreeSet::new());
    let mut judged_until: BTreeMap<MemberId, Seq> = BTreeMap::new();
    for (record, is_judged) in records {
        if let Record::Bypass(bypass) = record {
            bypassed.insert(bypass.number());
        }
        let Record::Certificate(certificate) = record else { continue };
        for (_, &order) in certificate.certified() {
            if is_judged {
                let end = judged_until.entry(order.payer).or_default();
                *end = (order.seq + 1).max(*end);
            }
            let account = accounts.entry(order.payer).or_default();
            let (known, stamp) = account.entry(order.seq).or_insert((order, certificate.batch.stamp));
            if *known == order {
                // A reissued certificate bears the earliest stamp of its orders.
                *stamp = certificate.batch.stamp.max(*stamp);
            } else {
                rivals.insert(order);
                findings.push(format!(
                    "{}'s number {} has two different certificates",
                    name(order.payer),
                    order.seq
                ));
            }
        }
    }

    let entry = |&(order, stamp): &(Order, Stamp)| {
        let (payee, amount) = order.payment()?;
        Some(Entry { at: stamp.time(), payer: order.payer, seq: order.seq, payee, amount })
    };
    let mut payments: Vec<_> = accounts.values().flat_map(BTreeMap::values).filter_map(entry).collect();
    payments.sort();
    let orders = accounts.values().flat_map(BTreeMap::values);
    let refunds = orders.filter_map(|(it, _)| Some(((it.payer, it.seq), it.paid_for.refund_of()?))).collect();
    // A checkpoint also counts recent payments, which are listed and so are not brought forward.
    for payment in payments.iter().filter(|it| it.seq < carried(it.payer).next) {
        payment.take_back(&mut brought_forward);
    }
    brought_forward.retain(|_, sum| *sum != 0);
    let mut balances: BTreeMap<_, _> = charter.directory().map(|(member, _)| (member, 0)).collect();
    balances.extend(&brought_forward);
    payments.iter().for_each(|payment| payment.post(&mut balances));
    findings.extend(credit_rivals(&rivals, &mut balances));

    for (&member, account) in accounts.iter().filter(|_| is_complete) {
        let end = judged_until.get(&member).copied().unwrap_or(0);
        let is_missing = |seq: &Seq| !account.contains_key(seq) && !bypassed.contains(&(member, *seq));
        if let Some(missing) = (carried(member).next..end).find(is_missing) {
            findings.push(format!("no witness has shown {}'s number {missing}", name(member)));
        }
        let spent_since: i128 = account.range(end..).map(|(_, (order, _))| order.amount()).sum();
        let heeded = account
            .range(..end)
            .filter_map(|(_, (order, _))| order.heeded())
            .max()
            .max(carried(member).heeded);
        if balances.get(&member).unwrap_or(&0) + spent_since
            < -i128::from(charter.binding_limit(member, heeded))
        {
            // The member's own ward may have been shown it, and the desk gathers a certificate only from its payer's.
            let hedge =
                "unless another ward has paid them by a certificate that its witnesses have yet to get back";
            findings.push(format!("{} stands below their limit, {hedge}", name(member)));
        }
    }
    // An audit that began before they left may lack their last payments.
    let gone = balances.iter().filter(|&(member, &balance)| {
        is_complete && balance != 0 && had_left.contains(member) && charter.has_left(*member)
    });
    findings
        .extend(gone.map(|(&member, _)| format!("{} has left with a balance: let them stay", name(member))));
    Audit {
        as_of: Time::ZERO,
        is_finished: false,
        is_complete,
        brought_forward,
        payments,
        balances,
        findings,
        witnesses: Vec::new(),
        basis: Some(Basis { edition: charter.edition(), refunds }),
    }
}
