//! Finding the payments that were called out while a stall was out of earshot.
//!
//! Their payers can only ask after them one at a time, among the texts, which takes hours while a market trades. A check would
//! find them, and waits for the market to end. So a till that has left in the midst of trade, or has restarted, *sweeps*: it asks
//! each of the market's wards to name what it lacks, and `shortfall.rs` fetches that in one certificate. The names are one
//! seat's word, and nothing is concluded from them. Nothing here is saved, since a start begins a sweep.
//!
//! The question is an aside, so relays carry it only with what the market's batches leave them. What follows from it is not.

use alloc::collections::BTreeSet;

use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, WardId};
use rand::Rng;

use super::bustle::Bustle;
use super::drawer::Drawer;
use super::shortfall::are_fetched;
use super::till::Till;
use crate::message::{AskListing, Listing, Nonce, Request, Try};
use crate::parameters::backfill::LISTED_MAX;
use crate::parameters::shortfall::{LOOK, RETRY};
use crate::parameters::sweep::{GAP_MAX, SETTLING, STALL_MEMORY, STALL_TAKINGS, TRIES_MAX};
use crate::query::ask;
use crate::turn::Turn;

/// Whether a till is within earshot of its market's calls.
#[derive(Default)]
pub struct Stall(Option<Look>);

struct Look {
    due: Time,
    last: Seen,
}

/// What the last look found.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Seen {
    Trade,
    Lull,
    /// There has been none since the start.
    Nothing,
}

impl Stall {
    pub fn after_start(now: Time, has_takings: bool) -> Self {
        Self(has_takings.then_some(Look { due: now + LOOK, last: Seen::Nothing }))
    }

    /// A payment to it has been called out at a market.
    pub fn hear_call(&mut self, now: Time) {
        self.0.get_or_insert(Look { due: now + LOOK, last: Seen::Trade });
    }

    pub fn due(&self) -> Option<Time> {
        self.0.as_ref().map(|it| it.due)
    }
}

/// Of one ward's payments.
pub struct Sweep {
    due: Time,
    page: u32,
    /// The question that is unanswered, and how often it has been asked.
    asked: Option<AskListing>,
    tries: u16,
    /// Until the next sweep, if this one finds anything in a jam.
    gap: Duration,
}

impl Sweep {
    pub fn at(due: Time) -> Self {
        Self { due, page: 0, asked: None, tries: 0, gap: SETTLING }
    }

    pub fn is_asked(&self) -> bool {
        self.asked.is_some()
    }

    pub fn due(&self) -> Time {
        self.due
    }
}

impl Till {
    pub(super) fn tend_stall(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let Some(Look { last, .. }) = self.stall.0.take_if(|it| it.due <= turn.now) else { return };
        let is_at_market = bustle.is_at_market(turn);
        if is_at_market {
            let last = if bustle.is_brisk(turn.now) { Seen::Trade } else { Seen::Lull };
            self.stall.0 = Some(Look { due: turn.now + LOOK, last });
        }
        let has_missed_calls = match last {
            Seen::Trade => !is_at_market,
            Seen::Lull => false,
            // At any other time the check that follows a start is not kept waiting.
            Seen::Nothing => turn.carrier.is_market_day() || turn.carrier.is_jammed(),
        };
        if has_missed_calls {
            for ward in self.customers_wards(turn) {
                tracing::debug!(
                    member = self.member.0,
                    ward = ward.0,
                    "the stall has missed calls, and will sweep"
                );
                let due = turn.after_about(SETTLING);
                self.drawers[ward.index()].sweep.get_or_insert(Sweep::at(due));
            }
        }
    }

    /// Those of the large markets where it has lately kept a stall. Elsewhere the relays have room for a payer's question.
    fn customers_wards(&self, turn: &Turn) -> BTreeSet<WardId> {
        let takings = self.drawers.iter().flat_map(|drawer| drawer.held.values());
        let payers =
            takings.filter(|it| turn.date().since(it.received_on) < STALL_MEMORY).map(|it| it.taking.payer);
        let payers = payers.filter(|&it| are_fetched(turn, it)).skip(STALL_TAKINGS - 1);
        payers.flat_map(|it| turn.charter.fellow_wards(turn.charter.member(it).ward)).collect()
    }
}

impl Drawer {
    pub fn tend_sweep(&mut self, turn: &mut Turn) {
        let Some(mut sweep) = self.sweep.take_if(|it| it.due <= turn.now) else { return };
        // A backfill fetches all that a sweep would.
        if sweep.tries >= TRIES_MAX || self.backfill.is_running() {
            return;
        }
        let (member, held, page) = (self.held.payee(), self.held.total(), sweep.page);
        let question = AskListing { member, held, page, salt: Nonce(turn.dice.random()), sales: [].into() };
        // A late answer to an earlier try still counts.
        let request = Request::Sweep(sweep.asked.get_or_insert(question).clone());
        ask(turn, self.held.ward(), request, Try { number: sweep.tries, is_urgent: true });
        self.sweep = Some(Sweep { due: turn.after_about(RETRY), tries: sweep.tries + 1, ..sweep });
    }

    pub fn hear_swept(&mut self, turn: &mut Turn, key: &AgreementKey, from: Address, listing: &Listing) {
        let (held, ward): (_, WardId) = (&self.held, self.held.ward());
        let is_answered = |it: &mut Sweep| {
            it.asked
                .as_ref()
                .is_some_and(|asked| listing.seat(from, (ward, asked), key, turn.charter).is_some())
        };
        let Some(Sweep { page, gap, .. }) = self.sweep.take_if(is_answered) else { return };
        let is_lacking = |&&(payer, seq): &&_| {
            turn.charter.is_member(payer) && !held.contains_key(&(payer, seq)) && !held.is_in_base(payer, seq)
        };
        let lacking = listing.payments.iter().take(LISTED_MAX).filter(is_lacking);
        if !self.shortfall.add_named(turn.now, lacking.copied()) {
            return;
        }
        if listing.has_more && page as usize <= held.len() / LISTED_MAX {
            self.sweep = Some(Sweep { page: page + 1, gap, ..Sweep::at(turn.now) });
        } else if turn.carrier.is_jammed() {
            // More may be on their way to the ward.
            let gap = (gap * 2).min(GAP_MAX);
            self.sweep = Some(Sweep { gap, ..Sweep::at(turn.after_about(gap)) });
        }
    }
}
