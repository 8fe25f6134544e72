//! Locks stated in full, and how they bear on the witness's doubts.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_charter::MemberId;

use super::Locks;
use crate::papers::{Order, Pledge, Seats};
use crate::witness::Memory;
use crate::witness::books::Books;
use crate::witness::doubts::Testimony;

impl Locks {
    /// All that it has pledged at open numbers, or may have before it lost its memory.
    pub fn pledges(&self) -> Vec<Pledge> {
        let held = self.open.iter().flat_map(|(&payer, open)| open.pledges(payer, &self.papers));
        held.chain(self.doubts.after_a_loss().copied()).collect()
    }

    /// What else it may have pledged, if its disk is an old image.
    pub fn untraced(&self) -> impl Iterator<Item = &Pledge> {
        self.doubts.untraced()
    }

    /// And what it may have, if that image is from before an earlier loss.
    pub fn reservations(&self) -> impl Iterator<Item = &Pledge> {
        self.doubts.reservations()
    }

    pub(in crate::witness) fn reserve(&mut self, pledges: Vec<Pledge>, writes: &mut Writes) {
        self.doubts.reserve(pledges, writes);
    }

    /// The doubted vote that alone keeps it from reporting at the account's next number, and the peers that bear it out.
    pub(in crate::witness) fn unowned_vote(&self, payer: MemberId, books: &Books) -> Option<(Order, Seats)> {
        let open = self.opened(payer, books);
        self.doubts
            .sole_vote((payer, open.seq))
            .filter(|it| open.lock.votes.is_empty() && !self.doubts.owns_to(it))
    }

    pub(in crate::witness) fn note_castable(&mut self, order: Order) {
        self.doubts.note_castable(order);
    }

    pub fn has_doubts(&self) -> bool {
        self.doubts.pledges().next().is_some()
    }

    pub(in crate::witness) fn has_doubts_from_a_loss(&self) -> bool {
        self.doubts.after_a_loss().next().is_some()
    }

    /// Whether it makes no difference by now if the witness gave this pledge.
    pub(in crate::witness) fn is_moot(&self, pledge: &Pledge, books: &Books) -> bool {
        let (payer, seq) = pledge.number();
        let held = self.open.get(&payer).map(|open| open.pledges(payer, &self.papers)).unwrap_or_default();
        let direct = books.direct_round(payer, seq);
        let next = books.account(payer).next;
        seq < next
            || pledge.conditions().any(|it| it.seq < next && !books.may_have_certificate(it))
            || pledge.round() < direct
            || held.iter().chain([&Pledge::Promise(direct, payer, seq)]).any(|it| it.covers(pledge))
    }

    /// Whether a witness with these locks cannot have gone on to give this pledge. A chained vote may yet be dropped,
    /// and so excludes nothing.
    pub(in crate::witness) fn exclude(&self, pledge: &Pledge) -> bool {
        let (payer, seq) = pledge.number();
        let open = self.open.get(&payer).filter(|open| open.seq == seq);
        let is_cleared = matches!(pledge, Pledge::ClearedVote(..));
        open.zip(pledge.backed()).is_some_and(|(open, order)| {
            open.pledges(payer, &self.papers).iter().any(|it| it.forbids(pledge.round(), order, is_cleared))
        })
    }

    pub(in crate::witness) fn doubt(&mut self, pledges: Vec<Pledge>, memory: Memory, writes: &mut Writes) {
        self.doubts.raise(pledges, memory, writes);
    }

    pub(in crate::witness) fn weigh_doubts(
        &mut self,
        heard: &[Testimony],
        books: &Books,
        writes: &mut Writes,
    ) {
        self.doubts.weigh(heard, |order| order.seq >= books.account(order.payer).next);
        self.end_moot_doubts(books, writes);
    }

    pub(super) fn end_moot_doubts(&mut self, books: &Books, writes: &mut Writes) {
        let all = self.doubts.pledges().chain(self.reservations());
        let moot = BTreeSet::from_iter(all.filter(|it| self.is_moot(it, books)).copied());
        self.doubts.end(|it| moot.contains(it), writes);
    }

    /// On a keeper's word that the disk is no old image.
    pub(in crate::witness) fn trust_disk(&mut self, writes: &mut Writes) {
        let untraced = BTreeSet::from_iter(self.untraced().chain(self.reservations()).copied());
        self.doubts.end(|it| untraced.contains(it), writes);
    }
}
