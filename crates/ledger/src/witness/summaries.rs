//! Summaries for handsets that have started. `wallet/freshness.rs` says what they are for.
//!
//! Only the payers' wards know what a member has been paid. So a witness asks each other ward about all the members
//! who are waiting, in one message. It asks the seat with its own number, so that a handset which asks three seats
//! hears from three relays in every ward. That seat answers for the asker's whole ward if that is little longer, and
//! the answer is cached. It serves every handset that has neither started nor been paid since it was asked for, so
//! when a whole valley starts at once, nearly every question is answered on the spot.
//!
//! Nothing here is saved: the handset asks again.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Class, MemberId, WardId};
use rand::Rng;

use super::Witness;
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::rules::Seq;
use crate::turn::Turn;

/// As many members as can be named in one frame. Further questions that would have to wait are dropped.
const ASKERS_MAX: usize = 64;
/// For each member of the ward. The other wards are asked at most once in the sum.
const REFRESH_GAP: Duration = Duration::from_secs(2);
/// The same while a payment is waiting for a summary.
const URGENT_REFRESH_GAP: Duration = Duration::from_millis(150);
/// A summary goes out without the wards that have not answered this long after they were asked.
const ANSWER_WAIT: Duration = Duration::from_secs(1200);
/// An answer covers a whole ward if that fits a frame, or has at most so many totals for each member who was named.
const TOTALS_IN_FRAME: usize = 32;
const READ_AHEAD: usize = 4;

#[derive(Default)]
pub struct Summaries {
    askers: BTreeMap<MemberId, Asker>,
    /// The latest question to the other wards.
    refresh: Option<Refresh>,
    cache: BTreeMap<WardId, Cached>,
    pub due: Option<Time>,
}

struct Asker {
    address: Address,
    nonce: Nonce,
    class: Class,
    /// Totals that were asked for before this are of no use to it.
    since: Time,
    /// When it is answered with whatever there is. It is set once the other wards have been asked.
    until: Time,
}

#[derive(Clone)]
struct Refresh {
    nonce: Nonce,
    at: Time,
    members: Vec<MemberId>,
}

/// One other ward's latest answer.
struct Cached {
    to: Refresh,
    is_whole: bool,
    /// The totals that are not zero.
    paid: BTreeMap<MemberId, Checksum>,
}

impl Summaries {
    fn cached(&self, ward: WardId, member: MemberId, since: Time) -> Option<Checksum> {
        let covers = |it: &&Cached| it.to.at >= since && (it.is_whole || it.to.members.contains(&member));
        Some(self.cache.get(&ward).filter(covers)?.paid.get(&member).copied().unwrap_or(Checksum::of(0)))
    }
}

impl Witness {
    pub(super) fn hear_ask_summary(
        &mut self,
        turn: &mut Turn,
        member: MemberId,
        address: Address,
        nonce: Nonce,
        unchanged_min: u32,
    ) {
        let since = turn.now - Duration::from_secs(60) * unchanged_min;
        let asker = Asker { address, nonce, class: turn.class, since, until: Time::NEVER };
        if self.is_awake() && !self.answer_summary(turn, member, &asker) {
            let askers = &mut self.summaries.askers;
            if askers.len() < ASKERS_MAX || askers.contains_key(&member) {
                askers.insert(member, asker);
                self.serve_askers(turn);
            }
        }
    }

    pub(super) fn tend_summaries(&mut self, turn: &mut Turn) {
        if self.summaries.due.is_some_and(|due| due <= turn.now) {
            self.serve_askers(turn);
        }
    }

    /// Answers those who can be answered, and asks the other wards about the rest as soon as it may.
    fn serve_askers(&mut self, turn: &mut Turn) {
        let mut askers = core::mem::take(&mut self.summaries.askers);
        askers.retain(|&member, asker| !self.answer_summary(turn, member, asker));
        self.summaries.askers = askers;
        if self.next_refresh(turn).is_some_and(|at| at <= turn.now) {
            self.refresh_totals(turn);
        }
        let waits = self.summaries.askers.values().map(|asker| asker.until);
        self.summaries.due = waits.chain(self.next_refresh(turn)).min();
    }

    fn next_refresh(&self, turn: &Turn) -> Option<Time> {
        let askers = self.summaries.askers.values();
        let class = askers.filter(|asker| asker.until == Time::NEVER).map(|asker| asker.class).min()?;
        let each = if class == Class::Expedited { URGENT_REFRESH_GAP } else { REFRESH_GAP };
        let gap = each * turn.charter.ward(self.ward).members.len() as u32;
        Some(self.summaries.refresh.as_ref().map_or(turn.now, |last| last.at + gap))
    }

    fn refresh_totals(&mut self, turn: &mut Turn) {
        let (nonce, members) =
            (Nonce(turn.dice.random()), Vec::from_iter(self.summaries.askers.keys().copied()));
        for ward in (0..turn.charter.wards.len()).map(WardId::at).filter(|&ward| ward != self.ward) {
            let state = &self.summaries;
            let lacking = state.askers.iter().filter(|&(&of, it)| state.cached(ward, of, it.since).is_none());
            if let Some(class) = lacking.map(|(_, asker)| asker.class).min() {
                let question = Message::AskPaid { ward, asker: self.ward, nonce, members: members.clone() };
                turn.send(self.counterpart(turn, ward), class, &question);
            }
        }
        self.summaries.askers.values_mut().for_each(|it| it.until = it.until.min(turn.now + ANSWER_WAIT));
        self.summaries.refresh = Some(Refresh { nonce, at: turn.now, members });
    }

    /// A message from a relay that may sit in another ward.
    pub(super) fn handle_counterpart(&mut self, turn: &mut Turn, from: Address, message: &Message) {
        match *message {
            Message::AskPaid { asker, nonce, ref members, .. }
                if self.is_awake()
                    && members.len() <= ASKERS_MAX
                    && from == self.counterpart(turn, asker) =>
            {
                let mut paid = self.totals(&turn.charter.ward(asker).members);
                let is_whole = paid.len() <= TOTALS_IN_FRAME.max(READ_AHEAD * members.len());
                paid.retain(|(member, _)| is_whole || members.contains(member));
                let answer = Message::Paid { ward: asker, payer: self.ward, nonce, is_whole, paid };
                turn.send(from, turn.class, &answer);
            }
            Message::Paid { payer, nonce, is_whole, ref paid, .. }
                if from == self.counterpart(turn, payer) =>
            {
                if let Some(to) = self.summaries.refresh.clone().filter(|it| it.nonce == nonce) {
                    let paid = paid.iter().copied().collect();
                    self.summaries.cache.insert(payer, Cached { to, is_whole, paid });
                    self.serve_askers(turn);
                }
            }
            _ => {}
        }
    }

    fn counterpart(&self, turn: &Turn, ward: WardId) -> Address {
        Address::Relay(turn.charter.ward(ward).seats[self.seat])
    }

    /// What this ward has paid a member or voted to. A liar denies it all, which would leave an old backup in peace.
    fn total(&self, member: MemberId) -> Checksum {
        let total = self.books.paid_to(member).certified + self.locks.voted_to(member);
        Checksum::of(if self.is_lying() { 0 } else { total })
    }

    fn totals(&self, members: &[MemberId]) -> Vec<(MemberId, Checksum)> {
        members.iter().map(|&it| (it, self.total(it))).filter(|(_, it)| *it != Checksum::of(0)).collect()
    }

    /// Says whether it did: it waits for every ward's total until the asker's time is up.
    fn answer_summary(&self, turn: &mut Turn, member: MemberId, asker: &Asker) -> bool {
        let of_ward = |ward| match ward == self.ward {
            true => Some(self.total(member)),
            false => self.summaries.cached(ward, member, asker.since),
        };
        let paid: Vec<_> = (0..turn.charter.wards.len()).map(WardId::at).map(of_ward).collect();
        if paid.contains(&None) && turn.now < asker.until {
            return false;
        }
        let used = self.books.account(member).next.saturating_add(Seq::from(self.locks.is_open(member)));
        let summary = Summary { used: if self.is_lying() { 0 } else { used }, paid };
        turn.send(asker.address, asker.class, &Message::Summary { member, nonce: asker.nonce, summary });
        true
    }
}
