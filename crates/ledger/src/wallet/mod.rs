//! The money of the members who share one handset.

mod aggregator;
mod archive;
mod attempt;
mod client;
mod closed;
mod deliveries;
mod drawer;
mod evidence;
mod freshness;
mod links;
mod pacing;
mod payments;
mod proposer;
mod purse;
mod receipts;
mod terms;
mod till;

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::cell::OnceCell;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Channel, Class, Key, MemberId};

use self::aggregator::Aggregator;
pub use self::client::{Notice, Outcome, PaidFor, PayError, Payment, Purchase, Taking, Waiting};
pub use self::links::LinkedOrder;
use self::pacing::Pacing;
use self::purse::Purse;
pub use self::purse::open_account;
pub use self::purse::restoring::mark_as_restored;
use crate::message::Message;
use crate::papers::{Certificate, NOTE_BYTES_MAX, Record};
use crate::params::STALL_MEMORY;
use crate::turn::Turn;

pub struct Wallet {
    purses: Vec<Purse>,
    /// One for each ward that the household has a member in.
    aggregators: Vec<Aggregator>,
    pacing: Pacing,
    /// When this handset was last paid at a market.
    sold_at: Option<Time>,
    #[cfg(feature = "lying")]
    never_reads_first: bool,
}

/// A certificate as it was heard. A handset cannot afford to verify all that it overhears, so this one
/// is verified when it first turns out to matter.
struct Heard<'a> {
    certificate: &'a Certificate,
    from: Address,
    /// It was broadcast, or is about to be, so its payees have most likely heard it too.
    is_announced: bool,
    is_genuine: OnceCell<bool>,
}

impl Heard<'_> {
    fn is_genuine(&self, turn: &Turn) -> bool {
        *self.is_genuine.get_or_init(|| self.certificate.is_genuine(turn.charter, turn.verifier))
    }
}

impl Wallet {
    /// A guest is a device with a member's key that is not their handset. It only pays.
    pub fn new(
        turn: &mut Turn,
        members: &[(MemberId, Secret)],
        is_guest: bool,
        disk: &Disk,
        start: Start,
    ) -> Result<Self, Damaged> {
        let purse = |(member, secret): &(MemberId, Secret)| {
            Purse::load(turn, *member, secret.clone(), is_guest, disk, start)
        };
        let purses: Vec<_> = members.iter().map(purse).collect::<Result<_, _>>()?;
        let wards: BTreeSet<_> = purses.iter().map(|purse| purse.ward).collect();
        let mut wallet = Self {
            purses,
            aggregators: wards.into_iter().map(Aggregator::new).collect(),
            pacing: Pacing::default(),
            sold_at: None,
            #[cfg(feature = "lying")]
            never_reads_first: false,
        };
        wallet.handle_timeout(turn);
        Ok(wallet)
    }

    pub fn pay(&mut self, turn: &mut Turn, request: RequestId, purchase: Purchase) -> Result<(), PayError> {
        if let Some(earlier) = self.purses.iter().find_map(|purse| purse.payments.get(request)) {
            return if earlier.purchase == purchase { Ok(()) } else { Err(PayError::NumberReused) };
        }
        let purse = self
            .purses
            .iter_mut()
            .find(|purse| purse.member == purchase.payer)
            .ok_or(PayError::NotOurMember)?;
        if !turn.charter.is_member(purchase.payee) {
            return Err(PayError::UnknownPayee);
        } else if purchase.note.len() > NOTE_BYTES_MAX {
            return Err(PayError::NoteTooLong);
        }
        purse.pay(turn, request, purchase)?;
        self.handle_timeout(turn);
        Ok(())
    }

    /// For fault tests: from now on, sign for the first round unseen, as a cheat who wants a split would.
    #[cfg(feature = "lying")]
    pub fn start_splitting(&mut self) {
        self.never_reads_first = true;
    }

    /// Asks to cancel a payment. It may be too late, and a request that is not known is ignored.
    pub fn release(&mut self, turn: &mut Turn, request: RequestId) {
        self.purses.iter_mut().for_each(|purse| purse.release(turn, request));
        self.handle_timeout(turn);
    }

    /// Says whether anything came of it. At a market most messages concern somebody else.
    pub fn handle_message(&mut self, turn: &mut Turn, from: Address, message: &Message) -> bool {
        let is_broadcast = matches!(from, Address::Broadcast(_));
        let mut mattered = false;
        for aggregator in &mut self.aggregators {
            mattered |= aggregator.handle_message(turn, message);
        }
        for purse in &mut self.purses {
            mattered |= purse.handle_message(turn, from, message);
        }
        match message {
            Message::Votes { batch, tally, .. } => {
                let hear = |aggregator: &mut Aggregator| aggregator.hear_votes(turn, *batch, tally);
                if let Some((certificate, is_from_market)) = self.aggregators.iter_mut().find_map(hear) {
                    self.pacing.note_reply(turn.now, certificate.batch.ward, turn.congestion);
                    self.publish(turn, from, &certificate, is_from_market);
                    mattered = true;
                }
            }
            Message::Answered { ward, congestion: Some(it) } => self.pacing.adopt(turn.now, *ward, *it),
            Message::Certified { certificate, congestion } => {
                congestion.inspect(|&it| self.pacing.adopt(turn.now, certificate.batch.ward, it));
                let aloud =
                    if turn.carrier.is_at_market() { Address::Broadcast(Channel::Trade) } else { from };
                let is_concerned = self.hear_certificate(turn, aloud, certificate, true);
                // Its aggregator has gone home with it, and its payers and payees are waiting here.
                if is_concerned && !is_broadcast && turn.carrier.is_at_market() {
                    self.aggregators[0].announce(turn, certificate, None);
                }
                mattered |= is_concerned;
            }
            // A customer is on the trade channel, and so are their certificates.
            Message::Link { .. } | Message::WantReceipt { .. } if mattered && turn.carrier.is_at_market() => {
                self.sold_at = Some(turn.now);
            }
            Message::Show { record: Record::Certificate(certificate) } => {
                // Every aggregator is told, and none is skipped once one has cause to announce it.
                let hear = |is_wanted, aggregator: &mut Aggregator| {
                    aggregator.hear_settled(turn, certificate) | is_wanted
                };
                let is_wanted = self.aggregators.iter_mut().fold(false, hear);
                let is_from_ward =
                    matches!(from, Address::Relay(_)) && certificate.batch.chains().count() > 1;
                let is_concerned = self.hear_certificate(turn, from, certificate, is_from_ward);
                // The ward sends a certificate to one spot only once, for all of its payers there.
                if is_wanted || is_concerned && is_from_ward {
                    self.aggregators[0].announce(turn, certificate, None);
                }
                mattered |= is_wanted || is_concerned;
            }
            _ => {}
        }
        if mattered {
            self.handle_timeout(turn);
        }
        mattered
    }

    /// Makes a certificate of this handset's own making known to its payers and payees.
    fn publish(&mut self, turn: &mut Turn, from: Address, certificate: &Certificate, is_from_market: bool) {
        let (is_at_market, is_shared) = (turn.carrier.is_at_market(), certificate.batch.chains().count() > 1);
        let congestion = self.pacing.congestion(turn.now, certificate.batch.ward);
        let payee = certificate.certified().find_map(|(_, order)| Some(order.payment()?.0));
        if let Some(payee) = payee.filter(|_| is_from_market && is_shared && !is_at_market) {
            let to = Address::Handset(turn.charter.member(payee).handset);
            turn.send(
                to,
                Class::Expedited,
                &Message::Certified { certificate: certificate.clone(), congestion },
            );
        } else if is_at_market || is_shared {
            self.aggregators[0].announce(turn, certificate, congestion);
        }
        self.hear_certificate(
            turn,
            if is_at_market { Address::Broadcast(Channel::Trade) } else { from },
            certificate,
            is_at_market,
        );
    }

    fn hear_certificate(
        &mut self,
        turn: &mut Turn,
        from: Address,
        certificate: &Certificate,
        is_announced: bool,
    ) -> bool {
        let is_announced =
            is_announced && (turn.carrier.is_at_market() || !matches!(from, Address::Broadcast(_)));
        let heard = Heard { certificate, from, is_announced, is_genuine: OnceCell::new() };
        let mut mattered = false;
        for purse in &mut self.purses {
            let is_paid = purse.till.hear_certificate(turn, &heard);
            if is_paid && turn.carrier.is_at_market() {
                self.sold_at = Some(turn.now);
            }
            mattered |= purse.hear_certificate(turn, &heard) | is_paid;
        }
        mattered
    }

    /// A broadcast of this wallet's has gone on the air.
    pub fn handle_sent(&mut self, turn: &mut Turn, key: Key) {
        self.aggregators.iter_mut().for_each(|aggregator| aggregator.handle_sent(turn.now, key));
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let now = turn.now;
        self.sold_at.take_if(|at| now.since(*at) > STALL_MEMORY || !turn.carrier.is_at_market());
        for aggregator in &mut self.aggregators {
            let ward = aggregator.ward;
            Self::pass_leases(turn, aggregator, &mut self.purses);
            for purse in self.purses.iter_mut().filter(|purse| purse.ward == ward) {
                #[cfg(feature = "lying")]
                if self.never_reads_first {
                    purse.account.must_read_first = false;
                }
                purse.advance(turn, &self.pacing);
                if let Some(handover) = purse.handover.take() {
                    aggregator.take(turn, handover, &self.pacing, self.sold_at.is_some());
                } else if purse.attempt.as_ref().is_none_or(|attempt| attempt.is_unlocking()) {
                    aggregator.withdraw(turn, purse.member);
                }
            }
            aggregator.handle_timeout(turn, &mut self.pacing);
            Self::pass_leases(turn, aggregator, &mut self.purses);
        }
    }

    fn pass_leases(turn: &mut Turn, aggregator: &mut Aggregator, purses: &mut [Purse]) {
        for lease in aggregator.leases.drain(..) {
            purses
                .iter_mut()
                .filter(|it| it.member == lease.payer)
                .for_each(|it| it.hear_lease(turn, lease.until));
        }
    }

    /// The charter has changed, and with it perhaps a payee's key or a member's limit.
    pub fn handle_amendment(&mut self, turn: &mut Turn) {
        self.purses.iter_mut().for_each(|purse| purse.deliveries.rekey(turn, &purse.secret));
        self.handle_timeout(turn);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let aggregators = self.aggregators.iter().filter_map(Aggregator::due);
        self.purses.iter().filter_map(Purse::due).chain(aggregators).min()
    }

    /// Where the handset has to listen, if anywhere. It has one receiver.
    pub fn channel(&self) -> Option<Channel> {
        let rendezvous = self.aggregators.iter().find(|it| it.is_on_rendezvous());
        let is_trading = self.sold_at.is_some()
            || self.purses.iter().any(Purse::awaits_broadcast)
            || self.aggregators.iter().any(Aggregator::awaits_reply);
        rendezvous.map(|it| Channel::Rendezvous(it.ward)).or(is_trading.then_some(Channel::Trade))
    }

    pub fn balance(&self, member: MemberId) -> Option<i128> {
        self.purses.iter().find(|purse| purse.member == member).map(Purse::balance)
    }

    /// Whether the witnesses have borne the balance out since the handset started.
    pub fn is_balance_checked(&self, member: MemberId) -> bool {
        self.purses.iter().any(|purse| purse.member == member && purse.is_checked())
    }

    /// Oldest first for each member.
    pub fn payments(&self) -> Vec<Payment> {
        self.purses.iter().flat_map(Purse::list_payments).collect()
    }

    /// Oldest first.
    pub fn takings(&self) -> Vec<Taking> {
        let mut takings: Vec<_> =
            self.purses.iter().flat_map(|purse| purse.till.takings()).cloned().collect();
        takings.sort_by_key(|taking| taking.received_at);
        takings
    }

    /// The orders that payers have told of by a sale link, certified or not.
    pub fn linked_orders(&self, payee: MemberId) -> Vec<LinkedOrder> {
        let own = self.purses.iter().filter(|purse| purse.member == payee);
        own.flat_map(|purse| purse.till.links.iter()).cloned().collect()
    }

    /// Whether the taking may be an old one, which the handset had forgotten and has been shown again.
    pub fn is_recovered(&self, taking: &Taking) -> bool {
        (self.purses.iter().filter(|purse| purse.member == taking.payee))
            .any(|purse| purse.till.held(taking.payer, taking.seq).is_some_and(|held| held.is_recovered))
    }

    /// Whether a payment that the handset has forgotten may have been this taking's refund. If so it makes no other.
    pub fn may_have_refunded(&self, taking: &Taking) -> bool {
        (self.purses.iter().filter(|purse| purse.member == taking.payee))
            .any(|purse| purse.may_have_refunded(taking.payer, taking.seq))
    }

    /// A certificate from before this may have come here already, and been forgotten.
    pub fn started_at(&self) -> Time {
        self.purses.iter().map(|purse| purse.till.started_at).max().unwrap_or_default()
    }

    /// Whether nothing is pending, and the balances are known to be true.
    pub fn is_settled(&self) -> bool {
        self.purses.iter().all(Purse::is_settled)
    }
}
