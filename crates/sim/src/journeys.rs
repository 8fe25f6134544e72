//! When each order passed each point of its journey. Relays' disks and the messages that handsets send tell that.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::bits::Reader;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Charter, MemberId};
use harrow_ledger::audit::{certificates, chained_votes, open_votes};
use harrow_ledger::papers::{Batch, Certificate, Record, Reference, Submission, Wire};
use harrow_ledger::rules::Seq;
use harrow_node::{Handset, Notice, Request, Waiting};
use harrow_payments::message::Message;
use harrow_payments::parts::{Assembly, Broadcasts};
use harrow_scenario::{Action, NodeId, Scenario};

use crate::{Happening, Watcher, watcher};

/// How often a handset with an unsigned payment is asked what that waits for.
const LOOK_GAP: Duration = Duration::from_secs(2);

/// The first time of each.
#[derive(Clone, Copy, Default)]
pub struct Journey {
    /// An aggregator said that it had the order.
    pub taken: Option<Time>,
    /// That aggregator closed its batch.
    pub closed: Option<Time>,
    pub submitted: Option<Time>,
    pub voted: Option<Time>,
    pub certified: Option<Time>,
    /// A handset passed on its certificate.
    pub returned: Option<Time>,
    /// How often it was submitted before it was certified.
    pub submissions: u32,
}

/// A payment up to its signing.
#[derive(Default)]
pub struct Signing {
    pub signed: Option<(Time, Seq)>,
    /// What its handset said that it waited for, each time that this changed.
    pub waits: Vec<(Time, Waiting)>,
}

pub struct Journeys {
    relays: usize,
    pub orders: BTreeMap<(MemberId, Seq), Journey>,
    pub signings: BTreeMap<RequestId, Signing>,
    /// For each node, its unsigned payments, and when to look at them again.
    unsigned: Vec<(Time, Vec<RequestId>)>,
    /// For each node, the members who have paid on it.
    households: Vec<BTreeSet<MemberId>>,
    payers: BTreeMap<RequestId, MemberId>,
    /// The orders of each payer that are signed and not yet taken.
    untaken: BTreeMap<MemberId, Vec<Seq>>,
    /// The orders in each aggregator's open batch.
    gathered: BTreeMap<NodeId, Vec<(MemberId, Seq)>>,
    parts: Assembly<256>,
    first_parts: BTreeMap<Reference, Time>,
    broadcasts: Broadcasts,
    /// The certificates that were the first for some payment.
    pub certificates: usize,
}

impl Journeys {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            relays: scenario.charter.relays.len(),
            orders: BTreeMap::new(),
            signings: BTreeMap::new(),
            unsigned: vec![Default::default(); scenario.nodes.len()],
            households: vec![BTreeSet::new(); scenario.nodes.len()],
            payers: BTreeMap::new(),
            untaken: BTreeMap::new(),
            gathered: BTreeMap::new(),
            parts: Assembly::default(),
            first_parts: BTreeMap::new(),
            broadcasts: Broadcasts::default(),
            certificates: 0,
        }
    }

    fn note_message(&mut self, now: Time, node: NodeId, charter: &Charter, bytes: &[u8]) {
        match Message::from_bytes(bytes, charter).ok().map(|it| self.broadcasts.hear(it, charter)) {
            Some(Message::Roll { call }) => {
                let own = self.households[node.index()].clone();
                call.taken.into_iter().chain(own).for_each(|payer| self.note_taken(now, node, payer));
                if call.is_last {
                    for number in self.gathered.remove(&node).unwrap_or_default() {
                        self.orders.entry(number).or_default().closed.get_or_insert(now);
                    }
                }
            }
            Some(Message::Submit { submission }) => self.note_submitted(now, &submission.batch),
            Some(Message::Part { part, .. }) => {
                let first_at = *self.first_parts.entry(part.name).or_insert(now);
                let read = |bytes: &[u8]| Submission::parse(&mut Reader::new(bytes), charter).ok();
                self.parts.add(&part, read).inspect(|it| self.note_submitted(first_at, &it.batch));
            }
            Some(
                Message::Cry { certificate, .. } | Message::Show { record: Record::Certificate(certificate) },
            ) => {
                for (_, order) in certificate.certified() {
                    self.orders.entry((order.payer, order.seq)).or_default().returned.get_or_insert(now);
                }
            }
            _ => {}
        }
    }

    fn note_taken(&mut self, now: Time, aggregator: NodeId, payer: MemberId) {
        for seq in self.untaken.remove(&payer).unwrap_or_default() {
            self.orders.entry((payer, seq)).or_default().taken.get_or_insert(now);
            self.gathered.entry(aggregator).or_default().push((payer, seq));
        }
    }

    fn note_submitted(&mut self, now: Time, batch: &Batch) {
        for order in batch.orders.iter().filter(|order| order.payment().is_some()) {
            let journey = self.orders.entry((order.payer, order.seq)).or_default();
            journey.submitted.get_or_insert(now);
            journey.submissions += u32::from(journey.certified.is_none());
        }
    }

    fn note_certified(&mut self, now: Time, certificate: &Certificate) {
        let mut is_first = false;
        for (_, order) in certificate.certified().filter(|(_, order)| order.payment().is_some()) {
            let journey = self.orders.entry((order.payer, order.seq)).or_default();
            is_first |= journey.certified.is_none();
            journey.certified.get_or_insert(now);
        }
        self.certificates += usize::from(is_first);
    }
}

impl Watcher for Journeys {
    #[inline]
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        let Some(node) = node else { return };
        match happening {
            Happening::Played(Action::Request(_, Request::Pay(request, purchase))) => {
                self.payers.insert(*request, purchase.payer);
                self.households[node.index()].insert(purchase.payer);
                let (look_at, requests) = &mut self.unsigned[node.index()];
                *look_at = now;
                requests.push(*request);
            }
            Happening::Showed(&Notice::Signed { request, seq }) => {
                self.unsigned[node.index()].1.retain(|&it| it != request);
                let Some(&payer) = self.payers.get(&request) else { return };
                self.signings.entry(request).or_default().signed = Some((now, seq));
                self.untaken.entry(payer).or_default().push(seq);
            }
            Happening::Showed(Notice::Shown { request, .. }) => {
                self.unsigned[node.index()].1.retain(|it| it != request);
            }
            Happening::Said { charter, bytes } => self.note_message(now, node, charter, bytes),
            Happening::Saved(writes) if node.index() < self.relays => {
                let written = watcher::rows(writes);
                let votes = open_votes(&written).into_iter().flatten().map(|(_, order)| order);
                for order in votes.chain(chained_votes(&written).into_iter().flatten()) {
                    if order.payment().is_some() {
                        self.orders.entry((order.payer, order.seq)).or_default().voted.get_or_insert(now);
                    }
                }
                certificates(&written).iter().flatten().for_each(|it| self.note_certified(now, it));
            }
            _ => {}
        }
    }

    fn inspect(&mut self, now: Time, node: NodeId, handset: &Handset, _: Time) {
        let (look_at, requests) = &mut self.unsigned[node.index()];
        if requests.is_empty() || now < *look_at {
            return;
        }
        *look_at = now + LOOK_GAP;
        for payment in handset.payments().into_iter().filter(|it| requests.contains(&it.request)) {
            let waits = &mut self.signings.entry(payment.request).or_default().waits;
            let is_news = |waiting: &Waiting| waits.last().is_none_or(|(_, last)| last != waiting);
            waits.extend(payment.waiting.filter(is_news).map(|waiting| (now, waiting)));
        }
    }
}
