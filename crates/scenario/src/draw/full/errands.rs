//! Many payments at once, away from any market.

use rand::Rng;
use rand::seq::IteratorRandom;

use super::valley::People;
use super::{Drawer, HOUR_S};
use crate::draft::Verb;

/// The employer, the seller or the treasurer.
const PRINCIPAL: usize = 0;
const WORKERS: usize = 30;
const WAGE: std::ops::Range<u64> = 4000..30_000;
const BUYERS: usize = 50;
const BURST_S: f64 = 300.0;
const DUES: u64 = 200;
const DUES_S: f64 = 2.0 * HOUR_S;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Errands {
    /// One member pays a sheet of wages, to people from all over the valley.
    Wages,
    /// People from all over it buy from one member within minutes.
    Burst,
    /// Every member pays the treasurer.
    Dues,
}

impl Drawer {
    pub(super) fn run_errands(&mut self, errands: Errands, begins: f64, people: &People) {
        let others = (0..people.handset_of.len()).filter(|&member| people.handset_of[member] != PRINCIPAL);
        match errands {
            Errands::Wages => {
                self.draft.members[PRINCIPAL].credit_limit = WORKERS as u64 * WAGE.end;
                for worker in others.choose_multiple(&mut self.dice, WORKERS) {
                    let amount = self.dice.random_range(WAGE);
                    self.remit(begins, [PRINCIPAL, worker], amount, "Wages, March 2027");
                }
            }
            Errands::Burst => {
                for buyer in others.choose_multiple(&mut self.dice, BUYERS) {
                    let t = begins + self.dice.random_range(0.0..BURST_S);
                    self.pay(t, format!("p{buyer}"), buyer, PRINCIPAL);
                }
            }
            Errands::Dues => {
                for member in others {
                    let t = begins + self.dice.random_range(0.0..DUES_S);
                    self.remit(t, [member, PRINCIPAL], DUES, "Dues");
                }
            }
        }
    }

    fn remit(&mut self, t: f64, members: [usize; 2], amount: u64, note: &str) {
        let [payer, payee] = members.map(|member| format!("m{member}"));
        self.add(t, Verb::Remit { id: format!("{payer}-{payee}"), payer, payee, amount, note: note.into() });
    }
}
