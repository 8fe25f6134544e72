//! The lines that a handset holds, in buckets that two handsets can compare one at a time.
//!
//! A line is dropped only for a later one, and never for its age. So a date that is wrong for a while loses nothing.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Charter, MemberId, SiteId};
use serde::{Deserialize, Serialize};

use crate::Turn;
use crate::line::{Line, Slot, Topic};

const LINES: Table<Slot, Row> = Table::new(0xa0);

/// The village's come first.
pub const VILLAGE_BUCKETS: usize = 8;
pub const BUCKETS: usize = VILLAGE_BUCKETS + 56;
/// A list of so many fits one frame.
pub const BUCKET_LINES_MAX: usize = 72;

#[derive(Serialize, Deserialize)]
struct Row {
    line: Line,
    id: u64,
    /// How often its author had moved to a new key when it was checked. A thief's lines end with the next move.
    moves: usize,
}

impl Row {
    fn is_live(&self, (resident, date): (MemberId, Time), charter: &Charter) -> bool {
        is_wanted(&self.line, (resident, date), charter) && self.moves == charter.moves(self.line.slot.author)
    }
}

/// Whether this resident's handset has a use for it at this date.
fn is_wanted(line: &Line, (resident, date): (MemberId, Time), charter: &Charter) -> bool {
    let Slot { topic, author, .. } = line.slot;
    let may_post = charter.is_member(author) && !charter.has_left(author) && !charter.is_frozen(author);
    line.is_current(date)
        && may_post
        && (topic == Topic::Offers || village(author, charter) == village(resident, charter))
}

fn village(member: MemberId, charter: &Charter) -> &str {
    &charter.survey.site(charter.handset(charter.member(member).handset).home).village
}

pub fn bucket_of(Slot { topic, author, number }: Slot) -> usize {
    let spread = author.index() + usize::from(number);
    match topic {
        Topic::Village => spread % VILLAGE_BUCKETS,
        Topic::Offers => VILLAGE_BUCKETS + spread % (BUCKETS - VILLAGE_BUCKETS),
    }
}

/// A village goes by its first site.
fn village_of(member: MemberId, charter: &Charter) -> SiteId {
    let name = village(member, charter);
    SiteId::at(charter.survey.sites.iter().position(|it| it.village == name).expect("the home is one"))
}

pub struct Store {
    resident: MemberId,
    buckets: Vec<BTreeMap<Slot, Row>>,
}

/// What is to be passed on at one date.
pub struct View<'a> {
    pub village: SiteId,
    store: &'a Store,
    date: Time,
    charter: &'a Charter,
}

impl<'a> View<'a> {
    /// Each with its id.
    pub fn bucket(&self, bucket: usize) -> impl Iterator<Item = (Slot, u64)> {
        let live = self.store.buckets[bucket]
            .iter()
            .filter(|(_, it)| it.is_live((self.store.resident, self.date), self.charter));
        live.map(|(&slot, row)| (slot, row.id))
    }

    pub fn line(&self, slot: Slot) -> Option<&'a Line> {
        self.store.get(slot, self.date, self.charter)
    }
}

impl Store {
    pub fn load(resident: MemberId, charter: &Charter, disk: &Disk) -> Result<Self, Damaged> {
        let mut buckets = Vec::from_iter((0..BUCKETS).map(|_| BTreeMap::new()));
        for row in LINES.rows(disk) {
            let (slot, row) = row?;
            // A repair can lose the amendment that admitted its author.
            if charter.is_member(slot.author) {
                buckets[bucket_of(slot)].insert(slot, row);
            }
        }
        Ok(Self { resident, buckets })
    }

    pub fn view<'a>(&'a self, date: Time, charter: &'a Charter) -> View<'a> {
        View { village: village_of(self.resident, charter), store: self, date, charter }
    }

    pub fn get(&self, slot: Slot, date: Time, charter: &Charter) -> Option<&Line> {
        self.buckets[bucket_of(slot)]
            .get(&slot)
            .filter(|it| it.is_live((self.resident, date), charter))
            .map(|it| &it.line)
    }

    pub fn live(&self, date: Time, charter: &Charter) -> impl Iterator<Item = &Line> {
        let rows = self.buckets.iter().flat_map(BTreeMap::values);
        rows.filter(move |it| it.is_live((self.resident, date), charter)).map(|it| &it.line)
    }

    /// Keeps a line if it is news, and genuine. The signature is checked last, since most that are heard are known.
    pub fn take(&mut self, turn: &mut Turn, line: &Line) -> bool {
        let (Some(date), charter, slot) = (turn.date, turn.charter, line.slot) else { return false };
        let bucket = &mut self.buckets[bucket_of(slot)];
        let worth = |row: &Row| row.is_live((self.resident, date), charter).then(|| row.line.rank());
        let is_full = bucket.len() >= BUCKET_LINES_MAX;
        let rival =
            bucket.get(&slot).or_else(|| bucket.values().filter(|_| is_full).min_by_key(|it| worth(it)));
        if !is_wanted(line, (self.resident, date), charter)
            || rival.and_then(worth) >= Some(line.rank())
            || !line.is_genuine(charter, turn.verifier)
        {
            return false;
        }
        if let Some(replaced) = rival.map(|it| it.line.slot) {
            bucket.remove(&replaced);
            LINES.remove(turn.writes, &replaced);
        }
        let row = Row { line: line.clone(), id: line.id(), moves: charter.moves(slot.author) };
        LINES.put(turn.writes, &slot, &row);
        bucket.insert(slot, row);
        true
    }
}
