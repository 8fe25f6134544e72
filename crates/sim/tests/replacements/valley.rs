//! Whole nodes on the real medium. A scenario has one radio for each household, and these stories need two.

use std::sync::Arc;

use harrow_air::{Event, Kind, Medium, RadioId};
use harrow_base::disk::{Disk, Writes};
use harrow_base::radio::Heard;
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::{Charter, HandsetId, MemberId, RelayId, SiteId, Tenancy};
use harrow_node::{Atlas, Boot, Handset, Node, Output, Owner, PaidFor, Purchase, Relay, Request, Text};
use harrow_scenario::Scenario;
use harrow_scenario::draw::Recipe;
use rand::{Rng, SeedableRng};

pub const MINUTE: u64 = 60;
pub const HOUR: u64 = 3600;

enum Machine {
    Relay(Box<Relay>),
    Handset(Box<Handset>),
}

impl Machine {
    fn node(&mut self) -> &mut dyn Node {
        match self {
            Self::Relay(relay) => &mut **relay,
            Self::Handset(handset) => &mut **handset,
        }
    }
}

struct Station {
    /// A relay has none.
    owner: Option<Owner>,
    machine: Option<Machine>,
    disk: Disk,
    due: Option<Time>,
}

pub struct Valley {
    pub scenario: Scenario,
    pub medium: Medium,
    atlas: Arc<Atlas>,
    now: Time,
    stations: Vec<Station>,
    dice: Dice,
}

impl Valley {
    /// It has been running for an hour.
    pub fn new(seed: u64) -> Self {
        let recipe =
            Recipe { relays: 18, handsets: 12, members: 14, payments: 0, texts: 0, ..Recipe::HAMLET };
        let mut draft = recipe.draw(seed);
        draft.members.iter_mut().for_each(|member| member.credit_limit = 10_000);
        let mut scenario = Scenario::found(&draft).unwrap();
        scenario.appoint_steward(HandsetId(0), 0);
        let charter = scenario.charter.clone();
        let mut valley = Self {
            medium: Medium::new(&scenario.terrain, charter.band, seed),
            atlas: Arc::new(Atlas::new(charter.clone())),
            now: scenario.clock_at_start,
            stations: Vec::new(),
            dice: Dice::seed_from_u64(seed),
            scenario,
        };
        for relay in 0..charter.relays.len() {
            valley.add(None, SiteId::at(relay), Start::Founding);
        }
        for household in (0..charter.handsets.len()).map(|id| charter.handset(HandsetId::at(id))) {
            let members = household.members.iter().map(|&it| (it, valley.secret(it, 0))).collect();
            valley.add(Some(Owner::Household { members, forwards: true }), household.home, Start::Founding);
        }
        valley.run(HOUR);
        valley
    }

    pub fn charter(&self) -> &Charter {
        &self.scenario.charter
    }

    pub fn home(&self, member: MemberId) -> SiteId {
        self.charter().handset(self.charter().member(member).handset).home
    }

    pub fn first_handset(&self, member: MemberId) -> RadioId {
        RadioId((self.charter().relays.len() + self.charter().member(member).handset.index()) as u32)
    }

    pub fn secret(&self, member: MemberId, generation: u32) -> Secret {
        Secret::from_seed(&self.scenario.member_words(member).seed(generation))
    }

    fn add(&mut self, owner: Option<Owner>, site: SiteId, start: Start) -> RadioId {
        let id = self.medium.add_radio(if owner.is_some() { Kind::Handset } else { Kind::Relay }, site);
        let (mut disk, mut writes) = (Disk::new(), Writes::default());
        if let (Some(Owner::Household { members, .. }), Start::Founding) = (&owner, start) {
            members.iter().for_each(|&(member, _)| harrow_node::open_account(member, &mut writes));
        }
        writes.apply_to(&mut disk);
        self.stations.push(Station { owner, machine: None, disk, due: None });
        self.switch_on(id, start);
        id
    }

    /// A blank handset with this key alone, once it holds the account.
    pub fn recover(&mut self, member: MemberId, secret: Secret, spot: SiteId) -> RadioId {
        let owner = Owner::Household { members: [(member, secret)].into(), forwards: true };
        let id = self.add(Some(owner), spot, Start::Restart);
        assert!(self.within(3 * HOUR, |it| matches!(it.handset(id).tenancy(member), Tenancy::Holds(_))));
        id
    }

    pub fn switch_on(&mut self, id: RadioId, start: Start) {
        self.medium.switch_on(self.now, id);
        let (Station { owner, disk, machine, .. }, now) = (&mut self.stations[id.index()], self.now);
        let (atlas, entropy) = (self.atlas.clone(), self.dice.random());
        let boot = Boot { atlas, verifier: Arc::new(Pairings), disk, start, entropy, now };
        *machine = Some(if let Some(owner) = owner {
            let mut handset = Handset::new(boot, owner.clone()).unwrap();
            if id.index() == self.scenario.charter.relays.len() {
                handset
                    .open_desk(now, Secret::from_seed(&self.scenario.steward_seed()), disk, start)
                    .unwrap();
            }
            Machine::Handset(Box::new(handset))
        } else {
            let relay = RelayId::at(id.index());
            let secret = Secret::from_seed(&self.scenario.relay_seed(relay));
            Machine::Relay(Box::new(Relay::new(boot, relay, secret).unwrap()))
        });
        self.serve(id, |_, _| ());
    }

    pub fn switch_off(&mut self, id: RadioId) {
        self.medium.switch_off(id);
        let station = &mut self.stations[id.index()];
        (station.machine, station.due) = (None, None);
    }

    pub fn carry(&mut self, id: RadioId, spot: SiteId) {
        self.medium.carry(self.now, id, spot);
    }

    pub fn handset(&self, id: RadioId) -> &Handset {
        let Some(Machine::Handset(handset)) = &self.stations[id.index()].machine else { panic!("it is off") };
        handset
    }

    pub fn press(&mut self, id: RadioId, act: impl FnOnce(&mut Handset, Time)) {
        let Some(Machine::Handset(handset)) = &mut self.stations[id.index()].machine else {
            panic!("it is off")
        };
        act(handset, self.now);
        self.serve(id, |_, _| ());
    }

    pub fn text(&mut self, id: RadioId, sender: MemberId, recipient: MemberId, body: &str) {
        let request =
            Request::Text(RequestId(self.dice.random()), Text { sender, recipient, body: body.into() });
        self.press(id, |it, now| it.handle_request(now, request).unwrap());
    }

    pub fn pay(&mut self, id: RadioId, payer: MemberId, payee: MemberId) {
        let (amount, paid_for) = (450.try_into().unwrap(), PaidFor::Anything);
        let purchase = Purchase { payer, payee, amount, note: String::new(), paid_for };
        let request = Request::Pay(RequestId(self.dice.random()), purchase);
        self.press(id, |it, now| it.handle_request(now, request).unwrap());
    }

    pub fn inbox(&self, id: RadioId) -> Vec<String> {
        self.handset(id).inbox().into_iter().map(|it| it.text.body).collect()
    }

    /// Runs until that holds, and says whether it did in time.
    pub fn within(&mut self, seconds: u64, is_done: impl Fn(&Self) -> bool) -> bool {
        (0..seconds / 10).any(|_| {
            self.run(10);
            is_done(self)
        })
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            let wakes = self.stations.iter().zip(0..).filter_map(|(it, id)| Some((it.due?, id)));
            let (wake, id) = wakes.min().unwrap_or((end, 0));
            let next = wake.min(end).max(self.now);
            if let Some((at, event)) = self.medium.poll(next) {
                self.now = self.now.max(at);
                self.deliver(event);
            } else {
                self.now = next;
                if wake <= next {
                    self.serve(RadioId(id), |node, now| node.handle_timeout(now));
                }
            }
        }
    }

    fn deliver(&mut self, event: Event) {
        match event {
            Event::Began { .. } => {}
            Event::Ended { frame, receptions, .. } => {
                for reception in receptions {
                    let heard = Heard { bytes: &frame.bytes, tuning: frame.tuning, snr_db: reception.snr_db };
                    self.serve(reception.radio, |node, now| _ = node.handle_frame(now, heard));
                }
            }
            Event::Answered { radio, answer } => {
                self.serve(radio, |node, now| node.handle_answer(now, answer))
            }
        }
    }

    fn serve(&mut self, id: RadioId, act: impl FnOnce(&mut dyn Node, Time)) {
        let Station { machine, disk, due, .. } = &mut self.stations[id.index()];
        let Some(node) = machine.as_mut().map(Machine::node) else { return };
        act(node, self.now);
        while let Some(output) = node.poll_output(self.now) {
            match output {
                Output::Save(writes) => writes.apply_to(disk),
                Output::Radio(command) => self.medium.handle_command(self.now, id, command).unwrap(),
                Output::Show(_) => {}
            }
        }
        // So that time passes, whatever the node asks for.
        *due = node.poll_timeout().map(|it| it.max(self.now + Duration::from_micros(1)));
    }
}
