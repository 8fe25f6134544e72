//! Seven relays, a stall, a steward and one pocket handset, on the simulated medium and on virtual time.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use harrow_air::{Event, Kind, Medium, RadioId};
use harrow_base::disk::Disk;
use harrow_base::radio::{Band, Command, Heard};
use harrow_base::{Dice, Duration, Plan, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::{MemberId, RelayId};
use harrow_member::words;
use harrow_node::{Atlas, Boot, Handset, Node, Output, Relay, Request, Text};
use harrow_pocket::hand::{Hand, Stuck};
use harrow_pocket::{Board, DiskMark, Exchange, Input, Key, Pocket, Tune, Unfit, View};
use harrow_scenario::draft::{HandsetRow, LinkRow, MemberRow, Settings, SiteKind, SiteRow};
use harrow_scenario::{Draft, Scenario};
use rand::{Rng, SeedableRng};

use crate::chip::Chip;

pub const PIN: &str = "2468";
const RELAYS: usize = 7;
/// Bruno's and Sam's run without a pocket's firmware.
const HOUSEHOLDS: [&[&str]; 4] = [&["Bruno"], &["Sam"], &["Ada", "Dan"], &["Жанна"]];
const NAMED: usize = 5;
const POCKET: RadioId = RadioId(RELAYS as u32 + 2);
/// The valley is this old when a test begins, so that a clock that has lost its date is wrong.
const BEGINNING: Time = Time::from_secs(3 * 86_400);
const PATIENCE: Duration = Duration::from_secs(3600);

/// What the firmware has done to its board.
pub struct Bench {
    pub chip: Chip,
    pub now: Time,
    /// How far the board's clock is behind the valley's.
    pub behind: Duration,
    pub mark: Option<DiskMark>,
    pub view: Option<View>,
    pub tunes: Vec<Tune>,
    pub frames_sent: usize,
    commands: Vec<Command>,
    dice: Dice,
}

struct Wires(Rc<RefCell<Bench>>);

impl Wires {
    /// Nothing gets out once the power has failed.
    fn act(&self, act: impl FnOnce(&mut Bench)) {
        if !self.0.borrow().chip.is_cut() {
            act(&mut self.0.borrow_mut());
        }
    }
}

impl Board for Wires {
    fn now(&mut self) -> Time {
        let bench = self.0.borrow();
        bench.now - bench.behind
    }

    fn set_clock(&mut self, to: Time) {
        self.act(|bench| bench.behind = bench.now.since(to));
    }

    fn mark(&mut self) -> Option<DiskMark> {
        self.0.borrow().mark
    }

    fn keep_mark(&mut self, mark: DiskMark) {
        self.act(|bench| bench.mark = Some(mark));
    }

    fn entropy(&mut self) -> [u8; 32] {
        self.0.borrow_mut().dice.random()
    }

    fn command_radio(&mut self, command: Command) {
        self.act(|bench| {
            bench.frames_sent += usize::from(matches!(command, Command::Send(_)));
            bench.commands.push(command);
        });
    }

    fn show(&mut self, view: Option<&View>) {
        self.act(|bench| bench.view = view.cloned());
    }

    fn buzz(&mut self, tune: Tune) {
        self.act(|bench| bench.tunes.push(tune));
    }

    fn battery_percent(&mut self) -> Option<u8> {
        None
    }
}

pub struct Valley {
    pub scenario: Scenario,
    pub bench: Rc<RefCell<Bench>>,
    pub stall: Handset,
    pub steward: Handset,
    relays: Vec<Relay>,
    pocket: Option<Pocket>,
    medium: Medium,
    pub exchange_file: &'static [u8],
    touched_at: Time,
    requests: u64,
}

fn draft(members: usize) -> Draft {
    let named = HOUSEHOLDS.iter().map(|all| Vec::from_iter(all.iter().map(|it| it.to_string())));
    let households = Vec::from_iter(named.chain((NAMED..members).map(|it| vec![format!("Member {it}")])));
    let site = |site: String, kind| SiteRow {
        site,
        kind,
        village: "Harrow".into(),
        x_km: 0.0,
        y_km: 0.0,
        market: None,
    };
    let relays = (0..RELAYS).map(|it| site(format!("relay-{it}"), SiteKind::Relay));
    let sites = Vec::from_iter(relays.chain([site("green".into(), SiteKind::Spot)]));
    let pairs = sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to)));
    let link = |(from, to): (&SiteRow, &SiteRow)| LinkRow {
        from: from.site.clone(),
        to: to.site.clone(),
        snr_db: 8.0,
        loss: 0.02,
    };
    let member = |own: &str, first: &str| MemberRow {
        member: own.into(),
        handset: first.into(),
        credit_limit: 20_000,
    };
    Draft {
        sample: None,
        settings: Settings {
            seed: 1,
            start_hour: 9.0,
            end_s: 1e9,
            nearby_km: 8.0,
            clock_drift_ppm: 0.0,
            hardware: Default::default(),
            radio: Band::EU868,
        },
        links: pairs
            .filter(|(from, to)| from.site != to.site || from.kind == SiteKind::Spot)
            .map(link)
            .collect(),
        survey: None,
        handsets: households
            .iter()
            .map(|it| HandsetRow { handset: it[0].clone(), home: "green".into() })
            .collect(),
        members: households.iter().flat_map(|all| all.iter().map(|it| member(it, &all[0]))).collect(),
        events: Vec::new(),
        sites,
    }
}

impl Valley {
    /// The pocket handset is blank, and on.
    pub fn new(sectors: usize) -> Self {
        Self::among(NAMED, sectors)
    }

    /// The other members' handsets are off.
    pub fn among(members: usize, sectors: usize) -> Self {
        let mut scenario = Scenario::found(&draft(members)).unwrap();
        let [bruno, sam] = ["Bruno", "Sam"].map(|name| scenario.charter.named(name).unwrap());
        scenario.appoint_steward(scenario.charter.member(sam).handset, 4);
        let (atlas, disk, mut dice) =
            (Arc::new(Atlas::new(scenario.charter.clone())), Disk::new(), Dice::seed_from_u64(1));
        let mut boot = || Boot {
            atlas: atlas.clone(),
            verifier: Arc::new(Pairings),
            disk: &disk,
            start: Start::Founding,
            entropy: dice.random(),
            now: BEGINNING,
        };
        let relay = |id| Relay::new(boot(), id, Secret::from_seed(&scenario.relay_seed(id))).unwrap();
        let relays = (0..RELAYS).map(RelayId::at).map(relay).collect();
        let [stall, mut steward] = [bruno, sam]
            .map(|it| Handset::new(boot(), scenario.owner(scenario.handset_of(it)).unwrap()).unwrap());
        steward
            .open_desk(BEGINNING, Secret::from_seed(&scenario.steward_seed()), &disk, Start::Founding)
            .unwrap();

        let mut medium = Medium::new(&scenario.terrain, scenario.charter.band, 1);
        for (index, node) in scenario.nodes[..=POCKET.index()].iter().enumerate() {
            let radio = medium.add_radio(if index < RELAYS { Kind::Relay } else { Kind::Handset }, node.site);
            medium.switch_on(BEGINNING, radio);
        }
        let bench = Bench {
            chip: Chip::new(sectors),
            now: BEGINNING,
            behind: Duration::ZERO,
            mark: None,
            view: None,
            tunes: Vec::new(),
            frames_sent: 0,
            commands: Vec::new(),
            dice,
        };
        let exchange_file = Exchange::new(Plan::eu868(), scenario.charter.clone()).unwrap().to_file().leak();
        let (bench, touched_at) = (Rc::new(bench.into()), BEGINNING);
        let mut valley = Self {
            scenario,
            bench,
            stall,
            steward,
            relays,
            pocket: None,
            medium,
            exchange_file,
            touched_at,
            requests: 0,
        };
        valley.restart();
        valley
    }

    /// With Ada's account recovered, and its balance checked.
    pub fn with_ada(sectors: usize) -> Result<Self, Stuck> {
        Self::new(sectors).recover_ada()
    }

    pub fn recover_ada(mut self) -> Result<Self, Stuck> {
        self.choose("I have my recovery words")?;
        self.enter_words(&self.words_of("Ada"))?;
        self.choose_pin(PIN)?;
        self.wait_for("left to spend")?;
        Ok(self)
    }

    pub fn member(&self, name: &str) -> MemberId {
        self.steward.charter().named(name).unwrap()
    }

    pub fn words_of(&self, name: &str) -> String {
        words::of(&self.scenario.member_words(self.member(name)))
    }

    pub fn now(&self) -> Time {
        self.bench.borrow().now
    }

    pub fn chip(&self) -> Chip {
        self.bench.borrow().chip.clone()
    }

    pub fn fresh_id(&mut self) -> RequestId {
        self.requests += 1;
        RequestId(self.requests)
    }

    pub fn stall_writes(&mut self, recipient: &str, body: &str) {
        let text =
            Text { sender: self.member("Bruno"), recipient: self.member(recipient), body: body.into() };
        let (now, id) = (self.now(), self.fresh_id());
        self.stall.handle_request(now, Request::Text(id, text)).unwrap();
    }

    /// Cuts the pocket handset's power, and brings it back.
    pub fn restart(&mut self) {
        let chip = self.chip().copy();
        {
            let mut bench = self.bench.borrow_mut();
            (bench.chip, bench.view, bench.commands) = (chip, None, Vec::new());
        }
        self.medium.switch_off(POCKET);
        self.medium.switch_on(self.now(), POCKET);
        self.pocket = Some(self.start().unwrap());
    }

    pub fn start(&self) -> Result<Pocket, Unfit> {
        let exchange = Exchange::in_place(self.exchange_file).unwrap();
        Pocket::start(Box::new(Wires(self.bench.clone())), Box::new(self.chip()), exchange)
    }

    fn nodes(&mut self) -> impl Iterator<Item = &mut dyn Node> {
        let relays = self.relays.iter_mut().map(|it| it as &mut dyn Node);
        relays.chain([&mut self.stall as &mut dyn Node, &mut self.steward])
    }

    fn tell_pocket(&mut self, input: Option<Input>) {
        self.pocket.iter_mut().for_each(|pocket| pocket.handle(input.clone()));
        if self.chip().is_cut() && self.pocket.take().is_some() {
            self.pass_on_commands();
            self.medium.switch_off(POCKET);
        }
    }

    fn pass_on_commands(&mut self) {
        let now = self.now();
        let mut commands = Vec::from_iter(self.bench.borrow_mut().commands.drain(..).map(|it| (POCKET, it)));
        for (node, radio) in self.nodes().zip((0..).map(RadioId)) {
            let outputs = std::iter::from_fn(|| node.poll_output(now));
            commands.extend(
                outputs.filter_map(|it| if let Output::Radio(it) = it { Some((radio, it)) } else { None }),
            );
        }
        commands.into_iter().for_each(|(radio, it)| self.medium.handle_command(now, radio, it).unwrap());
    }

    pub fn run_for(&mut self, span: Duration) {
        let until = self.now() + span;
        loop {
            self.pass_on_commands();
            let pocket = self.pocket.as_ref().map(|it| it.poll_timeout() + self.bench.borrow().behind);
            let timeouts = [pocket, self.medium.poll_timeout()].into_iter().flatten();
            let next =
                timeouts.chain(self.nodes().filter_map(|it| it.poll_timeout())).min().unwrap_or(Time::NEVER);
            let now = next.min(until).max(self.now());
            self.bench.borrow_mut().now = now;
            if next > until {
                return;
            }
            while let Some((_, event)) = self.medium.poll(now) {
                self.deliver(now, event);
            }
            for node in self.nodes().filter(|it| it.poll_timeout().is_some_and(|due| due <= now)) {
                node.handle_timeout(now);
            }
            if pocket.is_some_and(|due| due <= now) {
                self.tell_pocket(None);
            }
        }
    }

    fn deliver(&mut self, now: Time, event: Event) {
        match event {
            Event::Began { .. } => {}
            Event::Answered { radio: POCKET, answer } => self.tell_pocket(Some(Input::Answer(answer))),
            Event::Answered { radio, answer } => {
                self.nodes().nth(radio.index()).unwrap().handle_answer(now, answer)
            }
            Event::Ended { frame, receptions, .. } => {
                for it in receptions {
                    let (tuning, snr_db) = (frame.tuning, it.snr_db);
                    if it.radio == POCKET {
                        self.tell_pocket(Some(Input::Heard { bytes: frame.bytes.clone(), tuning, snr_db }));
                    } else {
                        let heard = Heard { bytes: &frame.bytes, tuning, snr_db };
                        self.nodes().nth(it.radio.index()).unwrap().handle_frame(now, heard);
                    }
                }
            }
        }
    }

    pub fn run_until(&mut self, is_so: impl Fn(&mut Self) -> bool) {
        let deadline = self.now() + PATIENCE;
        while !is_so(self) {
            assert!(self.now() < deadline, "it has not come about: {:?}", self.bench.borrow().view);
            self.run_for(Duration::from_secs(2));
        }
    }
}

impl Hand for Valley {
    fn press(&mut self, key: Key) -> Result<View, Stuck> {
        self.touched_at = if key == Key::Wake { self.touched_at } else { self.now() };
        self.tell_pocket(Some(Input::Key(key)));
        self.run_for(Duration::from_millis(200));
        self.bench.borrow().view.clone().ok_or_else(|| Stuck("the screen is dark".into()))
    }

    fn pause(&mut self) -> Result<(), Stuck> {
        self.run_for(Duration::from_secs(2));
        (self.now() < self.touched_at + PATIENCE)
            .then_some(())
            .ok_or_else(|| Stuck("an hour has passed".into()))
    }
}

#[track_caller]
pub fn assert_shows(view: &View, words: &str) {
    assert!(view.to_string().contains(words), "no “{words}” in: {view}");
}
