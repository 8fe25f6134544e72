//! Whether an amendment is in force, by what the relays have told the desk, and if not what it waits for.

use alloc::vec::Vec;

use harrow_charter::stewardship::{Amendment, COUNTERSIGNING_WARD, Change, Membership, NewRelay};
use harrow_charter::{Charter, QUORUM, RelayId, SEATS, WardId};
use harrow_ledger::halting::AGREEING_MIN;

use super::reports::Reports;
use crate::curbs::Class;
use crate::message::Recovery;
use crate::run::deciding_ward;

/// How far an amendment has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// How many of the seven witnesses have said that they heed it, in the ward where fewest have.
    pub witnesses: usize,
    pub is_in_force: bool,
    /// `None` once it is in force.
    pub wait: Option<Wait>,
}

/// What keeps an amendment from being in force.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It is in the desk's queue, since five seats of the steward's ward have yet to accept it.
    Decision,
    /// These witnesses have not said that they hold it. The furthest behind must first fetch so many `earlier` amendments.
    Witnesses { relays: Vec<RelayId>, earlier: u32 },
    /// A move has stopped the old key. The new one pays once the witnesses have fetched so many `earlier` amendments, and the move.
    NewKey { earlier: u32 },
    /// The new relay has not reported that it has caught up.
    NewRelay(RelayId),
}

/// How much of this charter's log each relay is known to hold.
pub struct Holdings<'a> {
    charter: &'a Charter,
    reports: &'a Reports,
    /// The edition that is decided. The charter may have the queue too.
    decided: u32,
    /// By relay: its edition, and the number up to which it heeds each class of curb.
    held: Vec<(u32, [u32; 2])>,
}

impl<'a> Holdings<'a> {
    pub(super) fn new(reports: &'a Reports, decided: u32, charter: &'a Charter) -> Self {
        let held = charter.relays_in_service().map(|relay| {
            let (edition, coverage) = reports.holding(relay, charter);
            (edition, Class::ALL.map(|class| coverage.of(class, charter).map_or(edition, |it| it.edition)))
        });
        Self { charter, reports, decided, held: held.collect() }
    }

    pub fn progress(&self, amendment: &Amendment) -> Progress {
        let (charter, number) = (self.charter, amendment.number);
        let class = charter.curb_of(amendment).as_ref().map(Class::of);
        let edition = |seat: RelayId| self.held[seat.index()].0;
        // A witness that has restarted takes up its peers' votes in spite of a curb that it had not heard of.
        let may_take_up_votes = |seat: RelayId| {
            !self.reports.has_woken(seat, number)
                && self.reports.last(seat).is_some_and(|(_, it)| it.recovery == Recovery::Waking)
        };
        let heeds = |seat: RelayId| {
            number <= class.map_or(edition(seat), |it| self.held[seat.index()].1[it as usize])
                && (class.is_none() || !may_take_up_votes(seat))
        };
        let wards = wards_concerned(&amendment.change, charter).into_iter();
        let wards = Vec::from_iter(wards.map(|ward| charter.ward(ward).seats));
        let count = |seats: &[RelayId; SEATS]| seats.iter().filter(|&&seat| heeds(seat)).count();
        let earlier = |seats: &[RelayId]| {
            seats.iter().map(|&seat| (number - 1).saturating_sub(edition(seat))).max().unwrap_or(0)
        };

        let short = wards.iter().filter(|seats| count(seats) < holders_needed(amendment, charter));
        let mut relays = Vec::from_iter(short.flatten().copied().filter(|&seat| !heeds(seat)));
        relays.sort();
        relays.dedup();
        let wait = match amendment.change {
            _ if number > self.decided => Some(Wait::Decision),
            _ if !relays.is_empty() => {
                Some(Wait::Witnesses { earlier: if class.is_some() { 0 } else { earlier(&relays) }, relays })
            }
            Change::Move(_) if wards[0].iter().any(|&seat| edition(seat) < number) => {
                Some(Wait::NewKey { earlier: earlier(&wards[0]) })
            }
            Change::Replace { relay, .. } | Change::AddRelay(NewRelay { relay, .. }) => {
                (!self.reports.has_woken(relay, number)).then_some(Wait::NewRelay(relay))
            }
            _ => None,
        };
        Progress { witnesses: wards.iter().map(count).min().unwrap_or(0), is_in_force: wait.is_none(), wait }
    }
}

/// A payment that three witnesses report having voted for may be finished in spite of a freeze, a lower limit, a
/// lower opening balance or a move. Two liars and one witness that has not heard are three,
/// so these are in force only once all seven hold them.
/// A leaving takes as many as the check that ends it, so that one dead relay in the valley holds up neither.
fn holders_needed(amendment: &Amendment, charter: &Charter) -> usize {
    match amendment.change {
        Change::Membership { membership: Membership::Leaving, .. } => AGREEING_MIN,
        Change::Reassign { .. } => SEATS,
        _ if charter.curb_of(amendment).is_some() => SEATS,
        _ => QUORUM,
    }
}

/// The wards whose witnesses must know of a change for it to take effect.
pub(super) fn wards_concerned(change: &Change, charter: &Charter) -> Vec<WardId> {
    match *change {
        // It is the payer's ward that refuses a payment to the member.
        Change::Membership { membership: Membership::Leaving | Membership::Staying, .. } => {
            (0..charter.wards.len()).map(WardId::at).collect()
        }
        Change::Admit { member, .. }
        | Change::Limit { member, .. }
        | Change::Freeze { member, .. }
        | Change::Join { member, .. }
        | Change::Rename { member, .. }
        | Change::Membership { member, .. } => [charter.member(member).ward].into(),
        Change::Reassign { from, to } => [from, to].map(|it| charter.member(it).ward).into(),
        Change::Close { ref closure, .. } => closure.postings().map(|it| charter.member(it.0).ward).into(),
        Change::Relocate { handset, .. } => [charter.member(charter.handset(handset).members[0]).ward].into(),
        Change::MakeRoom { ward, .. } => [ward].into(),
        // Until those relays hold it, they would countersign software for the retired key.
        Change::HandOver(_) => deciding_ward(charter).into_iter().chain([COUNTERSIGNING_WARD]).collect(),
        Change::AddRelay(_) | Change::Deputy(_) | Change::Lapse => {
            deciding_ward(charter).into_iter().collect()
        }
        Change::Move(ref it) => [charter.member(it.member).ward].into(),
        Change::Replace { relay, .. } => (0..charter.wards.len())
            .map(WardId::at)
            .filter(|&ward| charter.ward(ward).seats.contains(&relay))
            .collect(),
    }
}
