//! Upgrading a handset with a file that the steward has signed.

use std::fs;

use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_daemon::release::{self, ReleaseError};
use harrow_daemon::{ClientError, run_handset};
use serde_json::Value;

use crate::support::{AMENDMENTS, folder, get, handover, start, steward, unpack, with_steward};

const PACKAGE: &[u8] = b"!<arch>\ndebian-binary and the rest";

#[test]
fn a_release_opens_only_whole_in_its_own_exchange_and_under_its_own_steward() {
    let charter = with_steward(&unpack("12"));
    let file = release::sign(PACKAGE, &steward(), &charter).unwrap();
    assert_eq!(release::open(&file, &charter), Ok(PACKAGE));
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
    assert_eq!(release::sign(b"a photograph", &steward(), &charter), Err(ReleaseError::NotAPackage));
}

#[tokio::test]
async fn only_the_stewards_package_is_left_for_the_installer_and_one_at_a_time() {
    let valley = unpack("12");
    let charter = with_steward(&valley);
    let client = start(folder(&valley, "payee"), run_handset).await;
    let waiting = client.0.path().join("upgrade.deb");
    let status = async |package: &[u8], signer: &Secret| match client
        .visit()
        .upload::<Value>("/v1/upgrade?steward=Ada", release::sign(package, signer, &charter).unwrap())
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
    assert!(fs::read(&waiting).unwrap() == large);
    release::check(&client.0, &large, charter.clone()).unwrap();
    assert!(release::check(&client.0, PACKAGE, charter.clone()).is_err());
    assert_eq!(get(&client, "/v1/upgrade").await["waiting"], true);
}

/// The handover is only in the database, and a later slip was never used.
#[test]
fn a_release_is_signed_with_the_key_that_is_in_office_or_not_at_all() {
    let valley = unpack("12");
    let (charter, desk, mut writes) = (with_steward(&valley), folder(&valley, "payee"), Default::default());
    AMENDMENTS.put(&mut writes, &1, &handover(&charter));
    harrow_daemon::Store::open(&desk.database()).unwrap().keep(&writes).unwrap();
    let sign_with = |keys: &[u8]| {
        let lines = Vec::from_iter(keys.iter().map(|&key| hex::encode([key; 32])));
        fs::write(desk.path().join("steward.key"), lines.join("\n")).unwrap();
        release::sign_on(&desk, PACKAGE)
    };
    let today = charter.amended(&handover(&charter), &Pairings).unwrap();
    assert_eq!(release::open(&sign_with(&[100, 101, 102]).unwrap(), &today), Ok(PACKAGE));
    assert!(sign_with(&[100, 102]).is_err());
}

#[test]
fn the_installer_follows_a_handover_but_takes_no_steward_on_the_nodes_word() {
    let valley = unpack("12");
    let (trusted, node) = (with_steward(&valley), folder(&valley, "payee"));
    let (heir, mut forged) =
        (Secret::from_seed(&[101; 32]), folder(&unpack("12"), "payee").charter().unwrap());
    let handset = harrow_charter::HandsetId(0);
    forged.appoint(harrow_charter::stewardship::Steward { key: heir.enrol().key, handset }, 1);
    for (charter, is_taken) in
        [(trusted.amended(&handover(&trusted), &Pairings).unwrap(), true), (forged, false)]
    {
        let file = release::sign(PACKAGE, &heir, &charter).unwrap();
        fs::write(node.path().join("upgrade.proof"), [&file[15..63], &charter.to_file()].concat()).unwrap();
        assert_eq!(release::check(&node, PACKAGE, trusted.clone()).is_ok(), is_taken);
    }
}

/// It has heard no relay, and takes Ada for the steward. Its member knows that Bruno is.
#[tokio::test]
async fn a_handset_that_missed_a_handover_takes_no_package_from_the_retired_key() {
    let valley = unpack("12");
    let file = release::sign(PACKAGE, &steward(), &with_steward(&valley)).unwrap();
    let client = start(folder(&valley, "payee"), run_handset).await;
    for path in ["/v1/upgrade", "/v1/upgrade?steward=Bruno"] {
        let answer = client.visit().upload::<Value>(path, file.clone()).await;
        assert!(matches!(answer, Err(ClientError::Refused { status: 409, .. })), "{answer:?}");
    }
    assert!(!client.0.path().join("upgrade.deb").exists());
}
