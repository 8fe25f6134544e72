//! Which faults a scenario gets, and which of its requests they follow.

use std::ops::RangeInclusive;

use harrow_base::Dice;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Drawer;
use super::faults::{Fault, Storm};
use crate::draft::{EVENTS, Line, SiteKind, Verb};
use crate::error::{Placed, demand};
use crate::figures::{RUSH, fullest};
use crate::{Draft, Scenario, ScenarioError};

/// The least time that a scenario goes on after the last fault of an added storm is mended.
const AFTERMATH_S: f64 = 3.0 * 3600.0;

impl Draft {
    /// Adds this many faults to a calm scenario, each aimed at a payment of its rush.
    pub fn with_storm_in_the_rush(self, faults: usize) -> Result<Self, ScenarioError> {
        let times = self.events.iter().filter(|line| matches!(line.verb, Verb::Pay { .. }));
        let times: Vec<_> = times.map(|line| harrow_base::Time::from_secs_f64(line.t)).collect();
        demand(!times.is_empty(), "a storm is aimed at payments: name a scenario that has some")
            .at(EVENTS)?;
        let (begins, _) = fullest(&times, RUSH);
        self.with_storm(faults, begins.as_secs_f64()..=(begins + RUSH).as_secs_f64())
    }

    /// The faults are those that leave most of the valley working, and the relay that forgets is a witness.
    pub(super) fn with_storm(self, faults: usize, span: RangeInclusive<f64>) -> Result<Self, ScenarioError> {
        let is_calm =
            |line: &Line| matches!(line.verb, Verb::Pay { .. } | Verb::Text { .. } | Verb::Move { .. });
        demand(self.events.iter().all(is_calm), "there are faults here already: name a calm scenario")
            .at(EVENTS)?;
        let charter = Scenario::found(&self)?.charter;
        let is_aimed_at = |line: &&Line| matches!(line.verb, Verb::Pay { .. }) && span.contains(&line.t);
        let payments: Vec<_> = self.events.iter().filter(is_aimed_at).cloned().collect();

        let mut drawer = Drawer { dice: Dice::seed_from_u64(self.settings.seed), draft: self };
        let witness =
            charter.wards.choose(&mut drawer.dice).and_then(|ward| ward.seats.choose(&mut drawer.dice));
        let amnesiac = witness.map(|&relay| charter.relay_name(relay).into());
        let is_local = |(fault, _): &(Fault, u32)| !matches!(fault, Fault::Blackout | Fault::Split);
        let mix: Vec<_> = Fault::WEIGHTED.into_iter().filter(is_local).collect();
        let calm = drawer.draft.events.len();
        Storm::new(&mut drawer, amnesiac).blow(faults, &mix, &payments);

        let mut draft = drawer.draft;
        let mended = draft.events[calm..].iter().map(|line| line.t).fold(0.0, f64::max);
        draft.settings.end_s = draft.settings.end_s.max((mended + AFTERMATH_S).ceil());
        draft.sort_events();
        Ok(draft)
    }
}

impl Drawer {
    /// Any fault, after any request.
    pub(super) fn draw_faults(&mut self, faults: usize) {
        let is_request = |line: &&Line| matches!(line.verb, Verb::Pay { .. } | Verb::Text { .. });
        let requests: Vec<_> = self.draft.events.iter().filter(is_request).cloned().collect();
        if faults == 0 || requests.is_empty() {
            return;
        }
        let mut amnesiac = Some(self.any_site(SiteKind::Relay));
        if let Some(node) = amnesiac.take_if(|_| self.dice.random_range(0..3) == 0) {
            self.add(0.0, Verb::Lie { node });
        }
        // Each storm leaves out some kinds of fault, so that the rest meet each other more often.
        let mut mix = Fault::WEIGHTED;
        for (_, weight) in &mut mix {
            *weight = if self.dice.random_bool(0.6) { 20 * *weight } else { 1 };
        }
        Storm::new(self, amnesiac).blow(faults, &mix, &requests);
    }
}
