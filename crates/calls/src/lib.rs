//! An urgent call goes to its caller's wardens, ahead of all texts, and again until each one's handset has stored it and
//! a warden has answered.
//!
//! It is no text, so it waits behind none and for no market. Only the caller repeats: each copy asks how the call stands,
//! and the warden's handset says so. `docs/neighbours.md` has the promises.
#![no_std]

extern crate alloc;

mod wire;

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::radio::Purpose;
use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, Class, MemberId, Parcel, Urgency};
use serde::{Deserialize, Serialize};

pub use self::wire::is_call;
use self::wire::{Message, Word};

pub const BODY_BYTES_MAX: usize = 100;
pub const WARDENS_MAX: usize = 4;
pub const CALLS_A_DAY: usize = 3;
/// A call is repeated for so long, and counts towards its caller's limit.
pub const DAY: Duration = Duration::from_secs(86_400);
/// So many calls are kept, made and received together. Beyond that the oldest goes that is over.
const KEPT: usize = 64;
/// The waits between copies double from the first to the last.
const REPEAT_WAIT: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(1800));
/// A warden who has stored it is asked again, in case their answer was lost, only once the waits are this long.
const ANSWER_WAIT: Duration = Duration::from_secs(300);
/// A recording of a call draws no more replies than one in so long.
const REPLY_GAP: Duration = Duration::from_secs(20);

const CALLS: Table<(MemberId, u64), Call> = Table::new(0xa1);
const WARDENS: Table<MemberId, Vec<MemberId>> = Table::new(0xa2);

/// How far a call has got with one warden. It never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    Calling,
    /// Their handset has it on its disk. They may not have seen it.
    Stored,
    /// They have said that they have seen it.
    Answered,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub caller: MemberId,
    /// The caller's name for it, or on a warden's handset its [name on the air](Self::name_on_air).
    pub id: u64,
    pub body: String,
    /// By the relays' date, if its caller's handset had that.
    pub made_s: Option<u32>,
    /// When it was made here or arrived, by this handset's clock.
    pub at: Time,
    /// On a warden's handset, only those of that household.
    pub wardens: BTreeMap<MemberId, Progress>,
    /// Its caller has called it off, or a day has passed.
    pub is_stopped: bool,
    /// `made_s`, or else the nearest to it of the relays' dates that this handset has had. Only the caller's handset keeps it.
    dated: Option<Time>,
}

impl Call {
    /// Whether its caller's handset goes on with it. One who has answered can fetch the others.
    pub fn is_open(&self) -> bool {
        !self.is_stopped && self.wardens.values().all(|&it| it < Progress::Answered)
    }

    /// A caller whose disk was lost may use an id again, and must not be given the old call's answer. Like an id, it is below 2^53.
    fn name_on_air(&self) -> u64 {
        let plain = postcard::to_allocvec(&(self.id, self.made_s, &self.body)).expect("it is plain data");
        u64::from_be_bytes(*blake3::hash(&plain).as_bytes().first_chunk().expect("there are 32")) >> 11
    }

    /// A clock that has gone back must not stop a new call, so one that seems to lie ahead is not today's.
    fn is_todays(&self, now: Time) -> bool {
        (self.at..self.at + DAY).contains(&now)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error(
        "say where you are and what is wrong, in 1 to {BODY_BYTES_MAX} letters, or fewer if they are not plain Latin ones"
    )]
    BadBody,
    #[error("you have no wardens: choose some first")]
    NoWardens,
    #[error("choose up to {WARDENS_MAX} members of other households, each of them once")]
    BadWardens,
    #[error(
        "you have made {CALLS_A_DAY} calls in the last 24 hours, which is the limit: send a text instead"
    )]
    Spent,
    #[error("that id was used for another call: use a new one")]
    Taken,
    #[error("this handset has no such call: look at the list again")]
    Unknown,
}

/// What the node lends for one call. The writes reach the disk before the parcels leave.
pub struct Turn<'a> {
    pub now: Time,
    pub date: Option<Time>,
    pub charter: &'a Charter,
    pub keys: &'a dyn Fn(MemberId) -> Option<&'a Secret>,
    pub writes: Writes,
    pub parcels: Vec<Parcel>,
}

impl Turn<'_> {
    fn send(&mut self, message: &Message) {
        if let Some(secret) = (self.keys)(message.from) {
            let (to, bytes) = (self.charter.member(message.to).handset, message.seal(secret, self.charter));
            let (urgency, class, purpose) = (Urgency::Payment, Class::Sync, Purpose::Texts);
            self.parcels.push(Parcel { to: Address::Handset(to), urgency, class, purpose, bytes });
        }
    }
}

/// One household's calls, made and received.
pub struct Calls {
    calls: BTreeMap<(MemberId, u64), Call>,
    wardens: BTreeMap<MemberId, Vec<MemberId>>,
    /// For each open call of this household's: when it is next sent, and the wait after that.
    repeats: BTreeMap<(MemberId, u64), (Time, Duration)>,
    /// When each warden of this household last replied to each caller.
    replied: BTreeMap<(MemberId, MemberId), (u64, Time)>,
    /// Since then the clock has only run. Before that it may have been set.
    started_at: Time,
}

impl Calls {
    pub fn new(charter: &Charter, household: &[MemberId], disk: &Disk, now: Time) -> Result<Self, Damaged> {
        let (mut calls, mut wardens): (BTreeMap<_, Call>, BTreeMap<_, Vec<_>>) =
            (CALLS.load(disk)?, WARDENS.load(disk)?);
        // A repair can lose the amendment that admitted someone.
        calls.retain(|_, call| call.wardens.keys().chain([&call.caller]).all(|&it| charter.is_member(it)));
        wardens.values_mut().for_each(|all| all.retain(|&it| charter.is_member(it)));
        let mut repeats = BTreeMap::new();
        for (&key, call) in calls.iter_mut().filter(|(_, it)| household.contains(&it.caller) && it.is_open())
        {
            // The clock may have gone back.
            call.at = call.at.min(now);
            repeats.insert(key, (now, REPEAT_WAIT.0));
        }
        Ok(Self { calls, wardens, repeats, replied: BTreeMap::new(), started_at: now })
    }

    /// Those that the member has made or been sent, oldest first.
    pub fn of(&self, member: MemberId) -> Vec<&Call> {
        let is_theirs = |it: &&Call| it.caller == member || it.wardens.contains_key(&member);
        let mut all = Vec::from_iter(self.calls.values().filter(is_theirs));
        all.sort_by_key(|it| it.at);
        all
    }

    /// Those that the member has been sent, and has not answered.
    pub fn waiting_for(&self, warden: MemberId) -> impl Iterator<Item = &Call> {
        self.calls.values().filter(move |it| it.wardens.get(&warden) == Some(&Progress::Stored))
    }

    pub fn wardens(&self, member: MemberId) -> &[MemberId] {
        self.wardens.get(&member).map_or(&[], Vec::as_slice)
    }

    pub fn left_today(&self, caller: MemberId, now: Time) -> usize {
        CALLS_A_DAY.saturating_sub(self.made_today(caller, now))
    }

    fn made_today(&self, caller: MemberId, now: Time) -> usize {
        self.calls.values().filter(|it| it.caller == caller && it.is_todays(now)).count()
    }

    pub fn set_wardens(
        &mut self,
        turn: &mut Turn,
        own: MemberId,
        all: Vec<MemberId>,
    ) -> Result<(), CallError> {
        let charter = turn.charter;
        let is_fit = |(place, &it): (usize, &MemberId)| {
            let is_present = charter.is_member(it) && !charter.has_left(it);
            is_present
                && charter.member(it).handset != charter.member(own).handset
                && !all[..place].contains(&it)
        };
        if all.len() > WARDENS_MAX || !all.iter().enumerate().all(is_fit) {
            return Err(CallError::BadWardens);
        }
        WARDENS.put(&mut turn.writes, &own, &all);
        self.wardens.insert(own, all);
        Ok(())
    }

    /// The same id and words again make no second call.
    pub fn call(
        &mut self,
        turn: &mut Turn,
        caller: MemberId,
        id: u64,
        body: String,
    ) -> Result<(), CallError> {
        if let Some(made) = self.calls.get(&(caller, id)) {
            return (made.body == body).then_some(()).ok_or(CallError::Taken);
        }
        let present = self.wardens(caller).iter().filter(|&&it| !turn.charter.has_left(it));
        let wardens = BTreeMap::from_iter(present.map(|&it| (it, Progress::Calling)));
        (body.len() <= BODY_BYTES_MAX && !body.trim().is_empty()).then_some(()).ok_or(CallError::BadBody)?;
        (!wardens.is_empty()).then_some(()).ok_or(CallError::NoWardens)?;
        (self.left_today(caller, turn.now) > 0).then_some(()).ok_or(CallError::Spent)?;
        let made_s = turn.date.and_then(|it| it.as_secs().try_into().ok());
        self.keep(
            turn,
            Call { caller, id, body, made_s, at: turn.now, wardens, is_stopped: false, dated: None },
        );
        self.repeats.insert((caller, id), (turn.now, REPEAT_WAIT.0));
        self.handle_timeout(turn);
        Ok(())
    }

    /// The handset stops repeating it. Wardens who have it are not told.
    pub fn stop(&mut self, turn: &mut Turn, caller: MemberId, id: u64) -> Result<(), CallError> {
        let call = self.calls.get(&(caller, id)).ok_or(CallError::Unknown)?;
        self.keep(turn, Call { is_stopped: true, ..call.clone() });
        Ok(())
    }

    /// The warden has seen it.
    pub fn answer(
        &mut self,
        turn: &mut Turn,
        warden: MemberId,
        (caller, id): (MemberId, u64),
    ) -> Result<(), CallError> {
        let call = self.calls.get(&(caller, id)).filter(|it| it.wardens.contains_key(&warden));
        let mut call = call.ok_or(CallError::Unknown)?.clone();
        if call.wardens.insert(warden, Progress::Answered) != Some(Progress::Answered) {
            self.keep(turn, call);
            turn.send(&Message { from: warden, to: caller, id, word: Word::Reply(Progress::Answered) });
        }
        Ok(())
    }

    /// Says whether it could be read. If not, this handset may lack an amendment.
    pub fn handle_parcel(&mut self, turn: &mut Turn, bytes: &[u8]) -> bool {
        let Ok(Message { from, to, id, word }) = Message::open(bytes, turn.keys, turn.charter) else {
            return false;
        };
        match word {
            Word::Call { made_s, body } => {
                let (wardens, at) = (BTreeMap::new(), turn.now);
                let call =
                    Call { caller: from, id, body, made_s, at, wardens, is_stopped: false, dated: None };
                self.receive(turn, to, call);
            }
            Word::Reply(progress) => {
                let is_news = |it: &&Call| it.wardens.get(&from).is_some_and(|&known| known < progress);
                let call = self.calls.values().find(|it| it.caller == to && it.name_on_air() == id);
                if let Some(mut call) = call.filter(is_news).cloned() {
                    call.wardens.insert(from, progress);
                    self.keep(turn, call);
                }
            }
        }
        true
    }

    fn receive(&mut self, turn: &mut Turn, warden: MemberId, heard: Call) {
        let (caller, id) = (heard.caller, heard.id);
        let mut call = match self.calls.get(&(caller, id)) {
            Some(known) => known.clone(),
            // An altered handset keeps no limit, so the warden's does. It allows for yesterday's calls that came late.
            None if self.made_today(caller, turn.now) >= 2 * CALLS_A_DAY => return,
            None => heard,
        };
        let is_new = !call.wardens.contains_key(&warden);
        let progress = *call.wardens.entry(warden).or_insert(Progress::Stored);
        if is_new {
            self.keep(turn, call);
        }
        let is_recent = |&(last, at): &(u64, Time)| last == id && turn.now.since(at) < REPLY_GAP;
        if !self.replied.get(&(warden, caller)).is_some_and(is_recent) {
            self.replied.insert((warden, caller), (id, turn.now));
            turn.send(&Message { from: warden, to: caller, id, word: Word::Reply(progress) });
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let due = Vec::from_iter(self.repeats.extract_if(.., |_, (due, _)| *due <= turn.now));
        for (key, (_, wait)) in due {
            // One that is over may have made room for another.
            let Some(saved) = self.calls.get(&key).filter(|it| it.is_open()) else { continue };
            let aged = self.aged(saved.clone(), turn);
            let call @ Call { caller, body, made_s, wardens, .. } = &aged;
            let has_changed = aged != *saved;
            if call.is_open() {
                for (&to, _) in
                    wardens.iter().filter(|(_, it)| **it == Progress::Calling || wait >= ANSWER_WAIT)
                {
                    let word = Word::Call { made_s: *made_s, body: body.clone() };
                    turn.send(&Message { from: *caller, to, id: call.name_on_air(), word });
                }
                self.repeats.insert(key, (turn.now + wait, (2 * wait).min(REPEAT_WAIT.1)));
            }
            if has_changed {
                self.keep(turn, aged);
            }
        }
    }

    /// A call is stopped after a day of this run, or once the handset's clock and the relays' date both say that it is a day old.
    fn aged(&self, mut call: Call, turn: &Turn) -> Call {
        let running = turn.now.since(call.at.max(self.started_at));
        call.dated = call
            .dated
            .or(call.made_s.map(|it| Time::from_secs(it.into())))
            .or(turn.date.map(|it| it - running));
        let is_old_by_relays =
            turn.date.zip(call.dated).is_some_and(|(date, dated)| date.since(dated) >= DAY);
        call.is_stopped = running >= DAY || is_old_by_relays && !call.is_todays(turn.now);
        call
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.repeats.values().map(|&(due, _)| due).min()
    }

    fn keep(&mut self, turn: &mut Turn, call: Call) {
        CALLS.put(&mut turn.writes, &(call.caller, call.id), &call);
        self.calls.insert((call.caller, call.id), call);
        let over =
            self.calls.iter().filter(|(key, it)| !it.is_todays(turn.now) && !self.repeats.contains_key(key));
        if self.calls.len() > KEPT
            && let Some((&oldest, _)) = over.min_by_key(|(_, it)| it.at)
        {
            CALLS.remove(&mut turn.writes, &oldest);
            self.calls.remove(&oldest);
        }
    }
}
