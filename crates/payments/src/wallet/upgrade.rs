//! A step of the disk's format, for what a till concluded from statements whose stamp may have been too early.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};

use super::{Taking, Tick};
use crate::papers::Stamp;
use crate::rules::Seq;

/// `unseen`, `open` and `until`.
type Horizon = (i128, i128, Stamp);
/// It ends with `may_be_refunded`.
type Held = (Taking, Stamp, Tick, Time, bool, bool);
type Suspicion = (bool, Vec<MemberId>, Vec<(WardId, Horizon)>);

const SUSPICIONS: Table<MemberId, Suspicion> = Table::new(0x27);
const TAKINGS: Table<(MemberId, MemberId, Seq), Held> = Table::new(0x23);

/// After a closing of an earlier midnight, statements used to count takings that were stamped after them. No later
/// statement can show whether one did. So the till asks again, and refunds nothing that only such a stamp proved new.
pub fn drop_old_horizons(rows: &mut Disk) -> Result<(), Damaged> {
    let (mut writes, mut suspicions) = (Writes::default(), SUSPICIONS.load::<BTreeMap<_, _>>(rows)?);
    for (key @ (member, payer, _), mut held) in TAKINGS.load::<Vec<_>>(rows)? {
        let Some((is_of_anyone, payees, horizons)) = suspicions.get(&member) else { continue };
        let may_be_counted = horizons.iter().any(|(_, (unseen, ..))| i128::from(held.0.amount) <= *unseen);
        if may_be_counted && (*is_of_anyone || payees.contains(&payer)) {
            held.5 = true;
            TAKINGS.put(&mut writes, &key, &held);
        }
    }
    for (member, suspicion) in &mut suspicions {
        suspicion.2.retain(|(_, (unseen, ..))| *unseen <= 0);
        SUSPICIONS.put(&mut writes, member, suspicion);
    }
    writes.apply_to(rows);
    Ok(())
}
