//! The transport's parameters, by mechanism. No rule of safety rests on any of them.

/// `witness/drafts.rs`
pub mod drafts {
    use harrow_base::Duration;

    /// A seat passes the very same draft on once in this long. It is shorter than any asker's retry.
    pub const DUPLICATE_WINDOW: Duration = Duration::from_secs(20);
    /// Drafts. More than a seat has the airtime to pass on in that window.
    pub const REMEMBERED_MAX: usize = 64;
}

/// `wallet/visit.rs`
pub mod visit {
    use harrow_base::Duration;

    /// A market in trade announces a batch or a certificate every few seconds. A handset that has listened for this long
    /// and heard neither has left it.
    pub const SILENCE: Duration = Duration::from_secs(60);
    /// For so long after a visit, neighbours who stayed longer may still bring a payment's outcome home.
    pub const NEIGHBOURS_STAY: Duration = Duration::from_secs(3 * 3600);
    /// About how often they are asked for it.
    pub const ASK_NEIGHBOURS: Duration = Duration::from_secs(240);
    /// The strain of a market's relays is taken to fall by one step in this long, once they are out of earshot.
    pub const STRAIN_STEP: Duration = Duration::from_secs(5400);
    /// For so long after a visit, the stallholders are more likely at the market than at home.
    pub const STALLS_STAY: Duration = Duration::from_secs(3600);
    /// For so long after a visit, the relays may still be working off what the market left over.
    pub const MEMORY: Duration = Duration::from_secs(24 * 3600);
}

/// `wallet/receipts.rs`
pub mod receipts {
    use harrow_base::Duration;

    /// Receipts that fit in one frame.
    pub const PER_FRAME: usize = 28;
    /// A certificate may be shown several times within this, and one receipt answers them all.
    pub const REPEAT_GAP: Duration = Duration::from_secs(5);
    /// Airtime that a stall must have in hand for each reading after the first. A busy one can afford no second.
    pub const RESERVE_PER_READING: Duration = Duration::from_millis(4500);
    /// A stall with this much airtime in hand answers at once.
    pub const AMPLE_RESERVE: Duration = Duration::from_secs(11);
    /// Its bulletins are so many seconds apart for each second that it lacks of that.
    pub const GAP_PER_SHORTFALL: u32 = 3;
    /// On a narrow band they are at least this far apart, since they share the channel with orders.
    pub const NARROW_GAP: Duration = Duration::from_secs(100);
    /// A receipt is in so many bulletins, since one in four is missed,
    pub const BULLETINS: u8 = 3;
    /// if they are sent within this.
    pub const BULLETIN_LIFE: Duration = Duration::from_secs(600);
    /// Receipts that wait for a bulletin. It is more than the busiest stall takes in a rush.
    pub const LISTED_MAX: usize = 256;
}

/// `wallet/gossip.rs`
pub mod gossip {
    use harrow_base::Duration;

    /// Batches. A shopper pays in about ten.
    pub const BATCHES_MAX: usize = 16;
    /// How often a handset gives one batch's outcome. Anyone can ask, so this bounds the airtime that it gives away.
    pub const ANSWERS_MAX: u32 = 4;
    /// Neighbours who can all answer begin within this.
    pub const ANSWER_SPREAD: Duration = Duration::from_secs(4);
}

/// `wallet/admission.rs`. `journal/late-payments.md` has the trials.
pub mod admission {
    use harrow_base::Duration;

    /// The longest queue that a payment joins. In a longer one its aggregator would often go home with it.
    pub const QUEUE_MAX: Duration = Duration::from_secs(480);
    /// The same on a narrow band, where the aggregators' word that they still wait would fill the channel.
    pub const NARROW_QUEUE_MAX: Duration = Duration::from_secs(90);
    /// The share of that for a payment that spends takings. Its payer has a stall and will stay, while shoppers go home.
    pub const STALLHOLDERS_SHARE: f32 = 0.4;
    /// About how often a payment that waits for a market's queue looks at it again.
    pub const LOOK: Duration = Duration::from_secs(150);
    /// A payment accepts a queue that is longer by this share of its own wait, so the oldest go first.
    pub const AGE_SHARE: f32 = 0.05;
    /// Nobody is standing at a stall for a payment that has waited this long.
    pub const LATE_AGE: Duration = Duration::from_secs(600);
    /// Between a spot's slots for late payments. It doubles with each level of congestion.
    pub const SLOT_PERIOD: Duration = Duration::from_secs(600);
    /// Levels of congestion for each of the three steps of the relays' strain, and for word of a jam.
    pub const LEVELS_PER_STEP: f32 = 2.0;
    /// At this level the slots are over five hours apart, which outlasts a market.
    pub const LEVEL_MAX: u32 = 5;
    /// Orders are offered in this first part of a slot,
    pub const OFFERING: Duration = Duration::from_secs(30);
    /// and their batch leaves after this, which allows for clocks that differ.
    pub const GATHERING: Duration = Duration::from_secs(60);
    /// A slot lasts this long, for a second try and for the payments that did not fit in the first chain.
    pub const SLOT: Duration = Duration::from_secs(240);
}

/// `wallet/deliveries.rs`. `journal/late-payments.md` has the trials.
pub mod deliveries {
    use harrow_base::Duration;

    use crate::Backoff;

    /// Between two questions to a payee in earshot. They cost the relays nothing.
    pub const IN_EARSHOT: Backoff = Backoff::secs(8, 240);
    /// Questions in earshot before the first goes by relays. A crowded channel drops over half of them.
    pub const EARSHOT_TRIES: u32 = 8;
    /// The least retransmission timeout by relays: the last relay keeps looking for the payee for about this long.
    pub const TIMEOUT_MIN: Duration = Duration::from_secs(20);
    /// The same for a late payment's certificate, which crosses the valley to a busy market.
    pub const LATE_TIMEOUT_MIN: Duration = Duration::from_secs(600);
    /// And for a question about a market's payment, which queues among the texts.
    pub const LEFT_OVER_TIMEOUT_MIN: Duration = Duration::from_secs(3600);
    /// The longest timeout among idle relays, where silence means a loss or a payee who is switched off.
    pub const IDLE_TIMEOUT_MAX: Duration = Duration::from_secs(600);
    /// The same among busy relays, where it more likely means a queue.
    pub const BUSY_TIMEOUT_MAX: Duration = Duration::from_secs(3 * 3600);
    /// The timeout in a jam, for a try that went as a text. Relays keep one for this long.
    pub const JAM_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
    /// No money waits for a sale link, so it waits this long for a jam to clear.
    pub const LINK_JAM_WAIT: Duration = Duration::from_secs(20 * 3600);
    /// After this much silence a delivery gives up a payment's urgency.
    pub const URGENT_FOR: Duration = Duration::from_secs(1800);
    /// A payment that a lost handset made has most likely arrived, and the blank one's first airtime is for the next.
    pub const FORGOTTEN_WAIT: Duration = Duration::from_secs(300);
    /// A handset that has just started earns a try in about this long.
    pub const DRY_TIMEOUT_MIN: Duration = Duration::from_secs(80);
    /// Tries at a payee who has left the exchange. That is some hours, in case their handset is still on.
    pub const PARTING_TRIES: u32 = 48;
}

/// `wallet/pace.rs`. `journal/pacing.md` has the trials.
pub mod pacing {
    use harrow_base::Duration;

    /// How long the first payment of a market's batch should take.
    pub const DEADLINE: Duration = Duration::from_secs(82);
    /// Nine round trips in ten take less than this many times the mean.
    pub const SLOW_ROUND_TRIP: f32 = 1.3;
    /// A far ward's batches are the dearest, so its deadline does not make them more frequent than this.
    pub const INTERVAL_MIN: Duration = Duration::from_secs(55);
    /// Every ward's votes come in by the same few relays, which can afford one batch in this long all day.
    pub const INTERVAL_PER_WARD: Duration = Duration::from_secs(11);
    /// The longest that a batch is gathered for, and that a silent ward goes untried.
    pub const INTERVAL_MAX: Duration = Duration::from_secs(240);

    /// Away from a market the interval is at least this share of a market's,
    pub const QUIET_SHARE: f32 = 0.25;
    /// and all of it with so many payments overheard in two minutes,
    pub const BUSY_PAYMENTS: f32 = 40.0;
    /// or with relays that have spent this share of their budget.
    pub const BUSY_SCARCITY: f32 = 0.85;

    /// Batches that one ward may have in flight. A far ward needs this many for a rush.
    pub const WINDOW: f32 = 4.0;
    /// Between any two of a market's batches. Any closer, they collide in the relays and cost half as much again.
    pub const GAP_MIN: Duration = Duration::from_millis(1500);
    /// Added for the square of the congestion level. At the worst, which is 3, dry relays earn more than they spend.
    pub const GAP_PER_LEVEL: Duration = Duration::from_millis(2200);
    /// The same between two batches of one ward, by its hardest pressed witness.
    pub const WARD_GAP_PER_LEVEL: Duration = Duration::from_secs(6);
    /// Anyone can tell of a queue that is not there, so none is believed to be longer than this.
    pub const HEARD_QUEUE_MAX: Duration = Duration::from_secs(1200);
    /// Intervals are long enough that queues drain this many times faster than batches that are not full join them.
    pub const QUEUE_MARGIN: f32 = 1.3;
    /// The same for a ward's own limits, which batches from its villages share.
    pub const WARD_MARGIN: f32 = 2.5;

    /// A full frame's round trip is longer by this share: every echo of it is, and it travels in a rush.
    pub const FULL_FRAME_DELAY: f32 = 0.5;
    /// Among congested relays a batch may wait behind so many of the market's others.
    pub const TIMEOUT_GAPS: u32 = 4;
    /// With a longer gap, a lost batch was most likely dropped by a dry relay, and takes its turn in the queue.
    pub const HEAD_OF_QUEUE_GAP_MAX: Duration = Duration::from_secs(60);

    /// How often an aggregator tells its payers that their batch is still in hand. It is twice this in a rush,
    pub const ASSURANCE_GAP: Duration = Duration::from_secs(20);
    /// and grows with the wait, or a long queue of aggregators would fill the channel.
    pub const ASSURANCES_PER_WAIT: u32 = 5;
    pub const ASSURANCE_GAP_MAX: Duration = Duration::from_secs(180);
}

/// `wallet/room.rs`. `journal/gathering.md` has the trials.
pub mod rooms {
    use harrow_base::Duration;

    /// The least time between two roll calls, each of which answers all the offers since the last.
    pub const CALL_GAP: Duration = Duration::from_millis(500);
    /// Two aggregators who answered the same offers at the same moment would never hear each other, or be heard.
    pub const CALL_SPREAD: Duration = Duration::from_millis(200);
    pub const NAMINGS: u8 = 3;
    /// From an offer's leaving to giving up on an answer.
    pub const ANSWER_WAIT: Duration = Duration::from_millis(1000);
    /// The next offer is put off by up to this much for each that others were heard to make, so that a crowded
    /// room slows down rather than fills with repeats.
    pub const WAIT_PER_RIVAL: Duration = Duration::from_millis(400);
    pub const PAUSE_MAX: Duration = Duration::from_secs(10);
    /// A room in which so many offers draw no roll call has no aggregator. One does that in eight by chance.
    pub const SILENT_OFFERS: u32 = 2;
    /// An aggregator that has not taken an order after so many offers is given up on.
    pub const OFFERS_MAX: u32 = 10;
    /// In a crush, after up to so many more: an order that goes alone costs the relays as much as thirty.
    pub const CRUSH_OFFERS_MAX: u32 = 30;
    /// How long a stallholder who found no aggregator goes back to its customers for.
    pub const LOOK_AGAIN: Duration = Duration::from_secs(4);
    /// A new aggregator stays at least this long, in case the room has one already.
    pub const STAY_MIN: Duration = Duration::from_millis(1500);
    /// One who spent the headway in a crush still stays for this share of it, or a rush would end in scraps.
    /// On a narrow band it stays for all of it.
    pub const STAY_SHARE: f32 = 0.35;
    /// A payer who has waited long already can hurry a batch, down to so many times that.
    pub const HURRIED_STAYS: f32 = 1.8;
    /// How many signatures an aggregator will check for one batch. Each takes a handset two seconds.
    pub const CHECKS_MAX: u32 = 4;
    /// What a batch must leave spare to travel in one piece as a call or a certificate, and for that and the next order.
    pub const CALL_BYTES: usize = 3;
    pub const SPARE_BYTES: usize = CALL_BYTES + 5;

    /// How much longer than a batch interval a stallholder waits for a crowded room to take its order.
    pub const RELUCTANCE: Duration = Duration::from_secs(120);
}

/// `wallet/clerk/calls.rs`. `journal/square.md` has the trials.
pub mod calls {
    use harrow_base::Duration;

    /// Broadcasts of a certificate. One misses about one hearer in ten.
    pub const CALLS: usize = 4;
    /// A full batch most likely comes back in a rush, where one misses a third. More would only collide.
    pub const FULL_BATCH_CALLS: usize = 5;
    /// Between the first two. Each later gap is so many times longer, to outlast a payee's visit to a room.
    pub const FIRST_GAP: Duration = Duration::from_millis(1500);
    pub const GAP_GROWTH: f32 = 2.3;
    /// For so long it is broadcast again if a payer asks, in case its payees missed it too,
    pub const MEMORY: Duration = Duration::from_secs(600);
    /// but only so often in all, and with this much time between.
    pub const CALLS_MAX: usize = 10;
    pub const AGAIN_GAP: Duration = Duration::from_secs(8);
    /// Certificates that an aggregator keeps for that.
    pub const CERTIFICATES_MAX: usize = 8;
}
