//! The swarm test. Each seed draws a small valley, a storm of faults and some finer mischief, and plays them.
//!
//! When all is mended the valley is left in peace, and by then everything must have settled. Last, a coin
//! goes round from member to member, to show that every account can still pay.

mod balances;
mod calamities;
mod clocks;
mod cold;
mod crowds;
mod deaths;
mod growth;
mod liars;
mod pranks;
mod scrutineer;
mod splits;
mod steward;
mod tills;
mod wakes;

use std::ops::AddAssign;
use std::panic::{self, AssertUnwindSafe};

use harrow_base::{Dice, Duration, Time};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::{CATCH_UP_S, Recipe, STALLHOLDER};
use harrow_scenario::fates::Fates;
use harrow_scenario::{Draft, Scenario, promises};
use rand::{Rng, SeedableRng};

use self::balances::Balances;
use self::growth::Growth;
use self::scrutineer::Scrutineer;
use self::steward::Plot;
use self::tills::Tills;
use self::wakes::Wakes;
use crate::mischief::Mischief;
use crate::{Run, Simulation, Watcher};

/// How long each member has the coin before passing it on.
const COIN_HELD_S: f64 = 1200.0;
/// How long the last of them may take.
const COIN_GRACE_S: f64 = 3.0 * 3600.0;
/// The stock-taking falls at least this long before the coin sets out.
const MARGIN: Duration = Duration::from_secs(120);

/// All that one seed stands for.
pub struct Trial {
    pub draft: Draft,
    pub scenario: Scenario,
    pub mischief: Mischief,
    /// When the coin sets out.
    coin_at: Time,
    plot: Option<Plot>,
    growth: Option<Growth>,
}

/// What a steward does in the middle of the storm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Business {
    None,
    /// Admits, curbs, moves an account and replaces a relay.
    Keeping,
    /// Adds a relay, makes room, joins a household, lets a member leave and hands over.
    Growing,
}

/// A hardship besides the storm.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Hardship {
    Deaths,
    DeathsAndRivals,
    ColdStart,
    Calamity,
    WrongClocks,
    Liars,
    Splits,
    Crowd,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// Empty if the trial was passed.
    pub failures: Vec<String>,
    /// `None` if something panicked.
    pub run: Option<Run>,
    pub coverage: Coverage,
}

/// How often the storm reached the hard cases.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// Sequence numbers that were voted on.
    pub numbers: usize,
    /// Those at which witnesses voted for rival orders.
    pub split: usize,
    /// Those at which they voted in a later round.
    pub unlocked: usize,
    /// Numbers at which a claim was certified.
    pub claimed: usize,
    /// Times that a ward closed its books.
    pub closings: usize,
    /// Sales that a till showed as paid in the end, and those of which it could not tell.
    pub sales_paid: usize,
    pub sales_in_doubt: usize,
    /// Refunds that were keyed in.
    pub refunds: usize,
}

impl AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.numbers += other.numbers;
        self.split += other.split;
        self.unlocked += other.unlocked;
        self.claimed += other.claimed;
        self.closings += other.closings;
        self.sales_paid += other.sales_paid;
        self.sales_in_doubt += other.sales_in_doubt;
        self.refunds += other.refunds;
    }
}

impl Trial {
    pub fn draw(seed: u64) -> Self {
        Self::draw_with(seed, false)
    }

    /// The same storm, and perhaps a steward at work in it.
    pub fn draw_with(seed: u64, has_steward: bool) -> Self {
        Self::draw_over(seed, has_steward, None)
    }

    /// With `days`, the trade and the faults go on for so long, and there are more of them.
    pub fn draw_over(seed: u64, has_steward: bool, days: Option<u32>) -> Self {
        Self::draw_for(seed, if has_steward { Business::Keeping } else { Business::None }, days)
    }

    pub fn draw_for(seed: u64, business: Business, days: Option<u32>) -> Self {
        Self::draw_any(seed, business, days, None)
    }

    /// The same storm, after one or two witnesses have died for good in the middle of a payment.
    pub fn draw_with_deaths(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::Deaths))
    }

    /// The same, with the storm's old copies of handsets and its cheats that ignore their limits.
    pub fn draw_with_deaths_and_rivals(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::DeathsAndRivals))
    }

    /// The same storm and the same kind of business, half an hour after a real start. Later the desk starts again.
    pub fn draw_cold(seed: u64, business: Business) -> Self {
        Self::draw_any(seed, business, None, Some(Hardship::ColdStart))
    }

    /// The same storm, and then several relays of a ward forget at once, among faults that last for days.
    pub fn draw_with_calamity(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::Calamity))
    }

    /// The same storm, among clocks that stay wrong to the end.
    pub fn draw_with_wrong_clocks(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::WrongClocks))
    }

    /// The same storm with two lying witnesses in one ward, and then an old copy that signs a rival order.
    pub fn draw_with_liars(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::Liars))
    }

    /// The same storm with honest witnesses, whose votes are split by cheats that sign without a claim.
    pub fn draw_with_splits(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::Splits))
    }

    /// A longer storm, in a ward that has a hundred more members.
    pub fn draw_in_a_crowd(seed: u64) -> Self {
        Self::draw_any(seed, Business::None, None, Some(Hardship::Crowd))
    }

    fn draw_any(seed: u64, business: Business, days: Option<u32>, hardship: Option<Hardship>) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        // The drawer and the simulation have streams of their own.
        dice.set_stream(1);
        let (handsets, is_crowded) = (dice.random_range(3..=6), hardship == Some(Hardship::Crowd));
        let recipe = Recipe {
            relays: dice.random_range(7..=9) + if dice.random_bool(0.2) { 9 } else { 0 },
            handsets,
            members: handsets + dice.random_range(0..=1),
            channels: if dice.random_bool(0.2) { 1 } else { 8 },
            minutes: dice.random_range(5..=40) * if is_crowded { crowds::STRETCH } else { 1 },
            payments: dice.random_range(4..=14),
            texts: dice.random_range(2..=12),
            faults: dice.random_range(2..=14),
        };
        let recipe = days.map_or(recipe, |days| Recipe {
            minutes: days * 24 * 60,
            payments: recipe.payments * 3 * days as usize,
            faults: recipe.faults * days as usize / 2,
            ..recipe
        });
        let mut draft = recipe.draw(seed);
        if days.is_some() {
            restore_oldest_backup(&mut draft, &mut dice);
        }
        let (mut calm_s, mut dead) = (0.0, 0);
        match hardship {
            Some(Hardship::Deaths) => dead = deaths::add(&mut draft, false, &mut dice),
            Some(Hardship::DeathsAndRivals) => dead = deaths::add(&mut draft, true, &mut dice),
            Some(Hardship::ColdStart) => calm_s = cold::delay(&mut draft),
            Some(Hardship::Calamity) => calamities::add(&mut draft, &mut dice),
            Some(Hardship::WrongClocks) => clocks::add(&mut draft, &mut dice),
            Some(Hardship::Liars) => liars::add(&mut draft, &mut dice),
            Some(Hardship::Splits) => splits::add(&mut draft, &mut dice),
            Some(Hardship::Crowd) | None => {}
        }
        let coin_at = Time::from_secs(draft.settings.end_s as u64);
        let storm_s = || calm_s..calm_s + 60.0 * f64::from(recipe.minutes);
        let plot = (business == Business::Keeping).then(|| Plot::draw(&mut draft, storm_s(), &mut dice));
        let growth = (business == Business::Growing).then(|| Growth::draw(&mut draft, storm_s(), &mut dice));
        if hardship == Some(Hardship::ColdStart) {
            let (desk, copied_s) =
                (if plot.is_some() { "steward" } else { "heir" }, dice.random_range(storm_s()));
            cold::restart_desk(&mut draft, desk, copied_s.round(), &mut dice);
        }
        send_coin_round(&mut draft);
        if is_crowded {
            crowds::add_bystanders(&mut draft);
        }
        let mut scenario = Scenario::found(&draft).expect("the drawer draws sound scenarios");
        let founding = growth.as_ref().map(|growth| growth.found(&mut scenario));
        let mut mischief = pranks::draw(&scenario, coin_at, &mut dice);
        mischief.is_warm = business != Business::None && hardship.is_none();
        mischief.cheats_skip_claims = hardship == Some(Hardship::Splits);
        deaths::send_keepers(&scenario, dead, coin_at, &mut mischief);
        plot.iter().for_each(|plot| plot.stage(&mut scenario, &mut mischief));
        if let Some((growth, founding)) = growth.as_ref().zip(founding) {
            growth.stage(&scenario, founding, &mut mischief);
        }
        Self { draft, scenario, mischief, coin_at, plot, growth }
    }

    /// The same trial, with sales and refunds.
    pub fn with_tills(mut self) -> Self {
        let mut dice = Dice::seed_from_u64(self.scenario.seed);
        dice.set_stream(3);
        self.mischief.pranks.extend(tills::draw(&self.scenario, self.coin_at, &mut dice));
        self.mischief.pranks.sort_by_key(|&(at, ..)| at);
        self
    }

    /// The same trial, where all the nodes keep a mark, or about half of them.
    pub fn with_marks(mut self) -> Self {
        let mut dice = Dice::seed_from_u64(self.scenario.seed);
        dice.set_stream(4);
        let share = if dice.random() { 1.0 } else { 0.5 };
        self.mischief.marked = self.scenario.node_ids().filter(|_| dice.random_bool(share)).collect();
        pranks::add_looks(&self.scenario, self.coin_at, &mut self.mischief, &mut dice);
        self
    }

    pub fn play(&self, watcher: impl Watcher) -> Verdict {
        panic::catch_unwind(AssertUnwindSafe(|| self.play_out(watcher))).unwrap_or_else(|panic| {
            let message =
                (panic.downcast_ref::<String>().map(String::as_str)).or(panic.downcast_ref().copied());
            Verdict {
                failures: vec![format!("panic: {}", message.unwrap_or("no message"))],
                ..Verdict::default()
            }
        })
    }

    fn excuse_deadlock<W: Watcher>(
        &self,
        failures: &mut Vec<String>,
        simulation: &Simulation<((Scrutineer, impl Watcher), W)>,
    ) {
        if self.mischief.cheats_skip_claims {
            let ((scrutineer, _), _) = simulation.watcher();
            splits::excuse_deadlock(failures, &self.scenario, simulation, scrutineer);
        }
    }

    fn play_out(&self, watcher: impl Watcher) -> Verdict {
        let insiders =
            (Scrutineer::new(&self.scenario), (Wakes::new(&self.scenario), Balances::new(&self.scenario)));
        let mut simulation = Simulation::new(&self.scenario, self.mischief.clone(), (insiders, watcher));
        let mut tills = Tills::default();
        while simulation.now() + MARGIN < self.coin_at {
            simulation.advance();
            tills.look(&simulation);
        }
        // The coin would stir every account, and so hide whatever does not settle by itself.
        let mut run = simulation.take_stock();
        let played = tills::with_refunds(&self.scenario, &simulation.trade().refunds);
        let mut storm = played.clone();
        storm.events.retain(|event| event.at < self.coin_at);
        let mut failures = judge(&storm, &run, &simulation.watcher().0);
        failures.extend(tills.findings(&storm, &run.record, &simulation));
        let ((scrutineer, _), _) = simulation.watcher();
        failures
            .extend(self.plot.iter().flat_map(|plot| plot.findings(&storm, &simulation, &run, scrutineer)));
        failures.extend(
            self.growth.iter().flat_map(|growth| growth.findings(&storm, &simulation, &run, scrutineer)),
        );

        self.excuse_deadlock(&mut failures, &simulation);
        if failures.is_empty() {
            while simulation.advance() {}
            run = simulation.take_stock();
            failures = judge(&played, &run, &simulation.watcher().0);
            let fates = Fates::of(&played, &run.record);
            let stuck =
                fates.payments.iter().find(|coin| coin.asked >= self.coin_at && coin.arrived.is_none());
            let payer = stuck.map(|coin| self.scenario.charter.member(coin.what.payer).name);
            failures.extend(payer.map(|payer| format!("broken: every account can pay again ({payer})")));
            self.excuse_deadlock(&mut failures, &simulation);
        }
        let ((scrutineer, _), _) = simulation.watcher();
        let ((sales_paid, sales_in_doubt), refunds) = (tills.count(), simulation.trade().refunds.len());
        let coverage = Coverage { sales_paid, sales_in_doubt, refunds, ..scrutineer.coverage() };
        Verdict { failures, run: Some(run), coverage }
    }
}

/// The command that plays one seed again.
pub fn replay_command(seed: u64) -> String {
    format!("cargo run --release -p harrow -- swarm --seeds {seed} --trace all")
}

/// Once the storm is over, a handset goes back to the middle of one of its first payments, and then pays.
fn restore_oldest_backup(draft: &mut Draft, dice: &mut Dice) {
    let member = draft.members[dice.random_range(0..draft.members.len())].clone();
    let node = || member.handset.clone();
    let is_own = |line: &&Line| matches!(&line.verb, Verb::Pay { payer, handset: None, .. } if *payer == member.member);
    let Some(paid) = draft.events.iter().find(is_own).cloned() else { return };
    // A scenario keeps one copy of each disk, and this one must be the last that is made.
    let is_copy = |line: &Line| matches!(&line.verb, Verb::Backup { node } | Verb::Restore { node } if *node == member.handset);
    draft.events.retain(|line| !is_copy(line));
    let Verb::Pay { payer, payee, amount, .. } = paid.verb else { return };
    let again = Verb::Pay { id: "much-later".into(), payer, payee, amount, handset: None };
    let last = [Verb::Off { node: node() }, Verb::Restore { node: node() }, Verb::On { node: node() }, again];
    let times = (1..).map(|second| draft.settings.end_s + f64::from(second));
    draft.events.extend(times.zip(last).map(|(t, verb)| Line { t, verb }));
    draft.events.push(Line { t: paid.t + 0.005, verb: Verb::Backup { node: node() } });
    draft.sort_events();
    draft.settings.end_s += CATCH_UP_S;
}

/// It starts and ends with the stallholder, so that even a member with no credit has it to spend.
fn send_coin_round(draft: &mut Draft) {
    let members = draft.members.len();
    for turn in 0..members {
        let name = |turn: usize| draft.members[(STALLHOLDER + turn) % members].member.clone();
        let verb = Verb::Pay {
            id: format!("coin{turn}"),
            payer: name(turn),
            payee: name(turn + 1),
            amount: 1,
            handset: None,
        };
        draft.events.push(Line { t: draft.settings.end_s, verb });
        draft.settings.end_s += COIN_HELD_S;
    }
    draft.settings.end_s += COIN_GRACE_S;
}

fn judge(
    scenario: &Scenario,
    run: &Run,
    (scrutineer, (wakes, balances)): &(Scrutineer, (Wakes, Balances)),
) -> Vec<String> {
    let mut failures = scrutineer.findings(&run.record);
    failures.extend(wakes.findings.iter().chain(&run.troubles).cloned());
    failures.extend(
        promises::check(scenario, &run.record)
            .iter()
            .filter(|it| !Plot::excuses(it))
            .map(ToString::to_string),
    );
    failures.extend(balances.findings(&Fates::of(scenario, &run.record)));
    let unchecked = run.record.unchecked().map(|member| scenario.charter.member(member).name);
    failures.extend(unchecked.map(|name| format!("broken: every balance is checked in the end ({name})")));
    let unsettled = run.unsettled.iter().map(|&node| &scenario.node(node).name);
    failures.extend(unsettled.map(|name| format!("broken: every node settles ({name})")));
    failures
}
