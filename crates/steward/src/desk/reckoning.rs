//! Adding the evidence up. Nothing goes in but certified payments and closed books.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Amount, Charter, MemberId, QUORUM, RelayId, WardId};
use harrow_ledger::audit::{bring_forward, carried, credit_rivals};
use harrow_ledger::papers::{Certificate, ClosedBooks, Order, Stamp};
use harrow_ledger::rules::Seq;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    /// The witnesses' books are compared as they stood then. A few later payments may be counted too.
    pub as_of: Time,
    /// Until it is, the figures are only of what has come so far.
    pub is_finished: bool,
    /// What the payments come to that the wards have closed their books on.
    pub brought_forward: BTreeMap<MemberId, i128>,
    /// The rest, oldest first.
    pub payments: Vec<Entry>,
    pub balances: BTreeMap<MemberId, i128>,
    /// Whatever should never be, in plain words.
    pub findings: Vec<String>,
    pub witnesses: Vec<(WardId, RelayId, Verdict)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// By its clerk's clock.
    pub at: Time,
    pub payer: MemberId,
    pub seq: Seq,
    pub payee: MemberId,
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Waiting,
    Silent,
    Agrees,
    /// It has not settled the same orders as the ward's seven could prove between them. These are the counts.
    Disagrees {
        claims: u32,
        proven: u32,
    },
}

impl Audit {
    /// Whether it is finished, found nothing, and has five witnesses of each ward that agree and none that do not.
    pub fn is_in_order(&self) -> bool {
        let agreeing =
            |ward| self.witnesses.iter().filter(|it| (it.0, it.2) == (ward, Verdict::Agrees)).count();
        let is_sound = |&(ward, _, verdict): &(WardId, RelayId, Verdict)| {
            !matches!(verdict, Verdict::Disagrees { .. }) && agreeing(ward) >= QUORUM
        };
        self.is_finished && self.findings.is_empty() && self.witnesses.iter().all(is_sound)
    }
}

/// The closed books and the certificates must have been verified.
pub fn reckon<'a>(
    charter: &Charter,
    moment: Stamp,
    had_left: &[MemberId],
    closed: &BTreeMap<WardId, ClosedBooks>,
    certificates: impl Iterator<Item = &'a Certificate>,
) -> Audit {
    let name = |member| &charter.member(member).name;
    let carried = |member| carried(closed.get(&charter.member(member).ward), member);
    let mut brought_forward = BTreeMap::new();
    let mut findings: Vec<_> =
        closed.values().filter_map(|books| bring_forward(books, &mut brought_forward)).collect();
    let mut accounts: BTreeMap<MemberId, BTreeMap<Seq, (Order, Stamp)>> = BTreeMap::new();
    let mut rivals = BTreeSet::new();
    for certificate in certificates {
        for (_, &order) in certificate.certified().filter(|(_, it)| it.seq >= carried(it.payer).open_from) {
            let account = accounts.entry(order.payer).or_default();
            if account.entry(order.seq).or_insert((order, certificate.batch.stamp)).0 != order {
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
    let mut balances: BTreeMap<_, _> = charter.directory().map(|(member, _)| (member, 0)).collect();
    balances.extend(&brought_forward);
    for payment in &payments {
        *balances.entry(payment.payer).or_default() -= i128::from(payment.amount);
        *balances.entry(payment.payee).or_default() += i128::from(payment.amount);
    }
    findings.extend(credit_rivals(&rivals, &mut balances));

    // What came after the moment was gathered only in part, so it is held against nobody.
    for (&member, account) in &accounts {
        let end = account
            .values()
            .filter(|(_, stamp)| *stamp < moment)
            .map(|(order, _)| order.seq + 1)
            .max()
            .unwrap_or(0);
        if let Some(missing) = (carried(member).open_from..end).find(|seq| !account.contains_key(seq)) {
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
            findings.push(format!("{} stands below their limit", name(member)));
        }
    }
    // An audit that began before they left may lack their last payments.
    let gone = balances.iter().filter(|&(member, &balance)| balance != 0 && had_left.contains(member));
    findings
        .extend(gone.map(|(&member, _)| format!("{} has left with a balance: let them stay", name(member))));
    Audit {
        as_of: moment.time(),
        is_finished: false,
        brought_forward,
        payments,
        balances,
        findings,
        witnesses: Vec::new(),
    }
}
