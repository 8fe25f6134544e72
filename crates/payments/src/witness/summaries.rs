//! Summaries for handsets that have started. `wallet/freshness.rs` says what they are for.
//!
//! Only the payers' wards know what a member has been paid. So a witness asks each other ward about all the members
//! who are waiting, in one message. It asks the seat with its own number, so that a handset which asks five seats
//! hears from five relays in every ward. That seat answers for the asker's whole ward if that is little longer, and
//! the answer is cached. It serves every handset that has neither started nor been paid since it was asked for, so
//! when a whole valley starts at once, nearly every question is answered on the spot.
//!
//! Nothing here is saved: the handset asks again.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, WardId};
use rand::Rng;

use super::Witness;
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::papers::Wire;
use crate::turn::{Backoff, Turn};

/// As many members as can be named in one frame. Further questions that would have to wait are dropped.
const ASKERS_MAX: usize = 64;
/// For each member of the ward. The other wards are asked at most once in the sum.
const REFRESH_GAP: Duration = Duration::from_secs(2);
/// The same while a payment is waiting for a summary.
const URGENT_REFRESH_GAP: Duration = Duration::from_millis(150);
/// A summary goes out without the wards that have not answered this long after they were asked.
const ANSWER_WAIT: Duration = Duration::from_secs(1200);
/// A question that a ward has not answered is most likely in a queue. It is repeated this seldom, unless a payment waits.
const ASK_AGAIN: Backoff = Backoff::secs(1200, 3 * 3600);
/// An answer covers a whole ward if that fits a frame, or has at most so many totals for each member who was named.
const TOTALS_IN_FRAME: usize = 32;
const READ_AHEAD: usize = 4;

#[derive(Default)]
pub struct Summaries {
    askers: BTreeMap<MemberId, Asker>,
    /// When the other wards were last asked.
    refreshed_at: Option<Time>,
    /// One question for each ward. It stays the same until it is answered, so that a slow answer still counts and a relay's
    /// queue holds it once.
    unanswered: BTreeMap<WardId, Unanswered>,
    cache: BTreeMap<WardId, Cached>,
    pub due: Option<Time>,
}

struct Asker {
    address: Address,
    /// Its nonce, and for how long it said that its till was unchanged.
    question: (Nonce, u32),
    is_urgent: bool,
    /// Totals that were asked for before this are of no use to it.
    since: Time,
    /// When it is answered with whatever there is. It is set once the other wards have been asked.
    until: Time,
    /// Whether each ward that it waits for has a question to answer.
    is_asked_for: bool,
}

struct Unanswered {
    question: Refresh,
    tries: u32,
    again_at: Time,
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

impl Cached {
    fn covers(&self, member: MemberId, since: Time) -> bool {
        self.to.at >= since && (self.is_whole || self.to.members.contains(&member))
    }
}

impl Summaries {
    fn cached(&self, ward: WardId, member: MemberId, since: Time) -> Option<Checksum> {
        let answer = self.cache.get(&ward).filter(|it| it.covers(member, since))?;
        Some(answer.paid.get(&member).copied().unwrap_or(Checksum::of(0)))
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
        is_urgent: bool,
    ) {
        let since = turn.now - Duration::from_secs(60) * unchanged_min;
        let question = (nonce, unchanged_min);
        let asker = Asker { address, question, is_urgent, since, until: Time::NEVER, is_asked_for: false };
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
        let is_urgent = askers.filter(|asker| !asker.is_asked_for).map(|asker| asker.is_urgent).max()?;
        let each = if is_urgent { URGENT_REFRESH_GAP } else { REFRESH_GAP };
        let gap = each * turn.charter.ward(self.ward).members.len() as u32;
        Some(self.summaries.refreshed_at.map_or(turn.now, |at| at + gap))
    }

    fn refresh_totals(&mut self, turn: &mut Turn) {
        let (nonce, members) =
            (Nonce(turn.dice.random()), Vec::from_iter(self.summaries.askers.keys().copied()));
        let fresh = Refresh { nonce, at: turn.now, members };
        for ward in (0..turn.charter.wards.len()).map(WardId::at).filter(|&ward| ward != self.ward) {
            let state = &self.summaries;
            let lacking = state.askers.iter().filter(|&(&of, it)| state.cached(ward, of, it.since).is_none());
            if let Some(is_urgent) = lacking.map(|(_, asker)| asker.is_urgent).max() {
                let first = || Unanswered { question: fresh.clone(), tries: 0, again_at: turn.now };
                let open = self.summaries.unanswered.entry(ward).or_insert_with(first);
                if turn.now < open.again_at && !is_urgent {
                    continue;
                }
                (open.again_at, open.tries) = (turn.now + ASK_AGAIN.after(open.tries), open.tries + 1);
                let Refresh { nonce, members, .. } = open.question.clone();
                let question = Message::AskPaid { ward, asker: self.ward, nonce, is_urgent, members };
                turn.send(self.counterpart(turn, ward), Summary::urgency(is_urgent), &question);
            }
        }
        for asker in self.summaries.askers.values_mut() {
            (asker.until, asker.is_asked_for) = (asker.until.min(turn.now + ANSWER_WAIT), true);
        }
        self.summaries.refreshed_at = Some(turn.now);
    }

    /// A message from a relay that may sit in another ward.
    pub(super) fn handle_counterpart(&mut self, turn: &mut Turn, from: Address, message: &Message) {
        match *message {
            Message::AskPaid { asker, nonce, is_urgent, ref members, .. }
                if members.len() <= ASKERS_MAX && from == self.counterpart(turn, asker) =>
            {
                let Some(mut paid) = self.totals(&turn.charter.ward(asker).members) else { return };
                let is_whole = paid.len() <= TOTALS_IN_FRAME.max(READ_AHEAD * members.len());
                paid.retain(|(member, _)| is_whole || members.contains(member));
                let tag = self.paid_tag(turn, asker, self.ward, (nonce, members), (is_whole, &paid));
                let answer = Message::Paid { ward: asker, payer: self.ward, tag, is_whole, paid };
                turn.send(from, Summary::urgency(is_urgent), &answer);
            }
            Message::Paid { payer, tag, is_whole, ref paid, .. } if from == self.counterpart(turn, payer) => {
                let is_answered = |Unanswered { question, .. }: &Unanswered| {
                    let question = (question.nonce, &question.members[..]);
                    tag == self.paid_tag(turn, self.ward, payer, question, (is_whole, paid))
                };
                if self.summaries.unanswered.get(&payer).is_some_and(is_answered)
                    && let Some(Unanswered { question: to, .. }) = self.summaries.unanswered.remove(&payer)
                {
                    let answer = Cached { to, is_whole, paid: paid.iter().copied().collect() };
                    // The question may be older than some who wait. They need another.
                    for (&member, asker) in &mut self.summaries.askers {
                        asker.is_asked_for &= answer.covers(member, asker.since);
                    }
                    self.summaries.cache.insert(payer, answer);
                    self.serve_askers(turn);
                }
            }
            _ => {}
        }
    }

    /// What authenticates one ward's answer to another's question, since a sender is only a claim.
    fn paid_tag(
        &self,
        turn: &Turn,
        asker: WardId,
        payer: WardId,
        (nonce, members): (Nonce, &[MemberId]),
        (is_whole, paid): (bool, &[(MemberId, Checksum)]),
    ) -> Nonce {
        let charter = turn.charter;
        let other = charter.ward(if asker == self.ward { payer } else { asker }).seats[self.seat];
        let said = [
            Message::AskPaid { ward: payer, asker, nonce, is_urgent: false, members: members.into() },
            Message::Paid { ward: asker, payer, tag: nonce, is_whole, paid: paid.into() },
        ];
        let key = self.agreement.shared_with(&charter.relay(other).key, "harrow 2027 totals");
        Nonce::tag(&key, &said.map(|it| it.to_bytes(charter)).concat())
    }

    fn counterpart(&self, turn: &Turn, ward: WardId) -> Address {
        Address::Relay(turn.charter.ward(ward).seats[self.seat])
    }

    /// Those that are not zero. `None` while the witness is waking.
    fn totals(&self, members: &[MemberId]) -> Option<Vec<(MemberId, Checksum)>> {
        let total = |&member| Some((member, Checksum::of(self.core.paid_or_voted(member)?)));
        members.iter().map(total).filter(|it| it.is_none_or(|(_, sum)| sum != Checksum::of(0))).collect()
    }

    /// Says whether it did: it waits for every ward's total until the asker's time is up.
    fn answer_summary(&self, turn: &mut Turn, member: MemberId, asker: &Asker) -> bool {
        let Some(used) = self.core.numbers_used(member) else { return false };
        let of_ward = |ward| match ward == self.ward {
            true => self.core.paid_or_voted(member).map(Checksum::of),
            false => self.summaries.cached(ward, member, asker.since),
        };
        let paid: Vec<_> = (0..turn.charter.wards.len()).map(WardId::at).map(of_ward).collect();
        if paid.contains(&None) && turn.now < asker.until {
            return false;
        }
        let summary = Summary { used, paid };
        let key = Summary::key(&self.agreement, &turn.charter.member(member).key);
        let tag = summary.tag(&key, member, asker.question, turn.charter);
        turn.send(
            asker.address,
            Summary::urgency(asker.is_urgent),
            &Message::Summary { member, tag, summary },
        );
        true
    }
}
