//! A handset's side: whether a head shows something missing here, and when and how to ask for it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, RelayId, SiteId, Urgency};
use harrow_payments::{Backoff, Turn};

use super::Schedule;
use crate::Head;
use crate::board::Board;
use crate::head::Wrapped;
use crate::message::{Message, Pull};
use crate::notice::{current_dates, is_same_village};
use crate::pace::is_idle;
use crate::tree::{keeper, stand_ins};

/// So many pulls in a row are broadcast, which costs no relay an ack. Later ones are routed, in case the link is faint.
const BROADCAST_TRIES: u32 = 2;
/// Between pulls for the sake of a payment.
const URGENT_AGAIN: Backoff = Backoff::secs(15, 900);
/// Between prompts for a head.
const PROMPT_GAP: Duration = Duration::from_secs(6);
/// Any member can forge a relay's list of its villages' notices, so one is believed only for this long.
const LIST_LIFE: Duration = Duration::from_secs(6 * 3600);
/// A handset that has not heard its keeper for this long looks for its village's notices at the relays that stand in.
const KEEPER_MISSED: Duration = Duration::from_secs(3600);

pub struct HandsetRepair {
    home: SiteId,
    /// Of its home, and when that was last heard.
    keeper: (RelayId, Time),
    schedule: Schedule,
    /// The last relay whose head said that it is in touch.
    in_touch: Option<RelayId>,
    /// When it may next pull for the sake of a payment, and how often it has since anything came.
    urgent: (Time, u32),
    /// A relay's count takes in other villages' notices too. These are what it said that they are, and when.
    lists: BTreeMap<RelayId, (Vec<(u32, SiteId)>, Time)>,
}

impl HandsetRepair {
    pub fn new(turn: &Turn, home: SiteId) -> Self {
        let (schedule, urgent, lists) = Default::default();
        Self { home, keeper: (keeper(turn.charter, home), turn.now), schedule, in_touch: None, urgent, lists }
    }

    /// `edition` is this handset's, here and below.
    pub fn hear_head(&mut self, turn: &mut Turn, board: &Board, edition: u32, relay: RelayId, head: Head) {
        // Only a relay that has been added can take the keeper's place.
        let is_added = relay.index() >= turn.charter.founded().relays;
        if relay == self.keeper.0 || is_added && relay == keeper(turn.charter, self.home) {
            self.keeper = (relay, turn.now);
        }
        self.in_touch = head.is_in_touch.then_some(relay).or(self.in_touch);
        if self.lacks(turn, board, edition, relay, head) {
            self.schedule.note_lack(turn, relay, head);
        }
    }

    fn lacks(&self, turn: &Turn, board: &Board, edition: u32, relay: RelayId, head: Head) -> bool {
        let [to_all, to_village] = board.counts(turn);
        if head.edition.beside(edition) > edition || head.to_all.beside(to_all) > to_all {
            return true;
        }
        let differs = match self.lists.get(&relay).filter(|(_, at)| turn.now.since(*at) < LIST_LIFE) {
            Some((list, _)) => {
                let dates = current_dates(turn.date());
                let mut listed = list.iter().filter(|(issued_s, _)| dates.contains(issued_s));
                let is_missing = |&(issued_s, village): &(u32, SiteId)| {
                    is_same_village(village, self.home, turn.charter)
                        && board.current(turn).all(|it| it.issued_s != issued_s)
                };
                head.to_villages != Wrapped::of(listed.clone().count() as u32) || listed.any(is_missing)
            }
            None => head.to_villages != Wrapped::of(to_village),
        };
        let may_have_stood_in = || {
            head.to_villages != Wrapped::of(0)
                && turn.now.since(self.keeper.1) >= KEEPER_MISSED
                && !turn.carrier.is_in_crowd()
                && stand_ins(turn.charter, self.home).contains(&relay)
        };
        differs && (relay == self.keeper.0 || may_have_stood_in())
    }

    pub fn hear_list(&mut self, now: Time, relay: RelayId, list: &[(u32, SiteId)]) {
        if self.schedule.source.is_some_and(|(source, _)| source == relay) {
            self.lists.insert(relay, (list.into(), now));
        }
    }

    /// Duplicate suppression: a neighbour's pull for all that this handset lacks counts as one of its own.
    pub fn overhear(&mut self, turn: &Turn, board: &Board, edition: u32, pull: &Pull) {
        let schedule = &mut self.schedule;
        if schedule.due.is_some()
            && schedule.tries < BROADCAST_TRIES
            && pull.edition == edition
            && !pull.is_urgent
        {
            let held = board.short_ids(turn);
            if pull.notices.iter().all(|it| held.contains(it)) {
                (schedule.due, schedule.tries) = (None, schedule.tries + 1);
            }
        }
    }

    /// An amendment or a notice has come.
    pub fn note_progress(&mut self, now: Time) {
        self.schedule.note_progress();
        // The rest of the same answer may be on its way.
        self.urgent = (now + URGENT_AGAIN.first, 0);
    }

    /// A payment waits, so any amendment that is known to be missing is pulled now, however busy the relays are.
    pub fn hurry(&mut self, turn: &mut Turn, edition: u32) {
        let (allowed_at, tries) = self.urgent;
        if let Some((relay, head)) = self.schedule.source
            && head.edition.beside(edition) > edition
            && turn.now >= allowed_at
        {
            (self.urgent, self.schedule.source) =
                ((turn.after_about(URGENT_AGAIN.after(tries)), tries + 1), None);
            send(turn, Pull { relay, edition, home: None, notices: Vec::new(), is_urgent: true }, tries);
        }
    }

    /// A refusal waits for a head, and none has come by itself.
    pub fn prompt(&mut self, turn: &mut Turn, edition: u32) {
        if let Some(relay) = self.in_touch.filter(|_| turn.now >= self.urgent.0) {
            self.urgent.0 = turn.after_about(PROMPT_GAP);
            send(turn, Pull { relay, edition, home: None, notices: Vec::new(), is_urgent: true }, 0);
        }
    }

    /// A pull that no payment waits for is put off until the relays are idle.
    pub fn handle_timeout(&mut self, turn: &mut Turn, board: &Board, edition: u32) {
        if let Some((relay, head)) = self.schedule.take_due(turn.now)
            && is_idle(turn)
            && self.lacks(turn, board, edition, relay, head)
        {
            let (home, notices) = (Some(self.home), board.short_ids(turn));
            send(turn, Pull { relay, edition, home, notices, is_urgent: false }, self.schedule.tries);
            self.schedule.tries += 1;
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.schedule.due
    }
}

fn send(turn: &mut Turn, pull: Pull, tries: u32) {
    let is_broadcast = tries < BROADCAST_TRIES || turn.carrier.is_in_crowd();
    let to = if is_broadcast { Address::Nearby } else { Address::Relay(pull.relay) };
    let urgency = if pull.is_urgent { Urgency::Payment } else { Urgency::Text };
    Message::Pull(pull).send(turn, to, urgency);
}
