//! A sale that no order names saves its verdict, in place of the rule under which it was opened.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, MemberId, RelayId};
use serde::{Deserialize, Serialize};

type Tick = u64;
type Stamp = u32;
/// By payee, payer and number.
type Key = (MemberId, MemberId, u32);

#[derive(Serialize, Deserialize)]
struct Sale<T> {
    id: RequestId,
    number: u16,
    seller: MemberId,
    /// Its price, customer and note.
    terms: (Amount, Option<MemberId>, String),
    tick: Tick,
    rule: T,
    /// When it was opened and cancelled, its date and its server.
    rest: (Time, Option<Time>, Option<Time>, Option<String>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Memory {
    Whole,
    InDoubt,
    Unchecked(Time),
    Lacking { started_on: Time, until: Stamp },
    ByStamps { started_on: Time, until: Option<Stamp> },
    Alone,
    FirstTry,
}

#[derive(Serialize, Deserialize)]
enum Origin {
    New,
    MayBeRepeat,
    Alone,
    Untagged { proven_until: Tick, may_be_paid: bool },
}

#[derive(Serialize, Deserialize)]
struct Held {
    /// Its payer, number, payee, amount, signers, certificate and arrival.
    taking: (MemberId, u32, MemberId, Amount, Vec<RelayId>, Vec<u8>, Time),
    stamp: Stamp,
    arrived: Tick,
    received_on: Time,
    is_recovered: bool,
    may_be_refunded: bool,
}

#[derive(Serialize, Deserialize)]
struct LinkedOrder {
    /// A payment's payer and number, its deed's variant, payee and amount, its options, and whether all before it are receipted.
    order: (MemberId, u32, (u8, MemberId, Amount), Options, bool),
    paid_for: PaidFor,
    note: String,
    heard: Tick,
    certified: Option<Tick>,
}

#[derive(Serialize, Deserialize)]
enum Options {
    None,
    LegacyMark((u32, bool)),
    Extended(Option<(u32, bool)>, u16, PaidFor),
    DerivedMark((u32, bool), u16, PaidFor),
}

#[derive(Serialize, Deserialize)]
enum PaidFor {
    Anything,
    Sale(u16),
    Refund(u32),
}

const TAKINGS: Table<Key, Held> = Table::new(0x23);
const LINKS: Table<Key, LinkedOrder> = Table::new(0x26);
const TICKS: Table<MemberId, Tick> = Table::new(0x28);
const OLD_SALES: Table<RequestId, Sale<Memory>> = Table::new(0x60);
const SALES: Table<RequestId, Sale<Origin>> = Table::new(0x60);

const STAMP_UNIT_S: u64 = 8;
const STAMP_LEAD_MAX: Duration = Duration::from_secs(300);

impl Memory {
    /// Whether the taking may be an old one that the till had forgotten, which counted towards no sale with this rule.
    fn doubts(self, held: &Held) -> bool {
        let (started_on, until) = match self {
            Self::Unchecked(started_on) => (started_on, None),
            Self::Lacking { started_on, until } => (started_on, Some(until)),
            Self::ByStamps { started_on, until } => (started_on, until),
            Self::Whole | Self::InDoubt | Self::Alone | Self::FirstTry => return false,
        };
        let date = Time::from_secs(u64::from(held.stamp) * STAMP_UNIT_S);
        let date = if date <= held.received_on + STAMP_LEAD_MAX { date } else { Time::ZERO };
        held.is_recovered && date < started_on || Some(held.stamp) <= until
    }
}

pub fn save(disk: &mut Disk) -> Result<(), Damaged> {
    let (mut writes, sales) = (Writes::default(), OLD_SALES.load::<Vec<_>>(disk)?);
    if sales.is_empty() {
        return Ok(());
    }
    let (takings, ticks) = (TAKINGS.load::<BTreeMap<_, _>>(disk)?, TICKS.load::<BTreeMap<_, _>>(disk)?);
    let numbers = BTreeMap::from_iter(sales.iter().map(|(_, it)| ((it.seller, it.number, it.tick), it)));
    let mut in_doubt = BTreeSet::new();
    for (key @ (seller, ..), linked) in LINKS.load::<Vec<_>>(disk)? {
        if let (PaidFor::Sale(number), Some(certified)) = (&linked.paid_for, linked.certified)
            && let Some((_, sale)) =
                numbers.range((seller, *number, 0)..=(seller, *number, certified)).next_back()
            && sale.tick <= linked.heard
            && takings.get(&key).is_some_and(|held| sale.rule.doubts(held))
        {
            in_doubt.insert(sale.id);
            LINKS.put(&mut writes, &key, &LinkedOrder { paid_for: PaidFor::Anything, ..linked });
        }
    }
    for (key, Sale { id, number, seller, terms, tick, rule, rest }) in sales {
        let (now, may_be_paid) = (ticks.get(&seller).copied().unwrap_or_default(), in_doubt.contains(&id));
        let rule = match rule {
            Memory::FirstTry => Origin::New,
            Memory::InDoubt => Origin::MayBeRepeat,
            Memory::Alone => Origin::Alone,
            Memory::ByStamps { .. } => Origin::Untagged { proven_until: 0, may_be_paid },
            Memory::Whole | Memory::Unchecked(_) | Memory::Lacking { .. } => {
                Origin::Untagged { proven_until: now, may_be_paid }
            }
        };
        SALES.put(&mut writes, &key, &Sale { id, number, seller, terms, tick, rule, rest });
    }
    writes.apply_to(disk);
    Ok(())
}
