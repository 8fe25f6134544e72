//! What a witness drafts and signs about its ward's payments to others. None of it takes a lock.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_charter::{Charter, MemberId, WardId};

use super::WitnessCore;
use crate::Context;
use crate::papers::{
    Attestation, BroughtForward, Ceiling, Challenge, Cut, Endorsed, Endorsement, Manifest, Order,
    RunningTotals, Total, Verified, Voucher,
};

/// What a lying witness adds to a member's takings.
const INFLATION: i128 = 1_000_000;
/// A voucher also serves the payees of so many of the ward's latest payments, which at a market is most of an hour's.
const SHARED_PAYMENTS: usize = 1024;
/// Takings under one part in so many of a member's credit limit are not worth a line that nobody asked for.
const LIMIT_PARTS: i128 = 4;

impl WitnessCore {
    /// A voucher for the member, and for others of their ward who have lately been paid much for their limit.
    pub fn draft_voucher(&self, member: MemberId, charter: &Charter) -> Endorsed<Voucher> {
        let paid = |payee| self.books.paid_by(self.ward, payee).sum + i128::from(self.is_lying()) * INFLATION;
        let others =
            self.books.latest_payments().take(SHARED_PAYMENTS).map(|(_, payee)| payee).filter(|&it| {
                let payee = charter.member(it);
                payee.ward == charter.member(member).ward
                    && paid(it) * LIMIT_PARTS > payee.credit_limit.into()
            });
        let payees = distinct([member].into_iter().chain(others)).take(Voucher::LINES_MAX);
        Endorsed::unsigned(self.ward, Voucher { lines: payees.map(|it| (it, paid(it))).collect() })
    }

    /// Adds this seat's signature, and says whether it did. It first lowers any line that it cannot bear out, and the
    /// signing then starts again.
    pub fn vouch(&self, context: &Context, voucher: &mut Endorsed<Voucher>) -> bool {
        for (member, sum) in voucher.body.lines.iter_mut().filter(|_| self.is_awake() && !self.is_lying()) {
            *sum = self.books.paid_by(self.ward, *member).sum.min(*sum);
        }
        self.endorse(context, voucher, true)
    }

    /// The totals that a ward lacks, if its own add up to `held`. If the latest payments are not just what it lacks, it
    /// gets a page of all its payees, those paid last first. `None` if there is nothing to say.
    pub fn draft_totals(
        &self,
        (to, held, page): (WardId, Total, u32),
        challenge: Option<Challenge>,
        charter: &Charter,
    ) -> Option<Endorsed<RunningTotals>> {
        let certified = self.books.paid_between(self.ward, to, charter);
        let mut latest = self.books.latest_payments().filter(|(_, payee)| charter.member(*payee).ward == to);
        let (mut payees, mut lacking) = (Vec::new(), certified - held);
        while let Some((payee, total)) = (lacking.sum > 0).then(|| latest.next()?.0.credit()).flatten() {
            payees.push(payee);
            lacking = lacking - total;
        }
        let is_explained = lacking == Total::ZERO || held.sum > certified.sum;
        if !is_explained {
            payees.extend(latest.map(|(_, payee)| payee).chain(charter.ward(to).members.iter().copied()));
        }
        let lines = distinct(payees).map(|it| (it, self.books.paid_by(self.ward, it)));
        let skipped = if is_explained { 0 } else { (page as usize).saturating_mul(RunningTotals::LINES_MAX) };
        let lines = lines.filter(|(_, total)| total.sum > 0).skip(skipped).take(RunningTotals::LINES_MAX);
        let ceiling = challenge.map(|challenge| Ceiling { challenge, certified, open: Default::default() });
        let totals = RunningTotals { to, lines: lines.collect(), ceiling };
        (challenge.is_some() || !totals.lines.is_empty()).then(|| Endorsed::unsigned(self.ward, totals))
    }

    /// Adds this seat's signature if the totals are its own, and says whether it did.
    pub fn sign_totals(&self, context: &Context, totals: &mut Endorsed<RunningTotals>) -> bool {
        let RunningTotals { to, lines, ceiling } = &totals.body;
        let is_true = lines.iter().all(|&(member, total)| self.books.paid_by(self.ward, member) == total)
            && ceiling.as_ref().is_none_or(|ceiling| {
                ceiling.certified == self.books.paid_between(self.ward, *to, context.charter)
                    && self.open_payments(*to, context.charter).iter().all(|it| ceiling.open.covers(it))
            });
        self.endorse(context, totals, is_true)
    }

    /// The payments to a ward's members that this witness has, or may have, voted for and has seen no certificate of.
    pub fn open_payments(&self, to: WardId, charter: &Charter) -> BTreeSet<(MemberId, Total)> {
        let open = self.locks.unsettled_votes(&self.books).filter_map(Order::credit);
        open.filter(|(payee, total)| total.sum > 0 && charter.member(*payee).ward == to).collect()
    }

    /// `None` while the charter lacks an account that the books have.
    pub fn draft_brought_forward(
        &self,
        member: MemberId,
        charter: &Charter,
    ) -> Option<Endorsed<BroughtForward>> {
        let (cut, total) = self.books.brought_forward(Some(member));
        let cut = cut.to_bytes(self.ward, charter)?;
        Some(Endorsed::unsigned(self.ward, BroughtForward { member, total, cut: Manifest::of(&cut) }))
    }

    /// Adds this seat's signature if it would have drafted the same, and says whether it did.
    pub fn sign_brought_forward(&self, context: &Context, paper: &mut Endorsed<BroughtForward>) -> bool {
        let is_true = self
            .draft_brought_forward(paper.body.member, context.charter)
            .is_some_and(|it| it.body == paper.body);
        self.endorse(context, paper, is_true)
    }

    /// Adds up what another ward has brought forward for a member of this one, and the later certificates that are held.
    /// Says whether that proves more than was known.
    pub fn learn_base(
        &mut self,
        context: &mut Context,
        paper: Verified<&Endorsed<BroughtForward>>,
        cut: &[u8],
    ) -> bool {
        let (BroughtForward { member, total, cut: manifest }, charter) =
            (paper.body.clone(), context.charter);
        paper.ward != self.ward
            && charter.member(member).ward == self.ward
            && manifest == Manifest::of(cut)
            && Cut::from_bytes(cut, paper.ward, charter).is_ok_and(|cut| {
                self.books.credit_base((member, paper.ward), (total.sum, &cut), charter, context.writes)
            })
    }

    /// Signatures that do not verify are discarded.
    pub(super) fn endorse<T: Attestation>(
        &self,
        context: &Context,
        paper: &mut Endorsed<T>,
        is_true: bool,
    ) -> bool {
        if paper.endorsement != Endorsement::NONE && !paper.is_genuine(context.charter, context.verifier) {
            paper.endorsement = Endorsement::NONE;
        }
        let signs = self.may_sign(paper.ward, is_true);
        if signs {
            paper.sign(self.seat, &self.secret, context.charter);
        }
        signs
    }
}

/// Each member at their first place.
fn distinct(members: impl IntoIterator<Item = MemberId>) -> impl Iterator<Item = MemberId> {
    let mut seen = BTreeSet::new();
    members.into_iter().filter(move |&member| seen.insert(member))
}
