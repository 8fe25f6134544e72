//! What a witness tells a member of their account, and how it knows the age of other wards' totals.
//!
//! No two clocks are compared. The witness notes by its own clock when it drew its part of a challenge, and totals that
//! bear that challenge were signed later. All of this is kept only in memory.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Start, Time};
use harrow_charter::{Charter, WardId};
use rand::Rng;

use super::WitnessCore;
use crate::Context;
use crate::papers::{
    AgeSecs, Ceiling, Challenge, Check, Credited, Endorsed, Nonce, OpenPayments, RunningTotals, View,
};

/// An answer to any of the last so many challenges counts, since it may have stood in a queue.
const CHALLENGES_KEPT: usize = 32;

struct Drawn {
    token: u32,
    at: Time,
    /// The handsets' questions that the challenge was drawn for.
    nonces: Vec<Nonce>,
}

/// One other ward's totals here lack nothing that was final at this moment, but for these open payments.
struct Complete {
    at: Time,
    open: OpenPayments,
}

pub struct Freshness {
    /// Oldest first.
    drawn: VecDeque<Drawn>,
    /// Each ward's latest ceiling that the totals held do not yet add up to, and when its challenge was drawn.
    unreached: BTreeMap<WardId, (Time, Ceiling)>,
    complete: BTreeMap<WardId, Complete>,
}

impl Freshness {
    /// At the founding nobody has been paid.
    pub fn new(context: &Context, start: Start) -> Self {
        let wards = (0..context.charter.wards.len()).map(WardId::at).filter(|_| start == Start::Founding);
        let complete =
            wards.map(|ward| (ward, Complete { at: context.now, open: OpenPayments::default() })).collect();
        Self { drawn: VecDeque::new(), unreached: BTreeMap::new(), complete }
    }
}

impl WitnessCore {
    /// Adds this seat's part. Totals that answer the challenge will be later than the questions with these nonces.
    pub fn add_to_challenge(&mut self, context: &mut Context, challenge: &mut Challenge, nonces: &[Nonce]) {
        let (drawn, token) = (&mut self.freshness.drawn, context.dice.random_range(1..=u32::MAX));
        drawn.drain(..drawn.len().saturating_sub(CHALLENGES_KEPT - 1));
        drawn.push_back(Drawn { token, at: context.now, nonces: nonces.into() });
        challenge.0[self.seat] = token;
    }

    /// For totals that have just been entered in the books. Each member's total here is a set of payments that the other
    /// ward has certified, so when all of them add up to its ceiling, each is whole.
    pub(super) fn note_totals(&mut self, totals: &Endorsed<RunningTotals>, charter: &Charter) {
        let Freshness { drawn, unreached, complete } = &mut self.freshness;
        if let Some(ceiling) = &totals.body.ceiling
            && let Some(&Drawn { at, .. }) =
                drawn.iter().find(|it| it.token == ceiling.challenge.0[self.seat])
            && complete.get(&totals.ward).is_none_or(|it| it.at <= at)
        {
            unreached.insert(totals.ward, (at, ceiling.clone()));
        }
        let held = self.books.paid_between(totals.ward, self.ward, charter);
        let reached = unreached.extract_if(totals.ward..=totals.ward, |_, (_, it)| it.certified == held);
        complete.extend(reached.map(|(ward, (at, ceiling))| (ward, Complete { at, open: ceiling.open })));
    }

    /// The latest moment as of which this seat is known to hold all of another ward's totals.
    pub fn complete_at(&self, ward: WardId) -> Option<Time> {
        self.freshness.complete.get(&ward).map(|it| it.at)
    }

    pub fn other_wards(&self, charter: &Charter) -> impl Iterator<Item = WardId> + use<> {
        let own = self.ward;
        (0..charter.wards.len()).map(WardId::at).filter(move |&ward| ward != own)
    }

    /// How much older the other wards' totals are than the question with this nonce, at most.
    pub fn age_of_totals(&self, now: Time, nonce: Nonce, charter: &Charter) -> AgeSecs {
        let known_at =
            self.freshness.drawn.iter().find(|it| it.nonces.contains(&nonce)).map_or(now, |it| it.at);
        let oldest =
            self.other_wards(charter).map(|ward| self.complete_at(ward)).min().unwrap_or(Some(now))?;
        known_at.since(oldest).as_micros().div_ceil(1_000_000).try_into().ok()
    }

    /// Adds this seat's view of the account, and says whether it did. A liar denies everything, which would leave an old
    /// disk in peace.
    pub fn add_view(&self, context: &Context, check: &mut Check) -> bool {
        let (member, charter) = (check.member, context.charter);
        let own_open =
            self.open_payments(self.ward, charter).into_iter().filter(|(payee, _)| *payee == member);
        let own_open = own_open.map(|(_, total)| total).sum();
        let credited = |ward| {
            let open = match self.freshness.complete.get(&ward) {
                _ if ward == self.ward => Some(own_open),
                Some(stated) => stated.open.to(member),
                None => Credited::default().open,
            };
            Credited { certified: self.books.paid_by(ward, member), open }
        };
        let credited = Vec::from_iter((0..charter.wards.len()).map(WardId::at).map(credited));
        let view = if self.is_lying() {
            let credited = credited.iter().map(|_| Credited::default()).collect();
            (View { next: 0, is_open: false, edition: 0, credited }, Some(0))
        } else {
            let (next, is_open) = (self.books.account(member).next, self.locks.is_open(member));
            let view = View { next, is_open, edition: charter.edition(), credited };
            (view, self.age_of_totals(context.now, check.nonce, charter))
        };
        let signs = self.may_sign(charter.member(member).ward, true);
        if signs {
            check.add(self.seat, view, &self.secret, charter);
        }
        signs
    }
}
