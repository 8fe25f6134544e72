//! Relays whose numbers are spare ones in the hearer's charter.

use std::sync::Arc;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Answer, Command, Heard, Purpose, Tuning};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::Urgency::Payment;
use harrow_charter::{Address, Charter, Class, Parcel, RelayId};
use harrow_mesh::wire::{self, Body, End, Hop, Piece, Speaker};
use harrow_mesh::{Atlas, Event, Mesh, Port, Role};
use rand::SeedableRng;

use crate::valley::*;

/// Relay 0, alone, with eight spare numbers in its charter.
fn lone_relay() -> (Arc<Atlas>, Mesh) {
    let mut charter = Charter::clone(ATLAS.charter());
    charter.reserve_relays(8);
    let atlas = Arc::new(Atlas::new(charter.into()));
    let (role, dice) = (Role::Relay { id: RelayId(0), secret: secret(0) }, Dice::seed_from_u64(0));
    (atlas.clone(), Mesh::new(atlas, role, Start::Founding, dice, at(0)))
}

fn at(second: u64) -> Time {
    Time::from_secs(86_400 + second)
}

fn hear(
    (atlas, mesh): &mut (Arc<Atlas>, Mesh),
    now: Time,
    id: RelayId,
    pieces: Vec<(Hop, Piece)>,
) -> Vec<Event> {
    let speaker = Speaker::Relay { id, scarcity: Default::default() };
    let (bytes, _) = wire::seal(atlas, now, speaker, &Body { pieces, ..Body::default() });
    mesh.handle_frame(now, Heard { bytes: &bytes, tuning: Tuning { channel: 0, sf: Sf7 }, snr_db: 6.0 });
    std::iter::from_fn(|| mesh.poll_event()).collect()
}

#[test]
fn a_member_who_speaks_under_every_spare_number_draws_a_question_in_five_minutes_at_most() {
    let relay = &mut lone_relay();
    let events = (0..3600).flat_map(|it| hear(relay, at(it), RelayId(8 + it as u16 % 8), Vec::new()));
    assert_eq!(events.filter(|it| matches!(it, Event::Unlisted { .. })).count(), 12);
}

#[test]
fn an_unlisted_relays_other_traffic_does_not_crowd_out_its_word_to_a_neighbour() {
    let (relay, added) = (&mut lone_relay(), RelayId(8));
    let piece = |near, from, bytes| {
        vec![(
            Hop::Relay { near, far: None },
            Piece::new(Port::Ledger, Payment, End::Relay(from), End::Relay(near), bytes),
        )]
    };
    for second in 0..600 {
        hear(relay, at(second), added, piece(RelayId(1), RelayId(2), vec![0; 100]));
    }
    let events = hear(relay, at(600), added, piece(RelayId(0), added, vec![1; 100]));
    assert!(events.contains(&Event::Arrived {
        port: Port::Ledger,
        from: Address::Relay(added),
        bytes: vec![1; 100],
        age: None,
        least_reserve: None
    }));
}

/// The poser is heard faintly and acks nothing, and the relay has a word for it every minute.
#[test]
fn a_poser_under_a_spare_number_draws_a_tenth_of_a_relays_airtime() {
    let ((atlas, mut mesh), poser) = (lone_relay(), RelayId(8));
    let mut spent = Duration::ZERO;
    for second in 0..4 * 3600 {
        let now = at(second);
        if second % 60 == 0 {
            let speaker = Speaker::Relay { id: poser, scarcity: Default::default() };
            let (bytes, _) = wire::seal(&atlas, now, speaker, &Body::default());
            mesh.handle_frame(
                now,
                Heard { bytes: &bytes, tuning: Tuning { channel: 0, sf: Sf7 }, snr_db: -7.0 },
            );
            let (to, bytes) = (Address::Relay(poser), second.to_le_bytes().into());
            mesh.send(
                now,
                Port::Ledger,
                Parcel { to, urgency: Payment, class: Class::Order, purpose: Purpose::Orders, bytes },
            );
        }
        mesh.handle_timeout(now);
        if let Some(Command::Send(frame)) = mesh.poll_radio(now) {
            if frame.purposes.iter().any(|it| it.purpose != Purpose::Routing) {
                spent += frame.tuning.sf.time_on_air(frame.bytes.len());
            }
            mesh.handle_answer(now, Answer::Sent);
        }
    }
    // A tenth of four hours' 144 s, and the four that were saved up.
    assert!((10..20).contains(&spent.as_secs()), "{spent:?} were spent");
}
