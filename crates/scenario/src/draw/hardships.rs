//! What makes a drawn valley less kind: a wrong survey, wrong clocks, and nodes that do not stay on.

use std::collections::BTreeMap;
use std::mem;

use harrow_base::Dice;
use harrow_charter::RelayId;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use crate::draft::{Draft, Line, LinkRow, Verb};
use crate::scenario::derive;
use crate::{Figures, Record, Scenario, ScenarioError};

/// A steward does not measure how many frames a link loses, and writes this for all.
pub(super) const SURVEYED_LOSS: f32 = 0.06;
pub(super) const UNHEARD_DB: f32 = -30.0;
const ROUGH_SURVEY_DB: f32 = 3.0;
pub(super) const ROUGH_DRIFT_PPM: f64 = 30.0;
/// The deviation of a handset's clock.
const ROUGH_CLOCK_S: f64 = 60.0;
/// An error that puts any clock back to its epoch.
pub(super) const LOST_DATE_S: f64 = -1e9;
const LOST_DATE_CHANCE: f64 = 0.02;
const OFF_OVERNIGHT_CHANCE: f64 = 0.5;
/// Handsets are switched on between these hours, and so before the first shopper sets out.
const MORNING_HOURS: std::ops::Range<f64> = 5.0..6.75;
const RESTART_S: f64 = 30.0;
const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 24.0 * HOUR_S;

impl Draft {
    /// Gives the steward a survey in which each pair of sites is out by a normal draw with this deviation.
    pub fn misjudge_links(&mut self, deviation_db: f32) {
        let (mut dice, mut errors) = (self.dice("survey"), BTreeMap::new());
        let surveyed = |link: &LinkRow| {
            let pair = (link.from.clone().min(link.to.clone()), link.from.clone().max(link.to.clone()));
            let error: f32 = *errors.entry(pair).or_insert_with(|| dice.sample(StandardNormal));
            let snr_db = ((link.snr_db + deviation_db * error) * 10.0).round() / 10.0;
            LinkRow { snr_db, loss: SURVEYED_LOSS, ..link.clone() }
        };
        self.survey = Some(self.links.iter().map(surveyed).collect());
    }

    /// The survey and every handset's clock are wrong, and one handset in fifty has lost the date. If the
    /// scenario starts before morning, half of the handsets are off until then.
    pub fn roughen(&mut self) {
        self.misjudge_links(ROUGH_SURVEY_DB);
        self.settings.clock_drift_ppm = ROUGH_DRIFT_PPM;
        let (mut dice, mut lines) = (self.dice("clocks"), Vec::new());
        for node in self.handsets.iter().map(|row| &row.handset) {
            let error_s = (ROUGH_CLOCK_S * dice.sample::<f64, _>(StandardNormal)).round();
            let error_s = if dice.random_bool(LOST_DATE_CHANCE) { LOST_DATE_S } else { error_s };
            lines.push(Line { t: 0.0, verb: Verb::Clock { node: node.clone(), error_s } });
            let morning = self.morning(0.0, &mut dice);
            lines.extend(
                morning
                    .filter(|_| dice.random_bool(OFF_OVERNIGHT_CHANCE))
                    .into_iter()
                    .flat_map(|t| outage(node, 0.0, t)),
            );
        }
        self.put_first(lines);
    }

    /// Switches every handset off and on again, on the morning of the last day on which anyone pays or writes.
    /// Says whether the scenario has such a morning.
    pub fn restart_handsets(&mut self) -> bool {
        let is_request = |line: &&Line| matches!(line.verb, Verb::Pay { .. } | Verb::Text { .. });
        // A day's last conversations can run to the stroke of midnight.
        let last_s = self.events.iter().rfind(is_request).map_or(0.0, |line| line.t - 1.0);
        let day = ((last_s + self.settings.start_hour * HOUR_S) / DAY_S).floor();
        let mut dice = self.dice("restarts");
        let restart = |node| self.morning(day, &mut dice).map(|t| outage(node, (t - RESTART_S).max(0.0), t));
        let restarts: Option<Vec<_>> =
            self.handsets.iter().map(|row| row.handset.as_str()).map(restart).collect();
        restarts.map(|restarts| self.put_first(restarts.concat())).is_some()
    }

    /// As the rush begins, the relay that a market hears best goes off for good, and so do two witnesses of a
    /// ward in which it does not sit.
    pub(super) fn lose_three_relays(&mut self) -> Result<(), ScenarioError> {
        let scenario = Scenario::found(self)?;
        let (charter, market) = (&scenario.charter, &scenario.charter.survey.markets()[0]);
        let heard_db = |relay: RelayId| -> f32 {
            let link = |&spot| scenario.terrain.link(relay.into(), spot).map_or(UNHEARD_DB, |it| it.snr_db);
            market.iter().map(link).sum()
        };
        let best =
            charter.relays_in_service().max_by(|&one, &other| heard_db(one).total_cmp(&heard_db(other)));
        let others = charter.wards.iter().filter(|ward| best.is_none_or(|best| !ward.seats.contains(&best)));
        let ward = others.choose(&mut self.dice("outage"));
        let t = Figures::of(&scenario, &Record::default()).rush_begins.as_secs_f64();
        let relays = best.iter().chain(ward.into_iter().flat_map(|ward| &ward.seats[..2]));
        let off = |&relay| Line { t, verb: Verb::Off { node: charter.relay_name(relay).into() } };
        self.put_first(relays.map(off).collect());
        Ok(())
    }

    /// A moment in the morning of this day, unless the scenario starts too late for that.
    fn morning(&self, day: f64, dice: &mut Dice) -> Option<f64> {
        let t = day * DAY_S + (dice.random_range(MORNING_HOURS) - self.settings.start_hour) * HOUR_S;
        (0.0..self.settings.end_s).contains(&t).then_some(t.ceil())
    }

    /// They go ahead of any events at the same times.
    fn put_first(&mut self, lines: Vec<Line>) {
        let others = mem::replace(&mut self.events, lines);
        self.events.extend(others);
        self.sort_events();
    }

    fn dice(&self, purpose: &str) -> Dice {
        Dice::from_seed(derive(self.settings.seed, purpose, ""))
    }
}

fn outage(node: &str, from: f64, until: f64) -> [Line; 2] {
    [
        Line { t: from, verb: Verb::Off { node: node.into() } },
        Line { t: until, verb: Verb::On { node: node.into() } },
    ]
}
