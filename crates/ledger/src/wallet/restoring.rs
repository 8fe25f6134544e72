//! What is done to a backup's rows as it is put back. A handset cannot tell that its disk is old unless they say so.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::{MemberId, Tenure};

use super::payer::{ACCOUNTS, Account, TITLES, choose, load_title};
use super::payments::{Keyed, OVERTAKEN, PAYMENTS, Payments};
use super::takings::{Held, TAKINGS};
use super::{Epoch, Passed};
use crate::rules::Seq;

/// The tables whose keys are requests. In all others the key begins with the member who owns the row.
pub const TABLES_BY_REQUEST: [u8; 2] = [PAYMENTS.prefix, OVERTAKEN.prefix];

/// Has every account take over, since other orders may have been signed after the backup was made.
/// Returns the members who may have refunded anyone.
pub fn mark_accounts(disk: &Disk, writes: &mut Writes) -> Result<Vec<MemberId>, Damaged> {
    let mut suspects = Vec::new();
    for (member, account) in ACCOUNTS.load::<Vec<_>>(disk)? {
        if may_hide_refunds(member, &account, disk)? {
            suspects.push(member);
            for held in takings(disk)?.into_values().filter(|held| held.taking.payee == member) {
                Held { may_be_refunded: true, ..held }.save(writes);
            }
        }
        choose(member, disk, writes)?;
    }
    Ok(suspects)
}

/// The titles for a disk that has been repaired or copied. Its member has not chosen it, so it takes over only as an old image does.
pub fn titles_of_old_disk(disk: &Disk) -> Result<Writes, Damaged> {
    let mut writes = Writes::default();
    for (member, _) in ACCOUNTS.load::<Vec<_>>(disk)? {
        TITLES.put(&mut writes, &member, &load_title(member, disk)?.after(Passed::Forgotten));
    }
    Ok(writes)
}

/// An earlier version's guest passed the member's own payments without noting them, so its disk does not say whom they
/// may have refunded. A guest's disk ends with a guest's order that it knows, or with another that it does not.
fn may_hide_refunds(member: MemberId, account: &Account, disk: &Disk) -> Result<bool, Damaged> {
    let may_be_guests = account.epoch == Epoch::First
        && account.last_order(member).is_some_and(|it| it.is_from_guest()) != account.last_was_foreign;
    let payments = Payments::load(member, disk)?;
    let paid = payments.oldest_first().into_iter().filter(|(_, it)| it.is_paid());
    Ok(may_be_guests && account.spent > paid.map(|(_, it)| i128::from(it.purchase.amount)).sum())
}

/// By payee, payer and number.
pub fn takings(disk: &Disk) -> Result<BTreeMap<(MemberId, MemberId, Seq), Held>, Damaged> {
    TAKINGS.load(disk)
}

/// Whether the disk has taken the account over since it was blank or restored.
pub fn has_caught_up(member: MemberId, disk: &Disk) -> Result<bool, Damaged> {
    Ok(ACCOUNTS.load::<BTreeMap<_, _>>(disk)?.contains_key(&member) && !load_title(member, disk)?.is_behind())
}

/// See [`super::Payer::may_have_rival`].
pub fn may_have_rival(member: MemberId, disk: &Disk) -> Result<bool, Damaged> {
    Ok(load_title(member, disk)?.may_have_rival())
}

/// The last that the disk held.
pub fn tenure(member: MemberId, disk: &Disk) -> Result<Tenure, Damaged> {
    Ok(load_title(member, disk)?.last_tenure())
}

pub fn requests(disk: &Disk) -> Result<BTreeMap<RequestId, Keyed>, Damaged> {
    PAYMENTS.load(disk)
}
