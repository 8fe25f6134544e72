//! Any bytes as a life of the store, with its faults mixed. The fuzzer `flash` plays it too.

use harrow_base::disk::{Disk, Writes};
use harrow_pocket::SECTOR_BYTES;
use harrow_pocket::store::{Health, Store, StoreError};

use crate::chip::{Chip, Tear};

const SECTORS: usize = 16;

struct Ordeal {
    chip: Chip,
    store: Store,
    /// The rows that were last confirmed, and those of each write that has failed since.
    allowed: Vec<Disk>,
    /// A byte has been spoilt since the last checkpoint that was asked for.
    is_spoilt: bool,
}

/// It panics if a start finds rows that were not the last confirmed or begun, and does not say that they are damaged.
pub fn play(script: &[u8]) {
    let chip = Chip::new(SECTORS);
    let store = Store::open(Box::new(chip.clone())).unwrap();
    let mut ordeal = Ordeal { chip, store, allowed: vec![Disk::new()], is_spoilt: false };
    for (place, &[action, a, b]) in script.as_chunks().0.iter().enumerate() {
        ordeal.step(place as u8, action, a.into(), b.into());
    }
    ordeal.restart();
}

impl Ordeal {
    fn step(&mut self, filler: u8, action: u8, a: usize, b: usize) {
        let key = |number: usize| vec![0x20, number as u8 % 8];
        match action % 16 {
            0..=5 => self.save([(key(a), Some(vec![filler; b])), (key(a / 8), None)]),
            6 | 7 => self.save([(key(a), Some(vec![filler; 16 * b])), (key(a / 8), Some(vec![filler]))]),
            8 => self.checkpoint(self.store.rows().clone(), |store| store.replace(|rows| rows)),
            9 if a < 32 => self.checkpoint(Disk::new(), Store::erase),
            9 | 10 if !self.chip.is_cut() => self.chip.cut_after(a % 32, Tear::EACH[b % 4]),
            11 => {
                let cells = &mut *self.chip.0.borrow_mut();
                cells.endurance[a % SECTORS] = cells.erasures[a % SECTORS];
            }
            12 | 13 if !self.is_spoilt => {
                let offset = (a << 8 | b) % (SECTORS * SECTOR_BYTES);
                let twin = (action % 16 == 13).then_some(offset ^ (SECTOR_BYTES / 2));
                for offset in twin.into_iter().chain([offset]) {
                    self.chip.0.borrow_mut().bytes[offset] ^= 1 << (action >> 5);
                }
                self.is_spoilt = true;
                self.restart();
            }
            _ => self.restart(),
        }
    }

    fn save(&mut self, rows: [(Vec<u8>, Option<Vec<u8>>); 2]) {
        let (writes, mut next) = (Writes(rows.into()), self.store.rows().clone());
        writes.clone().apply_to(&mut next);
        self.attempt(next, |store| store.save(writes));
    }

    fn checkpoint(&mut self, next: Disk, write: impl FnOnce(&mut Store) -> Result<(), StoreError>) {
        self.attempt(next, write);
        self.is_spoilt &= self.store.failure().is_some();
    }

    fn attempt(&mut self, next: Disk, write: impl FnOnce(&mut Store) -> Result<(), StoreError>) {
        if self.store.failure().is_none() {
            if write(&mut self.store).is_ok() {
                self.allowed.clear();
            }
            self.allowed.push(next);
        }
    }

    fn restart(&mut self) {
        self.chip = self.chip.copy();
        self.store = Store::open(Box::new(self.chip.clone())).unwrap();
        if self.store.health() == Health::Damaged {
            assert!(self.is_spoilt, "a power cut or wear is taken for damage");
            self.checkpoint(self.store.rows().clone(), |store| store.replace(|rows| rows));
        } else {
            assert!(self.allowed.contains(self.store.rows()), "rows are lost or mixed in silence");
        }
    }
}
