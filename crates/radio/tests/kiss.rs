//! The bytes here are spelled out from the tables of MeshCore's specification, not made by our encoder.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};

use harrow_base::radio::{Answer, Band, Command, Frame, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_radio::kiss::{Deframer, FromModem, Modem, Modulation, Port, Signal};
use harrow_radio::{Event, Mismatch, Plan, Radio};
use nix::fcntl::OFlag;
use nix::pty;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(2);
const COMMON: Tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf7 };
const ROOM: Tuning = Tuning { channel: 3, sf: SpreadingFactor::Sf9 };

/// TXDELAY 0, FullDuplex 1, SetTxPower 14.
const SET_UP: &[u8] = b"\xc0\x01\x00\xc0\xc0\x05\x01\xc0\xc0\x06\x0a\x0e\xc0";
/// GetTxPower. SetRadio 868,100,000 Hz, 125,000 Hz, SF12, 4/5, then GetRadio and IsChannelBusy.
const PROBE: &[u8] =
    b"\xc0\x06\x0c\xc0\xc0\x06\x09\xa0\x27\xbe\x33\x48\xe8\x01\x00\x0c\x05\xc0\xc0\x06\x0b\xc0\xc0\x06\x0e\xc0";
/// TxPower 14, that Radio, and a clear channel.
const PROBED: &[u8] =
    b"\xc0\x06\x8c\x0e\xc0\xc0\x06\x8b\xa0\x27\xbe\x33\x48\xe8\x01\x00\x0c\x05\xc0\xc0\x06\x8e\x00\xc0";
/// Two symbols at SF12.
const SCAN: Duration = Duration::from_millis(66);
/// SetRadio 868,100,000 Hz, 125,000 Hz, SF7, 4/5, then GetRadio.
const TUNE_COMMON: &[u8] = b"\xc0\x06\x09\xa0\x27\xbe\x33\x48\xe8\x01\x00\x07\x05\xc0\xc0\x06\x0b\xc0";
/// SetRadio 867,100,000 Hz, 125,000 Hz, SF9, 4/5, then GetRadio.
const TUNE_ROOM: &[u8] = b"\xc0\x06\x09\x60\xe5\xae\x33\x48\xe8\x01\x00\x09\x05\xc0\xc0\x06\x0b\xc0";
const TUNED_COMMON: &[u8] = b"\xc0\x06\xf0\xc0\xc0\x06\x8b\xa0\x27\xbe\x33\x48\xe8\x01\x00\x07\x05\xc0";

/// The board's end of a pseudo-terminal. Dropping it pulls the plug.
struct Board(File);

impl Board {
    fn plug_in(device: &Path) -> Self {
        let master = pty::posix_openpt(OFlag::O_RDWR | OFlag::O_NOCTTY).unwrap();
        pty::grantpt(&master).unwrap();
        pty::unlockpt(&master).unwrap();
        let _ = std::fs::remove_file(device);
        std::os::unix::fs::symlink(pty::ptsname_r(&master).unwrap(), device).unwrap();
        Self(std::os::fd::OwnedFd::from(master).into())
    }

    fn expect(&mut self, parts: &[&[u8]]) {
        let mut bytes = vec![0; parts.concat().len()];
        self.0.read_exact(&mut bytes).unwrap();
        assert_eq!(bytes, parts.concat());
    }

    fn say(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }
}

struct Host {
    modem: Modem,
    signals: Receiver<Signal>,
}

impl Host {
    fn listening_on(device: &Path) -> Self {
        let (sender, signals) = channel();
        let port = Port::Serial(device.to_str().unwrap().into());
        let mut modem = Modem::open(port, Plan::eu868(), Band::EU868, PATIENCE, move |signal| {
            sender.send(signal).is_ok()
        });
        modem.handle_command(Time::ZERO, Command::Listen(COMMON));
        Self { modem, signals }
    }

    fn take_signal(&mut self) {
        self.modem.handle_signal(Time::ZERO, self.signals.recv_timeout(Duration::from_secs(60)).unwrap());
    }

    fn next_event(&mut self) -> Event {
        loop {
            match self.modem.poll_event() {
                Some(event) => return event,
                None => self.take_signal(),
            }
        }
    }

    fn set_up(&mut self, board: &mut Board) {
        self.take_signal();
        self.modem.handle_timeout(Time::ZERO);
        self.hear_set_up(board, SCAN);
    }

    /// The board's five answers come after this long.
    fn hear_set_up(&mut self, board: &mut Board, took: Duration) {
        board.expect(&[SET_UP, PROBE, TUNE_COMMON]);
        board.say(&[PROBED, TUNED_COMMON].concat());
        for signal in self.signals.iter().take(5) {
            self.modem.handle_signal(Time::ZERO + took, signal);
        }
    }
}

/// A board that its host has just set up, and its device, which lasts as long as the folder.
fn plugged_in() -> (TempDir, PathBuf, Board, Host) {
    let folder = tempfile::tempdir().unwrap();
    let device = folder.path().join("modem");
    let mut board = Board::plug_in(&device);
    let mut host = Host::listening_on(&device);
    host.set_up(&mut board);
    (folder, device, board, host)
}

fn send(tuning: Tuning, bytes: &[u8]) -> Command {
    Command::Send(Frame { tuning, bytes: bytes.into(), purposes: Vec::new() })
}

#[test]
fn a_handset_hears_asks_and_sends_over_a_serial_port() {
    let (_folder, _, mut board, mut host) = plugged_in();

    board.say(b"\xc0\x00a\xdb\xdcb\xdb\xdd\xc0\xc0\x06\xf9\xe3\x9c\xc0");
    assert_eq!(
        host.next_event(),
        Event::Heard { bytes: b"a\xc0b\xdb".into(), tuning: COMMON, snr_db: -7.25 }
    );

    host.modem.handle_command(Time::ZERO, Command::Sense(ROOM));
    board.expect(&[TUNE_ROOM, b"\xc0\x06\x0e\xc0"]);
    board.say(b"\xc0\x06\x8e\x00\xc0");
    assert_eq!(host.next_event(), Event::Answer(Answer::Clear));

    host.modem.handle_command(Time::ZERO, send(ROOM, b"\xc0\r\n\xdb"));
    board.expect(&[SET_UP, b"\xc0\x00\xdb\xdc\r\n\xdb\xdd\xc0"]);
    board.say(b"\xc0\x06\xf8\x01\xc0");
    assert_eq!(host.next_event(), Event::Answer(Answer::Sent));

    host.modem.handle_timeout(Time::ZERO);
    board.expect(&[TUNE_COMMON]);
    assert!(!host.modem.owes_answer());
}

#[test]
fn a_board_that_restarts_without_a_word_is_found_out_and_set_up_again() {
    let (_folder, _, mut board, mut host) = plugged_in();
    host.modem.handle_timeout(host.modem.poll_timeout().unwrap());
    board.expect(&[b"\xc0\x06\x0b\xc0"]);
    board.say(&[b"\xc0\x06\x8b".as_slice(), &[0; 10], b"\xc0"].concat());
    host.take_signal();
    host.modem.handle_timeout(host.modem.poll_timeout().unwrap());
    board.expect(&[SET_UP, PROBE, TUNE_COMMON]);
}

/// Once it has been tuned again, nothing that it says shows the restart.
#[test]
fn every_frame_comes_with_its_power_in_case_the_board_has_restarted() {
    let (_folder, _, mut board, mut host) = plugged_in();
    for _ in 0..2 {
        host.modem.handle_command(Time::ZERO, send(COMMON, b"hello"));
        board.expect(&[SET_UP, b"\xc0\x00hello\xc0"]);
        board.say(b"\xc0\x06\xf8\x01\xc0");
        assert_eq!(host.next_event(), Event::Answer(Answer::Sent));
    }
}

#[test]
fn a_board_that_stays_at_another_power_is_given_no_frame() {
    let (_folder, _, mut board, mut host) = plugged_in();
    board.say(b"\xc0\x06\x8c\x16\xc0");
    host.take_signal();
    assert_eq!(host.modem.mismatch(), Some(Mismatch::PowerNotSet));
    host.modem.handle_command(Time::ZERO, send(COMMON, b"too loud"));
    assert_eq!((host.next_event(), host.modem.refusals().count), (Event::Answer(Answer::Sent), 1));

    host.hear_set_up(&mut board, SCAN);
    host.modem.handle_command(Time::ZERO, send(COMMON, b"hello"));
    board.expect(&[SET_UP, b"\xc0\x00hello\xc0"]);
    assert_eq!(host.modem.mismatch(), None);
}

#[test]
fn a_board_that_calls_a_channel_clear_without_listening_is_found_out() {
    for (took, mismatch) in [(Duration::from_millis(8), Some(Mismatch::CannotSense)), (SCAN, None)] {
        let folder = tempfile::tempdir().unwrap();
        let device = folder.path().join("modem");
        let (mut board, mut host) = (Board::plug_in(&device), Host::listening_on(&device));
        host.take_signal();
        host.modem.handle_command(Time::ZERO, Command::Sense(COMMON));
        host.hear_set_up(&mut board, took);
        assert_eq!(host.modem.mismatch(), mismatch);
        // The probe's answer is not taken for the node's.
        board.say(b"\xc0\x06\x8e\x01\xc0");
        assert_eq!(host.next_event(), Event::Answer(Answer::Busy));
    }
}

#[test]
fn such_a_board_senses_by_the_channels_power_and_gets_used_to_steady_noise() {
    let folder = tempfile::tempdir().unwrap();
    let device = folder.path().join("modem");
    let (mut board, mut host) = (Board::plug_in(&device), Host::listening_on(&device));
    host.take_signal();
    host.modem.handle_timeout(Time::ZERO);
    host.hear_set_up(&mut board, Duration::from_millis(8));
    let mut is_busy = |reading: &[u8]| {
        host.modem.handle_command(Time::ZERO, Command::Sense(COMMON));
        // GetCurrentRssi and IsChannelBusy. The board calls the channel clear.
        board.expect(&[b"\xc0\x06\x0d\xc0\xc0\x06\x0e\xc0"]);
        board.say(&[b"\xc0\x06", reading, b"\xc0\xc0\x06\x8e\x00\xc0"].concat());
        host.next_event() == Event::Answer(Answer::Busy)
    };
    let rssi = |dbm: i8| [0x8d, dbm.cast_unsigned()];
    assert_eq!([-127, -115, -100, -116].map(|dbm| is_busy(&rssi(dbm))), [false, false, true, false]);
    assert!(!is_busy(&[0xf1, 0x05]), "a board that cannot read the power has only its own word");

    let busy_in_noise = (0..100).take_while(|_| is_busy(&rssi(-100))).count();
    assert!((20..60).contains(&busy_in_noise), "{busy_in_noise}");
    assert!(is_busy(&rssi(-85)));
}

#[test]
fn a_modem_that_is_unplugged_in_mid_frame_is_set_up_again_when_it_comes_back() {
    let (_folder, device, board, mut host) = plugged_in();
    assert!(host.modem.is_answering());

    host.modem.handle_command(Time::ZERO, send(COMMON, b"hello"));
    std::fs::remove_file(&device).unwrap();
    drop(board);
    host.take_signal();
    assert!(!host.modem.is_answering());
    host.modem.handle_timeout(host.modem.poll_timeout().unwrap());
    assert_eq!(host.modem.poll_event(), Some(Event::Answer(Answer::Sent)));

    let mut board = Board::plug_in(&device);
    host.set_up(&mut board);
    board.say(b"\xc0\x00back\xc0\xc0\x06\xf9\x14\xb8\xc0");
    assert_eq!(host.next_event(), Event::Heard { bytes: b"back".into(), tuning: COMMON, snr_db: 5.0 });
}

#[test]
fn with_no_modem_the_channel_is_busy_and_the_node_goes_on() {
    let mut host = Host::listening_on(Path::new("/no/such/modem"));
    host.modem.handle_command(Time::ZERO, Command::Sense(COMMON));
    assert_eq!(host.modem.poll_timeout(), Some(Time::ZERO + PATIENCE));
    host.modem.handle_timeout(Time::ZERO + PATIENCE);
    assert_eq!(host.modem.poll_event(), Some(Event::Answer(Answer::Busy)));
}

#[test]
fn noise_and_overlong_frames_are_skipped() {
    // The specification's own example: 869,618,000 Hz at a bandwidth of 62,500 Hz.
    let radio = b"\xc0\x06\x8b\x50\x51\xd5\x33\x24\xf4\x00\x00\x08\x08\xc0";
    let stream = [b"booting\r\n\xc0\x00\xdb\x01\xc0\xc0".as_slice(), &[0; 513], radio].concat();
    let mut deframer = Deframer::default();
    let frames: Vec<_> = stream.into_iter().filter_map(|byte| deframer.push(byte)).collect();

    let modulation = Modulation { frequency_hz: 869_618_000, bandwidth_hz: 62_500, sf: 8, coding_rate: 8 };
    assert_eq!(frames.len(), 1);
    assert_eq!(FromModem::parse(&frames[0]), Some(FromModem::Radio(modulation)));
    assert_eq!(modulation.tuning(&Plan::eu868()), None);
}

#[test]
fn a_line_that_stays_open_and_carries_nothing_is_opened_again() {
    for command in [None, Some(Command::Sense(COMMON))] {
        let (_folder, device, _hung, mut host) = plugged_in();
        let mut board = Board::plug_in(&device);
        command.into_iter().for_each(|it| host.modem.handle_command(Time::ZERO, it));
        let mut now = Time::ZERO;
        while now < Time::from_secs(120) {
            host.modem.handle_timeout(now);
            host.modem.poll_event();
            now = now.max(host.modem.poll_timeout().unwrap());
        }
        assert!(!host.modem.is_answering());
        // The word that the old line is closed.
        host.take_signal();
        host.set_up(&mut board);
        assert!(host.modem.is_answering());
    }
}

#[test]
fn a_packet_that_it_hears_is_no_sign_that_a_board_takes_commands() {
    let (_folder, _, mut board, mut host) = plugged_in();
    host.modem.handle_command(Time::ZERO, Command::Sense(COMMON));
    host.modem.handle_timeout(Time::ZERO + PATIENCE * 2);
    let reopens_at = host.modem.poll_timeout();
    board.say(b"\xc0\x00heard\xc0\xc0\x06\xf9\x14\xb8\xc0");
    (0..2).for_each(|_| host.take_signal());
    assert_eq!((host.modem.is_answering(), host.modem.poll_timeout()), (false, reopens_at));
}

#[test]
fn a_board_that_has_dropped_a_reply_is_asked_for_its_tuning_before_a_packet_is_labelled() {
    let (_folder, _, mut board, mut host) = plugged_in();
    host.modem.handle_command(Time::ZERO, Command::Listen(ROOM));
    host.modem.handle_timeout(Time::ZERO);
    board.expect(&[TUNE_ROOM]);
    // TxBusy in place of the replies, and then a packet.
    board.say(b"\xc0\x06\xf1\x07\xc0\xc0\x00early\xc0\xc0\x06\xf9\x14\xb8\xc0");
    (0..3).for_each(|_| host.take_signal());
    assert_eq!(host.modem.poll_event(), None);
    board.expect(&[b"\xc0\x06\x0b\xc0"]);
    board.say(b"\xc0\x06\x8b\x60\xe5\xae\x33\x48\xe8\x01\x00\x09\x05\xc0");
    board.say(b"\xc0\x00late\xc0\xc0\x06\xf9\x14\xb8\xc0");
    assert_eq!(host.next_event(), Event::Heard { bytes: b"late".into(), tuning: ROOM, snr_db: 5.0 });
}

#[test]
fn a_board_that_finds_no_channel_clear_for_a_quarter_of_an_hour_is_reported_until_it_does() {
    // Busy, and an error.
    for reply in [b"\xc0\x06\x8e\x01\xc0", b"\xc0\x06\xf1\x05\xc0"] {
        let (_folder, _, mut board, mut host) = plugged_in();
        let mut ask = |second, reply: &[u8]| {
            let now = Time::from_secs(second);
            host.modem.handle_command(now, Command::Sense(COMMON));
            board.say(reply);
            host.modem.handle_signal(now, host.signals.recv().unwrap());
            host.modem.handle_timeout(now + PATIENCE);
            host.modem.mismatch().is_some()
        };
        let reported = Vec::from_iter((0..900).step_by(20).map(|second| ask(second, reply)));
        assert!(!reported[..15].contains(&true), "a crowd can keep a channel busy for minutes");
        assert_eq!(reported.last(), Some(&true));
        assert!(!ask(900, b"\xc0\x06\x8e\x00\xc0"));
    }
}

/// It would go out on the last tuning, where it may take many times the airtime that was counted.
#[test]
fn a_board_that_has_refused_a_tuning_is_given_no_frame_for_it_until_it_takes_it() {
    let (_folder, _, mut board, mut host) = plugged_in();
    host.modem.handle_command(Time::ZERO, Command::Sense(ROOM));
    // InvalidParam in place of OK, the old tuning, and a clear channel.
    board.say(&[b"\xc0\x06\xf1\x02\xc0", &TUNED_COMMON[4..], b"\xc0\x06\x8e\x00\xc0"].concat());
    host.next_event();
    host.modem.handle_command(Time::ZERO, send(ROOM, b"astray"));
    assert_eq!(
        (host.modem.poll_event(), host.modem.refusals().count),
        (Some(Event::Answer(Answer::Sent)), 1)
    );
    assert!(host.modem.mismatch().is_some());

    board.say(b"\xc0\x06\x8b\x60\xe5\xae\x33\x48\xe8\x01\x00\x09\x05\xc0");
    host.take_signal();
    host.modem.handle_command(Time::ZERO, send(ROOM, b"hello"));
    assert_eq!((host.modem.owes_answer(), host.modem.mismatch()), (true, None));
}

#[test]
fn nor_is_one_that_gives_no_error_and_reports_the_tuning_that_it_had() {
    for is_only_listening in [false, true] {
        let (_folder, _, mut board, mut host) = plugged_in();
        let command = if is_only_listening { Command::Listen(ROOM) } else { Command::Sense(ROOM) };
        host.modem.handle_command(Time::ZERO, command);
        host.modem.handle_timeout(Time::ZERO);
        board.say(TUNED_COMMON);
        (0..2).for_each(|_| host.take_signal());
        assert_eq!(host.modem.mismatch(), None, "that may be its answer to an earlier question");
        if is_only_listening {
            host.modem.handle_timeout(host.modem.poll_timeout().unwrap());
        } else {
            board.say(b"\xc0\x06\x8e\x00\xc0");
            host.next_event();
        }
        assert_eq!(host.modem.mismatch(), Some(Mismatch::TuningNotSet));
        host.modem.handle_command(Time::ZERO, send(ROOM, b"astray"));
        assert_eq!((host.modem.owes_answer(), host.modem.refusals().count), (false, 1));
    }
}

#[test]
fn a_board_whose_replies_are_only_late_is_not_said_to_refuse_its_tuning() {
    let (_folder, _, mut board, mut host) = plugged_in();
    host.modem.handle_command(Time::ZERO, Command::Sense(ROOM));
    host.modem.handle_timeout(Time::ZERO + PATIENCE);
    host.next_event();
    host.modem.handle_command(Time::ZERO + PATIENCE, Command::Sense(COMMON));
    // The room's tuning, and that its channel is clear.
    board.say(b"\xc0\x06\x8b\x60\xe5\xae\x33\x48\xe8\x01\x00\x09\x05\xc0\xc0\x06\x8e\x00\xc0");
    (0..2).for_each(|_| host.take_signal());
    assert_eq!(host.modem.mismatch(), None, "a sound board is blamed");
}
