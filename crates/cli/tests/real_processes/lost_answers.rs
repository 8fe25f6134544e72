//! What a command says when its request may have been taken, and no answer came.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::json;

use crate::{fails, harrow};

#[test]
fn a_command_that_loses_its_answer_says_that_it_may_be_done_and_how_to_repeat_it() {
    let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let sheet = folder.path().join("wages.csv");
    fs::write(folder.path().join("address"), listener.local_addr().unwrap().to_string()).unwrap();
    fs::write(folder.path().join("token"), "sesame".repeat(8)).unwrap();
    fs::write(&sheet, "name,amount\nAda,1\n").unwrap();
    // It answers what is asked, and hangs up on whatever is posted.
    std::thread::spawn(move || {
        let door = json!({ "exchange": "", "blank": false, "members": [], "clock": { "start_unix_s": 0 } })
            .to_string();
        for mut line in listener.incoming().flatten() {
            let head = Vec::from_iter(
                BufReader::new(&line).lines().map_while(Result::ok).take_while(|it| !it.is_empty()),
            );
            if head[0].starts_with("GET") {
                write!(line, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{door}", door.len()).unwrap();
            }
        }
    });
    let preview = ["pay-sheet", sheet.to_str().unwrap(), "--name", "Wages"];
    let said = |words: &[&str]| fails(harrow(words).arg("--handset").arg(folder.path()));
    for words in [&[&preview[..], &["--accept"]].concat()[..], &["refund", "Ada", "0"], &["cancel-sale", "1"]]
    {
        let said = said(words);
        assert!(
            said.contains("It may be done all the same: give the same command again"),
            "{words:?}: {said}"
        );
    }
    assert!(!said(&preview).contains("may be done"));
}
