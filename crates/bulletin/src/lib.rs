//! Short signed lines that handsets swap in earshot, so that no relay spends anything on them: the exchange's offers and
//! wants, and each village's talk.
//!
//! A [`Line`] fills one of its author's few slots, and a later one replaces it. So handsets that have heard the same lines
//! hold the same, in whatever order they heard them. `store` keeps them, `gossip` says when to broadcast what, and `wire`
//! how. Nothing is acknowledged. `docs/neighbours.md` has the promises.
#![no_std]

extern crate alloc;

mod gossip;
mod line;
mod store;
mod wire;

use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::{Dice, Readings, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};

pub use self::gossip::Air;
use self::gossip::Gossip;
pub use self::line::{BODY_BYTES_MAX, Kind, Line, Slot, Topic};
use self::store::Store;
use self::wire::{Frame, Item};

/// Handsets whose dates differ by more cannot hear each other.
const DATES_APART_S: u32 = 64;

/// What the node lends the bulletin for one call.
pub struct Turn<'a> {
    pub now: Time,
    /// By radio. Lines are dated, so without it none is taken, said or shown.
    pub date: Option<Time>,
    pub air: Air,
    /// The most that fits one frame.
    pub frame_bytes: usize,
    pub charter: &'a Charter,
    pub verifier: &'a dyn Verifier,
    pub writes: &'a mut Writes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PostError {
    #[error("write one line of 1 to {BODY_BYTES_MAX} letters, or fewer if they are not plain Latin ones")]
    BadBody,
    #[error("a line stays for 1 to {0} days: pick a number within that")]
    BadDays(u8),
    #[error("a member has up to {0} offers and wants at a time: withdraw one first")]
    Full(u8),
    #[error("no relay has given this handset the date yet: try again in a few minutes")]
    NoDate,
    #[error(
        "this handset's clock and the relays disagree about the date: set the clock, or tell the steward if it is right"
    )]
    DatesDiffer,
    #[error("this key is frozen or retired, or its member has left: ask the steward")]
    Barred,
    #[error("this handset has no such line, or it has been replaced: look at the list again")]
    Unknown,
}

pub struct Bulletin {
    store: Store,
    gossip: Gossip,
}

impl Bulletin {
    /// `resident` is any member of the household.
    pub fn new(
        charter: &Charter,
        resident: MemberId,
        disk: &Disk,
        dice: Dice,
        now: Time,
    ) -> Result<Self, Damaged> {
        Ok(Self { store: Store::load(resident, charter, disk)?, gossip: Gossip::new(dice, now) })
    }

    /// Those that are neither withdrawn nor expired, oldest first.
    pub fn lines(&self, topic: Topic, date: Time, charter: &Charter) -> Vec<&Line> {
        let live = self.store.live(date, charter);
        let mut shown = Vec::from_iter(live.filter(|it| it.slot.topic == topic && it.is_shown(date)));
        shown.sort_by_key(|it| it.issued_s);
        shown
    }

    /// An offer takes a free slot, or that of its author's offer with the same words, which it renews. Talk takes the oldest.
    pub fn post(
        &mut self,
        turn: &mut Turn,
        (author, secret): (MemberId, &Secret),
        kind: Kind,
        days: u8,
        body: String,
    ) -> Result<Line, PostError> {
        let (date, topic) = (turn.date.ok_or(PostError::NoDate)?, kind.topic().ok_or(PostError::Unknown)?);
        // Under a false date it would take the slot of a line that only seems to have expired.
        let readings = Readings { by_clock: turn.now, by_relays: date };
        let date = readings.borne_out().ok_or(PostError::DatesDiffer)?.time();
        line::is_fit(&body).then_some(()).ok_or(PostError::BadBody)?;
        (1..=topic.days()).contains(&days).then_some(()).ok_or(PostError::BadDays(topic.days()))?;
        let slots = (0..topic.slots()).map(|number| Slot { author, topic, number });
        let slots = Vec::from_iter(slots.map(|slot| (slot, self.store.get(slot, date, turn.charter))));
        let is_renewed = |it: &Line| topic == Topic::Offers && (it.kind, &it.body) == (kind, &body);
        let is_free = |it: &Line| topic == Topic::Village || !it.is_shown(date);
        let renewed = slots.iter().find(|(_, held)| held.is_some_and(is_renewed));
        let free = slots.iter().filter(|(_, held)| held.is_none_or(is_free));
        let oldest = free.min_by_key(|(_, held)| held.map(|it| it.issued_s));
        let &(slot, _) = renewed.or(oldest).ok_or(PostError::Full(topic.slots()))?;
        // Later than all of its author's, so that it replaces the one in its slot, and talk keeps its order.
        let latest_s = slots.iter().filter_map(|(_, held)| Some(held.as_ref()?.issued_s + 1)).max();
        // An answer follows its question, though their handsets' dates differ a little.
        let heard_s = self.lines(topic, date, turn.charter).into_iter().map(|it| it.issued_s + 1);
        let now_s = line::seconds(date);
        let issued_s = heard_s.filter(|&it| it < now_s + DATES_APART_S).chain(latest_s).fold(now_s, u32::max);
        self.publish(turn, Line::sign(slot, issued_s, kind, days, body, secret, turn.charter))
    }

    /// Takes down the line with this [id](Line::id), as [`Kind::Withdrawn`] under its author's key or [`Kind::Removed`]
    /// under the steward's.
    pub fn take_down(&mut self, turn: &mut Turn, id: u64, kind: Kind, key: &Secret) -> Result<(), PostError> {
        let date = turn.date.ok_or(PostError::NoDate)?;
        let line = self.store.live(date, turn.charter).find(|it| it.id() == id).ok_or(PostError::Unknown)?;
        // With the same date it outranks that line, and none that its author has posted since.
        let tombstone = Line::sign(line.slot, line.issued_s, kind, 0, String::new(), key, turn.charter);
        self.publish(turn, tombstone).map(drop)
    }

    fn publish(&mut self, turn: &mut Turn, line: Line) -> Result<Line, PostError> {
        self.store.take(turn, &line).then_some(()).ok_or(PostError::Barred)?;
        self.gossip.announce(turn.now, line.slot);
        Ok(line)
    }

    /// A broadcast from another handset.
    pub fn handle_frame(&mut self, turn: &mut Turn, bytes: &[u8]) {
        let (Some(date), Ok(frame)) = (turn.date, Frame::parse(bytes, turn.charter)) else { return };
        for item in &frame.items {
            if let Item::Line(line) = item {
                self.store.take(turn, line);
            }
        }
        self.gossip.hear(turn, &frame, &self.store.view(date, turn.charter));
    }

    /// Returns what is to be broadcast now. It takes the place of any earlier frame that has not left.
    pub fn handle_timeout(&mut self, turn: &mut Turn) -> Option<Vec<u8>> {
        let view = turn.date.map(|date| self.store.view(date, turn.charter));
        self.gossip.speak(turn, view.as_ref()).map(|frame| frame.to_bytes(turn.charter))
    }

    pub fn poll_timeout(&self) -> Time {
        self.gossip.due()
    }
}
