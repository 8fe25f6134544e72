//! What goes wrong. Each fault strikes just after a request, and every one is mended in the end.
//!
//! They stay inside the envelope of the promises: at most one relay in a scenario ever lies or forgets.

use std::collections::BTreeMap;
use std::ops::Range;

use harrow_charter::SEATS;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Drawer;
use crate::draft::{Line, SiteKind, Verb};

#[derive(Clone, Copy)]
pub(super) enum Fault {
    RelaysOff,
    Blackout,
    RelayPaused,
    RelayForgets,
    HandsetOff,
    HandsetPaused,
    HandsetRestored,
    HandsetLost,
    Rival,
    Release,
    Split,
    Cut,
    Rain,
    Audit,
}

impl Fault {
    pub const WEIGHTED: [(Self, u32); 14] = [
        (Self::RelaysOff, 4),
        (Self::Blackout, 1),
        (Self::RelayPaused, 2),
        (Self::RelayForgets, 3),
        (Self::HandsetOff, 3),
        (Self::HandsetPaused, 1),
        (Self::HandsetRestored, 4),
        (Self::HandsetLost, 3),
        (Self::Rival, 4),
        (Self::Release, 3),
        (Self::Split, 4),
        (Self::Cut, 2),
        (Self::Rain, 1),
        (Self::Audit, 1),
    ];
}

pub(super) struct Storm<'a> {
    drawer: &'a mut Drawer,
    /// When each node, the cut and the weather are already spoken for.
    taken: BTreeMap<String, Vec<Range<f64>>>,
    amnesiac: Option<String>,
}

impl<'a> Storm<'a> {
    pub fn new(drawer: &'a mut Drawer, amnesiac: Option<String>) -> Self {
        Self { drawer, taken: BTreeMap::new(), amnesiac }
    }

    /// Strikes `count` times, each just after one of `requests`. A fault whose node is already down is left out.
    pub fn blow(mut self, count: usize, mix: &[(Fault, u32)], requests: &[Line]) {
        for number in 0..count {
            let dice = &mut self.drawer.dice;
            let (fault, _) =
                *mix.choose_weighted(dice, |&(_, weight)| weight).expect("some weights are positive");
            let Some(request) = requests.choose(dice) else { return };
            self.strike(number, fault, request);
        }
    }

    fn strike(&mut self, number: usize, fault: Fault, request: &Line) {
        let (Verb::Pay { payer: from, payee: to, .. } | Verb::Text { sender: from, recipient: to, .. }) =
            &request.verb
        else {
            return;
        };
        let dice = &mut self.drawer.dice;
        let begins = request.t + 0.01 + 20.0 * dice.random::<f64>().powi(2);
        let span = begins..begins + 3.0 + 900.0 * dice.random::<f64>().powi(2);
        let member = if dice.random_bool(0.6) { from } else { to };
        let handset = self.drawer.draft.members.iter().find(|row| row.member == *member);
        let (handset, relay) = (handset.expect("requests name members").handset.clone(), self.any_relay());
        match fault {
            Fault::RelaysOff => {
                for _ in 0..self.drawer.dice.random_range(1..=3) {
                    let relay = self.any_relay();
                    self.switch_off(relay, &span);
                }
            }
            Fault::Blackout => self
                .drawer
                .names_of(SiteKind::Relay)
                .into_iter()
                .for_each(|relay| self.switch_off(relay, &span)),
            Fault::RelayPaused => self.pause(relay, &span),
            Fault::RelayForgets => self.forget(&span),
            Fault::HandsetOff => self.switch_off(handset, &span),
            Fault::HandsetPaused => self.pause(handset, &span),
            Fault::HandsetRestored if self.restore(handset.clone(), &span) => {
                self.repeat(number, request, span.end)
            }
            Fault::HandsetLost if self.take(&handset, &span) => {
                self.bracket(&span, Verb::Destroy { node: handset.clone() }, Verb::Recover { handset });
                self.repeat(number, request, span.end);
            }
            Fault::Rival => self.rival(number, request, request.t, &span),
            Fault::Split => self.split(number, request, &span),
            Fault::Release => {
                if let Verb::Pay { id, .. } = &request.verb {
                    self.drawer.add(span.start, Verb::Release { id: id.clone() });
                }
            }
            Fault::Cut if self.take("the cut", &span) => {
                let sites = &self.drawer.draft.sites;
                let ridge_km = sites[self.drawer.dice.random_range(0..sites.len())].x_km;
                let sites =
                    sites.iter().filter(|site| site.x_km <= ridge_km).map(|site| site.site.clone()).collect();
                self.bracket(&span, Verb::Cut { sites }, Verb::Heal);
            }
            Fault::Rain if self.take("the weather", &span) => {
                let db = self.drawer.dice.random_range(2..=8) as f32;
                self.bracket(&span, Verb::Fade { db }, Verb::Fade { db: 0.0 });
            }
            Fault::Audit => self.drawer.add(span.start, Verb::Audit),
            Fault::HandsetRestored | Fault::HandsetLost | Fault::Cut | Fault::Rain => {}
        }
    }

    fn switch_off(&mut self, node: String, span: &Range<f64>) {
        if self.take(&node, span) {
            self.bracket(span, Verb::Off { node: node.clone() }, Verb::On { node });
        }
    }

    fn pause(&mut self, node: String, span: &Range<f64>) {
        if self.take(&node, span) {
            self.bracket(span, Verb::Pause { node: node.clone() }, Verb::Resume { node });
        }
    }

    fn forget(&mut self, span: &Range<f64>) {
        let Some(node) = self.amnesiac.clone() else { return };
        if self.drawer.dice.random_bool(0.6) {
            self.restore(node, span);
        } else if self.take(&node, span) {
            self.drawer.add(span.start + 1.0, Verb::Wipe { node: node.clone() });
            self.bracket(span, Verb::Off { node: node.clone() }, Verb::On { node });
        }
    }

    /// The copy is often only seconds old, so that it holds a request that was still open.
    fn restore(&mut self, node: String, span: &Range<f64>) -> bool {
        let copied = (span.start - 0.01 - 1200.0 * self.drawer.dice.random::<f64>().powi(4)).max(0.0);
        let is_free = self.take(&node, &(copied..span.end));
        if is_free {
            self.drawer.add(copied, Verb::Backup { node: node.clone() });
            self.drawer.add(span.start + 1.0, Verb::Restore { node: node.clone() });
            self.bracket(span, Verb::Off { node: node.clone() }, Verb::On { node });
        }
        is_free
    }

    /// The member does much the same again, on a handset that may have forgotten the first time.
    fn repeat(&mut self, number: usize, request: &Line, after: f64) {
        let mut verb = request.verb.clone();
        if let Verb::Pay { id, .. } | Verb::Text { id, .. } = &mut verb {
            *id = format!("again{number}");
        }
        if let Verb::Text { body, .. } = &mut verb {
            *body = format!("Did you get that? ({number})");
        }
        let t = after + 60.0 * self.drawer.dice.random::<f64>().powi(2);
        self.drawer.add(t, verb);
    }

    /// A second handset with the payer's key signs for someone else at about that time.
    fn rival(&mut self, number: usize, request: &Line, about: f64, span: &Range<f64>) {
        let Verb::Pay { payer, amount, .. } = request.verb.clone() else { return };
        let member = self.drawer.draft.members.iter().position(|row| row.member == payer);
        let payee = self.drawer.any_member_but(member.expect("payments name members"));
        let payee = self.drawer.draft.members[payee].member.clone();
        let (clone, spot) = (format!("clone{number}"), self.drawer.any_site(SiteKind::Spot));
        let made = (request.t - self.drawer.dice.random_range(2.0..600.0)).max(0.0);
        self.drawer.add(made, Verb::Clone { member: payer.clone(), handset: clone.clone(), spot });
        let t = (about + self.drawer.dice.random_range(-1.0..1.0)).clamp(made, span.start);
        self.drawer.add(
            t,
            Verb::Pay { id: format!("rival{number}"), payer, payee, amount, handset: Some(clone.clone()) },
        );
        if self.drawer.dice.random_bool(0.7) {
            self.drawer.add(span.end, Verb::Destroy { node: clone });
        }
    }

    /// A payment finds too few witnesses awake. Then others are awake instead, as the payer has second
    /// thoughts or a rival order comes. This is how votes come to be split.
    fn split(&mut self, number: usize, request: &Line, span: &Range<f64>) {
        let Verb::Pay { id, payer, .. } = &request.verb else { return };
        let dice = &mut self.drawer.dice;
        let turn = request.t + dice.random_range(20.0..200.0);
        let (before, after) = ((request.t - 1.0).max(0.0)..turn, turn + 0.01..turn + span.end - span.start);
        let mut seats: Vec<_> = (1..=SEATS).map(|seat| format!("{payer}.w{seat}")).collect();
        seats.shuffle(dice);
        let (first, second) = (dice.random_range(3..=4), dice.random_range(0..=3));
        // Which relays these seats are is not known until the exchange is founded.
        if !self
            .drawer
            .names_of(SiteKind::Relay)
            .iter()
            .all(|relay| self.take(relay, &(before.start..after.end)))
        {
            return;
        }
        for (place, node) in seats.into_iter().take(first + second).enumerate() {
            let asleep = if place < first { &before } else { &after };
            self.bracket(asleep, Verb::Pause { node: node.clone() }, Verb::Resume { node });
        }
        if self.drawer.dice.random_bool(0.5) {
            self.drawer.add(turn - 10.0, Verb::Release { id: id.clone() });
        } else {
            self.rival(number, request, turn, &after);
            // The payer's own retry would mostly settle the number before the rival has signed.
            let member = self.drawer.draft.members.iter().find(|row| row.member == *payer);
            self.pause(member.expect("payments name members").handset.clone(), &after);
        }
    }

    fn take(&mut self, what: &str, span: &Range<f64>) -> bool {
        let taken = self.taken.entry(what.into()).or_default();
        let is_free = taken.iter().all(|other| other.end + 1.0 < span.start || span.end + 1.0 < other.start);
        taken.extend(is_free.then(|| span.clone()));
        is_free
    }

    fn bracket(&mut self, span: &Range<f64>, fault: Verb, cure: Verb) {
        self.drawer.add(span.start, fault);
        self.drawer.add(span.end, cure);
    }

    fn any_relay(&mut self) -> String {
        self.drawer.any_site(SiteKind::Relay)
    }
}
