//! The texts that have arrived. Only the disk limits how many. Delivery never looks here: it goes by
//! `Reached`, so a text that is deleted does not come again.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::MemberId;

use crate::lineage::{Life, Origin};
use crate::store::{ARRIVED, DATES, INBOX, Pair, Stored};
use crate::{Effects, Folder, Heading, InboxEntry, Notice, Text};

pub struct Inbox {
    texts: BTreeMap<u64, Stored>,
    /// The number of the next.
    pub arrived: u64,
    /// Today's, by radio.
    pub date: Option<Time>,
    dated: BTreeSet<(Pair, Life)>,
}

impl Inbox {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        let texts: BTreeMap<_, _> = INBOX.load(disk)?;
        let noted = ARRIVED.load::<BTreeMap<_, _>>(disk)?.remove(&()).unwrap_or(0);
        let arrived = texts.last_key_value().map_or(0, |(number, _)| number.saturating_add(1)).max(noted);
        let dated = DATES.load::<BTreeMap<_, _>>(disk)?.into_keys().collect();
        Ok(Self { texts, arrived, date: None, dated })
    }

    pub fn store(&mut self, now: Time, pair: Pair, origin: Origin, body: String, effects: &mut Effects) {
        let stored = Stored { pair, at: now, folder: Folder::Current, body, origin: Some(origin) };
        INBOX.put(&mut effects.writes, &self.arrived, &stored);
        effects.notices.push(Notice::Stored(stored.text()));
        self.texts.insert(self.arrived, stored);
        self.arrived += 1;
        if self.dated.insert((pair, origin.author)) {
            DATES.put(&mut effects.writes, &(pair, origin.author), &self.date);
        }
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
        self.texts.iter().map(|(&number, stored)| stored.entry(number))
    }

    pub fn entry(&self, number: u64) -> InboxEntry {
        self.texts[&number].entry(number)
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
    fn entry(&self, number: u64) -> InboxEntry {
        InboxEntry { number, folder: self.folder, text: self.text(), stored_at: self.at }
    }

    fn text(&self) -> Text {
        Text { sender: self.pair.peer, recipient: self.pair.own, body: self.body.clone() }
    }
}
