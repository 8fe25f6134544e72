//! What relays leave to texts during a large market.

use harrow_base::{Duration, Start, Time};
use harrow_charter::Urgency::{Payment, Text};
use harrow_mesh::airtime::{Jams, Shares};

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
                far.hear(now, relay.ages(now));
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

#[test]
fn a_dear_opening_is_reported_while_the_savings_are_still_there() {
    let reserve_after_ten_minutes = |frame_ms| {
        let mut shares = Shares::new(&ATLAS, Start::Founding, NOON);
        for now in (0..30).map(|step| NOON + MINUTE / 3 * step) {
            shares.hear_full_batch(now);
            shares.spend(now, Duration::from_millis(frame_ms), Duration::ZERO);
        }
        assert!(shares.allowance(NOON + MINUTE * 10, false).of(Payment) > Duration::from_secs(10));
        shares.reserve(NOON + MINUTE * 10).as_secs()
    };
    assert_eq!([120, 220].map(reserve_after_ten_minutes), [14, 6]);
}
