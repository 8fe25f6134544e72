//! An exchange that changes its shape in the middle of a storm. A relay is added, room is made for a settler, a
//! lodger joins a household, a member leaves, and the stewardship is handed over. Payments and texts race with each.

mod author;

use std::sync::Arc;

use harrow_base::{Duration, Time};
use harrow_charter::keys::{Card, Secret};
use harrow_charter::stewardship::{Change, Membership, NewRelay, Successor};
use harrow_charter::{Amount, Charter, MemberId};
use harrow_scenario::{Draft, Scenario, Seen};
use harrow_steward::desk::Task;

use super::scrutineer::Scrutineer;
use super::steward::{AUDIT_BEFORE_S, LIMIT, PARDON_BEFORE_S, broken, desk_promises, paid_probes};
use crate::mischief::{Mischief, Prank};
use crate::{Run, Simulation, Watcher};

/// The coin goes round in this order, in which each is sure to know of the next.
const CAST: [&str; 6] = ["steward", "heir", "leaver", "host", "lodger", "settler"];
const NEW_RELAY: &str = "new-roof";
/// More than the settler needs, so that a ward's list grows by several.
const VACANCIES: u16 = 3;
const HEIRS_SEED: [u8; 32] = [0x4e; 32];

/// When each thing is done, in seconds.
pub struct Growth {
    /// The valley without the new relay and the settler, and with the lodger on a handset of their own.
    founding: Draft,
    relay_added: f64,
    room_made: f64,
    settled: f64,
    lodged: f64,
    /// Otherwise the household's handset must have heard of the lodger over the air.
    is_host_refitted: bool,
    leaving: f64,
    handed_over: f64,
    end: f64,
}

impl Growth {
    /// The charter that the nodes begin with. The judges' lists everyone from the start, under the same numbers.
    pub fn found(&self, scenario: &mut Scenario) -> Arc<Charter> {
        let [steward, _, _, _, lodger, settler] = cast(scenario);
        let mut early = Scenario::found(&self.founding).expect("the drawer draws sound scenarios");
        early.appoint_steward(early.charter.member(steward).handset, 0);
        let mut founding = Arc::unwrap_or_clone(early.charter);
        founding.reserve_relays(1);
        let vacancy = founding.members.at_mut(lodger.index());
        (vacancy.name, vacancy.key) = (String::new(), Secret::from_seed(&[0; 32]).enrol().key);

        let judges = Arc::make_mut(&mut scenario.charter);
        let home = judges.handset(judges.member(settler).handset).home;
        let ward = founding.ward_near(home).expect("the valley has members");
        (judges.wards, judges.numbering) = (founding.wards.clone(), founding.numbering);
        judges.wards[ward.index()].members.to_mut().push(settler);
        for id in 0..judges.members.len() {
            let member = judges.members.at_mut(id);
            member.ward = founding.members.get(id).map_or(ward, |founded| founded.ward);
        }
        judges.stewardship = founding.stewardship.clone();
        Arc::new(founding)
    }

    /// Gives the steward, who is spared the mischief, and then the heir their tasks.
    pub fn stage(&self, scenario: &Scenario, founding: Arc<Charter>, mischief: &mut Mischief) {
        let ([steward, heir, leaver, host, lodger, settler], judges) = (cast(scenario), &scenario.charter);
        let limit = Amount::try_from(LIMIT).expect("a small amount");
        let entry = |member| (judges.member(member).name.to_owned(), scenario.member_words(member).apply());
        let handset = |member| judges.member(member).handset;

        let relay = founding.spare_relay().expect("a number was set aside");
        let (site, card) =
            (judges.survey.site(relay.into()), Card::of(&Secret::from_seed(&scenario.relay_seed(relay))));
        let new_relay = NewRelay::estimate(NEW_RELAY.into(), (site.x_km, site.y_km), card, &founding);
        let (home, ward) = (judges.handset(handset(settler)).home, judges.member(settler).ward);
        let admit = |(name, application)| Change::Admit { member: settler, name, limit, application };
        let household = handset(host);
        let join = |(name, application)| Change::Join { member: lodger, household, name, limit, application };
        let membership = |membership| Task::Amend(Change::Membership { member: leaver, membership });
        let successor = Successor::sign(handset(heir), &Secret::from_seed(&HEIRS_SEED), &founding);
        let tasks = [
            (self.relay_added, steward, Task::Amend(Change::AddRelay(new_relay.expect("there is a number")))),
            (self.room_made, steward, Task::Amend(Change::MakeRoom { home, ward, count: VACANCIES })),
            (self.settled, steward, Task::Amend(admit(entry(settler)))),
            (self.lodged, steward, Task::Amend(join(entry(lodger)))),
            (self.leaving, steward, membership(Membership::Leaving)),
            (self.handed_over, steward, Task::Amend(Change::HandOver(successor))),
            (self.end - PARDON_BEFORE_S, heir, membership(Membership::Staying)),
            (self.end - AUDIT_BEFORE_S, heir, Task::Audit),
        ];

        let time = |at| Time::ZERO + Duration::from_secs_f64(at);
        mischief.pranks.retain(|&(_, node, _)| node != scenario.handset_of(steward));
        for (at, member, task) in tasks {
            mischief.pranks.push((time(at), scenario.handset_of(member), Prank::Task(mischief.tasks.len())));
            mischief.tasks.push(task);
        }
        let refits = [(self.relay_added, relay.into()), (self.settled, scenario.handset_of(settler))];
        let hosts = self.is_host_refitted.then_some((self.lodged, scenario.handset_of(host)));
        mischief
            .pranks
            .extend(refits.into_iter().chain(hosts).map(|(at, node)| (time(at), node, Prank::Refit)));
        mischief.pranks.sort_by_key(|&(at, ..)| at);
        (mischief.founding, mischief.heir) = (Some(founding), Some((scenario.handset_of(heir), HEIRS_SEED)));
    }

    /// What is wrong at the end of the peace. The audits have seen to it that whoever has left stands at zero.
    pub fn findings<W: Watcher>(
        &self,
        scenario: &Scenario,
        simulation: &Simulation<W>,
        run: &Run,
        scrutineer: &Scrutineer,
    ) -> Vec<String> {
        let [steward, heir, leaver, ..] = cast(scenario);
        let handset = |member| simulation.handset(scenario.handset_of(member)).expect("the handset is on");
        let pardon = self.end - PARDON_BEFORE_S;
        let balance = run.record.history.iter().rev().find_map(|(at, seen)| match seen {
            Seen::Audit(balances) if at.as_secs_f64() < pardon => {
                Some(balances.get(&leaver).copied().unwrap_or(0))
            }
            _ => None,
        });
        let left = Change::Membership { member: leaver, membership: Membership::Left };
        let has_left = handset(heir).charter().amendments().iter().any(|it| it.change == left);
        let mut probes = paid_probes(scenario, run).into_iter();
        let promises = [
            (
                "a member who is leaving has left if, and only if, they stand at zero",
                has_left == (balance == Some(0)),
            ),
            (
                "nothing is paid from or to a member who is leaving",
                probes.all(|number| !scrutineer.had_quorum_by(number, pardon)),
            ),
            (
                "the old steward's desk is closed",
                handset(steward).desk().is_some_and(|desk| !desk.is_in_office()),
            ),
        ];
        broken(
            promises.into_iter().chain(desk_promises(scenario, simulation, run, scrutineer, heir, self.end)),
        )
    }
}

fn cast(scenario: &Scenario) -> [MemberId; 6] {
    CAST.map(|name| scenario.charter.named(name).expect("the cast are members"))
}
