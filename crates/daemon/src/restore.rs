//! Restoring a backup. It becomes live for each member who has keyed nothing in, and whatever is not live stays readable.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use harrow_base::disk::fates::Loss;
use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use harrow_charter::{Charter, MemberId};
use harrow_node::rows::Placed;
use harrow_node::{Atlas, Handset, Owner, latest_charter, rows};
use harrow_steward::desk::QUEUE;

use crate::api::Problem;
use crate::backup::{BackupError, Opened};
use crate::desk_files::DeskFiles;
use crate::{Folder, Store, StoreError, losses, run};

const NOT_WHOLE: &str = "Part of the backup is sealed for others who shared the handset, and was left out. \
    Restore it again once they have all entered their recovery words.";
const NAMES_NO_EXCHANGE: &str =
    "The backup is from a release that did not record its exchange, so it can only be read.";
const UNVOUCHED_DESK: &str = "A steward's key in the backup was left out, since no member who has held this handset's desk sealed it. \
    If they have been appointed since, give the handset today's charter, and restore the backup again.";

pub struct Restored {
    pub rows: Disk,
    desk: BTreeMap<MemberId, DeskFiles>,
    /// What the backup could not bring back, in sentences.
    pub left_out: Option<String>,
    /// The ids of the shelves that it has filled.
    pub shelves: Vec<u64>,
}

/// These rows with those of the backup, for a handset that holds these seeds. A backup speaks only for whoever
/// `is_present` by their PIN or their words: a housemate may not want it, having deleted a text since.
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
    let Opened { rows: mut backed_up, makers, is_whole, names_exchange } = backup;
    let latest = latest_charter(charter, &Pairings, [&backed_up]);
    let latest = latest.as_ref().unwrap_or(charter);
    let &any = seeds.keys().next().ok_or(BackupError::NotOurs)?;
    let handset = latest.member(any).handset;
    let (holder, household) = (latest.desk_holder(handset), latest.handset(handset).members);
    // A housemate could plant a key of their own in a backup, so it is not enough that the steward restores it.
    let desks = DeskFiles::take(&mut backed_up).map_err(|_| BackupError::NotOurs)?;
    let is_vouched = |own| makers.contains(&own) && household.contains(&own) && latest.has_held_desk(own);
    let (desk, unvouched): (BTreeMap<_, _>, _) = desks.into_iter().partition(|&(own, _)| is_vouched(own));
    let speaks = makers.iter().chain(household).copied().filter(|&own| is_present(own)).collect();
    let every_part = backed_up.clone();
    let absent = rows::keep_vouched(&mut backed_up, &speaks, holder, latest, &Pairings);
    let absent = absent.map_err(|_| BackupError::NotOurs)?;

    let waited = QUEUE.load::<Vec<_>>(&backed_up).map_err(|_| BackupError::NotOurs)?;
    let placed = rows::add_backup(&mut rows, backed_up, names_exchange).map_err(|_| BackupError::NotOurs)?;
    let trial = try_out(&rows).ok_or(BackupError::Unplaced)?;
    let waits = Vec::from_iter(QUEUE.rows(&rows).flatten());
    let is_kept = |it: &(u32, Amendment)| waits.contains(it) || trial.charter().amendments().contains(&it.1);
    let reasons = [
        (!is_whole, NOT_WHOLE),
        (!names_exchange, NAMES_NO_EXCHANGE),
        (!unvouched.is_empty(), UNVOUCHED_DESK),
        (!waited.iter().all(is_kept), losses::sentence(Loss::WaitingChanges)),
    ];
    let reasons = reasons.into_iter().filter(|&(is_so, _)| is_so).map(|(_, words)| words.to_owned());
    let shelved = placed.iter().filter(|(_, placed)| matches!(placed, Placed::Shelved(Some(_))));
    // A housemate may have restored their part already.
    let adds_nothing = |own: MemberId| {
        let (mut part, mut with_part) = (every_part.clone(), rows.clone());
        rows::keep_vouched(&mut part, &[own].into(), holder, latest, &Pairings).is_ok()
            && rows::add_backup(&mut with_part, part, names_exchange).is_ok()
            && with_part == rows
    };
    let absent = household
        .iter()
        .filter(|&&own| absent.contains(&own) && !adds_nothing(own))
        .map(|&own| is_absent(own, latest));
    let shelved = shelved.map(|&(own, _)| is_shelved(own, latest));
    let reasons = Vec::from_iter(reasons.chain(shelved).chain(absent));
    let left_out = Some(reasons.join(" ")).filter(|words| !words.is_empty());
    let shelves = placed.iter().filter_map(|(_, placed)| placed.shelf()).map(|shelf| shelf.id).collect();
    Ok(Restored { rows, desk, left_out, shelves })
}

fn is_shelved(member: MemberId, charter: &Charter) -> String {
    format!(
        "The backup's payments, sales and days of {} are on the shelf, apart from this handset's own: see them under More, \
         or with `harrow shelf`. A payment that was waiting in it is made only if you ask for that there. \
         Its open bills are in the live lists, and so are its standing orders, which are paused until you keep them.",
        charter.member(member).name
    )
}

fn is_absent(member: MemberId, charter: &Charter) -> String {
    let name = charter.member(member).name;
    if charter.has_left(member) {
        format!("{name} has left, so their own texts and payments were left out of the restore.")
    } else {
        format!(
            "The backup has texts, payments or audits of {name}. Those were left out: have {name} restore it."
        )
    }
}

/// A machine whose outputs are never carried out.
pub fn trial(
    rows: &Disk,
    charter: &Arc<Charter>,
    seeds: &BTreeMap<MemberId, [u8; 32]>,
) -> Result<Handset, Damaged> {
    trial_at(rows, charter, seeds, Time::ZERO)
}

pub fn trial_at(
    rows: &Disk,
    charter: &Arc<Charter>,
    seeds: &BTreeMap<MemberId, [u8; 32]>,
    now: Time,
) -> Result<Handset, Damaged> {
    let members = seeds.iter().map(|(&member, seed)| (member, Secret::from_seed(seed))).collect();
    let boot = run::boot(&Arc::new(Atlas::new(charter.clone())), rows, Start::Restart, now);
    Handset::new(boot, Owner::Household { members, forwards: false })
}

/// A machine starts though an absent housemate's texts name a vacancy, but would not once that housemate is back.
pub fn knows_everyone(handset: &Handset) -> bool {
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
