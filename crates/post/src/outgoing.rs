//! The sender's half of a conversation. It keeps each text until the recipient's own ack comes. When none
//! does it asks, and it sends a text again only when that is known to be missing: a text that is merely
//! slow is never doubled.

mod holding;

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_base::{RequestId, Time};
use harrow_charter::{Tenancy, Tenure, Urgency};

use crate::lineage::{Life, Lineage, Origin, Standing};
use crate::pace::{ERRAND_PROBES_MAX, LATE_DEPARTURE, PARTING_PROBES, PROBE_REVIEW, Pace, STRANDED_WAIT};
use crate::store::{
    ACKED, Aside, IdempotencyKey, KEYS_SENT, OUTBOX, Pair, SET_ASIDE, Written, fingerprint, listing,
};
use crate::wire::{Chain, Mark, Message, Unacked, WINDOW};
use crate::{Effects, Folder, Notice};

pub struct Outgoing {
    pair: Pair,
    pub life: Life,
    /// A life has at most one tenure, and sends nothing without it.
    tenancy: Tenancy,
    /// The recipient cannot order the next text, so all wait for their member's word.
    is_forked: bool,
    /// The texts from here on were written since the handset started.
    written_from: u64,
    /// And these were written or confirmed since.
    fresh_from: u64,
    pub pace: Pace,
    pub outbox: Vec<Written>,
    /// The texts of added backups, with their positions there.
    pub aside: Vec<(u64, Aside)>,
    /// The texts of which another try was delivered.
    pub delivered_as_repeat: BTreeSet<Origin>,
    /// The texts before this position have been acknowledged, or were overtaken.
    pub acked: u64,
    /// A text keeps its key until it is deleted, since a repair may have it sent again.
    pub keys: BTreeMap<Origin, IdempotencyKey>,
    /// The texts from `acked` on that are inside the window.
    flights: VecDeque<Flight>,
    /// It runs while any text is unacknowledged.
    timer: Option<Timer>,
    recipient_left: bool,
}

/// The retransmission timer. Its length follows the load, so it is kept as when it began.
struct Timer {
    since: Time,
    /// Probes since the recipient was last heard from.
    probes: u32,
    /// As it was at the last probe.
    pace: Pace,
    review_at: Time,
}

#[derive(Default)]
struct Flight {
    due: Option<Time>,
    resend_from: Time,
    is_resent: bool,
    /// As it last left, to know it by if it comes back stranded, and to take it back once it is acknowledged.
    parcel: Vec<u8>,
}

/// A text that is due to leave.
pub struct Departure<'a> {
    pub at: Mark,
    pub tenure: Tenure,
    pub waited_min: Option<u32>,
    pub chain: Chain,
    pub body: &'a str,
    pub key: Option<IdempotencyKey>,
    pub is_first: bool,
    pub parcel: &'a mut Vec<u8>,
}

impl Outgoing {
    pub fn new(pair: Pair, life: Life, tenancy: Tenancy, pace: Pace) -> Self {
        Self {
            pair,
            life,
            tenancy,
            is_forked: false,
            written_from: 0,
            fresh_from: 0,
            pace,
            outbox: Vec::new(),
            aside: Vec::new(),
            delivered_as_repeat: BTreeSet::new(),
            acked: 0,
            keys: BTreeMap::new(),
            flights: VecDeque::new(),
            timer: None,
            recipient_left: false,
        }
    }

    /// The outbox has been read from the disk.
    pub fn start(&mut self, now: Time) {
        (self.written_from, self.fresh_from) = (self.written(), self.written());
        self.fill_window(now);
    }

    /// What a life has proved never changes, so a new lineage or standing takes a new life.
    pub fn begin_life(&mut self, now: Time, life: Life, effects: &mut Effects) {
        effects.needless.extend(self.flights.drain(..).map(|it| it.parcel).filter(|it| !it.is_empty()));
        (self.life, self.is_forked, self.timer) = (life, false, None);
        self.fill_window(now);
    }

    pub fn sent(&self) -> Mark {
        Mark { life: self.life, position: self.acked + self.flights.len() as u64 }
    }

    pub fn is_settled(&self) -> bool {
        self.acked == self.written()
    }

    pub fn note_membership(&mut self, has_left: bool) {
        if core::mem::replace(&mut self.recipient_left, has_left) != has_left
            && let Some(timer) = &mut self.timer
        {
            timer.probes = 0;
        }
    }

    /// Whether the recipient has left the exchange and is silent. The texts are kept, in case they come back.
    pub fn has_given_up(&self) -> bool {
        self.recipient_left && self.timer.as_ref().is_some_and(|timer| timer.probes >= PARTING_PROBES)
    }

    pub fn is_on_its_way(&self, position: u64) -> bool {
        let flight = position.checked_sub(self.acked).and_then(|place| self.flights.get(place as usize));
        self.speaks_as().is_some() && flight.is_some_and(|flight| flight.due.is_none())
    }

    /// The outbox, and then the texts that are set aside.
    pub fn texts(&self) -> impl Iterator<Item = &Written> {
        self.outbox.iter().chain(self.aside.iter().map(|(_, it)| &it.written))
    }

    /// As they are listed, each with its index among [those](Self::texts).
    pub fn in_order(&self) -> impl Iterator<Item = (u64, &Written)> {
        let texts = Vec::from_iter(self.texts());
        let order = listing(&self.outbox, self.aside.iter().map(|(_, it)| it));
        order.into_iter().map(move |index| (index as u64, texts[index]))
    }

    fn written(&self) -> u64 {
        self.outbox.len() as u64
    }

    pub fn write(&mut self, now: Time, written: Written, key: Option<IdempotencyKey>, effects: &mut Effects) {
        if let Some(key) = key {
            let origin = Origin { author: written.life, position: self.written() };
            KEYS_SENT.put(&mut effects.writes, &(self.pair, origin), &key);
            self.keys.insert(origin, key);
        }
        OUTBOX.put(&mut effects.writes, &(self.pair, self.written()), &written);
        self.outbox.push(written);
        self.fill_window(now);
    }

    /// A text that is not acknowledged stays where it is: later ones cannot arrive without it.
    pub fn move_to(&mut self, folder: Folder, requests: &BTreeSet<RequestId>, writes: &mut Writes) {
        let ended = (0..self.acked).zip(&mut self.outbox).map(|(position, it)| (position, it, None));
        let aside = self
            .aside
            .iter_mut()
            .map(|(position, it)| (*position, &mut it.written, Some((it.place, it.after))));
        for (position, written, aside_at) in ended.chain(aside) {
            if requests.contains(&written.request) && written.folder != Folder::Deleted {
                let origin = Origin { author: written.life, position };
                written.folder = folder;
                if folder == Folder::Deleted {
                    written.body = fingerprint(&written.body);
                    if self.keys.remove(&origin).is_some() {
                        KEYS_SENT.remove(writes, &(self.pair, origin));
                    }
                }
                if let Some((place, after)) = aside_at {
                    SET_ASIDE.put(
                        writes,
                        &(self.pair, origin),
                        &Aside { written: written.clone(), place, after },
                    );
                } else {
                    OUTBOX.put(writes, &(self.pair, position), written);
                }
            }
        }
    }

    pub fn fill_window(&mut self, now: Time) {
        let room = (self.written() - self.acked).min(WINDOW) as usize;
        while self.flights.len() < room {
            let is_lost = self.outbox[self.sent().position as usize].is_lost();
            self.flights.push_back(Flight { due: (!is_lost).then_some(now), ..Flight::default() });
            if is_lost {
                self.probe_soon(now);
            }
        }
    }

    pub fn handle_ack(&mut self, now: Time, position: u64, effects: &mut Effects) {
        if position <= self.acked || position > self.written() {
            return;
        }
        let newly = &self.outbox[self.acked as usize..position as usize];
        effects
            .notices
            .extend(newly.iter().filter(|it| !it.is_lost()).map(|written| Notice::Acked(written.request)));
        let landed = self.flights.drain(..newly.len().min(self.flights.len()));
        effects.needless.extend(landed.map(|flight| flight.parcel));
        (self.acked, self.is_forked) = (position, false);
        ACKED.put(&mut effects.writes, &self.pair, &position);
        self.fill_window(now);
        self.timer = None;
        self.probe_soon(now);
    }

    /// Returns whether the next text is lost, so that it has been [given up](Self::handle_overtaken).
    pub fn handle_report(&mut self, now: Time, position: u64, wanted: u8, effects: &mut Effects) -> bool {
        if wanted & 1 == 1 && self.outbox.get(position as usize).is_some_and(Written::is_lost) {
            return self.handle_overtaken(now, position, effects);
        }
        self.handle_ack(now, position, effects);
        for (flight, at) in self.flights.iter_mut().zip(self.acked..) {
            let is_wanted =
                at.checked_sub(position).is_some_and(|bit| bit < WINDOW && wanted >> bit & 1 == 1);
            if is_wanted && flight.due.is_none() && !self.outbox[at as usize].is_lost() {
                let due = now.max(flight.resend_from);
                flight.due = Some(due);
                flight.resend_from = due + self.pace.reorder_wait();
                flight.is_resent = true;
            }
        }
        if wanted != 0 {
            self.probe_soon(now);
        }
        false
    }

    /// Gives up the texts that one life wrote from `position` on. They stay in the outbox, for the member to see.
    /// It can be this life, if a second device has restored a backup of it and given them up.
    /// Returns whether it did. The lineage has then changed, so this life of the conversation must end.
    pub fn handle_overtaken(&mut self, now: Time, position: u64, effects: &mut Effects) -> bool {
        self.handle_ack(now, position, effects);
        let author = self.outbox.get(position as usize).map(|written| written.life);
        if position != self.acked || author.is_none() {
            return false;
        }
        for written in self.outbox[position as usize..].iter_mut().take_while(|it| Some(it.life) == author) {
            written.is_overtaken = true;
            OUTBOX.put(&mut effects.writes, &(self.pair, self.acked), written);
            self.acked += 1;
        }
        ACKED.put(&mut effects.writes, &self.pair, &self.acked);
        true
    }

    /// The proof that a challenge asks for. With nothing to deliver there is nothing to prove.
    pub fn handle_challenge(&mut self, now: Time, nonce: u32) -> Option<Message> {
        let (unacked, tenure) = (self.unacked()?, self.speaks_as()?);
        self.probe_soon(now);
        let lineage = Lineage::of(self.life, self.outbox.iter().map(Written::author), self.acked);
        let waiting = lineage.earlier.iter().filter(|run| run.end > self.acked);
        let stamps = waiting.map(|run| (run.end, self.outbox[run.end as usize - 1].tenure));
        let mut earlier = Vec::from_iter(stamps);
        earlier.truncate(earlier.iter().rposition(|(_, it)| *it != Some(tenure)).map_or(0, |last| last + 1));
        let standing = Standing { tenure, earlier, fresh_from: self.fresh_from.max(self.acked) };
        Some(Message::Proof { nonce, lineage, unacked, standing })
    }

    pub fn handle_stranded(&mut self, now: Time, parcel: &[u8]) {
        if let Some(flight) = self.flights.iter_mut().find(|flight| flight.parcel == parcel) {
            flight.due = Some(now + STRANDED_WAIT);
        }
    }

    /// `date` is today's, by radio.
    pub fn poll_departure(&mut self, now: Time, date: Option<Time>) -> Option<Departure<'_>> {
        let tenure = self.speaks_as()?;
        let place = self.flights.iter().position(|flight| flight.due.is_some_and(|due| due <= now))?;
        self.probe_soon(now);
        let position = self.acked + place as u64;
        let (chain, flight) = (self.chain_at(position), &mut self.flights[place]);
        flight.due = None;
        let written = &self.outbox[position as usize];
        let waited = if position >= self.written_from {
            Some(now.since(written.at))
        } else {
            date.zip(written.date).map(|(today, then)| today.since(then))
        };
        Some(Departure {
            at: Mark { life: self.life, position },
            tenure,
            waited_min: waited
                .filter(|&it| it >= LATE_DEPARTURE)
                .and_then(|it| (it.as_secs() / 60).try_into().ok()),
            chain,
            body: &written.body,
            key: self.keys.get(&Origin { author: written.life, position }).copied(),
            is_first: !flight.is_resent,
            parcel: &mut flight.parcel,
        })
    }

    fn chain_at(&self, position: u64) -> Chain {
        let follows = position.checked_sub(1).map(|before| self.outbox[before as usize].author());
        if self.outbox[self.acked as usize].life != self.life {
            Chain::Inherits
        } else if follows == Some(self.life) {
            Chain::Continues
        } else {
            Chain::Opens { follows }
        }
    }

    pub fn poll_probe(&mut self, now: Time) -> Option<(Message, Urgency)> {
        self.speaks_as()?;
        let (unacked, is_holding_up) = (self.unacked()?, self.sent().position < self.written());
        let has_given_up = self.has_given_up();
        let timer = self.timer.as_mut().filter(|timer| timer.review_at <= now && !has_given_up)?;
        if self.pace.has_eased_since(timer.pace) {
            timer.probes = 0;
        }
        let is_due = timer.since + self.pace.probe_wait(timer.probes) <= now;
        let pressing = is_holding_up || timer.probes >= ERRAND_PROBES_MAX;
        if is_due {
            (timer.since, timer.probes, timer.pace) = (now, timer.probes.saturating_add(1), self.pace);
        }
        timer.review_at = (timer.since + self.pace.probe_wait(timer.probes)).min(now + PROBE_REVIEW);
        let urgency = if pressing { Urgency::Text } else { Urgency::Errand };
        is_due.then_some((Message::Probe { life: self.life, unacked, pressing }, urgency))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.speaks_as()?;
        let review_at = self.timer.as_ref().map(|timer| timer.review_at).filter(|_| !self.has_given_up());
        self.flights.iter().filter_map(|flight| flight.due).chain(review_at).min()
    }

    fn unacked(&self) -> Option<Unacked> {
        (!self.flights.is_empty()).then_some(Unacked { first: self.acked, count: self.flights.len() as u64 })
    }

    /// It only ever brings a probe forward, so that no replay can put one off.
    fn probe_soon(&mut self, now: Time) {
        let wait = self.pace.probe_wait(0);
        let is_sooner = |timer: &Timer| now + wait < timer.since + self.pace.probe_wait(timer.probes);
        if !self.is_settled() && self.timer.as_ref().is_none_or(is_sooner) {
            self.timer = Some(Timer {
                since: now,
                probes: 0,
                pace: self.pace,
                review_at: now + wait.min(PROBE_REVIEW),
            });
        }
    }
}
