//! A NOR flash whose power can be cut and whose sectors wear out.

use std::cell::RefCell;
use std::rc::Rc;

use harrow_pocket::{Flash, FlashError, SECTOR_BYTES};
use rand::{Rng, SeedableRng};

/// What a power cut leaves of the write that it stops.
#[derive(Clone, Copy, Debug)]
pub enum Tear {
    Nothing,
    FirstHalf,
    /// Each bit has changed or not, by chance.
    SomeBits,
    All,
}

impl Tear {
    pub const EACH: [Self; 4] = [Self::Nothing, Self::FirstHalf, Self::SomeBits, Self::All];
}

#[derive(Clone)]
pub struct Cells {
    pub bytes: Vec<u8>,
    pub erasures: Vec<u32>,
    /// A sector that has been erased this often has a bit that is stuck.
    pub endurance: Vec<u32>,
    /// Nothing changes any more, and no error says so.
    pub is_dead: bool,
    /// The programs and erasures so far.
    pub writes: usize,
    /// The power fails during the write with this number.
    pub cut: Option<(usize, Tear)>,
}

#[derive(Clone)]
pub struct Chip(pub Rc<RefCell<Cells>>);

impl Chip {
    pub fn new(sectors: usize) -> Self {
        let (erasures, endurance) = (vec![0; sectors], vec![u32::MAX; sectors]);
        Self(Rc::new(
            Cells {
                bytes: vec![0xff; sectors * SECTOR_BYTES],
                erasures,
                endurance,
                is_dead: false,
                writes: 0,
                cut: None,
            }
            .into(),
        ))
    }

    /// Another chip with the same contents, and its power on.
    pub fn copy(&self) -> Self {
        Self(Rc::new(Cells { cut: None, ..self.0.borrow().clone() }.into()))
    }

    pub fn writes(&self) -> usize {
        self.0.borrow().writes
    }

    pub fn cut_after(&self, writes: usize, tear: Tear) {
        let at = self.writes() + writes;
        self.0.borrow_mut().cut = Some((at, tear));
    }

    pub fn is_cut(&self) -> bool {
        self.0.borrow().cut.is_some_and(|(at, _)| self.writes() > at)
    }

    fn check_power(&self) -> Result<(), FlashError> {
        if self.is_cut() { Err(FlashError) } else { Ok(()) }
    }

    fn write(&self, offset: usize, wanted: &[u8]) -> Result<(), FlashError> {
        let mut cells = self.0.borrow_mut();
        let tear = cells.cut.filter(|&(at, _)| at == cells.writes).map_or(Tear::All, |(_, tear)| tear);
        let mut dice = harrow_base::Dice::seed_from_u64(cells.writes as u64);
        cells.writes += 1;
        let is_dead = cells.is_dead;
        for (place, byte) in cells.bytes[offset..][..wanted.len()].iter_mut().enumerate() {
            let changed = match tear {
                _ if is_dead => 0,
                Tear::Nothing => 0,
                Tear::FirstHalf if place >= wanted.len() / 2 => 0,
                Tear::SomeBits => dice.random(),
                Tear::FirstHalf | Tear::All => 0xff,
            };
            *byte = *byte & !changed | wanted[place] & changed;
        }
        let sector = offset / SECTOR_BYTES;
        if cells.erasures[sector] > cells.endurance[sector] {
            // At one in some sectors, which shows only once they are programmed, and at zero in the others.
            let byte = &mut cells.bytes[sector * SECTOR_BYTES + sector * 397 % SECTOR_BYTES];
            *byte = if sector.is_multiple_of(2) { *byte | 1 } else { *byte & !1 };
        }
        drop(cells);
        self.check_power()
    }
}

impl Flash for Chip {
    fn sectors(&self) -> usize {
        self.0.borrow().erasures.len()
    }

    fn read(&mut self, offset: usize, bytes: &mut [u8]) -> Result<(), FlashError> {
        self.check_power()?;
        bytes.copy_from_slice(&self.0.borrow().bytes[offset..][..bytes.len()]);
        Ok(())
    }

    fn program(&mut self, offset: usize, bytes: &[u8]) -> Result<(), FlashError> {
        self.check_power()?;
        assert!(offset.is_multiple_of(4) && bytes.len().is_multiple_of(4));
        assert!(
            self.0.borrow().bytes[offset..][..bytes.len()].iter().all(|&it| it == 0xff),
            "programmed twice"
        );
        self.write(offset, bytes)
    }

    fn erase(&mut self, sector: usize) -> Result<(), FlashError> {
        self.check_power()?;
        self.0.borrow_mut().erasures[sector] += 1;
        self.write(sector * SECTOR_BYTES, &[0xff; SECTOR_BYTES])
    }
}
