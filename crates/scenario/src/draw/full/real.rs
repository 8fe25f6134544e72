//! The habits and mistakes of a real valley. None of them is a fault, and together they make a far harder day.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use itertools::Itertools;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::market::Trade;
use super::valley::{People, km, market_spots, nearest, spot_name};
use super::{Drawer, HOUR_S, weighted};
use crate::draft::{LinkRow, SiteKind, SiteRow, Verb};
use crate::draw::hardships::{LOST_DATE_S, ROUGH_DRIFT_PPM, SURVEYED_LOSS, UNHEARD_DB};
use crate::draw::to_the_millisecond;

const MINUTE_S: f64 = 60.0;

/// The deviations of the survey's error: for all links in a district of this length, and for each pair of sites.
const DISTRICT_KM: f64 = 8.0;
const DISTRICT_ERROR_DB: f64 = 1.5;
const PAIR_ERROR_DB: f64 = 2.5;
/// Of the links below 0 dB.
const MISSED_CHANCE: f64 = 0.1;
/// The survey makes up so many links, of this strength, between sites this far apart that are all but unheard.
const FALSE_LINKS: usize = 30;
const FALSE_LINK_DB: Range<f32> = -8.0..-1.0;
const FALSE_LINK_KM: Range<f64> = 1.5..5.0;
const ALL_BUT_UNHEARD_DB: f32 = -17.0;

/// From a shopper's last payment to leaving.
const LINGERING_S: Range<f64> = 30.0..5.0 * MINUTE_S;
const ROAD_S_PER_KM: f64 = 3.0 * MINUTE_S;
/// A longer journey passes through a village on the way.
const DIRECT_ROAD_S: f64 = 15.0 * MINUTE_S;

/// The deviations of clocks.
const RELAY_CLOCK_S: f64 = 30.0;
const HANDSET_CLOCK_S: f64 = 120.0;
const RELAY_HOUR_OUT_CHANCE: f64 = 0.04;
/// What else is wrong with a handset's clock, and for how many in a hundred.
const BLUNDERS: [(f64, f64); 5] =
    [(0.0, 88.0), (HOUR_S, 4.0), (-HOUR_S, 4.0), (720.0 * HOUR_S, 1.0), (LOST_DATE_S, 3.0)];
/// In each village, one of these shares of the handsets is off for the night.
const OFF_SHARES: [f64; 4] = [0.05, 0.3, 0.6, 0.9];
const WAKING_S: Range<f64> = 5.5 * HOUR_S..8.0 * HOUR_S;
/// Of those that go to market, this share are switched on only there.
const ON_AT_MARKET_CHANCE: f64 = 0.25;

const RAIN_DB: f32 = 3.0;

impl Drawer {
    /// Whole districts are misjudged, some faint links are left out, and a few are made up.
    pub(super) fn guess_links(&mut self) {
        let (sites, links) = (self.draft.sites.clone(), self.draft.links.clone());
        let named: BTreeMap<_, _> = sites.iter().map(|site| (&site.site, site)).collect();
        let (mut biases, mut errors, mut guesses) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for LinkRow { from, to, snr_db, .. } in &links {
            let ends = [named[from], named[to]];
            let (mut error_db, is_missed) = *errors
                .entry((from.min(to), from.max(to)))
                .or_insert_with(|| (self.normal(PAIR_ERROR_DB), self.dice.random_bool(MISSED_CHANCE)));
            for district in ends.map(|end| (end.x_km / DISTRICT_KM).floor() as i32) {
                error_db += *biases.entry(district).or_insert_with(|| self.normal(DISTRICT_ERROR_DB));
            }
            let is_between_villages =
                ends.iter().all(|end| end.kind == SiteKind::Spot) && ends[0].village != ends[1].village;
            if !is_between_villages && (*snr_db > 0.0 || !is_missed) {
                guesses.insert((from, to), snr_db + error_db as f32);
            }
        }
        let true_db = strengths(&links);
        let is_unheard = |(relay, other): &(&SiteRow, &SiteRow)| {
            relay.kind == SiteKind::Relay
                && FALSE_LINK_KM.contains(&km((relay.x_km, relay.y_km), (other.x_km, other.y_km)))
                && true_db(&relay.site, &other.site) < ALL_BUT_UNHEARD_DB
        };
        let unheard = sites.iter().cartesian_product(&sites).filter(is_unheard);
        for (one, other) in unheard.choose_multiple(&mut self.dice, FALSE_LINKS) {
            let db = self.dice.random_range(FALSE_LINK_DB);
            guesses.extend([((&one.site, &other.site), db), ((&other.site, &one.site), db)]);
        }
        let row = |((from, to), db): ((&String, &String), f32)| LinkRow {
            from: from.clone(),
            to: to.clone(),
            snr_db: db.round(),
            loss: SURVEYED_LOSS,
        };
        self.draft.survey = Some(guesses.into_iter().map(row).collect());
    }

    /// Shoppers leave within minutes of their last payment, and those from afar pass through a village on the way.
    pub(super) fn hurry(&mut self, people: &People, trades: &[Trade]) {
        self.draft.events.retain(|line| !matches!(line.verb, Verb::Move { .. }));
        trades.iter().for_each(|trade| self.travel(people, trade));
    }

    fn travel(&mut self, people: &People, trade: &Trade) {
        for (handset, visit) in trade.visits.iter().enumerate().filter(|(_, visit)| !visit.is_empty()) {
            let (arrives, town) = (visit.start, people.town_of(handset));
            let mut leaves = match trade.last_paid[handset] {
                Some(t) if handset >= people.stalls => t + self.dice.random_range(LINGERING_S),
                _ => visit.end,
            };
            let strolls = self.dice.random_range(arrives..leaves);
            let mut stops = Vec::from([arrives, strolls].map(|t| (t, self.any_market_spot(town))));
            let (home, town) = (people.villages[people.village_of[handset]], people.villages[town]);
            let road_s = ROAD_S_PER_KM * km(home, town);
            if road_s > DIRECT_ROAD_S {
                let middle = (home.0.midpoint(town.0), home.1.midpoint(town.1));
                let halfway = spot_name(nearest(&people.villages, middle), 0);
                stops.extend([(arrives - road_s / 2.0, halfway.clone()), (leaves, halfway)]);
                leaves += road_s / 2.0;
            }
            stops.push((leaves, self.draft.handsets[handset].home.clone()));
            for (t, spot) in stops {
                self.add(t, Verb::Move { handset: format!("h{handset}"), spot });
            }
        }
    }

    /// All clocks are wrong. In some villages most handsets are off until morning, a few until they reach the market.
    pub(super) fn oversleep(&mut self, people: &People, trade: &Trade, day_ends: f64) {
        self.draft.settings.clock_drift_ppm = ROUGH_DRIFT_PPM;
        let mut day = mem::take(&mut self.draft.events);
        for node in self.names_of(SiteKind::Relay) {
            let blunder_s = HOUR_S * f64::from(self.dice.random_bool(RELAY_HOUR_OUT_CHANCE));
            let error_s = blunder_s + self.normal(RELAY_CLOCK_S).round();
            self.add(0.0, Verb::Clock { node, error_s });
        }
        let off_share = |_| *OFF_SHARES.choose(&mut self.dice).expect("there are shares");
        let off_shares = people.villages.iter().map(off_share).collect_vec();
        let blunders = weighted(BLUNDERS.map(|(_, count)| count));
        let mut wakes = vec![0.0; people.village_of.len()];
        for (handset, (&village, visit)) in people.village_of.iter().zip(&trade.visits).enumerate() {
            let node = || format!("h{handset}");
            let error_s = BLUNDERS[self.dice.sample(&blunders)].0 + self.normal(HANDSET_CLOCK_S).round();
            self.add(0.0, Verb::Clock { node: node(), error_s });
            if self.dice.random_bool(off_shares[village]) {
                let morning = self.dice.random_range(WAKING_S);
                wakes[handset] = if visit.is_empty() {
                    morning
                } else if self.dice.random_bool(ON_AT_MARKET_CHANCE) {
                    visit.start
                } else {
                    morning.min(visit.start - HOUR_S)
                };
                self.add(0.0, Verb::Off { node: node() });
                self.add(wakes[handset], Verb::On { node: node() });
            }
        }
        // A text is written once both handsets are on, so that its wait is the network's doing.
        let names = self.draft.members.iter().map(|row| &row.member);
        let on_from: BTreeMap<_, _> = names.zip(people.handset_of.iter().map(|&it| wakes[it])).collect();
        for line in &mut day {
            if let Verb::Text { sender, recipient, .. } = &line.verb {
                let both_on = on_from[sender].max(on_from[recipient]);
                if line.t < both_on {
                    line.t = to_the_millisecond(self.dice.random_range(both_on + 1.0..day_ends));
                }
            }
        }
        self.draft.events.append(&mut day);
    }

    /// The market's best relay dies, the largest village loses power and its clocks, it rains, and the busiest
    /// stall restarts.
    pub(super) fn fail_in_the_rush(&mut self, people: &People, peak: f64) {
        let (sites, links) = (self.draft.sites.clone(), self.draft.links.clone());
        let (relays, true_db) = (sites.iter().filter(|site| site.kind == SiteKind::Relay), strengths(&links));
        let heard_db =
            |relay: &SiteRow| market_spots(0).iter().map(|it| true_db(&relay.site, it)).sum::<f32>();
        let best = relays.clone().max_by(|one, other| heard_db(one).total_cmp(&heard_db(other)));
        let best = &best.expect("a valley has relays").site;
        self.add(peak - 20.0, Verb::Off { node: best.clone() });

        let handsets_in = |village: &usize| people.village_of.iter().filter(|&it| it == village).count();
        let largest = (people.towns..people.villages.len()).max_by_key(handsets_in);
        let largest = format!("v{}", largest.expect("a valley has villages"));
        let blacked_out = relays.filter(|relay| relay.village == largest && relay.site != *best);
        for (node, off_s) in blacked_out.map(|relay| (&*relay.site, 15.0 * MINUTE_S)).chain([("h0", 90.0)]) {
            self.add(peak, Verb::Off { node: node.into() });
            self.add(peak + 1.0, Verb::Clock { node: node.into(), error_s: LOST_DATE_S });
            self.add(peak + off_s, Verb::On { node: node.into() });
        }
        self.add(peak - 10.0 * MINUTE_S, Verb::Fade { db: RAIN_DB });
        self.add(peak + 30.0 * MINUTE_S, Verb::Fade { db: 0.0 });
    }
}

/// Looks up how strongly one site is heard at another.
fn strengths(links: &[LinkRow]) -> impl Fn(&str, &str) -> f32 {
    let table: BTreeMap<_, _> = links.iter().map(|link| ((&*link.from, &*link.to), link.snr_db)).collect();
    move |from, to| table.get(&(from, to)).copied().unwrap_or(UNHEARD_DB)
}
