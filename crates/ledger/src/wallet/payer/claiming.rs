//! Reading before writing, once for each start that may have forgotten, as a leader does in Multi-Paxos.
//!
//! The device may have forgotten a half-done order, and a second at that number could split the votes. So it first claims a
//! round there. Five witnesses back the claim only if none of them has voted, which shuts out all that was signed before,
//! and shows that the disk lacks no order. If they do not, the device unlocks the number.

use harrow_charter::Tenancy;
use rand::Rng;

use super::{DeviceState, Payer, Phase};
use crate::papers::{Certificate, Deed, Order, Verified, first_round};
use crate::rules::{Round, Seq};
use crate::wallet::{Binding, Context, Epoch, Title};

/// A key claims so many rounds at one number, and then unlocks and settles it. So a handset that is restarted daily and
/// never pays neither uses up its rounds nor keeps more certificates than this in the witnesses' logs.
const CLAIMS_PER_NUMBER_MAX: Round = 32;

impl Payer {
    /// Gives up any epoch that it holds, and claims the next round. It does nothing while the open number is in hand.
    pub fn claim(&mut self, cx: &mut Context) {
        if !self.is_open_number_free() || self.is_unlocking() {
            return;
        }
        self.held.end(cx.writes);
        #[cfg(feature = "lying")]
        if self.skips_claims {
            return self.held.begin(cx.writes, Epoch::First, self.account.next);
        }
        let first = first_round(self.member, cx.charter);
        let round = self.account.round.saturating_add(1).max(first);
        if round - first >= CLAIMS_PER_NUMBER_MAX {
            return self.phase = Some(Phase::Unlocking(None));
        }
        let mark = Some(self.mark(cx.dice.random()));
        self.claim = Some(Order { round, mark, ..Order::plain(self.member, self.account.next, Deed::Claim) });
        self.account.round = round;
        self.save(cx);
    }

    /// For fault tests: from now on it signs without reading, as altered firmware can, and so may split the witnesses' votes.
    #[cfg(feature = "lying")]
    pub fn skip_claims(&mut self) {
        self.skips_claims = true;
    }

    /// Begins an epoch, and says so, if the certificate is that of the pending claim.
    pub fn hear_claim(&mut self, cx: &mut Context, certificate: Verified<&Certificate>) -> bool {
        let Some(claim) = self.claim.take_if(|claim| certificate.backed().any(|(_, it)| it == claim)) else {
            return false;
        };
        self.held.begin(cx.writes, Epoch::Claimed(claim.seq, claim.round), claim.seq);
        self.set_state(DeviceState::Current);
        self.retitle(cx, Title::at_head);
        self.account.claimed = Some(Certificate::clone(&certificate));
        self.save(cx);
        true
    }

    /// Whether an order at the open number is in the round of this disk's certified claim, in which no other device signs.
    pub(super) fn has_claimed_round_of(&self, order: &Order) -> bool {
        let claim = self.account.claimed.as_ref().and_then(|it| it.batch.entry_of(self.member, order.seq));
        claim.is_some_and(|(_, claim)| claim.round == order.round)
    }

    /// Whether it must [claim](Self::claim) before it can choose an order.
    pub fn lacks_epoch(&self) -> bool {
        self.held.epoch().is_none() && !self.is_unlocking()
    }

    /// Whether it should settle the open number even with nothing to pay: its claim has failed, or it owes an order.
    pub fn owes_fence(&self) -> bool {
        self.is_unlocking() || self.held.epoch().is_some() && self.owes_order()
    }

    /// For a request that is about to join the line. The order of a guest or of a takeover says that it is one in its id.
    pub(super) fn bind(&mut self, cx: &mut Context) -> Binding {
        let upkeep = self.chain().filter(|order| !order.is_for_request()).count();
        let seq = self.account.next
            + (upkeep + self.payments.line().len() + self.payments.lapsing().count()) as Seq;
        if matches!(self.tenancy(), Tenancy::Holds(_)) { self.held.bind(cx.writes, seq) } else { Binding::Id }
    }
}
