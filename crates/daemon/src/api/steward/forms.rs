//! The JSON of the steward's API. Amounts are hundredths, and times are seconds on the exchange's clock.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_charter::stewardship::{Amendment, Change, Membership};
use harrow_charter::{Charter, MemberId, RelayId, SiteId};
use harrow_ledger::witness::Ban;
use harrow_steward::Desk;
use harrow_steward::desk::{self, Departure, Holdings, LostCurb, Passage, Verdict, Wait};
use harrow_steward::vitals::{Sample, own_version};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::readiness::Health;
use crate::Clock;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Admission {
    pub name: String,
    /// A spot with a vacancy.
    pub home: String,
    pub limit: u64,
    pub application: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewLimit {
    pub member: String,
    pub limit: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewName {
    pub member: String,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Reassignment {
    /// The name under which the founding's list has the opening balance.
    pub listed: String,
    /// Null to let it wait again. It may not be left out, so that no slip of the hand does that.
    #[serde(deserialize_with = "Option::deserialize")]
    pub member: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Freeze {
    pub member: String,
    pub frozen: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewKey {
    pub proof: String,
    /// Whose account it is meant to move. Another's slip is then refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
}

/// Whom a slip names.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Named {
    pub member: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Proceeding {
    pub force: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    pub relay: String,
    pub card: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewNotice {
    /// Left out for the whole valley.
    pub village: Option<String>,
    pub body: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Notice {
    pub issued_s: u32,
    /// By the relays' date, once one has given it. It is below zero if the notice was dated ahead. Not in the desk's own list.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub age_s: Option<i64>,
    pub village: Option<String>,
    pub body: String,
    /// Only in the desk's own list.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub state: Option<Passage>,
}

impl Notice {
    pub fn new(charter: &Charter, notice: &harrow_steward::Notice) -> Self {
        let village = notice.village_name(charter).map(Into::into);
        Self { issued_s: notice.issued_s, age_s: None, village, body: notice.body.clone(), state: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Held {
    pub member: String,
    /// What was lost: `a freeze or a new key`, `a limit of` some sum, or `a leaving`.
    pub change: String,
    /// How many of the member's seven hold it.
    pub witnesses: usize,
}

impl Held {
    fn new(charter: &Charter, LostCurb { member, ban, witnesses }: LostCurb) -> Self {
        let change = match ban {
            Ban::Paying => "a freeze or a new key".into(),
            Ban::PayingBeyond(limit) => format!("a limit of {}", crate::money::show(limit.hundredths())),
            Ban::PayingAndBeingPaid => "a leaving".into(),
        };
        Self { member: charter.member(member).name.to_owned(), change, witnesses }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Overview {
    pub exchange: String,
    pub currency: String,
    pub clock: Clock,
    pub now_s: f64,
    /// False just after a start, until the relays have confirmed that the desk knows every amendment.
    pub ready: bool,
    /// The first and last of an earlier desk's amendments that it waits for, and of which no seat has the text.
    pub missing: Option<[u32; 2]>,
    /// The first and last number of changes that were dropped undecided, since another desk was at work.
    pub dropped: Option<[u32; 2]>,
    /// Changes that were lost undecided with an earlier desk. Witnesses hold those payments until each is made again, or the member is thawed.
    #[serde(default)]
    pub held: Vec<Held>,
    /// If false, nothing can leave the desk.
    pub radio_answering: bool,
    pub deputy: Option<String>,
    pub villages: Vec<String>,
    /// How many more members each spot has room for.
    pub vacancies: BTreeMap<String, usize>,
    /// Every spot, and how many more vacancies and relays the exchange has numbers for.
    pub spots: Vec<String>,
    pub room_left: usize,
    pub spare_relays: usize,
    /// Oldest first, like the notices. Those that wait in the queue come last.
    pub amendments: Vec<Entry>,
    pub notices: Vec<Notice>,
    /// A notice has yet to reach its relays.
    pub notice_waiting: bool,
}

impl Overview {
    pub fn new(desk: &Desk, charter: &Charter, clock: Clock, now: Time, radio_answering: bool) -> Self {
        let holdings = desk.holdings(charter);
        let mut villages: Vec<_> = charter.survey.sites.iter().map(|site| site.village.clone()).collect();
        villages.retain(|village| !village.is_empty());
        villages.sort();
        villages.dedup();
        let mut vacancies = BTreeMap::new();
        for (_, spot) in charter.vacancies() {
            *vacancies.entry(charter.survey.site(spot).name.clone()).or_default() += 1;
        }
        Self {
            exchange: charter.name.clone(),
            currency: charter.stewardship.currency.clone(),
            clock,
            now_s: now.as_secs_f64(),
            ready: desk.is_ready(),
            missing: desk.missing().map(|it| it.into_inner().into()),
            dropped: desk.dropped().map(|it| it.into_inner().into()),
            held: desk.lost_curbs(charter).into_iter().map(|it| Held::new(charter, it)).collect(),
            radio_answering,
            deputy: charter.deputy_member().map(|it| charter.member(it).name.to_owned()),
            villages,
            vacancies,
            spots: super::growth::homes(charter).map(|(_, name)| name.into()).collect(),
            room_left: charter.room_left(),
            spare_relays: charter.relays.len() - charter.relays_in_service().count(),
            amendments: charter.amendments().iter().map(|it| Entry::new(&holdings, charter, it)).collect(),
            notices: desk
                .notices()
                .map(|(it, state)| Notice { state: Some(state), ..Notice::new(charter, it) })
                .collect(),
            notice_waiting: desk.notices().any(|(_, state)| state == Passage::Leaving),
        }
    }
}

/// One amendment in the log.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Entry {
    pub number: u32,
    /// `admit`, `limit`, `freeze`, `thaw`, `move`, `replace`, `join`, `room`, `add-relay`, `leaving`, `left`,
    /// `stay`, `hand-over`, `deputy`, `dismiss`, `rename`, `opening`, `close`, `relocate` or `lapse`.
    pub kind: String,
    /// The member, the relay or the spot.
    pub name: String,
    pub limit: Option<u64>,
    /// The opening balance that it gives them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening: Option<i128>,
    /// Of `close`: whom the balance went to, and how much that was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heir: Option<Heir>,
    /// How many vacancies were made.
    pub count: Option<u16>,
    /// How many of the seven witnesses have said that they hold it.
    pub witnesses: usize,
    pub in_force: bool,
    /// Until then, what it waits for, as a sentence.
    pub waiting: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Heir {
    pub member: String,
    pub amount: u64,
}

impl Entry {
    pub fn new(holdings: &Holdings, charter: &Charter, amendment: &Amendment) -> Self {
        let name = |member: MemberId| charter.member(member).name;
        let appointee = |handset| name(charter.desk_holder_at(handset, amendment.number));
        let given = match amendment.change {
            Change::Admit { member, .. }
            | Change::Join { member, .. }
            | Change::Reassign { to: member, .. } => charter.opening_balance_after(member, amendment.number),
            _ => 0,
        };
        let account;
        let (kind, name, limit) = match amendment.change {
            Change::Reassign { to, .. } => {
                account = charter.account_name(to);
                ("opening", account.as_str(), None)
            }
            Change::Admit { member, limit, .. } => ("admit", name(member), Some(limit)),
            Change::Limit { member, limit } => ("limit", name(member), Some(limit)),
            Change::Freeze { member, is_frozen } => {
                (if is_frozen { "freeze" } else { "thaw" }, name(member), None)
            }
            Change::Move(ref proof) => ("move", name(proof.member), None),
            Change::Replace { relay, .. } => ("replace", charter.relay_name(relay), None),
            Change::Join { member, limit, .. } => ("join", name(member), Some(limit)),
            Change::MakeRoom { home, .. } => ("room", charter.survey.site(home).name.as_str(), None),
            Change::AddRelay(ref new) => ("add-relay", new.name.as_str(), None),
            Change::Membership { member, membership } => match membership {
                Membership::Staying => ("stay", name(member), None),
                Membership::Leaving => ("leaving", name(member), None),
                Membership::Left => ("left", name(member), None),
            },
            Change::Deputy(Some(ref to)) => ("deputy", appointee(to.handset), None),
            Change::Deputy(None) => ("dismiss", "the deputy", None),
            Change::Close { ref closure, .. } => ("close", name(closure.member), None),
            Change::Relocate { handset, .. } => ("relocate", name(charter.handset(handset).members[0]), None),
            Change::Lapse => ("lapse", "a lost amendment", None),
            Change::Rename { ref name, .. } => ("rename", name.as_str(), None),
            Change::HandOver(ref to) => ("hand-over", appointee(to.handset), None),
        };
        let count = if let Change::MakeRoom { count, .. } = amendment.change { Some(count) } else { None };
        let desk::Progress { witnesses, is_in_force: in_force, wait } = holdings.progress(amendment);
        let limit = limit.map(|limit| limit.hundredths());
        let heir = match &amendment.change {
            Change::Close { closure: it, .. } => {
                Some(Heir { member: charter.member(it.heir).name.into(), amount: it.amount.hundredths() })
            }
            _ => None,
        };
        Self {
            number: amendment.number,
            kind: kind.into(),
            name: name.into(),
            limit,
            heir,
            opening: (given != 0).then_some(given),
            count,
            witnesses,
            in_force,
            waiting: wait.map(|wait| waiting_for(wait, charter)),
        }
    }
}

fn waiting_for(wait: Wait, charter: &Charter) -> String {
    let backlog = |earlier| match earlier {
        0 => String::new(),
        1 => ", who must first fetch an earlier change".into(),
        _ => format!(", who must first fetch {earlier} earlier changes, at up to ten minutes each"),
    };
    match wait {
        Wait::Decision => {
            "It cannot leave the desk until five relays of the steward's ward have noted it.".into()
        }
        Wait::Witnesses { relays, earlier } => {
            let names = Vec::from_iter(relays.into_iter().map(|relay| charter.relay_name(relay)));
            format!("Waiting for {}{}.", names.join(", "), backlog(earlier))
        }
        Wait::NewKey { earlier } => {
            format!("The old key is stopped. The new one waits for the witnesses{}.", backlog(earlier))
        }
        Wait::NewRelay(relay) => format!("Waiting for {} to start and catch up.", charter.relay_name(relay)),
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Member {
    pub member: String,
    pub village: String,
    pub limit: u64,
    pub frozen: bool,
    /// False while the witnesses may still go by an earlier limit, or may not know of the freeze or thaw.
    pub in_force: bool,
    pub left: bool,
    pub leaving: Option<Leaving>,
    /// The balance that had waited for someone on the founding's list, if they have one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening: Option<Opening>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Opening {
    pub listed: String,
    pub balance: i128,
}

/// How far the desk's check on a member who is leaving has got.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Leaving {
    pub wards_left: usize,
    /// Once every ward has agreed. At zero the member has left a moment later.
    pub balance: Option<i128>,
}

impl Member {
    pub fn all(desk: &Desk, charter: &Charter) -> Vec<Self> {
        let holdings = desk.holdings(charter);
        let awaited = |amendment: &Amendment| match amendment.change {
            Change::Limit { member, .. } | Change::Freeze { member, .. } => {
                holdings.progress(amendment).wait.map(|_| member)
            }
            _ => None,
        };
        let awaited = BTreeSet::from_iter(charter.amendments().iter().filter_map(awaited));
        charter.accounts().map(|(id, _)| Self::new(desk, charter, id, !awaited.contains(&id))).collect()
    }

    fn new(desk: &Desk, charter: &Charter, id: MemberId, in_force: bool) -> Self {
        let member = charter.member(id);
        let village = charter.survey.site(charter.handset(member.handset).home).village.clone();
        let (limit, frozen) = (member.credit_limit.hundredths(), charter.is_frozen(id));
        let departure = desk.departure(id).filter(|_| charter.membership(id) == Membership::Leaving);
        let leaving = departure.map(|departure| match departure {
            Departure::Checking { wards_left } => Leaving { wards_left, balance: None },
            Departure::Settled { balance } => Leaving { wards_left: 0, balance: Some(balance) },
        });
        Self {
            member: member.name.to_owned(),
            village,
            limit,
            frozen,
            in_force,
            left: charter.has_left(id),
            leaving,
            opening: (charter.openings.get(id))
                .and_then(|it| Some(Opening { listed: it.kept_for?, balance: it.hundredths.into() })),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Relay {
    pub relay: String,
    pub village: String,
    pub x_km: f64,
    pub y_km: f64,
    pub witness: bool,
    pub health: Health,
    /// It has been asked for a report, and has not answered.
    pub awaited: bool,
    pub report: Option<Report>,
    pub vitals: Option<Vitals>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Vitals {
    /// Null if the relay has no gauge.
    pub battery_percent: Option<u8>,
    /// The least and the most by which its clock can be ahead of the desk's.
    pub clock_ahead_s: [i64; 2],
    pub version: String,
    /// Its software is older than the desk's.
    pub outdated: bool,
}

impl From<Sample> for Vitals {
    fn from(sample: Sample) -> Self {
        let version @ [major, minor, patch] = sample.vitals.version;
        Self {
            battery_percent: sample.vitals.battery_percent,
            clock_ahead_s: sample.clock_ahead_s(),
            version: format!("{major}.{minor}.{patch}"),
            outdated: version < own_version(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Report {
    pub heard_s: f64,
    pub airtime_left_percent: u8,
    pub queued: u16,
    pub awake: bool,
    /// How many amendments it lacked.
    pub behind: u32,
    /// It holds amendments that the desk does not.
    pub differs: bool,
}

impl Relay {
    pub fn new(desk: &Desk, charter: &Charter, id: RelayId, health: Health) -> Self {
        let site = charter.survey.site(id.into());
        let report = desk.report(id).map(|(at, report)| Report {
            heard_s: at.as_secs_f64(),
            airtime_left_percent: report.airtime_left_percent,
            queued: report.queued,
            awake: report.has_caught_up(),
            behind: charter.edition().saturating_sub(report.edition),
            differs: !report.agrees_with(charter),
        });
        Self {
            relay: site.name.clone(),
            village: village_near(charter, id.into()),
            x_km: site.x_km,
            y_km: site.y_km,
            witness: charter.wards.iter().any(|ward| ward.seats.contains(&id)),
            health,
            awaited: desk.awaits(id),
            vitals: report.as_ref().and(desk.vitals(id)).map(Into::into),
            report,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Audit {
    pub as_of_s: f64,
    pub finished: bool,
    /// Finished, with five witnesses of each ward that agree. If not, the balances may be wrong, and nobody is cleared.
    pub complete: bool,
    /// Complete, with no finding and no witness that disagrees.
    pub in_order: bool,
    pub payments: usize,
    pub sum: i128,
    pub balances: BTreeMap<String, i128>,
    pub findings: Vec<String>,
    pub witnesses: Vec<Witness>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Witness {
    pub ward: u16,
    pub relay: String,
    /// `waiting`, `silent`, `agrees`, `behind` or `disagrees`.
    pub verdict: String,
    /// Where it disagrees: how many settled orders it says that it holds, and how many were proven.
    pub claims: Option<u32>,
    pub proven: Option<u32>,
}

impl Audit {
    pub fn new(charter: &Charter, audit: desk::Audit) -> Self {
        let witness = |&(ward, relay, verdict): &(harrow_charter::WardId, RelayId, Verdict)| {
            let (verdict, claims, proven) = match verdict {
                Verdict::Waiting => ("waiting", None, None),
                Verdict::Silent => ("silent", None, None),
                Verdict::Agrees => ("agrees", None, None),
                Verdict::Behind => ("behind", None, None),
                Verdict::Disagrees { claims, proven } => ("disagrees", Some(claims), Some(proven)),
            };
            Witness {
                ward: ward.0,
                relay: charter.relay_name(relay).into(),
                verdict: verdict.into(),
                claims,
                proven,
            }
        };
        let named = audit.balances.iter().map(|(&member, &sum)| (charter.account_name(member), sum));
        Self {
            as_of_s: audit.as_of.as_secs_f64(),
            finished: audit.is_finished,
            complete: audit.is_complete,
            in_order: audit.is_in_order(),
            payments: audit.payments.len(),
            sum: audit.balances.values().sum(),
            balances: named.collect(),
            witnesses: audit.witnesses.iter().map(witness).collect(),
            findings: audit.findings,
        }
    }
}

/// A relay that was added is in no village of the survey's, so it is shown in the nearest.
pub(super) fn village_near(charter: &Charter, site: SiteId) -> String {
    let survey = &charter.survey;
    let named = (0..survey.sites.len()).map(SiteId::at).filter(|&it| !survey.site(it).village.is_empty());
    let nearest = || named.min_by(|&a, &b| survey.km(site, a).total_cmp(&survey.km(site, b)));
    let shown = survey.site(site).village.is_empty().then(nearest).flatten().unwrap_or(site);
    survey.site(shown).village.clone()
}
