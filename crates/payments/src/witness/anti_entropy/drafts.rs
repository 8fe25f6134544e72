//! Collecting signatures on a paper that is no batch. The draft goes from seat to seat until it has five, or cannot get
//! them. A seat that cannot sign passes it on. No seat keeps it: if it is lost, the asker tries again.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, SEATS, Urgency};

use super::AntiEntropy;
use super::listing::{list_payments, show_lacking};
use crate::message::{Asker, Draft, Message, Request, Route, Try};
use crate::papers::{
    Check, Endorsed, Manifest, Record, Reference, RunningTotals, Seat, Seats, Total, Wire, page_of,
};
use crate::parameters::checkpoints::UNANIMOUS_TRIES;
use crate::parameters::drafts::{DUPLICATE_WINDOW, REDRAFTS_MAX, REMEMBERED_MAX};
use crate::turn::Turn;
use crate::witness::Events;
use crate::witness::replica::{Aside, Replica};

/// The hashes of the drafts that this seat has lately passed on, oldest first.
#[derive(Default)]
pub struct PassedDrafts(VecDeque<(Time, blake3::Hash)>);

impl PassedDrafts {
    fn is_new(&mut self, now: Time, draft: &[u8]) -> bool {
        let hash = blake3::hash(draft);
        self.0.retain(|&(at, _)| now.since(at) < DUPLICATE_WINDOW);
        if self.0.iter().any(|&(_, passed)| passed == hash) {
            return false;
        }
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED_MAX - 1));
        self.0.push_back((now, hash));
        true
    }
}

/// Totals can be signed only until the next batch changes them, and an answer that stood in a queue would be asked for again.
fn urgency_of(draft: &Draft, route: Route) -> Urgency {
    match draft {
        Draft::Totals(_) | Draft::Challenge(_) | Draft::Checkpoint(_) => Urgency::Payment,
        Draft::Checks(_) if !route.attempt.is_urgent => Urgency::Text,
        _ => route.attempt.urgency(),
    }
}

/// A seat that can sign a ceiling holds every line under it. So those go round as bare names, in one frame for three.
fn without_lines(mut draft: Draft) -> Draft {
    if let Draft::Totals((Endorsed { body: RunningTotals { lines, ceiling: Some(_), .. }, .. }, _)) =
        &mut draft
    {
        lines.iter_mut().for_each(|(_, total)| *total = Total::ZERO);
    }
    draft
}

/// Undoes [`without_lines`]. Says whether the seat could: with other payments in its books it would take the
/// signatures so far for false.
fn fill_in_lines(turn: &Turn, me: &Replica, totals: &mut RunningTotals) -> bool {
    let (Some(ceiling), books) = (&totals.ceiling, me.core.books()) else { return true };
    let agrees = ceiling.certified == books.paid_between(me.ward, totals.to, turn.charter);
    for (payee, total) in totals.lines.iter_mut().filter(|_| agrees) {
        *total = books.paid_by(me.ward, *payee);
    }
    agrees
}

impl AntiEntropy {
    /// From a member's device.
    pub fn hear_request(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        from: Address,
        request: Request,
        attempt: Try,
    ) -> Events {
        let route = Route::new(Asker(from), attempt);
        let draft = match request {
            Request::Reissue((payments, divide)) => {
                me.core.draft_reissue(&payments, divide, turn.charter).map(Draft::Reissue)
            }
            Request::Voucher(member) => {
                me.ask_after_undecided(turn, member);
                Some(Draft::Voucher(me.core.draft_voucher(member, turn.charter)))
            }
            Request::BroughtForward(member) => {
                me.core.draft_brought_forward(member, turn.charter).map(Draft::BroughtForward)
            }
            Request::Check(ask) => {
                self.hear_ask_check(turn, me, ask, route);
                None
            }
            Request::Sweep(ask) if show_lacking(turn, me, &ask, route) => None,
            Request::Listing(ask) | Request::Sweep(ask) => return list_payments(turn, me, ask, route),
            Request::Page((name, page)) => {
                give_page_of_cut(turn, me, from, name, page);
                None
            }
            Request::Totals(_) | Request::Credit(_) | Request::Poll(_) => None,
        };
        draft.into_iter().for_each(|draft| self.begin_draft(turn, me, draft, route));
        Vec::new()
    }

    pub(super) fn begin_draft(&mut self, turn: &mut Turn, me: &mut Replica, draft: Draft, route: Route) {
        if me.begin_trip(turn, Some(Aside::Draft)).is_some() {
            self.review_draft(turn, me, draft, route);
        }
    }

    pub fn review_draft(&mut self, turn: &mut Turn, me: &mut Replica, mut draft: Draft, mut route: Route) {
        me.hear_of_aside(turn.now, Aside::Draft);
        match &draft {
            Draft::Checkpoint(_) => self.checkpointer.note_try(route.attempt),
            Draft::Checks(checks) => self.held_checks.leave_to_peer(checks),
            Draft::Challenge(_) if self.outranks_challenge(turn, me, route.asker) => return,
            _ => {}
        }
        let earlier_signers = draft.signers();
        let has_signed = self.sign_draft(turn, me, &mut draft, route.asker);
        let overruled =
            Vec::from_iter(earlier_signers.iter().filter(|&seat| !draft.signers().contains(seat)));
        if !has_signed || !overruled.is_empty() {
            self.catch_up.suspect_gap(turn);
        }
        route.redrafts = route.redrafts.saturating_add(u16::from(!overruled.is_empty()));
        let takes_part = |&seat: &Seat| !route.attempt.left_out().contains(seat);
        route.visited = overruled.into_iter().filter(takes_part).fold(route.visited, Seats::without);
        self.pass_draft(turn, me, draft, route, me.seat);
    }

    /// Says whether the draft agrees with this seat's books.
    fn sign_draft(&mut self, turn: &mut Turn, me: &mut Replica, draft: &mut Draft, asker: Asker) -> bool {
        let mut add_view =
            |check: &mut Check| me.core.add_view(&turn.context(), check) && check.is_unanimous();
        match draft {
            Draft::Reissue(certificate) => me.core.reissue(&turn.context(), certificate),
            Draft::Voucher(voucher) => me.core.vouch(&turn.context(), voucher),
            Draft::BroughtForward(paper) => me.core.sign_brought_forward(&turn.context(), paper),
            Draft::Checkpoint(checkpoint) => me.core.sign_checkpoint(&mut turn.context(), checkpoint),
            Draft::Check(check) => add_view(check),
            Draft::Checks(checks) => checks.0.iter_mut().map(add_view).filter(|agrees| !agrees).count() == 0,
            Draft::Totals((totals, open)) => {
                open.extend(me.core.open_payments(totals.body.to, turn.charter));
                fill_in_lines(turn, me, &mut totals.body) && me.core.sign_totals(&turn.context(), totals)
            }
            Draft::Challenge((challenge, nonces)) => {
                self.held_checks.add_nonces_to(nonces);
                me.core.add_to_challenge(&mut turn.context(), challenge, nonces);
                self.note_refresh(turn, me, asker);
                true
            }
        }
    }

    /// Sends it on from, or round, the seat that it has got `past`.
    pub fn pass_draft(&mut self, turn: &mut Turn, me: &mut Replica, draft: Draft, route: Route, past: Seat) {
        let route = Route { visited: route.visited.with(past), ..route };
        // A lost ack makes the sender try another seat while the first carries on. The two branches may meet again.
        let is_new = self.passed_drafts.is_new(turn.now, &(draft.clone(), route).to_bytes(turn.charter));
        if !is_new || route.redrafts > REDRAFTS_MAX {
            return;
        }
        // These are for every seat that is up.
        let is_for_all = match draft {
            Draft::Checkpoint(_) => route.attempt.number < UNANIMOUS_TRIES,
            _ => matches!(draft, Draft::Challenge(_)),
        };
        let is_awaited = |seat| !route.visited.contains(seat) && !me.doubtful_seats(turn).contains(seat);
        let is_open_ended = is_for_all && (0..SEATS).any(is_awaited);
        let stops = draft.signers_wanted().max(is_open_ended.into());
        if stops == 0 {
            self.deliver_draft(turn, me, draft, route);
        } else if stops > me.stops_left(turn, route.visited) {
            self.redraft_totals(turn, me, draft, route);
        } else if let Some(&next) = me.next_stops(turn, route.visited, stops).first() {
            let (urgency, draft) = (urgency_of(&draft, route), without_lines(draft));
            turn.send(me.address_of(next), urgency, &Message::Sign { ward: me.ward, draft, route });
        }
    }

    /// Five seats with no open vote show that those payments were never certified. Failing that, the totals list them.
    fn redraft_totals(&mut self, turn: &mut Turn, me: &mut Replica, draft: Draft, route: Route) {
        if let Draft::Totals((mut totals, open)) = draft
            && let Some(ceiling) = totals.body.ceiling.as_mut().filter(|it| it.open != open)
        {
            ceiling.open.clone_from(&open);
            let route = Route { redrafts: route.redrafts + 1, ..Route::new(route.asker, route.attempt) };
            self.review_draft(
                turn,
                me,
                Draft::Totals((Endorsed::unsigned(me.ward, totals.body), open)),
                route,
            );
        }
    }

    pub(super) fn deliver_draft(&mut self, turn: &mut Turn, me: &mut Replica, draft: Draft, route: Route) {
        let urgency = urgency_of(&draft, route);
        let message = match draft {
            Draft::Reissue(it) => return turn.send_takings(route.asker.0, urgency, Record::Certificate(it)),
            Draft::Voucher(it) => Message::Show { record: Record::Voucher(it) },
            Draft::Totals((it, _)) => Message::Show { record: Record::Totals(it) },
            Draft::Challenge((it, _)) if route.asker.0 == me.address_of(me.seat) => {
                return self.hear_challenge(turn, me, it);
            }
            Draft::Checkpoint(it) => return self.finish_checkpoint(turn, me, it, route),
            draft => Message::Signed { ward: me.ward, draft },
        };
        turn.send(route.asker.0, urgency, &message);
    }
}

fn give_page_of_cut(turn: &mut Turn, me: &Replica, to: Address, name: Reference, page: u32) {
    let cut = me.core.books().brought_forward(None).0.to_bytes(me.ward, turn.charter);
    if let Some(cut) = cut.filter(|it| Manifest::of(it).name() == name) {
        turn.send(
            to,
            Urgency::Text,
            &Message::Page { ward: me.ward, name, page, bytes: page_of(&cut, page) },
        );
    }
}
