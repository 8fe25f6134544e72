//! Who is given the opening balances of the founding's list.

mod handovers;
mod names;

use harrow_base::disk::Writes;
use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Slip, Steward};
use harrow_charter::{Amount, Charter, HandsetId, Listed, MemberId, OpeningBalance};
use harrow_daemon::expected::{Awaited, listed_members};
use harrow_daemon::{Client, ClientError, Store, run_handset, write_charter};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{folder, get, hurried, proceed, start, steward, unpack};

const PAT: &str = "Pat O'Neill";
const LISTED: [(&str, i64); 4] = [(PAT, -8000), ("Lê Hùng", 3000), ("Mary-Ann Day", 5000), ("Lê Hưng", 0)];

pub struct Desk {
    pub client: Client,
    pub home: String,
    valley: TempDir,
}

impl Desk {
    /// As release 0.4.0 founded it: the charter has the balances, and the list is a file on the steward's handset.
    pub async fn open() -> Self {
        Self::open_with(|_, _| ()).await
    }

    async fn open_with(add_rows: fn(&Charter, &mut Writes)) -> Self {
        let valley = unpack("1");
        let folder = folder(&valley, "payer");
        let mut charter = folder.charter().unwrap();
        charter.appoint(Steward { key: steward().enrol().key, handset: HandsetId(0) }, 8);
        let site = charter.handset(HandsetId(0)).home;
        let (home, free) = (
            charter.survey.site(site).name.clone(),
            Vec::from_iter(charter.vacancies().filter(|it| it.1 == site)),
        );
        for ((member, _), (name, hundredths)) in free.into_iter().zip(LISTED).filter(|it| it.1.1 != 0) {
            charter.openings.insert(member, OpeningBalance { hundredths, kept_for: Some(name.into()) });
            charter.members.at_mut(member.index()).credit_limit = 10_000.try_into().unwrap();
        }
        write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
        let list = LISTED.map(|(name, _)| json!({ "name": name, "home": home, "limit": 10_000 }));
        std::fs::write(folder.path().join("expected.json"), json!(list).to_string()).unwrap();
        folder.set_steward_key(&[100; 32]).unwrap();
        let mut rows = Writes::default();
        add_rows(&charter, &mut rows);
        Store::open(&folder.database()).unwrap().keep(&rows).unwrap();
        let client = start(hurried(folder), run_handset).await;
        proceed(&client.visit()).await.unwrap();
        Self { client, home, valley }
    }

    pub async fn post(&self, what: &str, form: Value) -> Result<Value, ClientError> {
        self.client.post(&format!("/v1/steward/{what}"), &form).await
    }

    pub async fn admit(&self, name: &str) -> Result<Value, ClientError> {
        self.post("admit", json!({ "name": name, "home": self.home, "limit": 10_000, "application": slip() }))
            .await
    }

    pub async fn import(&self, sheet: impl Into<Vec<u8>>) -> Result<Value, ClientError> {
        self.client.visit().upload("/v1/steward/import?accept=true", sheet.into()).await
    }

    async fn charter(&self) -> Charter {
        Charter::from_file(&self.client.visit().download("/v1/charter").await.unwrap()).unwrap()
    }

    /// The opening balances of these members. All that there are must sum to zero.
    async fn openings<const N: usize>(&self, names: [&str; N]) -> [i128; N] {
        let charter = self.charter().await;
        assert_eq!(charter.opening_balances().values().sum::<i128>(), 0);
        names.map(|name| charter.opening_balance(charter.named(name).unwrap()))
    }
}

pub fn slip() -> String {
    Words(harrow_daemon::entropy()).apply().to_slip()
}

#[tokio::test]
async fn two_listed_names_that_differ_in_an_accent_each_get_their_own_balance() {
    let desk = Desk::open().await;
    let (poor, rich) = (desk.admit("Lê Hưng").await.unwrap(), desk.admit("Lê Hùng").await.unwrap());
    assert_eq!(desk.openings(["Lê Hưng", "Lê Hùng"]).await, [0, 3000]);
    assert_eq!([&poor["opening"], &rich["opening"]], [&Value::Null, &json!(3000)]);
}

#[tokio::test]
async fn a_name_that_is_nearly_one_for_which_a_balance_waits_is_refused_at_every_door() {
    let desk = Desk::open().await;
    for (typed, listed) in [("Pat O’Neill", PAT), ("Mary Ann Day", "Mary-Ann Day"), ("Le Hung", "Lê Hùng")]
    {
        let lodger = json!({ "name": typed, "household": "Ada", "limit": 10_000, "application": slip() });
        let sheet = format!("name,village,limit,application\n{typed},{},100,{}\n", desk.home, slip());
        for answer in [
            desk.admit(typed).await,
            desk.post("join", lodger).await,
            desk.import(sheet).await,
            desk.post("rename", json!({ "member": "Bruno", "name": typed })).await,
        ] {
            let refusal = answer.expect_err(typed).to_string();
            assert!(refusal.contains(listed), "{refusal}");
        }
    }
    desk.admit("pat  o'neill").await.unwrap();
    assert_eq!(desk.openings(["pat  o'neill"]).await, [-8000]);
}

#[tokio::test]
async fn a_member_who_was_admitted_under_a_nickname_is_given_their_balance_and_then_their_name() {
    let desk = Desk::open().await;
    desk.admit("Paddy").await.unwrap();
    let listed = "Mary-Ann Day";
    let rename = || desk.post("rename", json!({ "member": "Paddy", "name": listed }));
    let give = |member| desk.post("opening", json!({ "listed": listed, "member": member }));
    assert!(rename().await.unwrap_err().to_string().contains("harrow steward opening"));
    assert!(give("Bruno").await.unwrap_err().to_string().contains("founding member"));
    assert_eq!(give("Paddy").await.unwrap()["opening"], 5000);
    assert!(give("Paddy").await.unwrap_err().to_string().contains("nothing to do"));
    assert!(!get(&desk.client, "/v1/steward/expected").await.to_string().contains(listed));
    rename().await.unwrap();
    assert_eq!(desk.openings([listed]).await, [5000]);
}

#[tokio::test]
async fn no_balance_is_lowered_until_its_member_is_frozen_and_the_wards_have_answered() {
    let (desk, [one, other]) = (Desk::open().await, [PAT, "Lê Hùng"]);
    for name in [one, other, "Paddy"] {
        desk.admit(name).await.unwrap();
    }
    let refusal = async |listed, member: Option<&str>| {
        desk.post("opening", json!({ "listed": listed, "member": member })).await.unwrap_err().to_string()
    };
    assert!(refusal(one, Some(other)).await.contains("take that back first"));
    for (listed, member, loser) in [(other, None, other), (one, Some("Paddy"), "Paddy")] {
        assert!(refusal(listed, member).await.contains(&format!("{loser}, who may be spending it: freeze")));
        desk.post("freeze", json!({ "member": loser, "frozen": true })).await.unwrap();
        assert!(refusal(listed, member).await.contains("the wards have yet to agree"));
    }
    assert_eq!(desk.openings([one, other, "Paddy"]).await, [-8000, 3000, 0]);
    assert!(!get(&desk.client, "/v1/steward/members").await.to_string().contains("wards_left"));
}

/// As a desk would sign them that its wards had answered.
fn reassigned(charter: Charter, moves: &[(MemberId, MemberId)]) -> Charter {
    moves.iter().fold(charter, |charter, &(from, to)| {
        let amendment = Amendment::sign(Change::Reassign { from, to }, &steward(), &charter);
        charter.amended(&amendment, &Pairings).unwrap()
    })
}

#[tokio::test]
async fn two_members_who_have_each_others_balances_get_their_own() {
    let (desk, names) = (Desk::open().await, [PAT, "Lê Hùng"]);
    for name in names {
        desk.admit(name).await.unwrap();
    }
    let charter = desk.charter().await;
    let ([one, other], free) =
        (names.map(|it| charter.named(it).unwrap()), charter.vacancies().next().unwrap().0);
    let charter = reassigned(charter, &[(other, free), (one, other), (free, one)]);
    assert_eq!([one, other, free].map(|it| charter.opening_balance(it)), [3000, -8000, 0]);
    assert_eq!([one, other].map(|it| charter.first_holder(it)), [other, one]);
}

#[tokio::test]
async fn a_balance_that_waits_again_has_its_listed_limit() {
    let desk = Desk::open().await;
    desk.admit("Lê Hùng").await.unwrap();
    let charter = desk.charter().await;
    let taken_back = (charter.named("Lê Hùng").unwrap(), charter.vacancies().next().unwrap().0);
    let awaited = Awaited::read(&desk.client.0, &reassigned(charter, &[taken_back])).unwrap();
    assert_eq!(awaited.find("Lê Hùng").unwrap().map(|it| (it.balance, it.limit)), Some((3000, 10_000)));
}

#[tokio::test]
async fn whoever_was_on_the_list_is_known_by_their_name_and_not_by_their_vacancy() {
    let desk = Desk::open().await;
    for name in ["Neo", "Lê Hưng", PAT] {
        desk.admit(name).await.unwrap();
    }
    let mut charter = desk.charter().await;
    let [neo, listed @ ..] = ["Neo", "Lê Hưng", PAT].map(|name| charter.named(name).unwrap());
    charter.listed.insert(neo, Listed { name: "Lê Hưng".into(), limit: Amount::ZERO });
    let found = listed_members(&desk.client.0, &charter).unwrap();
    assert_eq!([neo, listed[0], listed[1]].map(|it| found.contains(&it)), [false, true, true]);
}
