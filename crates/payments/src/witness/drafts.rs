//! Collecting signatures on a paper that is no batch. The draft goes from seat to seat until it has five, or cannot get
//! them. A seat that cannot sign passes it on. No seat keeps it: if it is lost, the asker tries again.

use harrow_base::Time;
use harrow_charter::Address;

use super::Witness;
use super::lobby::Aside;
use crate::message::{Asker, Draft, Message, Request, Route, Try};
use crate::papers::{Record, Seat, Wire};
use crate::parameters::drafts::{DUPLICATE_WINDOW, REMEMBERED_MAX};
use crate::turn::Turn;

/// The hashes of the drafts that this seat has lately passed on, oldest first.
#[derive(Default)]
pub struct PassedDrafts(alloc::collections::VecDeque<(Time, blake3::Hash)>);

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

impl Witness {
    pub(super) fn hear_request(&mut self, turn: &mut Turn, from: Address, request: Request, attempt: Try) {
        let route = Route { asker: Asker(from), attempt, visited: attempt.left_out() };
        let draft = match request {
            Request::Reissue(payments) => {
                self.core.draft_reissue(&payments, turn.charter).map(Draft::Reissue)
            }
        };
        if let Some(draft) = draft.filter(|_| self.begin_trip(turn, Some(Aside::Draft)).is_some()) {
            self.review_draft(turn, draft, route);
        }
    }

    pub(super) fn review_draft(&mut self, turn: &mut Turn, mut draft: Draft, route: Route) {
        self.lobby.hear_of_aside(turn.now, Aside::Draft);
        let has_signed = match &mut draft {
            Draft::Reissue(certificate) => self.core.reissue(&turn.context(), certificate),
        };
        if !has_signed {
            self.catch_up.suspect_gap(turn);
        }
        self.pass_draft(turn, draft, route, self.seat);
    }

    /// Sends it on from, or round, the seat that it has got `past`.
    pub(super) fn pass_draft(&mut self, turn: &mut Turn, draft: Draft, route: Route, past: Seat) {
        let route = Route { visited: route.visited.with(past), ..route };
        let (urgency, stops) = (route.attempt.urgency(), draft.signers_wanted());
        // A lost ack makes the sender try another seat while the first carries on. The two branches may meet again.
        if !self.passed_drafts.is_new(turn.now, &(draft.clone(), route).to_bytes(turn.charter)) {
        } else if stops == 0 {
            let Draft::Reissue(certificate) = draft;
            turn.send(route.asker.0, urgency, &Message::Show { record: Record::Certificate(certificate) });
        } else if stops <= self.stops_left(turn, route.visited)
            && let Some(&next) = self.next_stops(turn, route.visited, stops).first()
        {
            turn.send(self.address_of(next), urgency, &Message::Sign { ward: self.ward, draft, route });
        }
    }
}
