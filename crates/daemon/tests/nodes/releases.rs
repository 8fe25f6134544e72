//! Upgrading a handset with a file that the steward has signed.

use std::fs;

use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_daemon::release::{self, ReleaseError};
use harrow_daemon::{ClientError, run_handset};
use serde_json::Value;

use crate::support::{folder, get, handover, start, steward, unpack, with_steward};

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
        .upload::<Value>("/v1/upgrade", release::sign(package, signer, &charter).unwrap())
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
    assert_eq!(get(&client, "/v1/upgrade").await["waiting"], true);
}
