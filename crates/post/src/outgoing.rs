//! The sender's half of a conversation. It keeps each text until the recipient's own ack comes. When none
//! does it asks, and it sends a text again only when that is known to be missing: a text that is merely
//! slow is never doubled.

mod holding;
mod line;

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_base::{Dice, Duration, RequestId, Time};
use harrow_charter::{Tenancy, Tenure, Urgency};

use self::holding::Doubt;
use self::line::End;
use crate::lineage::{Life, Lineage, Origin, Standing};
use crate::pace::{ERRAND_PROBES_MAX, LATE_DEPARTURE, PARTING_PROBES, PROBE_REVIEW, Pace, STRANDED_WAIT};
use crate::store::{
    Aside, IdempotencyKey, KEYS_SENT, OUTBOX, Pair, SET_ASIDE, Unsent, Vouched, Written, fingerprint, listing,
};
use crate::wire::{Chain, Mark, Message, Unacked, WINDOW};
use crate::{Effects, Folder};

pub struct Outgoing {
    pair: Pair,
    /// The life that is speaking.
    life: Life,
    /// That of the next text to be written. It is the same, unless that one speaks for a backup's texts.
    pub author: Life,
    /// What a life has proved never changes. So once the lineage or the standing has, it says and hears no more.
    is_spent: bool,
    /// A life has at most one tenure, and sends nothing without it.
    tenancy: Tenancy,
    /// All texts then wait for their member's word.
    doubt: Option<Doubt>,
    pub vouched: Option<Vouched>,
    /// The texts from here on were written since the handset started.
    written_from: u64,
    /// And these were written or confirmed since.
    fresh_from: u64,
    pub pace: Pace,
    pub outbox: Vec<Written>,
    /// The texts of added backups, with their positions there.
    pub aside: Vec<(u64, Aside)>,
    /// Those of them that wait, in the order in which they go.
    unsent: Vec<Unsent>,
    /// The texts of which another try was delivered.
    pub delivered_as_repeat: BTreeSet<Origin>,
    /// The texts before this position have been acknowledged, or were overtaken.
    pub acked: u64,
    /// A text keeps its key until it is deleted, since a repair may have it sent again.
    pub keys: BTreeMap<Origin, IdempotencyKey>,
    /// The line's waiting texts that are inside the window.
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
    pub body: String,
    pub key: Option<IdempotencyKey>,
    pub is_first: bool,
    pub parcel: &'a mut Vec<u8>,
}

impl Outgoing {
    pub fn new(pair: Pair, life: Life, tenancy: Tenancy, pace: Pace) -> Self {
        Self {
            pair,
            life,
            author: life,
            is_spent: false,
            tenancy,
            doubt: None,
            vouched: None,
            written_from: 0,
            fresh_from: 0,
            pace,
            outbox: Vec::new(),
            aside: Vec::new(),
            unsent: Vec::new(),
            delivered_as_repeat: BTreeSet::new(),
            acked: 0,
            keys: BTreeMap::new(),
            flights: VecDeque::new(),
            timer: None,
            recipient_left: false,
        }
    }

    /// The outbox and the texts that are set aside have been read from the disk.
    pub fn add_unsent(&mut self, mut run: Unsent) {
        run.before = run.before.min(self.written());
        self.unsent.push(run);
    }

    /// All has been read from the disk.
    pub fn start(&mut self, now: Time, dice: &mut Dice, effects: &mut Effects) {
        (self.written_from, self.fresh_from) = (self.written(), self.written());
        self.unsent.sort_by_cached_key(|run| {
            let listed = self.aside.iter().find(|(_, it)| it.written.request == run.texts[0].0.request);
            (run.before, listed.map_or(u64::MAX, |(_, it)| it.place.1), run.first)
        });
        if self.detour().is_some() { self.begin_life(now, dice, effects) } else { self.fill_window(now) }
    }

    pub fn begin_life(&mut self, now: Time, dice: &mut Dice, effects: &mut Effects) {
        effects.needless.extend(self.flights.drain(..).map(|it| it.parcel).filter(|it| !it.is_empty()));
        while self.is_behind_a_gap() {
            self.give_up_run(effects);
        }
        (self.life, self.is_spent, self.doubt, self.timer) = (Life::draw(dice), false, None, None);
        self.author = if self.detour().is_some() { Life::draw(dice) } else { self.life };
        self.fill_window(now);
    }

    pub fn renew_if_spent(&mut self, now: Time, dice: &mut Dice, effects: &mut Effects) {
        if self.is_spent {
            self.begin_life(now, dice, effects);
        }
    }

    pub fn sent(&self) -> Mark {
        Mark { life: self.life, position: self.head() + self.flights.len() as u64 }
    }

    pub fn is_settled(&self) -> bool {
        self.acked == self.written() && self.unsent.is_empty()
    }

    /// Whether a text of the outbox, or one that is set `aside`, is delivered or overtaken.
    pub fn has_ended(&self, text: Origin, aside: Option<&Aside>) -> bool {
        let has_it =
            |run: &Unsent| run.life() == text.author && (run.first..run.end()).contains(&text.position);
        match aside {
            Some(aside) if !aside.written.is_overtaken => true,
            Some(_) => !self.unsent.iter().any(has_it) && !self.is_being_passed(text),
            None => text.position < self.acked && !self.is_being_passed(text),
        }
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

    pub fn is_on_its_way(&self, text: Origin) -> bool {
        let is_in_line = self.in_line(text.position).is_some_and(|(it, _)| it.life == text.author);
        let flight = is_in_line.then(|| self.flights.get((text.position - self.head()) as usize)).flatten();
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
        let passed = self.vouched.iter().flat_map(|it| it.passed.iter().copied());
        let unsent = self
            .unsent
            .iter()
            .flat_map(|run| (run.first..run.end()).map(|position| Origin { author: run.life(), position }));
        let waiting = BTreeSet::from_iter(passed.chain(unsent));
        let ended = (0..self.acked).zip(&mut self.outbox).map(|(position, it)| (position, it, None));
        let aside = self
            .aside
            .iter_mut()
            .map(|(position, it)| (*position, &mut it.written, Some((it.place, it.after))));
        for (position, written, aside_at) in ended.chain(aside) {
            let origin = Origin { author: written.life, position };
            let has_ended = !written.is_overtaken || !waiting.contains(&origin);
            if requests.contains(&written.request) && written.folder != Folder::Deleted && has_ended {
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

    fn fill_window(&mut self, now: Time) {
        while !self.is_spent
            && (self.flights.len() as u64) < WINDOW
            && let Some(is_lost) = self.in_line(self.sent().position).map(|(it, _)| it.is_lost())
        {
            self.flights.push_back(Flight { due: (!is_lost).then_some(now), ..Flight::default() });
            if is_lost {
                self.probe_soon(now);
            }
        }
    }

    fn is_lost(&self, position: u64) -> bool {
        self.in_line(position).is_some_and(|(it, _)| it.is_lost())
    }

    pub fn handle_ack(&mut self, now: Time, position: u64, effects: &mut Effects) {
        // A recipient may have had more of the outbox than this line sends.
        let position = if self.unsent.is_empty() { position } else { position.min(self.line_end()) };
        if self.is_spent || position <= self.head() || position > self.line_end() {
            return;
        }
        let landed = self.flights.drain(..((position - self.head()) as usize).min(self.flights.len()));
        effects.needless.extend(landed.map(|flight| flight.parcel));
        self.advance(position, End::Stored, effects);
        self.forget_vouched(&mut effects.writes);
        (self.doubt, self.timer) = (None, None);
        self.fill_window(now);
        self.probe_soon(now);
    }

    pub fn handle_report(&mut self, now: Time, position: u64, wanted: u8, effects: &mut Effects) {
        self.handle_ack(now, position, effects);
        if self.is_spent {
            return;
        } else if wanted & 1 == 1 && position == self.head() && self.is_lost(position) {
            return self.give_up_run(effects);
        }
        for (place, at) in (0..self.flights.len()).zip(self.head()..) {
            let is_wanted =
                at.checked_sub(position).is_some_and(|bit| bit < WINDOW && wanted >> bit & 1 == 1);
            if is_wanted && self.flights[place].due.is_none() && !self.is_lost(at) {
                let flight = &mut self.flights[place];
                let due = now.max(flight.resend_from);
                flight.due = Some(due);
                flight.resend_from = due + self.pace.reorder_wait();
                flight.is_resent = true;
            }
        }
        if wanted != 0 {
            self.probe_soon(now);
        }
    }

    /// The proof that a challenge asks for. With nothing to deliver there is nothing to prove.
    pub fn handle_challenge(&mut self, now: Time, nonce: u32) -> Option<Message> {
        let (unacked, tenure, head) = (self.unacked()?, self.speaks_as()?, self.head());
        self.probe_soon(now);
        let lineage = Lineage::of(self.life, self.authors().into_iter(), head);
        let tenure_at =
            |at: u64| self.detour().map_or_else(|| &self.outbox[at as usize], |it| &it.texts[0].0).tenure;
        let waiting = lineage.earlier.iter().filter(|run| run.end > head);
        let mut earlier = Vec::from_iter(waiting.map(|run| (run.end, tenure_at(run.end - 1))));
        earlier.truncate(earlier.iter().rposition(|(_, it)| *it != Some(tenure)).map_or(0, |last| last + 1));
        let fresh_from =
            self.detour().map_or(self.fresh_from, |run| if run.is_fresh { head } else { run.end() });
        let standing = Standing { tenure, earlier, fresh_from: fresh_from.max(head) };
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
        let position = self.head() + place as u64;
        let (written, key) = self.in_line(position)?;
        let by_date = || date.zip(written.date).map(|(today, then)| today.since(then));
        let waited = self.age(now, position).or_else(by_date);
        let (chain, body, flight) = (self.chain_at(position), written.body.clone(), &mut self.flights[place]);
        flight.due = None;
        Some(Departure {
            at: Mark { life: self.life, position },
            tenure,
            waited_min: waited
                .filter(|&it| it >= LATE_DEPARTURE)
                .and_then(|it| (it.as_secs() / 60).try_into().ok()),
            chain,
            body,
            key,
            is_first: !flight.is_resent,
            parcel: &mut flight.parcel,
        })
    }

    /// How long ago a text of the line was written, if that was since the start.
    fn age(&self, now: Time, position: u64) -> Option<Duration> {
        let (written, _) = self.in_line(position)?;
        (self.detour().is_none() && position >= self.written_from).then(|| now.since(written.at))
    }

    fn chain_at(&self, position: u64) -> Chain {
        if self.head_origin().is_some_and(|head| head.author != self.life) {
            return Chain::Inherits;
        }
        let follows = position.checked_sub(1).map(|before| self.outbox[before as usize].author());
        if follows == Some(self.life) { Chain::Continues } else { Chain::Opens { follows } }
    }

    pub fn poll_probe(&mut self, now: Time) -> Option<(Message, Urgency)> {
        self.speaks_as()?;
        let (unacked, is_holding_up) =
            (self.unacked()?, self.sent().position < self.line_end() || !self.unsent.is_empty());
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
        (!self.flights.is_empty()).then_some(Unacked { first: self.head(), count: self.flights.len() as u64 })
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
