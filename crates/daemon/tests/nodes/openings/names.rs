//! A name that has been corrected, mistyped, or left behind by its member.

use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Move};
use harrow_daemon::api::locks::Door;
use serde_json::{Value, json};

use crate::openings::Desk;
use crate::support::{claim, get, shared_with_ann, steward, unpack};

#[tokio::test]
async fn a_member_who_is_renamed_and_then_moved_keeps_only_the_new_key() {
    let (valley, words) = (unpack("1"), Words([7; 32]));
    let (ada, _, mut charter, _) = shared_with_ann(&valley, &[]).await;
    let member = charter.named("Ann").unwrap();
    for change in [
        Change::Rename { member, former: "Ann".into(), name: "Amy".into() },
        Change::Move(Move::sign(member, 1, &words, &charter)),
    ] {
        charter = charter.amended(&Amendment::sign(change, &steward(), &charter), &Pairings).unwrap();
    }
    ada.visit().upload::<Value>("/v1/household/charter", charter.to_file()).await.unwrap();
    ada.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let holds = |generation| ada.0.keys().unwrap().seeds().any(|seed| seed == words.seed(generation));
    assert_eq!([0, 1].map(holds), [false, true]);
}

async fn desk_that_has_renamed(member: &str, name: &str) -> Desk {
    let desk = Desk::open().await;
    desk.post("rename", json!({ "member": member, "name": name })).await.unwrap();
    desk
}

#[tokio::test]
async fn the_door_knows_a_member_by_both_names_at_once() {
    let desk = desk_that_has_renamed("Ada", "Adah").await;
    desk.client.post::<Value>("/v1/unlock", &json!({ "member": "Adah" })).await.unwrap();
    let Door { members, .. } = desk.client.get("/v1/household").await.unwrap();
    assert!(members[0].member == "Adah" && members[0].is_called("Ada"), "{members:?}");
}

#[tokio::test]
async fn a_name_with_other_punctuation_is_suggested_and_not_taken() {
    let desk = desk_that_has_renamed("Bruno", "Bruno D’Arcy-Lee").await;
    let refusal = desk.post("limit", json!({ "member": "Bruno D'Arcy Lee", "limit": 1 })).await.unwrap_err();
    assert!(refusal.to_string().contains("write it as \"Bruno D’Arcy-Lee\""), "{refusal}");
}

#[tokio::test]
async fn an_import_knows_a_former_name() {
    let desk = desk_that_has_renamed("Bruno", "Bruno Weiss").await;
    assert!(desk.import("name,limit\nBruno,7\nBruno Weiss,8\n").await.is_err());
    assert_eq!(desk.import("name,limit\nBruno,7\n").await.unwrap()["updated"], 1);
}

#[tokio::test]
async fn of_two_names_that_look_alike_and_come_together_one_is_refused() {
    let desk = Desk::open().await;
    for count in 1..20 {
        let rename =
            |member, name: &str| desk.post("rename", json!({ "member": member, "name": name.repeat(count) }));
        let (one, other) = tokio::join!(rename("Ada", "Z"), rename("Bruno", "z"));
        assert_ne!(one.is_ok(), other.is_ok());
    }
}

#[tokio::test]
async fn the_sheet_of_members_has_those_for_whom_a_balance_waits_and_can_be_imported() {
    let desk = Desk::open().await;
    let sheet = desk.client.visit().download("/v1/steward/members.csv").await.unwrap();
    assert_eq!(String::from_utf8_lossy(&sheet).matches("yet to join").count(), 3);
    desk.import(sheet).await.unwrap();
    assert_eq!(get(&desk.client, "/v1/steward").await["amendments"], json!([]));
}
