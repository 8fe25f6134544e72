//! Upgrading a handset with a file that the steward has signed.

use std::fs;

use harrow_charter::Charter;
use harrow_charter::keys::{Card, Secret};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, COUNTERSIGNING_WARD, Change, Countersignatures, Release};
use harrow_daemon::release::{self, ReleaseError};
use harrow_daemon::{ClientError, run_handset, write_charter};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{AMENDMENTS, folder, get, handover, start, steward, unpack, with_steward};

const PACKAGE: &[u8] = b"!<arch>\ndebian-binary and the rest";

/// The founding keys of the countersigning ward, by seat.
fn seats() -> Vec<Secret> {
    (20..27).map(|seed| Secret::from_seed(&[seed; 32])).collect()
}

/// Gives the valley's charter a steward, and those relays.
fn with_signers(valley: &TempDir) -> Charter {
    let mut charter = with_steward(valley);
    for (relay, key) in charter.ward(COUNTERSIGNING_WARD).seats.into_iter().zip(seats()) {
        charter.relays.to_mut()[relay.index()].key = key.enrol().key;
    }
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    charter
}

/// The file that this steward makes, once the first so many `seats` have countersigned under this charter.
fn file(package: &[u8], seats: &[Secret], steward: &Secret, charter: &Charter) -> Vec<u8> {
    let asked = Release::of(release::hash(package).unwrap(), charter);
    let mut all = Countersignatures::none(asked.edition, charter).unwrap();
    for (seat, key) in seats.iter().enumerate() {
        all.add(seat, asked.countersign(key, charter).unwrap(), &asked.package, charter, &Pairings);
    }
    release::sign(package, &all, steward, charter)
}

/// What the installer makes of a file that a node with this charter has left for it.
fn install(
    valley: &TempDir,
    file: &[u8],
    nodes: &Charter,
    trusted: &Charter,
) -> anyhow::Result<Option<Charter>> {
    let node = folder(valley, "payee");
    fs::write(node.path().join("upgrade.proof"), [&file[15..63], &nodes.to_file()].concat()).unwrap();
    release::check(&node, &file[63..], trusted.clone())
}

/// The steward puts new keys in these seats.
fn reseat(charter: &mut Charter, keys: &mut [Secret], seats: std::ops::Range<usize>) {
    for seat in seats {
        keys[seat] = Secret::from_seed(&[50 + seat as u8; 32]);
        let (relay, card) = (charter.ward(COUNTERSIGNING_WARD).seats[seat], Card::of(&keys[seat]));
        let replacement = Amendment::sign(Change::Replace { relay, card }, &steward(), charter);
        *charter = charter.amended(&replacement, &Pairings).unwrap();
    }
}

#[test]
fn a_release_opens_only_whole_in_its_own_exchange_and_under_its_own_steward() {
    let valley = unpack("12");
    let charter = with_signers(&valley);
    let file = file(PACKAGE, &seats(), &steward(), &charter);
    assert!(release::open(&file, &charter).unwrap().starts_with(PACKAGE));
    for place in 0..file.len() {
        let mut altered = file.clone();
        altered[place] ^= 1;
        assert!(
            release::open(&altered, &charter).is_err() && release::open(&file[..place], &charter).is_err()
        );
    }
    let mut elsewhere = charter.clone();
    elsewhere.id[0] ^= 1;
    for other in [elsewhere, charter.amended(&handover(&charter), &Pairings).unwrap()] {
        assert_eq!(release::open(&file, &other), Err(ReleaseError::NotSigned));
    }
    assert_eq!(release::hash(b"a photograph"), Err(ReleaseError::NotAPackage));
}

#[tokio::test]
async fn only_the_stewards_package_is_left_for_the_installer_and_one_at_a_time() {
    let valley = unpack("12");
    let charter = with_signers(&valley);
    let client = start(folder(&valley, "payee"), run_handset).await;
    let waiting = client.0.path().join("upgrade.deb");
    let status = async |package: &[u8], signer: &Secret| match client
        .visit()
        .upload::<Value>("/v1/upgrade?steward=Ada", file(package, &seats(), signer, &charter))
        .await
    {
        Ok(_) => 200,
        Err(ClientError::Refused { status, .. }) => status,
        Err(error) => panic!("{error}"),
    };
    assert_eq!((status(PACKAGE, &Secret::from_seed(&[9; 32])).await, waiting.exists()), (422, false));

    let large = [PACKAGE, &vec![7; 8 << 20]].concat();
    for (package, expected) in [(&*large, 200), (&*large, 200), (PACKAGE, 409)] {
        assert_eq!(status(package, &steward()).await, expected);
    }
    let left = fs::read(&waiting).unwrap();
    assert!(left.starts_with(&large));
    release::check(&client.0, &left, charter.clone()).unwrap();
    let other = file(PACKAGE, &seats(), &steward(), &charter);
    assert!(release::check(&client.0, &other[63..], charter.clone()).is_err());
    assert_eq!(get(&client, "/v1/upgrade").await["waiting"], true);
}

/// The handover is only in the database, and a later slip was never used.
#[test]
fn a_release_is_signed_with_the_key_that_is_in_office_or_not_at_all() {
    let valley = unpack("12");
    let (charter, desk, mut writes) = (with_signers(&valley), folder(&valley, "payee"), Default::default());
    AMENDMENTS.put(&mut writes, &1, &handover(&charter));
    harrow_daemon::Store::open(&desk.database()).unwrap().keep(&writes).unwrap();
    let sign_with = |keys: &[u8]| {
        let lines = Vec::from_iter(keys.iter().map(|&key| hex::encode([key; 32])));
        fs::write(desk.path().join("steward.key"), lines.join("\n")).unwrap();
        release::key_in(&desk).map(|(key, charter)| file(PACKAGE, &seats(), &key, &charter))
    };
    let today = charter.amended(&handover(&charter), &Pairings).unwrap();
    assert!(release::open(&sign_with(&[100, 101, 102]).unwrap(), &today).is_ok());
    assert!(sign_with(&[100, 102]).is_err());
}

#[test]
fn the_installer_follows_a_handover_but_takes_no_steward_on_the_nodes_word() {
    let valley = unpack("12");
    let trusted = with_signers(&valley);
    let (heir, mut forged) =
        (Secret::from_seed(&[101; 32]), folder(&unpack("12"), "payee").charter().unwrap());
    let handset = harrow_charter::HandsetId(0);
    forged.appoint(harrow_charter::stewardship::Steward { key: heir.enrol().key, handset }, 1);
    for (charter, is_taken) in
        [(trusted.amended(&handover(&trusted), &Pairings).unwrap(), true), (forged, false)]
    {
        let file = file(PACKAGE, &seats(), &heir, &charter);
        assert_eq!(install(&valley, &file, &charter, &trusted).is_ok(), is_taken);
    }
}

/// Two relays lie, and two have missed the handover as the handset has.
#[tokio::test]
async fn a_retired_key_installs_nothing_though_the_member_vouches_for_it() {
    let valley = unpack("12");
    let (charter, client) = (with_signers(&valley), start(folder(&valley, "payee"), run_handset).await);
    let [four, five] = [4, 5].map(|count| file(PACKAGE, &seats()[..count], &steward(), &charter));
    let answer = client.visit().upload::<Value>("/v1/upgrade?steward=Ada", four.clone()).await;
    assert!(matches!(answer, Err(ClientError::Refused { status: 422, .. })), "{answer:?}");
    assert!(!client.0.path().join("upgrade.deb").exists());
    assert_eq!([four, five].map(|it| install(&valley, &it, &charter, &charter).is_ok()), [false, true]);
}

#[test]
fn a_retired_key_installs_nothing_by_first_giving_the_handset_relays_of_its_own() {
    let valley = unpack("12");
    let (trusted, mut keys) = (with_signers(&valley), seats());
    let mut misled = trusted.clone();
    reseat(&mut misled, &mut keys, 0..5);
    let error = install(&valley, &file(PACKAGE, &keys, &steward(), &misled), &misled, &trusted).unwrap_err();
    assert_eq!(error.downcast_ref(), Some(&ReleaseError::NotCountersigned));
}

#[test]
fn each_upgrade_teaches_the_installer_the_replacements_that_the_relays_vouch_for_and_no_others() {
    let valley = unpack("12");
    let (founding, mut keys) = (with_signers(&valley), seats());
    let (mut charter, mut trusted) = (founding.clone(), founding.clone());
    for seats in [0..2, 2..4, 4..6] {
        let mut misled = charter.clone();
        reseat(&mut misled, &mut keys.clone(), seats.start + 1..seats.end + 1);
        reseat(&mut charter, &mut keys, seats);
        let file = file(PACKAGE, &keys, &steward(), &charter);
        assert!(install(&valley, &file, &misled, &trusted).unwrap().is_none());
        trusted = install(&valley, &file, &charter, &trusted).unwrap().unwrap();
        assert_eq!(trusted.amendments(), charter.amendments());
    }
}

/// It has heard no relay, and takes Ada for the steward. Its member knows that Bruno is.
#[tokio::test]
async fn a_handset_that_missed_a_handover_takes_no_package_from_the_retired_key() {
    let valley = unpack("12");
    let file = file(PACKAGE, &seats(), &steward(), &with_signers(&valley));
    let client = start(folder(&valley, "payee"), run_handset).await;
    for path in ["/v1/upgrade", "/v1/upgrade?steward=Bruno"] {
        let answer = client.visit().upload::<Value>(path, file.clone()).await;
        assert!(matches!(answer, Err(ClientError::Refused { status: 409, .. })), "{answer:?}");
    }
    assert!(!client.0.path().join("upgrade.deb").exists());
}
