//! A steward's work in the middle of a storm. Four members join the valley for it: the steward, a newcomer
//! who is admitted, one whose limit is lowered or whose account is frozen for a while, and one who is robbed
//! and moves to a new key. The one relay that may be faulty is replaced. Payments race with all of it.

pub mod author;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use harrow_base::{Duration, Time};
use harrow_charter::keys::{Card, Secret};
use harrow_charter::stewardship::{Change, Move};
use harrow_charter::{Amount, MemberId, RelayId};
use harrow_ledger::rules::Seq;
use harrow_node::Notice;
use harrow_scenario::fates::{Certified, Fates};
use harrow_scenario::promises::Breach;
use harrow_scenario::{Action, NodeId, Scenario, Seen};
use harrow_steward::desk::{Task, Verdict};

use super::scrutineer::Scrutineer;
use crate::mischief::{Mischief, Prank};
use crate::station::successor_seed;
use crate::{Run, Simulation, Watcher};

/// The coin goes round in this order, and only the steward is sure to know of the newcomer.
const CAST: [&str; 4] = ["curbed", "robbed", "steward", "newcomer"];
pub const LIMIT: u64 = 5000;
/// Counted back from the end of the peace.
pub const PROBE_BEFORE_S: f64 = 4.0 * 3600.0;
pub const PARDON_BEFORE_S: f64 = 2.5 * 3600.0;
pub const AUDIT_BEFORE_S: f64 = 1.5 * 3600.0;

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

impl Plot {
    /// Appoints the steward, who is spared the mischief, and gives them their tasks.
    pub fn stage(&self, scenario: &mut Scenario, mischief: &mut Mischief) {
        let [curbed, robbed, steward, newcomer] = cast(scenario);
        scenario.appoint_steward(scenario.charter.member(steward).handset, 0);
        // The judges' charter lists the newcomer from the start. The nodes' has a vacancy there.
        let mut founding = (*scenario.charter).clone();
        let vacancy = founding.members.at_mut(newcomer.index());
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
        scrutineer: &Scrutineer,
    ) -> Vec<String> {
        let [curbed, _, steward, _] = cast(scenario);
        let pardon = self.end - PARDON_BEFORE_S;
        // It is the fifth vote that must come after the pardon, however late the certificate is delivered.
        let is_pardoned = |(payer, seq)| payer == curbed && !scrutineer.had_quorum_by((payer, seq), pardon);
        let promise = (
            "nothing is paid against a curb, or with a key that was moved",
            paid_probes(scenario, run).into_iter().all(is_pardoned),
        );
        broken(
            [promise]
                .into_iter()
                .chain(desk_promises(scenario, simulation, run, scrutineer, steward, self.end)),
        )
    }
}

/// The payer and number of each certified payment that was keyed in to try a curb.
pub fn paid_probes(scenario: &Scenario, run: &Run) -> Vec<(MemberId, Seq)> {
    let fates = Fates::of(scenario, &run.record);
    let is_probe = |place: usize| scenario.request_names[&fates.payments[place].request].ends_with("probe");
    let probes = fates.certified.iter().filter(|(_, paid)| paid.payment.is_some_and(is_probe));
    probes.map(|(&number, _)| number).collect()
}

pub fn broken(promises: impl Iterator<Item = (&'static str, bool)>) -> Vec<String> {
    promises.filter(|(_, holds)| !holds).map(|(promise, _)| format!("broken: {promise}")).collect()
}

/// What must hold of any steward's desk at the end of the peace, and whether it does.
pub fn desk_promises<W: Watcher>(
    scenario: &Scenario,
    simulation: &Simulation<W>,
    run: &Run,
    scrutineer: &Scrutineer,
    steward: MemberId,
    end: f64,
) -> [(&'static str, bool); 4] {
    let handset = simulation.handset(scenario.handset_of(steward)).expect("the steward's handset is on");
    let (desk, charter) = (handset.desk().expect("the steward has a desk"), handset.charter());
    let relays = || (0..charter.relays.len()).filter_map(|relay| simulation.relay(NodeId(relay as u32)));
    let on_disks = balances_before(scenario, run, scrutineer, end - AUDIT_BEFORE_S);
    let audit = desk.audit(charter).filter(|audit| audit.is_finished);
    [
        (
            "every relay gets every amendment",
            relays().all(|it| it.charter().amendments() == charter.amendments()),
        ),
        (
            "the desk sees every amendment in force",
            charter.amendments().iter().all(|it| desk.progress(it, charter).is_in_force),
        ),
        (
            "the audit over the radio matches the relays' disks",
            audit.as_ref().is_some_and(|audit| audit.findings.is_empty() && audit.balances == on_disks),
        ),
        (
            "the audit over the radio accuses no sound witness",
            audit.iter().flat_map(|audit| &audit.witnesses).all(|&(_, relay, verdict)| {
                !matches!(verdict, Verdict::Disagrees { .. }) || is_liar(scenario, relay)
            }),
        ),
    ]
}

/// The balances on the relays' disks at the end, less the payments that were both signed and certified after this second.
/// An audit gives the balances of the moment at which it was asked for, and a payer who was held up may sign after that.
fn balances_before(
    scenario: &Scenario,
    run: &Run,
    scrutineer: &Scrutineer,
    second: f64,
) -> BTreeMap<MemberId, i128> {
    let history = || run.record.history.iter().rev();
    let last_audit = history().find_map(|(_, seen)| match seen {
        Seen::Audit(balances) => Some(balances.clone()),
        _ => None,
    });
    let mut balances = last_audit.expect("the disks are audited at the end of the peace");
    let since = history().take_while(|(at, _)| at.as_secs_f64() > second);
    let signed_since = BTreeSet::from_iter(since.filter_map(|(_, seen)| match *seen {
        Seen::Notice(Notice::Signed { request, .. }) => Some(request),
        _ => None,
    }));
    let fates = Fates::of(scenario, &run.record);
    for (&number, Certified { taking, payment, .. }) in &fates.certified {
        let is_signed_since = payment.is_some_and(|it| signed_since.contains(&fates.payments[it].request));
        if is_signed_since && !scrutineer.had_quorum_by(number, second) {
            *balances.entry(taking.payer).or_default() += i128::from(taking.amount);
            *balances.entry(taking.payee).or_default() -= i128::from(taking.amount);
        }
    }
    balances
}

fn cast(scenario: &Scenario) -> [MemberId; 4] {
    CAST.map(|name| scenario.charter.named(name).expect("the cast are members"))
}

fn is_liar(scenario: &Scenario, relay: RelayId) -> bool {
    scenario.events.iter().any(|event| event.action == Action::Lie(relay.into()))
}
