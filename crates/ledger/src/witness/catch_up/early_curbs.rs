//! Curbs that peers hold ahead of the log, and that the witness may have held before it started.
//!
//! They bear no signature, so a peer cannot hand one over. The witness only abstains from what such a curb forbids, which
//! refuses no payment. It does so until the desk or the log has told it more, or enough peers lack the curb.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::Charter;
use harrow_charter::stewardship::Curb;

use super::{Comparison, Memory, includes_a_signer};
use crate::Context;
use crate::papers::{Order, Seat, Submission, Wire};
use crate::rules::Objection;
use crate::witness::WitnessCore;

/// As one witness states it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlyCurb {
    pub curb: Curb,
    /// Otherwise it has only a peer's word.
    pub is_from_desk: bool,
}

impl Wire for EarlyCurb {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let Curb { number, member, limit } = self.curb;
        ((number, member), (self.is_from_desk, limit.is_some())).emit(to, charter);
        limit.inspect(|it| to.number(it.hundredths(), 12));
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let ((number, member), is_from_desk) = Wire::parse(from, charter)?;
        let limit = from.flag()?.then(|| from.small(12)).transpose()?;
        Ok(Self { curb: Curb { number, member, limit }, is_from_desk })
    }
}

#[derive(Clone, Default)]
pub struct PeersCurbs {
    /// Each peer's latest answer, less the curbs that the witness holds itself.
    stated: BTreeMap<Seat, (Memory, Vec<EarlyCurb>)>,
    has_lost_memory: bool,
}

impl PeersCurbs {
    pub fn hear(&mut self, comparisons: &BTreeMap<Seat, Comparison>, own: Memory) {
        let done = comparisons.iter().filter(|(_, it)| it.is_done());
        self.stated.extend(done.map(|(&peer, it)| (peer, (it.memory, it.curbs.clone()))));
        self.has_lost_memory |= own == Memory::Lost;
        if !self.are_any_heeded() {
            *self = Self::default();
        }
    }

    pub fn are_any_heeded(&self) -> bool {
        self.heeded().next().is_some()
    }

    /// Those that five seats may have held. After a wipe, those too of which it may have been the third holder.
    fn heeded(&self) -> impl Iterator<Item = Curb> {
        let is_denied = |&curb: &Curb| {
            let sound = || self.stated.values().filter(|(memory, _)| *memory != Memory::Lost);
            let is_sure = |(memory, stated): &&(Memory, Vec<EarlyCurb>)| {
                !self.has_lost_memory && *memory >= Memory::Current && stated.iter().all(|it| it.curb != curb)
            };
            let traceless = sound().filter(|(_, it)| !it.contains(&EarlyCurb { curb, is_from_desk: true }));
            includes_a_signer(sound().filter(is_sure).count(), 1 + traceless.count())
        };
        let stated = BTreeMap::from_iter(self.stated().map(|it| ((it.number, it.member, it.limit), it)));
        stated.into_values().filter(move |it| !is_denied(it))
    }

    fn stated(&self) -> impl Iterator<Item = Curb> {
        self.stated.values().flat_map(|(_, stated)| stated).map(|it| it.curb)
    }

    pub fn follow_log(&mut self, edition: u32) {
        self.stated.values_mut().for_each(|(_, stated)| stated.retain(|it| it.curb.number > edition));
    }
}

impl WitnessCore {
    pub(in crate::witness) fn heeded_curbs(&self) -> impl Iterator<Item = Curb> {
        self.catch_up.peers_curbs.heeded()
    }

    /// Those on its ward's members, for a peer.
    pub(super) fn early_curbs(&self, charter: &Charter) -> Vec<EarlyCurb> {
        let members = &charter.ward(self.ward).members;
        let held = charter.curbs_ahead().map(|curb| EarlyCurb { curb, is_from_desk: true });
        let heeded = self.heeded_curbs().map(|curb| EarlyCurb { curb, is_from_desk: false });
        let all = heeded.chain(held).filter(|it| members.binary_search(&it.curb.member).is_ok());
        BTreeMap::from_iter(all.map(|it| ((it.curb.number, it.curb.member), it))).into_values().collect()
    }

    /// Whether peers that it has yet to hear may hold a curb that it has lost, or end one that it would heed.
    pub(super) fn may_lack_a_curb(&self) -> bool {
        let mut heard = self.catch_up.peers_curbs.clone();
        heard.hear(&self.catch_up.comparisons, self.catch_up.memory);
        self.catch_up.memory == Memory::Lost || heard.are_any_heeded()
    }

    /// The orders that only such curbs, or the desk's holds, forbid.
    pub(in crate::witness) fn abstentions<'a>(
        &self,
        submission: &'a Submission,
        context: &Context,
    ) -> Vec<&'a Order> {
        let (orders, charter) = (&submission.batch.orders, context.charter);
        let (heeded, holds) = (Vec::from_iter(self.heeded_curbs()), self.binding_holds(charter));
        let is_forbidden = |order: &&Order| {
            let stated = heeded.iter().copied().filter(|it| it.member == order.payer);
            let curbs = Vec::from_iter(stated.chain(holds.iter().filter_map(|it| it.curb_on(order))));
            let admits = |charter: &Charter| {
                self.books.admits(
                    order,
                    &self.books.chain_before(order, orders),
                    submission.is_under_way(),
                    charter,
                )
            };
            !curbs.is_empty()
                && [charter, &charter.with_curbs_ahead(curbs)].map(admits) == [Ok(()), Err(Objection::Funds)]
        };
        orders.iter().filter(is_forbidden).collect()
    }
}
