//! What a witness tells and gives a peer that is catching up. Waking witnesses answer too, so a ward that lost
//! power all at once comes back.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::{Charter, Urgency};

use super::comparison::{SKETCH_LENGTH_MAX, name};
use super::{BRISK_RECORDS, FETCH_MAX, sketch};
use crate::message::{Fingerprint, Holding, Lacks, Memory, Message, Nonce, Position, Question};
use crate::papers::{Order, Pledge, RecordKey, Reference, Seat, Stamp, Wire};
use crate::turn::Turn;
use crate::witness::Witness;
use crate::witness::books::position;
use crate::witness::paper::Paper;

/// As many names as fit in a frame.
const RECORDS_NAMED_MAX: usize = 48;
/// As many names of locks as fit in a parcel.
const LOCKS_NAMED_MAX: usize = 280;
const ECHO: Duration = Duration::from_secs(10);

/// What two askings of one question share.
pub type Gist = (bool, Nonce, Position, Option<Position>, usize, Option<Reference>);

impl Witness {
    pub(in crate::witness) fn answer_compare(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        closed: Option<Stamp>,
        question: &Question,
    ) {
        self.hear_of_waking(turn, peer, question.is_waking);
        if let Some(comparison) = self.catch_up.comparisons.get_mut(&peer)
            && question.has_forgotten
            && comparison.memory == Memory::Unchecked
        {
            comparison.memory = Memory::Lost;
        }
        if !question.of.contains(self.seat)
            || question.holding.sketch.len() + question.locks.len() > 2 * SKETCH_LENGTH_MAX
        {
            return;
        }
        // It may be heard on its way and again at its end, or be asked again while the answer is in a queue.
        let Holding { salt, from, until, ref sketch, locks_from } = question.holding;
        let gist = (question.is_waking, salt, from, until, sketch.len(), locks_from);
        let answered = &mut self.catch_up.answered[peer];
        if answered.is_some_and(|(it, at)| it == gist && turn.now.since(at) < turn.allow_for_queues(ECHO)) {
            return;
        }
        *answered = Some((gist, turn.now));
        if closed != self.books.closed_until() {
            return self.tell_closing(turn, peer);
        }
        let lacks = if self.is_lying() { Some(Lacks::default()) } else { self.lacks(question, turn.charter) };
        let tag = self.answer_tag(turn, peer, self.seat, question, &lacks);
        let urgency = if question.is_waking { Urgency::Payment } else { Urgency::Text };
        turn.send(self.address_of(peer), urgency, &Message::Compared { ward: self.ward, lacks, tag });
    }

    fn lacks(&self, question: &Question, charter: &Charter) -> Option<Lacks> {
        let Holding { salt, from, until, ref sketch, .. } = question.holding;
        let mut records: Vec<_> =
            self.books.stretch(from, until).map(|key| (name(key, salt), position(key))).collect();
        let names: Vec<_> = records.iter().map(|(name, _)| *name).collect();
        match sketch::lacking(sketch, &names) {
            Some(lacking) => records.retain(|(name, _)| lacking.contains(name)),
            // To name them all is no dearer than a longer sketch.
            None if names.len() <= 2 * sketch.len() => {}
            None => return None,
        }
        // The locks are listed first. Listed last, one could turn into a record behind the comparison's back.
        let locks = if (question.is_waking || question.wants_pledges) && from == 0 {
            self.page_of_locks(question, charter)
        } else {
            Lacks::default()
        };
        records.retain(|_| locks.locks_rest.is_none());
        let rest = records.iter().skip(RECORDS_NAMED_MAX).map(|(_, at)| *at).find(|&at| at > records[0].1);
        records.retain(|(_, at)| rest.is_none_or(|rest| *at < rest));
        let records = records.into_iter().map(|(name, _)| name).collect();
        Some(Lacks { records, rest, memory: self.catch_up.memory, ..locks })
    }

    /// Names, fingerprints and pledges go in one order: a fingerprint by its first part, and a pledge by its payer.
    /// Each takes as many places as it is names long.
    fn page_of_locks(&self, question: &Question, charter: &Charter) -> Lacks {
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
        if !question.is_waking {
            (open, overtaken) = Default::default();
        }
        let mut pledges = if question.wants_pledges { self.locks.pledges() } else { Vec::new() };
        let place_of = |pledge: &Pledge| {
            let [_, place @ ..] = pledge.number().0.0.to_be_bytes();
            Reference(place)
        };
        let mut places: Vec<_> =
            overtaken.iter().flat_map(|it| it.0.map(|_| it.0[0])).chain(open.iter().copied()).collect();
        for pledge in &pledges {
            places.extend(pledge.to_bytes(charter).chunks(size_of::<Reference>()).map(|_| place_of(pledge)));
        }
        places.retain(|&place| Some(place) >= question.holding.locks_from);
        places.sort();
        let locks_rest = places.iter().skip(LOCKS_NAMED_MAX).copied().find(|&place| place > places[0]);
        let is_on_page =
            |place| Some(place) >= question.holding.locks_from && locks_rest.is_none_or(|rest| place < rest);
        open.retain(|&name| is_on_page(name));
        overtaken.retain(|it| is_on_page(it.0[0]));
        pledges.retain(|it| is_on_page(place_of(it)));
        Lacks { open, overtaken, pledges, locks_rest, ..Lacks::default() }
    }

    pub(super) fn answer_tag(
        &self,
        turn: &Turn,
        peer: Seat,
        answerer: Seat,
        question: &Question,
        lacks: &Option<Lacks>,
    ) -> Nonce {
        let (ward, charter) = (self.ward, turn.charter);
        let key = self.secret.shared_with(&charter.relay(self.seats[peer]).key, "harrow 2027 log comparison");
        // The log says nothing of what has been dropped from it, so the two must have dropped the same.
        let question =
            Message::Compare { ward, closed: self.books.closed_until(), question: question.clone() };
        // Only peers with the same amendments agree on the tag, so nobody wakes having forgotten a freeze.
        let speaker = [&[answerer as u8][..], &charter.edition().to_be_bytes()].concat();
        Nonce::tag(&key, &[speaker, question.to_bytes(charter), lacks.to_bytes(charter)].concat())
    }

    pub(in crate::witness) fn answer_fetch(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        is_waking: bool,
        salt: Nonce,
        records: &[Reference],
        papers: &[Reference],
    ) {
        self.hear_of_waking(turn, peer, is_waking);
        let keys = self.books.stretch(0, None).filter(|key| records.contains(&name(key, salt)));
        let shown = keys.filter_map(|key| Some(Message::Show { record: self.books.record(key)?.clone() }));
        let ended = if papers.is_empty() { BTreeMap::new() } else { self.ended_locks() };
        let mut papers: Vec<_> =
            papers.iter().take(FETCH_MAX).filter_map(|&it| self.show_paper(it, &ended)).collect();
        papers.dedup();
        let messages: Vec<_> = shown.chain(papers).take(FETCH_MAX).collect();

        let supplied = &mut self.catch_up.supplied[peer];
        *supplied = supplied.saturating_add(records.len());
        let is_brisk = is_waking && (records.is_empty() || *supplied <= BRISK_RECORDS);
        let urgency = if is_brisk { Urgency::Payment } else { Urgency::Text };
        messages.iter().for_each(|message| turn.send(self.address_of(peer), urgency, message));
    }

    /// The paper behind a lock, or the certificate that has ended it since it was listed.
    fn show_paper(&self, name: Reference, ended: &BTreeMap<Reference, RecordKey>) -> Option<Message> {
        match self.locks.papers().values().find(|paper| paper.names().contains(&name)).cloned() {
            Some(Paper::Opening(opening)) => Some(Message::Open { opening }),
            Some(Paper::Submission(submission)) => Some(Message::Submit { submission }),
            None => Some(Message::Show { record: self.books.record(ended.get(&name)?)?.clone() }),
        }
    }
}
