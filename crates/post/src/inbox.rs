//! The texts that have arrived. Only the disk limits how many. Delivery never looks here: it goes by
//! `Reached`, so a text that is deleted does not come again.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::MemberId;

use crate::incoming::Arrival;
use crate::lineage::Origin;
use crate::store::{ARRIVED, INBOX, Pair, Stored, UNORDERED};
use crate::{Effects, Folder, Heading, InboxEntry, Notice, Text};

pub struct Inbox {
    texts: BTreeMap<u64, Stored>,
    /// The number of the next.
    pub arrived: u64,
    unordered: BTreeMap<(Pair, Origin), ()>,
}

impl Inbox {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        let texts: BTreeMap<_, _> = INBOX.load(disk)?;
        let noted = ARRIVED.load::<BTreeMap<_, _>>(disk)?.remove(&()).unwrap_or(0);
        let arrived = texts.last_key_value().map_or(0, |(number, _)| number.saturating_add(1)).max(noted);
        Ok(Self { texts, arrived, unordered: UNORDERED.load(disk)? })
    }

    pub fn store(&mut self, now: Time, pair: Pair, arrival: Arrival, effects: &mut Effects) {
        let Arrival { origin, tenure, body, late_by } = arrival;
        let (folder, origin) = (Folder::Current, Some(origin));
        let stored = Stored { pair, at: now, folder, body, origin, tenure, late_by, block: None };
        INBOX.put(&mut effects.writes, &self.arrived, &stored);
        effects.notices.push(Notice::Stored(stored.text()));
        self.texts.insert(self.arrived, stored);
        self.arrived += 1;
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

    /// Those with a text that was stored from this reading of the clock on.
    pub fn pairs_since(&self, since: Time) -> BTreeSet<Pair> {
        self.texts.values().filter(|stored| stored.at >= since).map(|stored| stored.pair).collect()
    }

    pub fn entries(&self) -> impl Iterator<Item = InboxEntry> {
        self.texts.keys().map(|&number| self.entry(number))
    }

    pub fn last(&self, count: usize) -> impl Iterator<Item = InboxEntry> {
        self.texts.keys().rev().take(count).rev().map(|&number| self.entry(number))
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
        InboxEntry {
            number,
            folder: stored.folder,
            text: stored.text(),
            stored_at: stored.at,
            late_by: stored.late_by,
            unordered,
        }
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
