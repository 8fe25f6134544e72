//! Telling a member that their takings have changed. A payer's handset may die once the quorum has signed, and the payee
//! then has no cause to ask anything.
//!
//! Nearly every handset holds those takings already and only says so. So a notice is short, stays within the ward and
//! waits for idle relays. It is upkeep, and does not keep a witness from being settled.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Address, MemberId, Urgency, WardId};

use crate::message::{Message, Nonce, news_for, noted_tag, notifying_seats};
use crate::papers::{DAY, Total};
use crate::parameters::notices::*;
use crate::parameters::queries::{BUSY_POLL, DEFERRAL_MAX};
use crate::turn::Turn;
use crate::witness::replica::Replica;

/// The takings that each member has last said that they hold.
const NOTED: Table<(WardId, MemberId), Total> = Table::new(0x1c);

pub struct Notices {
    noted: BTreeMap<MemberId, Total>,
    owed: BTreeMap<MemberId, Owed>,
    /// None goes out before this.
    paused_until: Time,
    sent_at: Option<Time>,
    /// Of the charter whose returns were last reviewed.
    edition: u32,
}

struct Owed {
    takings: Total,
    since: Time,
    due: Time,
    tries: u32,
    /// It was owed before the start, for an unknown time. A relay that keeps restarting must not keep putting it off.
    is_inherited: bool,
}

impl Notices {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let rows = NOTED.load::<Vec<_>>(disk)?.into_iter();
        let noted = rows.filter_map(|((of, member), takings)| (of == ward).then_some((member, takings)));
        Ok(Self {
            noted: noted.collect(),
            owed: BTreeMap::new(),
            paused_until: Time::ZERO,
            sent_at: None,
            edition: 0,
        })
    }

    pub fn due(&self) -> Option<Time> {
        Some(self.owed.values().map(|it| it.due).min()?.max(self.paused_until))
    }

    /// After anything that may have changed the member's takings.
    pub fn review_takings(&mut self, turn: &Turn, me: &Replica, member: MemberId) {
        let is_ours = turn.charter.is_member(member) && turn.charter.member(member).ward == me.ward;
        let Some(place) = notifying_seats(member).position(|seat| seat == me.seat && is_ours) else {
            return;
        };
        let takings = news_for(member, &takings_by_ward(turn, me, member), turn.charter);
        let Self { noted, owed, .. } = self;
        if takings == noted.get(&member).copied().unwrap_or_default() {
            owed.remove(&member);
        } else if owed.get(&member).is_none_or(|it| it.takings != takings) {
            let since = owed.get(&member).filter(|it| it.tries == 0).map_or(turn.now, |it| it.since);
            let due = (turn.now + QUIET + SEAT_GAP * place as u32).min(since + DEFERRAL_MAX);
            // The seats that were on as the member left have told them.
            let tries = if turn.charter.has_left(member) { LEAVERS_TRIES } else { 0 };
            owed.insert(member, Owed { takings, since, due, tries, is_inherited: false });
        }
    }

    /// At the start.
    pub fn review_all_takings(&mut self, turn: &Turn, me: &Replica) {
        turn.charter.ward(me.ward).members.iter().for_each(|&member| self.review_takings(turn, me, member));
        for owed in self.owed.values_mut().filter(|it| it.since == turn.now) {
            (owed.due, owed.is_inherited) = (owed.due - QUIET + SEAT_GAP, true);
        }
    }

    pub fn send_notice(&mut self, turn: &mut Turn, me: &Replica) {
        if core::mem::replace(&mut self.edition, turn.charter.edition()) != turn.charter.edition() {
            turn.charter.returns().into_keys().for_each(|member| self.review_takings(turn, me, member));
        }
        if self.due().is_none_or(|due| turn.now < due) {
            return;
        }
        let Some((due, member)) = self.owed.iter().map(|(&member, it)| (it.due, member)).min() else {
            return;
        };
        let has_rested = self.sent_at.is_none_or(|at| turn.now.since(at) >= BUSY_INTERVAL);
        let is_deferred = match self.owed[&member].is_inherited && has_rested {
            true => me.defers_upkeep(turn, due),
            false => me.is_busy_for_upkeep(turn) && (!has_rested || turn.now.since(due) < DAY),
        };
        let owed = self.owed.get_mut(&member).expect("it was just found");
        if turn.charter.has_left(member) && owed.tries >= LEAVERS_TRIES {
            // The steward may bring them back.
            return owed.due = turn.now + RETRY.first;
        } else if is_deferred {
            return self.paused_until = turn.after_about(BUSY_POLL);
        }
        (owed.due, owed.tries) = (turn.now + RETRY.after(owed.tries), owed.tries + 1);
        (self.paused_until, self.sent_at) = (turn.now + INTERVAL, Some(turn.now));
        let (takings, edition) = (takings_by_ward(turn, me, member), turn.charter.edition());
        let handset = Address::Handset(turn.charter.member(member).handset);
        turn.send(handset, Urgency::Errand, &Message::Notice { member, takings, edition });
    }

    pub fn hear_noted(&mut self, turn: &mut Turn, me: &Replica, member: MemberId, tag: Nonce) {
        let key = turn.charter.member(member).key;
        if let Some(&Owed { takings, .. }) = self.owed.get(&member)
            && tag == noted_tag(&me.agreement, key, takings, turn.charter)
        {
            NOTED.put(turn.writes(), &(me.ward, member), &takings);
            self.noted.insert(member, takings);
            self.owed.remove(&member);
        }
    }
}

fn takings_by_ward(turn: &Turn, me: &Replica, member: MemberId) -> Vec<Total> {
    (0..turn.charter.wards.len()).map(|ward| me.core.books().paid_by(WardId::at(ward), member)).collect()
}
