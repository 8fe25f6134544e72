//! A relay's side: what it advertises, what it pulls from its neighbours, and how it answers a pull.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Start, Time};
use harrow_charter::{Address, HandsetId, Parcel, RelayId, Urgency};
use harrow_payments::Turn;

use super::Schedule;
use crate::board::Board;
use crate::head::{Editions, HEAD_MEMORY, Wrapped};
use crate::message::{Message, Pull};
use crate::pace::{Bucket, askers_max, is_same_asker};
use crate::{Head, Notice};

/// One pull brings so many amendments at most, and so many notices.
const ANSWERED_MAX: usize = 3;
/// So that a list fits a parcel.
const LISTED_MAX: usize = 128;
/// Any member can pull under another's number, so the notices that go to single askers have a token bucket.
const TO_ONE: Bucket = Bucket { gap: Duration::from_secs(1800), saved_max: 3 };
/// One broadcast ends the checks of a whole market.
const LEVELS: Bucket = Bucket { gap: Duration::from_secs(10), saved_max: 2 };

/// A fair queue of the pulls that are to be answered with copies of their own.
#[derive(Default)]
struct Copies {
    waiting: VecDeque<(Address, Pull)>,
    /// When the bucket will be full again.
    rested: Time,
}

impl Copies {
    fn owe(&mut self, turn: &mut Turn, board: &Board, asker: Address, pull: &Pull) {
        if let Some(place) = self.waiting.iter_mut().find(|(it, _)| is_same_asker(*it, asker)) {
            *place = (asker, pull.clone());
        } else if self.waiting.len() < askers_max(turn.charter) {
            self.waiting.push_back((asker, pull.clone()));
        }
        self.send(turn, board);
    }

    /// One notice to each asker in turn.
    fn send(&mut self, turn: &mut Turn, board: &Board) {
        while TO_ONE.token_at(self.rested) <= turn.now
            && let Some((asker, mut pull)) = self.waiting.pop_front()
        {
            if let [notice, rest @ ..] = &missing_notices(turn, board, &pull)[..] {
                TO_ONE.draw(&mut self.rested, turn.now);
                Message::Cried(notice.clone()).send(turn, asker, Urgency::Text);
                pull.notices.push(notice.short_id());
                self.waiting.extend((!rest.is_empty()).then_some((asker, pull)));
            }
        }
    }

    fn due(&self) -> Option<Time> {
        self.waiting.front().map(|_| TO_ONE.token_at(self.rested))
    }
}

pub struct RelayRepair {
    id: RelayId,
    editions: Editions,
    schedule: Schedule,
    /// Each handset's last, and the last of any guest.
    last_pulls: BTreeMap<Option<HandsetId>, Pull>,
    /// Apart, since a whole village may wait for a relay's copy.
    to_relays: Copies,
    to_devices: Copies,
    /// When that bucket will be full again.
    levels_rested: Time,
}

impl RelayRepair {
    pub fn new(turn: &Turn, id: RelayId, start: Start) -> Self {
        let mut editions = Editions::default();
        if start == Start::Founding {
            turn.charter.relays_in_service().for_each(|relay| editions.hear(relay, 0, turn.now));
        }
        let (schedule, last_pulls, to_relays, to_devices, levels_rested) = Default::default();
        Self { id, editions, schedule, last_pulls, to_relays, to_devices, levels_rested }
    }

    pub fn head(&mut self, turn: &Turn, board: &Board) -> Head {
        let [to_all, to_villages] = board.counts(turn);
        Head {
            edition: Wrapped::of(turn.charter.edition()),
            to_all: Wrapped::of(to_all),
            to_villages: Wrapped::of(to_villages),
            is_in_touch: self.is_in_touch(turn),
        }
    }

    /// See [`Head::is_in_touch`].
    pub fn is_in_touch(&mut self, turn: &Turn) -> bool {
        let (own, since) = (turn.charter.edition(), turn.now - HEAD_MEMORY);
        self.editions.hear(self.id, own, turn.now);
        !self.editions.is_any_ahead(own, turn.now)
            && turn.charter.wards.iter().any(|ward| self.editions.is_quorum_level(&ward.seats, own, since))
    }

    pub fn hear_head(&mut self, turn: &mut Turn, board: &Board, relay: RelayId, head: Head, said_at: Time) {
        if relay != self.id {
            self.editions.hear(relay, head.edition.beside(turn.charter.edition()), said_at);
            if lacks(turn, board, head) != (false, false) {
                self.schedule.note_lack(turn, relay, head);
            }
        }
    }

    pub fn note_progress(&mut self) {
        self.schedule.note_progress();
    }

    /// Amendments have their own, signed request.
    pub fn answer_relay(&mut self, turn: &mut Turn, board: &Board, asker: RelayId, pull: &Pull) {
        if turn.charter.relays_in_service().any(|it| it == asker) {
            self.to_relays.owe(turn, board, Address::Relay(asker), pull);
        }
    }

    /// A handset that repeats its last pull has missed the broadcast, which nobody acks. It is sent its own copy.
    pub fn answer_repeat(&mut self, turn: &mut Turn, board: &Board, asker: Address, pull: &Pull) {
        if pull.relay == self.id
            && !pull.is_urgent
            && asker.handset().is_none_or(|it| it.index() < turn.charter.handsets.len())
            && self.last_pulls.insert(asker.handset(), pull.clone()).as_ref() == Some(pull)
        {
            self.to_devices.owe(turn, board, asker, pull);
        }
    }

    /// What to broadcast where the handset is. The mesh bounds the airtime.
    pub fn answer_handset(&mut self, turn: &Turn, board: &Board, pull: &Pull) -> Vec<Parcel> {
        if pull.relay != self.id {
            return Vec::new();
        }
        let urgency = if pull.is_urgent { Urgency::Payment } else { Urgency::Text };
        let amendments = turn.charter.amendments().iter().skip(pull.edition as usize).take(ANSWERED_MAX);
        let mut answers = Vec::from_iter(amendments.cloned().map(Message::Amendment));
        if !pull.is_urgent {
            answers.extend(missing_notices(turn, board, pull).into_iter().map(Message::Cried));
        }
        if answers.is_empty() && !pull.is_urgent {
            let local = board.current(turn).rev().filter_map(|it| Some((it.issued_s, it.village?)));
            answers.push(Message::VillageNotices(local.take(LISTED_MAX).collect()));
        } else if answers.is_empty()
            && self.is_in_touch(turn)
            && LEVELS.draw(&mut self.levels_rested, turn.now)
        {
            answers.push(Message::Level { edition: turn.charter.edition() });
        }
        answers.iter().map(|it| it.to_parcel(Address::Nearby, urgency)).collect()
    }

    /// Returns a relay to compare editions with.
    pub fn handle_timeout(&mut self, turn: &mut Turn, board: &Board) -> Option<RelayId> {
        self.to_relays.send(turn, board);
        self.to_devices.send(turn, board);
        let (relay, head) = self.schedule.take_due(turn.now)?;
        let (lacks_amendment, lacks_notice) = lacks(turn, board, head);
        self.schedule.tries += u32::from(lacks_amendment || lacks_notice);
        if lacks_notice {
            let (edition, notices) = (turn.charter.edition(), board.short_ids(turn));
            let pull = Pull { relay, edition, home: None, notices, is_urgent: false };
            Message::Pull(pull).send(turn, Address::Relay(relay), Urgency::Text);
        }
        lacks_amendment.then_some(relay)
    }

    pub fn due(&self) -> Option<Time> {
        [self.schedule.due, self.to_relays.due(), self.to_devices.due()].into_iter().flatten().min()
    }
}

/// Whether that head has an amendment that is missing here, and whether a notice to all.
fn lacks(turn: &Turn, board: &Board, head: Head) -> (bool, bool) {
    let (edition, [to_all, _]) = (turn.charter.edition(), board.counts(turn));
    (head.edition.beside(edition) > edition, head.to_all.beside(to_all) > to_all)
}

/// The newest first.
fn missing_notices(turn: &Turn, board: &Board, pull: &Pull) -> Vec<Notice> {
    let is_wanted =
        |it: &&Notice| pull.home.map_or(it.village.is_none(), |home| it.is_for(home, turn.charter));
    let missing = board.current(turn).rev().filter(|it| !pull.notices.contains(&it.short_id()));
    missing.filter(is_wanted).take(ANSWERED_MAX).cloned().collect()
}
