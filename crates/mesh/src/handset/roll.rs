//! Word of a traveller takes minutes to come back, so the next ones bring the same pieces. A newcomer therefore
//! *calls the roll* of what it has, and whoever knows of any that were brought before says so. The same answer goes
//! to one who hands a piece out again, having missed the word.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Handset;
use crate::Port;
use crate::hop::Held;
use crate::wire::{End, Manifest, Mark, Moment, Piece};

/// How long a newcomer waits for answers, and the span over which they are spread so that one can hush the rest.
pub const ROLL_WAIT: Duration = Duration::from_secs(7);
const ANSWER_SPREAD: Duration = Duration::from_secs(4);
/// About an hour's pieces for a large village.
const BROUGHT_MAX: usize = 96;
/// Fewer cost less to send again than to ask about.
const CALLED_MIN: usize = 3;

/// Names a piece and the way that it went. It is longer than a mark, since it is held against many.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry([u8; 2]);

impl Entry {
    pub fn of(gist: u64, is_homeward: bool) -> Self {
        Self((gist as u16 ^ u16::from(is_homeward) << 15).to_le_bytes())
    }

    fn mark(self) -> Mark {
        Mark::of(u16::from_le_bytes(self.0).into())
    }

    fn emit(entries: &[Self]) -> Vec<u8> {
        entries.iter().flat_map(|entry| entry.0).collect()
    }

    fn parse(bytes: &[u8]) -> Vec<Self> {
        bytes.as_chunks().0.iter().copied().map(Self).collect()
    }
}

/// What this handset knows to have been brought, newest first.
#[derive(Default)]
pub struct Roll(VecDeque<Entry>);

impl Roll {
    pub fn note(&mut self, entry: Entry) {
        self.0.truncate(BROUGHT_MAX - 1);
        self.0.push_front(entry);
    }
}

/// A call has a date, and an answer has none.
pub fn is_call(held: &Held) -> bool {
    held.is_for_earshot && held.piece.is_word() && held.piece.as_of.is_some()
}

impl Handset {
    pub(super) fn call_roll(&mut self, now: Time, entries: Vec<Entry>) {
        entries.iter().for_each(|&entry| self.roll.note(entry));
        if entries.len() >= CALLED_MIN {
            self.say_roll(now, now, Some(Moment::of(now)), &entries);
        }
    }

    /// Whether any of these is known to have been brought.
    pub(super) fn answer_roll(&mut self, now: Time, mut entries: Vec<Entry>) -> bool {
        entries.retain(|entry| self.roll.0.contains(entry));
        // Of two who came together, neither must leave it to the other.
        let is_unpacking =
            self.core.custody.waiting.iter().any(|held| held.piece.is_word() && !held.is_for_earshot);
        if !entries.is_empty() && !is_unpacking {
            let due = now + self.core.jitter(ANSWER_SPREAD / entries.len().isqrt() as u32);
            self.say_roll(now, due, None, &entries);
        }
        !entries.is_empty()
    }

    fn say_roll(&mut self, now: Time, due: Time, as_of: Option<Moment>, entries: &[Entry]) {
        let to = End::Around(self.locator.place());
        let piece =
            Piece { as_of, ..Piece::new(Port::Post, Urgency::Text, self.end(), to, Entry::emit(entries)) };
        let stale = if as_of.is_some() { now + crate::hop::BAG_LIFE } else { now + 2 * ROLL_WAIT };
        self.core.hold(now, Held { is_for_earshot: true, ready: due, due, stale, ..Held::new(now, piece) });
    }

    /// Whether there is anything to say.
    pub(super) fn hear_roll(&mut self, now: Time, roll: &Piece) -> bool {
        let entries = Entry::parse(&roll.bytes);
        if roll.as_of.is_some() {
            return self.echoes.may_give() && self.answer_roll(now, entries);
        }
        let is_in_market = self.core.atlas.markets.contains(&self.locator.place().spot);
        self.core.custody.let_go(|held| {
            let entry = Entry::of(held.gist, held.piece.is_handed_out || !is_in_market);
            (held.piece.is_handed_out || !held.own)
                && held.piece.to.pocket().is_some()
                && entries.contains(&entry)
        });
        self.core.custody.waiting.retain_mut(|held| {
            if !held.piece.is_word() || is_call(held) || held.piece.bytes.is_empty() {
                return true;
            }
            if held.is_for_earshot {
                let mut unsaid = Entry::parse(&held.piece.bytes);
                unsaid.retain(|entry| !entries.contains(entry));
                held.piece.bytes = Entry::emit(&unsaid);
            } else {
                let mut manifest = Manifest::parse(&held.piece.bytes);
                manifest.marks.retain(|&mark| entries.iter().all(|entry| entry.mark() != mark));
                held.piece.bytes = manifest.emit();
            }
            !held.piece.bytes.is_empty()
        });
        false
    }
}
