//! The state of a device: how far it can trust its disk in this run, and whether it holds the account (`title.rs`).
//!
//! ```text
//! Blank --history--> Behind --claim--> Current <--claim-- Claiming
//!                      ^------------------'------------------'   any sign of an order that it lacks
//! ```

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, Tenancy};

use super::Payer;
use super::holding::Elsewhere;
use crate::wallet::{Context, Passed, Title};

pub(in crate::wallet) const TITLES: Table<MemberId, Title> = Table::new(0x2e);
/// The members who [owe a void](Payer::owe_void).
const VOIDS_OWED: Table<MemberId, ()> = Table::new(0x4f);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceState {
    /// It reads the history, rather than walk from the first number, and signs nothing until then.
    Blank,
    /// It has cause to think that it lacks an order, so it claims unasked.
    Behind,
    /// It has started, and nothing shows either way. It claims before it next signs.
    Claiming,
    /// A claim or an order that only this run can have signed is certified, and it knows of no other device's since.
    Current,
    /// The account has been moved to a key that it does not have.
    Retired,
}

pub(super) struct Device {
    /// Never `Retired`. That goes by the charter, which may be too old to have this device's key.
    state: DeviceState,
    is_retired: bool,
    title: Title,
    owes_void: bool,
    /// Until [the post is told](Payer::take_other_takeover).
    has_passed_takeover: bool,
    /// That of the takeover by which the tenancy last changed, until [the post is told](Payer::take_takeover_date).
    takeover_date: Option<Time>,
}

pub(in crate::wallet) fn load_title(member: MemberId, disk: &Disk) -> Result<Title, Damaged> {
    Ok(TITLES.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default())
}

/// For a disk that is blank or is being restored.
pub(in crate::wallet) fn choose(
    member: MemberId,
    disk: &Disk,
    writes: &mut Writes,
) -> Result<Title, Damaged> {
    let title = load_title(member, disk)?.chosen();
    TITLES.put(writes, &member, &title);
    Ok(title)
}

impl Device {
    pub fn load(member: MemberId, disk: &Disk, title: Title, state: DeviceState) -> Result<Self, Damaged> {
        let owes_void = VOIDS_OWED.load::<BTreeMap<_, _>>(disk)?.contains_key(&member);
        let mut device = Self {
            state,
            is_retired: false,
            title,
            owes_void,
            has_passed_takeover: false,
            takeover_date: None,
        };
        if title.tenancy() == Tenancy::TakingOver {
            device.fall_behind();
        }
        Ok(device)
    }

    fn fall_behind(&mut self) {
        if self.state != DeviceState::Blank {
            self.state = DeviceState::Behind;
        }
    }
}

impl Payer {
    pub fn state(&self) -> DeviceState {
        if self.device.is_retired { DeviceState::Retired } else { self.device.state }
    }

    pub(super) fn set_state(&mut self, state: DeviceState) {
        assert!(state != DeviceState::Retired, "only the charter retires a key");
        self.device.state = state;
    }

    pub fn is_blank(&self) -> bool {
        self.device.state == DeviceState::Blank
    }

    pub fn is_retired(&self) -> bool {
        self.state() == DeviceState::Retired
    }

    pub fn tenancy(&self) -> Tenancy {
        if self.is_guest || self.is_retired() { Tenancy::StoodDown } else { self.device.title.tenancy() }
    }

    /// Whether it holds the account or is taking it over. Only such a device takes payments and keeps the account up.
    pub fn is_holder(&self) -> bool {
        self.tenancy() != Tenancy::StoodDown
    }

    /// Whether it was the member's handset, and another with the same key has taken over. It then signs only voids, as a guest.
    pub fn has_stood_down(&self) -> bool {
        !self.is_guest && !self.is_retired() && !self.is_holder()
    }

    pub fn is_taking_over(&self) -> bool {
        self.tenancy() == Tenancy::TakingOver
    }

    /// Whether the disk has missed a life of the account, and has not taken over since.
    pub fn is_behind(&self) -> bool {
        !self.is_guest && self.device.title.is_behind()
    }

    /// See [`Title::may_have_rival`].
    pub fn may_have_rival(&self) -> bool {
        !self.is_guest && self.device.title.may_have_rival()
    }

    /// Whether the holder has cause to think that it lacks an order. It then calls no balance checked.
    pub fn doubts_disk(&self) -> bool {
        self.is_holder() && matches!(self.state(), DeviceState::Blank | DeviceState::Behind)
    }

    /// There is a sign, though no proof, that the account has an order which this device lacks.
    pub fn suspect_lag(&mut self) {
        self.device.fall_behind();
    }

    /// The member wants this handset to hold the account again. Any that has not stood down is left as it is.
    pub fn take_back(&mut self, cx: &mut Context) {
        if self.has_stood_down() {
            self.retitle(cx, Title::chosen);
        }
    }

    /// Has the holder sign a void, even after a restart. An image of the disk from before now then finds that it is behind.
    pub fn owe_void(&mut self, cx: &mut Context) {
        self.device.owes_void = true;
        VOIDS_OWED.put(cx.writes, &self.member, &());
    }

    /// Whether the holder needs an order certified, if only a void.
    pub fn owes_order(&self) -> bool {
        self.is_taking_over() || self.is_holder() && self.device.owes_void
    }

    pub(super) fn note_void_signed(&mut self, cx: &mut Context) {
        if core::mem::take(&mut self.device.owes_void) {
            VOIDS_OWED.remove(cx.writes, &self.member);
        }
    }

    pub(super) fn review_key(&mut self, cx: &mut Context) {
        let moves = cx.charter.moves(self.member);
        self.device.is_retired = moves > 0 && self.secret.enrol().key != *cx.charter.member(self.member).key;
        self.retitle(cx, |title| title.under_key(moves as u32));
    }

    pub(super) fn note_passed(&mut self, cx: &mut Context, passed: Passed, date: Option<Time>) {
        let before = self.tenancy();
        self.device.has_passed_takeover |= passed == Passed::Takeover;
        self.retitle(cx, |title| title.after(passed));
        if self.tenancy() != before {
            self.device.takeover_date = date.filter(|_| passed != Passed::Forgotten);
        }
    }

    pub fn take_takeover_date(&mut self) -> Option<Time> {
        self.device.takeover_date.take()
    }

    /// Whether it has passed another handset's takeover since this was last asked. What the member wrote here until then may
    /// be older than what they wrote there.
    pub fn take_other_takeover(&mut self) -> bool {
        core::mem::take(&mut self.device.has_passed_takeover)
    }

    /// The only way in which the title changes.
    pub(super) fn retitle(&mut self, cx: &mut Context, change: impl FnOnce(Title) -> Title) {
        let (before, title) = (self.tenancy(), change(self.device.title));
        if self.is_guest || self.is_retired() || title == self.device.title {
            return;
        }
        self.device.title = title;
        TITLES.put(cx.writes, &self.member, &title);
        tracing::info!(member = self.member.0, ?title, "the handset's title to the account has changed");
        match self.tenancy() {
            tenancy if tenancy == before => {}
            Tenancy::Holds(_) => {}
            // A takeover is the first order of an epoch, so that no other disk can sign the same.
            Tenancy::TakingOver => {
                self.held.end(cx.writes);
                self.device.fall_behind();
            }
            Tenancy::StoodDown => self.hold_doubtful(cx, Elsewhere::Unknown),
        }
    }
}
