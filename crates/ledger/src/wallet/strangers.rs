//! Payments from a newcomer whose admission this handset has missed.
//!
//! A certificate verifies without its payer's key. But the till could neither name that payer nor make a receipt that they
//! would accept, so the certificate waits here for the amendment. Nothing is saved: with no receipt, the payer shows it again.

use alloc::collections::VecDeque;

use harrow_charter::{Address, MemberId};

use super::{Heard, Wallet};
use crate::papers::{Certificate, Order};
use crate::turn::Turn;

const WAITING_MAX: usize = 16;

#[derive(Default)]
pub struct Strangers {
    waiting: VecDeque<(Address, Certificate)>,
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
        if heard.certificate.certified().any(|(_, order)| is_strangers(order)) && heard.is_genuine(turn) {
            self.waiting.retain(|(_, other)| other.batch != heard.certificate.batch);
            self.waiting.truncate(WAITING_MAX - 1);
            self.waiting.push_front((heard.from, heard.certificate.clone()));
            self.is_news = true;
        }
    }
}

impl Wallet {
    /// Whether a payment or a witness has just suggested that the charter lacks an amendment.
    pub fn take_want_of_amendment(&mut self) -> bool {
        core::mem::take(&mut self.strangers.is_news)
    }

    /// The charter has changed. Those whose payers it still lacks go back to waiting.
    pub(super) fn hear_strangers_again(&mut self, turn: &mut Turn) {
        for (from, certificate) in core::mem::take(&mut self.strangers.waiting).into_iter().rev() {
            self.hear_certificate(turn, from, &certificate);
        }
    }
}
