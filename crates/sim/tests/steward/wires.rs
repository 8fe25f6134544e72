//! Desks and relays with no radio between them. The simulator has one node for each handset, and no relay that lies to a desk.

use harrow_base::{Dice, Start};
use harrow_charter::Address;
use harrow_charter::signature::Pairings;
use harrow_payments::{Effects, Turn};
use harrow_steward::message::Message;
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::SeedableRng;

use super::idle::Idle;
use super::*;

pub struct Wires<'a> {
    scenario: &'a Scenario,
    /// As the relays have it, and its steward's key.
    pub charter: (Charter, Secret),
    pub dice: Dice,
    pub relays: Vec<Crier>,
    /// Each relay's.
    pub disks: Vec<Disk>,
    pub now_s: u64,
}

pub struct AtWork {
    pub desk: Desk,
    pub reader: Reader,
    pub charter: Charter,
    handset: HandsetId,
}

impl<'a> Wires<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let charter = (Charter::clone(&scenario.charter), Secret::from_seed(&scenario.steward_seed()));
        let (dice, relays, disks) = (Dice::seed_from_u64(1), Vec::new(), Vec::new());
        let mut wires = Self { scenario, charter, dice, relays, disks, now_s: 0 };
        for id in wires.everyone() {
            let relay = wires.boot(id, &Disk::new());
            wires.relays.push(relay);
            wires.disks.push(Disk::new());
        }
        wires
    }

    fn boot(&mut self, id: RelayId, disk: &Disk) -> Crier {
        let secret = Secret::from_seed(&self.scenario.relay_seed(id));
        let start = |turn: &mut Turn| Crier::new(turn, id, secret, disk, Start::Founding);
        turn(&mut self.dice, 0, &self.scenario.charter, start).0.unwrap().unwrap()
    }

    /// The relay starts again from this disk.
    pub fn restart(&mut self, relay: RelayId, disk: Disk) {
        (self.relays[relay.index()], self.disks[relay.index()]) = (self.boot(relay, &disk), disk);
    }

    /// A steward's desk with a blank disk.
    pub fn start(&mut self, start: Start) -> AtWork {
        self.start_as(STEWARD, self.charter.1.clone(), start)
    }

    pub fn start_as(&mut self, member: MemberId, secret: Secret, start: Start) -> AtWork {
        let (charter, handset) = (&self.charter.0, self.charter.0.member(member).handset);
        let open = |turn: &mut Turn| {
            let reader = Reader::new(turn, member, &Disk::new(), start).unwrap().unwrap();
            (Desk::new(turn, &reader, handset, secret, &Disk::new(), start).unwrap(), reader)
        };
        let (desk, reader) = turn(&mut self.dice, self.now_s, charter, open).0;
        AtWork { desk, reader, charter: Charter::clone(charter), handset }
    }

    /// For two hours the desk reaches only those relays.
    pub fn connect(&mut self, at_work: &mut AtWork, reached: &[RelayId]) {
        for _ in 0..24 {
            self.exchange(at_work, reached);
            self.now_s += 300;
        }
    }

    /// The desk puts the questions that are due, and those relays answer. So it goes on, while it has more to ask at once.
    pub fn exchange(&mut self, at_work: &mut AtWork, reached: &[RelayId]) {
        loop {
            let mut on_air = self.questions(at_work);
            if on_air.is_empty() {
                return;
            }
            while let Some((relay, question)) = on_air.pop() {
                on_air.extend(
                    reached.contains(&relay).then(|| self.deliver(at_work, relay, question)).flatten(),
                );
            }
        }
    }

    /// The desk also takes up what is decided.
    pub fn questions(&mut self, at_work: &mut AtWork) -> Vec<(RelayId, Message)> {
        let (AtWork { desk, reader, charter, .. }, dice) = (at_work, &mut self.dice);
        let mut said = turn(dice, self.now_s, charter, |turn| desk.handle_timeout(turn, reader)).1;
        loop {
            let (amended, more) = turn(dice, self.now_s, charter, |turn| desk.poll_amendment(turn, reader));
            said.extend(more);
            let Some(amended) = amended else { break };
            *charter = amended;
            turn(dice, self.now_s, charter, |turn| desk.handle_amendment(turn, reader));
        }
        let question = |(to, message)| match (to, &message) {
            (Address::Relay(relay), Message::Question { .. } | Message::Circuit(_)) => Some((relay, message)),
            _ => None,
        };
        said.into_iter().filter_map(question).collect()
    }

    /// Returns what the relay passes on to another.
    pub fn deliver(
        &mut self,
        at_work: &mut AtWork,
        relay: RelayId,
        question: Message,
    ) -> Option<(RelayId, Message)> {
        let (AtWork { desk, reader, charter, handset }, now) = (at_work, Time::from_secs(self.now_s));
        let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
        let (dice, mut effects) = (&mut self.dice, Effects::default());
        let (known, verifier, carrier) = (&self.charter.0, &Pairings, &Idle);
        let own = &mut Turn { now, charter: known, verifier, carrier, dice, effects: &mut effects };
        self.relays[relay.index()].handle_message(own, Address::Handset(*handset), question, &mut [], load);
        effects.writes.apply_to(&mut self.disks[relay.index()]);
        let parcel = effects.parcels.pop()?;
        let (from, answer) = (Address::Relay(relay), Message::from_bytes(&parcel.bytes)?);
        if let Address::Relay(next) = parcel.to {
            return Some((next, answer));
        }
        turn(dice, self.now_s, charter, |turn| desk.handle_message(turn, reader, from, &answer));
        None
    }

    /// Says whether the desk took the task.
    pub fn give(&mut self, AtWork { desk, reader, charter, .. }: &mut AtWork, task: Task) -> bool {
        turn(&mut self.dice, self.now_s, charter, |turn| desk.handle_task(turn, reader, task)).0.is_ok()
    }

    /// Whether the desk takes the change, and has it decided while it reaches only those relays.
    pub fn decides(&mut self, at_work: &mut AtWork, task: Task, reached: &[RelayId]) -> bool {
        let is_taken = self.give(at_work, task.clone());
        self.connect(at_work, reached);
        is_taken && at_work.log().last() == Some(&task)
    }

    pub fn everyone(&self) -> Vec<RelayId> {
        self.scenario.charter.relays_in_service().collect()
    }
}

impl AtWork {
    pub fn log(&self) -> Vec<Task> {
        self.charter.amendments().iter().map(|it| Task::Amend(it.change.clone())).collect()
    }
}

pub fn turn<T>(
    dice: &mut Dice,
    now_s: u64,
    charter: &Charter,
    act: impl FnOnce(&mut Turn) -> T,
) -> (T, Vec<(Address, Message)>) {
    let (now, effects) = (Time::from_secs(now_s), &mut Effects::default());
    let done = act(&mut Turn { now, charter, verifier: &Pairings, carrier: &Idle, dice, effects });
    (done, effects.parcels.iter().filter_map(|it| Some((it.to, Message::from_bytes(&it.bytes)?))).collect())
}
