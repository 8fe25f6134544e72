//! Relays whose numbers are spare ones in the hearer's charter.

use std::sync::Arc;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Heard, Tuning};
use harrow_base::{Dice, Start, Time};
use harrow_charter::Urgency::Payment;
use harrow_charter::{Address, Charter, RelayId};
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
        bytes: vec![1; 100]
    }));
}
