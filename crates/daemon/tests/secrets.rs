//! PINs, recovery words and backups.

use harrow_base::disk::Disk;
use harrow_charter::MemberId;
use harrow_charter::keys::Words;
use harrow_daemon::backup::{self, BackupError};
use harrow_daemon::pins::{PinError, Pins};
use harrow_daemon::words::{self, WordsError};
use harrow_daemon::{Folder, Keys};

const CLEO: MemberId = MemberId(1);
const DAN: MemberId = MemberId(2);

#[test]
fn a_guesser_gets_sixteen_tries_in_a_day_however_often_they_restart_the_handset() {
    let scratch = tempfile::tempdir().unwrap();
    let restart = || Pins::load(&Folder::at(scratch.path())).unwrap();
    restart().set(CLEO, "2468").unwrap();
    restart().set(DAN, "1357").unwrap();

    let (mut now_s, mut guesses) = (0, 0);
    while now_s < 86_400 {
        match restart().check(CLEO, "0000", now_s) {
            Err(PinError::Wrong) => guesses += 1,
            Err(PinError::Wait(wait_s)) => now_s += wait_s,
            other => panic!("{other:?}"),
        }
        assert!(guesses <= 16);
    }
    assert!(matches!(restart().check(CLEO, "2468", now_s - 1), Err(PinError::Wait(1))));
    restart().check(DAN, "1357", 0).unwrap();
    restart().check(CLEO, "2468", now_s).unwrap();
    assert!(matches!(restart().check(CLEO, "1357", now_s), Err(PinError::Wrong)));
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
fn recovery_words_are_those_of_bip_39_and_a_slip_is_named() {
    let written = words::of(&Words([0; 32]));
    let read = |typed: &str| words::read(typed).map(|words| words.0);
    assert_eq!(written, "abandon ".repeat(23) + "art");
    assert_eq!(read(&format!("1. {}.", written.to_uppercase().replace(' ', ",\n"))), Ok([0; 32]));
    assert_eq!(read("abandon art"), Err(WordsError::Count(2)));
    assert_eq!(read(&written.replace("art", "arte")), Err(WordsError::Unknown(24)));
    assert_eq!(read(&written.replace("art", "arm")), Err(WordsError::Checksum));
}

#[test]
fn a_backup_opens_only_for_the_whole_household_and_only_undamaged() {
    let keys = |seeds: &[u8]| seeds.iter().map(|&seed| (seed.to_string(), [seed; 32])).collect::<Keys>();
    let disk = Disk::from([(vec![1], b"a text for Cleo".to_vec())]);
    let file = backup::seal(&disk, &keys(&[1, 2]));
    assert!(!file.windows(4).any(|bytes| bytes == b"Cleo"));
    assert_eq!(backup::open(&file, &keys(&[2, 1])), Ok(disk));
    assert_eq!(backup::open(&file, &keys(&[2])), Err(BackupError::NotOurs));
    assert_eq!(backup::open(&file[..file.len() - 1], &keys(&[1, 2])), Err(BackupError::NotOurs));
    let newer = backup::open(b"harrow backup 999\n", &keys(&[1, 2]));
    assert_eq!(newer, Err(BackupError::Format(harrow_daemon::format::FormatError::Newer(999))));
    assert_eq!(backup::open(b"a photo", &keys(&[1, 2])), Err(BackupError::NotABackup));
}
