//! What runs in place of a handset whose rows name members that its charter lacks, as after its disk has lost an
//! amendment. It asks the relays for amendments, and has no wallet and no post, so it acknowledges nothing.

use harrow_base::Time;
use harrow_base::radio::{Answer, Heard};
use harrow_charter::keys::Secret;
use harrow_mesh::{Event, Port};
use harrow_steward::Reader;
use harrow_steward::message::Message;

use crate::chassis::{Chassis, is_due};
use crate::{Boot, Node, Output, Owner};

pub struct Fetcher {
    chassis: Chassis,
    reader: Reader,
}

impl Fetcher {
    /// `None` where the charter has no steward, or the amendments on the disk cannot be read.
    pub fn new(boot: Boot, owner: Owner) -> Option<Self> {
        let boot = boot.amended().ok()?;
        let charter = boot.atlas.charter();
        let (role, members) = owner.into_role(charter);
        let mut chassis = Chassis::new(&boot, role).ok()?;
        let is_in_use = |(member, secret): &&(_, Secret)| *charter.member(*member).key == secret.enrol().key;
        members.iter().find(is_in_use).into_iter().for_each(|(_, it)| chassis.mesh.prove_with(it.clone()));
        let reader =
            chassis.with_turn(boot.now, |turn| Reader::new(turn, members[0].0, boot.disk, boot.start));
        Some(Self { reader: reader.ok()??, chassis })
    }
}

impl Node for Fetcher {
    fn handle_frame(&mut self, now: Time, heard: Heard) -> bool {
        self.chassis.mesh.handle_frame(now, heard)
    }

    fn handle_answer(&mut self, now: Time, answer: Answer) {
        self.chassis.mesh.handle_answer(now, answer);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.chassis.mesh.handle_timeout(now);
        if is_due(self.reader.poll_timeout(), now) {
            self.chassis.with_turn(now, |turn| self.reader.handle_timeout(turn));
        }
    }

    fn poll_output(&mut self, now: Time) -> Option<Output> {
        while let Some(event) = self.chassis.mesh.poll_event() {
            let amended = self.chassis.with_turn(now, |turn| match event {
                Event::Arrived { port: Port::Ledger, from, bytes, .. } => {
                    self.reader.handle_message(turn, from, &Message::from_bytes(&bytes)?)
                }
                Event::Unlisted { relay } => {
                    self.reader.hear_unlisted(turn, relay);
                    None
                }
                _ => None,
            });
            amended.into_iter().for_each(|charter| self.chassis.adopt(charter));
        }
        self.reader.watch(now, true);
        let mut output = self.chassis.poll_output(now);
        // A reader drops the amendments behind a gap. Here they stay, and count again once the gap is filled.
        if let Some(Output::Save(writes)) = &mut output {
            writes.0.retain(|_, value| value.is_some());
        }
        output
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.chassis.mesh.poll_timeout().into_iter().chain(self.reader.poll_timeout()).min()
    }

    fn is_settled(&self) -> bool {
        false
    }
}
