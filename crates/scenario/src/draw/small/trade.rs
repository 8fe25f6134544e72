//! What members do: go to market, pay, pass on what they were paid, and write to each other.

use rand::Rng;

use super::{Drawer, Recipe, STALLHOLDER};
use crate::draft::{SiteKind, Verb};

/// Few prices, so that the very same order is often signed twice. The last is beyond all but the stallholder.
const PRICES: [u64; 8] = [1, 250, 500, 500, 1000, 1000, 1999, 30_000];
const REMARKS: [&str; 8] = [
    "Any eggs left?",
    "The ford is passable again",
    "Back by six, put the kettle on",
    "Your ewes are in my top field",
    "Could you keep me a small cheddar?",
    "Grüße aus dem Tal 🐑",
    "ok",
    "Rain coming over the ridge, get the hay in",
];

impl Drawer {
    pub(super) fn draw_trade(&mut self, recipe: Recipe) {
        for handset in 0..recipe.handsets {
            let name = || format!("h{handset}");
            if handset == STALLHOLDER || self.dice.random_bool(0.6) {
                let arrives = self.any_moment(recipe) / 8.0;
                self.add(arrives, Verb::Move { handset: name(), spot: "market".into() });
            }
            if self.dice.random_bool(0.25) {
                let (leaves, spot) = (self.any_moment(recipe), self.any_site(SiteKind::Spot));
                self.add(leaves, Verb::Move { handset: name(), spot });
            }
        }
        self.draw_payments(recipe);
        self.draw_texts(recipe);
    }

    fn any_moment(&mut self, recipe: Recipe) -> f64 {
        self.dice.random_range(0.0..=60.0 * f64::from(recipe.minutes))
    }

    fn draw_payments(&mut self, recipe: Recipe) {
        let (mut t, mut payer, mut payee, mut amount) = (0.0, 0, 0, 0);
        for number in 0..recipe.payments {
            match self.dice.random_range(0..10) {
                // The payee spends what they were paid, perhaps before it has come.
                0..=1 if number > 0 => {
                    t += self.dice.random_range(5.0..240.0);
                    (payer, payee) = (payee, self.any_member_but(payee));
                }
                // The payer buys the same again.
                2 if number > 0 => t += self.dice.random_range(0.0..30.0),
                // Someone else pays at about the same moment, or at any.
                kind => {
                    t = if kind < 6 && number > 0 {
                        t + self.dice.random_range(0.0..5.0)
                    } else {
                        self.any_moment(recipe)
                    };
                    payer = self.dice.random_range(0..recipe.members);
                    let at_the_stall = payer != STALLHOLDER && self.dice.random_bool(0.4);
                    payee = if at_the_stall { STALLHOLDER } else { self.any_member_but(payer) };
                    amount = PRICES[self.dice.random_range(0..PRICES.len())];
                }
            }
            let (id, payer, payee) = (format!("p{number}"), format!("m{payer}"), format!("m{payee}"));
            self.add(t, Verb::Pay { id, payer, payee, amount, handset: None });
        }
    }

    fn draw_texts(&mut self, recipe: Recipe) {
        let (mut t, mut sender, mut recipient) = (0.0, 0, 0);
        for number in 0..recipe.texts {
            if number == 0 || self.dice.random_bool(0.3) {
                (t, sender) = (self.any_moment(recipe), self.dice.random_range(0..recipe.members));
                recipient = self.any_member_but(sender);
            } else if self.dice.random_bool(0.4) {
                (sender, recipient) = (recipient, sender);
            }
            t += 400.0 * self.dice.random::<f64>().powi(3);
            let remarks = if self.dice.random_bool(0.05) { 20 } else { 1 };
            let remarks: Vec<_> =
                (0..remarks).map(|_| REMARKS[self.dice.random_range(0..REMARKS.len())]).collect();
            let (id, body) = (format!("t{number}"), format!("{} ({number})", remarks.join(". ")));
            self.add(
                t,
                Verb::Text { id, sender: format!("m{sender}"), recipient: format!("m{recipient}"), body },
            );
        }
    }
}
