//! What a relay makes of a database that is new, or another relay's.

use std::net::UdpSocket;
use std::{fs, thread};

use harrow_base::disk::{Table, Writes};
use harrow_charter::{RelayId, WardId};
use harrow_daemon::{Client, Folder, Snapshot, Store, run_relay};

use crate::deadline::Deadline;
use crate::support::{LOG_TABLE, folder, rows_of, start, unpack};

/// After a second founding the old database is refused, and is moved away. A power cut in the first start leaves an empty one.
#[tokio::test]
async fn a_new_relay_is_not_taken_for_a_wiped_one_after_a_first_start_that_failed() {
    let valley = unpack("1");
    let folder = folder(&valley, "relay");
    fs::remove_file(folder.database()).unwrap();
    Store::open(&folder.database()).unwrap().dedicate([7; 16]).unwrap();
    folder.mark_as_new_relay().unwrap();
    assert!(format!("{:#}", run_relay(&folder).unwrap_err()).contains("another exchange"));

    fs::write(folder.database(), "").unwrap();
    start(folder.clone(), run_relay).await;
    let rows = Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap();
    assert!(harrow_node::remembers(&rows, WardId(0), false));
    assert!(!folder.path().join("new-relay").exists());
}

/// The survivor sits in a second ward, which has its records, and in which the copy must not count as one that remembers.
#[tokio::test]
async fn another_relays_database_counts_only_in_the_ward_that_it_was_copied_for() {
    const OWNER: Table<(), RelayId> = Table::new(0x6f);
    const FORGOT_UNTIL: Table<WardId, u32> = Table::new(0x05);
    const IS_WHOLE: Table<WardId, bool> = Table::new(0x15);
    let valley = unpack("1");
    let (folder, mut writes) = (folder(&valley, "relay"), Writes::default());
    OWNER.put(&mut writes, &(), &RelayId(99));
    [0, 1].into_iter().for_each(|ward| IS_WHOLE.put(&mut writes, &WardId(ward), &true));
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let (client, copied) = (Client(folder.clone()), rows_of(&folder));

    let own = folder.clone();
    thread::spawn(move || run_relay(&own));
    let deadline = Deadline::start();
    loop {
        match client.status().await {
            Ok(_) => panic!("it has started on another relay's database"),
            Err(error) if error.to_string().contains("copied-for") => break,
            Err(_) => deadline.pause().await,
        }
    }
    fs::write(folder.path().join("copied-for"), "Ada\n").unwrap();
    let deadline = Deadline::start();
    while client.status().await.is_err() {
        deadline.pause().await;
    }
    let rows = rows_of(&folder);
    assert_eq!([0, 1].map(|ward| harrow_node::remembers(&rows, WardId(ward), false)), [true, false]);
    assert!(copied.keys().filter(|key| key[0] == LOG_TABLE).all(|key| rows.contains_key(key)));
    assert_eq!(FORGOT_UNTIL.load::<Vec<_>>(&rows).unwrap(), [(WardId(0), u32::MAX)]);
    assert!(!folder.path().join("copied-for").exists());
}

/// As when a whole ward is given new memory cards, and nobody has read the guide.
#[tokio::test]
async fn a_copied_folder_is_doubted_until_its_keeper_says_that_it_was_only_moved() {
    let valley = unpack("12");
    let mut last = start(folder(&valley, "relay"), run_relay).await.0;
    let records = |folder: &Folder| rows_of(folder).keys().filter(|key| key[0] == LOG_TABLE).count();
    for (name, is_vouched_for) in [("copy", false), ("again", false), ("moved", true), ("old", false)] {
        let copy = Folder::at(last.path().with_file_name(name));
        fs::create_dir(copy.path()).unwrap();
        for file in ["keys.toml", "settings.toml"] {
            fs::copy(last.path().join(file), copy.path().join(file)).unwrap();
        }
        fs::write(copy.database(), Snapshot::take(&last.database()).unwrap().0).unwrap();
        if is_vouched_for {
            fs::write(copy.path().join("moved-here"), "").unwrap();
        }
        start(copy.clone(), run_relay).await;
        assert_eq!(harrow_node::remembers(&rows_of(&copy), WardId(0), false), is_vouched_for, "{name}");
        assert!(records(&copy) > 0 && records(&copy) == records(&last));
        assert!(!copy.path().join("moved-here").exists());
        last = copy;
    }
}

#[tokio::test]
async fn a_relay_whose_forwarder_turns_down_every_frame_says_that_it_is_mute() {
    let valley = unpack("12");
    let folder = folder(&valley, "relay");
    let [forwarder, spare] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let (mut settings, listen) = (folder.settings().unwrap(), spare.local_addr().unwrap());
    (settings.relay.as_mut().unwrap().listen, settings.clock.speed) = (listen, 500.0);
    settings.plan.region = harrow_radio::Region::Simulated;
    folder.set_settings(&settings).unwrap();
    drop(spare);
    let client = start(folder, run_relay).await;
    thread::spawn(move || {
        let say = |heading: [u8; 4], json: &str| {
            forwarder.send_to(&[&heading[..], &[0; 8], json.as_bytes()].concat(), listen)
        };
        let mut datagram = [0; 2048];
        say([2, 0, 0, 2], "").unwrap();
        while forwarder.recv(&mut datagram).is_ok() {
            if let [2, one, other, 3, ..] = datagram {
                say([2, one, other, 5], r#"{"txpk_ack":{"error":"COLLISION_PACKET"}}"#).unwrap();
            }
        }
    });
    let deadline = Deadline::start();
    let health = loop {
        let health = client.relay_health().await.unwrap();
        if health
            .troubles
            .concat()
            .contains("mute: its radio refuses every frame (the packet forwarder answered COLL")
        {
            break health;
        }
        assert!(health.frames_refused < 100, "{health:?}");
        deadline.pause().await;
    };
    assert!(health.sick && health.frames_sent == 0 && health.frames_refused >= 3, "{health:?}");
    assert!(!health.troubles.concat().contains("no longer heard"));
}
