//! Payments come first and have a reserve. Texts have the rest, and a floor. Errands have what is spare.

use harrow_base::radio::Band;
use harrow_base::{Duration, Start, Time};
use harrow_charter::Urgency;

use super::{Duty, Scarcity};

/// The share of the burst that texts leave for a rush of payments.
const RESERVE_SHARE: f32 = 0.5;
/// The share of the burst that errands leave for the other two.
const ERRAND_RESERVE_SHARE: f32 = 0.51;
/// The share of the budget that texts get however many payments there are.
const TEXT_FLOOR_SHARE: f32 = 0.25;
/// How much of their floor texts can save up: a full frame at any spreading factor.
const TEXT_CREDIT_MAX: Duration = Duration::from_millis(1900);
/// What payments leave for a text that is waiting on its floor: a full frame at SF7.
const TEXT_TURN: Duration = Duration::from_millis(350);

/// What is always left for acks. A relay that cannot ack is sent everything again.
const ACK_RESERVE: Duration = Duration::from_millis(150);
/// The pace of this last share of the window tells early that a relay is getting busy.
const LATELY_SHARE: f32 = 0.2;

pub struct Shares {
    duty: Duty,
    text_credit: (Time, Duration),
}

/// The longest frame that each urgency may start now.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub headroom: Duration,
    by_urgency: [Duration; 3],
}

impl Allowance {
    pub fn of(self, urgency: Urgency) -> Duration {
        self.by_urgency[urgency as usize]
    }
}

impl Shares {
    pub fn new(band: &Band, start: Start, now: Time) -> Self {
        Self { duty: Duty::new(band, start, now), text_credit: (now, TEXT_CREDIT_MAX) }
    }

    pub fn allowance(&self, now: Time, texts_wait: bool) -> Allowance {
        let headroom = self.duty.headroom(now);
        let above = |share| headroom.saturating_sub(self.duty.burst().mul_f32(share));
        let credit = self.text_credit(now);
        let turn = if texts_wait && credit >= TEXT_TURN { TEXT_TURN } else { Duration::ZERO };
        let text = above(RESERVE_SHARE).max(credit.min(headroom.saturating_sub(ACK_RESERVE)));
        Allowance {
            headroom,
            by_urgency: [headroom.saturating_sub(turn + ACK_RESERVE), text, above(ERRAND_RESERVE_SHARE)],
        }
    }

    /// `on_texts` is the part of `airtime` that did not go on payments.
    pub fn spend(&mut self, now: Time, airtime: Duration, on_texts: Duration) {
        self.duty.spend(now, airtime);
        self.text_credit = (now, self.text_credit(now).saturating_sub(on_texts));
    }

    /// `backlog` is the airtime that waiting payments and texts will take.
    pub fn scarcity(&self, now: Time, backlog: Duration) -> Scarcity {
        let burst = self.duty.burst();
        // This is 1 where the reserve begins, and 2 when that is gone too.
        let drained = (1.0 - self.duty.headroom(now).div_duration_f32(burst)) / (1.0 - RESERVE_SHARE);
        let pace = self.duty.pace(now, 1.0).max(self.duty.pace(now, LATELY_SHARE));
        let busy = (0.9 * pace.max(drained)).min(0.9) + (backlog.div_duration_f32(burst) / 2.0).min(0.2);
        Scarcity::from_share(busy + 0.5 * (drained - 1.0).max(0.0))
    }

    /// The share of the budget that the last window has used.
    pub fn spent(&self, now: Time) -> f32 {
        self.duty.pace(now, 1.0)
    }

    /// About how long it takes to earn this much airtime.
    pub fn time_to_earn(&self, airtime: Duration) -> Duration {
        airtime.div_f32(self.duty.even_share().max(1e-6))
    }

    fn text_credit(&self, now: Time) -> Duration {
        let (at, credit) = self.text_credit;
        (credit + now.since(at).mul_f32(self.duty.even_share() * TEXT_FLOOR_SHARE)).min(TEXT_CREDIT_MAX)
    }
}
