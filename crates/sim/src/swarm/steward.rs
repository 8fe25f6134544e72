//! A steward's work in the middle of a storm. Four members join the valley for it: the steward, a newcomer
//! who is admitted, one whose limit is lowered or whose account is frozen for a while, and one who is robbed
//! and moves to a new key. The one relay that may be faulty is replaced. Payments race with all of it.

use std::sync::Arc;

use harrow_base::{Dice, Duration, Time};
use harrow_charter::keys::{Card, Secret};
use harrow_charter::stewardship::{Change, Move};
use harrow_charter::{Amount, MemberId, RelayId};
use harrow_scenario::draft::{HandsetRow, Line, MemberRow, Verb};
use harrow_scenario::fates::Fates;
use harrow_scenario::promises::Breach;
use harrow_scenario::{Draft, NodeId, Scenario, Seen};
use harrow_steward::desk::{Task, Verdict};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::mischief::{Mischief, Prank};
use crate::station::successor_seed;
use crate::{Run, Simulation, Watcher};

/// The coin goes round in this order, and only the steward is sure to know of the newcomer.
const CAST: [&str; 4] = ["curbed", "robbed", "steward", "newcomer"];
const LIMIT: u64 = 5000;
/// Counted back from the end of the peace.
const PROBE_BEFORE_S: f64 = 4.0 * 3600.0;
const PARDON_BEFORE_S: f64 = 2.5 * 3600.0;
const AUDIT_BEFORE_S: f64 = 1.5 * 3600.0;

/// When each thing is done, in seconds.
pub struct Plot {
    admitted: f64,
    curbed: f64,
    /// `None` for a freeze.
    lower_limit: Option<u64>,
    frozen: f64,
    moved: f64,
    replaced: Option<(String, f64)>,
    end: f64,
}

struct Author<'a> {
    draft: &'a mut Draft,
    dice: &'a mut Dice,
    /// The members who were there before the cast.
    locals: usize,
    span_s: f64,
}

impl Plot {
    /// Adds the cast and their doings to a storm that lasts `minutes`.
    pub fn draw(draft: &mut Draft, minutes: u32, dice: &mut Dice) -> Self {
        let mut author =
            Author { locals: draft.members.len(), draft, dice, span_s: 60.0 * f64::from(minutes) };
        CAST.into_iter().for_each(|name| author.add_member(name));
        let (curbed, lower_limit) = author.curb();
        let (frozen, moved) = author.robbery();
        let (admitted, replaced, end) =
            (author.admission(), author.replacement(), author.draft.settings.end_s);
        draft.sort_events();
        Self { admitted, curbed, lower_limit, frozen, moved, replaced, end }
    }

    /// Appoints the steward, who is spared the mischief, and gives them their tasks.
    pub fn stage(&self, scenario: &mut Scenario, mischief: &mut Mischief) {
        let [curbed, robbed, steward, newcomer] = cast(scenario);
        scenario.appoint_steward(scenario.charter.member(steward).handset, 0);
        // The judges' charter lists the newcomer from the start. The nodes' has a vacancy there.
        let mut founding = (*scenario.charter).clone();
        let vacancy = &mut founding.members[newcomer.index()];
        (vacancy.name, vacancy.key) = (String::new(), Secret::from_seed(&[0; 32]).enrol().key);
        mischief.founding = Some(Arc::new(founding));

        let amount = |hundredths| Amount::try_from(hundredths).expect("a small amount");
        let curb = |is_on| match self.lower_limit {
            Some(lower) => Change::Limit { member: curbed, limit: amount(if is_on { lower } else { LIMIT }) },
            None => Change::Freeze { member: curbed, is_frozen: is_on },
        };
        let (name, application) = (CAST[3].into(), scenario.member_words(newcomer).apply());
        let mut changes = vec![
            (self.admitted, Change::Admit { member: newcomer, name, limit: amount(LIMIT), application }),
            (self.curbed, curb(true)),
            (self.end - PARDON_BEFORE_S, curb(false)),
            (self.frozen, Change::Freeze { member: robbed, is_frozen: true }),
            (
                self.moved,
                Change::Move(Move::sign(robbed, 1, &scenario.member_words(robbed), &scenario.charter)),
            ),
        ];
        let mut refits =
            vec![(self.admitted, scenario.handset_of(newcomer)), (self.moved, scenario.handset_of(robbed))];
        if let Some((name, at)) = &self.replaced {
            let relay = scenario.nodes.iter().position(|node| node.name == *name).map(RelayId::at);
            let relay = relay.expect("the plot names a relay");
            let card = Card::of(&Secret::from_seed(&successor_seed(scenario, relay)));
            changes.push((*at, Change::Replace { relay, card }));
            refits.push((*at, relay.into()));
        }

        let (desk, time) = (scenario.handset_of(steward), |at| Time::ZERO + Duration::from_secs_f64(at));
        let tasks = changes.into_iter().map(|(at, change)| (at, Task::Amend(change)));
        mischief.pranks.retain(|&(_, node, _)| node != desk);
        for (at, task) in tasks.chain([(self.end - AUDIT_BEFORE_S, Task::Audit)]) {
            mischief.pranks.push((time(at), desk, Prank::Task(mischief.tasks.len())));
            mischief.tasks.push(task);
        }
        mischief.pranks.extend(refits.into_iter().map(|(at, node)| (time(at), node, Prank::Refit)));
        mischief.pranks.sort_by_key(|&(at, ..)| at);
    }

    /// The judges know only the founding limits, and nothing of curbs.
    pub fn excuses(breach: &Breach) -> bool {
        breach.promise == "an affordable payment is paid" && breach.case.starts_with("curb")
    }

    /// What is wrong with the steward's work, at the end of the peace.
    pub fn findings<W: Watcher>(
        &self,
        scenario: &Scenario,
        simulation: &Simulation<W>,
        run: &Run,
    ) -> Vec<String> {
        let [curbed, _, steward, _] = cast(scenario);
        let is_pardoned = |payer, at: Time| payer == curbed && at.as_secs_f64() > self.end - PARDON_BEFORE_S;
        let handset = simulation.handset(scenario.handset_of(steward)).expect("the steward's handset is on");
        let (desk, charter) = (handset.desk().expect("the steward has a desk"), handset.charter());
        let relays = || (0..charter.relays.len()).filter_map(|relay| simulation.relay(NodeId(relay as u32)));
        let fates = Fates::of(scenario, &run.record);
        let is_probe = |request| scenario.request_names[&request].ends_with("probe");
        let mut probes = fates.payments.iter().filter(|payment| is_probe(payment.request));
        let on_disks = run.record.history.iter().rev().find_map(|(_, seen)| match seen {
            Seen::Audit(balances) => Some(balances),
            _ => None,
        });
        let audit = desk.audit(charter).filter(|audit| audit.is_finished);
        let promises = [
            (
                "every relay gets every amendment",
                relays().all(|it| it.charter().amendments() == charter.amendments()),
            ),
            (
                "the desk sees every amendment in force",
                charter.amendments().iter().all(|it| desk.progress(it, charter).is_in_force),
            ),
            (
                "nothing is paid against a curb, or with a key that was moved",
                probes.all(|probe| probe.arrived.is_none_or(|at| is_pardoned(probe.what.payer, at))),
            ),
            (
                "the audit over the radio matches the relays' disks",
                audit
                    .as_ref()
                    .is_some_and(|audit| audit.findings.is_empty() && Some(&audit.balances) == on_disks),
            ),
            (
                "the audit over the radio accuses no sound witness",
                audit.iter().flat_map(|audit| &audit.witnesses).all(|&(_, relay, verdict)| {
                    !matches!(verdict, Verdict::Disagrees { .. }) || is_liar(scenario, relay)
                }),
            ),
        ];
        promises
            .into_iter()
            .filter(|(_, holds)| !holds)
            .map(|(promise, _)| format!("broken: {promise}"))
            .collect()
    }
}

fn cast(scenario: &Scenario) -> [MemberId; 4] {
    CAST.map(|name| scenario.charter.named(name).expect("the cast are members"))
}

fn is_liar(scenario: &Scenario, relay: RelayId) -> bool {
    scenario.events.iter().any(|event| event.action == harrow_scenario::Action::Lie(relay.into()))
}

impl Author<'_> {
    fn add(&mut self, t: f64, verb: Verb) {
        self.draft.events.push(Line { t: (t.max(0.0) * 1000.0).round() / 1000.0, verb });
    }

    fn any_moment(&mut self) -> f64 {
        self.dice.random_range(30.0..30.0 + self.span_s).round()
    }

    fn any_local(&mut self) -> String {
        format!("m{}", self.dice.random_range(0..self.locals))
    }

    fn any_home(&mut self) -> String {
        self.draft.handsets.choose(self.dice).expect("there are handsets").home.clone()
    }

    fn add_member(&mut self, name: &str) {
        let (handset, home) = (name.to_string(), self.any_home());
        self.draft.handsets.push(HandsetRow { handset: handset.clone(), home });
        self.draft.members.push(MemberRow { member: name.into(), handset, credit_limit: LIMIT });
    }

    fn pay(&mut self, t: f64, id: &str, payer: &str, amount: u64, handset: Option<&str>) {
        let (payee, handset) = (self.any_local(), handset.map(Into::into));
        self.add(t, Verb::Pay { id: id.into(), payer: payer.into(), payee, amount, handset });
    }

    fn pay_to(&mut self, t: f64, id: &str, payee: &str) {
        self.add(
            t,
            Verb::Pay { id: id.into(), payer: "m0".into(), payee: payee.into(), amount: 300, handset: None },
        );
    }

    fn text(&mut self, t: f64, id: &str, sender: &str, recipient: &str) {
        let (sender, recipient, body) = (sender.into(), recipient.into(), format!("Is this you? ({id})"));
        self.add(t, Verb::Text { id: id.into(), sender, recipient, body });
    }

    /// Around the time that an amendment reaches the witnesses.
    fn close_to(&mut self, t: f64) -> f64 {
        t + self.dice.random_range(-10.0..25.0)
    }

    fn admission(&mut self) -> f64 {
        let (admitted, friend) = (self.any_moment(), self.any_local());
        let starts = admitted + self.dice.random_range(1.0..60.0);
        self.add(0.0, Verb::Destroy { node: "newcomer".into() });
        self.add(starts, Verb::Recover { handset: "newcomer".into() });
        self.pay(starts + 1.0, "newcomer-pays", "newcomer", 700, None);
        self.text(starts + 2.0, "newcomer-writes", "newcomer", &friend);
        admitted
    }

    fn curb(&mut self) -> (f64, Option<u64>) {
        let curbed = self.any_moment();
        for number in 0..self.dice.random_range(1..=3) {
            let (t, amount) = (self.close_to(curbed), self.dice.random_range(200..1500));
            self.pay(t, &format!("curb-race{number}"), "curbed", amount, None);
        }
        let paid = self.any_moment();
        self.pay_to(paid, "to-curbed", "curbed");
        // Whatever became of the races, this is beyond a lowered limit and may be within the old one.
        self.pay(self.draft.settings.end_s - PROBE_BEFORE_S, "curb-probe", "curbed", 1400, None);
        (curbed, *[None, Some(0), Some(1000)].choose(self.dice).expect("there are curbs"))
    }

    fn robbery(&mut self) -> (f64, f64) {
        let (robbed, friend, spot) = (self.any_moment(), self.any_local(), self.any_home());
        let frozen = robbed + self.dice.random_range(5.0..120.0f64).round();
        let moved = frozen + self.dice.random_range(1.0..300.0f64).round();
        let (back, end) = (moved + self.dice.random_range(1.0..60.0), self.draft.settings.end_s);
        let last_payment = robbed - self.dice.random_range(0.5..20.0);
        self.pay(last_payment, "curb-robbed", "robbed", 400, None);
        self.text(robbed - 20.0, "before-robbery", &friend, "robbed");
        self.add(robbed, Verb::Destroy { node: "robbed".into() });
        self.add(robbed, Verb::Clone { member: "robbed".into(), handset: "thief".into(), spot });
        for (id, around) in [("curb-thief0", frozen), ("curb-thief1", moved)] {
            let t = self.close_to(around).max(robbed + 1.0);
            self.pay(t, id, "robbed", 900, Some("thief"));
        }
        self.pay(end - PROBE_BEFORE_S, "curb-thief-probe", "robbed", 1, Some("thief"));
        self.add(end - PARDON_BEFORE_S, Verb::Destroy { node: "thief".into() });
        self.add(back, Verb::Recover { handset: "robbed".into() });
        self.pay(back + 5.0, "robbed-pays", "robbed", 100, None);
        let t = self.close_to(moved);
        self.pay_to(t, "to-robbed", "robbed");
        self.text(t, "after-robbery", &friend, "robbed");
        (frozen, moved)
    }

    /// The relay dies with a payment under way, at a time when the storm leaves it alone.
    fn replacement(&mut self) -> Option<(String, f64)> {
        let is_relay = |node: &String| self.draft.sites.iter().any(|site| site.site == *node);
        let faulty = self.draft.events.iter().find_map(|line| match &line.verb {
            Verb::Lie { node } | Verb::Wipe { node } | Verb::Restore { node } if is_relay(node) => {
                Some(node.clone())
            }
            _ => None,
        });
        let node = faulty.unwrap_or_else(|| format!("r{}", self.dice.random_range(0..7)));
        let dies = self.any_moment();
        let replaced = dies + self.dice.random_range(2.0..300.0f64).round();
        let back = replaced + self.dice.random_range(1.0..60.0);
        let mut is_up = true;
        self.draft.sort_events();
        for Line { t, verb } in self.draft.events.iter().filter(|line| line.t <= back + 1.0) {
            let goes_up = match verb {
                Verb::On { node: it } | Verb::Resume { node: it } if *it == node => true,
                Verb::Off { node: it } | Verb::Pause { node: it } if *it == node => false,
                _ => continue,
            };
            is_up = goes_up && *t < dies - 1.0;
        }
        if !is_up {
            return None;
        }
        let t = dies - self.dice.random_range(0.5..6.0);
        self.pay_to(t, "in-flight", "steward");
        self.add(dies, Verb::Off { node: node.clone() });
        self.add(dies + 1.0, Verb::Wipe { node: node.clone() });
        self.add(back, Verb::On { node: node.clone() });
        Some((node, replaced))
    }
}
