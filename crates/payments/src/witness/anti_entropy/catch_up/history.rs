//! Whom to ask for the history that a witness lacks, and when. One peer gives each piece in full, and two give only
//! their tags. The rest are asked if those do not agree, or do not answer.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{SEATS, Urgency};
use harrow_ledger::witness::{Answered, ArchiveQuery, Excerpt, Salt};

use super::CatchUp;
use crate::message::{Message, Nonce};
use crate::papers::{Seat, Seats};
use crate::parameters::checkpoints::{HISTORY_GAP, HISTORY_PASS_GAP, HISTORY_SILENCES_MAX, PAGE_WAIT};
use crate::parameters::queries::BUSY_POLL;
use crate::rules::VOUCHERS;
use crate::turn::Turn;
use crate::witness::replica::Replica;

#[derive(Default)]
pub struct HistoryCopier {
    due: Time,
    /// Those that have left something for the silent peers to give.
    passes: u32,
    /// Since when busy relays have put it off.
    deferred_at: Option<Time>,
    /// Of the present query.
    tries: u32,
    awaited: Seats,
    /// Who was last asked for an answer in full. They take turns, to share the airtime.
    giver: Seat,
    /// Questions that each peer has left unanswered in a row.
    silences: [u32; SEATS],
}

impl CatchUp {
    pub fn history_due(&self, me: &Replica) -> Option<Time> {
        (me.core.has_recent_records() && !me.core.has_caught_up()).then_some(self.history.due)
    }

    pub fn tend_history(&mut self, turn: &mut Turn, me: &mut Replica) {
        if self.history_due(me).is_none_or(|due| turn.now < due) {
            return;
        }
        let copier = &mut self.history;
        core::mem::take(&mut copier.awaited).iter().for_each(|peer| copier.silences[peer] += 1);
        if self.conclude_query(turn, me) {
            return;
        }
        let Some(query) = me.core.archive_query(Salt::draw(turn.dice), turn.context().writes) else {
            let passes = self.history.passes;
            return self.history = match me.core.has_caught_up() {
                true => HistoryCopier::default(),
                false => HistoryCopier {
                    due: turn.after_about(HISTORY_PASS_GAP.after(passes)),
                    passes: passes + 1,
                    ..Default::default()
                },
            };
        };
        let deferred_at = self.history.deferred_at.take().unwrap_or(turn.now);
        if me.defers_upkeep(turn, deferred_at) {
            self.history.deferred_at = Some(deferred_at);
            self.history.due = turn.after_about(BUSY_POLL);
        } else {
            self.ask_for_history(turn, me, &query);
        }
    }

    fn ask_for_history(&mut self, turn: &mut Turn, me: &Replica, query: &ArchiveQuery) {
        let (Answered { peers: answered, dissenters }, copier) = (me.core.answered(), &mut self.history);
        let mut peers = Vec::from_iter(answered.with(me.seat).others().iter());
        peers.sort_by_key(|&it| (copier.silences[it], !dissenters.contains(it), it <= copier.giver));
        peers.truncate(if copier.tries == 0 { VOUCHERS } else { SEATS });
        copier.giver = peers.first().copied().unwrap_or(copier.giver);
        copier.awaited = peers.iter().copied().collect();
        copier.due = turn.after_about(PAGE_WAIT.after(copier.tries));
        copier.tries += 1;
        for peer in peers {
            let in_full = peer == self.history.giver;
            let ask = Message::AskArchive { ward: me.ward, query: query.clone(), in_full };
            turn.send(me.address_of(peer), Urgency::Text, &ask);
        }
    }

    pub fn hear_excerpts(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        excerpts: Vec<Excerpt>,
        tag: Nonce,
    ) {
        me.core.hear_excerpts(peer, excerpts, tag, turn.charter);
        let copier = &mut self.history;
        if copier.awaited == Seats::default().with(peer) {
            copier.due = copier.due.min(turn.now + HISTORY_GAP);
        }
        copier.awaited = copier.awaited.without(peer);
        // A liar that answers with nothing that fits must not hold the search up for longer than a dead peer.
        match me.core.answered().peers.contains(peer) {
            true => copier.silences[peer] = 0,
            false => copier.silences[peer] += u32::from(peer == copier.giver),
        }
        self.conclude_query(turn, me);
    }

    fn conclude_query(&mut self, turn: &mut Turn, me: &mut Replica) -> bool {
        let copier = &mut self.history;
        let silent = (0..SEATS).filter(|&peer| copier.silences[peer] >= HISTORY_SILENCES_MAX).collect();
        let is_over = me.core.conclude_query(silent, turn.context().writes);
        if is_over {
            (copier.tries, copier.awaited, copier.due) = (0, Seats::default(), turn.now + HISTORY_GAP);
        }
        is_over
    }
}

pub fn give_excerpts(turn: &mut Turn, me: &Replica, peer: Seat, query: &ArchiveQuery, in_full: bool) {
    if let Some((mut excerpts, tag)) = me.core.excerpts(peer, query, turn.charter) {
        excerpts.retain(|_| in_full);
        let answer = Message::Archive { ward: me.ward, excerpts, tag };
        turn.send(me.address_of(peer), Urgency::Text, &answer);
    }
}
