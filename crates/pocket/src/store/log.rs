//! A log of transactions in a chain of sectors. It takes the free sectors in turn, which levels their wear, and passes
//! over those that do not keep what is written.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use super::sector::{HALF, HEADER_BYTES, Header, RECORD_HEAD_BYTES, Record};
use super::{Health, StoreError};
use crate::{Flash, FlashError, SECTOR_BYTES};

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Free,
    Chained,
    /// It holds part of the checkpoint that is being written.
    Drafted,
    /// It is tried again after the next start.
    Worn,
}

/// The last sector of the chain.
#[derive(Clone, Copy)]
struct Head {
    sector: usize,
    number: u32,
    end: usize,
    /// If not, what lies beyond `end` may be half programmed, so the next record goes in a new sector.
    is_open: bool,
}

pub struct Log {
    flash: Box<dyn Flash>,
    uses: Vec<Use>,
    /// How many sectors have each use. The device asks after every frame.
    counts: [usize; 4],
    head: Option<Head>,
    /// The highest that any sector has had, and where that sector is.
    last: (u32, usize),
}

impl Log {
    /// Hands each transaction to `apply`, oldest first, which says whether it could read it. It writes nothing.
    pub fn open(
        mut flash: Box<dyn Flash>,
        apply: impl FnMut(&[u8]) -> bool,
    ) -> Result<(Self, Health), FlashError> {
        let (mut headers, mut unreadable) = (BTreeMap::new(), Vec::new());
        for sector in 0..flash.sectors() {
            let mut copies = [[0; HEADER_BYTES]; 2];
            flash.read(sector * SECTOR_BYTES, &mut copies[0])?;
            flash.read(sector * SECTOR_BYTES + HALF, &mut copies[1])?;
            let (header, is_frayed) = (copies.iter().find_map(Header::parse), copies[0] != copies[1]);
            unreadable.extend((header.is_none() && copies[1] != [0xff; HEADER_BYTES]).then_some(sector));
            headers.extend(header.map(|header| (header.number, (sector, header, is_frayed))));
        }
        let last = headers.last_key_value().map_or((0, 0), |(&number, it)| (number, it.0));
        let mut log = Self {
            uses: vec![Use::Free; flash.sectors()],
            counts: [flash.sectors(), 0, 0, 0],
            flash,
            head: None,
            last,
        };

        let (mut chain, mut health, mut end) = (Vec::new(), Health::Sound, None);
        let mut next = headers.values().rev().find(|it| !it.1.is_checkpoint).copied();
        let newest = next.map_or(0, |it| it.1.number);
        // The newest sector is missed by no other. Its records still say which number it had, and each sector
        // that was worn or damaged before it may have used one up.
        for sector in unreadable {
            let mut bytes = vec![0; HALF - HEADER_BYTES];
            log.flash.read(sector * SECTOR_BYTES + HEADER_BYTES, &mut bytes)?;
            let mut later = (1..=log.uses.len() as u32).filter_map(|step| newest.checked_add(step));
            if let Some(number) = later.find(|&it| Record::parse(&bytes, it).is_some()) {
                (health, log.last.0) = (Health::Damaged, log.last.0.max(number));
            }
        }
        while let Some((sector, header, is_frayed)) = next {
            log.put(sector, Use::Chained);
            chain.push((sector, header, end.replace(header.previous_end)));
            next = headers.get(&header.previous).copied().filter(|_| header.previous < header.number);
            if header.previous != 0 && next.is_none() {
                health = Health::Damaged;
            } else if is_frayed {
                health = health.max(Health::Frayed);
            }
        }
        let replayed = log.replay(chain.into_iter().rev(), apply)?;
        Ok((log, health.max(replayed)))
    }

    /// What comes of a damaged log is a state that the rows once had, less any rows that a checkpoint has lost.
    fn replay(
        &mut self,
        chain: impl Iterator<Item = (usize, Header, Option<usize>)>,
        mut apply: impl FnMut(&[u8]) -> bool,
    ) -> Result<Health, FlashError> {
        let (mut health, mut pending, mut bytes) = (Health::Sound, None::<Vec<u8>>, vec![0; SECTOR_BYTES]);
        for (sector, Header { number, is_checkpoint, .. }, known_end) in chain {
            self.flash.read(sector * SECTOR_BYTES, &mut bytes)?;
            let parse = |at: usize| [0, HALF].map(|half| Record::parse(&bytes[half..][at..HALF], number));
            let mut end = HEADER_BYTES;
            while end < known_end.unwrap_or(HALF) {
                let record = match parse(end) {
                    [Some(record), Some(_)] => record,
                    [Some(record), None] | [None, Some(record)] => {
                        health = health.max(Health::Frayed);
                        record
                    }
                    [None, None] => break,
                };
                end += record.length();
                pending = if record.is_first { Some(Vec::new()) } else { pending };
                pending.iter_mut().for_each(|it| it.extend(record.payload));
                if pending.take_if(|_| record.is_last).is_some_and(|whole| !apply(&whole)) {
                    return Ok(Health::Damaged);
                }
            }
            self.head = Some(Head { sector, number, end, is_open: false });
            // A power cut spoils the first copy of a record, and leaves the second blank.
            let is_begun =
                |half: usize| bytes[half..][end..HALF].iter().take(RECORD_HEAD_BYTES).any(|&it| it != 0xff);
            let is_damaged = known_end.map_or(is_begun(0) && is_begun(HALF), |it| end != it);
            if is_damaged && !is_checkpoint {
                return Ok(Health::Damaged);
            } else if is_damaged {
                (health, pending) = (Health::Damaged, None);
            }
        }
        Ok(health)
    }

    /// The most sectors that transactions of so many bytes can take, if each is a quarter of a sector or there is only one.
    pub fn sectors_for(bytes: usize) -> usize {
        bytes.div_ceil(HALF - HEADER_BYTES - 6 * RECORD_HEAD_BYTES) + 1
    }

    pub fn free_sectors(&self) -> usize {
        self.counts[Use::Free as usize]
    }

    pub fn good_sectors(&self) -> usize {
        self.uses.len() - self.counts[Use::Worn as usize]
    }

    pub fn is_worn(&self) -> bool {
        self.counts[Use::Worn as usize] > 0
    }

    fn put(&mut self, sector: usize, to: Use) {
        self.counts[core::mem::replace(&mut self.uses[sector], to) as usize] -= 1;
        self.counts[to as usize] += 1;
    }

    pub fn append(&mut self, transaction: &[u8]) -> Result<(), StoreError> {
        self.write(transaction, Use::Chained)
    }

    /// Begins a new chain with these transactions. The old one stands until the very last write.
    pub fn restart_with(&mut self, transactions: impl Iterator<Item = Vec<u8>>) -> Result<(), StoreError> {
        self.head = None;
        for transaction in transactions {
            self.write(&transaction, Use::Drafted)?;
        }
        let head = self.open_sector(Use::Chained)?;
        for sector in (0..self.uses.len()).filter(|&it| it != head.sector) {
            match self.uses[sector] {
                Use::Drafted => self.put(sector, Use::Chained),
                Use::Chained => self.put(sector, Use::Free),
                Use::Free | Use::Worn => {}
            }
        }
        Ok(())
    }

    /// Erases every sector that is not in the chain, so that nothing old can be read from the chip.
    pub fn scrub(&mut self) -> Result<(), StoreError> {
        let mut is_clean = true;
        for sector in 0..self.uses.len() {
            is_clean &= self.uses[sector] == Use::Chained || self.is_blank(sector) || self.erase(sector);
        }
        is_clean.then_some(()).ok_or(StoreError::Worn)
    }

    fn erase(&mut self, sector: usize) -> bool {
        self.flash.erase(sector).is_ok() && self.is_blank(sector)
    }

    fn is_blank(&mut self, sector: usize) -> bool {
        self.holds(sector * SECTOR_BYTES, &[0xff; SECTOR_BYTES])
    }

    fn write(&mut self, mut rest: &[u8], purpose: Use) -> Result<(), StoreError> {
        let mut is_first = true;
        while !rest.is_empty() {
            let mut head = match self.head.filter(|it| it.is_open && it.end + RECORD_HEAD_BYTES < HALF) {
                Some(head) => head,
                None => self.open_sector(purpose)?,
            };
            let (payload, after) = rest.split_at(rest.len().min(HALF - head.end - RECORD_HEAD_BYTES));
            let record = Record { is_first, is_last: after.is_empty(), payload };
            head.is_open = self.program(head.sector, head.end, &record.emit(head.number));
            if head.is_open {
                (head.end, rest, is_first) = (head.end + record.length(), after, false);
            }
            self.head = Some(head);
        }
        Ok(())
    }

    fn open_sector(&mut self, purpose: Use) -> Result<Head, StoreError> {
        let (previous, previous_end) = self.head.map_or((0, 0), |head| (head.number, head.end));
        loop {
            let mut in_turn = (1..=self.uses.len()).map(|step| (self.last.1 + step) % self.uses.len());
            let sector = in_turn.find(|&it| self.uses[it] == Use::Free).ok_or(StoreError::Worn)?;
            let number = self.last.0.checked_add(1).ok_or(StoreError::Worn)?;
            self.last = (number, sector);
            let header = Header { number, is_checkpoint: purpose == Use::Drafted, previous, previous_end };
            if self.erase(sector) && self.program(sector, 0, &header.emit()) {
                self.put(sector, purpose);
                return Ok(*self.head.insert(Head { sector, number, end: HEADER_BYTES, is_open: true }));
            }
            tracing::warn!(sector, "a sector of flash is worn out");
            self.put(sector, Use::Worn);
        }
    }

    /// Says whether both copies read back.
    fn program(&mut self, sector: usize, at: usize, bytes: &[u8]) -> bool {
        let offsets = [0, HALF].map(|half| sector * SECTOR_BYTES + half + at);
        offsets
            .into_iter()
            .all(|offset| self.flash.program(offset, bytes).is_ok() && self.holds(offset, bytes))
    }

    fn holds(&mut self, offset: usize, bytes: &[u8]) -> bool {
        let mut found = vec![0; bytes.len()];
        self.flash.read(offset, &mut found).is_ok() && found == bytes
    }
}
