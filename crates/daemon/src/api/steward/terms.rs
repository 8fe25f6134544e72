//! The few seconds for which a payment that may be refused waits, before it is keyed in.

use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use harrow_base::{RequestId, Time};
use harrow_ledger::wallet::Novelty;
use harrow_node::{Handset, Purchase, Terms};

use super::LOOK_GAP;
use crate::api::{Caller, Problem};
use crate::driver::Turn;
use crate::hold;

/// See [`Handset::check_terms`]. A repeat of a request that has this `id` does not wait.
pub(in crate::api) async fn await_terms(
    caller: &Caller,
    id: RequestId,
    purchase: &Purchase,
) -> Result<Terms, Problem> {
    let (began, mut waited) = (Instant::now(), None);
    loop {
        let purchase = purchase.clone();
        let look = move |turn: Turn<Handset>| turn.node.check_terms(turn.now, id, &purchase, waited);
        if let Some(terms) = caller.handle.ask(look).await? {
            return Ok(terms);
        }
        tokio::time::sleep(LOOK_GAP).await;
        waited = Some(began.elapsed());
    }
}

type Request = (RequestId, Purchase, Novelty);

/// The payments that are waiting. One that is saved while pending can be refused only with a certificate, and one that is not
/// saved may not be shown. So each is saved early only if a client asks for a list, or to release a payment.
#[derive(Clone, Default)]
pub struct Unkeyed(Arc<Mutex<Vec<Weak<Request>>>>);

impl Unkeyed {
    /// The payment counts as waiting until the result is dropped.
    pub(in crate::api) fn add(&self, id: RequestId, purchase: &Purchase, novelty: Novelty) -> Arc<Request> {
        let (request, mut waiting) = (Arc::new((id, purchase.clone(), novelty)), hold(&self.0));
        waiting.retain(|it| it.strong_count() > 0);
        waiting.push(Arc::downgrade(&request));
        request
    }

    pub(in crate::api) fn key_in(&self, node: &mut Handset, now: Time) {
        for request in hold(&self.0).drain(..).filter_map(|it| it.upgrade()) {
            // The client that made it is given any error, when its own wait ends.
            _ = node.pay_as(now, request.0, request.1.clone(), Terms::MayBeOld, request.2);
        }
    }
}
