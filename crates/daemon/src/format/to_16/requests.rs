//! A request gains the number at which it was paid, and one that 0.1.0 left pending is bound to the number of its turn.
//!
//! That release took requests in turn, and could sign them with no id. So the line says at which number each one is to be
//! found, if a life that this disk has forgotten has paid it. One that is out of line has no turn, and lapses.

use std::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, MemberId};
use serde::{Deserialize, Serialize};

use super::orders::{Certificate, Deed, Order, PaidFor};

#[derive(Serialize, Deserialize)]
struct Keyed<B> {
    place: u64,
    /// The payer, payee, amount, note and purpose.
    purchase: (MemberId, MemberId, Amount, String, PaidFor),
    keyed_at: Time,
    mark: u32,
    binding: B,
    wants_release: bool,
    stage: Stage,
    keyed_on: Option<Time>,
}

#[derive(Serialize, Deserialize)]
enum OldBinding {
    LegacyTurn,
    LegacyId,
    Id,
    Slot(Epoch, u32),
    FirstTry,
}

#[derive(Serialize, Deserialize)]
enum Binding {
    Id,
    Slot(Epoch, u32),
    FirstTry,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Epoch {
    First,
    Claimed(u32, u16),
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    InLine,
    Certified,
    Done(u8),
    Lapsed,
    PayeeLeft,
    LapsedUnpaid,
    Lapsing,
    Held,
    Rejoining,
    Tracing(bool, u32, u32, Epoch, bool),
}

/// An account's row begins with its next number, the sum spent, two flags, its last certificate and the signed order.
type Account = (u32, i128, bool, bool, Option<Certificate>, Option<Order>);
/// The reason of a void that stands for no request.
const FENCE: u8 = 2;

const OLD_PAYMENTS: Table<RequestId, Keyed<OldBinding>> = Table::new(0x20);
const PAYMENTS: Table<RequestId, (Keyed<Binding>, Option<u32>)> = Table::new(0x20);
const ACCOUNTS: Table<MemberId, Account> = Table::new(0x21);
const OUT_OF_TURN: Table<MemberId, RequestId> = Table::new(0x2d);

pub fn bind_turns_to_numbers(rows: &mut Disk) -> Result<(), Damaged> {
    let (accounts, out_of_turn): (BTreeMap<_, _>, BTreeMap<_, _>) =
        (ACCOUNTS.load(rows)?, OUT_OF_TURN.load(rows)?);
    let first_free = |(next, .., signed): &Account| {
        let is_upkeep = |order: &Order| matches!(order.deed, Deed::Void(FENCE) | Deed::Heed(..));
        next.saturating_add(signed.as_ref().is_some_and(is_upkeep).into())
    };
    let mut turns = BTreeMap::from_iter(accounts.iter().map(|(member, it)| (*member, first_free(it))));
    // A lapse is recorded before anything else is signed.
    let mut payments: Vec<_> = OLD_PAYMENTS.load(rows)?;
    payments.sort_by_key(|(request, it)| {
        (it.stage != Stage::Lapsing, Some(request) != out_of_turn.get(&it.purchase.0), it.place)
    });
    let mut writes = Writes::default();
    for (request, old) in payments {
        let Keyed { place, purchase, keyed_at, mark, binding, wants_release, stage, keyed_on } = old;
        let turn = turns.entry(purchase.0).or_default();
        let (binding, stage) = match (binding, stage) {
            (OldBinding::Id, _) => (Binding::Id, stage),
            (OldBinding::Slot(epoch, seq), _) => (Binding::Slot(epoch, seq), stage),
            (OldBinding::FirstTry, _) => (Binding::FirstTry, stage),
            (_, Stage::InLine) => (Binding::Slot(Epoch::First, *turn), stage),
            (_, Stage::Held | Stage::Rejoining | Stage::Tracing(..)) => (Binding::Id, Stage::Lapsing),
            _ => (Binding::Id, stage),
        };
        *turn = turn.saturating_add(matches!(old.stage, Stage::InLine | Stage::Lapsing).into());
        let keyed = Keyed { place, purchase, keyed_at, mark, binding, wants_release, stage, keyed_on };
        PAYMENTS.put(&mut writes, &request, &(keyed, None));
    }
    writes.apply_to(rows);
    Ok(())
}
