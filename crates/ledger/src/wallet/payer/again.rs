//! Making a payment again that was waiting on a shelved disk.
//!
//! That disk's handset may have gone on to make it. So the request is taken in under its old mark and binding, by which its
//! order can be told, and is [traced](super::tracing) from the first number that the shelved disk had not passed.

use alloc::collections::BTreeMap;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk};

use super::tracing::Trace;
use super::{ACCOUNTS, Payer};
use crate::rules::Seq;
use crate::wallet::payments::PAYMENTS;
use crate::wallet::{Context, Epoch, Keyed, Purchase, Stage};

/// A request that had not ended when its disk was saved.
pub struct Shelved {
    keyed: Keyed,
    /// Its order can be at this number or a later one.
    from: Seq,
    /// That of the order before.
    epoch: Epoch,
}

impl Shelved {
    /// `None` unless the disk has that request, and would have gone on to pay it or ask about it.
    pub fn load(request: RequestId, disk: &Disk) -> Result<Option<Self>, Damaged> {
        let keyed = PAYMENTS.load::<BTreeMap<_, _>>(disk)?.remove(&request);
        let Some(keyed) = keyed.filter(|it| it.is_open() && !it.wants_release) else { return Ok(None) };
        let account =
            ACCOUNTS.load::<BTreeMap<_, _>>(disk)?.remove(&keyed.purchase.payer).unwrap_or_default();
        let (from, epoch) = match keyed.stage {
            Stage::Tracing(trace) => trace.start(),
            _ => (account.next, account.epoch),
        };
        Ok(Some(Self { keyed, from, epoch }))
    }

    pub fn purchase(&self) -> &Purchase {
        &self.keyed.purchase
    }
}

impl Payer {
    /// A backup is being saved, so another disk may come to sign any request that waits here.
    pub fn note_backup(&mut self) {
        self.payments.unsigned.clear();
    }

    /// Whether the device has passed every number at which the shelved disk's handset could have had it certified.
    pub fn has_passed(&self, shelved: &Shelved) -> bool {
        self.is_holder() && !self.is_taking_over() && !self.doubts_disk() && self.account.next >= shelved.from
    }

    /// Keys it in as `request`. It is held if the member may have made it again, with whatever sum: if they have paid the same
    /// payee since, or are about to.
    pub fn key_in_shelved(&mut self, cx: &mut Context, request: RequestId, shelved: Shelved) {
        assert!(self.has_passed(&shelved), "an order for it may yet be certified elsewhere");
        let Shelved { keyed, from, epoch } = shelved;
        let (payee, until) = (keyed.purchase.payee, self.account.next.max(keyed.bound_until()));
        let is_alike = |it: &Keyed| it.purchase.payee == payee && (it.is_open() || it.is_paid());
        let is_doubtful = keyed.stage == Stage::Held
            || self.payments.oldest_first().into_iter().any(|(_, it)| is_alike(it))
            || self.past.orders().any(|(it, _)| it.seq >= from && it.pays(payee))
            || self.past.unlisted_span().is_some_and(|(_, end)| end > from);
        self.take(cx, request, keyed.purchase, keyed.mark, keyed.binding);
        self.payments.unsigned.remove(&request);
        if from < self.account.next {
            self.payments.move_to(
                cx,
                request,
                Stage::Tracing(Trace::of_pending(from..until, epoch, is_doubtful)),
            );
        } else if is_doubtful {
            self.payments.move_to(cx, request, Stage::Held);
        }
    }
}
