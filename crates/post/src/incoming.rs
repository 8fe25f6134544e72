//! The recipient's half of a conversation, with the rules that keep an inbox right:
//!
//! 1. It listens to one life of the sender at a time, and turns to another only when that one has spoken since the last
//!    turn. So it never goes back to an older life. A proof shows that by its nonce. A text shows it by its age, but only
//!    one that follows the latest text on the disk, so that a false age cannot disorder an inbox.
//! 2. It takes that life's texts strictly in order, passing over only those that the sender has had an ack
//!    for and those that [`Reached`] shows were stored before. It takes none that is known to be older
//!    than one it has stored, and tells the sender so. One that it cannot place it takes, and tells the reader.
//! 3. It acknowledges only what lies behind it, and names the life, so an ack cannot fit another text.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::{Dice, Duration, Time};
use harrow_charter::Urgency;
use rand::Rng;

use crate::Effects;
use crate::keys::Keys;
use crate::lineage::{Life, Lineage, Order, Origin, Reached, Run};
use crate::pace::{Pace, REPEAT_GAP};
use crate::store::{IdempotencyKey, KEYS_STORED, Pair, REACHED};
use crate::wire::{Backlog, Chain, Mark, Message, Unacked, WINDOW};

/// A text whose turn has come.
pub struct Arrival {
    pub origin: Origin,
    pub order: Order,
    /// The life that wrote it has ended.
    pub is_late: bool,
    pub has_key: bool,
    /// How long the texts of a running life had waited, by its proof.
    pub waited: Duration,
    pub body: String,
}

pub struct Incoming {
    pair: Pair,
    /// The post moves these to the inbox in the same write as `reached`.
    pub arrived: Vec<Arrival>,
    /// The keys of repeats whose sender has forgotten that it withdrew them. The post answers these in that write too.
    pub withdrawn: Vec<IdempotencyKey>,
    pub reached: Reached,
    pub keys: Keys,
    listening: Option<Listening>,
    /// When the handset started, or last turned to a life.
    turned_at: Time,
    /// When the handset started, or last stored a text.
    stored_by: Time,
    /// With when it was first sent.
    nonce: Option<(u32, Time)>,
    challenged_at: Option<Time>,
    challenge_due: Option<Time>,
    next_report: Time,
    pub pace: Pace,
}

/// Where we have got to with the life that last proved itself.
struct Listening {
    lineage: Lineage,
    next: u64,
    /// The end of what the sender is known to have sent.
    sent: u64,
    /// Texts that came before their turn: less than a window of them.
    early: BTreeMap<u64, (String, Option<IdempotencyKey>)>,
    /// Those below this position may have been written before a text from another of the sender's handsets was stored.
    passed: u64,
    waited: Duration,
    /// The last ack that travelled as fast as a text.
    acked_promptly: u64,
    ack_due: Option<Time>,
    report_due: Option<Time>,
    pressed: bool,
}

impl Listening {
    fn new(lineage: Lineage) -> Self {
        let early = BTreeMap::new();
        Self {
            lineage,
            next: 0,
            sent: 0,
            early,
            passed: 0,
            waited: Duration::ZERO,
            acked_promptly: 0,
            ack_due: None,
            report_due: None,
            pressed: false,
        }
    }

    fn mark(&self) -> Mark {
        Mark { life: self.lineage.life, position: self.next }
    }

    fn wanted(&self) -> u8 {
        (self.next..self.sent.min(self.next + WINDOW))
            .filter(|position| !self.early.contains_key(position))
            .fold(0, |wanted, position| wanted | 1 << (position - self.next))
    }

    /// Places the next text. A stored one proves nothing against it, if this text follows another try of the same request.
    fn order(&self, reached: &Reached, keys: &Keys) -> Order {
        let is_repeat = |stored| keys.has_try_of(stored, &self.lineage, self.next);
        match reached.order(&self.lineage, self.next, is_repeat) {
            Order::Latest if self.next < self.passed && !reached.outside(&self.lineage).all(is_repeat) => {
                Order::MayBePassed
            }
            order => order,
        }
    }

    /// Only the text itself can show that it is no repeat of one that has been stored.
    fn is_overtaken(&self, reached: &Reached, keys: &Keys) -> bool {
        self.early.get(&self.next).is_some_and(|(_, key)| !key.is_some_and(|key| keys.contains(key)))
            && self.order(reached, keys) == Order::Overtaken
    }

    /// Whether the sender's window may soon close for want of an ack.
    fn is_window_filling(&self) -> bool {
        self.next - self.acked_promptly >= WINDOW / 2
    }

    fn report_by(&mut self, due: Time) {
        self.report_due = Some(self.report_due.map_or(due, |earlier| earlier.min(due)));
    }
}

impl Incoming {
    /// A handset in its founding life has heard nothing yet, so it can listen to a founding life unasked.
    pub fn new(pair: Pair, life: Life, started: Time, pace: Pace) -> Self {
        Self {
            pair,
            arrived: Vec::new(),
            withdrawn: Vec::new(),
            reached: Reached::default(),
            keys: Keys::default(),
            listening: (life == Life::FOUNDING).then(|| Listening::new(Lineage::FOUNDING)),
            turned_at: started,
            stored_by: started,
            nonce: None,
            challenged_at: None,
            challenge_due: None,
            next_report: Time::ZERO,
            pace,
        }
    }

    pub fn expected(&self) -> Option<Mark> {
        let on_disk = || self.reached.latest().map(|run| Mark { life: run.life, position: run.end });
        self.listening.as_ref().map(Listening::mark).or_else(on_disk)
    }

    /// The runs that a life's first text may follow: those that a proof named and that have yet to be stored, and the latest.
    pub fn authors(&self) -> Vec<Run> {
        let proven =
            self.listening.iter().flat_map(|it| it.lineage.earlier.last().filter(|run| run.end >= it.next));
        proven.chain(self.reached.latest().filter(|run| run.end > 0)).copied().collect()
    }

    pub fn nonce(&self) -> Option<u32> {
        self.nonce.map(|(nonce, _)| nonce)
    }

    /// Whether the proof that we hold says who wrote the text that is due next.
    pub fn knows_next_author(&self) -> bool {
        self.listening.as_ref().is_some_and(|listening| listening.lineage.run_at(listening.next).is_some())
    }

    pub fn listens_to(&self, life: Life) -> bool {
        self.listening.as_ref().is_some_and(|listening| listening.lineage.life == life)
    }

    /// Turns to the life of a true text without asking for a proof, if rule 1 allows. Returns whether it did.
    pub fn turn_unasked(&mut self, now: Time, at: Mark, chain: Chain, age: Option<Duration>) -> bool {
        let follows = match chain {
            Chain::Opens { follows } => follows,
            Chain::Continues => Some(at.life),
            Chain::Inherits => return false,
        };
        let latest = self.reached.latest().copied();
        let is_next = latest == follows.map(|life| Run { life, end: at.position });
        let is_fresh = age.is_some_and(|age| age < now.since(self.turned_at));
        if is_next && is_fresh {
            let earlier = Vec::from_iter(latest.filter(|run| run.life != at.life));
            self.turn(now, Lineage { life: at.life, earlier, complete: true }).next = at.position;
        }
        is_next && is_fresh
    }

    fn turn(&mut self, now: Time, lineage: Lineage) -> &mut Listening {
        (self.turned_at, self.nonce, self.challenge_due) = (now, None, None);
        let same_life = self.listening.take().filter(|listening| listening.lineage.life == lineage.life);
        self.listening.insert(match same_life {
            Some(listening) => Listening { lineage, ..listening },
            None => Listening::new(lineage),
        })
    }

    /// Texts come in bursts, and one challenge serves them all. If it is lost, the sender's probe draws the next.
    pub fn may_challenge(&self, now: Time, is_early_text: bool) -> bool {
        let gap = if is_early_text && self.nonce.is_some() { self.pace.probe_wait(1) } else { REPEAT_GAP };
        self.challenged_at.is_none_or(|at| now.since(at) >= gap)
            && !(is_early_text && self.challenge_due.is_some())
    }

    pub fn challenge_at(&mut self, due: Time) {
        self.challenge_due = Some(due);
    }

    /// The nonce stays the same until it is answered, so that a slow proof still counts.
    pub fn poll_challenge(&mut self, now: Time, dice: &mut Dice) -> Option<Message> {
        self.challenge_due.take_if(|due| *due <= now)?;
        self.challenged_at = Some(now);
        Some(Message::Challenge { nonce: self.nonce.get_or_insert_with(|| (dice.random(), now)).0 })
    }

    pub fn handle_proof(
        &mut self,
        now: Time,
        lineage: Lineage,
        unacked: Unacked,
        backlog: Backlog,
        effects: &mut Effects,
    ) {
        // The proof was made after its challenge, so this compares only lengths of time, and no two clocks.
        let asked_at = self.nonce.map_or(Time::ZERO, |(_, at)| at);
        let waited = Duration::from_secs(backlog.waited_s.into());
        let may_be_passed = self.reached.has_forked_from(&lineage) && asked_at < self.stored_by + waited;
        let first_own = lineage.earlier.last().map_or(0, |run| run.end).max(unacked.first);
        let listening = self.turn(now, lineage);
        listening.waited = waited;
        if may_be_passed {
            listening.passed = first_own + u64::from(backlog.count);
        }
        self.handle_probe(now, unacked, false, effects);
    }

    /// The texts that waited for a proof have been read. If they were all that was missing, an ordinary ack will do.
    pub fn handle_released(&mut self) {
        if let Some(listening) = self.listening.as_mut().filter(|it| it.wanted() == 0 && it.ack_due.is_some())
        {
            listening.report_due = None;
        }
    }

    pub fn handle_probe(&mut self, now: Time, unacked: Unacked, pressing: bool, effects: &mut Effects) {
        let Some(listening) = &mut self.listening else { return };
        listening.next = listening.next.max(unacked.first);
        listening.sent = listening.sent.max(unacked.first + unacked.count);
        listening.pressed |= pressing;
        self.store_in_order(now, effects);
        let Some(listening) = &mut self.listening else { return };
        let due = if listening.wanted() == 0 { now } else { now + self.pace.reorder_wait() };
        listening.report_by(due.max(self.next_report));
    }

    pub fn handle_text(
        &mut self,
        now: Time,
        position: u64,
        body: String,
        key: Option<IdempotencyKey>,
        effects: &mut Effects,
    ) {
        let is_awaited = |it: &&mut Listening| (it.next..it.next + WINDOW).contains(&position);
        let Some(listening) = self.listening.as_mut().filter(is_awaited) else {
            return;
        };
        let had_gap = listening.wanted() != 0;
        listening.sent = listening.sent.max(position + 1);
        listening.early.insert(position, (body, key));
        self.store_in_order(now, effects);
        let Some(listening) = &mut self.listening else { return };
        if listening.wanted() != 0 && !had_gap {
            listening.report_by((now + self.pace.reorder_wait()).max(self.next_report));
        }
    }

    fn store_in_order(&mut self, now: Time, effects: &mut Effects) {
        let Some(listening) = &mut self.listening else { return };
        let (mut has_advanced, mut has_stored) = (false, false);
        loop {
            listening.next = self.reached.first_new(&listening.lineage, listening.next);
            let Some(run) = listening.lineage.run_at(listening.next) else { break };
            if listening.is_overtaken(&self.reached, &self.keys) {
                listening.report_by(now.max(self.next_report));
                break;
            }
            let Some((body, key)) = listening.early.remove(&listening.next) else { break };
            let origin = Origin { author: run.life, position: listening.next };
            // A repeat was first written at some earlier time, so it leaves the record of their order as it is.
            if !key.is_some_and(|key| self.keys.contains(key)) {
                let order = listening.order(&self.reached, &self.keys);
                self.reached.note(&listening.lineage, listening.next + 1, order);
                let is_late = run.life != listening.lineage.life;
                self.arrived.push(Arrival {
                    origin,
                    order,
                    is_late,
                    has_key: key.is_some(),
                    waited: listening.waited,
                    body,
                });
                (self.stored_by, has_stored) = (now, true);
            }
            if let Some(key) = key {
                self.withdrawn.extend(self.keys.contains(key.withdrawal()).then_some(key));
                self.keys.insert(key, origin);
                KEYS_STORED.put(&mut effects.writes, &(self.pair, origin), &key);
            }
            listening.next += 1;
            has_advanced = true;
        }
        listening.early = listening.early.split_off(&listening.next);
        if has_stored {
            REACHED.put(&mut effects.writes, &self.pair, &self.reached);
        }
        if has_advanced {
            let due = if listening.is_window_filling() { now } else { now + self.pace.ack_hold() };
            listening.ack_due = Some(listening.ack_due.map_or(due, |earlier| earlier.min(due)));
        }
    }

    /// An ack to ride on a reply. One that has already gone alone rides too: it may still be waiting for room.
    pub fn take_riding_ack(&mut self) -> Option<Mark> {
        let listening =
            self.listening.as_mut().filter(|listening| listening.acked_promptly < listening.next)?;
        listening.acked_promptly = listening.next;
        listening.ack_due = None;
        Some(listening.mark())
    }

    pub fn poll_message(&mut self, now: Time) -> Option<(Message, Urgency)> {
        let listening = self.listening.as_mut()?;
        let (message, is_prompt) = if listening.report_due.take_if(|due| *due <= now).is_some() {
            self.next_report = now + REPEAT_GAP;
            let wanted = listening.wanted();
            let is_prompt = core::mem::take(&mut listening.pressed) || wanted != 0;
            if listening.is_overtaken(&self.reached, &self.keys) {
                (Message::Overtaken(listening.mark()), true)
            } else {
                (Message::Report { ack: listening.mark(), wanted }, is_prompt)
            }
        } else if listening.ack_due.is_some_and(|due| due <= now) {
            (Message::Ack(listening.mark()), false)
        } else {
            return None;
        };
        listening.ack_due = None;
        if is_prompt || listening.is_window_filling() {
            listening.acked_promptly = listening.next;
            return Some((message, Urgency::Text));
        }
        Some((message, Urgency::Errand))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let answers = self.listening.iter().flat_map(|listening| [listening.ack_due, listening.report_due]);
        answers.chain([self.challenge_due]).flatten().min()
    }
}
