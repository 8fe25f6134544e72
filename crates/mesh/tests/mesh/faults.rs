//! Parcels when relays die, the valley is cut, or someone misbehaves.

use std::sync::Arc;

use harrow_base::radio::{Heard, SpreadingFactor, Tuning};
use harrow_base::{Duration, Start};
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::keys::Card;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Steward};
use harrow_charter::{Charter, HandsetId, Link, RelayId, SiteId};
use harrow_mesh::wire::{self, Body, End, Hint, Hop, Piece, Speaker};
use harrow_mesh::{Atlas, Event, Port, Role};

use crate::valley::*;

#[test]
fn a_payment_goes_round_a_dead_relay_within_seconds() {
    always(|valley| {
        valley.switch_off(3);
        valley.send(1, address(5), Payment, b"votes");
        valley.run(20);
        assert!(valley.has(5, b"votes"));
    });
}

#[test]
fn a_payment_for_a_dead_relay_is_handed_back_and_the_relay_is_found_again() {
    always(|valley| {
        valley.switch_off(1);
        valley.send(0, address(1), Payment, b"votes");
        valley.run(8);
        assert!(
            valley
                .events
                .iter()
                .any(|(_, node, event)| *node == 0 && matches!(event, Event::Stranded { .. }))
        );
        assert_eq!(valley.with(0, |mesh, now| mesh.price_of(now, RelayId(1))), Some(None));
        valley.switch_on(1);
        valley.run(30);
        assert!(valley.with(0, |mesh, now| mesh.price_of(now, RelayId(1))).unwrap().is_some());
    });
}

/// As when a ward's power comes back, and each peer answers the waking witness with several frames.
#[test]
fn a_relay_does_not_spend_its_savings_on_one_that_has_just_started_and_cannot_afford_to_ack() {
    as_a_rule(|valley| {
        valley.switch_off(1);
        valley.run(900);
        valley.switch_on(1);
        valley.send(1, address(0), Payment, &[9; 75]);
        while !valley.has(0, &[9; 75]) {
            valley.run(1);
        }
        let (before, answers) = (valley.frames.len(), 0..8);
        answers.clone().for_each(|answer| valley.send(0, address(1), Payment, &[answer; 160]));
        valley.run(600);
        let sent =
            valley.frames[before..].iter().filter(|(_, node, it)| *node < RELAYS && it.bytes.len() > 160);
        valley.is_late = sent.count() > 2 * answers.len();
        assert!(answers.into_iter().all(|answer| valley.has(1, &[answer; 160])));
    });
}

#[test]
fn word_of_a_dead_relay_reaches_those_that_never_named_it_and_so_does_word_that_it_is_back() {
    as_a_rule(|valley| {
        let chat = |valley: &mut Valley, minutes| {
            for _ in 0..minutes * 3 {
                valley.send(4, address(0), Payment, b"votes");
                valley.send(4, address(7), Payment, b"votes");
                valley.run(20);
            }
        };
        let is_gone =
            |valley: &mut Valley| valley.with(1, |mesh, now| mesh.price_of(now, RelayId(5))) == Some(None);
        valley.switch_off(5);
        for number in 0..3 {
            valley.send(4, address(5), Payment, &[number]);
            valley.run(20);
        }
        chat(valley, 3);
        assert!(is_gone(valley));
        valley.switch_on(5);
        chat(valley, 2);
        // Old word dies at six minutes, whatever is lost.
        if is_gone(valley) {
            valley.is_late = true;
            chat(valley, 6);
        }
        assert!(!is_gone(valley));
    });
}

#[test]
fn texts_wait_out_a_cut_without_draining_the_relays_at_its_edge() {
    always(|valley| {
        valley.medium.cut(&[SiteId(0), SiteId(1), SiteId(2), WEST]);
        for number in 0..5 {
            valley.send(ANN, address(EVE), Text, &[number; 20]);
            valley.run(360);
        }
        assert!(valley.airtime(2..3) < Duration::from_secs(9));
        valley.medium.cut(&[]);
        valley.run(1500);
        assert!((0..5).all(|number| valley.has(EVE, &[number; 20])));
    });
}

#[test]
fn a_text_gets_through_heavy_rain() {
    nearly_always(|valley| {
        valley.medium.fade(14.0);
        valley.send(ANN, address(EVE), Text, b"wet");
        valley.run(3600);
        valley.assert_arrived(ANN, EVE, Text, b"wet");
    });
}

#[test]
fn a_text_waits_for_a_handset_that_is_off() {
    nearly_always(|valley| {
        valley.switch_off(EVE);
        valley.send(ANN, address(EVE), Text, b"when you wake");
        valley.run(1500);
        valley.switch_on(EVE);
        valley.run(900);
        valley.assert_arrived(ANN, EVE, Text, b"when you wake");
    });
}

#[test]
fn a_village_that_has_lost_its_relay_listens_for_the_next() {
    as_a_rule(|valley| {
        valley.switch_off(7);
        valley.run(3000);
        valley.send(ANN, address(EVE), Text, b"still there?");
        valley.send(ELI, address(ALF), Text, b"still here");
        valley.run(3600);
        valley.is_late = !valley.has(ALF, b"still here");
        valley.assert_arrived(ANN, EVE, Text, b"still there?");
        valley.assert_arrived(ELI, ALF, Text, b"still here");
    });
}

#[test]
fn a_flooder_gets_its_share_and_its_neighbour_is_not_held_up() {
    let mut valley = Valley::new(1);
    for round in 0..240u8 {
        for number in 0..4 {
            valley.send(ANN, address(2), Payment, &[[round, number]; 60].concat());
        }
        if round % 40 == 39 {
            valley.send(ALF, address(2), Payment, &[round]);
        }
        valley.run(15);
        assert!(round % 40 != 39 || valley.has(2, &[round]), "round {round}");
    }
    let flood = valley.events.iter().map(|(_, _, event)| match event {
        Event::Arrived { from, bytes, .. } if *from == address(ANN) => bytes.len(),
        _ => 0,
    });
    // Of the 115,000 bytes that it offered, to the two relays that hear it.
    assert!(flood.sum::<usize>() < 2 * 9200);
}

#[test]
fn a_member_cannot_draw_on_the_share_of_another() {
    let mut valley = Valley::new(1);
    valley.switch_off(ANN);
    valley.start(
        ANN,
        Role::Handset { id: HandsetId(1), secret: secret(ANN), forwards: true },
        Start::Founding,
    );
    valley.send(ANN, address(0), Payment, b"in Alf's name");
    valley.run(60);
    assert!(!valley.has(0, b"in Alf's name"));
}

/// Ann's is the steward's handset, and has a key that the charter does not list.
fn with_unproved_desk() -> Valley {
    let mut charter = Charter::clone(atlas(BAND).charter());
    charter.appoint(Steward { key: secret(ANN).enrol().key, handset: HandsetId(0) }, 0);
    let mut valley = Valley::of(Arc::new(Atlas::new(Arc::new(charter))), 1);
    valley.switch_off(ANN);
    valley.start(
        ANN,
        Role::Handset { id: HandsetId(0), secret: secret(EVE), forwards: true },
        Start::Founding,
    );
    valley
}

#[test]
fn a_relay_with_a_new_key_takes_an_unproved_question_and_not_the_text_beside_it() {
    let mut charter = Charter::clone(atlas(BAND).charter());
    charter.appoint(Steward { key: secret(MAX).enrol().key, handset: HandsetId(4) }, 0);
    let change = Change::Replace { relay: RelayId(0), card: Card::of(&secret(99)) };
    let charter = charter.amended(&Amendment::sign(change, &secret(MAX), &charter), &Pairings).unwrap();
    let mut valley = Valley::of(Arc::new(Atlas::new(Arc::new(charter))), 1);
    valley.switch_off(0);
    valley.start(0, Role::Relay { id: RelayId(0), secret: secret(99) }, Start::Founding);
    let [from, eve] = [ANN, EVE].map(|it| End::of(&valley.atlas, address(it)).unwrap());
    let hop = Hop::Relay { near: RelayId(0), far: None };
    let piece = |port, to, bytes: &[u8]| (hop, Piece::new(port, Text, from, to, bytes.into()));
    let pieces =
        vec![piece(Port::Ledger, End::Relay(RelayId(0)), b"a question"), piece(Port::Post, eve, b"a text")];
    let speaker = Speaker::Handset { id: HandsetId(0), spot: WEST, hint: Hint::NONE };
    let body = Body { pieces, proofs: vec![0], ..Body::default() };
    let (bytes, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
    valley.hear(0, &bytes, SpreadingFactor::Sf7, 6.0);
    valley.run(600);
    assert_eq!([valley.has(0, b"a question"), valley.has(EVE, b"a text")], [true, false]);
}

#[test]
fn the_stewards_handset_reaches_relays_unproved_and_nobody_else() {
    let mut valley = with_unproved_desk();
    valley.send(ANN, address(4), Text, b"an amendment");
    valley.send(ANN, address(EVE), Text, b"a text");
    valley.run(600);
    assert_eq!([valley.has(4, b"an amendment"), valley.has(EVE, b"a text")], [true, false]);
}

#[test]
fn a_replayed_frame_costs_a_relay_nothing() {
    let mut valley = Valley::new(1);
    valley.send(2, address(3), Payment, b"once");
    valley.run(5);
    let recorded: Vec<_> = valley.frames.iter().filter(|(_, node, _)| *node == 2).cloned().collect();
    let spent = valley.airtime(3..4);
    for _ in 0..300 {
        let (_, _, frame) = recorded.last().unwrap();
        let heard = Heard { bytes: &frame.bytes, tuning: frame.tuning, snr_db: 6.0 };
        valley.with(3, |mesh, now| mesh.handle_frame(now, heard));
        valley.run(1);
    }
    assert_eq!((valley.arrivals(3, b"once").len(), valley.airtime(3..4)), (1, spent));
}

#[test]
fn texts_still_move_through_a_relay_that_payments_would_drain() {
    let mut valley = Valley::new(1);
    for number in 0..720u16 {
        valley.send(2, address(3), Payment, &number.to_le_bytes().repeat(70));
        if number == 360 {
            valley.send(2, address(3), Text, b"a word in edgeways");
        }
        valley.run(5);
    }
    assert!(valley.has(3, b"a word in edgeways"));
}

#[test]
fn what_one_handset_sends_another_leaves_the_relays_airtime_for_a_wards_answer() {
    let mut valley = Valley::new(1);
    for number in 0..90u16 {
        valley.send(ANN, address(EVE), Payment, &number.to_le_bytes().repeat(50));
        valley.send(ALF, address(ELI), Payment, &number.to_le_bytes().repeat(50));
        valley.run(10);
    }
    let least = (0..RELAYS).filter_map(|relay| valley.with(relay, |mesh, now| mesh.reserve(now))).min();
    assert!((2..6).contains(&least.unwrap().as_secs()), "{least:?}");
    for number in 0..4 {
        valley.send(1, address(6), Payment, &[number; 150]);
    }
    valley.run(20);
    assert!(valley.has(6, &[0; 150]));
    valley.run(20);
    assert!((1..4).all(|number| valley.has(6, &[number; 150])));
    assert!(!valley.has(EVE, &89u16.to_le_bytes().repeat(50)));
}

#[test]
fn a_handset_is_found_where_all_that_it_hears_could_have_been_heard_at_home() {
    let mut survey = survey();
    let link = |to| Link { to, snr_db: -4.0, loss: 0.06 };
    survey.sites[HOLLOW.index()].links = vec![link(SiteId(6))].into();
    survey.sites[5].links.to_mut().retain(|link| link.to != HOLLOW);
    survey.sites[6].links.to_mut().push(link(HOLLOW));
    let atlas = atlas_of(BAND, survey, &[WEST, WEST, EAST]);
    for seed in 0..20 {
        let mut valley = Valley::of(atlas.clone(), seed);
        valley.carry(EVE, HOLLOW);
        valley.run(2 * 3600);
        valley.send(ANN, address(EVE), Payment, b"found you");
        valley.run(60);
        assert!(valley.has(EVE, b"found you"), "seed {seed}");
    }
}

#[test]
fn a_member_who_poses_as_a_relay_gets_no_more_than_a_share_and_the_true_relay_is_still_heard() {
    for seed in 0..10 {
        let mut valley = Valley::new(seed);
        let poser = valley.add_guest(MAX, MARKET);
        valley.start(poser, Role::Relay { id: RelayId(2), secret: secret(MAX) }, Start::Founding);
        for round in 0..1200u16 {
            valley.send(poser, address(3), Payment, &round.to_le_bytes().repeat(60));
            if round % 50 == 49 {
                valley.send(2, address(3), Text, &round.to_le_bytes());
            }
            valley.run(12);
        }
        valley.run(1800);
        let flood: usize =
            (0..1200u16).map(|round| valley.arrivals(3, &round.to_le_bytes().repeat(60)).len()).sum();
        // A member could have had 8,000 bytes and then 1,200 an hour, and a poser is found out after some thirty frames.
        assert!(flood * 130 < 8000 + 4 * 1200 + 30 * 130, "seed {seed}: {flood}");
        assert!((49..1200u16).step_by(50).all(|round| valley.has(3, &round.to_le_bytes())), "seed {seed}");
    }
}

#[test]
fn a_handset_cannot_send_in_the_name_of_another() {
    let mut valley = Valley::new(1);
    valley.switch_off(0);
    valley.send(ANN, address(0), Payment, b"from whom?");
    valley.run(1);
    let (_, _, frame) = valley.frames.iter().find(|(_, node, _)| *node == ANN).cloned().unwrap();
    valley.switch_off(ANN);
    valley.switch_on(0);
    let mut opened = wire::open(&valley.atlas, valley.now, &frame.bytes).unwrap();
    opened.body.pieces[0].1.from = End::Relay(RelayId(5));
    let (bytes, _) = wire::seal(&valley.atlas, valley.now, opened.speaker, &opened.body);
    valley.with(1, |mesh, now| {
        mesh.handle_frame(now, Heard { bytes: &bytes, tuning: frame.tuning, snr_db: 6.0 })
    });
    assert!(
        !valley
            .events
            .iter()
            .any(|(.., it)| matches!(it, Event::Overheard { from, .. } if *from == address(5)))
    );
}

/// A relay goes on speaking to a handset and takes nothing from it, as one does whose new key it has not heard of.
fn write_past_a_deaf_relay(valley: &mut Valley, handset: usize, relay: usize) {
    valley.start(relay, Role::Relay { id: RelayId::at(relay), secret: secret(MEG) }, Start::Founding);
    valley.send(handset, address(relay), Text, b"any news?");
    for _ in 0..360 {
        valley.send(relay, address(handset), Payment, b"I am here");
        valley.run(30);
    }
}

#[test]
fn a_text_goes_round_a_relay_that_is_heard_well_and_takes_nothing() {
    always(|valley| {
        write_past_a_deaf_relay(valley, MAX, 3);
        assert!(valley.has(3, b"any news?"));
    });
}

#[test]
fn a_text_that_the_only_relay_in_earshot_will_not_take_is_handed_back() {
    always(|valley| {
        write_past_a_deaf_relay(valley, HAL, 5);
        let is_handed_back =
            |(_, node, it): &(_, usize, Event)| *node == HAL && matches!(it, Event::Stranded { .. });
        assert!(valley.events.iter().any(is_handed_back));
    });
}

#[test]
fn a_handset_is_reached_by_a_relay_that_is_wrong_about_how_it_listens() {
    nearly_always(|valley| {
        let speaker = Speaker::Handset { id: HandsetId::at(EVE - RELAYS), spot: EAST, hint: Hint::NONE };
        let tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf8 };
        let (bytes, _) =
            wire::seal(&valley.atlas, valley.now, speaker, &Body { listening: tuning.sf, ..Body::default() });
        valley.with(7, |mesh, now| mesh.handle_frame(now, Heard { bytes: &bytes, tuning, snr_db: 14.0 }));
        valley.send(7, address(EVE), Text, b"at whatever speed");
        valley.run(2 * 3600);
        valley.assert_arrived(7, EVE, Text, b"at whatever speed");
    });
}
