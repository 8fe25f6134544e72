//! Restoring a backup adds to a handset's database, and never takes from it.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::{Charter, MemberId};
use harrow_node::{Atlas, Handset, Owner, latest_charter, rows};

use crate::api::Problem;
use crate::backup::{BackupError, Opened};
use crate::desk_files::DeskFiles;
use crate::{Folder, Store, StoreError, run};

const ONLY_TEXTS: &str = "The backup's payments, receipts and sales were left out, and so were your housemates' texts and a steward's audits. \
    Restore it again once everyone who shared the handset has entered their recovery words.";
const HAS_OWN_PAYMENTS: &str = "This handset has payments or sales of its own, so the backup's list of payments that you made was left out. It has added the backup's takings, sales and days.";
const HAS_OWN_TEXTS: &str = "This handset and the backup both have texts waiting for one member, so the backup's were left out: add it again once this handset's are delivered.";
const UNVOUCHED_DESK: &str = "A steward's key in the backup was left out, since no member who has held this handset's desk sealed it. \
    If they have been appointed since, give the handset today's charter, and restore the backup again.";

pub struct Restored {
    pub rows: Disk,
    desk: BTreeMap<MemberId, DeskFiles>,
    /// What the backup could not bring back, in sentences.
    pub left_out: Option<String>,
}

/// These rows with those of the backup, for a handset that holds these seeds. A backup speaks only for its
/// makers, and for whoever `is_present` by their PIN or their words.
pub fn restore(
    mut rows: Disk,
    backup: Opened,
    charter: &Arc<Charter>,
    seeds: &BTreeMap<MemberId, [u8; 32]>,
    is_present: impl Fn(MemberId) -> bool,
) -> Result<Restored, BackupError> {
    let try_out = |rows: &Disk| trial(rows, charter, seeds).ok().filter(knows_everyone);
    if !backup.names_exchange {
        let is_anothers = |&own| rows::are_foreign(&backup.rows, own, charter, &Pairings).unwrap_or(true);
        if charter.is_newly_founded() || seeds.keys().next().is_some_and(is_anothers) {
            return Err(BackupError::Foreign);
        }
        // Another exchange's rows may name a ward or a seat that this one lacks, which no machine expects.
        let is_foreign = || try_out(&backup.rows).map(|trial| trial.has_only_foreign_certificates());
        if catch_unwind(AssertUnwindSafe(is_foreign)).unwrap_or(Some(true)).ok_or(BackupError::Unplaced)? {
            return Err(BackupError::Foreign);
        }
    }
    let has_sales = rows.keys().any(|key| key.starts_with(&[harrow_node::pairing::TABLE]));
    let has_own_past = has_sales || rows::has_own_past(&rows).unwrap_or(true);

    let Opened { rows: mut backed_up, mut makers, is_whole, names_exchange } = backup;
    // Only a certificate shows that such a backup is of this exchange.
    if !names_exchange && try_out(&backed_up).is_none_or(|trial| !trial.has_certificates()) {
        rows::hold_requests(&mut backed_up).map_err(|_| BackupError::NotOurs)?;
    }
    let latest = latest_charter(charter, &Pairings, [&backed_up]);
    let latest = latest.as_ref().unwrap_or(charter);
    let &any = seeds.keys().next().ok_or(BackupError::NotOurs)?;
    let handset = latest.member(any).handset;
    let (holder, household) = (latest.desk_holder(handset), latest.handset(handset).members);
    // A housemate could plant a key of their own in a backup, so it is not enough that the steward restores it.
    let desks = DeskFiles::take(&mut backed_up).map_err(|_| BackupError::NotOurs)?;
    let is_vouched = |own| makers.contains(&own) && household.contains(&own) && latest.has_held_desk(own);
    let (desk, unvouched): (BTreeMap<_, _>, _) = desks.into_iter().partition(|&(own, _)| is_vouched(own));
    makers.extend(household.iter().filter(|&&own| is_present(own)));
    let absent = rows::keep_vouched(&mut backed_up, &makers, holder, latest, &Pairings);
    let absent = absent.map_err(|_| BackupError::NotOurs)?;

    let has_all_texts = rows::add_backup(&mut rows, backed_up, is_whole && !has_own_past);
    let has_all_texts = has_all_texts.map_err(|_| BackupError::NotOurs)?;
    try_out(&rows).ok_or(BackupError::Unplaced)?;
    let reasons = [
        (!is_whole, ONLY_TEXTS),
        (is_whole && has_own_past, HAS_OWN_PAYMENTS),
        (!has_all_texts, HAS_OWN_TEXTS),
        (!unvouched.is_empty(), UNVOUCHED_DESK),
    ];
    let reasons = reasons.into_iter().filter(|&(is_so, _)| is_so).map(|(_, words)| words.to_owned());
    let absent = household.iter().filter(|own| absent.contains(own));
    let reasons = Vec::from_iter(reasons.chain(absent.map(|&own| did_not_seal(own, latest))));
    Ok(Restored { rows, desk, left_out: Some(reasons.join(" ")).filter(|words| !words.is_empty()) })
}

fn did_not_seal(member: MemberId, charter: &Charter) -> String {
    let name = charter.member(member).name;
    if charter.has_left(member) {
        format!("{name} had left and did not seal the backup, so their own texts and payments were left out.")
    } else {
        format!(
            "The backup has texts, payments or audits of {name}, who did not seal it. Those were left out, and so were any payments and sales with them: have {name} restore it."
        )
    }
}

/// A machine whose outputs are never carried out.
pub fn trial(
    rows: &Disk,
    charter: &Arc<Charter>,
    seeds: &BTreeMap<MemberId, [u8; 32]>,
) -> Result<Handset, Damaged> {
    let members = seeds.iter().map(|(&member, seed)| (member, Secret::from_seed(seed))).collect();
    let boot = run::boot(&Arc::new(Atlas::new(charter.clone())), rows, Start::Restart, Time::ZERO);
    Handset::new(boot, Owner::Household { members, forwards: false })
}

/// A machine starts though an absent housemate's texts name a vacancy, but would not once that housemate is back.
fn knows_everyone(handset: &Handset) -> bool {
    handset.counterparts().into_iter().all(|member| handset.charter().is_member(member))
}

impl Restored {
    /// Takes the place of any notice of damage, since the backup was its cure.
    pub fn save(&self, store: &Store, folder: &Folder) -> Result<(), Problem> {
        self.desk.iter().try_for_each(|(&owner, files)| files.add_to(folder, owner))?;
        self.left_out
            .as_deref()
            .map(|words| folder.note_loss(words))
            .transpose()
            .map_err(StoreError::from)?;
        // A blank handset's feed has leapt already.
        if folder.is_blank()? { store.change_to(&self.rows) } else { store.change_lists_to(&self.rows) }?;
        Ok(if self.left_out.is_none() { folder.forget_loss() } else { Ok(()) }.map_err(StoreError::from)?)
    }
}
