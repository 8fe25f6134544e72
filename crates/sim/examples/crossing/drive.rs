//! Driving the meshes and the medium.

use std::cmp::Reverse;

use harrow_air::RadioId;
use harrow_base::radio::{Heard, Purpose};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Class, Parcel, Urgency};
use harrow_mesh::{Event, Mesh, Port, Role};
use harrow_scenario::Part;
use rand::SeedableRng;

use super::{Bench, Step};

impl Bench {
    pub fn start(&mut self, now: Time, node: usize, start: Start) {
        let role = match self.scenario.nodes[node].part {
            Part::Relay(id) => Role::Relay { id, secret: Secret::from_seed(&self.scenario.relay_seed(id)) },
            Part::Handset(id) => {
                let seed = self.scenario.member_seed(self.scenario.charter.handset(id).members[0]);
                Role::Handset { id, secret: Secret::from_seed(&seed), forwards: self.forwards }
            }
            Part::Clone(_) => return,
        };
        self.medium.switch_on(now, RadioId(node as u32));
        self.nodes[node] =
            Some(Mesh::new(self.atlas.clone(), role, start, Dice::from_rng(&mut self.dice), now));
        self.serve(now, node);
    }

    pub fn run(&mut self, end: Time) {
        loop {
            let next = self.agenda.peek().map_or(end, |Reverse((at, ..))| end.min(*at));
            if let Some((now, event)) = self.medium.poll(next) {
                self.deliver(now, event);
                continue;
            }
            let Some(Reverse((now, node, step))) = self.agenda.pop().filter(|_| next < end) else { return };
            match step {
                Step::Wake if self.wakes[node].take_if(|at| *at == now).is_none() => {}
                Step::Wake => self.with(now, node, |mesh| mesh.handle_timeout(now)),
                Step::Say(to, purpose, bytes) => self.with(now, node, |mesh| {
                    let class = if purpose == Purpose::Orders { Class::Batch } else { Class::Vote };
                    mesh.send(
                        now,
                        Port::Ledger,
                        Parcel { to, urgency: Urgency::Payment, class, purpose, bytes },
                    );
                }),
                Step::Off => {
                    self.medium.switch_off(RadioId(node as u32));
                    self.nodes[node] = None;
                }
                Step::On if self.nodes[node].is_none() => self.start(now, node, Start::Restart),
                Step::On => {}
            }
        }
    }

    fn deliver(&mut self, now: Time, event: harrow_air::Event) {
        match event {
            harrow_air::Event::Began { sender, frame }
                if self.is_measured(now) || self.is_measured(now - Duration::from_secs(60)) =>
            {
                let seconds = frame.tuning.sf.time_on_air(frame.bytes.len()).as_secs_f64();
                self.airtime[sender.index()] += seconds;
                let name = match frame.purposes.first().map(|it| (it.purpose, it.is_repeat)) {
                    _ if sender.index() >= self.scenario.charter.relays.len() => return,
                    Some((Purpose::Retries, _) | (_, true)) => "retries",
                    Some((Purpose::Orders, _)) => "batches",
                    Some((Purpose::Certificates, _)) => "seals",
                    Some((Purpose::Acks | Purpose::HopAcks, _)) => "acks",
                    _ => return,
                };
                let (frames, total) = self.uses.entry(name).or_default();
                (*frames, *total) = (*frames + 1, *total + seconds);
            }
            harrow_air::Event::Began { .. } => {}
            harrow_air::Event::Ended { frame, receptions, .. } => {
                for reception in receptions {
                    let heard = Heard { bytes: &frame.bytes, tuning: frame.tuning, snr_db: reception.snr_db };
                    self.with(now, reception.radio.index(), |mesh| _ = mesh.handle_frame(now, heard));
                }
            }
            harrow_air::Event::Answered { radio, answer } => {
                self.with(now, radio.index(), |mesh| mesh.handle_answer(now, answer));
            }
        }
    }

    fn with(&mut self, now: Time, node: usize, act: impl FnOnce(&mut Mesh)) {
        if let Some(mesh) = &mut self.nodes[node] {
            act(mesh);
            self.serve(now, node);
        }
    }

    fn serve(&mut self, now: Time, node: usize) {
        while let Some(event) = self.nodes[node].as_mut().and_then(Mesh::poll_event) {
            if let Event::Arrived { bytes, .. } = event {
                self.arrive(now, node, &bytes);
            }
        }
        let Some(mesh) = &mut self.nodes[node] else { return };
        while let Some(command) = mesh.poll_radio(now) {
            self.medium.handle_command(now, RadioId(node as u32), command).expect("a lawful command");
        }
        let wake = mesh.poll_timeout().map(|at| at.max(now));
        if let Some(at) = wake.filter(|&at| self.wakes[node].is_none_or(|known| at < known)) {
            self.wakes[node] = wake;
            self.agenda.push(Reverse((at, node, Step::Wake)));
        }
    }
}
