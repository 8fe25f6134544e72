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
