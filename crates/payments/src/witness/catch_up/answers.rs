//! What a witness tells and gives a peer that is catching up. Waking witnesses answer too, so a ward that lost
//! power all at once comes back.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::Urgency;
use harrow_ledger::witness::{Holding, Paper, Position, Question};

use super::{BRISK_RECORDS, FETCH_MAX};
use crate::message::{Message, Nonce};
use crate::papers::{RecordKey, Reference, Seat, Wire};
use crate::turn::Turn;
use crate::witness::Witness;

const ECHO: Duration = Duration::from_secs(10);
/// A relay that has no airtime, and several peers to answer, sends one frame of an answer in about this long.
const QUEUED_FRAME: Duration = Duration::from_secs(300);

/// What two askings of one question share.
pub type Gist = (bool, Nonce, Position, Option<Position>, usize, Option<Reference>);

impl Witness {
    pub(in crate::witness) fn answer_compare(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        closed: Option<Reference>,
        question: &Question,
    ) {
        self.hear_of_waking(turn, peer, question.is_waking);
        self.core.hear_question(&mut turn.context(), peer, question);
        if !question.of.contains(self.seat) || question.is_too_long() {
            return;
        }
        // It may be heard on its way and again at its end, or be asked again while the answer is in a queue.
        let Holding { salt, from, until, ref sketch, locks_from, .. } = question.holding;
        let gist = (question.is_waking, salt, from, until, sketch.len(), locks_from);
        let answered = &mut self.catch_up.answered[peer];
        if answered.is_some_and(|(it, at)| it == gist && turn.now.since(at) < turn.allow_for_queues(ECHO)) {
            return;
        }
        *answered = Some((gist, turn.now));
        if closed != self.checkpoint_name() {
            return self.tell_checkpoint(turn, peer);
        }
        self.core.heed_date(&mut turn.context());
        let (lacks, tag) = self.core.answer(peer, question, &turn.context());
        let urgency = if question.is_waking { Urgency::Payment } else { Urgency::Text };
        let answer = Message::Compared { ward: self.ward, lacks, tag };
        if turn.is_queueing() {
            let further_frames = answer.to_bytes(turn.charter).len() / turn.charter.band.max_frame_bytes;
            self.catch_up.answered[peer] = Some((gist, turn.now + QUEUED_FRAME * further_frames as u32));
        }
        turn.send(self.address_of(peer), urgency, &answer);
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
        let shown = self.core.records_named(records, salt).map(|it| Message::Show { record: it.clone() });
        let ended = if papers.is_empty() { BTreeMap::new() } else { self.core.ended_locks() };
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
        match self.core.locks().papers().values().find(|paper| paper.names().contains(&name)).cloned() {
            Some(Paper::Opening(opening)) => Some(Message::Open { opening }),
            Some(Paper::Submission(submission)) => Some(Message::Submit { submission }),
            None => Some(Message::Show { record: self.core.books().record(ended.get(&name)?)?.clone() }),
        }
    }
}
