//! What the certificates on the relays' disks add up to.
//!
//! Disks are seen at different moments, so a payment may be on one without what it rested on. Where that could explain
//! a gap or a balance, the audit accuses nobody, and names the ward whose disks are too old.
//! Where a ward has closed its books, the totals that five of it signed stand in for the older certificates.
//!
//! The verdict is the list of findings. The checks are that every certificate verifies, that no number has two
//! certificates, or none and no bypass, that no balance is below its limit, and that credits equal debits.

mod skew;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId, RelayId, WardId, show_money};

use self::skew::Skew;
use crate::papers::{AccountState, Certificate, ClosedBooks, Order, Record};
use crate::rules::{Round, Seq};
use crate::witness::Memory;
use crate::witness::books::{Books, CLOSED, LOG};
use crate::witness::catch_up::memory_on;
use crate::witness::locks::LOCKS;
use crate::witness::refill::is_refilling;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    pub balances: BTreeMap<MemberId, i128>,
    /// Those whose certificates are still held.
    pub payments: usize,
    /// Whatever should never be, in plain words. Empty in a sound exchange.
    pub findings: Vec<String>,
    /// Those of the findings that a disk which was not read could explain.
    pub shortfalls: Vec<String>,
    /// The wards whose disks lack payments without which some account cannot be judged. Each has a finding.
    pub stale: BTreeSet<WardId>,
}

pub fn audit<'a>(
    charter: &Charter,
    verifier: &dyn Verifier,
    disks: impl IntoIterator<Item = (RelayId, &'a Disk)>,
) -> Audit {
    audit_copies(charter, verifier, disks, |_| charter.edition())
}

/// The same, given the last amendment that each disk holds.
pub fn audit_copies<'a>(
    charter: &Charter,
    verifier: &dyn Verifier,
    disks: impl IntoIterator<Item = (RelayId, &'a Disk)>,
    edition_of: impl Fn(&Disk) -> u32,
) -> Audit {
    let mut skew = Skew::new(charter);
    let (mut findings, mut shortfalls) = (Vec::new(), Vec::new());
    let mut verified = BTreeMap::new();
    let mut settled: BTreeMap<(MemberId, Seq), Order> = BTreeMap::new();
    let (mut rivals, mut bypassed) = (BTreeSet::new(), BTreeSet::new());
    let mut closed: BTreeMap<WardId, ClosedBooks> = BTreeMap::new();
    for (id, disk) in disks {
        let relay = charter.relay_name(id);
        let read = LOG.load::<Vec<_>>(disk).and_then(|rows| Ok((rows, closed_books(disk)?)));
        let (rows, closings) = read.unwrap_or_else(|damage| {
            findings.push(format!("{relay} cannot be read: {damage}"));
            Default::default()
        });
        let is_listed = rows.iter().all(|(_, record)| record.is_listed(charter))
            && closings.iter().all(|books| books.totals().are_listed(charter));
        if !is_listed {
            findings
                .push(format!("{relay} names members whom this charter lacks: audit with today's charter"));
            continue;
        }
        skew.note_disk(id, disk, edition_of(disk));
        let mut orders = Vec::<Order>::new();
        for books in closings {
            let ward = books.checkpoint.ward;
            // The first of two certificates may have been dropped before the second came. The archive has its order.
            orders.extend(Books::load(ward, disk, charter).iter().flat_map(|it| it.conflicts().orders()));
            if ward.index() >= charter.wards.len() || !books.is_proof(charter, verifier) {
                findings.push(format!("{relay} holds totals that do not verify"));
            } else if closed.get(&ward).is_none_or(|known| books.supersede(known)) {
                closed.insert(ward, books);
            }
        }
        for (_, record) in rows {
            if let Record::Bypass(bypass) = &record {
                bypassed.extend(bypass.is_proof(charter, verifier).then(|| bypass.number()));
            }
            let Record::Certificate(certificate) = &record else { continue };
            let key = (record.key(), certificate.tally.signature);
            if !*verified.entry(key).or_insert_with(|| record.is_proof(charter, verifier)) {
                findings.push(format!("{relay} holds a certificate that does not verify"));
                continue;
            }
            skew.note_certificate(id, certificate);
            orders.extend(certificate.certified().map(|(_, order)| *order));
        }
        for order @ Order { payer, seq, .. } in orders {
            if *settled.entry((payer, seq)).or_insert(order) != order && rivals.insert(order) {
                let payer = charter.member(payer).name;
                findings.push(format!("{relay} holds a second certificate for {payer}'s number {seq}"));
            }
        }
    }

    let mut balances = charter.opening_balances();
    findings.extend(closed.values().filter_map(|books| bring_forward(books, &mut balances)));
    let carried = |member| carried(closed.get(&charter.member(member).ward), member);
    let payments = settled.values().filter_map(Order::payment).count();
    settled.retain(|&(payer, seq), _| seq >= carried(payer).next);
    skew.count(closed.values(), settled.values());
    let mut stale = BTreeSet::new();
    let mut report = |finding, explained_by: Vec<WardId>| {
        shortfalls.extend(explained_by.is_empty().then_some(finding));
        stale.extend(explained_by);
    };
    for (&(payer, seq), order) in &settled {
        let before = (carried(payer).next..seq).rev().find(|&it| !bypassed.contains(&(payer, it)));
        if let Some(missing) = before.filter(|&it| !settled.contains_key(&(payer, it))) {
            let finding = format!("no relay holds {}'s number {missing}", charter.member(payer).name);
            report(finding, skew.behind(order).into_iter().collect());
        }
        if let Some((payee, _)) = order.payment() {
            *balances.entry(payer).or_default() -= order.amount();
            *balances.entry(payee).or_default() += order.amount();
        }
    }
    findings.extend(credit_rivals(&rivals, &mut balances));
    for (&member, &balance) in &balances {
        let orders = settled.range((member, 0)..=(member, Seq::MAX)).map(|(_, order)| order);
        let heeded = orders.clone().filter_map(Order::heeded).max().max(carried(member).heeded);
        let (name, excess) =
            (charter.member(member).name, -balance - i128::from(charter.binding_limit(member, heeded)));
        if excess > 0 {
            let finding = format!("{name} stands at {}, below their limit", show_money(balance));
            report(finding, skew.behind_excess(member, excess, orders));
        }
        if balance != 0 && charter.has_left(member) {
            report(
                format!("{name} has left, and stands at {}", show_money(balance)),
                skew.behind_leaving(member),
            );
        }
    }
    shortfalls.extend(stale.iter().map(|&ward| {
        let relays = charter.ward(ward).seats.map(|seat| charter.relay_name(seat)).join(", ");
        format!(
            "the disks of ward {} ({relays}) are older than others, and lack payments: copy them again",
            ward.0
        )
    }));
    findings.extend(shortfalls.iter().cloned());
    Audit { balances, payments, findings, shortfalls, stale }
}

/// A ward debits a payer once for each number, but a payee can spend any certificate. So a second one
/// at a number is a credit with no debit. Returns a finding unless the balances then sum to zero.
pub fn credit_rivals(rivals: &BTreeSet<Order>, balances: &mut BTreeMap<MemberId, i128>) -> Option<String> {
    for (payee, amount) in rivals.iter().filter_map(Order::payment) {
        *balances.entry(payee).or_default() += i128::from(amount);
    }
    let sum: i128 = balances.values().sum();
    (sum != 0).then(|| format!("the balances sum to {}, and not to zero", show_money(sum)))
}

/// Adds both sides of a ward's closed payments to the balances. Returns a finding if they are not equal.
pub fn bring_forward(books: &ClosedBooks, balances: &mut BTreeMap<MemberId, i128>) -> Option<String> {
    let debits = books.totals().accounts.iter().map(|(&payer, carried)| (payer, -carried.spent));
    let mut sum = 0;
    for (member, amount) in debits.chain(books.totals().paid.iter().map(|(&payee, total)| (payee, total.sum)))
    {
        *balances.entry(member).or_default() += amount;
        sum += amount;
    }
    (sum != 0).then(|| {
        format!("the closed books of ward {} are out by {}", books.checkpoint.ward.0, show_money(sum))
    })
}

/// What a member's ward has closed of their account, if it has closed anything.
pub fn carried(books: Option<&ClosedBooks>, member: MemberId) -> AccountState {
    books.map(|books| books.totals().account(member)).unwrap_or_default()
}

/// Whether the relay's disk holds all that its seat has signed for, as far as the relay knows. A wiped one does not.
pub fn remembers(disk: &Disk, ward: WardId, is_successor: bool) -> bool {
    memory_on(disk, ward, is_successor).is_ok_and(|memory| memory != Memory::Lost)
}

/// Whether it also holds all the records and history that its ward keeps.
pub fn has_caught_up(disk: &Disk, ward: WardId, is_successor: bool) -> bool {
    remembers(disk, ward, is_successor) && is_refilling(disk, ward).is_ok_and(|it| !it)
}

/// The closed books that a relay holds, unchecked.
pub fn closed_books(disk: &Disk) -> Result<Vec<ClosedBooks>, Damaged> {
    Ok(CLOSED.load::<Vec<_>>(disk)?.into_iter().map(|(_, books)| books).collect())
}

/// The votes that a relay has cast at numbers which it has not seen settled.
pub fn open_votes(disk: &Disk) -> Result<Vec<(Round, Order)>, Damaged> {
    Ok(LOCKS.load::<Vec<_>>(disk)?.into_iter().flat_map(|(_, open)| open.lock.votes).collect())
}

/// The same for its prevotes, but for those that a vote or a promise has overtaken.
pub fn open_prevotes(disk: &Disk) -> Result<Vec<(Round, Order)>, Damaged> {
    let locks = LOCKS.load::<Vec<_>>(disk)?.into_iter().map(|(_, open)| open.lock);
    Ok(locks.filter_map(|lock| Some((lock.promised, lock.prevote?))).collect())
}

/// The orders that a relay has voted for in a chain, on condition that the order before is certified.
pub fn chained_votes(disk: &Disk) -> Result<Vec<Order>, Damaged> {
    let ahead = LOCKS.load::<Vec<_>>(disk)?.into_iter().flat_map(|(_, open)| open.ahead);
    Ok(ahead.map(|(order, _)| order).collect())
}

/// The certificates that a relay holds, unchecked.
pub fn certificates(disk: &Disk) -> Result<Vec<Certificate>, Damaged> {
    let certificate = |(_, record)| if let Record::Certificate(it) = record { Some(it) } else { None };
    Ok(LOG.load::<Vec<_>>(disk)?.into_iter().filter_map(certificate).collect())
}
