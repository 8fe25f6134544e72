//! Putting the chosen order to the witnesses: in the first round, or by unlocking the number. These are the only places
//! where the member's key signs.

use alloc::boxed::Box;

use harrow_charter::Charter;
use rand::Rng;

use super::Payer;
use super::rivals::is_takeover;
use crate::papers::{Certificate, Opening, Order, Reports, SignedOrder, Stamp, Submission, Verified};
use crate::rules::{LAST_ROUND, Objection};
use crate::wallet::{Context, Proposer, Step};

/// What the open number needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Five votes for this order in the first round: see [`Payer::offer`].
    Certify(Order),
    /// A later round: see [`Payer::open_round`].
    Unlock,
}

/// At one number it never goes back from unlocking.
pub(super) enum Phase {
    FirstRound,
    /// With a proposer once a round has been opened.
    Unlocking(Option<Box<Proposer>>),
}

impl Phase {
    fn proposer(&mut self) -> Option<&mut Proposer> {
        if let Self::Unlocking(proposer) = self { proposer.as_deref_mut() } else { None }
    }
}

impl Payer {
    /// The first call at a number decides whether the first round is tried at all.
    pub fn poll_need(&mut self) -> Option<Need> {
        let order = self.account.signed?;
        if self.phase.is_none() {
            // A marked order needs a clearance, so it splits no votes, and draws an objection if the ward is locked on another.
            let reads_first = self.account.must_read_first && is_takeover(&order) && !self.has_taken_over();
            let must_unlock = self.account.round > 0 || self.wish() != Some(order) || reads_first;
            self.phase = Some(if must_unlock { Phase::Unlocking(None) } else { Phase::FirstRound });
        }
        Some(if self.is_unlocking() { Need::Unlock } else { Need::Certify(order) })
    }

    /// The chosen orders under the member's signature for the first round, unless the number has to be unlocked.
    pub fn offer(&mut self, charter: &Charter) -> Option<SignedOrder> {
        let Need::Certify(order) = self.poll_need()? else { return None };
        self.has_ordered = true;
        Some(order.sign_with(&self.account.ahead, &self.secret, charter))
    }

    /// A witness's word suggests that the ward holds an order which this device does not know of. It needs no proof, since
    /// it only makes the device more careful.
    pub fn suspect_unknown_order(&mut self) {
        self.account.must_read_first = true;
    }

    /// For fault tests: sign for the first round unseen, as a cheat who wants a split would.
    #[cfg(feature = "lying")]
    pub fn skip_reading(&mut self) {
        self.account.must_read_first = false;
    }

    /// Votes that do not settle the open number. If any witness is locked, only a later round can.
    pub fn hear_objections(&mut self, votes: Verified<&Certificate>) {
        let Some((place, _)) = votes.order_of(self.member, self.account.next) else { return };
        let is_locked = votes.tally.objections_to(place).any(|it| it == Objection::Locked);
        match self.phase.as_mut().filter(|_| is_locked) {
            Some(Phase::Unlocking(Some(proposer))) => proposer.hear_locked(votes.batch.round),
            Some(phase) => *phase = Phase::Unlocking(None),
            None => {}
        }
    }

    /// The opening of a new round, or again of the one that is open. `None` unless the number has to be unlocked.
    pub fn open_round(&mut self, cx: &mut Context) -> Option<Opening> {
        let Some(Phase::Unlocking(proposer)) = &mut self.phase else { return None };
        let first = || Proposer::new(self.member, self.account.next, cx.dice.random()).into();
        let opening = proposer.get_or_insert_with(first).open(self.account.round, &self.secret, cx.charter);
        // Nothing is signed in the last round, and after a restart the cause for it has to be found again.
        if opening.round < LAST_ROUND {
            self.account.round = opening.round;
            self.save(cx);
        }
        Some(opening)
    }

    /// `None` unless the reports were wanted, and are genuine.
    pub fn hear_reports(&mut self, cx: &Context, reports: &Reports) -> Option<Step> {
        let is_news = self.phase.as_mut()?.proposer()?.hear_reports(reports, cx.charter, cx.verifier);
        is_news.then(|| self.propose(cx))?
    }

    /// The same for the paper behind a vote in those reports.
    pub fn hear_paper(&mut self, cx: &Context, paper: &Submission) -> Option<Step> {
        let before = self.account.last_order(self.member);
        let is_news = self.phase.as_mut()?.proposer()?.hear_paper(paper, before, cx.charter, cx.verifier);
        is_news.then(|| self.propose(cx))?
    }

    fn propose(&mut self, cx: &Context) -> Option<Step> {
        let wish = self.wish()?;
        let step = self.phase.as_mut()?.proposer()?.step(&wish, Stamp::at(cx.date), &self.secret, cx.charter);
        self.has_ordered |= matches!(step, Step::Submit(_));
        Some(step)
    }

    pub fn is_unlocking(&self) -> bool {
        matches!(self.phase, Some(Phase::Unlocking(_)))
    }

    pub fn proposer(&self) -> Option<&Proposer> {
        if let Some(Phase::Unlocking(proposer)) = &self.phase { proposer.as_deref() } else { None }
    }
}
