//! How far the trade can grow. The day is played with ever more payments until they miss their aims, and then once more
//! with the relay that the model advises for that load.

use std::fmt::{self, Display, Formatter};

use harrow_scenario::verdict::{in_words, payments_meet_aims};
use harrow_scenario::{Draft, Scenario, ScenarioError};
use serde::Serialize;

use crate::{Plan, trial};

const FACTORS: [u8; 3] = [1, 2, 4];

#[derive(Clone, Debug, Serialize)]
pub struct Room {
    /// The lightest first. All but the last cope.
    pub runs: Vec<Load>,
    /// Where the next relay should go if the last does not, and that run with it.
    pub with_relay: Option<(String, Load)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Load {
    /// What the payments were multiplied by. The texts stay as they are.
    pub factor: u8,
    pub payments: usize,
    /// These are infinite, or in JSON null, if the payment had not arrived when the run was stopped.
    pub p50_s: f64,
    pub p99_s: f64,
    pub copes: bool,
}

impl Room {
    /// `None` if the scenario has no payment that can be made, or the program no simulator.
    pub fn measure(draft: &Draft) -> Result<Option<Self>, ScenarioError> {
        let mut room = Self { runs: Vec::new(), with_relay: None };
        for factor in FACTORS {
            let mut busier = draft.clone();
            busier.scale(factor.into(), 1.0);
            let Some(load) = Load::play(&busier, factor)? else { return Ok(None) };
            if !room.runs.push_mut(load).copes {
                if let Some(best) = Plan::estimate(&busier)?.sitings.first() {
                    best.add_to(&mut busier);
                    room.with_relay = Load::play(&busier, factor)?.map(|load| (best.at.clone(), load));
                }
                break;
            }
        }
        Ok(Some(room))
    }

    /// The most times today's payments that were carried.
    pub fn factor(&self) -> Option<u8> {
        self.runs.iter().rfind(|it| it.copes).map(|it| it.factor)
    }
}

impl Load {
    fn play(draft: &Draft, factor: u8) -> Result<Option<Self>, ScenarioError> {
        Ok(trial::payments(&Scenario::found(draft)?).filter(|waits| waits.count() > 0).map(|waits| Self {
            factor,
            payments: waits.count(),
            p50_s: waits.percentile(50),
            p99_s: waits.percentile(99),
            copes: payments_meet_aims(&waits),
        }))
    }
}

impl Display for Load {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let [p50, p99] = [self.p50_s, self.p99_s].map(|s| {
            if s.is_finite() { format!("within {}", in_words(s)) } else { "later than the run lasted".into() }
        });
        write!(out, "{} payments: half arrived {p50}, and 99% {p99}", self.payments)
    }
}

impl Display for Room {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self.factor() {
            None => writeln!(out, "Room to grow: none, since today's payments already wait too long")?,
            Some(1) => writeln!(out, "Room to grow: less than twice today's payments")?,
            Some(factor) => writeln!(out, "Room to grow: at least {factor} times today's payments")?,
        }
        self.runs.iter().try_for_each(|load| writeln!(out, "  {load}"))?;
        let Some((at, load)) = &self.with_relay else { return Ok(()) };
        let enough = if load.copes { "That is enough" } else { "That is not enough" };
        writeln!(out, "  With one more relay at {at}, {load}. {enough}.")
    }
}
