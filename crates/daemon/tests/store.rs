//! The database on a disk that, like a real one, keeps only what was synced when the power goes.

use std::io;
use std::sync::{Arc, Mutex};

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::{RequestId, Time};
use harrow_daemon::format::{FormatError, Rewrite, Step};
use harrow_daemon::{Remains, Snapshot, Store, StoreError};
use harrow_node::Notice;
use redb::{BackendError, StorageBackend};
use twox_hash::XxHash3_128;

#[derive(Debug, Default)]
struct Platter {
    cached: Vec<u8>,
    synced: Vec<u8>,
    /// How many more writes there is room for. `None` is no limit.
    room: Option<usize>,
    /// If they are wanted, the file as each sync would leave it that wrote only the first sector.
    torn: Option<Vec<Vec<u8>>>,
}

#[derive(Clone, Debug, Default)]
struct Drive(Arc<Mutex<Platter>>);

impl Drive {
    fn after_a_power_cut(&self) -> Store {
        Snapshot(self.0.lock().unwrap().synced.clone()).open().unwrap()
    }
}

impl StorageBackend for Drive {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().unwrap().cached.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        out.copy_from_slice(&self.0.lock().unwrap().cached[offset as usize..][..out.len()]);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.lock().unwrap().cached.resize(length as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let Platter { cached, synced, torn, .. } = &mut *self.0.lock().unwrap();
        if let Some(torn) = torn {
            synced.resize(cached.len(), 0);
            torn.push([&cached[..512], &synced[512..]].concat());
        }
        synced.clone_from(cached);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let mut platter = self.0.lock().unwrap();
        if let Some(room) = &mut platter.room {
            *room = room.checked_sub(1).ok_or(io::Error::from(io::ErrorKind::StorageFull))?;
        }
        platter.cached[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}

fn promise(store: &mut Store, number: u8) -> Result<(), StoreError> {
    let writes = Writes([(vec![number], Some(vec![number; 900]))].into());
    store.save(&writes, Time::ZERO, &[Notice::Acked(RequestId(number.into()))])
}

/// How many rows and how many notices it holds.
fn contents(store: &Store) -> (usize, usize) {
    (store.disk().unwrap().iter().count(), store.notices_after(0, usize::MAX).unwrap().len())
}

#[test]
fn whatever_was_saved_survives_a_power_cut() {
    let drive = Drive::default();
    let mut store = Store::open_on(drive.clone()).unwrap();
    for number in 1..=30 {
        promise(&mut store, number).unwrap();
        assert_eq!(contents(&drive.after_a_power_cut()), (number.into(), number.into()));
    }
}

/// A disk may write in any order between two syncs.
#[test]
fn a_power_cut_that_lets_only_the_header_of_a_commit_through_is_no_damage() {
    let drive = Drive::default();
    let mut store = Store::open_on(drive.clone()).unwrap();
    for kept in 0..30 {
        drive.0.lock().unwrap().torn = Some(Vec::new());
        promise(&mut store, kept as u8).unwrap();
        let torn = drive.0.lock().unwrap().torn.take().unwrap();
        assert!(!torn.is_empty());
        for file in torn {
            assert!(
                [(kept, kept), (kept + 1, kept + 1)].contains(&contents(&Snapshot(file).open().unwrap()))
            );
        }
    }
}

#[test]
fn a_disk_that_fills_at_any_write_keeps_every_promise_and_never_half_of_one() {
    for room in 0..40 {
        let drive = Drive::default();
        let mut store = Store::open_on(drive.clone()).unwrap();
        drive.0.lock().unwrap().room = Some(room);
        let (kept, error) =
            (0..).find_map(|number| Some((usize::from(number), promise(&mut store, number).err()?))).unwrap();
        assert!(matches!(error, StoreError::Full), "{error}");
        drop(store);

        drive.0.lock().unwrap().room = None;
        for store in [drive.after_a_power_cut(), Store::open_on(drive).unwrap()] {
            assert!([(kept, kept), (kept + 1, kept + 1)].contains(&contents(&store)), "with room for {room}");
        }
    }
}

/// A change of format such as a later version might make: each row moves to a longer key.
const MOVE_ROWS: Rewrite = |rows| {
    *rows = std::mem::take(rows).into_iter().map(|(key, value)| ([&key[..], b"+"].concat(), value)).collect();
    Ok(())
};

fn step(from: u32) -> Step {
    Step { from, to: from + 1, rewrites: &[MOVE_ROWS] }
}

fn drive_of_format_2() -> Drive {
    let drive = Drive::default();
    let mut store = Store::open_as(drive.clone(), &[step(1)]).unwrap();
    (1..=20).for_each(|number| promise(&mut store, number).unwrap());
    drive
}

#[test]
fn an_upgrade_that_is_cut_short_at_any_write_is_still_made_exactly_once() {
    let upgraded: Disk = (1..=20).map(|number| (vec![number, b'+', b'+'], vec![number; 900])).collect();
    for room in 0.. {
        let drive = drive_of_format_2();
        drive.0.lock().unwrap().room = Some(room);
        let is_done = Store::open_as(drive.clone(), &[1, 2, 3].map(step)).is_ok();

        let Platter { cached, synced, .. } = &*drive.0.lock().unwrap();
        for bytes in [cached, synced] {
            let left = Platter { cached: bytes.clone(), synced: bytes.clone(), ..Platter::default() };
            let store = Store::open_as(Drive(Arc::new(left.into())), &[1, 2, 3].map(step)).unwrap();
            assert!(store.disk().unwrap() == upgraded, "with room for {room}");
        }
        if is_done {
            return assert!(room > 0);
        }
    }
}

#[test]
fn an_upgrade_that_fails_leaves_the_database_to_the_older_version() {
    let drive = drive_of_format_2();
    let broken = Step { rewrites: &[|_| Err(Damaged { table: 7 })], ..step(3) };
    let failing = Store::open_as(drive.clone(), &[step(1), step(2), broken]);
    assert!(matches!(failing, Err(StoreError::Format(FormatError::Damaged(_)))));
    let store = Store::open_as(drive, &[step(1)]).unwrap();
    assert_eq!((contents(&store), store.disk().unwrap().contains_key(&[1][..])), ((20, 20), true));
}

/// With thirty promises, as a node leaves it. No node closes its database: it is killed, or loses power.
fn file_in_use() -> (Vec<u8>, Disk) {
    let drive = Drive::default();
    let mut store = Store::open_on(drive.clone()).unwrap();
    store.dedicate([7; 16]).unwrap();
    (1..=30).for_each(|number| promise(&mut store, number).unwrap());
    (drive.0.lock().unwrap().synced.clone(), store.disk().unwrap())
}

#[test]
fn a_flipped_bit_loses_nothing_and_never_takes_the_last_promise_back() {
    let (file, rows) = file_in_use();
    // All of the header, and then the head of each page and some of its body.
    let in_pages =
        (4096..file.len()).filter(|place| (place % 4096 < 8 || place % 997 == 0) && file[*place] != 0);
    for place in (0..320).chain(in_pages) {
        let mut rotten = Snapshot(file.clone());
        rotten.0[place] ^= 1;
        match rotten.open().and_then(|store| store.disk()) {
            Ok(disk) => {
                assert!(disk == rows, "at {place}, it opens as sound with {} rows", disk.iter().count())
            }
            Err(StoreError::Damaged(_)) => {
                let remains = Remains::of(&rotten.0);
                assert!(remains.is_whole && remains.rows == rows && remains.feed.len() == 30, "at {place}");
                assert_eq!(
                    (remains.format, remains.exchange),
                    (Some(harrow_daemon::format::FORMAT), Some([7; 16]))
                );
            }
            Err(error) => panic!("at {place}: {error}"),
        }
    }
}

/// The file is several times the cache, so the page is read from the disk again.
#[test]
fn a_bit_that_rots_while_the_database_is_open_is_neither_believed_nor_given_a_new_checksum() {
    let row = |number: u16, value: &[u8]| (number.to_be_bytes().to_vec(), Some(value.to_vec()));
    for is_written in [false, true] {
        let drive = Drive::default();
        let store = Store::open_on(drive.clone()).unwrap();
        store.keep(&Writes([row(0, b"meet at 3")].into())).unwrap();
        store.keep(&Writes((2..2000).map(|number| row(number, &[7; 500])).collect())).unwrap();
        let rows = store.disk().unwrap();
        let file = drive.0.lock().unwrap().cached.clone();
        let places = Vec::from_iter((0..file.len()).filter(|&at| file[at..].starts_with(b"meet at 3")));
        places.iter().for_each(|at| drive.0.lock().unwrap().cached[at + 8] ^= 4);

        // What the cache still has is sound, so go on until the page has left it.
        let neighbour = Writes([row(1, b"ok")].into());
        if is_written {
            (0..20).for_each(|_| (1..8).for_each(|table| drop(store.table(table))));
            assert!(store.keep(&neighbour).is_err());
        } else {
            assert!((0..20).any(|_| store.disk().inspect(|read| assert!(*read == rows)).is_err()));
        }
        assert!(matches!(store.check(), Err(StoreError::Damaged(_))), "nothing tells the driver");
        drop(store);
        let remains = Remains::of(&drive.0.lock().unwrap().cached);
        assert!(remains.is_whole && remains.rows == rows);
    }
}

#[test]
fn the_feed_keeps_its_newest_twenty_thousand_notices_and_a_repair_finds_them_or_knows_that_it_has_not() {
    let drive = Drive::default();
    let mut store = Store::open_on(drive.clone()).unwrap();
    promise(&mut store, 1).unwrap();
    store.save(&Writes::default(), Time::ZERO, &vec![Notice::Acked(RequestId(u64::MAX)); 20_009]).unwrap();
    assert_eq!(contents(&store), (1, 20_000));
    let mut file = drive.0.lock().unwrap().synced.clone();
    let remains = Remains::of(&file);
    assert!(remains.is_whole && remains.feed.iter().map(|(number, _)| *number).eq(11..=20_010));

    let key = file.windows(8).position(|bytes| bytes == 10_001_u64.to_le_bytes()).unwrap();
    file[key..key + 8].fill(0x55);
    let remains = Remains::of(&file);
    assert!(!remains.is_whole && remains.feed.last().unwrap().0 == 20_010);
}

#[test]
fn a_ruined_page_loses_only_its_own_rows_and_each_loss_is_known() {
    let ((file, rows), mut partial) = (file_in_use(), 0);
    for page in (0..file.len()).step_by(4096).filter(|&page| file[page] != 0) {
        let mut ruined = file.clone();
        ruined[page..page + 4096].fill(0x55);
        let remains = Remains::of(&ruined);
        assert!(remains.rows.iter().all(|(key, value)| rows.get(key) == Some(value)));
        let lost: Vec<_> =
            rows.keys().filter(|key| !remains.rows.contains_key(key)).map(|key| key[0]).collect();
        assert!(lost.is_empty() || !remains.is_whole);
        // Or it is the commit before the last, or nothing.
        assert!(lost.iter().all(|table| remains.broken.contains(table)) || lost == [30] || lost.len() == 30);
        partial += usize::from((1..=4).contains(&lost.len()));
    }
    assert!(partial >= 7);
}

/// Every checksum is right, so only a file that was made on purpose is like this.
#[test]
fn a_file_whose_links_lead_to_one_page_again_and_again_is_not_read_for_ever() {
    for (children, depth) in [(100_usize, 8), (2, 10_000)] {
        let mut file = vec![0; 4096];
        let mut add_page = |used: Vec<u8>| {
            let link = ((file.len() / 4096 - 1) as u64, XxHash3_128::oneshot(&used));
            file.extend(used.into_iter().chain([0; 4096]).take(4096));
            link
        };
        let mut link = add_page([1, 0, 1, 0, 12, 0, 0, 0, 12, 0, 0, 0].into());
        for _ in 0..depth {
            let (keys, links_end) = (children - 1, 8 + 24 * children);
            let mut branch = vec![2, 0, keys as u8, 0, 0, 0, 0, 0];
            branch.extend(link.1.to_le_bytes().repeat(children));
            branch.extend(link.0.to_le_bytes().repeat(children));
            branch.extend(((links_end + 4 * keys) as u32).to_le_bytes().repeat(keys));
            link = add_page(branch);
        }
        file[72..96].copy_from_slice(&[&link.0.to_le_bytes()[..], &link.1.to_le_bytes()].concat());
        let sum = XxHash3_128::oneshot(&file[64..176]);
        file[176..192].copy_from_slice(&sum.to_le_bytes());
        assert!(!Remains::of(&file).is_whole);
    }
}

/// Both commit slots are in it.
#[test]
fn a_ruined_first_sector_loses_no_row() {
    let (mut file, rows) = file_in_use();
    file[..512].fill(0);
    let remains = Remains::of(&file);
    assert!(remains.rows == rows && remains.feed.len() == 30 && remains.broken.is_empty());
    assert!(!remains.is_whole && !remains.is_latest, "nothing shows that there was no later commit");
}

#[test]
fn a_database_that_is_in_use_is_not_written_to_by_a_second_opening() {
    use std::os::unix::fs::FileExt;
    let scratch = tempfile::NamedTempFile::new().unwrap();
    let mut store = Store::open(scratch.path()).unwrap();
    promise(&mut store, 1).unwrap();
    // Between a commit's two phases, the slot that is not the primary is the later one.
    let mut file = std::fs::read(scratch.path()).unwrap();
    file[9] ^= 1;
    scratch.as_file().write_all_at(&file[..10], 0).unwrap();
    assert!(matches!(Store::open(scratch.path()), Err(StoreError::InUse)));
    assert!(std::fs::read(scratch.path()).unwrap() == file);
}

#[test]
fn deleting_one_of_several_texts_that_are_alike_blanks_only_its_notice_and_in_the_same_commit() {
    let (sender, recipient) = (harrow_charter::MemberId(0), harrow_charter::MemberId(1));
    let text = harrow_node::Text { sender, recipient, body: "ring me".into() };
    let drive = Drive::default();
    let mut store = Store::open_on(drive.clone()).unwrap();
    store.save(&Writes::default(), Time::ZERO, &vec![Notice::Stored(text.clone()); 3]).unwrap();
    let entry = |number| harrow_node::InboxEntry {
        late_by: None,
        number,
        text: text.clone(),
        stored_at: Time::ZERO,
        unordered: false,
        folder: harrow_node::TextFolder::Current,
    };
    let have_bodies = |store: &Store| {
        let notices = store.notices_after(0, 3).unwrap().into_iter();
        Vec::from_iter(notices.map(|it| it.notice == Notice::Stored(text.clone())))
    };
    store.blank_texts(&[entry(1)], &[entry(0), entry(2)]).unwrap();
    assert_eq!(have_bodies(&drive.after_a_power_cut()), [true; 3], "blanked ahead of the inbox");
    promise(&mut store, 1).unwrap();
    assert_eq!(have_bodies(&drive.after_a_power_cut()), [true, false, true]);
    store.blank_texts(&[entry(2)], &[entry(0)]).unwrap();
    promise(&mut store, 2).unwrap();
    assert_eq!(have_bodies(&store), [true, false, false]);
}
