//! The recipient's half of a conversation, with the rules that keep an inbox right:
//!
//! 1. It listens to one life of the sender at a time, and turns to another only when that one has spoken since the last
//!    turn. So it never goes back to an older life. A proof shows that by its nonce. A text shows it by its age, but only
//!    one that follows the latest text on the disk, so that a false age cannot disorder an inbox.
//! 2. It takes that life's texts strictly in order, passing over only those that the sender has had an ack
//!    for and those that [`Reached`] shows were stored before. It takes none that may be older than one it has
//!    stored, and tells the sender why. Where it cannot tell, it asks.
//! 3. It acknowledges only what lies behind it, and names the life, so an ack cannot fit another text.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::{Dice, Duration, Time};
use harrow_charter::{Tenancy, Tenure, Urgency};
use rand::Rng;

use crate::Effects;
use crate::keys::Keys;
use crate::lineage::{Life, Lineage, Origin, Run, Standing};
use crate::pace::{LATE_ARRIVAL, Pace, REPEAT_GAP};
use crate::reached::{Candidate, Reached, Refusal};
use crate::store::{IdempotencyKey, KEYS_STORED, Pair, REACHED};
use crate::wire::{Chain, DateS, Mark, Message, Unacked, WINDOW};

/// A text whose turn has come.
pub struct Arrival {
    pub origin: Origin,
    pub tenure: Tenure,
    pub body: String,
    pub late_by: Option<Duration>,
}

/// A text as it was heard.
pub struct Letter {
    pub body: String,
    pub key: Option<IdempotencyKey>,
    pub heard_at: Time,
    /// The time from its writing until then, if that is known.
    pub age: Option<Duration>,
}

pub struct Incoming {
    pair: Pair,
    /// The post moves these to the inbox in the same write as `reached`.
    pub arrived: Vec<Arrival>,
    /// The keys of repeats whose sender has forgotten that it withdrew them. The post answers these in that write too.
    pub withdrawn: Vec<IdempotencyKey>,
    pub reached: Reached,
    pub keys: Keys,
    /// The recipient's own, unless it is taking its account over.
    tenure: Option<Tenure>,
    listening: Option<Listening>,
    /// When the handset started, or last turned to a life.
    turned_at: Time,
    /// When the handset started, or last stored a text.
    stored_at: Time,
    nonce: Option<u32>,
    /// Whether the nonce has been sent.
    is_challenging: bool,
    challenged_at: Option<Time>,
    challenge_due: Option<Time>,
    next_report: Time,
    pub pace: Pace,
}

/// Where we have got to with the life that last proved itself.
struct Listening {
    lineage: Lineage,
    standing: Standing,
    next: u64,
    /// The text that the sender has said that the next one follows.
    follows: Option<Run>,
    /// The end of what the sender is known to have sent.
    sent: u64,
    /// Texts that came before their turn: less than a window of them.
    early: BTreeMap<u64, Letter>,
    /// The last ack that travelled as fast as a text.
    acked_promptly: u64,
    ack_due: Option<Time>,
    report_due: Option<Time>,
    pressed: bool,
}

impl Listening {
    fn new(lineage: Lineage, standing: Standing) -> Self {
        let early = BTreeMap::new();
        Self {
            lineage,
            standing,
            next: 0,
            follows: None,
            sent: 0,
            early,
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

    /// Only the text itself can show that it is no repeat of one that has been stored.
    fn refusal(&self, reached: &Reached, keys: &Keys, quiet: Duration) -> Option<Refusal> {
        self.early.get(&self.next).filter(|it| !it.key.is_some_and(|key| keys.contains(key)))?;
        let Self { lineage, standing, next, follows, .. } = self;
        let text = Candidate { lineage, standing, position: *next, follows: *follows };
        reached.refusal(keys, &text, quiet.as_secs().try_into().unwrap_or(u32::MAX))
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
    /// `nonce` is that of its first challenge.
    pub fn new(
        pair: Pair,
        life: Life,
        tenure: Option<Tenure>,
        started: Time,
        nonce: u32,
        pace: Pace,
    ) -> Self {
        Self {
            pair,
            arrived: Vec::new(),
            withdrawn: Vec::new(),
            reached: Reached::default(),
            keys: Keys::default(),
            tenure,
            listening: (life == Life::FOUNDING)
                .then(|| Listening::new(Lineage::FOUNDING, Standing::default())),
            turned_at: started,
            stored_at: started,
            nonce: Some(nonce),
            is_challenging: false,
            challenged_at: None,
            challenge_due: None,
            next_report: Time::ZERO,
            pace,
        }
    }

    /// A handset that stands down owes no answer. If it comes back, it listens to nobody, as after a restart.
    pub fn handle_tenancy(&mut self, now: Time, tenancy: Tenancy) {
        self.tenure = tenancy.tenure();
        if tenancy == Tenancy::StoodDown {
            self.listening = None;
            self.note_turn(now);
        }
    }

    /// No proof from before now counts.
    fn note_turn(&mut self, now: Time) {
        (self.turned_at, self.nonce, self.is_challenging, self.challenge_due) = (now, None, false, None);
    }

    pub fn expected(&self) -> Option<Mark> {
        let on_disk = || self.reached.latest().map(|run| Mark { life: run.life, position: run.end });
        self.listening.as_ref().map(Listening::mark).or_else(on_disk)
    }

    /// That of the life which is [expected](Self::expected).
    pub fn expected_tenure(&self) -> Tenure {
        self.listening.as_ref().map_or(self.reached.highest(), |it| it.standing.tenure)
    }

    /// The runs that a life's first text may follow: those that a proof named and that have yet to be stored, and the latest.
    pub fn authors(&self) -> Vec<Run> {
        let proven =
            self.listening.iter().flat_map(|it| it.lineage.earlier.last().filter(|run| run.end >= it.next));
        proven.copied().chain(self.reached.latest()).collect()
    }

    pub fn nonce(&self) -> Option<u32> {
        self.nonce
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
        let latest = self.reached.latest();
        let is_next = latest == follows.map(|life| Run { life, end: at.position })
            && self.tenure == Some(self.reached.stored_under());
        let is_fresh = age.is_some_and(|age| age < now.since(self.turned_at));
        if is_next && is_fresh {
            let earlier = Vec::from_iter(latest.filter(|run| run.life != at.life));
            let standing = Standing { tenure: self.reached.highest(), ..Standing::default() };
            self.turn(now, Lineage { life: at.life, earlier, complete: true }, standing).next = at.position;
        }
        is_next && is_fresh
    }

    fn turn(&mut self, now: Time, lineage: Lineage, standing: Standing) -> &mut Listening {
        self.note_turn(now);
        let same_life = self.listening.take().filter(|listening| listening.lineage.life == lineage.life);
        self.listening.insert(match same_life {
            Some(listening) => Listening { lineage, standing, ..listening },
            None => Listening::new(lineage, standing),
        })
    }

    /// Texts come in bursts, and one challenge serves them all. If it is lost, the sender's probe draws the next.
    pub fn may_challenge(&self, now: Time, is_early_text: bool) -> bool {
        let gap = if is_early_text && self.is_challenging { self.pace.probe_wait(1) } else { REPEAT_GAP };
        self.challenged_at.is_none_or(|at| now.since(at) >= gap)
            && !(is_early_text && self.challenge_due.is_some())
    }

    pub fn challenge_at(&mut self, due: Time) {
        self.challenge_due = Some(due);
    }

    /// The nonce stays the same until it is answered, so that a slow proof still counts. It gives the date of the
    /// handset's `takeover` until a text has been stored since.
    pub fn poll_challenge(
        &mut self,
        now: Time,
        takeover: Option<(Tenure, DateS)>,
        dice: &mut Dice,
    ) -> Option<Message> {
        self.challenge_due.take_if(|due| *due <= now)?;
        (self.challenged_at, self.is_challenging) = (Some(now), true);
        let nonce = *self.nonce.get_or_insert_with(|| dice.random());
        Some(match takeover {
            Some((tenure, date_s))
                if self.tenure == Some(tenure) && self.reached.stored_under() != tenure =>
            {
                Message::TakenOver { date_s, nonce: Some(nonce) }
            }
            _ => Message::Challenge { nonce },
        })
    }

    pub fn handle_proof(
        &mut self,
        now: Time,
        lineage: Lineage,
        unacked: Unacked,
        standing: Standing,
        effects: &mut Effects,
    ) {
        self.turn(now, lineage, standing);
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

    /// The sender says that its text at `position` follows the one that `latest` ends with.
    pub fn handle_follows(&mut self, now: Time, position: u64, latest: Run, effects: &mut Effects) {
        if let Some(listening) = self.listening.as_mut().filter(|it| position <= it.next) {
            listening.follows = Some(latest);
            self.store_in_order(now, effects);
        }
    }

    pub fn handle_text(&mut self, now: Time, position: u64, letter: Letter, effects: &mut Effects) {
        let is_awaited = |it: &&mut Listening| (it.next..it.next + WINDOW).contains(&position);
        let Some(listening) = self.listening.as_mut().filter(is_awaited) else {
            return;
        };
        let had_gap = listening.wanted() != 0;
        listening.sent = listening.sent.max(position + 1);
        listening.early.insert(position, letter);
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
            if let Some(refusal) = listening.refusal(&self.reached, &self.keys, now.since(self.stored_at)) {
                tracing::debug!(pair = ?self.pair, position = listening.next, ?refusal, "a text is refused");
                listening.report_by(now.max(self.next_report));
                break;
            }
            let Some(Letter { body, key, heard_at, age }) = listening.early.remove(&listening.next) else {
                break;
            };
            let origin = Origin { author: run.life, position: listening.next };
            let at_least = listening.standing.tenure_at(origin.position).unwrap_or_default();
            // A repeat was first written at some earlier time, so it leaves the record of their order as it is.
            if !key.is_some_and(|key| self.keys.contains(key)) {
                let tenure = listening.standing.tenure_at_most(origin.position).max(self.reached.highest());
                self.reached.note(&listening.lineage, origin.position, tenure, self.tenure);
                let late_by = age.map(|age| age + now.since(heard_at)).filter(|&it| it >= LATE_ARRIVAL);
                self.arrived.push(Arrival { origin, tenure, body, late_by });
                (has_stored, self.stored_at) = (true, now);
            }
            if let Some(key) = key {
                self.withdrawn.extend(self.keys.contains(key.withdrawal()).then_some(key));
                self.keys.note(origin, key, at_least);
                KEYS_STORED.put(&mut effects.writes, &(self.pair, origin), &(key, at_least));
            } else {
                self.reached.note_surely(at_least);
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
            if let Some(refusal) = listening.refusal(&self.reached, &self.keys, now.since(self.stored_at)) {
                (Message::Refused(listening.mark(), refusal), true)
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
