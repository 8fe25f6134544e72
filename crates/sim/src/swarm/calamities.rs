//! Faults that outlast the storm. Several relays of one ward forget at once, while those that remember are away for
//! hours or days, and an old copy of a handset tries to spend the same money again. Nobody lies.

use harrow_base::Dice;
use harrow_charter::{MemberId, QUORUM, SEATS};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::CATCH_UP_S;
use harrow_scenario::{Draft, NodeId, Scenario};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

const DAY_S: f64 = 86_400.0;
/// Wiped relays know what they are, so a ward outlives more of them than of restored ones.
const WIPED_MAX: usize = QUORUM - 1;
const RESTORED_MAX: usize = SEATS - QUORUM;

struct Calamity<'a> {
    draft: &'a mut Draft,
    dice: &'a mut Dice,
}

pub fn add(draft: &mut Draft, dice: &mut Dice) {
    draft.events.retain(|line| !matches!(line.verb, Verb::Lie { .. }));
    let storm = Scenario::found(draft).expect("the drawer draws sound scenarios");
    let with_credit = (0..draft.members.len()).filter(|&member| draft.members[member].credit_limit > 0);
    let payer = with_credit.choose(dice).expect("the stallholder has credit");
    let mut seats =
        storm.charter.witnesses(MemberId::at(payer)).map(|it| storm.node(NodeId::from(it)).name.clone());
    seats.shuffle(dice);
    let ends = Calamity { draft, dice }.strike(payer, &seats);
    draft.sort_events();
    draft.settings.end_s = (ends + CATCH_UP_S).ceil();
}

impl Calamity<'_> {
    /// The first seats forget, the last miss a payment, and some of those between are away. Says when all is mended.
    fn strike(&mut self, payer: usize, seats: &[String]) -> f64 {
        let begins = self.draft.settings.end_s;
        let forgets = begins + self.dice.random_range(5.0..1800.0);
        let returns = forgets + self.dice.random_range(5.0..600.0);
        let ends = returns + 1800.0 + 4.0 * DAY_S * self.dice.random::<f64>().powi(2);
        let (forgetful, rest) = seats.split_at(self.dice.random_range(2..=WIPED_MAX));
        let (rest, absent) = rest.split_at(rest.len() - self.dice.random_range(0..=SEATS - QUORUM));

        absent.iter().for_each(|node| self.switch_off(node, begins, returns));
        for node in forgetful {
            let is_restored = forgetful.len() <= RESTORED_MAX && self.dice.random_bool(0.7);
            self.forget(node, is_restored.then_some(begins), forgets, returns);
            // Perhaps half-way through catching up.
            if self.dice.random_bool(0.3) {
                let at = returns + self.dice.random_range(10.0..600.0);
                self.switch_off(node, at, at + 5.0);
            }
        }
        for node in rest {
            match self.dice.random_range(0..4) {
                0 => {}
                1 => self.set_clock_ahead(node, forgets, ends),
                _ => self.switch_off(node, forgets, ends),
            }
        }
        let handset = self.draft.members[payer].handset.clone();
        self.pay("before", payer, begins + 1.0);
        self.forget(&handset, Some(begins), forgets, returns);
        self.pay("after", payer, returns + 60.0);
        for number in 0..self.dice.random_range(0..8) {
            let (payer, at) =
                (self.dice.random_range(0..self.draft.members.len()), self.dice.random_range(returns..ends));
            self.pay(&format!("meanwhile{number}"), payer, at);
        }
        ends + 5.0
    }

    fn add(&mut self, t: f64, verb: Verb) {
        self.draft.events.push(Line { t, verb });
    }

    fn switch_off(&mut self, node: &str, from: f64, until: f64) {
        self.add(from, Verb::Off { node: node.into() });
        self.add(until, Verb::On { node: node.into() });
    }

    /// The disk is put back to what it was at `copied`, or else wiped.
    fn forget(&mut self, node: &str, copied: Option<f64>, from: f64, until: f64) {
        self.switch_off(node, from, until);
        if let Some(copied) = copied {
            self.add(copied, Verb::Backup { node: node.into() });
            self.add(from + 1.0, Verb::Restore { node: node.into() });
        } else {
            self.add(from + 1.0, Verb::Wipe { node: node.into() });
        }
    }

    fn set_clock_ahead(&mut self, node: &str, from: f64, until: f64) {
        for (at, error_s) in [(from, self.dice.random_range(1.0..30.0) * DAY_S), (until, 0.0)] {
            self.switch_off(node, at, at + 2.0);
            self.add(at + 1.0, Verb::Clock { node: node.into(), error_s });
        }
    }

    fn pay(&mut self, id: &str, payer: usize, at: f64) {
        let members = &self.draft.members;
        let payee = (payer + self.dice.random_range(1..members.len())) % members.len();
        let (payer, payee) = (members[payer].member.clone(), members[payee].member.clone());
        let amount = self.dice.random_range(1..200);
        self.add(at, Verb::Pay { id: id.into(), payer, payee, amount, handset: None });
    }
}
