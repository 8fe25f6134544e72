//! When to broadcast what. It is anti-entropy with Trickle's suppression: whoever hears a thing said need not say it.
//!
//! Now and then one handset of those in earshot says a digest. A hearer who differs in a bucket lists it, and whoever has
//! a line that a list lacks says that. Every frame that is heard makes its hearers wait, so a village's share of the
//! channel does not grow with its size.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::ops::Range;

use harrow_base::{Dice, Duration, Time};
use rand::Rng;

use crate::Turn;
use crate::line::Slot;
use crate::store::{BUCKETS, VILLAGE_BUCKETS, View};
use crate::wire::{Frame, Item};

/// After another's frame. A full one then takes about 1% of the channel.
const HEARER_WAIT: Range<u64> = 20..80;
/// After its own, so that it spends at most half of its budget. It is also how often it looks whether the air is free.
const SPEAKER_WAIT: Range<u64> = 50..70;
/// After any digest.
const DIGEST_WAIT: Range<u64> = 1200..2400;
/// A member's own line waits only so long after their last, or for a rush to pass.
const OWN_WAIT: Duration = Duration::from_secs(5);
/// In a market's crowd each handset speaks so seldom that, were the whole valley there, a frame would come this often.
const CROWD_GAP_S: u32 = 10;

/// What else needs the channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Air {
    Free,
    /// A market or a jam is on elsewhere. Only a member's own new line is said.
    Busy,
    /// A market's crowd, in which every village differs from every other. Offers are said unasked, a few a minute.
    Crowd,
    /// A rush, or the handset has business of its own or little airtime left. Nothing is said.
    Taken,
}

pub struct Gossip {
    dice: Dice,
    /// What this household has posted, and has not yet said.
    own: BTreeSet<Slot>,
    /// What someone in earshot lacks.
    lines: BTreeSet<Slot>,
    /// The buckets to list, and whether in reply.
    lists: BTreeMap<usize, bool>,
    /// When each offer was last said in this crowd.
    aired: BTreeMap<Slot, Time>,
    own_at: Time,
    speak_at: Time,
    digest_at: Time,
}

impl Gossip {
    pub fn new(mut dice: Dice, now: Time) -> Self {
        let speak_at = after(&mut dice, now, SPEAKER_WAIT);
        let (own, lines, lists, aired) = Default::default();
        Self { dice, own, lines, lists, aired, own_at: now, speak_at, digest_at: speak_at }
    }

    pub fn due(&self) -> Time {
        let is_idle = self.lines.is_empty() && self.lists.is_empty();
        let due = if is_idle { self.digest_at.max(self.speak_at) } else { self.speak_at };
        if self.own.is_empty() { due } else { due.min(self.own_at) }
    }

    /// A digest follows the line, for those who miss it.
    pub fn announce(&mut self, now: Time, slot: Slot) {
        self.own.insert(slot);
        (self.own_at, self.digest_at) = (self.own_at.max(now), now);
    }

    pub fn hear(&mut self, turn: &Turn, frame: &Frame, view: &View) {
        self.speak_at = self.speak_at.max(after(&mut self.dice, turn.now, HEARER_WAIT));
        let shared = if frame.village == view.village { 0..BUCKETS } else { VILLAGE_BUCKETS..BUCKETS };
        for item in &frame.items {
            match item {
                Item::Line(line) if view.line(line.slot) == Some(line) => {
                    self.lines.remove(&line.slot);
                    self.aired.extend((turn.air != Air::Free).then_some((line.slot, turn.now)));
                }
                Item::Digest(theirs) => {
                    if frame.village == view.village {
                        self.digest_at = after(&mut self.dice, turn.now, DIGEST_WAIT);
                    }
                    for bucket in shared.clone().filter(|&it| theirs[it] != fold(frame, view, it)) {
                        match theirs[bucket] {
                            None => self.lines.extend(view.bucket(bucket).map(|(slot, _)| slot)),
                            Some(_) => _ = self.lists.entry(bucket).or_insert(false),
                        }
                    }
                }
                Item::List { bucket, is_reply, ids } if shared.contains(bucket) => {
                    let held = Vec::from_iter(view.bucket(*bucket).map(|(slot, id)| (slot, frame.short(id))));
                    self.lines.extend(held.iter().filter(|(_, id)| !ids.contains(id)).map(|(slot, _)| slot));
                    if !is_reply && ids.iter().any(|id| held.iter().all(|(_, own)| own != id)) {
                        self.lists.insert(*bucket, true);
                    } else if !is_reply || self.lists.get(bucket) == Some(&true) {
                        self.lists.remove(bucket);
                    }
                }
                Item::Line(_) | Item::List { .. } => {}
            }
        }
        if turn.air == Air::Crowd {
            self.digest_at = turn.now;
        }
    }

    /// There is no `view` without a date.
    pub fn speak(&mut self, turn: &Turn, view: Option<&View>) -> Option<Frame> {
        let is_own_turn = !self.own.is_empty() && self.speak_at > turn.now;
        self.own_at = turn.now + OWN_WAIT;
        if !is_own_turn {
            self.speak_at = after(&mut self.dice, turn.now, SPEAKER_WAIT);
        }
        let view = view.filter(|_| turn.air != Air::Taken)?;
        let mut frame = Frame { village: view.village, salt: self.dice.random(), items: Vec::new() };
        let mut own = core::mem::take(&mut self.own);
        own.retain(|&slot| !add_line(turn, view, &mut frame, slot));
        self.own = own;
        match turn.air {
            _ if !frame.items.is_empty() => self.speak_at = after(&mut self.dice, turn.now, SPEAKER_WAIT),
            Air::Free => self.reconcile(turn, view, &mut frame),
            Air::Crowd => self.air_offers(turn, view, &mut frame),
            Air::Busy | Air::Taken => {}
        }
        (!frame.items.is_empty()).then_some(frame)
    }

    fn reconcile(&mut self, turn: &Turn, view: &View, frame: &mut Frame) {
        self.aired.clear();
        while self.lines.first().is_some_and(|&slot| add_line(turn, view, frame, slot)) {
            self.lines.pop_first();
        }
        while let Some((&bucket, &is_reply)) = self.lists.first_key_value()
            && let ids = view.bucket(bucket).map(|(_, id)| frame.short(id)).collect()
            && add(turn, frame, Item::List { bucket, is_reply, ids })
        {
            self.lists.pop_first();
        }
        if frame.items.is_empty() && self.digest_at <= turn.now {
            frame.items.push(Item::Digest((0..BUCKETS).map(|it| fold(frame, view, it)).collect()));
            self.digest_at = after(&mut self.dice, turn.now, DIGEST_WAIT);
        }
    }

    /// Those that this handset has not heard here come first, and the newest of them.
    fn air_offers(&mut self, turn: &Turn, view: &View, frame: &mut Frame) {
        let between_s = CROWD_GAP_S * turn.charter.handsets.len() as u32;
        if self.dice.random_range(0..between_s) >= SPEAKER_WAIT.end as u32 {
            return;
        }
        let offers = (VILLAGE_BUCKETS..BUCKETS).flat_map(|it| view.bucket(it));
        let mut slots = Vec::from_iter(offers.map(|(slot, _)| slot));
        let age = |slot| view.line(slot).map(|it| u32::MAX - it.issued_s);
        slots.sort_by_cached_key(|&slot| (self.aired.get(&slot).copied(), age(slot)));
        let said = slots.into_iter().take_while(|&slot| add_line(turn, view, frame, slot));
        self.aired.extend(said.map(|slot| (slot, turn.now)));
    }
}

fn after(dice: &mut Dice, now: Time, wait_s: Range<u64>) -> Time {
    now + Duration::from_millis(dice.random_range(1000 * wait_s.start..1000 * wait_s.end))
}

fn fold(frame: &Frame, view: &View, bucket: usize) -> Option<u16> {
    view.bucket(bucket).map(|(_, id)| frame.short(id)).reduce(|all, id| all ^ id)
}

/// Whether it is dealt with: it is in the frame, or no longer worth saying.
fn add_line(turn: &Turn, view: &View, frame: &mut Frame, slot: Slot) -> bool {
    view.line(slot).is_none_or(|line| add(turn, frame, Item::Line(line.clone())))
}

/// Whether there was room. The first item always goes, and on a narrow band the mesh cuts it up.
fn add(turn: &Turn, frame: &mut Frame, item: Item) -> bool {
    frame.items.push(item);
    let fits = frame.items.len() == 1 || frame.to_bytes(turn.charter).len() <= turn.frame_bytes;
    frame.items.truncate(frame.items.len() - usize::from(!fits));
    fits
}
