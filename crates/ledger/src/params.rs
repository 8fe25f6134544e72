//! The timers of a payment's path. None of them bears on safety.

use harrow_base::Duration;

use crate::turn::Backoff;

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(secs: u64) -> Duration {
    Duration::from_secs(secs)
}

// The retransmission timer, in `Turn::overdue_at`.

/// What a ward is given to collect its votes, and how many one-way delays the path is given besides.
pub const ANSWER_TIME: Duration = secs(15);
pub const ROUND_TRIP_MARGIN: f32 = 2.0;
/// What it is given on top where a relay has no airtime left.
pub const DRY_WAIT: Duration = secs(150);
/// What a request that can wait is given by idle relays, and how much more by relays that have spent their budget.
pub const IDLE_WAIT: Duration = secs(60);
pub const LOADED_WAIT: Duration = secs(1800);
/// The wait doubles with each try, up to the first where relays are idle and the second where they are spent.
pub const IDLE_RETRY_WAIT_MAX: Duration = secs(600);
pub const RETRY_WAIT_MAX: Duration = secs(2400);

// The batch interval, in `wallet/pacing.rs`.

/// How long a batch collects orders when a relay on its path has no airtime left. It falls with the square of the congestion.
pub const CONGESTED_PATIENCE: Duration = secs(200);
/// And this much longer at a market, where trade starts faster than its congestion can be measured.
pub const MARKET_PATIENCE: Duration = secs(45);
/// With less patience than this it is not worth looking for an aggregator.
pub const PATIENCE_USEFUL: Duration = secs(4);
/// The weight of each reply's congestion mark, and how long what was learnt takes to fade.
pub const CONGESTION_GAIN: f32 = 0.35;
pub const CONGESTION_MEMORY: Duration = secs(900);

// Handing an order to an aggregator.

/// An aggregator acks all that were offered within this in one frame.
pub const ACK_DELAY: Duration = millis(350);
/// From an offer's leaving to the next, if no ack comes.
pub const OFFER_WAIT: Duration = millis(700);
/// After so many offers with no aggregator heard, a payer becomes one. A stall, which must listen for its
/// customers' certificates, first waits a while for somebody else to.
pub const OFFERS_UNANSWERED: u32 = 3;
pub const STALL_OFFERS_UNANSWERED: u32 = 8;
/// From an offer that was not acked to the next, for a stall or on a crowded channel.
pub const OFFER_GAP: Backoff = Backoff::secs(1, 16);
/// How often an aggregator sends one batch. After that its payers offer their orders again.
pub const BATCH_SENDINGS: u32 = 4;
/// A lease outlasts the timeout of the sending that it covers by this much, which is time to renew it.
pub const LEASE_SLACK: Duration = secs(20);
/// The longest lease, and the longest pause for another aggregator's batch, that is believed.
pub const LEASE_MAX: Duration = secs(1500);
pub const PAUSE_MAX: Duration = secs(240);
/// How long a batch that was held back listens for an older one, once it has said that it goes next.
pub const CLAIM_WAIT: Duration = millis(2500);
/// Batches that were held back take their turns over this long.
pub const LEAVING_SPREAD: Duration = secs(8);
/// When a certificate is announced on the trade channel, from the moment that it is made.
pub const ANNOUNCEMENTS: [Duration; 3] = [millis(0), millis(1200), secs(9)];

// Collecting votes.

/// How long a witness keeps a tally waiting for a crowd to repeat the batch, and then for what it has asked for.
pub const REPEAT_WAIT: Duration = millis(2500);
pub const FETCH_WAIT: Duration = secs(4);
/// A witness sends one certificate to one spot at most once in this long, however many ask for it there.
pub const ANSWER_MEMORY: Duration = secs(180);
/// A witness starts something round its ward when it has the first of these in hand, and otherwise once in the second.
pub const ADMISSION: (Duration, Duration) = (secs(2), secs(150));
/// The same while fewer than five seats seem to be up, awake and able to send.
pub const ADMISSION_IN_DOUBT: (Duration, Duration) = (secs(6), secs(400));
/// A request that serves one payer needs this much more in hand, and one that serves many needs a share of it.
pub const LONE_HEADROOM: Duration = secs(2);
/// Each payer counts as having waited this long already, so a large batch goes before a lone request that came first.
pub const ADMISSION_HEAD_START: Duration = secs(300);
/// How often what waits is looked at.
pub const ADMISSION_POLL: Duration = secs(5);

// A payer's own retries, and receipts.

/// From one broadcast question at a market to the next, and how many are asked before the relays are troubled.
pub const ASK_NEARBY: Backoff = Backoff::secs(4, 60);
/// How far each question that is overheard puts off a payer's next.
pub const QUESTION_SPACING: Duration = millis(700);
pub const ASKS_NEARBY: u32 = 6;
/// From an objection, or an order's lease running out, to the next try.
pub const REORDER: Backoff = Backoff::secs(2, 900);
/// One that has been paid at a market is taken to be a stall for this long.
pub const STALL_MEMORY: Duration = secs(3 * 3600);
