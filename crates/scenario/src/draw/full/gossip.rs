//! Who writes to whom, when, and what.

use std::collections::HashSet;

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;

use super::valley::{People, km};
use super::{Day, Drawer, HOUR_S, weighted};
use crate::draft::Verb;

const CONTACTS: usize = 8;
/// Of a hundred contacts, how many live in the same village, in one of the four nearest, and anywhere.
const CIRCLES: [f64; 3] = [60.0, 28.0, 12.0];
const NEAR_VILLAGES: usize = 4;
/// How many conversations begin in each hour from midnight, by comparison.
const BY_HOUR: [u8; 24] =
    [4, 2, 1, 1, 1, 4, 14, 32, 48, 54, 56, 58, 62, 60, 56, 56, 60, 66, 72, 74, 70, 56, 32, 12];
const GOES_ON_CHANCE: f64 = 0.6;
const REPLY_CHANCE: f64 = 0.75;
const PAUSE_S: f64 = 180.0;

const GREETINGS: [&str; 8] = ["", "", "Ok ", "Hey ", "Sorry, ", "Morning! ", "haha ", "Oh no. "];
const NEWS: [&str; 12] = [
    "the vet is coming",
    "can u fetch the trailer",
    "Gwen wants her ladder back",
    "we're dipping the ewes",
    "bridge is shut",
    "shall I bring leeks",
    "no diesel at Pryce's",
    "choir practice",
    "I'll ring Tom abt the hay",
    "who has the post driver",
    "lamb stew at ours",
    "bus was cancelled again",
];
const WHENS: [&str; 8] =
    ["", "?", " tmr", " tonight", " on Friday", " after milking", " if it stays dry", " at "];
/// With this chance of a further sentence, made-up texts compress to about 17 bytes, as real ones do.
const LONGER_CHANCE: f64 = 0.29;

impl Drawer {
    pub(super) fn gossip(&mut self, day: &Day, people: &People, corpus: &[&str]) {
        let contacts = self.contacts(people);
        let (talkers, favourites) =
            (self.uneven(contacts.len(), 0.9), weighted((1..=CONTACTS).map(|rank| 1.0 / rank as f64)));
        let hours = weighted(
            BY_HOUR.into_iter().cycle().skip(day.start_hour as usize).take(day.hours as usize).map(f64::from),
        );
        let occasion = |drawer: &mut Self| {
            let (hour, member) = (drawer.dice.sample(&hours), drawer.dice.sample(&talkers));
            (
                HOUR_S * (hour as f64 + drawer.dice.random::<f64>()),
                member,
                contacts[member][drawer.dice.sample(&favourites)],
            )
        };

        let mut said = HashSet::new();
        while said.len() < day.texts {
            let (mut t, mut sender, mut recipient) = occasion(self);
            while t < HOUR_S * f64::from(day.hours) && said.len() < day.texts {
                let mut body =
                    corpus.choose(&mut self.dice).map_or_else(|| self.made_up_text(), |&body| body.into());
                if !said.insert((sender, recipient, body.clone())) {
                    // No pair repeats a body.
                    body = format!("{} {}", &body[..body.floor_char_boundary(900)], said.len());
                    said.insert((sender, recipient, body.clone()));
                }
                let id = format!("t{}", self.draft.events.len());
                self.add(
                    t,
                    Verb::Text { id, sender: format!("m{sender}"), recipient: format!("m{recipient}"), body },
                );
                if !self.dice.random_bool(GOES_ON_CHANCE) {
                    break;
                } else if self.dice.random_bool(REPLY_CHANCE) {
                    (sender, recipient) = (recipient, sender);
                }
                t += 10.0 + PAUSE_S * self.dice.sample::<f64, _>(Exp1);
            }
        }
        let before_s = 24.0 * HOUR_S * f64::from(day.days_before);
        for number in 0..day.payments_from_home {
            let (t, payer, payee) = occasion(self);
            let t = if day.days_before > 0 && t >= before_s {
                t - 24.0 * HOUR_S * f64::from(self.dice.random_range(1..=day.days_before))
            } else {
                t
            };
            self.pay(t, format!("home{number}"), payer, payee);
        }
    }

    /// For each member. Nobody is a contact of their own household.
    fn contacts(&mut self, people: &People) -> Vec<[usize; CONTACTS]> {
        let People { handset_of, village_of, villages, .. } = people;
        let everyone = Vec::from_iter(0..handset_of.len());
        let residents = everyone.iter().copied().into_group_map_by(|&member| village_of[handset_of[member]]);
        let circles = weighted(CIRCLES);
        let contacts_of = |&handset: &usize| {
            let away = |village: &usize| km(villages[*village], villages[village_of[handset]]);
            let nearest =
                (0..villages.len()).sorted_by(|one, other| away(one).total_cmp(&away(other))).collect_vec();
            std::array::from_fn(|_| {
                loop {
                    let circle = match self.dice.sample(&circles) {
                        0 => residents.get(&nearest[0]),
                        1 => residents
                            .get(&nearest[self.dice.random_range(1..=NEAR_VILLAGES.min(villages.len() - 1))]),
                        _ => Some(&everyone),
                    };
                    let other = circle.and_then(|circle| circle.choose(&mut self.dice));
                    if let Some(&other) = other.filter(|&&other| handset_of[other] != handset) {
                        break other;
                    }
                }
            })
        };
        handset_of.iter().map(contacts_of).collect()
    }

    fn made_up_text(&mut self) -> String {
        let mut text = String::new();
        loop {
            text.extend(
                [&GREETINGS[..], &NEWS, &WHENS].map(|words| *words.choose(&mut self.dice).unwrap_or(&"")),
            );
            if text.ends_with(' ') {
                text += &self.dice.random_range(1..=12).to_string();
            }
            if text.len() > 800 || !self.dice.random_bool(LONGER_CHANCE) {
                return text;
            }
            text += ". ";
        }
    }
}
