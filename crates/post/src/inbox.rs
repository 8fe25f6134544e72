//! The texts that have arrived. Only the disk limits how many. Delivery never looks here: it goes by
//! `Reached`, so a text that is deleted does not come again.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::MemberId;

use crate::incoming::Arrival;
use crate::keys::Keys;
use crate::lineage::{Life, Order, Origin};
use crate::store::{ARRIVED, DATES, HEARD_LATE, INBOX, Pair, Stored, UNORDERED};
use crate::{Effects, Folder, Heading, InboxEntry, Notice, Text};

pub struct Inbox {
    texts: BTreeMap<u64, Stored>,
    /// The number of the next.
    pub arrived: u64,
    /// Today's, by radio.
    pub date: Option<Time>,
    dated: BTreeSet<(Pair, Life)>,
    unordered: BTreeMap<(Pair, Origin), ()>,
}

impl Inbox {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        let texts: BTreeMap<_, _> = INBOX.load(disk)?;
        let noted = ARRIVED.load::<BTreeMap<_, _>>(disk)?.remove(&()).unwrap_or(0);
        let arrived = texts.last_key_value().map_or(0, |(number, _)| number.saturating_add(1)).max(noted);
        let dated = DATES.load::<BTreeMap<_, _>>(disk)?.into_keys().collect();
        Ok(Self { texts, arrived, date: None, dated, unordered: UNORDERED.load(disk)? })
    }

    pub fn store(&mut self, now: Time, pair: Pair, arrival: Arrival, keys: &Keys, effects: &mut Effects) {
        let Arrival { origin, order, is_late, has_key, waited, body } = arrival;
        if order != Order::Latest || has_key && self.may_hold_first_try(pair, origin, &body, keys) {
            self.unordered.insert((pair, origin), ());
            UNORDERED.put(&mut effects.writes, &(pair, origin), &());
        }
        let stored = Stored { pair, at: now, folder: Folder::Current, body, origin: Some(origin) };
        INBOX.put(&mut effects.writes, &self.arrived, &stored);
        effects.notices.push(Notice::Stored(stored.text()));
        self.texts.insert(self.arrived, stored);
        self.arrived += 1;
        if self.dated.insert((pair, origin.author)) {
            DATES.put(&mut effects.writes, &(pair, origin.author), &self.date.map(|date| date - waited));
            if is_late {
                HEARD_LATE.put(&mut effects.writes, &(pair, origin.author), &());
            }
        }
    }

    /// Whether a text with these words bore no key, and came from a disk that its sender has since lost. A position that
    /// has been used again shows such a loss.
    fn may_hold_first_try(&self, pair: Pair, repeat: Origin, body: &str, keys: &Keys) -> bool {
        let mut lowest_since = repeat.position;
        let texts = self.texts.values().rev().filter(|stored| stored.pair == pair);
        texts.filter_map(|stored| Some((stored.origin?, &stored.body))).any(|(origin, words)| {
            let is_forgotten = lowest_since <= origin.position;
            lowest_since = lowest_since.min(origin.position);
            is_forgotten && words == body && keys.tries_of(origin).is_empty()
        })
    }

    pub fn move_to(&mut self, folder: Folder, number: u64, writes: &mut Writes) {
        let Some(stored) = self.texts.get_mut(&number) else { return };
        if folder == Folder::Deleted {
            self.texts.remove(&number);
            INBOX.remove(writes, &number);
            ARRIVED.put(writes, &(), &self.arrived);
        } else {
            stored.folder = folder;
            INBOX.put(writes, &number, stored);
        }
    }

    /// The number of a member's first text after a reading of the clock, which is a guess if the clock has been set since.
    pub fn arrived_by(&self, own: MemberId, at: Time) -> u64 {
        let later = self.texts.iter().find(|(_, stored)| stored.pair.own == own && stored.at > at);
        later.map_or(self.arrived, |(&number, _)| number)
    }

    pub fn pairs(&self) -> impl Iterator<Item = Pair> {
        self.texts.values().map(|stored| stored.pair)
    }

    pub fn entries(&self) -> impl Iterator<Item = InboxEntry> {
        self.texts.keys().map(|&number| self.entry(number))
    }

    pub fn unordered(&self) -> impl Iterator<Item = InboxEntry> {
        self.texts
            .iter()
            .filter(|(_, stored)| self.is_unordered(stored))
            .map(|(&number, _)| self.entry(number))
    }

    fn is_unordered(&self, stored: &Stored) -> bool {
        stored.origin.is_some_and(|origin| self.unordered.contains_key(&(stored.pair, origin)))
    }

    pub fn entry(&self, number: u64) -> InboxEntry {
        let stored = &self.texts[&number];
        let unordered = self.is_unordered(stored);
        InboxEntry { number, folder: stored.folder, text: stored.text(), stored_at: stored.at, unordered }
    }

    pub fn headings(&self) -> impl Iterator<Item = Heading> {
        self.texts.iter().map(|(&place, &Stored { pair: Pair { own, peer }, at, folder, .. })| Heading {
            own,
            peer,
            folder,
            at,
            id: place,
            place,
        })
    }
}

impl Stored {
    fn text(&self) -> Text {
        Text { sender: self.pair.peer, recipient: self.pair.own, body: self.body.clone() }
    }
}
