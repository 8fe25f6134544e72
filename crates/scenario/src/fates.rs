//! What became of each text and payment: a scenario's requests, joined to a run's record.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_node::{Notice, Outcome, Purchase, Request, Taking, Text};

use crate::{Action, NodeId, Record, Scenario, Seen};

/// Trade has closed if no payment is keyed in for this long.
const CLOSED: Duration = Duration::from_secs(6 * 3600);

/// One text or payment.
#[derive(Clone, Debug)]
pub struct Fate<'a, T> {
    pub request: RequestId,
    pub what: &'a T,
    pub node: NodeId,
    pub asked: Time,
    /// When the one disk that held it was destroyed or put back.
    pub erased: Option<Time>,
    /// When its payer's handset first signed an order for it.
    pub signed: Option<Time>,
    /// When its payer first asked to cancel it.
    pub released: Option<Time>,
    /// When its recipient or payee first had it.
    pub arrived: Option<Time>,
    /// When its sender was first shown how it ended. An acknowledged text counts as completed.
    pub told: Option<(Time, Outcome)>,
}

impl<T> Fate<'_, T> {
    /// In seconds, and infinite if it never arrived.
    pub fn wait(&self) -> f64 {
        self.arrived.map_or(f64::INFINITY, |arrived| arrived.since(self.asked).as_secs_f64())
    }

    pub fn outcome(&self) -> Option<Outcome> {
        self.told.map(|(_, outcome)| outcome)
    }
}

/// A sequence number whose certificate a payee was shown.
#[derive(Clone, Debug)]
pub struct Certified<'a> {
    pub taking: &'a Taking,
    pub received: Time,
    /// When this order was first signed, if it was before it was received.
    pub signed: Option<Time>,
    /// The payment that it paid, as a place in [`Fates::payments`].
    pub payment: Option<usize>,
}

pub struct Fates<'a> {
    pub texts: Vec<Fate<'a, Text>>,
    pub payments: Vec<Fate<'a, Purchase>>,
    pub certified: BTreeMap<(MemberId, u32), Certified<'a>>,
    /// For each node, the stretches of time whose writes were later erased, each at its end.
    erasures: BTreeMap<NodeId, Vec<(Time, Time)>>,
}

type Order = (MemberId, u32, MemberId, Amount);

impl<'a> Fates<'a> {
    pub fn of(scenario: &'a Scenario, record: &'a Record) -> Self {
        let mut fates = Self {
            texts: Vec::new(),
            payments: Vec::new(),
            certified: BTreeMap::new(),
            erasures: BTreeMap::new(),
        };
        fates.follow_events(scenario);
        let signings = fates.follow_history(record);
        fates.pair_certificates(&signings);
        fates
    }

    /// Whether what `node` wrote at one time had been erased by another.
    pub fn was_erased(&self, node: NodeId, written: Time, by: Time) -> bool {
        let mut erasures = self.erasures.get(&node).into_iter().flatten();
        erasures.any(|&(since, at)| (since..=at).contains(&written) && at <= by)
    }

    /// The texts whose wait counts: all but those that vanished with a disk.
    pub fn owed_texts(&self) -> impl Iterator<Item = &Fate<'a, Text>> {
        self.texts.iter().filter(|text| text.arrived.is_some() || text.erased.is_none())
    }

    /// Those of them that were written between two payments of one day's trade.
    pub fn texts_while_trading(&self) -> impl Iterator<Item = &Fate<'a, Text>> {
        self.owed_texts().filter(|text| {
            let (earlier, later) =
                self.payments.split_at(self.payments.partition_point(|it| it.asked < text.asked));
            earlier
                .last()
                .zip(later.first())
                .is_some_and(|(last, next)| next.asked.since(last.asked) < CLOSED)
        })
    }

    /// The payments whose wait counts: those paid, and those that could have been and have no excuse.
    pub fn owed(&self, scenario: &Scenario) -> Vec<&Fate<'a, Purchase>> {
        let mut takings = BTreeMap::<_, Vec<_>>::new();
        for Certified { taking, received, .. } in self.certified.values() {
            takings.entry(taking.payee).or_default().push((*received, i128::from(taking.amount)));
        }
        let mut paid = BTreeMap::<_, Vec<_>>::new();
        for (place, payment) in self.payments.iter().enumerate().filter(|(_, fate)| fate.arrived.is_some()) {
            paid.entry(payment.what.payer).or_default().push((place, payment));
        }
        let is_owed = |place: usize, payment: &Fate<Purchase>| {
            let by_decision = |at| payment.told.is_none_or(|(decided, _)| at <= decided);
            let Purchase { payer, amount, .. } = *payment.what;
            let earned = takings.get(&payer).into_iter().flatten().filter(|(at, _)| *at <= payment.asked);
            // A payment from another handset may get in first, though it was keyed in later.
            let ahead = (paid.get(&payer).into_iter().flatten())
                .filter(|(at, other)| *at < place || other.node != payment.node && by_decision(other.asked));
            let room = i128::from(scenario.charter.member(payer).credit_limit)
                + earned.map(|(_, amount)| amount).sum::<i128>()
                - ahead.map(|(_, other)| i128::from(other.what.amount)).sum::<i128>();
            room >= amount.into() && !payment.erased.into_iter().chain(payment.released).any(by_decision)
        };
        (self.payments.iter().enumerate())
            .filter(|(place, payment)| payment.arrived.is_some() || is_owed(*place, payment))
            .map(|(_, payment)| payment)
            .collect()
    }

    fn follow_events(&mut self, scenario: &'a Scenario) {
        #[derive(Default, Clone)]
        struct Disk {
            is_down: bool,
            requests: Vec<RequestId>,
            /// How many of them have reached the disk. The rest wait for the handset to come back.
            written: usize,
            backup: (Time, usize),
        }
        let mut disks = vec![Disk::default(); scenario.nodes.len()];
        let (mut erased, mut released) = (BTreeMap::new(), BTreeMap::new());
        for event in &scenario.events {
            let Some(node) = event.action.node() else { continue };
            let disk = &mut disks[node.index()];
            match &event.action {
                Action::Request(_, Request::Text(request, text)) => {
                    self.texts.push(asked(*request, text, node, event.at));
                    disk.requests.push(*request);
                }
                Action::Request(_, Request::Pay(request, purchase)) => {
                    self.payments.push(asked(*request, purchase, node, event.at));
                    disk.requests.push(*request);
                }
                Action::Request(_, Request::Release(request)) => {
                    _ = released.entry(*request).or_insert(event.at)
                }
                Action::Off(_) | Action::Pause(_) => disk.is_down = true,
                Action::On(_) | Action::Resume(_) | Action::Recover(_) => disk.is_down = false,
                Action::Backup(_) => disk.backup = (event.at, disk.written),
                Action::Restore(_) | Action::Destroy(_) => {
                    let (since, kept) = if matches!(event.action, Action::Restore(_)) {
                        disk.backup
                    } else {
                        (Time::ZERO, 0)
                    };
                    disk.is_down = true;
                    self.erasures.entry(node).or_default().push((since, event.at));
                    for &request in &disk.requests[kept..disk.written] {
                        erased.entry(request).or_insert(event.at);
                    }
                }
                _ => {}
            }
            if !disk.is_down {
                disk.written = disk.requests.len();
            }
        }
        for text in &mut self.texts {
            text.erased = erased.get(&text.request).copied();
        }
        for payment in &mut self.payments {
            payment.erased = erased.get(&payment.request).copied();
            payment.released = released.get(&payment.request).copied();
        }
    }

    /// Returns, for each order, which payments signed it and when.
    fn follow_history(&mut self, record: &'a Record) -> BTreeMap<Order, Vec<(usize, Time)>> {
        let content = |text: &'a Text| (text.sender, text.recipient, text.body.as_str());
        let by_content: BTreeMap<_, _> = self.texts.iter().map(|fate| content(fate.what)).zip(0..).collect();
        let texts: BTreeMap<_, usize> = self.texts.iter().map(|fate| fate.request).zip(0..).collect();
        let payments: BTreeMap<_, usize> = self.payments.iter().map(|fate| fate.request).zip(0..).collect();
        let mut signings = BTreeMap::<_, Vec<_>>::new();
        for &(at, ref seen) in &record.history {
            let Seen::Notice(notice) = seen else { continue };
            match notice {
                Notice::Stored(text) => {
                    if let Some::<&usize>(&place) = by_content.get(&content(text)) {
                        self.texts[place].arrived.get_or_insert(at);
                    }
                }
                Notice::Acked(request) => {
                    if let Some(&place) = texts.get(request) {
                        self.texts[place].told.get_or_insert((at, Outcome::Completed));
                    }
                }
                Notice::Signed { request, seq } => {
                    if let Some(&place) = payments.get(request) {
                        let Purchase { payer, payee, amount, .. } = *self.payments[place].what;
                        self.payments[place].signed.get_or_insert(at);
                        signings.entry((payer, *seq, payee, amount)).or_default().push((place, at));
                    }
                }
                Notice::Shown { request, outcome } => {
                    if let Some(&place) = payments.get(request) {
                        self.payments[place].told.get_or_insert((at, *outcome));
                    }
                }
                Notice::Received(taking) => {
                    let first = Certified { taking, received: at, signed: None, payment: None };
                    self.certified.entry((taking.payer, taking.seq)).or_insert(first);
                }
            }
        }
        signings
    }

    /// Two requests can sign the very same order, so this looks for the pairing under which the handsets
    /// told the truth: completed payments choose first, then pending ones.
    fn pair_certificates(&mut self, signings: &BTreeMap<Order, Vec<(usize, Time)>>) {
        let mut choices = vec![Vec::new(); self.payments.len()];
        for (&slot, certified) in &mut self.certified {
            let Taking { payer, seq, payee, amount, .. } = *certified.taking;
            let signings = signings.get(&(payer, seq, payee, amount)).into_iter().flatten();
            for &(place, at) in signings.filter(|(_, at)| *at <= certified.received) {
                certified.signed.get_or_insert(at);
                if !matches!(self.payments[place].told, Some((at, Outcome::Completed)) if at < certified.received)
                {
                    choices[place].push(slot);
                }
            }
        }
        for outcome in [Some(Outcome::Completed), None, Some(Outcome::Refused), Some(Outcome::Released)] {
            for place in 0..self.payments.len() {
                if self.payments[place].outcome() == outcome {
                    self.seat(place, &choices, &mut BTreeSet::new());
                }
            }
        }
        for certified in self.certified.values() {
            if let Some(place) = certified.payment {
                self.payments[place].arrived = Some(certified.received);
            }
        }
    }

    /// Finds a payment a certificate, moving earlier payments to other certificates where they can go.
    fn seat(
        &mut self,
        place: usize,
        choices: &[Vec<(MemberId, u32)>],
        tried: &mut BTreeSet<(MemberId, u32)>,
    ) -> bool {
        for slot in &choices[place] {
            if tried.insert(*slot)
                && self.certified[slot].payment.is_none_or(|other| self.seat(other, choices, tried))
            {
                self.certified.entry(*slot).and_modify(|certified| certified.payment = Some(place));
                return true;
            }
        }
        false
    }
}

fn asked<T>(request: RequestId, what: &T, node: NodeId, at: Time) -> Fate<'_, T> {
    Fate {
        request,
        what,
        node,
        asked: at,
        erased: None,
        signed: None,
        released: None,
        arrived: None,
        told: None,
    }
}
