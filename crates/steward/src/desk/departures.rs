//! Finding out whether a member who is leaving stands at zero, with no payment in flight.
//!
//! Any ward can certify a payment to the member, so every ward is asked. A witness answers only once it holds the
//! amendment, and so has stopped voting for new payments from or to them, and only while it has no such vote open.
//! [`halting`] says how many must give the same answer.
//!
//! The same question gives the balance of a frozen member whose opening balance is to be corrected. That can only rise.

use alloc::collections::BTreeMap;
use alloc::string::String;

use harrow_base::{Duration, Time};
use harrow_charter::stewardship::Closure;
use harrow_charter::{Charter, MemberId, RelayId, WardId};
use harrow_ledger::halting::{self, AGREEING_MIN, AGREEING_TO_CLOSE};
use harrow_ledger::witness::NetPosition;
use harrow_payments::{Backoff, Turn};

use super::Asker;
use crate::message::Question;
use crate::pace::{EARNING, affordable, after_patience};

/// The wards are asked one after another, which also gives the amendment time to reach them.
const WARD_PACE: Duration = Duration::from_secs(30);
const AGAIN: Backoff = Backoff::secs(60, 1800);
const TRIES_WHILE_CHANGING: u32 = 2;

/// How far the check on a member who is leaving has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// So many wards have yet to agree: a payment is half done, or two relays are down or behind.
    Checking { wards_left: usize },
    /// The account is at rest, with this balance.
    Settled { balance: i128 },
}

/// Why an opening balance cannot be corrected yet. Each names the member whose balance would fall.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FallError {
    #[error(
        "this lowers the balance of {0}, who may be spending it: freeze them first, and thaw them afterwards"
    )]
    NotFrozen(String),
    #[error(
        "the wards have yet to agree on the balance of {0}: try again in a few minutes. It takes six relays of each ward, and no payment half done"
    )]
    Checking(String),
    #[error(
        "{name} would owe {}.{:02}, which is more than their limit: have them earn it back, or raise their limit. If they have been paid since they were frozen, try again in a few minutes",
        debt / 100,
        debt % 100
    )]
    BelowLimit { name: String, debt: i128 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClosureError {
    #[error(
        "the wards have yet to agree on the balance: try again in a few minutes. It takes all seven of the member's witnesses and six relays of every other ward, so replace any that is dead"
    )]
    Checking,
    #[error("the deputy has signed for another sum than the member's balance: have them make the slip again")]
    OtherBalance,
}

struct Poll {
    /// The opening balance, in the poll of the member's own ward.
    opening: i128,
    /// Each witness's latest answer.
    answers: BTreeMap<RelayId, NetPosition>,
    /// How many must agree.
    needed: usize,
    due: Time,
    tries: u32,
}

impl Poll {
    fn agreed(&self) -> Option<i128> {
        halting::agreed(self.answers.values(), self.needed).map(|position| self.opening + position.net)
    }

    /// Those who have not answered, or everyone if the answers differ.
    fn should_ask(&self, relay: RelayId) -> bool {
        self.answers.get(&relay).is_none_or(|own| self.answers.values().any(|other| other != own))
    }
}

/// The polls, by member, the amendment that halted them, and ward. Nothing is saved: a desk that
/// restarts asks again.
#[derive(Default)]
pub struct Departures(BTreeMap<(MemberId, u32, WardId), Poll>);

impl Departures {
    /// Begins and drops polls, to match the charter.
    pub fn follow(&mut self, turn: &Turn) {
        let charter = turn.charter;
        self.0.retain(|&(member, since, _), _| charter.halted().any(|it| it == (member, since)));
        for (member, since) in charter.halted() {
            for ward in (0..charter.wards.len()).map(WardId::at) {
                let due = turn.now + WARD_PACE * (1 + u32::from(ward.0));
                let poll = Poll { opening: 0, answers: BTreeMap::new(), needed: AGREEING_MIN, due, tries: 0 };
                let poll = self.0.entry((member, since, ward)).or_insert(poll);
                if ward == charter.member(member).ward {
                    poll.opening = charter.opening_balance(member);
                }
            }
        }
    }

    pub fn hear(
        &mut self,
        turn: &mut Turn,
        relay: RelayId,
        poll: (MemberId, u32, WardId),
        answer: NetPosition,
    ) {
        let is_seated = || turn.charter.ward(poll.2).seats.contains(&relay);
        let is_wanted = |it: &Poll| it.agreed().is_none() || !it.answers.contains_key(&relay);
        if let Some(poll) = self.0.get_mut(&poll).filter(|it| is_wanted(it) && is_seated())
            && poll.answers.insert(relay, answer) != Some(answer)
        {
            // The longest waits are for a ward in which nothing changes.
            poll.tries = poll.tries.min(TRIES_WHILE_CHANGING);
            poll.due = poll.due.min(after_patience(turn, AGAIN.after(poll.tries)));
        }
    }

    /// A desk that is not ready could do nothing with the answers, and needs its airtime to become so.
    pub fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker, is_ready: bool) {
        let (now, (count, urgency)) = (turn.now, affordable(turn));
        let due = self.0.iter_mut().filter(|(_, poll)| poll.due <= now && poll.agreed().is_none());
        for (&(member, since, ward), poll) in due {
            if !is_ready || count == 0 {
                poll.due = now + EARNING;
                continue;
            }
            for relay in turn.charter.ward(ward).seats.into_iter().filter(|&relay| poll.should_ask(relay)) {
                asker.ask(turn, relay, Question::Position { member, since, ward }, urgency);
            }
            (poll.due, poll.tries) = (after_patience(turn, AGAIN.after(poll.tries)), poll.tries + 1);
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.0.values().filter(|poll| poll.agreed().is_none()).map(|poll| poll.due).min()
    }

    /// Lets a correction lower an account's balance by so much only if its limit is known to cover that.
    /// `draft` is the charter with the desk's queue.
    pub fn allow_fall(
        &mut self,
        turn: &Turn,
        draft: &Charter,
        (member, hundredths): (MemberId, u64),
    ) -> Result<(), FallError> {
        let name = draft.member(member).name.into();
        let halted = |charter: &Charter| charter.halted().find(|it| it.0 == member);
        let balance = match (halted(draft), self.of(member)) {
            _ if !draft.is_member(member) => return Ok(()),
            (None, _) => return Err(FallError::NotFrozen(name)),
            (since, Some(Departure::Settled { balance })) if since == halted(turn.charter) => balance,
            _ => return Err(FallError::Checking(name)),
        };
        // Another correction may be waiting in the queue.
        let balance = balance + draft.opening_balance(member) - turn.charter.opening_balance(member);
        let debt = i128::from(hundredths) - balance;
        if debt <= draft.credit_limit(member).into() {
            return Ok(());
        }
        // They may have been paid since the wards answered.
        self.0.retain(|&(of, ..), _| of != member);
        self.follow(turn);
        Err(FallError::BelowLimit { name, debt })
    }

    /// Lets an account be closed only if the amount is known to be its balance for good. If not, the asking goes on.
    pub fn allow_closure(&mut self, turn: &Turn, closure: &Closure) -> Result<(), ClosureError> {
        let &Closure { member, since, amount, .. } = closure;
        let settled = Some(Departure::Settled { balance: amount.into() });
        match self.of(member) {
            Some(Departure::Settled { balance }) if balance != amount.into() => {
                return Err(ClosureError::OtherBalance);
            }
            Some(Departure::Settled { .. }) => {}
            _ => return Err(ClosureError::Checking),
        }
        let own = self
            .0
            .get_mut(&(member, since, turn.charter.member(member).ward))
            .ok_or(ClosureError::Checking)?;
        (own.needed, own.due) = (AGREEING_TO_CLOSE, own.due.min(turn.now + WARD_PACE));
        (self.of(member) == settled).then_some(()).ok_or(ClosureError::Checking)
    }

    /// `None` unless the member is [halted](harrow_charter::Charter::halted).
    pub fn of(&self, member: MemberId) -> Option<Departure> {
        let nets = || self.0.iter().filter(|((of, ..), _)| *of == member).map(|(_, poll)| poll.agreed());
        nets().next().map(|_| match nets().sum() {
            Some(balance) => Departure::Settled { balance },
            None => Departure::Checking { wards_left: nets().filter(Option::is_none).count() },
        })
    }
}
