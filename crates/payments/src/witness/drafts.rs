//! Collecting signatures on a paper that is no batch. The draft goes from seat to seat until it has five, or cannot get
//! them. A seat that cannot sign passes it on. No seat keeps it: if it is lost, the asker tries again.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, SEATS, Urgency};

use super::Witness;
use super::lobby::Aside;
use crate::message::{AskTotals, Asker, Draft, Message, Request, Route, Try};
use crate::papers::{Endorsed, Manifest, OpenPayments, Record, Reference, Seat, Seats, Wire, page_of};
use crate::parameters::checkpoints::UNANIMOUS_TRIES;
use crate::parameters::drafts::{DUPLICATE_WINDOW, REDRAFTS_MAX, REMEMBERED_MAX};
use crate::turn::Turn;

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
    if matches!(draft, Draft::Totals(_) | Draft::Challenge(_) | Draft::Checkpoint(_)) {
        Urgency::Payment
    } else {
        route.attempt.urgency()
    }
}

impl Witness {
    /// From a member's device.
    pub(super) fn hear_request(&mut self, turn: &mut Turn, from: Address, request: Request, attempt: Try) {
        let route = Route::new(Asker(from), attempt);
        let draft = match request {
            Request::Reissue((payments, divide)) => {
                self.core.draft_reissue(&payments, divide, turn.charter).map(Draft::Reissue)
            }
            Request::Voucher(member) => {
                self.ask_after_undecided(turn, member);
                Some(Draft::Voucher(self.core.draft_voucher(member, turn.charter)))
            }
            Request::BroughtForward(member) => {
                self.core.draft_brought_forward(member, turn.charter).map(Draft::BroughtForward)
            }
            Request::Check(ask) => return self.hear_ask_check(turn, ask, route),
            Request::Listing(ask) => return self.list_payments(turn, ask, route),
            Request::Page((name, page)) => return self.give_page_of_cut(turn, from, name, page),
            Request::Totals(_) | Request::Credit(_) => None,
        };
        draft.into_iter().for_each(|draft| self.begin_draft(turn, draft, route));
    }

    /// Says whether it was a message between wards, by way of a relay or of a member.
    pub(super) fn hear_other_ward(&mut self, turn: &mut Turn, from: Address, message: &Message) -> bool {
        let sits_in = |ward| turn.charter.ward(ward).seats.map(Address::Relay).contains(&from);
        match *message {
            Message::Ask {
                request: Request::Totals(AskTotals { to, held, page, challenge }),
                attempt,
                ..
            } if sits_in(to) => {
                if self.allowances.draw(turn.now, from)
                    && let Some(totals) = self.core.draft_totals((to, held, page), challenge, turn.charter)
                {
                    self.begin_draft(
                        turn,
                        Draft::Totals((totals, OpenPayments::default())),
                        Route::new(Asker(from), attempt),
                    );
                }
            }
            Message::Show { record: Record::Totals(ref totals) } if sits_in(totals.ward) => {
                self.hear_totals(turn, totals)
            }
            Message::Ask { request: Request::Credit(ref base), .. } => {
                if self.seat_of(from).is_some() || self.allowances.draw(turn.now, from) {
                    self.hear_base(turn, from, base);
                }
            }
            _ => return false,
        }
        true
    }

    fn give_page_of_cut(&self, turn: &mut Turn, to: Address, name: Reference, page: u32) {
        let cut = self.core.books().brought_forward(None).0.to_bytes(self.ward, turn.charter);
        if let Some(cut) = cut.filter(|it| Manifest::of(it).name() == name) {
            turn.send(
                to,
                Urgency::Text,
                &Message::Page { ward: self.ward, name, page, bytes: page_of(&cut, page) },
            );
        }
    }

    pub(super) fn begin_draft(&mut self, turn: &mut Turn, draft: Draft, route: Route) {
        if self.begin_trip(turn, Some(Aside::Draft)).is_some() {
            self.review_draft(turn, draft, route);
        }
    }

    pub(super) fn review_draft(&mut self, turn: &mut Turn, mut draft: Draft, mut route: Route) {
        self.lobby.hear_of_aside(turn.now, Aside::Draft);
        if let Draft::Checkpoint(_) = draft {
            self.checkpointer.note_try(route.attempt);
        }
        let earlier_signers = draft.signers();
        let has_signed = self.sign_draft(turn, &mut draft);
        let overruled =
            Vec::from_iter(earlier_signers.iter().filter(|&seat| !draft.signers().contains(seat)));
        if !has_signed || !overruled.is_empty() {
            self.catch_up.suspect_gap(turn);
        }
        route.redrafts = route.redrafts.saturating_add(u16::from(!overruled.is_empty()));
        let takes_part = |&seat: &Seat| !route.attempt.left_out().contains(seat);
        route.visited = overruled.into_iter().filter(takes_part).fold(route.visited, Seats::without);
        self.pass_draft(turn, draft, route, self.seat);
    }

    /// Says whether the draft agrees with this seat's books.
    fn sign_draft(&mut self, turn: &mut Turn, draft: &mut Draft) -> bool {
        match draft {
            Draft::Reissue(certificate) => self.core.reissue(&turn.context(), certificate),
            Draft::Voucher(voucher) => self.core.vouch(&turn.context(), voucher),
            Draft::BroughtForward(paper) => self.core.sign_brought_forward(&turn.context(), paper),
            Draft::Checkpoint(checkpoint) => self.core.sign_checkpoint(&mut turn.context(), checkpoint),
            Draft::Check(check) => {
                let has_signed = self.core.add_view(&turn.context(), check);
                has_signed && check.is_unanimous()
            }
            Draft::Totals((totals, open)) => {
                open.extend(self.core.open_payments(totals.body.to, turn.charter));
                self.core.sign_totals(&turn.context(), totals)
            }
            Draft::Challenge((challenge, nonces)) => {
                self.held_checks.add_nonces_to(nonces);
                self.core.add_to_challenge(&mut turn.context(), challenge, nonces);
                self.note_refresh(turn);
                true
            }
        }
    }

    /// Sends it on from, or round, the seat that it has got `past`.
    pub(super) fn pass_draft(&mut self, turn: &mut Turn, draft: Draft, route: Route, past: Seat) {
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
        let is_awaited = |seat| !route.visited.contains(seat) && !self.doubtful_seats(turn).contains(seat);
        let is_open_ended = is_for_all && (0..SEATS).any(is_awaited);
        let stops = draft.signers_wanted().max(is_open_ended.into());
        if stops == 0 {
            self.deliver_draft(turn, draft, route);
        } else if stops > self.stops_left(turn, route.visited) {
            self.redraft_totals(turn, draft, route);
        } else if let Some(&next) = self.next_stops(turn, route.visited, stops).first() {
            let urgency = urgency_of(&draft, route);
            turn.send(self.address_of(next), urgency, &Message::Sign { ward: self.ward, draft, route });
        }
    }

    /// Five seats with no open vote show that those payments were never certified. Failing that, the totals list them.
    fn redraft_totals(&mut self, turn: &mut Turn, draft: Draft, route: Route) {
        if let Draft::Totals((mut totals, open)) = draft
            && let Some(ceiling) = totals.body.ceiling.as_mut().filter(|it| it.open != open)
        {
            ceiling.open.clone_from(&open);
            let route = Route { redrafts: route.redrafts + 1, ..Route::new(route.asker, route.attempt) };
            self.review_draft(turn, Draft::Totals((Endorsed::unsigned(self.ward, totals.body), open)), route);
        }
    }

    pub(super) fn deliver_draft(&mut self, turn: &mut Turn, draft: Draft, route: Route) {
        let urgency = urgency_of(&draft, route);
        let message = match draft {
            Draft::Reissue(it) => Message::Show { record: Record::Certificate(it) },
            Draft::Voucher(it) => Message::Show { record: Record::Voucher(it) },
            Draft::Totals((it, _)) => Message::Show { record: Record::Totals(it) },
            Draft::Challenge((it, _)) if route.asker.0 == self.address_of(self.seat) => {
                return self.hear_challenge(turn, it);
            }
            Draft::Checkpoint(it) => return self.finish_checkpoint(turn, it, route),
            draft => Message::Signed { ward: self.ward, draft },
        };
        turn.send(route.asker.0, urgency, &message);
    }
}
