//! The store against a model: a plain map, to which each save is applied whole.

use harrow_base::Dice;
use harrow_base::disk::{Disk, Writes};
use harrow_pocket::SECTOR_BYTES;
use harrow_pocket::store::{Health, Store, StoreError};
use rand::{Rng, SeedableRng};

use crate::chip::{Chip, Tear};

const SECTORS: usize = 32;

/// Mostly a few short rows, of which some are far busier than others. Now and then one that spans sectors.
fn draw(dice: &mut Dice) -> Writes {
    let row = |_| {
        let key = vec![0x20, dice.random_range(0..8) * dice.random_range(0..4)];
        let length = if dice.random_ratio(1, 40) { 2000..3500 } else { 0..200 };
        let value = Vec::from_iter((0..dice.random_range(length)).map(|_| dice.random()));
        (key, dice.random_ratio(5, 6).then_some(value))
    };
    Writes((0..3).map(row).collect())
}

fn open(chip: &Chip) -> Store {
    Store::open(Box::new(chip.clone())).unwrap()
}

fn with(rows: &Disk, writes: &Writes) -> Disk {
    let mut rows = rows.clone();
    writes.clone().apply_to(&mut rows);
    rows
}

/// Saves until the store refuses, or so often. Returns the rows that it has confirmed, and those of the save that failed.
fn save_until_failure(store: &mut Store, dice: &mut Dice, count: usize) -> (Disk, Option<Disk>) {
    let mut rows = store.rows().clone();
    for _ in 0..count {
        let writes = draw(dice);
        let next = with(&rows, &writes);
        if store.save(writes).is_err() {
            return (rows, Some(next));
        }
        rows = next;
    }
    (rows, None)
}

#[test]
fn a_power_cut_at_any_write_leaves_each_save_whole_or_absent() {
    const SAVES: usize = 520;
    let uncut = Chip::new(SECTORS);
    save_until_failure(&mut open(&uncut), &mut Dice::seed_from_u64(1), SAVES);
    assert!(uncut.0.borrow().erasures.iter().all(|&it| it >= 3), "the log goes round, with checkpoints");

    for (write, tear) in (0..uncut.writes()).flat_map(|write| Tear::EACH.map(|tear| (write, tear))) {
        let (mut chip, mut dice) = (Chip::new(SECTORS), Dice::seed_from_u64(1));
        let mut store = open(&chip);
        // The second cut comes while it is mending what the first has left.
        for cut_after in [write, write % 23] {
            chip.cut_after(cut_after, tear);
            let (confirmed, failed) = save_until_failure(&mut store, &mut dice, SAVES);
            assert!(chip.is_cut());
            chip = chip.copy();
            store = open(&chip);
            assert!(*store.rows() == confirmed || Some(store.rows()) == failed.as_ref(), "{write} {tear:?}");
            assert_ne!(store.health(), Health::Damaged, "{write} {tear:?}");
        }
        let (confirmed, failed) = save_until_failure(&mut store, &mut dice, 10);
        assert_eq!((open(&chip).rows(), failed), (&confirmed, None), "{write} {tear:?}");
    }
}

#[test]
fn checkpoints_that_are_cut_again_and_again_use_up_no_room() {
    let (mut chip, mut dice) = (Chip::new(SECTORS), Dice::seed_from_u64(2));
    let (rows, _) = save_until_failure(&mut open(&chip), &mut dice, 100);
    for _ in 0..3 * SECTORS {
        chip.cut_after(5, Tear::SomeBits);
        assert!(open(&chip).replace(|rows| rows).is_err());
        chip = chip.copy();
    }
    assert_eq!(*open(&chip).rows(), rows);
    assert_eq!(save_until_failure(&mut open(&chip), &mut dice, 100).1, None);
}

#[test]
fn a_full_flash_refuses_the_save_and_works_again_once_rows_are_deleted() {
    let chip = Chip::new(SECTORS);
    let (mut store, row) = (open(&chip), |number: u8, value| Writes([(vec![0x30, number], value)].into()));
    let count = (0..=u8::MAX).take_while(|&it| store.save(row(it, Some(vec![it; 300]))).is_ok()).count();
    assert_eq!(store.failure(), Some(StoreError::Full));
    assert!(store.bytes() > store.capacity(), "it is full only beyond what it promises");

    let mut store = open(&chip);
    assert_eq!(store.rows().keys().count(), count);
    (0..20).for_each(|it| store.save(row(it, None)).unwrap());
    store.save(row(255, Some(vec![1; 300]))).unwrap();
    assert_eq!(open(&chip).rows().keys().count(), count - 19);
}

#[test]
fn worn_sectors_are_passed_over_and_a_worn_flash_keeps_all_that_it_confirmed() {
    for seed in 0..20 {
        let (chip, mut dice) = (Chip::new(SECTORS), Dice::seed_from_u64(seed));
        chip.0.borrow_mut().endurance.fill_with(|| dice.random_range(2..30));
        let mut store = open(&chip);
        let (confirmed, failed) = save_until_failure(&mut store, &mut dice, 100_000);
        assert!(
            failed.is_some() && store.failure() == Some(StoreError::Worn),
            "{seed}: {:?}",
            store.failure()
        );
        let cells = chip.0.borrow().clone();
        let worn = cells.erasures.iter().zip(&cells.endurance).filter(|(erasures, most)| erasures > most);
        assert!(worn.count() > SECTORS / 4, "{seed}: it outlives its first bad sectors");

        let again = open(&chip);
        assert!(*again.rows() == confirmed || Some(again.rows()) == failed.as_ref(), "{seed}");
        assert_eq!(*store.rows(), confirmed, "{seed}");
    }
}

#[test]
fn wear_is_even() {
    let chip = Chip::new(SECTORS);
    let mut dice = Dice::seed_from_u64(3);
    (0..50).for_each(|_| drop(save_until_failure(&mut open(&chip), &mut dice, 100)));
    let erasures = chip.0.borrow().erasures.clone();
    let (least, most) = (erasures.iter().min().unwrap(), erasures.iter().max().unwrap());
    assert!(*least > 20 && most - least <= 1, "{erasures:?}");
}

#[test]
fn a_spoilt_byte_anywhere_loses_nothing() {
    let chip = Chip::new(SECTORS);
    let (rows, _) = save_until_failure(&mut open(&chip), &mut Dice::seed_from_u64(4), 150);
    let mut frayed = 0;
    for offset in (0..SECTORS * SECTOR_BYTES).step_by(7) {
        let spoilt = chip.copy();
        spoilt.0.borrow_mut().bytes[offset] ^= 0x10;
        let mut store = open(&spoilt);
        assert_eq!(*store.rows(), rows, "{offset}");
        assert_ne!(store.health(), Health::Damaged, "{offset}");
        frayed += usize::from(store.health() == Health::Frayed);
        if store.is_untidy() {
            store.tidy();
        }
        assert_eq!(open(&spoilt).health(), Health::Sound, "{offset}");
    }
    assert!(frayed > 1000);
}

#[test]
fn damage_to_both_copies_is_reported_and_leaves_rows_of_one_moment() {
    let (chip, mut dice) = (Chip::new(SECTORS), Dice::seed_from_u64(5));
    let (mut store, mut moments) = (open(&chip), vec![Disk::new()]);
    moments.extend((0..150).map(|_| save_until_failure(&mut store, &mut dice, 1).0));
    let mut reported = 0;
    for offset in (0..SECTORS * SECTOR_BYTES).step_by(11).filter(|it| it % SECTOR_BYTES < SECTOR_BYTES / 2) {
        let spoilt = chip.copy();
        [offset, offset + SECTOR_BYTES / 2].iter().for_each(|&it| spoilt.0.borrow_mut().bytes[it] ^= 0x10);
        let found = open(&spoilt);
        let is_part_of =
            |moment: &Disk| found.rows().iter().all(|(key, value)| moment.get(key) == Some(value));
        assert!(moments.iter().any(is_part_of), "{offset}");
        assert!(found.rows() == store.rows() || found.health() == Health::Damaged, "{offset}");
        reported += usize::from(found.health() == Health::Damaged);
    }
    assert!(reported > 100);
}

#[test]
fn cuts_wear_and_spoilt_bytes_together_lose_nothing_in_silence() {
    for seed in 0..300 {
        println!("seed {seed}");
        crate::ordeal::play(&Dice::seed_from_u64(seed).random::<[u8; 300]>());
    }
}

#[test]
fn the_loss_of_the_newest_sector_is_reported_though_the_one_before_was_worn() {
    let chip = Chip::new(SECTORS);
    chip.0.borrow_mut().endurance[1] = 0;
    open(&chip).save(Writes([(vec![0x20], Some(vec![1]))].into())).unwrap();
    for half in [0, SECTOR_BYTES / 2] {
        chip.0.borrow_mut().bytes[2 * SECTOR_BYTES + half] ^= 1;
    }
    assert_eq!(open(&chip).health(), Health::Damaged);
}

/// Two saves, a checkpoint that is cut, and then both headers of the second save's sector are spoilt.
#[test]
fn and_though_a_checkpoint_was_begun_after_it() {
    crate::ordeal::play(&[0, 32, 0, 233, 233, 233, 215, 215, 208, 40, 40, 43, 237, 32, 0]);
}
