//! Echoing a frame: one that names this handset's spot, or one that leaves the market that it is in.
//!
//! All who heard the frame first find the same clear channel. Each then listens there until its slot. The first finds it
//! still clear and sends, and the rest find it busy and forget the frame. They listen, and do not merely sense, since some
//! modems notice only a frame whose start they heard.

use alloc::vec::Vec;

use harrow_base::radio::{Answer, Command, Frame, Portion, Purpose, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::{HandsetId, SiteId, Urgency};
use rand::Rng;

use crate::Atlas;
use crate::hop::{Core, Held, patience};
use crate::wire::{Echo, Opened};

/// The share of the time that a handset gives to others, and what it can save up. Over a day they
/// come to 0.27%.
const GIFT_SHARE: f32 = 0.0012;
const GIFT_SAVED_MAX: Duration = Duration::from_secs(130);
/// The part of that which is not spent on texts.
const GIFT_FOR_PAYMENTS: Duration = Duration::from_secs(90);
/// What an echo leaves for the handset's owner.
const OWN_RESERVE: Duration = Duration::from_millis(2500);
/// One that waits senses after so many slots, so that it is soon back on the common channel if another has begun.
const SENSE_SLOTS: u32 = 4;
/// Nobody acks a handset's own frame, so its copies wait for a channel: so many times, and up to this long.
const OWN_RESTS_MAX: u8 = 12;
const OWN_REST: Duration = Duration::from_millis(800);
/// So many handsets of the valley may copy one frame that leaves a market. About one in seven is there, idle, and hears it.
const DEPUTY_SLOTS: u32 = 24;
/// What a clerk's own copies must leave it. One with no airtime to call out its certificate keeps up to 190 people waiting.
const CALLS_RESERVE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Looking for a clear channel, on which to wait for this slot.
    Scouting(Duration),
    /// For its slot, and until it next senses.
    Waiting(Time, Time),
    /// The frame is this handset's own, and another has begun. That may be no deputy's copy, so it listens until this time.
    Checking(Time),
    /// The echo is this handset's, and it is looking for a clear channel for the next copy.
    Seeking,
    /// Every channel was busy, and the frame is this handset's own, so it looks again at this time.
    Resting(Time),
    Clear,
}

struct Task {
    bytes: Vec<u8>,
    purpose: Purpose,
    sf: SpreadingFactor,
    copies_left: u8,
    /// How many of those are left to others.
    copies_spared: u8,
    stage: Stage,
    channels: core::ops::Range<u8>,
    /// Counts through the channels.
    lane: usize,
    busy_lanes: usize,
    /// How often more it may rest.
    rests: u8,
    is_sensing: bool,
    is_own: bool,
    /// This handset's piece, to send again if no deputy begins. That takes a tenth of the airtime of its copies.
    again: Option<Held>,
}

impl Task {
    /// One that has no rivals, and begins at once.
    fn new(
        bytes: Vec<u8>,
        purpose: Purpose,
        echo: Echo,
        channels: core::ops::Range<u8>,
        lane: usize,
    ) -> Self {
        Self {
            bytes,
            purpose,
            sf: echo.sf,
            copies_left: echo.copies,
            copies_spared: 0,
            stage: Stage::Seeking,
            channels,
            lane,
            busy_lanes: 0,
            rests: 0,
            is_sensing: false,
            is_own: false,
            again: None,
        }
    }

    /// The copies that a market makes of its own frame.
    fn out_of_market(atlas: &Atlas, bytes: Vec<u8>, echo: Echo, market: SiteId) -> Self {
        let lane = atlas.channels.uplinks().start - atlas.channels.rooms().start;
        Self {
            copies_spared: if echo.spot == market { 0 } else { echo.copies.saturating_sub(Echo::OWN_COPIES) },
            is_own: true,
            ..Self::new(bytes, Purpose::Orders, echo, atlas.channels.rooms(), lane.into())
        }
    }

    fn tuning(&self) -> Tuning {
        Tuning { channel: self.channels.start + (self.lane % self.channels.len()) as u8, sf: self.sf }
    }
}

pub struct Echoes {
    /// What it has to give, and as of when. `None` if its owner does not let it send for others.
    gift: Option<(Time, Duration)>,
    task: Option<Task>,
}

impl Echoes {
    /// It starts with full savings. They spare a battery and are no legal limit, and to earn them takes over a day.
    pub fn new(forwards: bool, now: Time) -> Self {
        Self { gift: forwards.then_some((now, GIFT_SAVED_MAX)), task: None }
    }

    /// Whether its owner lets it send for others.
    pub fn may_give(&self) -> bool {
        self.gift.is_some()
    }

    /// Where it listens while it contends for an echo.
    pub fn contended(&self) -> Option<Tuning> {
        self.task
            .as_ref()
            .filter(|task| matches!(task.stage, Stage::Waiting(..) | Stage::Checking(_)))
            .map(Task::tuning)
    }

    /// Says whether that relieves this handset of its own copies.
    pub fn hear_copy_of_own(&mut self, bytes: &[u8]) -> bool {
        let is_awaited = |task: &mut Task| {
            matches!(task.stage, Stage::Waiting(..) | Stage::Checking(_)) && bytes.starts_with(&task.bytes)
        };
        self.task.take_if(is_awaited).is_some()
    }

    pub fn is_busy(&self) -> bool {
        self.task.is_some()
    }

    /// Stands for an echo that `frame` asked for, if this handset can afford it and has a slot. `bytes` are
    /// what is to be copied.
    pub fn stand(
        &mut self,
        core: &Core,
        now: Time,
        id: HandsetId,
        frame: &Opened,
        echo: Echo,
        bytes: &[u8],
    ) -> Option<()> {
        let channels = core.atlas.channels.echoes()?;
        let airtime = echo.span(bytes.len(), echo.copies);
        // Only a payment's taker has its acks echoed.
        let is_payment = frame.body.echo != Some(echo)
            || frame.body.pieces.iter().any(|(_, piece)| piece.urgency == Urgency::Payment);
        let can_afford = self.can_afford(core, now, airtime, is_payment);
        // A frame that it is still waiting a slot for has most likely been taken by now.
        let is_free = self.task.as_ref().is_none_or(|task| matches!(task.stage, Stage::Waiting(..)));
        if !(can_afford && is_free && echo.is_sound(&core.atlas, bytes.len())) {
            return None;
        }
        let stage = Stage::Scouting(wait_for_slot(&core.atlas, id, frame, echo, bytes.len()));
        let purpose = frame
            .body
            .pieces
            .first()
            .filter(|_| frame.body.echo == Some(echo))
            .map_or(Purpose::HopAcks, |(_, piece)| piece.purpose());
        self.task =
            Some(Task { stage, ..Task::new(bytes.into(), purpose, echo, channels, frame.receipt.0.into()) });
        Some(())
    }

    /// Listens for a deputy to copy this handset's own frame. If none does, it sends the piece once more, and after that
    /// makes the copies itself.
    pub fn repeat(&mut self, atlas: &Atlas, frame: &Frame, echo: Echo, here: SiteId, held: Held) {
        let has_deputies = frame.tuning.sf == SpreadingFactor::Sf7;
        let stage =
            if has_deputies { Stage::Scouting(atlas.slot(echo.sf) * DEPUTY_SLOTS) } else { Stage::Seeking };
        let task = Task::out_of_market(atlas, frame.bytes.clone(), echo, here);
        let again = (has_deputies && held.sendings == 0).then_some(Held { sendings: 1, ..held });
        self.task = (echo.copies > 0).then_some(Task { stage, again, rests: OWN_RESTS_MAX, ..task });
    }

    /// Stands to make the market's own copies of a frame that leaves it, so that its speaker need not. The frame's tag picks
    /// a few handsets by their numbers, and each of those has a slot to itself.
    pub fn deputise(
        &mut self,
        core: &mut Core,
        now: Time,
        id: HandsetId,
        frame: &Opened,
        bytes: &[u8],
    ) -> Option<()> {
        let (echo, atlas) = (frame.body.echo?, &core.atlas);
        let shifts = (atlas.charter().handsets.len() as u32).div_ceil(DEPUTY_SLOTS);
        let receipt = u32::from(frame.receipt.0);
        let is_able = (id.0 + receipt).is_multiple_of(shifts)
            && self.task.is_none()
            && echo.is_sound(atlas, bytes.len())
            && self.can_afford(core, now, echo.span(bytes.len(), echo.copies), true)
            // Else a recording would drain the crowd.
            && core.seen.insert(now, frame.name(), patience::REPLAY_MEMORY);
        let stage =
            Stage::Scouting(core.atlas.slot(echo.sf) * ((id.0 / shifts + receipt / shifts) % DEPUTY_SLOTS));
        let task =
            || Task { stage, ..Task::out_of_market(&core.atlas, bytes.into(), echo, frame.speaker.site()) };
        is_able.then(|| self.task = Some(task()))
    }

    /// Sends a sounding, if this handset is free and can afford it.
    pub fn sound(&mut self, core: &mut Core, now: Time, echo: Echo, bytes: Vec<u8>) {
        if let Some(channels) = core.atlas.channels.echoes()
            && self.task.is_none()
            && self.can_afford(core, now, echo.span(bytes.len(), echo.copies), false)
        {
            let lane = core.dice.random_range(0..channels.len());
            self.task = Some(Task::new(bytes, Purpose::Routing, echo, channels, lane));
        }
    }

    /// A lookout's copies for the relay whose frame it has taken.
    pub fn confirm(&mut self, core: &mut Core, bytes: Vec<u8>, echo: Echo) {
        let channels = core.atlas.channels.uplinks();
        let lane = core.dice.random_range(0..channels.len());
        self.task =
            Some(Task { rests: OWN_RESTS_MAX, ..Task::new(bytes, Purpose::HopAcks, echo, channels, lane) });
    }

    pub fn can_afford(&self, core: &Core, now: Time, airtime: Duration, is_payment: bool) -> bool {
        let kept = if is_payment { Duration::ZERO } else { GIFT_FOR_PAYMENTS };
        airtime + kept <= self.gift(now)
            && airtime + OWN_RESERVE <= core.shares.allowance(now, false).headroom
    }

    /// Whether the answer was to a question of this part's.
    pub fn handle_answer(&mut self, core: &mut Core, now: Time, answer: Answer) -> bool {
        let Some(mut task) = self.task.take_if(|task| task.is_sensing) else { return false };
        task.is_sensing = false;
        let waiting =
            |slot: Time| Stage::Waiting(slot, slot.min(now + SENSE_SLOTS * core.atlas.slot(task.sf)));
        match (task.stage, answer == Answer::Clear) {
            (Stage::Waiting(..), false) if task.rests > 0 => {
                // One copy in twelve is missed, so it waits for the second as well.
                let copy =
                    task.sf.time_on_air(task.bytes.len() + Echo::MARK_BYTES) + 4 * core.atlas.turnaround();
                task.stage =
                    Stage::Checking(now + copy * (task.copies_left - task.copies_spared).min(2).into())
            }
            (Stage::Waiting(..), false) => return true,
            (Stage::Scouting(wait), true) => task.stage = waiting(now + core.atlas.turnaround() + wait),
            (Stage::Waiting(slot, _), true) if now < slot => task.stage = waiting(slot),
            (_, true) => task.stage = Stage::Clear,
            (_, false) => (task.lane, task.busy_lanes) = (task.lane + 1, task.busy_lanes + 1),
        }
        if task.busy_lanes == task.channels.len() && task.rests > 0 {
            (task.stage, task.rests, task.busy_lanes) =
                (Stage::Resting(now + core.jitter(OWN_REST)), task.rests - 1, 0);
        }
        self.task = Some(task).filter(|task| task.busy_lanes < task.channels.len());
        true
    }

    pub fn poll_radio(&mut self, core: &mut Core, now: Time) -> Option<Command> {
        let task = self.task.as_mut()?;
        match task.stage {
            Stage::Waiting(_, slot) | Stage::Checking(slot) | Stage::Resting(slot) if now < slot => {
                core.wake_at(slot);
                None
            }
            Stage::Clear => self.send_copy(core, now),
            _ => {
                task.is_sensing = true;
                core.await_answer();
                Some(Command::Sense(task.tuning()))
            }
        }
    }

    fn send_copy(&mut self, core: &mut Core, now: Time) -> Option<Command> {
        let mut task = self.task.take()?;
        if let Some(held) = task.again.take() {
            core.hold(now, held);
            return None;
        }
        let (tuning, copies_left) = (task.tuning(), task.copies_left - 1);
        let kept = if task.is_own { CALLS_RESERVE } else { Duration::ZERO };
        if core.shares.allowance(now, false).headroom < tuning.sf.time_on_air(task.bytes.len()) + kept {
            return None;
        }
        let command = send_copy(core, now, tuning, &task.bytes, copies_left, task.purpose)?;
        // Two who shared a slot must not go on colliding.
        let lane = if task.is_own { task.lane } else { core.dice.random_range(0..task.channels.len()) };
        self.task = (copies_left > task.copies_spared).then_some(Task {
            copies_left,
            stage: Stage::Seeking,
            lane,
            busy_lanes: 0,
            rests: if task.is_own { OWN_RESTS_MAX } else { task.rests },
            ..task
        });
        Some(command)
    }

    /// The limit is on all that a handset sends, so its own frames come out of what it has to give.
    pub fn spend(&mut self, now: Time, frame: &Frame) {
        let left = self.gift(now).saturating_sub(frame.tuning.sf.time_on_air(frame.bytes.len()));
        self.gift = self.gift.map(|_| (now, left));
    }

    fn gift(&self, now: Time) -> Duration {
        let earned = |(at, saved): (Time, Duration)| saved + now.since(at).mul_f32(GIFT_SHARE);
        self.gift.map_or(Duration::ZERO, earned).min(GIFT_SAVED_MAX)
    }
}

/// Sends a frame again with its mark, if the duty cycle allows.
pub fn send_copy(
    core: &mut Core,
    now: Time,
    tuning: Tuning,
    bytes: &[u8],
    copies_left: u8,
    purpose: Purpose,
) -> Option<Command> {
    let bytes = [bytes, &[copies_left]].concat();
    let airtime = core.atlas.charter().band.time_on_air(tuning.sf, bytes.len());
    (airtime <= core.shares.allowance(now, false).headroom).then_some(())?;
    core.shares.spend(now, airtime, Duration::ZERO);
    core.await_answer();
    let copy = Portion { purpose, bytes: 1, is_repeat: purpose != Purpose::Routing, packet: None };
    Some(Command::Send(Frame { tuning, bytes, purposes: [copy].into() }))
}

/// Residents take the slots in an order that turns with the frame's tag. Only so many slots fit while the first copy is on
/// the air, so the later ones are shared by more and more residents. Those are reached only where few have heard the frame.
fn wait_for_slot(atlas: &Atlas, id: HandsetId, frame: &Opened, echo: Echo, bytes: usize) -> Duration {
    let (slot, residents) = (atlas.slot(echo.sf), atlas.crowds.residents(echo.spot).max(1));
    let slots = echo.sf.time_on_air(bytes).div_duration_f32(slot).max(1.0);
    let place = (atlas.crowds.rank(id) + u32::from(frame.receipt.0)) % residents;
    let log = |count: u32| libm::log1pf(3.0 * count as f32 / slots);
    slot * place.min(libm::ceilf((slots - 1.0) * log(place) / log(residents)) as u32)
}
