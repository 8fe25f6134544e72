//! Those whom the steward listed at the founding, and who have yet to join.
//!
//! The charter has them, so every later steward does. One from before format 4 has only those with a balance, and the
//! whole list is then a file on the founder's handset.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use harrow_charter::stewardship::Change;
use harrow_charter::{Amount, Charter, MemberId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::names::{likenesses, spelling};
use crate::{Folder, money, write_durably};

const FILE: &str = "expected.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Expected {
    pub name: String,
    pub home: String,
    pub limit: u64,
    /// The opening balance that waits for them. It is always taken from the charter.
    #[serde(skip_deserializing)]
    pub balance: i128,
    /// The one in which it waits.
    #[serde(skip)]
    pub vacancy: Option<MemberId>,
}

pub fn read(folder: &Folder) -> Result<Vec<Expected>> {
    folder.json(FILE, "remove it, and type each newcomer's village and limit yourself")
}

pub fn write(folder: &Folder, list: &[Expected]) -> Result<()> {
    write_durably(&folder.path().join(FILE), &serde_json::to_vec_pretty(list)?)
}

/// The members who were on that list: by any name that they have had, or by its balance. Anyone may fill a listed person's vacancy.
pub fn listed_members(folder: &Folder, charter: &Charter) -> Result<BTreeSet<MemberId>> {
    let names =
        read(folder)?.into_iter().map(|it| it.name).chain(charter.listed.iter().map(|(_, it)| it.name));
    let names = BTreeSet::from_iter(names.map(|name| spelling(&name)));
    let named = charter.names().filter(|(_, name)| names.contains(&spelling(name))).map(|(member, _)| member);
    Ok(named.chain(charter.listed_balances().map(|(member, _)| member)).collect())
}

/// The one place that says whether a newcomer is someone who was listed.
pub struct Awaited {
    /// By the [`spelling`] of the name. The founding lists no two who have the same.
    people: BTreeMap<String, Expected>,
    /// The spellings of those for whom a balance waits, by their [`likenesses`].
    alike: BTreeMap<String, String>,
}

impl Awaited {
    pub fn read(folder: &Folder, charter: &Charter) -> Result<Self> {
        let person = |vacancy, name, limit: Amount| Expected {
            name,
            home: charter.survey.site(charter.handset(charter.member(vacancy).handset).home).name.clone(),
            limit: limit.hundredths(),
            balance: 0,
            vacancy: None,
        };
        let listed = charter.listed.iter().map(|(vacancy, it)| person(vacancy, it.name, it.limit));
        let mut people =
            BTreeMap::from_iter(read(folder)?.into_iter().chain(listed).map(|it| (spelling(&it.name), it)));
        let mut alike = BTreeMap::new();
        for (vacancy, name) in charter.kept_vacancies() {
            let spelt = spelling(&name);
            alike.extend(likenesses(&name).map(|likeness| (likeness, spelt.clone())));
            let kept = person(vacancy, name, charter.member(vacancy).credit_limit);
            let limit = people.get(&spelt).unwrap_or(&kept).limit;
            let balance = charter.opening_balance(vacancy);
            people.insert(spelt, Expected { limit, balance, vacancy: Some(vacancy), ..kept });
        }
        let joined = BTreeSet::from_iter(joined(charter).map(|name| spelling(&name)));
        people.retain(|spelt, it| it.vacancy.is_some() || !joined.contains(spelt));
        Ok(Self { people, alike })
    }

    pub fn iter(&self) -> impl Iterator<Item = &Expected> {
        self.people.values()
    }

    /// Whoever is listed under this name. One that is only like that of someone for whom a balance waits is refused: to take
    /// it for theirs could give their money to another, and not to could leave it stranded.
    pub fn find(&self, name: &str) -> Result<Option<&Expected>> {
        let listed = self.people.get(&spelling(name));
        let near = likenesses(name).iter().find_map(|likeness| self.people.get(self.alike.get(likeness)?));
        if let (None, Some(Expected { name, balance, .. })) = (listed, near) {
            bail!(
                "an opening balance of {} waits for “{name}”: if this is them, write the name just so. If it is someone else, add something to tell them apart",
                money::show(*balance)
            );
        }
        Ok(listed)
    }
}

/// Every name that a member has had, and the listed names whose balances the steward has given to a member.
fn joined(charter: &Charter) -> impl Iterator<Item = String> {
    let given = charter.amendments().iter().filter_map(|it| match it.change {
        Change::Reassign { to, .. } if charter.is_member(to) => charter.openings.get(to)?.kept_for,
        _ => None,
    });
    charter.names().map(|(_, name)| name.to_owned()).chain(given)
}
