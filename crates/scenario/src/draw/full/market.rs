//! Who comes to market and when, and what they buy.

use std::f64::consts::TAU;
use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Triangular;

use super::valley::People;
use super::{Drawer, HOUR_S, Market, weighted};
use crate::draft::Verb;

const SHOPPING_SHARE: f64 = 0.65;
const STAY_S: Range<f64> = 1.5 * HOUR_S..3.0 * HOUR_S;
/// How long before the opening a stall is set up, and how long after the close it is packed away.
const SETTING_UP_S: Range<f64> = 600.0..1800.0;
const WALK_HOME_S: f64 = 300.0;
/// The rush is a bell curve with this deviation.
const RUSH_S: f64 = 45.0;
/// How far through the market the first rush comes, and a second if there is one.
const RUSHES: [Range<f64>; 2] = [0.1..0.5, 0.55..0.75];
/// Nobody buys again sooner than this.
const NEXT_STALL_S: f64 = 30.0;
const USUAL_PRICE: f64 = 600.0;
const ROUNDINGS: [u64; 4] = [1, 10, 10, 100];
/// The share of payments that are keyed in with far too many digits.
const SLIP_CHANCE: f64 = 0.002;

/// What was drawn of a market, for what is drawn after it.
pub struct Trade {
    /// When each handset is at its market. It is empty for one that stays at home.
    pub visits: Vec<Range<f64>>,
    /// When each handset last pays.
    pub last_paid: Vec<Option<f64>>,
    /// The height of the first rush.
    pub peak: f64,
}

impl Drawer {
    /// `day` counts from the market's first, which opens at `first_opens`.
    pub(super) fn hold_market(
        &mut self,
        market: Market,
        day: u32,
        first_opens: f64,
        people: &People,
    ) -> Trade {
        let opens = first_opens + 24.0 * HOUR_S * f64::from(day);
        let hours = opens..opens + HOUR_S * f64::from(market.hours);
        let visits: Vec<_> =
            (0..people.village_of.len()).map(|handset| self.visit(handset, people, &hours)).collect();
        let other_stalls = weighted((1..people.stalls).map(|rank| 1.0 / (rank + 8) as f64));
        let shoppers = self.uneven(people.handset_of.len(), 0.4);
        let mut free_at = vec![0.0; people.handset_of.len()];
        let mut last_paid = vec![None; visits.len()];
        let (times, peak) = self.times_of_sales(market, &hours);
        for (number, t) in (day as usize * market.payments..).zip(times) {
            let is_at_busiest = self.dice.random_ratio(market.at_one_stall as u32, market.payments as u32);
            let payee = if is_at_busiest { 0 } else { 1 + self.dice.sample(&other_stalls) };
            let can_buy = |&payer: &usize| {
                let handset = people.handset_of[payer];
                handset != payee
                    && visits[handset].contains(&t)
                    && free_at[payer] <= t
                    && people.town_of(handset) == people.town_of(payee)
            };
            let mut passers_by = (&mut self.dice).sample_iter(&shoppers).take(100 * free_at.len());
            if let Some(payer) = passers_by.find(can_buy) {
                free_at[payer] = t + NEXT_STALL_S;
                self.pay(t, format!("p{number}"), payer, payee);
                last_paid[people.handset_of[payer]] = Some(t);
            }
        }
        Trade { visits, last_paid, peak }
    }

    pub(super) fn pay(&mut self, t: f64, id: String, payer: usize, payee: usize) {
        let price = USUAL_PRICE * self.normal(0.9).exp();
        let rounding = *ROUNDINGS.choose(&mut self.dice).expect("there are roundings");
        let mut amount = ((price / rounding as f64).round() as u64 * rounding).max(20);
        if self.dice.random_bool(SLIP_CHANCE) {
            amount += 10_000_000;
        }
        self.add(
            t,
            Verb::Pay { id, payer: format!("m{payer}"), payee: format!("m{payee}"), amount, handset: None },
        );
    }

    /// Takes the handset to market and home again, if it goes. Returns when it is there.
    fn visit(&mut self, handset: usize, people: &People, hours: &Range<f64>) -> Range<f64> {
        let packed_up = hours.end + self.dice.random_range(SETTING_UP_S);
        let visit = if handset < people.stalls {
            hours.start - self.dice.random_range(SETTING_UP_S)..packed_up
        } else if !self.dice.random_bool(SHOPPING_SHARE) {
            return 0.0..0.0;
        } else if hours.end - hours.start < STAY_S.end {
            hours.start..packed_up
        } else {
            let arrivals = Triangular::new(hours.start - HOUR_S, hours.end - HOUR_S, hours.start);
            let arrives = self.dice.sample(arrivals.expect("the market lasts over an hour"));
            arrives..arrives + self.dice.random_range(STAY_S)
        };
        let spot = self.any_market_spot(people.town_of(handset));
        let row = self.draft.handsets[handset].clone();
        self.add(visit.start.max(0.0), Verb::Move { handset: row.handset.clone(), spot });
        self.add(visit.end + WALK_HOME_S, Verb::Move { handset: row.handset, spot: row.home });
        visit
    }

    /// Steady trade that is briskest a quarter of the way through, and on top of it the rushes.
    /// Returns also the height of the first.
    fn times_of_sales(&mut self, market: Market, hours: &Range<f64>) -> (Vec<f64>, f64) {
        let length = hours.end - hours.start;
        let above_steady = market.peak_per_s - market.payments as f64 / length;
        let (mut times, mut peaks) = (Vec::new(), Vec::new());
        for through in RUSHES.into_iter().take(market.rushes) {
            let peak = hours.start + length * self.dice.random_range(through);
            times.extend(
                (0..(above_steady * RUSH_S * TAU.sqrt()) as usize).map(|_| peak + self.normal(RUSH_S)),
            );
            peaks.push(peak);
        }
        while times.len() < market.payments {
            let through: f64 = self.dice.random();
            if self.dice.random_bool(1.0 - 0.87 * (through - 0.25).abs()) {
                times.push(hours.start + length * through);
            }
        }
        times.sort_by(f64::total_cmp);
        (times, peaks[0])
    }
}
