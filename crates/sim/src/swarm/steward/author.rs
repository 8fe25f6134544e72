//! Draws when the steward acts, and what the cast do around those moments.

use std::ops::Range;

use harrow_base::Dice;
use harrow_scenario::Draft;
use harrow_scenario::draft::{HandsetRow, Line, MemberRow, Verb};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{CAST, LIMIT, PARDON_BEFORE_S, PROBE_BEFORE_S, Plot};

pub struct Author<'a> {
    pub draft: &'a mut Draft,
    pub dice: &'a mut Dice,
    /// The members who were there before the cast.
    locals: usize,
    storm_s: Range<f64>,
}

impl Plot {
    /// Adds the cast and their doings to a storm.
    pub fn draw(draft: &mut Draft, storm_s: Range<f64>, dice: &mut Dice) -> Self {
        let mut author = Author::new(draft, storm_s, dice);
        CAST.into_iter().for_each(|name| author.add_member(name));
        let (curbed, lower_limit) = author.curb();
        let (frozen, moved) = author.robbery();
        let (admitted, replaced, end) =
            (author.admission(), author.replacement(), author.draft.settings.end_s);
        draft.sort_events();
        Self { admitted, curbed, lower_limit, frozen, moved, replaced, end }
    }
}

impl<'a> Author<'a> {
    pub fn new(draft: &'a mut Draft, storm_s: Range<f64>, dice: &'a mut Dice) -> Self {
        Self { locals: draft.members.len(), draft, dice, storm_s }
    }

    pub fn add(&mut self, t: f64, verb: Verb) {
        self.draft.events.push(Line { t: (t.max(0.0) * 1000.0).round() / 1000.0, verb });
    }

    pub fn any_moment(&mut self) -> f64 {
        // A storm of days can be over hours early, and what the steward does must be in force when it is put to the test.
        let latest = self.draft.settings.end_s - PROBE_BEFORE_S - 3600.0;
        self.dice.random_range(30.0 + self.storm_s.start..30.0 + self.storm_s.end).min(latest).round()
    }

    pub fn any_local(&mut self) -> String {
        format!("m{}", self.dice.random_range(0..self.locals))
    }

    fn any_home(&mut self) -> String {
        self.draft.handsets.choose(self.dice).expect("there are handsets").home.clone()
    }

    pub fn add_member(&mut self, name: &str) {
        let (handset, home) = (name.to_string(), self.any_home());
        self.draft.handsets.push(HandsetRow { handset: handset.clone(), home });
        self.draft.members.push(MemberRow { member: name.into(), handset, credit_limit: LIMIT });
    }

    pub fn pay(&mut self, t: f64, id: &str, payer: &str, amount: u64, handset: Option<&str>) {
        let (payee, handset) = (self.any_local(), handset.map(Into::into));
        self.add(t, Verb::Pay { id: id.into(), payer: payer.into(), payee, amount, handset });
    }

    pub fn pay_to(&mut self, t: f64, id: &str, payee: &str) {
        self.add(
            t,
            Verb::Pay { id: id.into(), payer: "m0".into(), payee: payee.into(), amount: 300, handset: None },
        );
    }

    pub fn text(&mut self, t: f64, id: &str, sender: &str, recipient: &str) {
        let (sender, recipient, body) = (sender.into(), recipient.into(), format!("Is this you? ({id})"));
        self.add(t, Verb::Text { id: id.into(), sender, recipient, body });
    }

    /// Around the time that an amendment reaches the witnesses.
    pub fn close_to(&mut self, t: f64) -> f64 {
        t + self.dice.random_range(-10.0..25.0)
    }

    fn admission(&mut self) -> f64 {
        let (admitted, friend) = (self.any_moment(), self.any_local());
        let starts = admitted + self.dice.random_range(1.0..60.0);
        self.add(0.0, Verb::Destroy { node: "newcomer".into() });
        self.add(starts, Verb::Recover { handset: "newcomer".into() });
        self.pay(starts + 1.0, "newcomer-pays", "newcomer", 700, None);
        self.text(starts + 2.0, "newcomer-writes", "newcomer", &friend);
        admitted
    }

    fn curb(&mut self) -> (f64, Option<u64>) {
        let curbed = self.any_moment();
        for number in 0..self.dice.random_range(1..=3) {
            let (t, amount) = (self.close_to(curbed), self.dice.random_range(200..1500));
            self.pay(t, &format!("curb-race{number}"), "curbed", amount, None);
        }
        let paid = self.any_moment();
        self.pay_to(paid, "to-curbed", "curbed");
        // Whatever became of the races, this is beyond a lowered limit and may be within the old one.
        self.pay(self.draft.settings.end_s - PROBE_BEFORE_S, "curb-probe", "curbed", 1400, None);
        (curbed, *[None, Some(0), Some(1000)].choose(self.dice).expect("there are curbs"))
    }

    fn robbery(&mut self) -> (f64, f64) {
        let (robbed, friend, spot) = (self.any_moment(), self.any_local(), self.any_home());
        let frozen = robbed + self.dice.random_range(5.0..120.0f64).round();
        let moved = frozen + self.dice.random_range(1.0..300.0f64).round();
        let (back, end) = (moved + self.dice.random_range(1.0..60.0), self.draft.settings.end_s);
        let last_payment = robbed - self.dice.random_range(0.5..20.0);
        self.pay(last_payment, "curb-robbed", "robbed", 400, None);
        self.text(robbed - 20.0, "before-robbery", &friend, "robbed");
        self.add(robbed, Verb::Destroy { node: "robbed".into() });
        self.add(robbed, Verb::Clone { member: "robbed".into(), handset: "thief".into(), spot });
        for (id, around) in [("curb-thief0", frozen), ("curb-thief1", moved)] {
            let t = self.close_to(around).max(robbed + 1.0);
            self.pay(t, id, "robbed", 900, Some("thief"));
        }
        self.pay(end - PROBE_BEFORE_S, "curb-thief-probe", "robbed", 1, Some("thief"));
        self.add(end - PARDON_BEFORE_S, Verb::Destroy { node: "thief".into() });
        self.add(back, Verb::Recover { handset: "robbed".into() });
        self.pay(back + 5.0, "robbed-pays", "robbed", 100, None);
        let t = self.close_to(moved);
        self.pay_to(t, "to-robbed", "robbed");
        self.text(t, "after-robbery", &friend, "robbed");
        (frozen, moved)
    }

    /// The relay dies with a payment under way, at a time when the storm leaves it alone.
    fn replacement(&mut self) -> Option<(String, f64)> {
        let is_relay = |node: &String| self.draft.sites.iter().any(|site| site.site == *node);
        let faulty = self.draft.events.iter().find_map(|line| match &line.verb {
            Verb::Lie { node } | Verb::Wipe { node } | Verb::Restore { node } if is_relay(node) => {
                Some(node.clone())
            }
            _ => None,
        });
        let node = faulty.unwrap_or_else(|| format!("r{}", self.dice.random_range(0..7)));
        let dies = self.any_moment();
        let replaced = dies + self.dice.random_range(2.0..300.0f64).round();
        let back = replaced + self.dice.random_range(1.0..60.0);
        let mut is_up = true;
        self.draft.sort_events();
        for Line { t, verb } in self.draft.events.iter().filter(|line| line.t <= back + 1.0) {
            let goes_up = match verb {
                Verb::On { node: it } | Verb::Resume { node: it } if *it == node => true,
                Verb::Off { node: it } | Verb::Pause { node: it } if *it == node => false,
                _ => continue,
            };
            is_up = goes_up && *t < dies - 1.0;
        }
        if !is_up {
            return None;
        }
        let t = dies - self.dice.random_range(0.5..6.0);
        self.pay_to(t, "in-flight", "steward");
        self.add(dies, Verb::Off { node: node.clone() });
        self.add(dies + 1.0, Verb::Wipe { node: node.clone() });
        self.add(back, Verb::On { node: node.clone() });
        Some((node, replaced))
    }
}
