//! Reads every vote off the relays' disks as it is written, and so knows of each certificate that could be
//! put together, whether or not anyone ever does.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk};
use harrow_charter::{MemberId, QUORUM, RelayId, WardId};
use harrow_ledger::audit::{certificates, chained_votes, closed_books, open_votes};
use harrow_ledger::papers::{Certificate, ClosedBooks, Height, Order};
use harrow_ledger::rules::{Round, Seq, VOUCHERS};
use harrow_node::Notice;
use harrow_scenario::{Action, NodeId, Part, Record, Scenario, Seen};

use super::Coverage;
use crate::mischief::Prank;
use crate::{Happening, Watcher, watcher};

/// Who has voted for what, at one sequence number.
type Votes = BTreeMap<(Round, Order), BTreeSet<RelayId>>;

pub struct Scrutineer<'a> {
    scenario: &'a Scenario,
    votes: BTreeMap<(MemberId, Seq), Votes>,
    /// When an order at each number first had five votes in one round.
    quorums: BTreeMap<(MemberId, Seq), Time>,
    now: Time,
    /// Who has written a certificate for which order.
    holders: BTreeSet<(RelayId, Order)>,
    /// The orders of every certificate that was ever written.
    certified: BTreeSet<Order>,
    /// Who has written a vote in a chain, which is always of the first round.
    chained: BTreeSet<(RelayId, Order)>,
    /// The round of the latest certified claim at each number.
    claimed: BTreeMap<(MemberId, Seq), Round>,
    liars: BTreeSet<NodeId>,
    amnesiacs: BTreeSet<NodeId>,
    /// The digest of each closing that any witness has gone on from.
    checkpoints: BTreeMap<(WardId, Height), [u8; 32]>,
    findings: Vec<String>,
}

impl<'a> Scrutineer<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            votes: BTreeMap::new(),
            quorums: BTreeMap::new(),
            now: Time::ZERO,
            holders: BTreeSet::new(),
            certified: BTreeSet::new(),
            chained: BTreeSet::new(),
            claimed: BTreeMap::new(),
            liars: BTreeSet::new(),
            amnesiacs: BTreeSet::new(),
            checkpoints: BTreeMap::new(),
            findings: Vec::new(),
        }
    }

    pub fn coverage(&self) -> Coverage {
        let count = |is_so: fn(&Votes) -> bool| self.votes.values().filter(|votes| is_so(votes)).count();
        Coverage {
            numbers: self.votes.len(),
            claimed: self.claimed.len(),
            closings: self.checkpoints.len(),
            split: count(|votes| BTreeSet::from_iter(votes.keys().map(|(_, order)| order)).len() > 1),
            unlocked: count(|votes| votes.keys().any(|(round, order)| *round != order.round)),
            ..Coverage::default()
        }
    }

    pub fn had_quorum_by(&self, number: (MemberId, Seq), by_s: f64) -> bool {
        self.quorums.get(&number).is_some_and(|at| at.as_secs_f64() <= by_s)
    }

    /// What is wrong, given that the valley has had time to settle.
    pub fn findings(&self, record: &Record) -> Vec<String> {
        let received: BTreeSet<_> = (record.history.iter())
            .filter_map(|(_, seen)| match seen {
                Seen::Notice(Notice::Received(taking)) => {
                    Some((taking.payer, taking.seq, taking.payee, taking.amount))
                }
                _ => None,
            })
            .collect();
        let mut findings = self.findings.clone();
        let mut certified = BTreeSet::new();
        for (&(payer, seq), votes) in &self.votes {
            // A liar would add its vote to anything, at any time.
            let seats = self.scenario.charter.witnesses(payer);
            let could_certify = |voters: &BTreeSet<RelayId>| {
                seats
                    .iter()
                    .filter(|&&seat| voters.contains(&seat) || self.liars.contains(&seat.into()))
                    .count()
                    >= QUORUM
            };
            let rivals: BTreeSet<_> = votes
                .iter()
                .filter(|(_, voters)| could_certify(voters))
                .map(|((_, order), _)| order)
                .collect();
            if rivals.len() > 1 {
                findings.push(self.breach("only one order at a number can ever be certified", payer, seq));
            }
            let claimed = self.claimed.get(&(payer, seq));
            if votes.iter().any(|((round, _), voters)| Some(round) < claimed && could_certify(voters)) {
                findings.push(self.breach("nothing can be certified below a certified claim", payer, seq));
            }
            let with_quorum = votes.iter().filter(|(_, voters)| voters.len() >= QUORUM);
            let payments = with_quorum.filter_map(|((_, order), _)| order.payment());
            certified.extend(payments.map(|(payee, amount)| (payer, seq, payee, amount)));
        }
        for &(payer, seq, ..) in certified.difference(&received) {
            findings.push(self.breach(
                "a payment that five witnesses voted for reaches its payee",
                payer,
                seq,
            ));
        }
        for &(payer, seq, ..) in received.difference(&certified) {
            findings.push(self.breach("five witnesses voted for what a payee holds", payer, seq));
        }
        findings
    }

    fn read(&mut self, relay: RelayId, written: &Disk) -> Result<(), Damaged> {
        for (round, order) in open_votes(written)? {
            self.count(relay, round, order);
        }
        // A vote in a chain is counted once its condition is met, when it is written again as a lock.
        self.chained.extend(chained_votes(written)?.into_iter().map(|order| (relay, order)));
        // A witness that sees a number settled in the turn in which it votes writes the certificate, and no lock.
        for certificate in certificates(written)? {
            let Certificate { batch, tally } = &certificate;
            for (_, claim) in certificate.backed().filter(|(_, it)| it.is_claim()) {
                let latest = self.claimed.entry((claim.payer, claim.seq)).or_default();
                *latest = claim.round.max(*latest);
            }
            for (place, &order) in certificate.certified() {
                // A backer that held the order's certificate already is reissuing it, and casts no vote in any round.
                let backers = tally
                    .backers(place)
                    .iter()
                    .map(|seat| self.scenario.charter.ward(batch.ward).seats[seat]);
                let voters = Vec::from_iter(backers.filter(|&it| !self.holders.contains(&(it, order))));
                self.holders.insert((relay, order));
                self.certified.insert(order);
                for voter in voters {
                    let was_on_disk = !self.count(voter, batch.round_of(&order), order)
                        || self.holders.contains(&(voter, order))
                        || (batch.round == 0 && self.chained.contains(&(voter, order)));
                    if !was_on_disk && !self.liars.contains(&voter.into()) {
                        self.findings.push(self.breach(
                            "a vote is on disk before it leaves",
                            order.payer,
                            order.seq,
                        ));
                    }
                }
            }
        }
        closed_books(written)?.iter().for_each(|closed| self.check_checkpoint(closed));
        Ok(())
    }

    /// Adds the closed numbers up afresh, from the certificates that were ever written.
    fn check_checkpoint(&mut self, closed: &ClosedBooks) {
        let (checkpoint, totals) = (&closed.checkpoint, closed.totals());
        let digest = checkpoint.body.totals.digest;
        if *self.checkpoints.entry((checkpoint.ward, checkpoint.body.height)).or_insert(digest) != digest {
            self.findings.push("broken: a ward has one checkpoint at one height".into());
        }
        let (mut spent, mut paid) = (BTreeMap::new(), BTreeMap::new());
        for order in self.certified.iter().filter(|order| totals.counts(order)) {
            *spent.entry(order.payer).or_default() += order.amount();
            if let Some((payee, total)) = order.credit() {
                *paid.entry(payee).or_default() += total;
            }
        }
        // An account may have no more than a claim or a bypass.
        totals.accounts.keys().for_each(|&payer| _ = spent.entry(payer).or_default());
        if paid != totals.paid
            || spent != totals.accounts.iter().map(|(&payer, it)| (payer, it.spent)).collect()
        {
            self.findings.push("broken: closed books are the sum of the certificates".into());
        }
    }

    /// Those that have votes, at numbers that have no certificate.
    pub fn open_orders(&self) -> Vec<Order> {
        let settled = BTreeSet::from_iter(self.certified.iter().map(|it| (it.payer, it.seq)));
        let open = self.votes.iter().filter(|(number, _)| !settled.contains(number));
        open.flat_map(|(_, votes)| votes.keys().map(|&(_, order)| order)).collect()
    }

    /// Whether two orders have three votes each in the direct round, at a number of this account that has no certificate.
    pub fn is_deadlocked(&self, payer: MemberId) -> bool {
        let is_open = |seq| self.certified.iter().all(|it| (it.payer, it.seq) != (payer, seq));
        let direct_round = |seq| self.claimed.get(&(payer, seq)).copied().unwrap_or_default();
        let mut own = self.votes.iter().filter(|((of, _), _)| *of == payer);
        own.any(|(&(_, seq), votes)| is_split_in(direct_round(seq), votes) && is_open(seq))
    }

    /// Whether the vote was not known before.
    fn count(&mut self, voter: RelayId, round: Round, order: Order) -> bool {
        let votes = self.votes.entry((order.payer, order.seq)).or_default();
        let is_new = votes.entry((round, order)).or_default().insert(voter);
        if votes[&(round, order)].len() >= QUORUM {
            self.quorums.entry((order.payer, order.seq)).or_insert(self.now);
        }
        let in_round =
            votes.iter().filter(|((of, _), voters)| *of == round && voters.contains(&voter)).count();
        if is_new
            && in_round > 1
            && !self.liars.contains(&voter.into())
            && !self.amnesiacs.contains(&voter.into())
        {
            self.findings.push(self.breach("a sound witness votes once in a round", order.payer, order.seq));
        }
        is_new
    }

    fn breach(&self, promise: &str, payer: MemberId, seq: Seq) -> String {
        format!("broken: {promise} ({} at {seq})", self.scenario.charter.member(payer).name)
    }
}

/// One order may have votes in several rounds, and that locks nothing.
fn is_split_in(round: Round, votes: &Votes) -> bool {
    votes.iter().filter(|((of, _), voters)| *of == round && voters.len() >= VOUCHERS).count() > 1
}

impl Watcher for Scrutineer<'_> {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        let Some(node) = node else { return };
        self.now = now;
        match (happening, self.scenario.node(node).part) {
            (Happening::Played(Action::Lie(_)), _) => _ = self.liars.insert(node),
            (
                Happening::Played(Action::Wipe(_) | Action::Restore(_)) | Happening::Pranked(Prank::Damage),
                _,
            ) => {
                self.amnesiacs.insert(node);
            }
            (Happening::Saved(writes), Part::Relay(relay)) => {
                self.read(relay, &watcher::rows(writes)).expect("a relay writes rows that can be read");
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use harrow_ledger::papers::Deed;

    use super::*;

    /// Each is a round, the sum of an order, and how many voted for it then.
    fn is_deadlock(votes: [(Round, u64, usize); 2]) -> bool {
        let scenario = crate::swarm::Trial::draw(1).scenario;
        let (mut scrutineer, payer) = (Scrutineer::new(&scenario), MemberId(0));
        let mut seats = scenario.charter.witnesses(payer).iter();
        for (round, sum, voters) in votes {
            let order =
                Order::plain(payer, 0, Deed::Pay { payee: MemberId(1), amount: sum.try_into().unwrap() });
            seats.by_ref().take(voters).for_each(|&seat| _ = scrutineer.count(seat, round, order));
        }
        scrutineer.is_deadlocked(payer)
    }

    #[test]
    fn a_deadlock_takes_two_orders_with_three_direct_votes_each() {
        assert!(is_deadlock([(0, 1, 3), (0, 2, 3)]));
        assert!(!is_deadlock([(0, 1, 4), (0, 2, 2)]));
        assert!(!is_deadlock([(0, 1, 3), (1, 1, 3)]), "one order in two rounds");
        assert!(!is_deadlock([(0, 1, 3), (1, 2, 3)]), "a cleared order can be finished");
    }
}
