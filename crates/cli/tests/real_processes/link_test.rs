//! `harrow link-test` between two modems of the test's own, which hear each other at different strengths.

use std::fs;
use std::io::{BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use harrow_radio::kiss::{Deframer, FromModem, Modulation, ToModem};
use tempfile::TempDir;

use crate::{Running, fails, harrow};

fn handset() -> (TempDir, TcpListener) {
    let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let settings = format!(
        "charter = 'none'\nclock.start_unix_s = 0\nplan = {{ region = 'simulated', channels_hz = [868100000], power_dbm = 14 }}\n\
         handset = {{ modem.tcp = '{}', forwards = false }}",
        listener.local_addr().unwrap()
    );
    fs::write(folder.path().join("settings.toml"), settings).unwrap();
    (folder, listener)
}

fn be_modem(own: &TcpStream, other: &TcpStream, snr_quarter_db: i8) {
    let say = |mut line: &TcpStream, messages: &[FromModem]| {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| message.emit(&mut bytes));
        let _ = line.write_all(&bytes);
    };
    let (mut deframer, mut tuned) = (Deframer::default(), Modulation::default());
    for frame in BufReader::new(own).bytes().map_while(Result::ok).filter_map(|byte| deframer.push(byte)) {
        match ToModem::parse(&frame).unwrap() {
            ToModem::SetRadio(modulation) => tuned = modulation,
            ToModem::GetRadio => say(own, &[FromModem::Radio(tuned)]),
            ToModem::GetTxPower => say(own, &[FromModem::TxPower(14)]),
            ToModem::Data(bytes) => {
                say(own, &[FromModem::TxDone(true)]);
                say(other, &[FromModem::Data(bytes), FromModem::RxMeta { snr_quarter_db, rssi_dbm: -110 }]);
            }
            _ => {}
        }
    }
}

#[test]
fn a_link_test_gives_both_directions_with_no_charter() {
    let ((near, near_port), (far, far_port)) = (handset(), handset());
    let start = |folder: &TempDir, role: &[&str]| {
        Running::start(harrow(&["link-test", "--sf", "7"]).args(role).arg(folder.path()))
    };
    let (answerer, far_line) = (start(&far, &["--answer"]), far_port.accept().unwrap().0);
    let (caller, near_line) = (start(&near, &["--calls", "8"]), near_port.accept().unwrap().0);
    let said = std::thread::scope(|scope| {
        let (_answerer, mut caller) = (answerer, caller);
        scope.spawn(|| be_modem(&near_line, &far_line, -30));
        scope.spawn(|| be_modem(&far_line, &near_line, 8));
        caller.says("turnaround")
    });
    assert!(said.contains("out:  SNR -7.5 dB") && said.contains("back: SNR 2.0 dB, loss 0.00"), "{said}");
}

#[test]
fn a_silent_modem_is_not_taken_for_a_bad_link() {
    let (folder, _port) = handset();
    let said = fails(harrow(&["link-test"]).arg(folder.path()));
    assert!(said.contains("a frame was not sent"), "{said}");
}
