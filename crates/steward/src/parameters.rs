//! The parameters of the steward's mechanisms, each with its reason.

/// How relays find that a neighbour has died, and tell the desk. The waits add up to about 40 minutes.
pub(crate) mod watchdog {
    use harrow_base::Duration;
    use harrow_payments::Backoff;

    use crate::pace::Bucket;

    /// How often a relay looks itself and its neighbours over. It is also the gap between pings.
    pub const CHECK_GAP: Duration = Duration::from_secs(240);
    /// A neighbour that has not been overheard for this long, which is three of its beacons, is pinged.
    pub const SILENCE_MAX: Duration = Duration::from_secs(1500);
    /// So many pings in vain make it silent. One in ten is lost by chance.
    pub const PINGS: u8 = 3;
    /// A silent one is still pinged this often, since it may come back out of earshot, or be mute and need telling.
    pub const SILENT_PING_GAP: Duration = Duration::from_secs(1800);
    /// An alarm is repeated until the desk, which may be off for the night, has acknowledged it.
    pub const ALARM_AGAIN: Backoff = Backoff::secs(240, ALARM_GAP_MAX.as_secs());
    pub const ALARM_GAP_MAX: Duration = Duration::from_secs(2400);
    /// Bounds what a fault that comes and goes can cost. An alarm and its acknowledgement cross the valley.
    pub const NEW_ALARMS: Bucket = Bucket { gap: Duration::from_secs(1800), saved_max: 4 };
}

/// How a member finds out which of their witnesses answer.
pub(crate) mod roll_call {
    use harrow_base::Duration;

    /// A ping and its answer cross an idle valley well within this.
    pub const CALL_GAP: Duration = Duration::from_secs(60);
    /// A silent seat is called so many times, since one call in ten is lost by chance.
    pub const CALLS: u32 = 3;
    /// Relays that start together spend all the airtime that they earn on catching up, for up to this long.
    pub const START_UP: Duration = Duration::from_secs(900);
    /// Between the calls that wait for that.
    pub const START_UP_GAP: Duration = Duration::from_secs(180);
    /// From the start of one roll call to the next. It bounds the airtime that a member can have the relays spend.
    pub const REST: Duration = Duration::from_secs(300);
}

/// How the desk judges relays that no neighbour speaks for.
pub(crate) mod health {
    use harrow_base::Duration;

    /// After so many questions in vain, with the valley idle, a relay's neighbours are asked too,
    pub const VAIN_TO_SUSPECT: u32 = 2;
    /// and after so many, which take about 12 minutes, it is silent.
    pub const VAIN_TO_CONCLUDE: u32 = 4;
    /// A question counts only if the desk has heard some relay within this, which is just over one beacon's gap.
    pub const IN_TOUCH_GAP: Duration = Duration::from_secs(500);
    /// The desk itself asks a relay this often once all its watchers are silent.
    pub const UNWATCHED_GAP: Duration = Duration::from_secs(1800);
    /// An alarm that is dated further from the desk's date than this is a replay.
    pub const ALARM_AGE_MAX: Duration = Duration::from_secs(1800);
}

/// Audits that the desk begins by itself.
pub(crate) mod audits {
    use harrow_base::Duration;

    /// A ward keeps each payment's certificate for five days, which leaves two for a desk that is off or a busy valley.
    pub const GAP: Duration = Duration::from_secs(3 * 86_400);
    /// After one that was incomplete.
    pub const RETRY_GAP: Duration = Duration::from_secs(86_400);
    /// How often the desk sees whether one is due. The first look waits for the questions that follow a start.
    pub const LOOK_GAP: Duration = Duration::from_secs(2 * 3600);
    /// Four months of them, which in a valley of 4,000 take about 10 MB.
    pub const KEPT_MAX: usize = 40;
}

/// How the desk has amendments decided.
pub(crate) mod deciding {
    use harrow_base::Duration;
    use harrow_payments::Backoff;

    pub const AGAIN: Backoff = Backoff::secs(40, 3600);
    /// A seat that has been asked so often in vain, which takes about six minutes, is silent.
    pub const ASKINGS: usize = 4;
    /// A circuit of five seats is back within this, beside its time on air.
    pub const CIRCUIT_WAIT: Duration = Duration::from_secs(25);
    /// The stops of a circuit, and the acks and repeats that it draws from the desk.
    pub const CIRCUIT_OVERHEAD_BYTES: usize = 100;
    /// Room for the longest single change, which is a move. It costs the desk and each seat about 0.9 s at SF7.
    pub const RUN_BYTES_MAX: usize = 450;
    /// Between the bids of a desk that keeps being outbid. The first is made at once.
    pub const BID_AGAIN: Backoff = Backoff::secs(30, 1800);
    /// So that no lie can use up the terms. It is years of starts.
    pub const TERM_STEP_MAX: u32 = 1 << 12;
    /// An amendment that some relay in reach holds has come within this long.
    pub const FETCHING_MAX: Duration = Duration::from_secs(1800);
    /// So many numbers are given up in one run, whatever a seat claims.
    pub const LAPSES_MAX: u32 = 1024;
}

/// How the desk has a member's witnesses hold their payments.
pub(crate) mod holds {
    use harrow_base::Duration;
    use harrow_payments::Backoff;

    /// A witness that does not answer may be the one that the thief needs, so the gaps stay short.
    pub const AGAIN: Backoff = Backoff::secs(40, 640);
    /// A leaving concerns every relay and stops no thief, so its hold is sent only if the decision is this late.
    pub const LEAVING_WAIT: Duration = Duration::from_secs(900);
    /// It makes good a witness's lost disk, where too few of its peers can.
    pub const RENEWAL_GAP: Duration = Duration::from_secs(6 * 3600);
    /// So many fit in one frame with the rest of the question.
    pub const PAGE_MAX: usize = 12;
    /// An answer to a question before the last so many is dropped.
    pub const OPEN_MAX: usize = 8;
}

/// How the desk has a package countersigned.
pub(crate) mod countersigning {
    use harrow_base::Duration;

    /// A question and its answer cross an idle valley well within this.
    pub const GAP: Duration = Duration::from_secs(60);
    /// A silent relay is asked so many times, which the steward waits for.
    pub const ASKINGS: u32 = 4;
}
