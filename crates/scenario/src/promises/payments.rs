//! A payment is what its payer signed and five witnesses certified, and its payer is told the truth.

use std::collections::BTreeMap;

use harrow_charter::QUORUM;
use harrow_node::{Notice, Outcome};

use super::{Case, Inquiry};

impl Inquiry<'_> {
    pub(super) fn check_certificates(&mut self) {
        let mut last_shown = BTreeMap::new();
        for (at, notice) in self.notices() {
            let Notice::Received(taking) = notice else { continue };
            let (number, case) = ((taking.payer, taking.seq), Case::Number(taking.payer, taking.seq));
            let seats = self.scenario.charter.witnesses(taking.payer);
            let signers = seats.iter().filter(|seat| taking.signers.contains(seat)).count();
            self.demand(
                signers >= QUORUM && !taking.certificate.is_empty(),
                "five of the payer's seven sign",
                case,
            );

            let first = self.fates.certified[&number].taking;
            if (first.payee, first.amount) != (taking.payee, taking.amount) {
                self.demand(false, "one certificate for each sequence number", case);
            } else if let Some(before) = last_shown.insert(number, at) {
                let was_erased = self.fates.was_erased(self.scenario.handset_of(taking.payee), before, at);
                self.demand(was_erased, "a payee is shown a payment once", case);
            }
        }
        for (&(payer, seq), certified) in &self.fates.certified {
            let promise = if certified.signed.is_some() {
                "a request is paid once"
            } else {
                "only what the payer signed is paid"
            };
            self.demand(certified.payment.is_some(), promise, Case::Number(payer, seq));
        }
    }

    pub(super) fn check_outcomes(&mut self) {
        let mut first_shown = BTreeMap::new();
        for (_, notice) in self.notices() {
            if let Notice::Shown { request, outcome } = *notice {
                let first = *first_shown.entry(request).or_insert(outcome);
                self.demand(first == outcome, "an outcome never changes", Case::Request(request));
            }
        }
        for payment in &self.fates.payments {
            let (holds, promise) = match payment.outcome() {
                Some(Outcome::Completed) => {
                    (payment.arrived.is_some(), "completed only once the payee holds the certificate")
                }
                Some(Outcome::Refused | Outcome::Released) => {
                    (payment.arrived.is_none(), "refused or released means unpaid")
                }
                None => (payment.erased.is_some(), "nothing stays pending"),
            };
            self.demand(holds, promise, Case::Request(payment.request));
        }
        for payment in self.fates.owed(self.scenario) {
            self.demand(
                payment.arrived.is_some(),
                "an affordable payment is paid",
                Case::Request(payment.request),
            );
        }
    }
}
