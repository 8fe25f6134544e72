//! Corrections that lower an opening balance, which the desk signs only once the wards have answered.

use harrow_charter::keys::Words;
use harrow_charter::stewardship::Slip;
use harrow_charter::{Charter, OpeningBalance};
use harrow_daemon::{Client, ClientError, Folder, write_charter};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use crate::demo::Demo;
use crate::eventually;

const PAT: &str = "Pat O'Neill";
const HUNG: &str = "Lê Hùng";
const LISTED: [(&str, i64); 2] = [(PAT, -8000), (HUNG, 8000)];

struct Desk {
    client: Client,
    runtime: Runtime,
    home: String,
    demo: Demo,
}

impl Desk {
    /// The demo has no opening balances, so its nodes start again under a charter that has these.
    fn open() -> Self {
        let demo = Demo::start("100");
        let folder = Folder::at(demo.nodes.join("handset-3"));
        let mut charter = folder.charter().unwrap();
        let site = charter.handset(charter.steward().unwrap().handset).home;
        let free = Vec::from_iter(charter.vacancies().filter(|it| it.1 == site));
        for ((member, _), (name, hundredths)) in free.into_iter().zip(LISTED) {
            charter.openings.insert(member, OpeningBalance { hundredths, kept_for: Some(name.into()) });
            charter.members.at_mut(member.index()).credit_limit = 10_000.try_into().unwrap();
        }
        write_charter(&demo.nodes.join("../charter.bin"), &charter).unwrap();
        for name in charter.relays_in_service().map(|it| charter.relay_name(it)).chain(["handset-3"]) {
            ["kill", "start"].into_iter().for_each(|what| demo.mischief(what, name));
        }
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        Self { client: Client(folder), runtime, home: charter.survey.site(site).name.clone(), demo }
    }

    fn post(&self, what: &str, form: &Value) -> Result<Value, ClientError> {
        self.runtime.block_on(self.client.post(&format!("/v1/steward/{what}"), form))
    }

    /// The desk refuses while it waits for the relays.
    fn enact(&self, what: &str, form: Value) -> Value {
        let (mut entry, mut last) = (None, String::new());
        eventually(&format!("the desk signs {what} {form}"), || {
            match self.post(what, &form) {
                Ok(signed) => entry = Some(signed),
                Err(refusal) if refusal.to_string() == last => {}
                Err(refusal) => {
                    last = refusal.to_string();
                    println!("{last}");
                }
            }
            entry.is_some()
        });
        entry.unwrap()
    }

    fn admit_frozen(&self, name: &str) {
        let application = Words(harrow_daemon::entropy()).apply().to_slip();
        self.enact(
            "admit",
            json!({ "name": name, "home": self.home, "limit": 10_000, "application": application }),
        );
        self.enact("freeze", json!({ "member": name, "frozen": true }));
    }

    /// The opening balances of these members. All that there are must sum to zero.
    fn openings<const N: usize>(&self, names: [&str; N]) -> [i128; N] {
        let file = self.runtime.block_on(self.client.visit().download("/v1/charter")).unwrap();
        let charter = Charter::from_file(&file).unwrap();
        assert_eq!(charter.opening_balances().values().sum::<i128>(), 0);
        names.map(|name| charter.opening_balance(charter.named(name).unwrap()))
    }
}

#[test]
fn a_member_who_was_admitted_under_a_nickname_is_given_their_debt_and_then_their_name() {
    let mut desk = Desk::open();
    desk.admit_frozen("Paddy");
    let (rename, give) =
        (json!({ "member": "Paddy", "name": PAT }), json!({ "listed": PAT, "member": "Paddy" }));
    assert!(desk.post("rename", &rename).unwrap_err().to_string().contains("harrow steward opening"));
    assert_eq!(desk.enact("opening", give.clone())["opening"], -8000);
    assert!(desk.post("opening", &give).unwrap_err().to_string().contains("nothing to do"));
    let awaited: Value = desk.runtime.block_on(desk.client.get("/v1/steward/expected")).unwrap();
    assert!(!awaited.to_string().contains(PAT));
    desk.enact("rename", rename);
    assert_eq!(desk.openings([PAT]), [-8000]);
    desk.demo.end();
}

#[test]
fn two_members_who_have_each_others_balances_get_their_own_from_the_desk() {
    let mut desk = Desk::open();
    [PAT, HUNG].into_iter().for_each(|name| desk.admit_frozen(name));
    for (listed, member) in [(HUNG, None), (PAT, Some(HUNG)), (HUNG, Some(PAT))] {
        desk.enact("opening", json!({ "listed": listed, "member": member }));
    }
    assert_eq!(desk.openings([PAT, HUNG]), [8000, -8000]);
    desk.demo.end();
}
