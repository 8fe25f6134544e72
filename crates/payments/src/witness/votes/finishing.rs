//! The ward finishes an order that has been left under way, since its payee may have held the only certificate.
//!
//! One seat asks all its peers for their reports, and each answers it alone, so that no seat can swallow the question.
//! If three show one order, it has them promise one round and report again, and then sends the ward's ballot round.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use harrow_charter::{Address, MemberId, QUORUM, Urgency};
use harrow_ledger::witness::Paper;

use super::Votes;
use super::inquiry::ask_after_doubted_vote;
use crate::message::Message;
use crate::papers::{Reports, Seat};
use crate::rules::{LAST_ROUND, Seq};
use crate::turn::Turn;
use crate::witness::replica::Replica;
use crate::witness::{Event, Events};

/// What one seat has gathered about a number since it last asked.
pub struct Recovery {
    seq: Seq,
    /// Each seat's latest.
    reports: BTreeMap<Seat, Reports>,
    has_shown_cause: bool,
    has_sent_ballot: bool,
}

impl Recovery {
    fn note(&mut self, seat: Seat, reports: Reports) {
        let age =
            |it: &Reports| it.by_seat.get(&seat).map(|it| (it.promised, it.vote.map(|(round, _)| round)));
        if self.reports.get(&seat).and_then(age) < age(&reports) {
            self.reports.insert(seat, reports);
        }
    }

    fn sum(&self, payer: MemberId) -> Option<Reports> {
        self.reports.values().try_fold(Reports::none(payer, self.seq), Reports::plus)
    }
}

impl Votes {
    pub fn begin_recovery(&mut self, turn: &mut Turn, me: &Replica, payer: MemberId) {
        let next = |payer| me.core.books().account(payer).next;
        self.recoveries.retain(|&payer, it| it.seq == next(payer));
        let seq = next(payer);
        let recovery =
            Recovery { seq, reports: BTreeMap::new(), has_shown_cause: false, has_sent_ballot: false };
        self.recoveries.insert(payer, recovery);
        turn.send(
            Address::Seats(me.ward),
            Urgency::Payment,
            &Message::WantReport { payer, seq, cause: None },
        );
    }

    pub fn hear_want_of_report(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        (payer, seq): (MemberId, Seq),
        cause: Option<Reports>,
    ) -> Events {
        let next = me.core.books().account(payer).next;
        if seq < next {
            let key = me.core.books().settling(payer, seq).next();
            self.tell(turn, me, me.address_of(peer), key);
            return Vec::new();
        }
        let was_open = me.core.locks().is_open(payer);
        if let Some(cause) = cause.filter(|it| it.payer == payer) {
            me.core.hear_of_order_under_way(&mut turn.context(), &cause);
        }
        ask_after_doubted_vote(turn, me, payer);
        // Its peers may be able to fill a gap, or to end a doubt.
        let gap = (!send_report(turn, me, peer, payer, seq) && me.is_awake()).then_some(Event::Gap);
        gap.into_iter().chain((!was_open).then_some(Event::Locked(payer))).collect()
    }

    pub fn hear_report(&mut self, turn: &mut Turn, me: &mut Replica, peer: Seat, report: &Reports) -> Events {
        let Reports { payer, seq, .. } = *report;
        let is_wanted = |it: &&mut Recovery| {
            it.seq == seq
                && report.by_seat.keys().eq([&peer])
                && report.are_genuine(turn.charter, turn.verifier)
        };
        let Some(recovery) = self.recoveries.get_mut(&payer).filter(is_wanted) else { return Vec::new() };
        me.note_life(turn.now, peer);
        recovery.note(peer, report.clone());
        me.core.report(&turn.context(), payer, seq).into_iter().for_each(|own| recovery.note(me.seat, own));
        // With fewer in reach no ballot would pass, and a promise would only shut the payer out of the direct round.
        let Some(reports) = recovery.sum(payer).filter(|it| it.by_seat.len() >= QUORUM) else {
            return Vec::new();
        };
        let (round, _) = me.core.locks().round_to_finish_in(payer, me.core.books());
        if !recovery.has_shown_cause
            && round < LAST_ROUND
            && reports.by_seat.values().any(|it| it.promised != round)
            && me.core.hear_of_order_under_way(&mut turn.context(), &reports)
        {
            recovery.has_shown_cause = true;
            ask_for_promises(turn, me, &reports);
        }
        let ballot =
            me.core.ballot_to_finish(&turn.context(), &reports).filter(|_| !recovery.has_sent_ballot);
        let Some(ballot) = ballot else { return Vec::new() };
        recovery.has_sent_ballot = true;
        let payee = ballot.batch.orders[0].payment().map(|(payee, _)| payee);
        let told = payee.filter(|&it| turn.charter.is_member(it)).unwrap_or(payer);
        vec![Event::Adopted {
            submission: ballot.into(),
            clerk: Address::Handset(turn.charter.member(told).handset),
        }]
    }
}

fn ask_for_promises(turn: &mut Turn, me: &Replica, cause: &Reports) {
    let Reports { payer, seq, .. } = *cause;
    let paper = me.core.locks().round_to_finish_in(payer, me.core.books()).1.cloned().map(|it| match it {
        Paper::Submission(submission) => Message::Submit { submission },
        Paper::Opening(opening) => Message::Open { opening },
    });
    for message in [Message::WantReport { payer, seq, cause: Some(cause.clone()) }].into_iter().chain(paper) {
        turn.send(Address::Seats(me.ward), Urgency::Payment, &message);
    }
}

/// A peer may have shown this paper so that all promise its round.
pub fn follow_promise(turn: &mut Turn, me: &mut Replica, peer: Seat, paper: &Paper) {
    for payer in me.core.follow_promise(&mut turn.context(), paper) {
        send_report(turn, me, peer, payer, me.core.books().account(payer).next);
    }
}

/// Says whether it could.
fn send_report(turn: &mut Turn, me: &Replica, peer: Seat, payer: MemberId, seq: Seq) -> bool {
    let Some(reports) = me.core.report(&turn.context(), payer, seq) else { return false };
    turn.send(me.address_of(peer), Urgency::Payment, &Message::Reported { reports });
    true
}
