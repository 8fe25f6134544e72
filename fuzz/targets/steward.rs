//! The steward's messages, under any signature or tag, heard by a relay's crier, a reader and the desk.
#![no_main]

use harrow_base::Start;
use harrow_base::disk::Disk;
use harrow_charter::keys::Secret;
use harrow_charter::{Address, HandsetId, MemberId, RelayId};
use harrow_fuzz::{Cast, Stage, VALLEY, fuzz_cast, relay_secret};
use harrow_payments::Witness;
use harrow_steward::desk::Task;
use harrow_steward::message::Message;
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::Rng;

const READER: MemberId = MemberId(0);

struct Stewardship {
    crier: Crier,
    witnesses: [Witness; 1],
    reader: Reader,
    desk: Desk,
}

impl Cast for Stewardship {
    fn new(stage: &mut Stage, start: Start) -> Self {
        stage.with_turn(|turn| {
            let (ward, disk) = (turn.charter.member(READER).ward, &Disk::new());
            let relay: RelayId = turn.charter.ward(ward).seats[0];
            let reader = Reader::new(turn, READER, disk, start).unwrap().unwrap();
            let secret = Secret::from_seed(&VALLEY.steward_seed());
            Self {
                crier: Crier::new(turn, relay, relay_secret(relay), disk, start).unwrap().unwrap(),
                witnesses: [Witness::new(turn, ward, 0, relay_secret(relay), disk, start).unwrap()],
                desk: Desk::new(turn, &reader, HandsetId(0), secret, disk, start).unwrap(),
                reader,
            }
        })
    }

    fn hear(&mut self, stage: &mut Stage, from: Address, cue: u8, bytes: &[u8]) {
        let Some(message) = Message::from_bytes(bytes) else { return };
        let Self { crier, witnesses, reader, desk } = self;
        let amended = stage.with_turn(|turn| {
            if turn.dice.random_ratio(1, 400) {
                let notice = Task::Announce { village: None, body: "The market is off".into() };
                let task = [Task::Audit, Task::AskForReports, notice][usize::from(cue % 3)].clone();
                desk.handle_task(turn, reader, task).ok();
                desk.audit(turn.charter);
            }
            let now = turn.now;
            let is_due = |timeout: Option<_>| timeout.is_some_and(|due| due <= now);
            is_due(crier.poll_timeout()).then(|| crier.handle_timeout(turn, witnesses));
            is_due(reader.poll_timeout()).then(|| reader.handle_timeout(turn));
            is_due(desk.poll_timeout()).then(|| desk.handle_timeout(turn, reader));
            if cue & 1 == 0 {
                crier.handle_overheard(turn, from, &message);
                let load = Load { airtime_left_percent: 50, queued: 0, battery_percent: None };
                crier.handle_message(turn, from, message, witnesses, load)
            } else {
                desk.handle_message(turn, reader, from, &message);
                reader.handle_message(turn, from, &message)
            }
        });
        if let Some(charter) = amended {
            stage.charter = charter;
        }
    }
}

fuzz_cast!(Stewardship);
