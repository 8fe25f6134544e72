//! Every table of every node, and what a backup, a restore, a shelf, a repair and a migration do with its rows.
//!
//! Those five list no tables: they ask [`Fate::of`]. A [`Table`](super::Table) that is not stated here does not compile.
//!
//! ```compile_fail,E0080
//! const UNSTATED: harrow_base::disk::Table<u32, u32> = harrow_base::disk::Table::new(0xfe);
//! ```
//!
//! A handset is safe on any disk that it once had, since it cannot tell an old one from the latest. It is not safe on a
//! mixture. So the tables that rest on each other form a [`Unit`], which is taken whole from one disk or not at all.

use self::Loss::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fate {
    pub backup: Backup,
    pub restore: Restore,
    pub salvage: Salvage,
    pub migration: Migration,
    /// What the member is told if rows go missing. `None` if the radio brings them back, or nobody would miss them.
    pub loss: Option<Loss>,
}

/// Whose part of a backup holds a row. Only they can restore it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backup {
    /// That of the member with whose number its key begins. A request's and a sale's name theirs in the row.
    Owner,
    /// That of the member whose conversation it is, as the post tells.
    Correspondent,
    /// Every member's, since the steward has signed it.
    Everyone,
    /// The part that takes all their words. It is the desk's holder's to restore.
    Desk,
    Never,
}

/// What a disk takes from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restore {
    /// It goes with the member's wallet, which becomes live or is put on a shelf.
    Wallet(Shelving),
    /// Each row whose key the disk lacks.
    Rows,
    /// The whole unit, if the disk has none of it.
    Whole(Unit),
    /// Its crate merges the two: `harrow_post::rows::add_backup`, `harrow_steward::desk::add_records` or the desk's files.
    Merged,
    Never,
}

/// What the live wallet takes from one that is put on a shelf. The shelf keeps every row as well.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shelving {
    Stays,
    /// Each row. Where both wallets have its key, that of the one which was in use later.
    Copied,
    /// The rows that still count, labelled anew by the till.
    Carried,
}

/// What a repair keeps of a damaged disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Salvage {
    /// Nothing, if any table of the unit may lack rows.
    Whole(Unit),
    /// The unit rests on it, but it can do without the unit, whose crate mends what is left.
    Mended(Unit),
    /// Every row that can be read, since each stands alone.
    Rows,
    Never,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Migration {
    /// Its rows reach every later format, on a disk, a shelf or a backup.
    Carried,
    /// An earlier format's. A migration drops the rows that no rewrite has moved to another table, and its number is not used again.
    Retired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unit {
    Wallet,
    Texts,
    /// What a desk has heard from the relays.
    Desk,
    /// The changes that a desk has yet to get decided.
    Queue,
    /// A desk's notices, and the relays that have yet to note them.
    Issued,
}

/// What cannot be had again by radio, in the order in which the member is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Texts,
    Payments,
    Takings,
    Sales,
    StandingOrders,
    Wardens,
    Calls,
    Shelves,
    WaitingChanges,
    Records,
}

const fn fate(backup: Backup, restore: Restore, salvage: Salvage) -> Fate {
    Fate { backup, restore, salvage, migration: Migration::Carried, loss: None }
}

const WALLET: Fate = fate(Backup::Owner, Restore::Wallet(Shelving::Stays), Salvage::Whole(Unit::Wallet));
/// It rests on nothing but the takings.
const TILL: Fate = Fate { salvage: Salvage::Mended(Unit::Wallet), ..WALLET };
const TRADE: Fate = Fate { restore: Restore::Wallet(Shelving::Carried), ..TILL };
/// What a member has set up, and would otherwise have to remember.
const PLAN: Fate = fate(Backup::Owner, Restore::Wallet(Shelving::Copied), Salvage::Rows);
/// A member's, which rests on no other row.
const OWN: Fate = fate(Backup::Owner, Restore::Rows, Salvage::Rows);
const TEXT: Fate = fate(Backup::Correspondent, Restore::Merged, Salvage::Mended(Unit::Texts)).named(Texts);
const SIGNED: Fate = fate(Backup::Everyone, Restore::Rows, Salvage::Rows);
const DESK: Fate = fate(Backup::Desk, Restore::Whole(Unit::Desk), Salvage::Whole(Unit::Desk));
const RECORD: Fate = fate(Backup::Desk, Restore::Merged, Salvage::Rows).named(Records);
/// It is true only of this device.
const LOCAL: Fate = fate(Backup::Never, Restore::Never, Salvage::Rows);
/// Only this very disk's next run may use it.
const RUN: Fate = fate(Backup::Never, Restore::Never, Salvage::Never);
/// A relay has no backup, and starts empty after damage: it catches up from the others.
const RELAY: Fate = RUN;
const RETIRED: Fate = Fate { migration: Migration::Retired, ..RUN };

impl Fate {
    /// `None` for a number that is free.
    #[expect(clippy::match_same_arms, reason = "each table has a line of its own")]
    pub const fn of(table: u8) -> Option<Self> {
        Some(match table {
            0x04 => RELAY, // LEAP_HOURS
            0x05 => RELAY, // FORGOT_UNTIL
            0x06 => RELAY, // LOSSES
            0x07 => RELAY, // FOUND_LOST
            0x08 => RELAY, // EDITIONS
            0x09 => RELAY, // RESERVATIONS
            0x0a => RELAY, // ANCHORS
            0x0b => RELAY, // LOSS_NAMES
            0x0d => RELAY, // REFILLING
            0x0e => RELAY, // PAGES
            0x0f => RELAY, // ORIGINS
            0x10 => RELAY, // LOG
            0x11 => RELAY, // LOCKS
            0x12 => RELAY, // PAPERS
            0x13 => RELAY, // CLOSED
            0x15 => RELAY, // IS_WHOLE
            0x16 => RELAY, // SET_UP
            0x17 => RELAY, // SIGNED
            0x19 => RELAY, // CREDITS
            0x1c => RELAY, // NOTED
            0x1e => RELAY, // DOUBTS

            0x20 => WALLET.named(Payments), // PAYMENTS
            0x21 => WALLET,                 // ACCOUNTS
            0x22 => WALLET.named(Payments), // DELIVERIES
            0x23 => TRADE.named(Takings),   // TAKINGS
            0x25 => WALLET,                 // ARCHIVES
            0x26 => TILL.named(Takings),    // LINKS
            0x27 => WALLET,                 // SUSPICIONS
            0x28 => TILL,                   // TICKS
            0x2b => WALLET,                 // OVERTAKEN
            0x2d => WALLET,                 // OUT_OF_TURN
            0x2e => WALLET,                 // TITLES
            0x2f => WALLET,                 // HEEDED

            0x30 => TEXT, // OUTBOX
            0x31 => TEXT, // ACKED
            0x32 => TEXT, // INBOX
            0x33 => TEXT, // REACHED
            0x34 => TEXT, // ARRIVED
            0x35 => TEXT, // WRITTEN_AFTER
            0x38 => TEXT, // UNORDERED
            0x39 => TEXT, // KEYS_SENT
            0x3a => TEXT, // KEYS_STORED
            0x3c => TEXT, // SET_ASIDE
            0x3d => Fate { backup: Backup::Never, restore: Restore::Never, loss: None, ..TEXT }, // VOUCHED
            0x3e => TEXT, // UNSENT
            0x3f => TEXT, // DELIVERED_AS_REPEAT

            0x43 => WALLET, // FLOORS
            0x44 => TILL,   // DAYS
            0x45 => WALLET, // OBSTACLES
            0x46 => WALLET, // BASES
            0x47 => WALLET, // PAST
            0x48 => WALLET, // UNLISTED
            0x49 => WALLET, // FOUND
            0x4a => WALLET, // LOST
            0x4b => WALLET, // BYPASSES
            0x4c => WALLET, // FORSAKEN
            0x4e => WALLET, // LATEST
            0x4f => WALLET, // VOIDS_OWED

            0x51..=0x58 => RUN,                 // MARKS, and each RunTable
            0x5a => WALLET,                     // SPARES
            0x5c => PLAN.named(StandingOrders), // STANDING_ORDERS
            0x5d => TRADE.named(Sales),         // BILLS
            0x5e => OWN,                        // SHEET_LINES

            0x60 => TRADE.named(Sales),  // SALES
            0x61 => TILL.named(Takings), // ENDED_DAYS
            0x62 => WALLET,              // REFUND_TICKS
            0x63 => WALLET,              // WHOLE_FROM
            0x64 => TILL,                // FIRST_TICKS
            0x65 => TILL,                // SHOWN
            0x66 => TILL,                // KEPT_BOOKINGS
            0x67 => TILL,                // OLD_CURSORS
            0x69 => TILL,                // CURSORS
            0x6a => WALLET,              // RESTORED_FROM
            0x6b => OWN.named(Shelves),  // RANKS
            0x6c => OWN.named(Shelves),  // ROWS
            0x6d => RELAY,               // DOUBTED
            // FILES, which only a backup has.
            0x6e => fate(Backup::Owner, Restore::Merged, Salvage::Never),
            0x6f => RELAY, // OWNER

            0x70 => SIGNED, // AMENDMENTS
            0x71 => SIGNED, // NOTICES
            // ISSUED and UNNOTED
            0x72 | 0x7c => Fate { salvage: Salvage::Whole(Unit::Issued), ..RECORD },
            0x73 => DESK,  // HEARD
            0x74 => DESK,  // PILE
            0x75 => DESK,  // CLOSED
            0x76 => RELAY, // RESERVED
            // WITHHELD, which marked the amendments that are now in the queue.
            0x77 => Fate { backup: Backup::Everyone, ..RETIRED },
            0x78 => RELAY, // PROMISED
            0x79 => DESK,  // TERM
            0x7b => DESK,  // BYPASSES
            0x7e => DESK,  // VITALS

            0x80 => RELAY,  // HELD
            0x81 => DESK,   // COVERAGE
            0x83 => DESK,   // SYMPTOMS
            0x84 => RELAY,  // TOLD
            0x85 => RECORD, // AUDITS
            0x86 => RECORD, // LAST_TRADES
            0x8d => RECORD, // PERIODS
            0x8e => DESK,   // REQUESTED

            0x90 => RELAY, // ACCEPTED
            // QUEUE. The desk drops, and reports, a change that does not follow on from its log.
            0x91 => fate(Backup::Desk, Restore::Whole(Unit::Queue), Salvage::Rows).named(WaitingChanges),
            0x92 => Fate { salvage: Salvage::Rows, ..DESK }, // DROPPED
            0x98 => RELAY,                                   // HOLDS
            0x99 => DESK,                                    // REPORTED
            0x9a => LOCAL,                                   // TAKEN_OVER
            0x9b => LOCAL,                                   // REDELIVERED

            0xa0 => LOCAL,              // LINES
            0xa1 => LOCAL.named(Calls), // CALLS
            0xa2 => OWN.named(Wardens), // WARDENS
            0xa8 => OWN.named(Sales),   // BILLS, as their customer has them
            0xa9 => OWN.named(Sales),   // NEWS
            0xaa => WALLET,             // TOLD
            0xab => OWN,                // DISMISSED

            0xf0 => LOCAL, // LABEL
            0xf1 => LOCAL, // PROFILE
            0xf2 => LOCAL, // READ

            0x01 | 0x14 | 0x18 | 0x1a | 0x1b | 0x1f | 0x24 | 0x29 | 0x2a => RETIRED,
            0x36 | 0x37 | 0x3b | 0x4d | 0x50 | 0x68 | 0x82 | 0x8f => RETIRED,
            _ => return None,
        })
    }

    /// That of the row with this key. No machine reads a row of a free number, so nothing is done to keep it.
    pub fn of_row(key: &[u8]) -> Self {
        key.first().and_then(|&table| Self::of(table)).unwrap_or(RETIRED)
    }

    const fn named(self, loss: Loss) -> Self {
        Self { loss: Some(loss), ..self }
    }

    /// Whether it is of a member's wallet or till.
    pub fn is_wallets(self) -> bool {
        matches!(self.restore, Restore::Wallet(_))
    }
}

#[test]
fn whatever_is_in_a_backup_is_restored_and_whatever_a_member_would_miss_outlasts_other_damage() {
    for (table, fate) in (0..=u8::MAX).filter_map(|table| Some((table, Fate::of(table)?))) {
        let is_saved = fate.backup != Backup::Never && fate.migration == Migration::Carried;
        assert_eq!(is_saved, fate.restore != Restore::Never, "{table:#x}");
        assert!(fate.loss.is_none() || fate.salvage != Salvage::Never, "{table:#x}");
        assert!(!fate.is_wallets() || fate.backup == Backup::Owner, "{table:#x}");
    }
}
