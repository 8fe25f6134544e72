//! The mesh's parameters, by mechanism.

/// `route/estimate.rs`
pub mod estimate {
    /// Frames. What the survey's figure for a link is worth beside measurements.
    pub const PRIOR_WEIGHT: f32 = 0.7;
    /// dB. The survey pulls no harder on an estimate that is further from it than this, since some of its links are made up.
    pub const PRIOR_PULL_MAX_DB: f32 = 3.0;
    /// Frames. An estimate rests on about this many of the latest, so it follows a link that fades for a season.
    pub const FRAMES_MAX: f32 = 256.0;
    /// dB. Fading hardly ever puts a frame this far out, so such a frame halves the weight of those before it.
    pub const JUMP_DB: f32 = 10.0;
    /// dB. A frame that is this much louder than surveyed involves a handset that is wrong about its place.
    pub const MISPLACED_DB: f32 = 13.0;
    /// dB. What a handset takes off a link that it has never heard, for each ack that was sure to come and did not.
    pub const MISS_DB: f32 = 2.0;
    /// dB. A link over which nothing is heard is taken to be no weaker than this, so that it is still tried at SF10.
    pub const SILENT_DB: f32 = -13.5;
    /// A handset forgets at this rate, since it may never again use a link that it thinks is poor.
    pub const HALF_LIFE: harrow_base::Duration = harrow_base::Duration::from_secs(6 * 3600);
}

/// `route/record.rs`
pub mod record {
    /// A way that has failed is tried again as this passes. A relay that is short of airtime sends about ten frames in it.
    pub const MEMORY: harrow_base::Duration = harrow_base::Duration::from_secs(3600);
    /// Acked frames. What the link's promise is worth beside the record, so that one loss changes no route.
    pub const PRIOR_FRAMES: f32 = 2.0;
}

/// `relay/measurements.rs`, `relay/link_state.rs` and `handset/sounding.rs`
pub mod link_state {
    use harrow_base::Duration;

    /// The mean time between a spot's soundings. Its faintest useful links are then known to 1.5 dB within a night.
    pub const SPOT_SOUNDING_INTERVAL: Duration = Duration::from_secs(240);
    /// The same for one handset, at least. That is 8 s of its airtime a day.
    pub const SOUNDING_INTERVAL_MIN: Duration = Duration::from_secs(3600);
    /// How often a relay brings its atlas up to date.
    pub const REVIEW_INTERVAL: Duration = Duration::from_secs(300);
    /// Frames of one link that count between two reviews. Without a limit, an hour of rain on market day would outweigh a week.
    pub const SAMPLES_PER_REVIEW: u8 = 8;
    /// Reviews without a frame after which a link is silent, if it was never heard or is not in the survey: one hour.
    pub const UNHEARD_REVIEWS: u16 = 12;
    /// The same for any other link: six hours.
    pub const SILENT_REVIEWS: u16 = 72;
    /// A link that the survey lacks is used once it has been heard in so many reviews. A stray frame opens no route.
    pub const NEW_LINK_REVIEWS: u16 = 4;
    /// A market that is on sends so many frames that a review counts as this many. One that is shut counts none.
    pub const MARKET_REVIEW_WEIGHT: u16 = 4;
    /// A relay rebuilds its atlas when the squared changes in its links' chances add up to this,
    pub const CHANGE_TO_APPLY: f32 = 0.03;
    /// and advertises them at this: one link by 0.55, or eight by 0.2.
    pub const CHANGE_TO_ADVERTISE: f32 = 0.3;
    /// Between one relay's advertisements. It bounds flooding at about 6% of a relay's budget.
    pub const ADVERTISING_INTERVAL_MIN: Duration = Duration::from_secs(3600);
    /// An advertisement is sent again after this long, for relays that have restarted or missed it.
    pub const REFRESH_INTERVAL: Duration = Duration::from_secs(10 * 3600);
    /// It is dropped after this long, so two refreshes may be missed.
    pub const ADVERTISEMENT_LIFE: Duration = Duration::from_secs(32 * 3600);
    /// Kilometres. How far an advertisement is flooded: as far as the longest echoed hop.
    pub const FLOOD_RADIUS_KM: f64 = 8.0;
    /// A relay passes an advertisement on if a frame at SF7 is expected to reach this many relays that lack it.
    pub const FLOOD_GAIN_MIN: f32 = 0.4;
    /// It first waits up to this long, and less the more it would reach, so that the best placed goes first.
    pub const FLOOD_DELAY: Duration = Duration::from_secs(60);
}

/// Cooperative forwarding: neighbours pass mail on to a reader whom its holder does not reach.
pub mod forwarding {
    use harrow_base::Duration;

    /// A link that works this often is tried alone first, and a reader who misses every try over it is not there.
    pub const SURE_CHANCE: f32 = 0.7;
    /// A direct try costs no relay anything, so it is worth making at long odds.
    pub const DIRECT_CHANCE_MIN: f32 = 0.12;
    /// And at longer odds with neighbours' help, since each of them has its own luck with fading.
    pub const HELPED_CHANCE_MIN: f32 = 0.005;
    /// One candidate's turn: a text's frame and its ack.
    pub const SLOT: Duration = Duration::from_millis(150);
    /// The turns that pass first, in which the holder says so if the reader has answered it.
    pub const SLOTS_FIRST: u32 = 5;
    /// The head start of candidates at the reader's own spot, in turns.
    pub const SLOTS_AHEAD: u32 = 12;
    /// How many of a spot's residents are candidates, after a loud frame and after a faint one that few have heard. Each that
    /// misses the others' frames repeats them for nothing.
    pub const CANDIDATES: [u32; 2] = [8, 40];
    /// A frame this near the floor is faint.
    pub const FAINT_MARGIN_DB: f32 = 2.0;
    /// How long a holder leaves the candidates before it tries again: nearly all of their turns.
    pub const WAIT: Duration = Duration::from_secs(6);
}

/// Store-carry-forward: villagers keep copies of mail, and bring them to the market and home.
pub mod carrying {
    use harrow_base::Duration;

    /// What one handset keeps: about an hour of a large village's mail.
    pub const COPIES_MAX: usize = 128;
    pub const BYTES_MAX: usize = 4000;
    /// A shopper's visit and the way home.
    pub const COPY_LIFE: Duration = Duration::from_secs(4 * 3600);
    /// How many pieces' fates are remembered, at 16 bytes each: a large village's in two hours.
    pub const FATES_MAX: usize = 512;
    /// And who brought how many, at 8 bytes each.
    pub const BRINGERS_MAX: usize = 256;
    /// How many copies one query lists. A traveller mostly has about four that the one before had not.
    pub const QUERY_DIGESTS: usize = 16;
    /// How long a traveller goes on trying what it was the first to bring.
    pub const BROUGHT_LIFE: Duration = Duration::from_secs(3600);
    /// A piece that was tried in vain is not forwarded again for this long.
    pub const TRIED_MEMORY: Duration = Duration::from_secs(1200);
    /// How long a copy, or a query, may wait for the channel.
    pub const TASK_LIFE: Duration = Duration::from_secs(900);
    /// One who was heard in the square is taken to be there for between one and two of these. A shopper pays every ten minutes.
    pub const PRESENCE_SPAN: Duration = Duration::from_secs(1200);
    /// The same for one who was paid there. A quiet stall makes a sale or two an hour.
    pub const STALL_SPAN: Duration = Duration::from_secs(7200);
    /// Long enough for a newcomer to be sure of its place.
    pub const SETTLING: Duration = Duration::from_secs(8);
    /// How many of a village's handsets may answer each time that a question is asked. A third of them are in earshot.
    pub const RESPONDERS: [f32; 3] = [8.0, 20.0, 50.0];
    /// How many of the market town's would take a text from its outskirts into the square: after a loud frame, and a faint one.
    pub const OUTSKIRTS_BRINGERS: [f32; 2] = [3.0, 12.0];
    /// Answers are spread over this, so that the first can suppress the rest.
    pub const ANSWER_SPREAD: Duration = Duration::from_millis(700);
    /// An answer may miss one opening of its village's time slot.
    pub const ANSWER_LIFE: Duration = Duration::from_secs(27);
    /// How many of the latest deliveries a traveller reports: those since the last few travellers.
    pub const NEWS_MAX: usize = 32;
}

/// While a market is on, mail waits at its source for a way that needs no relay.
pub mod backpressure {
    use harrow_base::Duration;

    /// A market is on once a relay has heard so many visitors from other villages in its square, within this span.
    pub const VISITORS_MIN: usize = 16;
    pub const VISITORS_SPAN: Duration = Duration::from_secs(600);
    /// With so many it is large, until it ends. At a smaller one, mail waits only this long for a traveller.
    pub const LARGE_VISITORS_MIN: usize = 128;
    pub const SMALL_MARKET_WAIT: Duration = Duration::from_secs(1800);
    /// Visitors are counted over this span, in which nearly every shopper pays.
    pub const CENSUS_SPAN: Duration = Duration::from_secs(1200);
    /// A market is full while it has this share of its largest count. When word of that has died, about two thirds are left.
    pub const FULL_SHARE: f32 = 0.85;
    /// A crowd that has sent no batch for this long is no longer a market. Stalls are set up well within it.
    pub const IDLE_CROWD_MAX: Duration = Duration::from_secs(4 * 3600);
    /// dB. A visitor is heard this much louder than from their home, which fading and a wrong survey hardly ever explain.
    pub const VISITOR_MARGIN_DB: f32 = 14.0;
    /// Relays that use more than this share of their budget have none to spare from a market's payments.
    pub const BUSY_SHARE: f32 = 0.35;
    /// A text that goes further takes over four hops, and goes by way of the market if it can.
    pub const FAR_KM: f64 = 7.0;
    /// It then waits this long for each journey, with the wait for its traveller, for word that it has.
    pub const JOURNEY_WAIT: Duration = Duration::from_secs(3600);
    /// Any member can claim that a market is on, so nothing waits for longer than a stallholder's day.
    pub const WAIT_MAX: Duration = Duration::from_secs(7 * 3600);
    /// How often mail that waits is considered again.
    pub const REVIEW: Duration = Duration::from_secs(240);
    /// A text for a neighbour is tried in earshot for this long before it costs a busy relay anything,
    pub const NEIGHBOUR_WAIT: Duration = Duration::from_secs(600);
    /// and then about this often for as long as it waits.
    pub const RETRY_MAX: Duration = Duration::from_secs(2700);
    /// One who has been in another village for less than this is taken to be passing through.
    pub const PASSAGE: Duration = Duration::from_secs(3600);
}

/// `handset/lookout.rs` and `route/landing.rs`
pub mod lookouts {
    use harrow_base::Duration;

    /// An idle handset in a market listens on the answer channel for this long,
    pub const WATCH: Duration = Duration::from_secs(5);
    /// and then on the common channel for about this long. So a tenth of the crowd is on watch.
    pub const REST: Duration = Duration::from_secs(45);
    /// How many a relay counts on at each of a market's spots. Its record of their echoes corrects that.
    pub const PER_SPOT: u8 = 14;
    /// Those that heard an answer contend for it in so many slots, of which the later are geometrically likelier (Sift).
    pub const SLOTS: u32 = 24;
    /// The most contenders that the slots are drawn for. Up to this many, one wins alone seven times in eight.
    pub const CONTENDERS_MAX: f32 = 200.0;
    /// A contender senses at least this often, which is less than the shortest answer takes.
    pub const SENSE_INTERVAL: Duration = Duration::from_millis(50);
    /// After its first copy, the winner waits each of these for an ack and then sends another: on the answer channel,
    /// or if the flag is set on the common channel, where an aggregator listens once it has stopped waiting.
    pub const REPEATS: [(Duration, bool); 5] = [
        (Duration::from_millis(300), false),
        (Duration::from_millis(500), true),
        (Duration::from_millis(1500), false),
        (Duration::from_millis(2500), false),
        (Duration::from_millis(500), true),
    ];
    /// The sender is sent copies that are strong enough for it to hear one with this chance.
    pub const CONFIRMED_CHANCE: f32 = 0.96;
}

/// `relay/exits.rs` and `handset/exits.rs`
pub mod exits {
    use harrow_base::Duration;

    /// A ward's exit rides on a frame this often at most. It takes five bytes.
    pub const INTERVAL_MIN: Duration = Duration::from_secs(45);
    /// If none has for this long while the ward trades, it gets a beacon.
    pub const INTERVAL_MAX: Duration = Duration::from_secs(150);
    /// A full frame and a copy at SF10, in case no deputy hears it, and what a handset needs afterwards to announce its
    /// certificate. One that has less sends its batch to a relay in the square, which acks it.
    pub const OWN_COPIES_HEADROOM: Duration = Duration::from_secs(5);
    /// After this long a handset chooses for itself again, by the survey.
    pub const LIFE: Duration = Duration::from_secs(600);
}

/// `handset/departure.rs`. `journal/departures.md` has the trials.
pub mod departure {
    use harrow_base::Duration;

    /// A common channel that is busy for this share of the time has several frames a second,
    pub const BUSY_LOAD: f32 = 0.2;
    /// and is taken to stay so for this long.
    pub const BUSY_MEMORY: Duration = Duration::from_secs(600);
    /// After this long on another channel without a frame from the market, a handset listens there,
    pub const SILENCE: Duration = Duration::from_secs(15);
    /// for up to this long.
    pub const PROBE: Duration = Duration::from_secs(6);
}

/// `peek.rs`
pub mod peek {
    use harrow_base::Duration;

    /// A handset that listens above SF7 turns to SF7 this often,
    pub const PERIOD: Duration = Duration::from_secs(24);
    /// for this long, in which a market has several frames.
    pub const LENGTH: Duration = Duration::from_secs(3);
    /// How far a relay's date may be from the one that its handsets go by. A full frame at SF7 is shorter.
    pub const GUARD: Duration = Duration::from_millis(700);
    /// The longest frame at SF10.
    pub const SLOW_FRAME: Duration = Duration::from_secs(2);
}

/// `handset/edge.rs`. `journal/reaching-the-payee.md` has the trials.
pub mod edge {
    /// A frame is faint within this of the weakest that can be heard. Fading then loses many like it.
    pub const FAINT_MARGIN_DB: f32 = 3.0;
    /// A handset is at the edge if more of the crowd's frames than this are faint. Between ends that lose half of each other's, a tenth are.
    pub const FAINT_SHARE: f32 = 0.03;
    /// That share is taken over about so many frames, which is a minute or two of a market's.
    pub const FRAMES: f32 = 128.0;
}
