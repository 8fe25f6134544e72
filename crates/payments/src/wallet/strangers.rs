//! Payments that this handset cannot take until it has an amendment that it missed.
//!
//! A certificate verifies without its payer's key. But the till could neither name that payer nor make a receipt that they
//! would accept, so the certificate waits here for the amendment. Nothing is saved: with no receipt, the payer shows it again.
//! A certificate that fails its check waits too, since a relay that replaced another may have signed it.

use alloc::collections::VecDeque;

use harrow_charter::stewardship::Change;
use harrow_charter::{Address, MemberId};

use super::{Heard, Wallet};
use crate::papers::{Certificate, Order};
use crate::turn::Turn;

const WAITING_MAX: usize = 16;

#[derive(Default)]
pub struct Strangers {
    waiting: VecDeque<(Address, Certificate)>,
    /// Anyone can forge these, so they take no room from the others and keep the handset from nothing.
    unverified: VecDeque<(Address, Certificate)>,
    /// One has come, or a witness has refused this handset's tag, since [`Wallet::take_want_of_amendment`] was last called.
    pub(super) is_news: bool,
}

impl Strangers {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Keeps the certificate if a stranger pays `payee` in it.
    pub(super) fn hear(&mut self, turn: &Turn, heard: &Heard, payee: MemberId) {
        let is_strangers = |order: &Order| {
            order.payment().is_some_and(|(to, _)| to == payee) && !turn.charter.is_member(order.payer)
        };
        if heard.certificate.certifies_any(is_strangers) && heard.is_genuine(turn) {
            keep(&mut self.waiting, heard);
            self.is_news = true;
        }
    }

    /// Keeps the certificate if it has failed its check, and would pay `payee`.
    pub(super) fn note_failure(&mut self, heard: &Heard, payee: MemberId) {
        let mut payments = heard.certificate.certified().filter_map(|(_, order)| order.payment());
        if matches!(heard.verified.get(), Some(None)) && payments.any(|(to, _)| to == payee) {
            keep(&mut self.unverified, heard);
        }
    }
}

fn keep(kept: &mut VecDeque<(Address, Certificate)>, heard: &Heard) {
    kept.retain(|(_, other)| other.batch != heard.certificate.batch);
    kept.truncate(WAITING_MAX - 1);
    kept.push_front((heard.from, heard.certificate.clone()));
}

impl Wallet {
    /// Whether a payment or a witness has just suggested that the charter lacks an amendment.
    pub fn take_want_of_amendment(&mut self) -> bool {
        let drawers = self.purses.iter_mut().flat_map(|purse| &mut purse.till.drawers);
        let is_news = core::mem::take(&mut self.strangers.is_news);
        drawers.fold(is_news, |is_wanted, drawer| drawer.backfill.take_want_of_amendment() | is_wanted)
    }

    /// The charter has changed. Those that still cannot be taken go back to waiting.
    pub(super) fn hear_strangers_again(&mut self, turn: &mut Turn) {
        let mut kept = core::mem::take(&mut self.strangers.waiting);
        // Only a replacement changes the keys that sign certificates.
        if turn.charter.amendments().last().is_some_and(|it| matches!(it.change, Change::Replace { .. })) {
            kept.append(&mut self.strangers.unverified);
        }
        for (from, certificate) in kept.into_iter().rev() {
            self.hear_certificate(turn, from, None, &certificate);
        }
    }
}
