//! What a witness tells a peer that is catching up. The peer wakes on this word, so it is composed and tagged in one call.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::bits::Writer;
use harrow_charter::{Charter, MemberId};

use super::comparison::{SKETCH_LENGTH_MAX, name};
use super::{Fingerprint, Holding, Lacks, Memory, Question, sketch};
use crate::Context;
use crate::papers::{Nonce, Order, Record, Reference, Seat, Wire};
use crate::witness::WitnessCore;
use crate::witness::books::position;
use crate::witness::paper::Paper;

/// As many names as fit in a frame.
const RECORDS_NAMED_MAX: usize = 48;
/// As many names of locks as fit in a parcel.
const LOCKS_NAMED_MAX: usize = 280;
/// Begins a question in the bytes that an answer's tag covers.
const QUESTION_HEADING: u64 = 19;

impl Question {
    /// Whether its sketches are longer than any witness makes. The work of answering grows with their square.
    pub fn is_too_long(&self) -> bool {
        self.holding.sketch.len() + self.locks.len() > 2 * SKETCH_LENGTH_MAX
    }
}

impl WitnessCore {
    /// A peer's question may show that it has lost its memory, so that its earlier answers count for nothing.
    /// Says whether it may be answered.
    pub fn hear_question(&mut self, context: &mut Context, peer: Seat, question: &Question) -> bool {
        if question.is_waking {
            self.fence.note_start(context, peer, question.started);
            self.forget_what_was_heeded_by(peer);
        }
        if let Some(comparison) = self.catch_up.comparisons.get_mut(&peer)
            && question.has_forgotten
            && comparison.memory < Memory::Checked
        {
            comparison.memory = Memory::Lost;
        }
        question.loss.is_none_or(|name| self.fence.hear_of_loss(context, peer, name))
    }

    /// What `peer` lacks, or `None` if its sketch is too short to tell, and the tag that authenticates that.
    pub fn answer(&self, peer: Seat, question: &Question, context: &Context) -> (Option<Lacks>, Nonce) {
        let lacks =
            if self.is_lying() { Some(Lacks::default()) } else { self.lacked_by_asker(question, context) };
        let tag = self.answer_tag(peer, self.seat, question, &lacks, context.charter);
        (lacks, tag)
    }

    /// The records that an answer gave these names.
    pub fn records_named(&self, names: &[Reference], salt: Nonce) -> impl Iterator<Item = &Record> {
        let keys = self.books.stretch(0, None).filter(move |key| names.contains(&name(key, salt)));
        keys.filter_map(|key| self.books.record(key))
    }

    fn lacked_by_asker(&self, question: &Question, context: &Context) -> Option<Lacks> {
        let Holding { salt, is_of_tail, from, until, ref sketch, .. } = question.holding;
        let mut records: Vec<_> = self
            .books
            .compared(from, until, is_of_tail)
            .map(|key| (name(key, salt), position(key)))
            .collect();
        let names: Vec<_> = records.iter().map(|(name, _)| *name).collect();
        match sketch::lacking(sketch, &names) {
            Some(lacking) => records.retain(|(name, _)| lacking.contains(name)),
            // To name them all is no dearer than a longer sketch.
            None if names.len() <= 2 * sketch.len() => {}
            None => return None,
        }
        // The locks are listed first. Listed last, one could turn into a record behind the comparison's back.
        let locks = if (question.is_waking || question.wants_pledges) && from == 0 {
            self.page_of_locks(question, context)
        } else {
            Lacks::default()
        };
        records.retain(|_| locks.locks_rest.is_none());
        let rest = records.iter().skip(RECORDS_NAMED_MAX).map(|(_, at)| *at).find(|&at| at > records[0].1);
        records.retain(|(_, at)| rest.is_none_or(|rest| *at < rest));
        let records = records.into_iter().map(|(name, _)| name).collect();
        let most = if self.has_recent_records() { Memory::Checked } else { Memory::Current };
        Some(Lacks { records, rest, memory: self.catch_up.memory.min(most), ..locks })
    }

    /// All go in one order: a fingerprint by its first part, and a pledge or a curb by its member.
    /// Each takes as many places as it is names long.
    fn page_of_locks(&self, question: &Question, context: &Context) -> Lacks {
        let charter = context.charter;
        let mut open = self.locks.names();
        if let Some(lacking) = sketch::lacking(&question.locks, &open) {
            open.retain(|name| lacking.contains(name));
        }
        // One payer's move spoils the signature on the whole batch.
        let batches = self.locks.papers().values().map(Paper::orders);
        let moved = batches.filter(|orders| orders.iter().any(|it| charter.moves(it.payer) > 0));
        let moved = BTreeSet::from_iter(moved.flatten());
        let is_overtaken = |order: &&Order| {
            self.books.is_curbed(order, charter)
                || moved.contains(order)
                || self.locks.is_uncovered(order.payer, &self.books, charter)
        };
        let mut overtaken: Vec<_> = self.locks.voted().filter(is_overtaken).map(Fingerprint::of).collect();
        overtaken.extend(self.locks.last_promises().map(Fingerprint::of_last_promise));
        if question.is_waking {
            overtaken.extend(self.warrants());
        } else {
            (open, overtaken) = Default::default();
        }
        let (mut pledges, mut untraced, mut curbs) = match question.wants_pledges {
            true => (
                self.locks.pledges(),
                Vec::from_iter(self.locks.untraced().chain(self.locks.reservations()).copied()),
                self.early_curbs(charter),
            ),
            false => Default::default(),
        };
        let place_of = |member: MemberId| {
            let [_, place @ ..] = member.0.to_be_bytes();
            Reference(place)
        };
        let mut places: Vec<_> =
            overtaken.iter().flat_map(|it| it.0.map(|_| it.0[0])).chain(open.iter().copied()).collect();
        let stated = pledges.iter().chain(&untraced).map(|it| (it.number().0, it.to_bytes(charter)));
        for (member, bytes) in stated.chain(curbs.iter().map(|it| (it.curb.member, it.to_bytes(charter)))) {
            places.extend(bytes.chunks(size_of::<Reference>()).map(|_| place_of(member)));
        }
        places.retain(|&place| Some(place) >= question.holding.locks_from);
        places.sort();
        let locks_rest = places.iter().skip(LOCKS_NAMED_MAX).copied().find(|&place| place > places[0]);
        let is_on_page =
            |place| Some(place) >= question.holding.locks_from && locks_rest.is_none_or(|rest| place < rest);
        open.retain(|&name| is_on_page(name));
        overtaken.retain(|it| is_on_page(it.0[0]));
        pledges.retain(|it| is_on_page(place_of(it.number().0)));
        untraced.retain(|it| is_on_page(place_of(it.number().0)));
        curbs.retain(|it| is_on_page(place_of(it.curb.member)));
        Lacks { open, overtaken, pledges, untraced, curbs, locks_rest, ..Lacks::default() }
    }

    pub(super) fn answer_tag(
        &self,
        peer: Seat,
        answerer: Seat,
        question: &Question,
        lacks: &Option<Lacks>,
        charter: &Charter,
    ) -> Nonce {
        let key = self.secret.shared_with(&charter.relay(self.seats[peer]).key, "harrow 2027 log comparison");
        let mut asked = Writer::new();
        asked.number(QUESTION_HEADING, 2);
        // The log says nothing of what has been dropped from it, so the two must have the same checkpoint.
        (self.ward, self.books.checkpoint().map(|it| it.body.totals)).emit(&mut asked, charter);
        question.emit(&mut asked, charter);
        // Only peers with the same amendments agree on the tag. So nobody wakes having forgotten a freeze.
        let speaker = [&[answerer as u8][..], &charter.edition().to_be_bytes()].concat();
        Nonce::tag(&key, &[speaker, asked.finish(), lacks.to_bytes(charter)].concat())
    }
}
