//! PINs, recovery words and backups.

use harrow_base::disk::Disk;
use harrow_charter::MemberId;
use harrow_charter::keys::Words;
use harrow_daemon::Folder;
use harrow_daemon::backup::{self, BackupError};
use harrow_daemon::pins::{PinError, Pins};
use harrow_daemon::words::{self, WordsError};

const CLEO: MemberId = MemberId(1);
const DAN: MemberId = MemberId(2);

#[test]
fn a_guesser_gets_sixteen_tries_in_a_day_however_often_they_restart_the_handset() {
    let scratch = tempfile::tempdir().unwrap();
    let restart = || Pins::load(&Folder::at(scratch.path())).unwrap();
    restart().set(CLEO, "2468").unwrap();
    restart().set(DAN, "1357").unwrap();

    // Each guess has a start of its own, and waits out what it is told to.
    let (mut spent_s, mut guesses) = (0, 0);
    while spent_s < 86_400 {
        let mut pins = restart();
        let mut guess = |uptime_s| pins.check(CLEO, "0000", uptime_s);
        let wait_s = if let Err(PinError::Wait(wait_s)) = guess(0) { wait_s } else { 0 };
        assert!(wait_s == 0 || matches!(guess(wait_s), Err(PinError::Wrong)));
        spent_s += wait_s;
        guesses += u32::from(spent_s < 86_400);
        assert!(guesses <= 16);
    }
    // Nothing that the system clock reads, before a start or after it, shortens the wait.
    let mut pins = restart();
    assert!(matches!(pins.check(CLEO, "2468", pins.uptime_s()), Err(PinError::Wait(80_000..))));
    assert!(matches!(pins.check(CLEO, "2468", 86_399), Err(PinError::Wait(1))));
    pins.check(DAN, "1357", 0).unwrap();
    pins.check(CLEO, "2468", 86_400).unwrap();
    assert!(matches!(restart().check(CLEO, "1357", 0), Err(PinError::Wrong)));
}

/// Whatever the file holds at any moment is what a crash at that moment would leave.
#[test]
fn a_crash_in_the_middle_of_unlocking_does_not_count_as_a_wrong_pin() {
    let scratch = tempfile::tempdir().unwrap();
    let mut pins = Pins::load(&Folder::at(scratch.path())).unwrap();
    pins.set(CLEO, "2468").unwrap();
    let read = || std::fs::read(scratch.path().join("pins.json")).unwrap();
    let (with_no_miss, mut was_counted) = (read(), false);
    for _ in 0..200 {
        std::thread::scope(|scope| {
            let unlocking = scope.spawn(|| pins.check(CLEO, "2468", 0).unwrap());
            while !unlocking.is_finished() {
                was_counted |= read() != with_no_miss;
            }
        });
        assert!(!was_counted, "a crash would leave a miss");
    }
}

/// A guesser who could tell the two apart would only have to stop the write, by a power cut or a full disk.
#[test]
fn a_guess_that_cannot_be_counted_gets_the_same_answer_right_or_wrong() {
    let scratch = tempfile::tempdir().unwrap();
    let mut pins = Pins::load(&Folder::at(scratch.path())).unwrap();
    pins.set(CLEO, "2468").unwrap();
    std::fs::create_dir(scratch.path().join("pins.json.new")).unwrap();
    let [right, wrong] = ["2468", "0000"].map(|guess| pins.check(CLEO, guess, 0).unwrap_err().to_string());
    assert_eq!(right, wrong);
}

#[test]
fn a_session_ends_on_locking_on_a_new_pin_and_with_the_day() {
    let scratch = tempfile::tempdir().unwrap();
    let mut pins = Pins::load(&Folder::at(scratch.path())).unwrap();
    let [locked, outdated, dans] = [CLEO, CLEO, DAN].map(|member| pins.open_session(member, 0).into_bytes());
    pins.end_session(&locked);
    assert_eq!((pins.holder(&locked, 1), pins.holder(&outdated, 1)), (None, Some(CLEO)));
    pins.set(CLEO, "2468").unwrap();
    assert_eq!((pins.holder(&outdated, 1), pins.holder(&dans, 1)), (None, Some(DAN)));
    assert_eq!(pins.holder(&dans, 86_400), None);
}

#[test]
fn commands_that_run_side_by_side_end_neither_the_pages_session_nor_each_others() {
    let scratch = tempfile::tempdir().unwrap();
    let mut pins = Pins::load(&Folder::at(scratch.path())).unwrap();
    let keys = Vec::from_iter((0..200).map(|_| pins.open_session(CLEO, 0)));
    assert!(keys.iter().all(|key| pins.holder(key.as_bytes(), 0) == Some(CLEO)));
    // Killed commands leave their sessions behind, which make way before one that is in use.
    for uptime_s in 1..3000 {
        assert_eq!(pins.holder(keys[0].as_bytes(), uptime_s), Some(CLEO));
        pins.open_session(CLEO, uptime_s);
    }
    assert_eq!(pins.holder(keys[1].as_bytes(), 3000), None);
}

#[test]
fn recovery_words_are_those_of_bip_39_and_a_slip_is_named() {
    let written = words::of(&Words([0; 32]));
    let read = |typed: &str| words::read(typed).map(|words| words.0);
    assert_eq!(written, "abandon ".repeat(23) + "art");
    assert_eq!(read(&format!("1. {}.", written.to_uppercase().replace(' ', ",\n"))), Ok([0; 32]));
    assert_eq!(read("abandon art"), Err(WordsError::Count(2)));
    assert_eq!(read(&written.replace("art", "arte")), Err(WordsError::Unknown(24)));
    assert_eq!(read(&written.replace("art", "arm")), Err(WordsError::Checksum));
}

const EXCHANGE: [u8; 16] = [1; 16];

/// A row of the inbox, as the post lays it out: a number; then the recipient, the sender, a time, a folder, a body, and no
/// origin, takeover, lateness or block.
fn text_for(member: MemberId) -> (Vec<u8>, Vec<u8>) {
    let row = postcard::to_allocvec(&(member, MemberId(0), 0_u64, 0_u8, "a secret", [0_u8; 5])).unwrap();
    (vec![0x32, member.0 as u8], row)
}

fn backup_of_cleo_and_dan() -> (Disk, Vec<u8>) {
    let disk = Disk::from_iter([text_for(CLEO), text_for(DAN), (vec![0x60], b"a secret sale".to_vec())]);
    let file = backup::seal(&disk, EXCHANGE, &[(CLEO, [1; 32]), (DAN, [2; 32])].into()).unwrap();
    (disk, file)
}

/// Each member's seeds are given by their bytes. Cleo has had 1 and Dan 2, and any others are a third member's.
fn open(file: &[u8], seeds: &[&[u8]]) -> Result<(Disk, bool), BackupError> {
    let whose = |own: &[u8]| {
        [(1, CLEO), (2, DAN)].into_iter().find(|it| own.contains(&it.0)).map_or(MemberId(99), |it| it.1)
    };
    let seeds = seeds.iter().map(|own| (whose(own), own.iter().map(|&byte| [byte; 32]).collect())).collect();
    backup::open(file.to_vec(), EXCHANGE, &seeds).map(|opened| (opened.rows, opened.is_whole))
}

#[test]
fn a_backup_opens_only_for_the_whole_household_but_for_each_members_own_texts_and_only_undamaged() {
    let (disk, file) = backup_of_cleo_and_dan();
    assert!(!file.windows(6).any(|bytes| bytes == b"secret"));
    assert_eq!(open(&file, &[&[2], &[1]]), Ok((disk, true)));
    assert_eq!(open(&file, &[&[2]]), Ok((Disk::from_iter([text_for(DAN)]), false)));
    assert_eq!(open(&file, &[&[3]]), Err(BackupError::NotOurs));
    assert_eq!(open(&file[..file.len() - 1], &[&[1], &[2]]), Err(BackupError::NotOurs));
    let newer = open(b"harrow backup in parts 999\n", &[&[1]]);
    assert_eq!(newer, Err(BackupError::Format(harrow_daemon::format::FormatError::Newer(999))));
    assert_eq!(open(b"a photo", &[&[1]]), Err(BackupError::NotABackup));
}

/// The two swap seeds, so that each one's part holds the other's texts.
#[test]
fn a_members_part_of_a_backup_holds_nobody_elses_texts() {
    let (disk, _) = backup_of_cleo_and_dan();
    let file = backup::seal(&disk, EXCHANGE, &[(CLEO, [2; 32]), (DAN, [1; 32])].into()).unwrap();
    assert_eq!(Vec::from_iter(open(&file, &[&[1], &[2]]).unwrap().0.keys()), [[0x60]]);
}

#[test]
fn a_backup_opens_after_a_move_and_for_a_household_that_has_grown() {
    let (disk, file) = backup_of_cleo_and_dan();
    assert_eq!(open(&file, &[&[3], &[1, 4], &[5, 2, 6]]), Ok((disk, true)));
}

#[test]
fn a_backup_does_not_open_in_another_exchange_with_the_same_words() {
    let ((_, mut file), seeds) =
        (backup_of_cleo_and_dan(), [(CLEO, vec![[1; 32]]), (DAN, vec![[2; 32]])].into());
    assert_eq!(backup::open(file.clone(), [2; 16], &seeds), Err(BackupError::Foreign));
    let id = file.windows(16).position(|bytes| bytes == EXCHANGE).unwrap();
    file[id..id + 16].fill(2);
    assert_eq!(backup::open(file.clone(), [2; 16], &seeds), Err(BackupError::NotOurs));
}
