//! Word of a traveller takes minutes to come back, so the next ones bring the same pieces. A newcomer therefore
//! *calls the roll* of what it has, and whoever knows of any that were brought before says so. The same answer goes
//! to one who hands a piece out again, having missed the word. The newcomer also tells the *news*: what it knows to have
//! been brought to the place that it has left.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;
use rand::Rng;

use super::Handset;
use crate::Port;
use crate::hop::{BAG_LIFE, Held};
use crate::route::Journey;
use crate::wire::{End, Entry, Manifest, Moment, Piece};

/// How long a newcomer waits for answers, and the span over which they are spread so that one can hush the rest.
pub const ROLL_WAIT: Duration = Duration::from_secs(27);
const ANSWER_SPREAD: Duration = Duration::from_secs(4);
/// A village has dozens in the market, and each that misses an answer would give it again. So one is given
/// with this chance for each piece that it would save.
const ANSWER_CHANCE: f64 = 0.15;
/// About an hour's pieces for a large village.
const BROUGHT_MAX: usize = 128;
/// Fewer cost less to send again than to ask about twice.
const RECALLED_MIN: usize = 3;
/// A call that nobody answers may have been lost. It is made so many times, this far apart.
const CALLS: u8 = 3;
const CALL_GAP: Duration = Duration::from_secs(15);
/// From a call until its pieces count as brought. Sooner, and a second call would be answered with the first.
const CALLING: Duration = Duration::from_secs(85);
const NEWS_MAX: usize = 40;

#[derive(Default)]
pub struct Roll {
    /// What this handset knows to have been brought, and from when it may say so. Newest first.
    brought: VecDeque<(Entry, Time)>,
    /// Until when answers are to its own call. A later one may be to another's, who is leaving the pieces to it.
    answers_due: Time,
}

impl Roll {
    pub fn note(&mut self, entry: Entry, from: Time) {
        if self.brought.iter().all(|&(known, _)| known != entry) {
            self.brought.truncate(BROUGHT_MAX - 1);
            self.brought.push_front((entry, from));
        }
    }
}

/// A call has a date, and an answer has none.
pub fn is_call(held: &Held) -> bool {
    held.is_for_earshot && held.piece.is_word() && held.piece.as_of.is_some()
}

impl Handset {
    pub(super) fn call_roll(&mut self, now: Time, entries: Vec<Entry>) {
        if !entries.is_empty() {
            self.say_roll(now, now, Some(Moment::of(&self.core.clock, now)), &entries);
        }
        entries.into_iter().for_each(|entry| self.roll.note(entry, now + CALLING));
    }

    /// At home it is said even if there is none, so that the village knows who is back.
    pub(super) fn tell_news(&mut self, now: Time, made: Journey) {
        let known = self.roll.brought.iter().map(|&(entry, _)| entry);
        let news: Vec<_> =
            known.filter(|entry| entry.is_homeward() != made.is_homeward).take(NEWS_MAX).collect();
        if made.is_homeward || !news.is_empty() {
            self.say_roll(now, now, None, &news);
        }
    }

    /// The call is on the air. What was brought, and the word that lists it, wait for the answers.
    pub(super) fn await_roll(&mut self, now: Time, mut call: Held) {
        call.sendings += 1;
        if call.sendings < CALLS && Entry::parse(&call.piece.bytes).len() >= RECALLED_MIN {
            call.put_off(now + CALL_GAP);
            self.core.hold(now, call);
        }
        self.roll.answers_due = now + ROLL_WAIT;
        for held in self.core.custody.waiting.iter_mut().filter(|held| !held.own && !held.is_for_earshot) {
            held.put_off(held.due.max(now + ROLL_WAIT));
        }
    }

    /// Whether any of these is known to have been brought.
    pub(super) fn answer_roll(&mut self, now: Time, mut entries: Vec<Entry>) -> bool {
        entries.retain(|&entry| self.roll.brought.iter().any(|&(known, from)| known == entry && from <= now));
        if self.core.dice.random_bool((ANSWER_CHANCE * entries.len() as f64).min(1.0)) {
            let due = now + self.core.jitter(ANSWER_SPREAD);
            self.say_roll(now, due, None, &entries);
        }
        !entries.is_empty()
    }

    fn say_roll(&mut self, now: Time, due: Time, as_of: Option<Moment>, entries: &[Entry]) {
        let to = End::Around(self.locator.place());
        let piece =
            Piece { as_of, ..Piece::new(Port::Post, Urgency::Text, self.end(), to, Entry::emit(entries)) };
        let stale = if as_of.is_some() { now + BAG_LIFE } else { now + 2 * ROLL_WAIT };
        self.core.hold(now, Held { is_for_earshot: true, ready: due, due, stale, ..Held::new(now, piece) });
    }

    /// Whether there is anything to say.
    pub(super) fn hear_roll(&mut self, now: Time, roll: &Piece) -> bool {
        let entries = Entry::parse(&roll.bytes);
        if roll.as_of.is_some() {
            entries.iter().for_each(|&entry| self.roll.note(entry, now + CALLING));
            return self.echoes.may_give() && self.answer_roll(now, entries);
        }
        entries.iter().for_each(|&entry| self.roll.note(entry, now));
        self.bag.leave_out(&entries);
        let is_in_market = self.square().is_some();
        let is_to_own_call = now < self.roll.answers_due;
        self.core.custody.let_go(|held| {
            if is_call(held) {
                return Entry::parse(&held.piece.bytes).iter().any(|entry| entries.contains(entry))
                    && held.sendings > 0;
            }
            let entry = Entry::of(held.gist, held.piece.is_handed_out == is_in_market);
            (held.piece.is_handed_out || !held.own && is_to_own_call) && entries.contains(&entry)
        });
        self.core.custody.waiting.retain_mut(|held| {
            if !held.piece.is_word() || is_call(held) || held.piece.bytes.is_empty() {
                return true;
            }
            if held.is_for_earshot {
                let mut unsaid = Entry::parse(&held.piece.bytes);
                unsaid.retain(|entry| !entries.contains(entry));
                held.piece.bytes = Entry::emit(&unsaid);
            } else if is_to_own_call {
                let mut manifest = Manifest::parse(&held.piece.bytes);
                manifest.marks.retain(|&mark| entries.iter().all(|entry| entry.mark() != mark));
                held.piece.bytes = manifest.emit();
            }
            !held.piece.bytes.is_empty()
        });
        if entries.iter().any(|entry| entry.is_homeward()) {
            self.day.homecoming_heard = Some(now);
        }
        self.welcome(now, roll.from)
    }
}
