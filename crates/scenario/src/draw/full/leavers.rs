//! Stalls that pack up while the market still trades.

use std::ops::Range;

use rand::Rng;

use super::valley::People;
use super::{Drawer, HOUR_S};
use crate::draft::{Line, Verb};
use crate::draw::to_the_millisecond;

/// Every other stall leaves, from this one on. The busier ones stay.
const FIRST_LEAVER: usize = 11;
/// From the opening.
const LEAVING_S: Range<f64> = HOUR_S..3.0 * HOUR_S;
/// Customers go on paying a stall for so long after it has left, and then buy at the next.
const STILL_PAID_S: f64 = 600.0;

impl Drawer {
    pub(super) fn pack_up_early(&mut self, people: &People, opens: f64) {
        for stall in (FIRST_LEAVER..people.stalls).step_by(2) {
            let leaves = to_the_millisecond(opens + self.dice.random_range(LEAVING_S));
            self.go_home(stall, leaves);
            self.pass_trade_on(stall, leaves);
        }
    }

    /// Brings the journey home forward, and drops any stroll that came later.
    fn go_home(&mut self, stall: usize, leaves: f64) {
        let name = format!("h{stall}");
        let is_later_move = |line: &mut Line| {
            line.t > leaves && matches!(&line.verb, Verb::Move { handset, .. } if *handset == name)
        };
        let mut journey: Vec<_> = self.draft.events.extract_if(.., is_later_move).collect();
        journey.retain(|line| matches!(&line.verb, Verb::Move { spot, .. } if !spot.starts_with("market")));
        let closes = journey.first().expect("a stall goes home after the close").t;
        for line in journey {
            self.add(leaves + line.t - closes, line.verb);
        }
    }

    /// Its keeper buys nothing more, and its customers turn to the stall before it.
    fn pass_trade_on(&mut self, stall: usize, leaves: f64) {
        let [keeper, neighbour] = [stall, stall - 1].map(|number| format!("m{number}"));
        self.draft.events.retain_mut(|line| {
            let Verb::Pay { payer, payee, .. } = &mut line.verb else { return true };
            if *payee == keeper && line.t > leaves + STILL_PAID_S {
                *payee = if *payer == neighbour { "m0".into() } else { neighbour.clone() };
            }
            *payer != keeper || line.t <= leaves
        });
    }
}
