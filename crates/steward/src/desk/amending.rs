//! A change's way through the desk: it is judged, waits in the queue, is decided, and is then sent to whom it concerns.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::Duration;
use harrow_charter::stewardship::{Amendment, AmendmentError, Change, Membership};
use harrow_charter::{Address, Charter, HandsetId, MemberId, QUORUM, RelayId, Urgency};
use harrow_ledger::witness::Ban;
use harrow_payments::Turn;

use super::proposer::Means;
use super::{Departure, Desk, LostCurb, TaskError};
use crate::Reader;
use crate::gossip::accept;
use crate::message::Message;
use crate::tree::keeper;

/// A member is told of a change to their account, once they have had the chance to hear it cried.
const CRY_WAIT: Duration = Duration::from_secs(40);

impl Desk {
    /// The charter with the changes that wait in the queue.
    pub fn draft<'a>(&'a self, charter: &'a Charter) -> &'a Charter {
        self.queue.draft(charter)
    }

    /// Whether it takes changes.
    pub fn is_ready(&self) -> bool {
        let is_handing_over = self.queue.waiting().last().is_some_and(is_handover);
        self.is_in_office() && self.proposer.is_level() && !is_handing_over
    }

    /// The amendments of an earlier desk's that it must have before it is ready, and of which no seat has the text.
    pub fn missing(&self) -> Option<RangeInclusive<u32>> {
        self.proposer.missing()
    }

    /// The numbers of changes that it took, and dropped undecided because another desk was at work. The next change ends that.
    pub fn dropped(&self) -> Option<RangeInclusive<u32>> {
        self.queue.dropped()
    }

    /// The curbs that witnesses still hold, and that an earlier desk never got decided. Only a desk that is level can tell.
    pub fn lost_curbs(&self, charter: &Charter) -> Vec<LostCurb> {
        if self.is_ready() { self.lost_curbs.list(self.draft(charter)) } else { Vec::new() }
    }

    pub(super) fn proceed(&mut self, turn: &Turn, is_forced: bool) -> Result<(), TaskError> {
        if self.proposer.is_still_asking(turn.now, is_forced) {
            self.proposer.hasten(turn.now);
            return Err(TaskError::StillAsking);
        }
        self.overruled_at = Some(self.draft(turn.charter).edition());
        self.proposer.proceed(turn.now, if is_forced { 0 } else { QUORUM - 1 }, is_forced);
        Ok(())
    }

    pub(super) fn amend(&mut self, turn: &mut Turn, change: Change) -> Result<(), TaskError> {
        if !self.is_ready() {
            self.proposer.hasten(turn.now);
            return Err(match self.missing() {
                Some(numbers) => TaskError::Missing(*numbers.start(), *numbers.end()),
                None if self.draft(turn.charter).steward().is_some_and(|it| it.handset != self.handset) => {
                    TaskError::NotTheSteward
                }
                None => TaskError::CatchingUp,
            });
        }
        if let Change::Freeze { member, is_frozen: false } = change
            && let Some(changes) = self.lost_curbs.changes_for_thaw(member, self.draft(turn.charter))
        {
            return changes.into_iter().try_for_each(|it| self.judge(turn, it));
        }
        self.judge(turn, change)
    }

    /// Queues the change unless something stands in its way.
    fn judge(&mut self, turn: &mut Turn, change: Change) -> Result<(), TaskError> {
        let draft = self.queue.draft(turn.charter);
        let try_out =
            || draft.amended(&Amendment::sign(change.clone(), &self.asker.secret, draft), turn.verifier);
        match change {
            Change::Replace { relay, .. } => {
                if let Some(other) = self.changing_seat_beside(relay, draft) {
                    return Err(TaskError::SeatChanging(draft.relay_name(other).into()));
                }
                if let Some(other) = self.seat_that_needs(relay, draft) {
                    self.reports.ask_now(turn, other);
                    return Err(TaskError::PeerRefilling(draft.relay_name(other).into()));
                }
            }
            Change::Membership { member, membership: Membership::Left }
                if !self.may_go(member, turn.charter) =>
            {
                return Err(TaskError::NotAtZero);
            }
            Change::Reassign { from, to } => {
                // Nobody is to be frozen for a correction that the charter would not allow.
                try_out()?;
                self.departures.allow_fall(turn, draft, draft.fall_of(from, to))?;
            }
            Change::Close { ref closure, .. } => {
                try_out()?;
                if closure.member == draft.desk_holder(self.handset) {
                    return Err(AmendmentError::StewardLeaving.into());
                }
                self.departures.allow_closure(turn, closure)?;
            }
            _ => {}
        }
        let last_lost = self.lost_curbs.last_lost_number(&change, draft);
        if last_lost.is_some() {
            // A change that is refused leaves no lapses behind.
            try_out()?;
        }
        // A deputy is dismissed ahead of the change that puts them in doubt, so no takeover can follow that change.
        if draft.deputy().is_some() && try_out()?.is_deputy_in_doubt() {
            self.enqueue(turn, Change::Deputy(None))?;
        }
        // No amendment ends a hold until the log has passed its number. A lapse forbids nothing, and ends no hold.
        for number in self.draft(turn.charter).edition() + 1..=last_lost.unwrap_or(0) {
            tracing::warn!(number, "filling a number that was lost with a desk, to end a hold");
            self.enqueue(turn, Change::Lapse)?;
        }
        self.enqueue(turn, change)
    }

    fn enqueue(&mut self, turn: &mut Turn, change: Change) -> Result<(), TaskError> {
        let amendment = Amendment::sign(change, &self.asker.secret, self.draft(turn.charter));
        self.queue.push(turn, &amendment)?;
        self.rank(turn, &amendment);
        self.proposer.hasten(turn.now);
        Ok(())
    }

    /// For a change in the queue. Witnesses are told to hold what it will forbid, unless it is one of a sheet of limits.
    pub(super) fn rank(&mut self, turn: &Turn, amendment: &Amendment) {
        let draft = self.queue.draft(turn.charter);
        if let Some(curb) = draft.curb_of(amendment) {
            self.reports.rank(turn.now, curb);
            if self.reports.is_expedited(curb) {
                let ban = curb.limit.map_or(Ban::Paying, Ban::PayingBeyond);
                self.holds.add(turn.now, curb.number, curb.member, ban, draft);
            }
        } else if let Change::Membership { member, membership: Membership::Leaving } = amendment.change {
            self.holds.add(turn.now, amendment.number, member, Ban::PayingAndBeingPaid, draft);
        }
    }

    /// Called after each task, message and timeout. Returns the charter with the next amendment that is decided, which
    /// the node must take up before it calls again.
    pub fn poll_amendment(&mut self, turn: &mut Turn, reader: &mut Reader) -> Option<Charter> {
        self.asking_as.as_ref()?;
        self.holds.handle_timeout(turn, &mut self.asker, &mut reader.gossip.budget);
        let amendment = self.advance(turn, reader).or_else(|| {
            let change = self.own_change(turn.charter)?;
            // Only a takeover can be refused, by a charter that has since given its key to another. It is then given up.
            self.is_taking_over &= self.enqueue(turn, change).is_ok();
            self.advance(turn, reader)
        })?;
        let charter = accept(turn, &amendment).expect("the desk has checked what it signs");
        self.spread(turn, reader, &amendment, &charter);
        Some(charter)
    }

    fn advance(&mut self, turn: &mut Turn, reader: &mut Reader) -> Option<Amendment> {
        let draft = self.queue.draft(turn.charter);
        let is_keyless = draft.steward().is_some_and(|it| it.handset == self.handset)
            && self.appointed_key(draft).is_none();
        if is_keyless && self.is_in_office() {
            // A backup has brought back a change of the steward's key, and the new key was lost with the handset.
            self.queue.pop(turn);
        }
        let (queue, is_fetching) = (&self.queue, reader.gossip.is_fetching());
        let mut curbs = queue.waiting().iter().filter_map(|it| queue.draft(turn.charter).curb_of(it));
        let is_urgent = curbs.any(|it| self.reports.is_expedited(it));
        let (is_deputys, budget) = (self.in_office.is_none(), &mut reader.gossip.budget);
        self.proposer.advance(
            turn,
            &mut Means { asker: &mut self.asker, is_deputys, queue, budget, is_urgent },
            is_fetching,
        )
    }

    /// What the desk has to do of its own accord: to take over, to dismiss a deputy who may no longer act, or to record
    /// that a member who is at zero has left.
    fn own_change(&self, charter: &Charter) -> Option<Change> {
        if !self.proposer.is_level() || !self.queue.waiting().is_empty() {
            None
        } else if !self.is_in_office() {
            charter.deputy().filter(|_| self.is_taking_over).cloned().map(Change::HandOver)
        } else if charter.is_deputy_in_doubt() {
            Some(Change::Deputy(None))
        } else {
            let (member, _) = charter.leavers().find(|&(member, _)| self.may_go(member, charter))?;
            Some(Change::Membership { member, membership: Membership::Left })
        }
    }

    /// The steward must hand over first, or the desk would fall to a housemate.
    fn may_go(&self, member: MemberId, charter: &Charter) -> bool {
        self.departure(member) == Some(Departure::Settled { balance: 0 })
            && self.queue.waiting().is_empty()
            && member != charter.desk_holder(self.handset)
    }

    fn spread(&mut self, turn: &mut Turn, reader: &mut Reader, amendment: &Amendment, charter: &Charter) {
        // The desk's own relay may be dead, or one that has been added and is not on its roof yet.
        let own = keeper(charter, charter.handset(self.handset).home);
        for relay in [Some(own), self.proposer.nearest_seat().or(self.last_heard)].into_iter().flatten() {
            reader.gossip.call(Address::Relay(relay), turn.now);
        }
        let urgent_curb = charter.curb_of(amendment).filter(|&it| self.reports.is_expedited(it));
        urgent_curb.into_iter().for_each(|curb| self.reports.expedite(turn, curb));
        for handset in
            handsets_concerned(&amendment.change, charter).into_iter().filter(|&it| it != self.handset)
        {
            if urgent_curb.is_some() {
                Message::Amendment(amendment.clone()).send(turn, Address::Handset(handset), Urgency::Payment);
            }
            // Limits come by the sheet, and each member who was called would fetch the whole sheet from the desk.
            if !matches!(amendment.change, Change::Limit { .. }) {
                reader.gossip.call(Address::Handset(handset), turn.now + CRY_WAIT);
            }
        }
    }

    /// A new relay counts as one of its ward's faulty witnesses until it has caught up. Only a ward's last replacement can
    /// be in that state, since it waited for the one before, even if this desk has no record of that.
    /// With four seats dead no new relay can catch up alone, so the steward may overrule the wait, each time afresh.
    fn changing_seat_beside(&self, relay: RelayId, charter: &Charter) -> Option<RelayId> {
        charter.wards.iter().filter(|ward| ward.seats.contains(&relay)).find_map(|ward| {
            let (last, other) = charter.amendments().iter().rev().find_map(|it| match it.change {
                Change::Replace { relay: other, .. } if ward.seats.contains(&other) => Some((it, other)),
                _ => None,
            })?;
            let is_overruled = self.overruled_at >= Some(last.number);
            (other != relay && !is_overruled && !self.progress(last, charter).is_in_force).then_some(other)
        })
    }

    /// A peer that was wiped, and may need what this relay holds. A relay that is silent, or has lost its own records, gives it nothing.
    fn seat_that_needs(&self, relay: RelayId, charter: &Charter) -> Option<RelayId> {
        let is_missing_records = |seat| self.report(seat).is_some_and(|(_, it)| it.is_missing_records());
        if self.is_silent(relay) || is_missing_records(relay) || self.overruled_at == Some(charter.edition())
        {
            return None;
        }
        let mut seats =
            charter.wards.iter().filter(|ward| ward.seats.contains(&relay)).flat_map(|ward| ward.seats);
        seats.find(|&seat| is_missing_records(seat) && !self.is_silent(seat))
    }
}

fn is_handover(amendment: &Amendment) -> bool {
    matches!(amendment.change, Change::HandOver(_))
}

/// The handsets that should not have to find out about a change for themselves.
fn handsets_concerned(change: &Change, charter: &Charter) -> Vec<HandsetId> {
    match *change {
        Change::Limit { member, .. }
        | Change::Freeze { member, .. }
        | Change::Join { member, .. }
        | Change::Rename { member, .. }
        | Change::Membership { member, membership: Membership::Leaving | Membership::Staying } => {
            [charter.member(member).handset].into()
        }
        Change::Reassign { from, to } => [from, to]
            .into_iter()
            .filter(|&it| charter.is_member(it))
            .map(|it| charter.member(it).handset)
            .collect(),
        Change::Close { ref closure, .. } => [charter.member(closure.heir).handset].into(),
        Change::Relocate { handset, .. } => [handset].into(),
        Change::HandOver(ref successor) | Change::Deputy(Some(ref successor)) => [successor.handset].into(),
        _ => Vec::new(),
    }
}
