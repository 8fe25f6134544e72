//! What the firmware keeps beside the node's rows: whose handset it is, and what they have read.

use alloc::collections::BTreeMap;
use alloc::string::String;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_charter::keys::Fingerprint;
use serde::{Deserialize, Serialize};

/// The daemon's format of rows, which the firmware shares.
pub const ROWS_FORMAT: u32 = 17;
/// That of the first firmware.
pub const FIRST_ROWS_FORMAT: u32 = 16;

/// The format, and the exchange's id.
pub const LABEL: Table<(), (u32, [u8; 16])> = Table::new(0xf0);
const PROFILE: Table<(), Profile> = Table::new(0xf1);
/// For a member and a sender, the number of the first text that is unread.
pub const READ: Table<(MemberId, MemberId), u64> = Table::new(0xf2);

/// It guards the keypad and not the flash, where the key lies beside it. So its hash need not be dear.
pub type Pin = harrow_member::pin::Pin<64>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Profile {
    pub residents: BTreeMap<MemberId, Resident>,
    pub applicant: Option<Applicant>,
    /// The flash has lost rows, and nobody has dismissed the warning.
    pub has_lost_rows: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Resident {
    pub seed: [u8; 32],
    pub pin: Pin,
}

/// Someone whose key the handset's charter does not list yet. The words are not kept.
#[derive(Clone, Serialize, Deserialize)]
pub struct Applicant {
    pub seed: [u8; 32],
    pub recovery: Fingerprint,
    pub plea: Plea,
    /// As the steward has said. The handset speaks under it, to ask the relays for the admission.
    pub number: Option<MemberId>,
}

/// What the steward is asked for, with what the code for them holds.
#[derive(Clone, Serialize, Deserialize)]
pub enum Plea {
    /// The words were made here, so no other handset has had the account.
    Admit(String),
    /// This member's account, to this key from one that a thief may have.
    Move(String, MemberId),
    /// They were admitted after the exchange's file was made.
    Nothing,
}

impl Profile {
    pub fn load(rows: &Disk) -> Result<Self, Damaged> {
        Ok(PROFILE.rows(rows).next().transpose()?.map(|((), profile)| profile).unwrap_or_default())
    }

    pub fn put(&self, exchange: [u8; 16], writes: &mut Writes) {
        LABEL.put(writes, &(), &(ROWS_FORMAT, exchange));
        PROFILE.put(writes, &(), self);
    }
}
