//! The household's chains that other handsets have taken. While such a batch waits, a payer's next order is signed at once and
//! sent to it in a longer chain. So it goes out no later than the one before, and no order goes twice.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use super::Assurance;
use crate::message::{ChainName, Message};
use crate::papers::SignedOrder;
use crate::parameters::custody::{LENGTHEN, LENGTHENINGS};
use crate::parameters::rooms::FOLLOW_WAIT;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;

/// An order can be lengthened at a desk until this long before that closes.
const LAST_OFFER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Entrusted(BTreeMap<MemberId, Chain>);

struct Chain {
    /// The number of its last order.
    last: Seq,
    clerk: Address,
    /// When the clerk means to close the batch, at the latest.
    closes_at: Time,
    stage: Stage,
    /// Whether later orders no longer wait for its certificate.
    is_overdue: bool,
    longer: Option<Longer>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The batch is to leave as it closes.
    Gathered,
    /// It waits after that, in earshot of the common channel.
    Waiting,
    Departed,
}

/// What has been signed since, and is not known to be in the batch.
struct Longer {
    chain: SignedOrder,
    offers: u32,
    due: Time,
}

impl Chain {
    fn offer_at(&self) -> Option<Time> {
        let longer =
            self.longer.as_ref().filter(|it| self.stage == Stage::Waiting && it.offers < LENGTHENINGS)?;
        Some(longer.due.max(self.closes_at + LENGTHEN.first))
    }
}

impl Entrusted {
    pub fn add(&mut self, chain: &SignedOrder, clerk: Address, closes_at: Time, is_to_wait: bool) {
        let (last, stage) = (chain.last().seq, if is_to_wait { Stage::Waiting } else { Stage::Gathered });
        self.0.insert(
            chain.order.payer,
            Chain { last, clerk, closes_at, stage, is_overdue: false, longer: None },
        );
    }

    pub fn forget(&mut self, payer: MemberId) {
        self.0.remove(&payer);
    }

    pub fn due(&self) -> Option<Time> {
        let follow_at = |it: &Chain| (!it.is_overdue).then_some(it.closes_at + FOLLOW_WAIT);
        self.0.values().flat_map(|it| [follow_at(it), it.offer_at()]).flatten().min()
    }

    pub fn is_at_desk(&self, now: Time, payer: MemberId) -> bool {
        self.0.get(&payer).is_some_and(|it| now + LAST_OFFER < it.closes_at)
    }

    pub fn may_lengthen(&self, now: Time, payer: MemberId) -> bool {
        self.is_at_desk(now, payer) || self.0.get(&payer).is_some_and(|it| it.stage == Stage::Waiting)
    }

    /// The number of the chain's last order, once its certificate is slow to come.
    pub fn overdue(&self, now: Time, payer: MemberId) -> Option<Seq> {
        self.0.get(&payer).filter(|it| it.closes_at + FOLLOW_WAIT <= now).map(|it| it.last)
    }

    /// In a rush the common channel has no room for it, so it waits as a receipt does.
    pub fn lengthen(&mut self, turn: &mut Turn, chain: SignedOrder, bustle: &Bustle) {
        if let Some(held) = self.0.get_mut(&chain.order.payer) {
            let wait = bustle.receipt_spread(turn.now).mul_f32(turn.dice.random());
            held.longer = Some(Longer { chain, offers: 0, due: turn.now + wait });
        }
    }

    /// The speaker has these chains, whoever had them before.
    pub fn hear_names(&mut self, from: Address, names: &[ChainName]) {
        for (&payer, held) in &mut self.0 {
            if let Some(longer) = held.longer.take_if(|it| names.contains(&ChainName::of(&it.chain))) {
                held.last = longer.chain.last().seq;
            }
            if names.contains(&ChainName::new(payer, held.last)) {
                held.clerk = from;
            }
        }
    }

    /// A clerk has said that its batch has left, or is still in hand.
    pub fn hear_word(
        &mut self,
        turn: &Turn,
        ward: WardId,
        from: Address,
        has_left: bool,
        bustle: &Bustle,
    ) -> Vec<Assurance> {
        let assure = |(&payer, held): (&MemberId, &mut Chain)| {
            held.closes_at = held.closes_at.min(turn.now);
            if has_left {
                held.stage = Stage::Departed;
            } else if held.stage == Stage::Gathered && bustle.has_custodians(turn) {
                held.stage = Stage::Waiting;
            }
            let wait =
                if held.stage == Stage::Departed { Duration::ZERO } else { bustle.queue_wait(turn, ward) };
            Assurance { payer, at: turn.now + wait, is_hearsay: true }
        };
        self.0.iter_mut().filter(|(_, it)| it.clerk == from).map(assure).collect()
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) {
        for held in self.0.values_mut() {
            held.is_overdue = held.closes_at + FOLLOW_WAIT <= turn.now;
            if held.offer_at().is_some_and(|at| at <= turn.now)
                && let Some(longer) = &mut held.longer
            {
                if bustle.has_custodians(turn) {
                    turn.send(Address::Nearby, Urgency::Payment, &Message::Lengthen { order: longer.chain });
                }
                (longer.due, longer.offers) =
                    (turn.after_about(LENGTHEN.after(longer.offers)), longer.offers + 1);
            }
        }
    }
}
