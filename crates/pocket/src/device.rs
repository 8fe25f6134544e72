//! The node on its board. It takes an input, saves what came of it, and only then lets anything out.

mod clock;
mod keys;
mod profile;

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::string::{String, ToString};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::mem;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::radio::{Answer, Command, Heard, Tuning};
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::{Charter, MemberId};
use harrow_node::continuity::{self, DiskMark, Verdict};
use harrow_node::rows::mark_as_old;
use harrow_node::{Atlas, Boot, Fetcher, Handset, Node, Notice, Output, Owner, to_17};
use rand::{Rng, SeedableRng};

use self::clock::Stepout;
pub use self::keys::Claim;
pub use self::profile::{Applicant, Plea, Profile, ROWS_FORMAT};
use self::profile::{FIRST_ROWS_FORMAT, LABEL, READ};
use crate::store::{Health, Store, StoreError};
use crate::{BadExchange, Board, Exchange, Flash, FlashError, View};

/// Memory holds the rows twice: as the store has them, and as the node does. This many fit in 8 MB, with both.
const ROWS_BYTES_MAX: usize = 1536 << 10;

/// Why the handset cannot start.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Unfit {
    #[error(transparent)]
    Exchange(#[from] BadExchange),
    #[error(transparent)]
    Flash(#[from] FlashError),
    #[error(
        "Another release saved this handset's data, in format {0}. Load that release again, and nothing will be lost."
    )]
    Format(u32),
    #[error(
        "This handset's account is of another exchange than the file that it was given. Load the right file, and nothing will be lost."
    )]
    Foreign,
}

/// Why something was not done, in words for the member.
pub struct Refusal(pub String);

impl<T: ToString> From<T> for Refusal {
    fn from(why: T) -> Self {
        Self(why.to_string())
    }
}

enum Machine {
    None,
    /// It asks the relays for amendments: an applicant's admission, or one that the rows rest on.
    Fetching(Box<Fetcher>),
    Running(Box<Handset>),
}

impl Machine {
    fn node(&mut self) -> Option<&mut dyn Node> {
        match self {
            Self::None => None,
            Self::Fetching(fetcher) => Some(&mut **fetcher),
            Self::Running(handset) => Some(&mut **handset),
        }
    }
}

/// The answer that the radio owes.
#[derive(Clone, Copy, PartialEq)]
enum Owed {
    Nothing,
    Sent,
    Sensed,
    /// To a machine that has been dropped since.
    Stale,
}

pub struct Device {
    pub board: Box<dyn Board>,
    pub now: Time,
    /// Since the power came on. Setting the clock does not move it.
    pub uptime: Duration,
    pub profile: Profile,
    /// The applicant's key, once the charter lists it.
    pub admission: Option<Claim>,
    pub is_radio_answering: bool,
    /// What has been saved, and has yet to be shown.
    pub notices: Vec<Notice>,
    /// It goes up with each save.
    pub saves: u64,
    store: Store,
    /// What the board's memory holds.
    mark: Option<DiskMark>,
    /// For ids and marks, since a true random source is slow.
    dice: Dice,
    read: BTreeMap<(MemberId, MemberId), u64>,
    atlas: Arc<Atlas>,
    /// The charter while no handset is running.
    fetched: Arc<Charter>,
    machine: Machine,
    /// Whether the machine may have outputs.
    is_stirred: bool,
    owed: Owed,
    commands: Vec<Command>,
    stepout: Stepout,
}

impl Device {
    pub fn start(
        mut board: Box<dyn Board>,
        flash: Box<dyn Flash>,
        exchange: Exchange,
    ) -> Result<Self, Unfit> {
        let mut store = Store::open(flash)?;
        let id = exchange.atlas.charter().id;
        let label = LABEL.rows(store.rows()).next().and_then(Result::ok);
        let (format, own) = label.map_or((ROWS_FORMAT, id), |((), label)| label);
        if !(FIRST_ROWS_FORMAT..=ROWS_FORMAT).contains(&format) {
            return Err(Unfit::Format(format));
        } else if own != id {
            return Err(Unfit::Foreign);
        }
        let mark = board.mark();
        let upgraded = |rows| if format == ROWS_FORMAT { rows } else { upgrade(rows, id) };
        // If any fails, the screen says that the flash is worn.
        if store.health() == Health::Damaged {
            let _ = store.replace(|rows| broken_off(salvage(upgraded(rows), id)));
        } else if continuity::judge(store.rows(), mark) == Verdict::Old {
            tracing::warn!("the flash is not as the handset left it");
            let _ = store.replace(|rows| {
                let mut rows = upgraded(rows);
                broken_off(if mark_as_old(&mut rows).is_ok() { rows } else { salvage(rows, id) })
            });
        } else if format != ROWS_FORMAT {
            let _ = store.replace(upgraded);
        }
        let start = continuity::judge(store.rows(), mark).start();
        let mut device = Self {
            now: board.now(),
            stepout: Stepout::new(board.now()),
            uptime: Duration::ZERO,
            mark,
            dice: Dice::from_seed(board.entropy()),
            board,
            profile: Profile::load(store.rows()).unwrap_or_default(),
            admission: None,
            is_radio_answering: true,
            notices: Vec::new(),
            saves: 0,
            read: READ.load(store.rows()).unwrap_or_default(),
            store,
            fetched: exchange.atlas.charter().clone(),
            atlas: exchange.atlas,
            machine: Machine::None,
            is_stirred: false,
            owed: Owed::Nothing,
            commands: Vec::new(),
        };
        device.build(start);
        Ok(device)
    }

    /// Builds the machine afresh from the rows, with nothing taken over from the last.
    fn restart(&mut self) {
        self.build(Start::Restart);
    }

    fn build(&mut self, start: Start) {
        (self.machine, self.is_stirred, self.saves) = (Machine::None, true, self.saves + 1);
        self.commands.clear();
        self.owed = if self.owed == Owed::Nothing { Owed::Nothing } else { Owed::Stale };
        if let Ok(Some(handset)) = self.build_handset(start) {
            tracing::info!(?start, "the handset is running");
            self.machine = Machine::Running(handset.into());
            return;
        }
        self.look_for_admission();
        let applicant = self.profile.applicant.iter().filter_map(|it| Some((it.number?, it.seed)));
        let owner = self.owner(self.seeds().chain(applicant));
        let fetcher = owner.and_then(|owner| {
            let entropy = self.board.entropy();
            Fetcher::new(self.boot(entropy), owner)
        });
        self.machine = fetcher.map_or(Machine::None, |it| Machine::Fetching(it.into()));
    }

    fn build_handset(&mut self, start: Start) -> Result<Option<Handset>, Damaged> {
        // A member may be listed only by an amendment.
        if self.profile.residents.keys().any(|&it| !self.fetched.is_member(it)) {
            self.look_for_admission();
        }
        let is_listed = self.profile.residents.keys().all(|&it| self.fetched.is_member(it));
        let Some(owner) = self.owner(self.seeds()).filter(|_| is_listed) else { return Ok(None) };
        let entropy = self.board.entropy();
        let mut handset = Handset::new(Boot { start, ..self.boot(entropy) }, owner)?;
        handset.keep_amendments(self.now, self.store.rows())?;
        Ok(Some(handset))
    }

    fn seeds(&self) -> impl Iterator<Item = (MemberId, [u8; 32])> {
        self.profile.residents.iter().map(|(&member, it)| (member, it.seed))
    }

    fn owner(&self, seeds: impl Iterator<Item = (MemberId, [u8; 32])>) -> Option<Owner> {
        let charter = &self.fetched;
        let seeds = seeds.filter(|(member, _)| member.index() < charter.members.len());
        let mut members = Vec::from_iter(seeds.map(|(member, seed)| (member, Secret::from_seed(&seed))));
        let household = |member| charter.handset(charter.member(member).handset).members;
        members.sort_by_key(|&(member, _)| household(member).iter().position(|&other| other == member));
        (!members.is_empty()).then_some(Owner::Household { members, forwards: true })
    }

    fn boot(&self, entropy: [u8; 32]) -> Boot<'_> {
        // Amendments that have been checked once are not checked again.
        let is_amended = !Arc::ptr_eq(&self.fetched, self.atlas.charter());
        let atlas = if is_amended { Arc::new(Atlas::new(self.fetched.clone())) } else { self.atlas.clone() };
        let (disk, now) = (self.store.rows(), self.now);
        Boot { atlas, verifier: Arc::new(Pairings), disk, start: Start::Restart, entropy, now }
    }

    pub fn handset(&self) -> Option<&Handset> {
        if let Machine::Running(handset) = &self.machine { Some(handset) } else { None }
    }

    /// Changes the handset, and returns once the change is in the flash.
    pub fn ask<T>(
        &mut self,
        ask: impl FnOnce(&mut Handset, Time) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.check_flash()?;
        let Machine::Running(handset) = &mut self.machine else {
            return Err("The handset is not ready.".into());
        };
        let answer = ask(handset, self.now);
        self.carry_out();
        self.check_flash().and(answer)
    }

    pub fn fresh_id(&mut self) -> RequestId {
        // A page can hold 53 bits of an id.
        RequestId(self.dice.random::<u64>() >> 11)
    }

    pub fn check_flash(&self) -> Result<(), Refusal> {
        match self.store.failure() {
            None => Ok(()),
            Some(StoreError::Full) => Err("The flash is full. All that you were shown is kept. Switch off and on, and delete old texts.".into()),
            Some(StoreError::Worn) => Err("The flash is worn out, so the handset has stopped. You can still read it. Your recovery words bring the account to a new one.".into()),
        }
    }

    /// At 100 the handset leaves the air, until texts are deleted. Their senders keep them meanwhile.
    pub fn percent_full(&self) -> usize {
        self.store.bytes() / (self.store.capacity().min(ROWS_BYTES_MAX) / 100).max(1)
    }

    pub fn check_room(&self) -> Result<(), Refusal> {
        if self.percent_full() < 100 {
            Ok(())
        } else {
            Err("The handset is full. Delete old texts first.".into())
        }
    }

    pub fn is_on_air(&self) -> bool {
        self.store.failure().is_none() && self.percent_full() < 100
    }

    pub fn first_unread(&self, own: MemberId, sender: MemberId) -> u64 {
        self.read.get(&(own, sender)).copied().unwrap_or(0)
    }

    pub fn mark_read(&mut self, own: MemberId, sender: MemberId, until: u64) {
        if until > self.first_unread(own, sender) {
            let mut writes = Writes::default();
            READ.put(&mut writes, &(own, sender), &until);
            self.read.insert((own, sender), until);
            // They would only show as unread again.
            let _ = self.save(writes);
        }
    }

    pub fn change_profile(
        &mut self,
        mut writes: Writes,
        change: impl FnOnce(&mut Profile),
    ) -> Result<(), Refusal> {
        let mut profile = self.profile.clone();
        change(&mut profile);
        profile.put(self.fetched.id, &mut writes);
        self.save(writes).or_else(|_| self.check_flash())?;
        self.profile = profile;
        Ok(())
    }

    fn save(&mut self, writes: Writes) -> Result<(), StoreError> {
        self.saves += 1;
        self.store.save(writes)
    }

    /// Only a handset's own run can be resumed.
    fn commit(&mut self, mut writes: Writes) -> Result<(), StoreError> {
        if self.handset().is_none() {
            continuity::break_off(&mut writes);
            return self.save(writes);
        }
        let fresh = DiskMark(self.dice.random());
        continuity::stamp(&mut writes, self.mark, fresh);
        self.save(writes)?;
        self.board.keep_mark(fresh);
        self.mark = Some(fresh);
        Ok(())
    }

    /// Makes the handset blank. The screen says so meanwhile, since it can take minutes.
    pub fn erase(&mut self) -> Result<(), Refusal> {
        self.check_flash()?;
        self.board.show(Some(&View { title: "Erasing: leave it on".into(), ..View::default() }));
        let erased = self.store.erase();
        (self.profile, self.read, self.fetched) =
            (Profile::default(), BTreeMap::new(), self.atlas.charter().clone());
        self.restart();
        erased.map_err(|_| "The flash is worn, and may still hold keys and texts. Do not pass it on.".into())
    }

    /// For while the screen is off.
    pub fn tidy(&mut self) {
        if self.store.is_untidy() && self.owed == Owed::Nothing && self.handset().is_none_or(Node::is_settled)
        {
            self.store.tidy();
        }
    }

    pub fn tick(&mut self) {
        let before = mem::replace(&mut self.now, self.board.now());
        self.uptime += self.now.since(before);
    }

    pub fn is_sensing(&self) -> bool {
        self.owed == Owed::Sensed
    }

    pub fn hear(&mut self, bytes: &[u8], tuning: Tuning, snr_db: f32) {
        if self.is_on_air()
            && let Some(node) = self.machine.node()
        {
            self.is_stirred |= node.handle_frame(self.now, Heard { bytes, tuning, snr_db });
        }
    }

    pub fn handle_answer(&mut self, answer: Answer) {
        if let (Owed::Sent | Owed::Sensed, Some(node)) = (self.owed, self.machine.node()) {
            node.handle_answer(self.now, answer);
        }
        (self.owed, self.is_stirred) = (Owed::Nothing, true);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let timeout = match &self.machine {
            _ if self.is_stirred => return Some(self.now),
            Machine::None => None,
            Machine::Fetching(fetcher) => fetcher.poll_timeout(),
            Machine::Running(handset) => handset.poll_timeout(),
        };
        timeout.filter(|_| self.is_on_air())
    }

    pub fn turn(&mut self) {
        if self.is_on_air()
            && let Some(node) = self.machine.node()
            && node.poll_timeout().is_some_and(|due| due <= self.now)
        {
            node.handle_timeout(self.now);
            self.is_stirred = true;
        }
        if self.is_stirred {
            self.carry_out();
            self.heed_date();
        }
    }

    /// All the saves of one turn share a transaction.
    fn carry_out(&mut self) {
        self.is_stirred = false;
        let Some(node) = self.machine.node().filter(|_| self.store.failure().is_none()) else { return };
        let (mut writes, mut notices) = (Writes::default(), Vec::new());
        while let Some(output) = node.poll_output(self.now) {
            match output {
                Output::Save(more) => writes.0.extend(more.0),
                Output::Show(notice) => notices.push(notice),
                Output::Radio(command) => self.commands.push(command),
            }
        }
        if !writes.is_empty() {
            if self.commit(writes).is_err() {
                // The machine knows of things that are not in the flash, and must not show them.
                return self.restart();
            } else if self.handset().is_none() {
                let edition = self.fetched.edition();
                self.look_for_admission();
                if edition < self.fetched.edition() && !self.profile.residents.is_empty() {
                    return self.restart();
                }
            }
        }
        self.notices.extend(notices);
        if self.owed != Owed::Stale && self.is_on_air() {
            for command in self.commands.drain(..) {
                match command {
                    Command::Send(_) => self.owed = Owed::Sent,
                    Command::Sense(_) => self.owed = Owed::Sensed,
                    Command::Listen(_) => {}
                }
                self.board.command_radio(command);
            }
        }
    }

    /// A machine's time cannot jump, so it restarts.
    fn heed_date(&mut self) {
        let date = self.handset().and_then(|it| it.known_date(self.now));
        if let Some(date) = date.filter(|&date| self.stepout.hear(self.now, date)) {
            tracing::info!(from_s = self.now.as_secs(), to_s = date.as_secs(), "the clock is set by radio");
            self.board.set_clock(date);
            self.now = self.board.now();
            self.restart();
        }
    }
}

fn broken_off(mut rows: Disk) -> Disk {
    let mut writes = Writes::default();
    continuity::break_off(&mut writes);
    writes.apply_to(&mut rows);
    rows
}

/// What a handset can start from, of a flash that has lost rows of any table.
fn salvage(rows: Disk, exchange: [u8; 16]) -> Disk {
    let mut rows = Handset::salvage(rows, &(0..=u8::MAX).collect(), false);
    let mut writes = Writes::default();
    Profile { has_lost_rows: true, ..Profile::load(&rows).unwrap_or_default() }.put(exchange, &mut writes);
    writes.apply_to(&mut rows);
    rows
}

/// Brings rows of the first format up to date, and keeps what it can of those that a rewrite cannot read.
fn upgrade(mut rows: Disk, exchange: [u8; 16]) -> Disk {
    tracing::info!(to = ROWS_FORMAT, "the rows are upgraded");
    let failures = to_17::REWRITES.iter().filter_map(|rewrite| rewrite(&mut rows).err()).count();
    LABEL.insert(&mut rows, &(), &(ROWS_FORMAT, exchange));
    if failures == 0 { rows } else { broken_off(salvage(rows, exchange)) }
}
