//! The main timers and weights of the link and network layers. None of them bears on a promise.

use harrow_base::Duration;

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(secs: u64) -> Duration {
    Duration::from_secs(secs)
}

const fn minutes(minutes: u64) -> Duration {
    Duration::from_secs(60 * minutes)
}

// Channel access.

/// Long enough for a handset to turn round and be sensed at SF7.
pub const SLOT: Duration = millis(15);
/// A frame that is not expedited needs the channel clear twice, this far apart, so expedited ones get in first.
pub const SENSE_GAP: Duration = millis(30);
/// The contention window of such a frame. It grows by `WINDOW_GROWTH` each time that the channel is busy.
pub const WINDOW_MIN: Duration = millis(120);
pub const WINDOW_MAX: Duration = secs(5);
pub const WINDOW_GROWTH: f32 = 1.4;
/// How many slots a crowd's election has.
pub const ELECTION_SLOTS: u32 = 48;

/// A handset leaves the trade channel when it has heard no market for this long. That is how it finds that it has gone home.
pub const MARKET_SILENCE: Duration = secs(40);
/// Those who live beside a market take it to be open for this long after they heard anyone there.
pub const MARKET_MEMORY: Duration = minutes(5);

// Acknowledgements and retries on one hop.

/// How long each forwarding candidate has to be heard before the next takes over: a full frame, and a little.
pub const CANDIDATE_SLOT: Duration = millis(450);
/// How long an idle and a fully loaded relay hold an ack or a standard packet, so that it shares a frame.
pub const HOLD_MIN: Duration = millis(200);
pub const HOLD_MAX: Duration = secs(30);
/// A packet is tried this often in quick succession. After that it rests before each try, `REST_GROWTH` times as long each time.
pub const QUICK_TRIES: u32 = 4;
pub const REST_MIN: Duration = secs(10);
pub const REST_GROWTH: u32 = 3;
pub const REST_MAX: Duration = minutes(30);
/// How long one node keeps an expedited packet. Its sender has tried again by then.
pub const EXPEDITED_LIFETIME: Duration = secs(240);
/// An expedited packet that wanders, or is not acked, is given up. Copies of it would cost more than a retry.
pub const EXPEDITED_DETOURS_MAX: u8 = 5;
/// After its quick tries it rests this much longer each time.
pub const EXPEDITED_REST: Duration = millis(1000);
/// How often a relay tries it. A handset tries twice as often.
pub const EXPEDITED_TRIES_MAX: u32 = 6;
/// How long one node keeps any other packet.
pub const CUSTODY_LIFETIME: Duration = minutes(12 * 60);
/// How long a node knows a packet again, which outlasts the last hop's retries.
pub const DUPLICATE_MEMORY: Duration = minutes(20);
/// How long a packet waits before its route is worked out again, while that route is congested.
pub const BACKPRESSURE_WAIT: Duration = secs(60);

// Sharing a relay's airtime.

/// What only acks may spend. A relay that cannot ack has its neighbours send everything again.
pub const ACK_RESERVE: Duration = millis(1000);
/// What only expedited packets may spend: the least, and the most once they use `RESERVE_FULL_PACE` of the budget.
pub const RESERVE_MIN: Duration = secs(2);
pub const RESERVE_MAX: Duration = secs(11);
pub const RESERVE_FULL_PACE: f32 = 0.2;
/// Load is a moving average over this long.
pub const LOAD_MEMORY: Duration = minutes(10);
/// A handset forwards for others only while it has used less than this share of the last hour's budget.
pub const FORWARDING_PACE_MAX: f32 = 0.4;

// Routing. Costs are in seconds of an idle relay's airtime.

/// A second of a handset's airtime, in a large crowd.
pub const HANDSET_PRICE: f32 = 0.03;
/// A second of delay to an expedited packet, and to any other.
pub const EXPEDITED_DELAY_PRICE: f32 = 0.015;
pub const STANDARD_DELAY_PRICE: f32 = 0.008;
/// A relay's price grows by `e` to this power between idle and fully loaded.
pub const PRICE_STEEPNESS: f32 = 2.0;
/// The price of a relay that seems to be down. It is finite, so that a last resort is still tried.
pub const DOWN_PRICE: f32 = 100.0;
/// Each packet sees prices this much higher or lower, so that routes of about equal cost share the load.
pub const PRICE_JITTER: f32 = 0.25;
/// Links are planned as if this share of frames escaped loss and collision.
pub const CLEAR_SHARE: f32 = 0.88;

// Admission of standard and bulk packets.

/// A backlog of this long is one load level above full, and each doubling is one more.
pub const BACKLOG_UNIT_S: f32 = 60.0;
/// A packet is not sent to a relay at this load level, nor a bulk one from its source through a relay at the next.
pub const HOP_LEVEL_MAX: u8 = 14;
pub const BULK_LEVEL_MAX: u8 = 8;
/// Each time that a standard packet is considered at its source, it draws how much queueing it will accept, evenly on a
/// logarithmic scale between these. They are for a packet of `ADMISSION_BYTES`, and a shorter one accepts more.
pub const QUEUEING_ACCEPTED_S: (f32, f32) = (40.0, 320.0);
pub const ADMISSION_BYTES: usize = 30;
/// One that is turned away waits for half its age, from `BACKPRESSURE_WAIT` up to this.
pub const ADMISSION_WAIT_MAX: Duration = minutes(20);

// The time.

/// A node's own clock is left alone while it is this near to the agreed time.
pub const CLOCK_TOLERANCE: Duration = secs(1);
/// A relay's word on the time is dropped once another's is this much newer.
pub const TIME_VOTE_MEMORY: Duration = minutes(60);
/// A handset that has heard no report since its start asks for one after this long, or at once if it has lost the date.
pub const TIME_ASK_WAIT: Duration = secs(60);
/// It asks again after this long, which doubles with every second try.
pub const TIME_ASK_GAP: Duration = secs(21);

// Measuring links.

/// How far the survey is taken to be out, before anything has been heard.
pub const SURVEY_DEVIATION_DB: f32 = 3.5;
/// A link's estimate rests on about this many of the latest frames, and on none much older than `LINK_MEMORY`.
pub const LINK_SAMPLES_MAX: f32 = 24.0;
pub const LINK_MEMORY: Duration = minutes(6 * 60);
/// A relay advertises a link that is this far from the survey.
pub const ADVERTISED_ERROR_DB: f32 = 2.0;
/// A node keeps the advertisements of this many of the nearest relays, and each for this long.
pub const ADVERTISERS_MAX: usize = 16;
pub const ADVERTISEMENT_MEMORY: Duration = minutes(4 * 60);

// What nodes tell each other.

/// A relay adds a load report to a frame this often, and sends one in a frame of its own after `BEACON_GAP`.
pub const REPORT_GAP: Duration = secs(150);
pub const BEACON_GAP: Duration = minutes(5);
/// How many of the nearest relays a report covers, whatever the size of the network.
pub const REPORTED_RELAYS: usize = 20;
/// What was reported, or learnt from missed acks, fades over this long.
pub const NEWS_MEMORY: Duration = minutes(15);
/// A handset that has heard no relay for this long asks for a beacon.
pub const SILENCE_MAX: Duration = minutes(16);
/// How long a location update is believed, and how often it is sent again.
pub const LOCATION_MEMORY: Duration = minutes(4 * 60);
pub const LOCATION_REFRESH: Duration = minutes(150);
/// How long a handset is taken to be where a packet of its came from. Nobody will say when it leaves.
pub const SIGHTING_MEMORY: Duration = minutes(20);
/// A market counts as open for this long after a sign of life. It outlasts two lost beacons.
pub const MARKET_OPEN_MEMORY: Duration = minutes(15);
/// A handset waits this long before it tells of a move, in case it was mistaken.
pub const LOCATION_SETTLING: Duration = secs(20);
