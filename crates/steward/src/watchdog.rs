//! A relay's failure detector. It watches its neighbours in the [`Tree`], and raises an alarm at the desk whenever its
//! [`Symptoms`] change. Every relay speaks at least every eight minutes, so while all is well this sends nothing.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{Change, NewRelay};
use harrow_charter::{Address, RelayId, Urgency};
use harrow_payments::Turn;

use crate::message::{Alarm, Message};
use crate::parameters::watchdog::*;
use crate::tree::Tree;
use crate::vitals::{OtherVersion, Symptoms};

const TOLD: Table<(), Symptoms> = Table::new(0x84);

struct Watched {
    /// When it was last overheard or answered a ping, or when the watch began.
    heard_at: Time,
    /// Since then.
    pings: u8,
    pinged_at: Time,
    is_silent: bool,
}

/// An alarm that the desk has yet to acknowledge.
#[derive(Default)]
struct Raised {
    alarm: Alarm,
    tries: u32,
    again_at: Time,
}

pub struct Watchdog {
    id: RelayId,
    secret: Secret,
    check_at: Time,
    watched: BTreeMap<RelayId, Watched>,
    /// How many pings in a row this relay has answered for each watcher, and when the last came.
    answered: BTreeMap<RelayId, (u8, Time)>,
    symptoms: Symptoms,
    /// What the desk is known to hold.
    told: Symptoms,
    raised: Option<Raised>,
    /// When the bucket of new alarms will be full again.
    rested: Time,
}

impl Watchdog {
    pub fn new(turn: &Turn, id: RelayId, secret: Secret, disk: &Disk) -> Result<Self, Damaged> {
        let told = TOLD.load::<Vec<_>>(disk)?.pop().map(|((), told)| told);
        // A relay that is new to its roof says so, since the desk has been asking for it ever less often.
        let is_new = told.is_none()
            && turn.charter.amendments().iter().any(|it| match &it.change {
                Change::Replace { relay, .. } | Change::AddRelay(NewRelay { relay, .. }) => *relay == id,
                _ => false,
            });
        let (raised, told) = (is_new.then(Raised::default), told.unwrap_or_default());
        let (watched, answered, rested) = Default::default();
        let (check_at, symptoms) = (turn.now + CHECK_GAP, told.clone());
        Ok(Self { id, secret, check_at, watched, answered, symptoms, told, raised, rested })
    }

    pub fn due(&self) -> Time {
        self.check_at
    }

    /// When it is due. `own` is what the relay has found by itself, and `overheard` says when it last heard a relay.
    pub fn check(
        &mut self,
        turn: &mut Turn,
        tree: &Tree,
        own: Symptoms,
        overheard: impl Fn(RelayId) -> Option<Time>,
    ) {
        let neighbours = tree.neighbours(self.id).iter().copied();
        let silent = neighbours.filter(|&relay| self.watch(turn, relay, overheard(relay))).collect();
        (self.symptoms, self.check_at) = (Symptoms { silent, ..own }, turn.now + CHECK_GAP);
        self.tell_desk(turn);
    }

    /// Returns whether the neighbour is silent.
    fn watch(&mut self, turn: &mut Turn, relay: RelayId, overheard_at: Option<Time>) -> bool {
        let (now, is_silent) = (turn.now, self.told.silent.contains(&relay));
        let first = Watched { heard_at: self.check_at - CHECK_GAP, pings: 0, pinged_at: now, is_silent };
        let watched = self.watched.entry(relay).or_insert(first);
        if let Some(at) = overheard_at.filter(|&at| at > watched.heard_at) {
            (watched.heard_at, watched.pings, watched.is_silent) = (at, 0, false);
        }
        let is_tried = watched.pings >= PINGS;
        watched.is_silent |= is_tried;
        if now.since(watched.heard_at) > SILENCE_MAX
            && (!is_tried || now.since(watched.pinged_at) >= SILENT_PING_GAP)
        {
            Message::Ping { is_repeat: watched.pings > 0 }.send(
                turn,
                Address::Relay(relay),
                Urgency::Payment,
            );
            (watched.pings, watched.pinged_at) = (watched.pings.saturating_add(1), now);
        }
        watched.is_silent
    }

    fn tell_desk(&mut self, turn: &mut Turn) {
        let Some(steward) = turn.charter.steward() else { return };
        let last = self.raised.as_ref().map_or(&self.told, |raised| &raised.alarm.symptoms);
        let tries = match &self.raised {
            _ if is_news(&self.symptoms, last) && NEW_ALARMS.draw(&mut self.rested, turn.now) => 0,
            Some(raised) if raised.again_at <= turn.now => raised.tries + 1,
            _ => return,
        };
        let alarm = Alarm { date_s: turn.date().as_secs(), symptoms: self.symptoms.clone() };
        let message = Message::Alarm { tag: alarm.tag(&self.secret, &steward.key), alarm: alarm.clone() };
        // As a text it could wait for hours on a market day, which is when it matters most.
        message.send(turn, Address::Handset(steward.handset), Urgency::Payment);
        // An alarm that only withdraws an unacknowledged one is not repeated. The desk is most likely off, and has heard neither.
        let is_withdrawal = tries == 0 && !is_news(&alarm.symptoms, &self.told);
        // A relay's own faults often strike all relays at once, and only a death must be known within the hour.
        let is_own_fault = alarm.symptoms.silent == self.told.silent && !alarm.symptoms.faults.is_empty();
        let again_at = turn.now + if is_own_fault { ALARM_GAP_MAX } else { ALARM_AGAIN.after(tries) };
        self.raised = (!is_withdrawal).then_some(Raised { alarm, tries, again_at });
    }

    pub fn hear_acknowledgement(&mut self, turn: &mut Turn, tag: u32) {
        let Some(steward) = turn.charter.steward() else { return };
        let is_meant = |raised: &mut Raised| tag == raised.alarm.acknowledgement(&self.secret, &steward.key);
        if let Some(raised) = self.raised.take_if(is_meant) {
            self.told = raised.alarm.symptoms;
            TOLD.put(turn.writes(), &(), &self.told);
        }
    }

    pub fn hear_ping(&mut self, turn: &mut Turn, from: RelayId, is_repeat: bool) {
        // Anyone can send one under a neighbour's number, so they are answered no faster than a neighbour sends them.
        let last = self.answered.get(&from);
        if self.watched.contains_key(&from) && last.is_none_or(|&(_, at)| turn.now.since(at) > CHECK_GAP / 2)
        {
            let earlier = last.filter(|_| is_repeat).map_or(0, |&(count, _)| count);
            self.answered.insert(from, (earlier.saturating_add(1), turn.now));
            self.hear_pong(turn.now, from);
            Message::Pong { has_just_started: false }.send(turn, Address::Relay(from), Urgency::Payment);
        }
    }

    pub fn hear_pong(&mut self, now: Time, from: RelayId) {
        if let Some(watched) = self.watched.get_mut(&from) {
            (watched.heard_at, watched.pings, watched.is_silent) = (now, 0, false);
        }
    }

    /// Whether a neighbour goes on pinging this relay, however often it answers.
    pub fn is_unheard(&self, now: Time) -> bool {
        let is_recent = |at| now.since(at) < SILENT_PING_GAP + CHECK_GAP * 2;
        self.answered.values().any(|&(count, at)| count >= PINGS && is_recent(at))
    }

    /// For a report, which is also how the desk learns that another version is no longer heard.
    pub fn report(&mut self) -> Symptoms {
        self.told.other_versions.clone_from(&self.symptoms.other_versions);
        self.symptoms.clone()
    }
}

/// Nodes of another version come and go all through an upgrade, so only the first of each kind is worth an alarm.
fn is_news(symptoms: &Symptoms, told: &Symptoms) -> bool {
    let kind = |it: &OtherVersion| (it.is_relay, it.is_newer);
    let is_first = |heard| told.other_versions.iter().all(|known| kind(known) != kind(heard));
    (&symptoms.silent, &symptoms.faults) != (&told.silent, &told.faults)
        || symptoms.other_versions.iter().any(is_first)
}
