//! Whether the valley is ready for a market, and if not, which roofs to visit.

use std::collections::BTreeSet;

use harrow_base::{Duration, Time};
use harrow_charter::{Charter, QUORUM, RelayId, SEATS, SiteId};
use harrow_node::Handset;
use harrow_steward::Desk;
use harrow_steward::vitals::{Fault, OtherVersion, own_version};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::forms::village_near;

const AIRTIME_SHORT_PERCENT: u8 = 20;
/// By then a relay has earned back whatever it had spent.
const AIRTIME_REPORT_LIFE: Duration = Duration::from_secs(3600);
/// Relays agree on the time by radio, so a clock matters only when they have all lost power.
const CLOCK_ERROR_MAX_S: i64 = 120;

/// What can be the matter with a relay, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    OtherVersion { is_newer: bool },
    Silent,
    Forked,
    Fault(Fault),
    CatchingUp,
    ShortOfAirtime,
    Outdated,
    ClockWrong,
}

impl Finding {
    fn needs_visit(self) -> bool {
        self < Self::CatchingUp
    }

    fn puts_out_of_reach(self) -> bool {
        self <= Self::Forked || self == Self::Fault(Fault::Deaf)
    }

    fn stops_voting(self) -> bool {
        self.puts_out_of_reach() || self == Self::Fault(Fault::NotVoting)
    }

    /// A label, and what to do about it.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::OtherVersion { is_newer: false } => ("Too old a version", "upgrade it"),
            Self::OtherVersion { is_newer: true } => ("Too new a version", "upgrade all the others"),
            Self::Silent => {
                ("Not answering", "check its power and its aerial, and the relays on the way to it")
            }
            Self::Forked => ("Other amendments", "wipe it, and give it today's charter"),
            Self::Fault(Fault::Deaf) => ("Deaf", "check its aerial, its cable and its forwarder"),
            Self::Fault(Fault::InDoubt) => ("Holds up a member's payments", "see `harrow status` on it"),
            Self::Fault(Fault::NotVoting) => ("Not voting", "see `harrow status` on it"),
            Self::Fault(Fault::BatteryLow) => ("Battery low", "check its panel"),
            Self::Fault(Fault::GaugeStale) => ("Battery gauge stale", "check the script that reads it"),
            Self::CatchingUp => {
                ("Was catching up at its last report", "it should finish by itself, so ask for fresh reports")
            }
            Self::ShortOfAirtime => {
                ("Short of airtime", "if that is usual, it needs another relay beside it")
            }
            Self::Outdated => ("Older version", "upgrade it at the next visit"),
            Self::ClockWrong => ("Clock wrong", "set it at the next visit, or correct its start_unix_s"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Good,
    Quiet,
    Waiting,
    Bad,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Health {
    pub tone: Tone,
    pub words: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Ready,
    NotReady,
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Readiness {
    pub verdict: Verdict,
    pub summary: String,
    /// The most pressing first.
    pub visits: Vec<Visit>,
    pub wards: Vec<Ward>,
    /// What is worth knowing besides, in sentences.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Visit {
    pub relay: String,
    pub village: String,
    pub witness: bool,
    pub reasons: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Ward {
    pub villages: BTreeSet<String>,
    /// Those of its seven that are not known to have stopped voting.
    pub witnesses: usize,
    /// Its relays that are out of reach, if others have started and do not vote without them.
    pub waits_for: Vec<String>,
}

/// What the desk makes of each relay at one moment.
pub(super) struct Checkup<'a> {
    charter: &'a Charter,
    desk: &'a Desk,
    findings: Vec<BTreeSet<Finding>>,
    /// The relays of which it may have missed news.
    unheard: Vec<RelayId>,
    other_versions: BTreeSet<OtherVersion>,
}

impl<'a> Checkup<'a> {
    pub fn new(handset: &'a Handset, desk: &'a Desk, now: Time) -> Self {
        let charter = &**handset.charter();
        let relays = || charter.relays_in_service();
        let other_versions = relays().flat_map(|relay| desk.symptoms(relay).other_versions).collect();
        let findings = relays().map(|relay| examine(desk, charter, now, relay, &other_versions)).collect();
        let unheard = relays().filter(|&relay| !handset.has_news_of(now, relay)).collect();
        Self { charter, desk, findings, unheard, other_versions }
    }

    pub fn health(&self, relay: RelayId) -> Health {
        let (tone, words) = match self.findings[relay.index()].first() {
            Some(worst) if worst.needs_visit() => (Tone::Bad, worst.words().0),
            _ if self.desk.awaits(relay) => (Tone::Waiting, "Report awaited"),
            _ if self.unheard.contains(&relay) => (Tone::Quiet, "No news yet"),
            Some(worst) => (Tone::Waiting, worst.words().0),
            None => (Tone::Good, "Well"),
        };
        Health { tone, words: words.into() }
    }

    pub fn readiness(&self, has_radio: bool) -> Readiness {
        let (visits, wards) = (self.visits(), self.wards());
        let is_open = |&relay: &RelayId| self.unheard.contains(&relay) || self.desk.awaits(relay);
        let open = self.charter.relays_in_service().filter(is_open).count();
        let (verdict, summary) = match visits.len() {
            1 => (Verdict::NotReady, "Not ready for market: one roof needs a visit.".into()),
            count @ 2.. => (Verdict::NotReady, format!("Not ready for market: {count} roofs need a visit.")),
            0 if wards.iter().any(|ward| ward.witnesses < QUORUM) => {
                (Verdict::NotReady, "Not ready for market: too many witnesses are still catching up.".into())
            }
            0 if !has_radio => {
                (Verdict::Unknown, "Cannot tell: this handset's radio is not answering.".into())
            }
            0 if open > 0 => (
                Verdict::Unknown,
                format!(
                    "Cannot tell yet: there is no fresh word from {open} of the {} relays.",
                    self.findings.len()
                ),
            ),
            0 => {
                (Verdict::Ready, "Ready for market: every relay is answering, and none needs a visit.".into())
            }
        };
        let notes = wards.iter().filter_map(Ward::warning).chain(self.notes()).collect();
        Readiness { verdict, summary, visits, wards, notes }
    }

    fn visits(&self) -> Vec<Visit> {
        let visit = |relay: RelayId| {
            let found = self.findings[relay.index()].iter().filter(|it| it.needs_visit());
            let witness = self.charter.wards.iter().any(|ward| ward.seats.contains(&relay));
            let rank = (!found.clone().next()?.stops_voting(), !witness);
            let reasons =
                found.map(|it| it.words()).map(|(label, cure)| format!("{label}: {cure}.")).collect();
            let village = village_near(self.charter, relay.into());
            Some((rank, Visit { relay: self.charter.relay_name(relay).into(), village, witness, reasons }))
        };
        let mut visits = Vec::from_iter(self.charter.relays_in_service().filter_map(visit));
        visits.sort_by_key(|&(rank, _)| rank);
        visits.into_iter().map(|(_, visit)| visit).collect()
    }

    fn wards(&self) -> Vec<Ward> {
        let charter = self.charter;
        let votes = |&&seat: &&RelayId| {
            !self.findings[seat.index()].iter().any(|it| it.stops_voting())
                && self.desk.report(seat).is_none_or(|(_, report)| report.is_awake())
        };
        let village = |member| {
            charter.survey.site(charter.handset(charter.member(member).handset).home).village.clone()
        };
        let is_away = |seat: &&RelayId| self.findings[seat.index()].iter().any(|it| it.puts_out_of_reach());
        let awaited = |seats: &[RelayId]| {
            let waits = seats.iter().any(|seat| !is_away(&seat) && !votes(&seat));
            seats
                .iter()
                .filter(|seat| waits && is_away(seat))
                .map(|&it| charter.relay_name(it).into())
                .collect()
        };
        let ward = |ward: &harrow_charter::Ward| Ward {
            villages: ward.members.iter().copied().map(village).collect(),
            witnesses: ward.seats.iter().filter(votes).count(),
            waits_for: awaited(&ward.seats),
        };
        charter.wards.iter().map(ward).collect()
    }

    fn notes(&self) -> Vec<String> {
        let lesser = BTreeSet::from_iter(self.findings.iter().flatten().filter(|it| !it.needs_visit()));
        let of_relays = lesser.into_iter().map(|finding| {
            let relays =
                self.charter.relays_in_service().filter(|it| self.findings[it.index()].contains(finding));
            let (label, cure) = finding.words();
            format!("{label} ({}): {cure}.", self.names(relays.map(Into::into)))
        });
        let of_handsets =
            [(false, "an older", "them"), (true, "a newer", "the relays")].map(|(is_newer, age, whom)| {
                let heard = self.other_versions.iter().filter(|it| !it.is_relay && it.is_newer == is_newer);
                let spots = Some(self.names(heard.map(|it| it.site))).filter(|it| !it.is_empty())?;
                Some(format!(
                    "Handsets at {spots} run {age} version, and can neither pay nor write: upgrade {whom}."
                ))
            });
        of_relays.chain(of_handsets.into_iter().flatten()).collect()
    }

    fn names(&self, sites: impl Iterator<Item = SiteId>) -> String {
        let sites = sites.filter_map(|site| self.charter.survey.sites.get(site.index()));
        Vec::from_iter(sites.map(|site| site.name.as_str())).join(", ")
    }
}

impl Ward {
    fn warning(&self) -> Option<String> {
        let outlook = match self.witnesses.checked_sub(QUORUM) {
            None => "they cannot pay".into(),
            Some(0) => "they can pay, but not if another fails".into(),
            Some(spare) => format!("they can pay, with {spare} to spare"),
        };
        let villages = Vec::from_iter(self.villages.iter().map(String::as_str)).join(", ");
        let cure = match self.waits_for.join(", ") {
            names if names.is_empty() || self.witnesses >= QUORUM => String::new(),
            names => {
                format!(
                    " Those that have restarted wait for {names}: bring one back, or have three keepers make \
                 the file `not-restored`. Do not replace them meanwhile: they may be the only ones that hold a payment."
                )
            }
        };
        (self.witnesses < SEATS).then(|| {
            format!(
                "Members in {villages} have {} of their {SEATS} witnesses: {outlook}.{cure}",
                self.witnesses
            )
        })
    }
}

fn examine(
    desk: &Desk,
    charter: &Charter,
    now: Time,
    relay: RelayId,
    other_versions: &BTreeSet<OtherVersion>,
) -> BTreeSet<Finding> {
    let mut found = BTreeSet::from_iter(desk.symptoms(relay).faults.into_iter().map(Finding::Fault));
    if desk.is_silent(relay) {
        // Any member could forge a frame of another version, so that only ever explains a silence.
        let version = other_versions.iter().find(|it| it.is_relay && it.site == relay.into());
        found.insert(version.map_or(Finding::Silent, |it| Finding::OtherVersion { is_newer: it.is_newer }));
    } else if let Some(((heard_at, report), sample)) = desk.report(relay).zip(desk.vitals(relay)) {
        let [least_s, most_s] = sample.clock_ahead_s();
        let is_short = report.airtime_left_percent < AIRTIME_SHORT_PERCENT;
        let is_behind = !report.has_caught_up() || report.edition < charter.edition();
        let checks = [
            (!report.agrees_with(charter), Finding::Forked),
            (is_behind && !found.contains(&Finding::Fault(Fault::NotVoting)), Finding::CatchingUp),
            (is_short && now.since(heard_at) < AIRTIME_REPORT_LIFE, Finding::ShortOfAirtime),
            (sample.vitals.version < own_version(), Finding::Outdated),
            (least_s > CLOCK_ERROR_MAX_S || most_s < -CLOCK_ERROR_MAX_S, Finding::ClockWrong),
        ];
        found.extend(checks.into_iter().filter_map(|(holds, finding)| holds.then_some(finding)));
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steward_is_told_not_to_replace_the_relays_that_a_ward_waits_for() {
        let ward =
            Ward { villages: Default::default(), witnesses: 0, waits_for: vec!["r1".into(), "r6".into()] };
        let warning = ward.warning().unwrap();
        assert!(warning.contains("`not-restored`") && warning.contains("Do not replace"), "{warning}");
    }
}
