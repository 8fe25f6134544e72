//! What a witness tells and gives a peer that is catching up. Waking witnesses answer too, so a ward that lost
//! power all at once comes back.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::Urgency;
use harrow_ledger::witness::{Holding, Paper, Position, Question};

use super::CatchUp;
use super::{BRISK_RECORDS, FETCH_MAX};
use crate::message::{Message, Nonce};
use crate::papers::{RecordKey, Reference, Seat, Wire};
use crate::turn::Turn;
use crate::witness::replica::Replica;

const ECHO: Duration = Duration::from_secs(10);
/// A relay that has no airtime, and several peers to answer, sends one frame of an answer in about this long.
const QUEUED_FRAME: Duration = Duration::from_secs(300);

/// What two askings of one question share.
pub type Gist = (bool, Nonce, Position, Option<Position>, usize, Option<Reference>);

impl CatchUp {
    pub fn answer_compare(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        closed: Option<Reference>,
        question: &Question,
    ) {
        self.hear_of_waking(turn, me, peer, question.is_waking);
        let may_answer = me.core.hear_question(&mut turn.context(), peer, question);
        if !may_answer || !question.of.contains(me.seat) || question.is_too_long() {
            return;
        }
        // It may be heard on its way and again at its end, or be asked again while the answer is in a queue.
        let Holding { salt, from, until, ref sketch, locks_from, .. } = question.holding;
        let gist = (question.is_waking, salt, from, until, sketch.len(), locks_from);
        let answered = &mut self.answered[peer];
        if answered.is_some_and(|(it, at)| it == gist && turn.now.since(at) < turn.allow_for_queues(ECHO)) {
            return;
        }
        *answered = Some((gist, turn.now));
        if closed != me.checkpoint_name() {
            return me.tell_checkpoint(turn, peer);
        }
        me.core.heed_date(&mut turn.context());
        let (lacks, tag) = me.core.answer(peer, question, &turn.context());
        let urgency = if question.is_waking { Urgency::Payment } else { Urgency::Text };
        let answer = Message::Compared { ward: me.ward, lacks, tag };
        if turn.is_queueing() {
            let further_frames = answer.to_bytes(turn.charter).len() / turn.charter.band.max_frame_bytes;
            self.answered[peer] = Some((gist, turn.now + QUEUED_FRAME * further_frames as u32));
        }
        turn.send(me.address_of(peer), urgency, &answer);
    }
}

pub fn answer_fetch(
    turn: &mut Turn,
    me: &mut Replica,
    peer: Seat,
    is_waking: bool,
    salt: Nonce,
    records: &[Reference],
    papers: &[Reference],
) {
    let shown = me.core.records_named(records, salt).map(|it| Message::Show { record: it.clone() });
    let ended = if papers.is_empty() { BTreeMap::new() } else { me.core.ended_locks() };
    let mut papers: Vec<_> =
        papers.iter().take(FETCH_MAX).filter_map(|&it| show_paper(me, it, &ended)).collect();
    papers.dedup();
    let messages: Vec<_> = shown.chain(papers).take(FETCH_MAX).collect();

    let supplied = me.note_supplied(peer, records.len());
    let is_brisk = is_waking && (records.is_empty() || supplied <= BRISK_RECORDS);
    let urgency = if is_brisk { Urgency::Payment } else { Urgency::Text };
    messages.iter().for_each(|message| turn.send(me.address_of(peer), urgency, message));
}

/// The paper behind a lock, or the certificate that has ended it since it was listed.
fn show_paper(me: &Replica, name: Reference, ended: &BTreeMap<Reference, RecordKey>) -> Option<Message> {
    match me.core.locks().papers().values().find(|paper| paper.names().contains(&name)).cloned() {
        Some(Paper::Opening(opening)) => Some(Message::Open { opening }),
        Some(Paper::Submission(submission)) => Some(Message::Submit { submission }),
        None => Some(Message::Show { record: me.core.books().record(ended.get(&name)?)?.clone() }),
    }
}
