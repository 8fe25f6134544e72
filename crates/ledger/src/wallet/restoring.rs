//! What is done to a backup's rows as it is put back. A handset cannot tell that its disk is old unless they say so.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::MemberId;

use super::Epoch;
use super::payer::{ACCOUNTS, Account, Rivals};
use super::payments::{Keyed, OVERTAKEN, PAYMENTS, Payments, Stage};
use super::takings::{ARCHIVES, Held, Labels, TAKINGS, Taking};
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
        ACCOUNTS.put(writes, &member, &Account { must_read_first: true, ..account });
        Rivals::of_replacement(member, disk, writes)?;
    }
    Ok(suspects)
}

/// For a backup that may be of another exchange, where its payees' numbers were other people's: the member must confirm each
/// pending request, under the name that it has here.
pub fn hold_requests(disk: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for (request, keyed) in PAYMENTS.load::<Vec<_>>(disk)? {
        if keyed.stage == Stage::InLine && !keyed.wants_release {
            PAYMENTS.put(&mut writes, &request, &Keyed { stage: Stage::Held, ..keyed });
        }
    }
    for (member, mut account) in ACCOUNTS.load::<Vec<_>>(disk)? {
        account.forget_signed();
        ACCOUNTS.put(&mut writes, &member, &account);
    }
    writes.apply_to(disk);
    Ok(())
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

/// Whether a backup's wallet cannot take the place of this disk's, since [`carry_takings`] would not keep all that matters.
/// It counts the members whose keys are not on the handset, too.
pub fn has_own_past(disk: &Disk) -> Result<bool, Damaged> {
    Ok(!payers(disk)?.is_empty() || !ARCHIVES.load::<Vec<_>>(disk)?.is_empty())
}

/// The payer of each request on the disk.
pub fn payers(disk: &Disk) -> Result<Vec<MemberId>, Damaged> {
    Ok(PAYMENTS.load::<Vec<_>>(disk)?.iter().map(|(_, keyed)| keyed.purchase.payer).collect())
}

/// By payee, payer and number.
pub fn takings(disk: &Disk) -> Result<BTreeMap<(MemberId, MemberId, Seq), Held>, Damaged> {
    TAKINGS.load(disk)
}

/// Whether the disk has caught up with the account since it was blank or restored.
pub fn has_caught_up(member: MemberId, disk: &Disk) -> Result<bool, Damaged> {
    Ok(ACCOUNTS.load::<BTreeMap<_, _>>(disk)?.get(&member).is_some_and(|account| !account.must_read_first))
}

/// See [`super::Payer::may_have_rival`].
pub fn may_have_rival(member: MemberId, disk: &Disk) -> Result<bool, Damaged> {
    Ok(Rivals::load(member, disk)?.may_exist)
}

pub fn requests(disk: &Disk) -> Result<BTreeMap<RequestId, Keyed>, Damaged> {
    PAYMENTS.load(disk)
}

/// Tells by payee, payer and number whether the disk has archived a taking, or a later one of that payer's.
pub fn archived(disk: &Disk) -> Result<impl Fn((MemberId, MemberId, Seq)) -> bool + use<>, Damaged> {
    let archives = ARCHIVES.load::<BTreeMap<_, _>>(disk)?;
    Ok(move |(payee, payer, seq)| archives.get(&(payee, payer)).is_some_and(|it| it.covers(seq)))
}

/// Gives a disk those of another's takings that get a `label`, unless it has archived them. Their payers have had receipts,
/// and will not show them again. One that it holds keeps its certificate.
pub fn carry_takings(
    disk: &Disk,
    other: &Disk,
    writes: &mut Writes,
    label: impl Fn((MemberId, MemberId, Seq)) -> Option<Labels>,
) -> Result<(), Damaged> {
    let (mut known, has_archived) = (takings(disk)?, archived(disk)?);
    for row in TAKINGS.rows(other) {
        let (key, held) = row?;
        let received_at = held.taking.received_at;
        if let Some(Labels { arrived, received_on, is_recovered, may_be_refunded }) = label(key)
            && let Some(Held { taking, stamp, .. }) =
                known.remove(&key).or((!has_archived(key)).then_some(held))
        {
            let taking = Taking { received_at, ..taking };
            Held { taking, stamp, arrived, received_on, is_recovered, may_be_refunded }.save(writes);
        }
    }
    Ok(())
}
