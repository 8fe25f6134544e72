//! Handing a batch that has long to wait to a *custodian*: a handset that stays, and merges it with what it already keeps.
//!
//! The two find each other on the common channel, and the orders pass in the ward's room, each with its own signature. So the
//! custodian can put a longer chain in the place of a shorter, drop what is settled, and find a false one. The giver lets go only
//! of those that the custodian names. A custodian is trusted no more than any aggregator.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Urgency, WardId};
use rand::Rng;

use super::Clerk;
use super::sent::Sent;
use crate::message::{ChainName, Message, Vacancy};
use crate::papers::{SignedOrder, Wire};
use crate::parameters::custody::*;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;

pub enum Transfer {
    /// It seeks no custodian before this.
    Idle {
        until: Time,
    },
    Seeking {
        name: u8,
        tries: u8,
        due: Time,
    },
    /// Once nothing is `left`, it waits until `due` for the custodian's list.
    Giving {
        custodian: Address,
        name: u8,
        left: Vec<SignedOrder>,
        due: Time,
    },
    Answering {
        giver: Address,
        vacancy: Vacancy,
        due: Time,
    },
    Taking {
        giver: Address,
        vacancy: Vacancy,
        name: u8,
        taken: Vec<ChainName>,
        due: Time,
    },
}

impl Transfer {
    pub const IDLE: Self = Self::Idle { until: Time::ZERO };

    pub fn due(&self) -> Option<Time> {
        match *self {
            Self::Idle { .. } => None,
            Self::Seeking { due, .. }
            | Self::Giving { due, .. }
            | Self::Answering { due, .. }
            | Self::Taking { due, .. } => Some(due),
        }
    }

    /// Meanwhile the waiting batch does not leave.
    pub fn is_in_room(&self) -> bool {
        matches!(self, Self::Giving { .. } | Self::Taking { .. })
    }
}

impl Clerk {
    /// The batch that has yet to leave, and can still change.
    pub(super) fn waiting(&mut self) -> Option<&mut Sent> {
        self.sent.iter_mut().find(|it| it.is_waiting())
    }

    /// The orders that it could add to what it keeps.
    fn room_for(&self, turn: &Turn) -> usize {
        Sent::orders_max(turn)
            .saturating_sub(self.sent.iter().find(|it| it.is_waiting()).map_or(0, Sent::len))
    }

    /// One that keeps a batch already answers first, so that a ward's backlog is in as few as can hold it.
    pub fn wait_to_merge(&self, turn: &mut Turn) -> Option<Duration> {
        let keeps = self.sent.iter().any(Sent::is_waiting) && self.room_for(turn) >= ROOM_MIN;
        keeps.then(|| CUSTODIANS_SPREAD.mul_f32(turn.dice.random()))
    }

    pub fn answer_vacancy(&mut self, giver: Address, vacancy: Vacancy, due: Time) {
        if matches!(self.transfer, Transfer::Idle { .. } | Transfer::Answering { .. })
            && !self.room.is_inside()
        {
            self.transfer = Transfer::Answering { giver, vacancy, due };
        }
    }

    pub(super) fn hear_custodian(
        &mut self,
        turn: &Turn,
        from: Address,
        vacancy: u8,
        name: u8,
        room: u8,
    ) -> Option<()> {
        match self.transfer {
            Transfer::Answering { vacancy: own, .. } if own.name == vacancy => self.transfer = Transfer::IDLE,
            Transfer::Seeking { name: own, .. } if own == vacancy => {
                let mut room = usize::from(room);
                let affordable = turn.carrier.reserve().div_duration_f32(CHAIN_AIRTIME) as usize;
                let fits =
                    |it: &&SignedOrder| room.checked_sub(it.chain().len()).map(|it| room = it).is_some();
                let left =
                    Vec::from_iter(self.waiting()?.orders.iter().take_while(fits).take(affordable).copied());
                tracing::debug!(ward = self.ward.0, payers = left.len(), "handing orders to a custodian");
                self.transfer = Transfer::Giving { custodian: from, name, left, due: turn.now + FRAME_PAUSE };
            }
            _ => return None,
        }
        Some(())
    }

    pub(super) fn hear_orders(
        &mut self,
        turn: &mut Turn,
        from: Address,
        (custodian, orders, is_last): (u8, &[SignedOrder], bool),
        bustle: &mut Bustle,
    ) -> Option<()> {
        let &Transfer::Taking { giver, vacancy, name, .. } = &self.transfer else { return None };
        if from != giver {
            return None;
        } else if custodian != name {
            self.transfer = Transfer::IDLE;
            return Some(());
        }
        let mut names = Vec::new();
        for &order in orders {
            if turn.charter.member(order.order.payer).ward != self.ward || !order.signature.is_point() {
                continue;
            }
            if self.waiting().is_none() {
                bustle.hear_queue(turn, self.ward, vacancy.queue);
                self.dispatch_orders(turn, [order].into());
                self.waiting()?.hold_until(turn.now + Duration::from_secs(vacancy.joins_in_s.into()));
            }
            let waiting = self.waiting()?;
            waiting.take_place_of(turn.now, &vacancy);
            names.extend(waiting.merge(turn, order, bustle).then(|| ChainName::of(&order)));
        }
        if let Transfer::Taking { taken, due, .. } = &mut self.transfer
            && !names.iter().all(|it| taken.contains(it)) | is_last
        {
            taken.extend(names);
            *due = if is_last { turn.now } else { turn.now + FRAME_WAIT };
        }
        Some(())
    }

    /// Lets go of the orders that its custodian has named. Those of the household are then another's to see to.
    pub(super) fn hear_taken(&mut self, turn: &mut Turn, from: Address, names: &[ChainName]) -> bool {
        if self.custodian != Some(from)
            && !matches!(self.transfer, Transfer::Giving { custodian, .. } if custodian == from)
        {
            return false;
        }
        let Some(waiting) = self.waiting() else { return false };
        let given = waiting.remove(turn, |it| names.contains(&ChainName::of(it)));
        self.sent.retain(|it| !it.is_emptied());
        if !given.is_empty() {
            let is_spent = turn.carrier.reserve() < CHAIN_AIRTIME * ROOM_MIN as u32;
            let rest = if is_spent { SEEK_AGAIN } else { FRAME_WAIT };
            let until = if self.waiting().is_some() { turn.now + rest } else { turn.now };
            (self.transfer, self.custodian) = (Transfer::Idle { until }, Some(from));
        }
        for chain in Vec::from_iter(given.iter().filter(|it| self.household.contains(&it.order.payer))) {
            self.entrusted.add(chain, from, turn.now, true);
        }
        true
    }

    /// A stall keeps its batch itself.
    pub(super) fn tend_transfer(&mut self, turn: &mut Turn, is_stall: bool, bustle: &Bustle) {
        let (now, ward, room) = (turn.now, self.ward, self.room_for(turn));
        let waiting = self.sent.iter_mut().find(|it| it.is_waiting());
        let is_held_up = |it: &Sent| bustle.has_custodians(turn) && it.is_held_up(turn, bustle);
        let is_seeking = !is_stall && !self.room.is_inside() && waiting.as_deref().is_some_and(is_held_up);
        if matches!(self.transfer, Transfer::Idle { until } if until <= now && is_seeking) {
            let is_large = waiting.as_deref().is_some_and(|it| it.len() > MERGED_MAX);
            let tries = if is_large { CUSTODIANS_TRIES } else { 0 };
            self.transfer = Transfer::Seeking { name: turn.dice.random(), tries, due: now };
        }
        if self.transfer.due().is_none_or(|due| due > now) {
            return;
        }
        self.transfer = match (core::mem::replace(&mut self.transfer, Transfer::IDLE), waiting) {
            (Transfer::Seeking { name, tries, .. }, Some(waiting))
                if tries < TRIES && bustle.has_custodians(turn) =>
            {
                let vacancy = waiting.vacancy(now, name, tries, bustle.queue(turn, ward));
                turn.send(Address::Nearby, Urgency::Payment, &Message::WantCustodian { vacancy });
                let wait = tries
                    .checked_sub(CUSTODIANS_TRIES)
                    .map_or(CUSTODIANS_SPREAD, |it| STALLS_WAIT * (1 << it));
                Transfer::Seeking { name, tries: tries + 1, due: now + wait + ANSWER_MARGIN }
            }
            (Transfer::Seeking { .. }, Some(_)) => Transfer::Idle { until: turn.after_about(SEEK_AGAIN) },
            (Transfer::Giving { custodian, name, mut left, .. }, Some(_)) if !left.is_empty() => {
                // The pause leaves the room to a desk that is open there.
                if turn.carrier.spoke_in_room_at() + FRAME_PAUSE <= now {
                    let message = next_frame(turn, name, &mut left);
                    turn.send(Address::Room(ward), Urgency::Payment, &message);
                }
                let due = now + if left.is_empty() { LIST_WAIT } else { FRAME_PAUSE };
                Transfer::Giving { custodian, name, left, due }
            }
            (Transfer::Giving { custodian, .. }, Some(_)) => {
                self.custodian = Some(custodian);
                // It may need its airtime to send the batch after all.
                Transfer::Idle { until: now + VAIN_WAIT }
            }
            (Transfer::Answering { giver, vacancy, .. }, _) => {
                let (name, room) = (turn.dice.random(), room.try_into().unwrap_or(u8::MAX));
                let answer = Message::Custodian { ward, vacancy: vacancy.name, name, room };
                turn.send(Address::Nearby, Urgency::Payment, &answer);
                Transfer::Taking {
                    giver,
                    vacancy,
                    name,
                    taken: Vec::new(),
                    due: now + ANSWER_MARGIN + FRAME_WAIT,
                }
            }
            (Transfer::Taking { taken, .. }, Some(waiting)) if !taken.is_empty() => {
                tracing::debug!(ward = ward.0, orders = waiting.len(), "keeping a batch");
                say_names(turn, Address::Room(ward), ward, &taken, bustle);
                taken.iter().for_each(|it| waiting.owe_name(it.payer));
                waiting.name_at_once(now);
                Transfer::IDLE
            }
            _ => Transfer::IDLE,
        };
    }
}

/// As many of the first orders as fit in a frame.
fn next_frame(turn: &Turn, custodian: u8, left: &mut Vec<SignedOrder>) -> Message {
    let frame = |count: usize| Message::Handover {
        custodian,
        orders: left[..count].into(),
        is_last: count == left.len(),
    };
    let fits = |count: &usize| frame(*count).to_bytes(turn.charter).len() <= turn.carrier.piece_bytes();
    let count = (2..=left.len()).take_while(fits).last().unwrap_or(1);
    let message = frame(count);
    left.drain(..count);
    message
}

pub fn say_names(turn: &mut Turn, to: Address, ward: WardId, names: &[ChainName], bustle: &Bustle) {
    for chains in names.chunks(NAMES_PER_FRAME) {
        let kept = Message::Custody { ward, queue: bustle.queue(turn, ward), chains: chains.into() };
        turn.send(to, Urgency::Payment, &kept);
    }
}
