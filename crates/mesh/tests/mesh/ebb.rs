//! What relays leave to texts during a large market, and how texts find the relays that have some.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Start, Time};
use harrow_charter::RelayId;
use harrow_charter::Urgency::{Payment, Text};
use harrow_mesh::airtime::{Jams, QueueDelay, Shares};
use harrow_mesh::wire::{self, Body, Speaker};

use crate::valley::*;

const NOON: Time = Time::from_secs(12 * 3600);
const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_market_ebbs_only_once_no_relay_has_called_it_full_for_most_of_an_hour() {
    let ebbs_after = |is_large: bool, full_minutes: [u32; 2]| {
        let (mut near, mut far) = ([Jams::default(), Jams::default()], Jams::default());
        (0..240).find(|&minute| {
            let now = NOON + MINUTE * minute;
            for (relay, full_minutes) in near.iter_mut().zip(full_minutes) {
                relay.note_market(now, is_large, minute < full_minutes);
                far.hear(now, relay.ages(now, QueueDelay::default()));
            }
            far.is_market_ebbing(now)
        })
    };
    assert!(matches!(ebbs_after(true, [10, 60]), Some(100..=110)));
    assert_eq!(ebbs_after(true, [10, 240]), None);
    assert_eq!(ebbs_after(false, [0, 0]), None);
}

/// Payments take half of the budget for two hours, and texts all that they may.
#[test]
fn in_the_ebb_texts_have_half_of_the_reserve_and_batches_are_not_slowed_for_it() {
    let play = |is_ebbing| {
        let mut shares = Shares::new(&ATLAS, Start::Founding, NOON);
        shares.is_ebbing = is_ebbing;
        let (frame, mut texts, mut least_reserve) = (Duration::from_millis(100), 0, Duration::MAX);
        for now in (0..360).map(|step| NOON + MINUTE / 3 * step) {
            shares.hear_full_batch(now);
            assert!(shares.allowance(now, true).of(Payment) > Duration::from_secs(3));
            shares.spend(now, frame, Duration::ZERO);
            if shares.allowance(now, true).of(Text) >= frame {
                shares.spend(now, frame, frame);
                texts += 1;
            }
            least_reserve = least_reserve.min(shares.reserve(now));
        }
        assert!(least_reserve > Duration::from_secs(10), "{least_reserve:?}");
        texts
    };
    let (full, ebbing) = (play(false), play(true));
    assert!(ebbing > 3 * full, "{full}, {ebbing}");
}

/// Relays 1 and 2 each join 0 to 3, and 1 has the better links.
#[test]
fn a_text_goes_round_a_relay_that_says_its_mail_waits() {
    let atlas = atlas_of(
        BAND,
        survey_of_relays(|low, high| match (low, high) {
            (0, 1) | (1, 3) => Some(10.0),
            (0, 2) | (2, 3) => Some(-6.0),
            (3.., _) => Some(10.0),
            _ => None,
        }),
        &HOMES,
    );
    let first_hop = |waited| {
        let (mut valley, mut jams) = (Valley::of(atlas.clone(), 0), Jams::default());
        jams.note_market(valley.now, true, true);
        let body = Body { jams: jams.ages(valley.now, QueueDelay::of(waited, true)), ..Body::default() };
        let speaker = Speaker::Relay { id: RelayId(1), scarcity: Default::default() };
        let (frame, _) = wire::seal(&atlas, valley.now, speaker, &body);
        valley.hear(0, &frame, Sf7, 10.0);
        assert_eq!(
            valley.with(0, |mesh, now| mesh.price_of(now, RelayId(1))),
            Some(Some(1.0)),
            "for a payment"
        );
        valley.send(0, address(3), Text, b"a text");
        valley.run(600);
        assert!(valley.has(3, b"a text"));
        let frames = valley.frames.iter().filter_map(|(at, _, it)| wire::open(&atlas, *at, &it.bytes).ok());
        let (hop, _) = frames.flat_map(|it| it.body.pieces).find(|(_, it)| it.bytes == b"a text").unwrap();
        hop.relays().next()
    };
    assert_eq!([Duration::ZERO, 10 * MINUTE].map(first_hop), [Some(RelayId(1)), Some(RelayId(2))]);
}
