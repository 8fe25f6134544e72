//! The same day with less or more going on.

use std::collections::BTreeSet;
use std::mem;

use harrow_base::Dice;
use rand::{Rng, SeedableRng};

use crate::draft::{Draft, Line, Verb};

/// An added payment borrows its payer from one at most this many places away, who is likely to be at hand.
const NEIGHBOURS: usize = 100;
/// An added payment or text comes up to this long after the one that it was copied from.
const DELAY_S_MAX: f64 = 30.0;

impl Draft {
    /// Multiplies the numbers of payments and of texts, by dropping or copying them at random.
    ///
    /// Where payments are added, every amount shrinks to match, so that members can afford as many as before.
    pub fn scale(&mut self, payments: f64, texts: f64) {
        let mut dice = Dice::seed_from_u64(self.settings.seed);
        let payer =
            |line: &Line| if let Verb::Pay { payer, .. } = &line.verb { Some(payer.clone()) } else { None };
        let payers: Vec<_> = self.events.iter().filter_map(payer).collect();
        let (mut place, mut kept) = (0usize, BTreeSet::new());
        for mut line in mem::take(&mut self.events) {
            let factor = match &mut line.verb {
                Verb::Pay { amount, .. } => {
                    place += 1;
                    *amount = (*amount as f64 / payments.max(1.0)).ceil() as u64;
                    payments
                }
                Verb::Text { .. } => texts,
                Verb::Release { id } if !kept.contains(id) => 0.0,
                _ => 1.0,
            };
            let count = factor as usize + usize::from(dice.random_bool(factor.fract()));
            for copy in 1..count {
                let mut verb = line.verb.clone();
                match &mut verb {
                    Verb::Pay { id, payer, payee, handset, .. } => {
                        let near = place.saturating_sub(NEIGHBOURS)..payers.len().min(place + NEIGHBOURS);
                        let other = &payers[dice.random_range(near)];
                        (*id, *handset) = (format!("{id}+{copy}"), None);
                        if other != payee {
                            payer.clone_from(other);
                        }
                    }
                    Verb::Text { id, body, .. } => {
                        *id = format!("{id}+{copy}");
                        // No pair repeats a body, and none may grow past the limit.
                        *body = format!("{id} {}", &body[..body.floor_char_boundary(900)]);
                    }
                    _ => {}
                }
                let t = (1000.0 * (line.t + dice.random_range(0.0..DELAY_S_MAX))).ceil() / 1000.0;
                self.events.push(Line { t: t.min(self.settings.end_s), verb });
            }
            if count > 0 {
                if let Verb::Pay { id, .. } = &line.verb {
                    kept.insert(id.clone());
                }
                self.events.push(line);
            }
        }
        self.sort_events();
    }
}
