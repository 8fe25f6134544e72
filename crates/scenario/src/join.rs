//! Several valleys end to end, to see what grows with the size of an exchange.

use std::collections::{HashMap, HashSet};

use harrow_base::Dice;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::draft::{Draft, LinkRow, SETTINGS, SURVEY, SiteKind, SiteRow, Verb};
use crate::error::{Placed, ScenarioError, demand};

/// A link across the join is copied from one of this many pairs that are most like it in length.
const LIKE_PAIRS: usize = 16;

impl Draft {
    /// Lays `valleys` out from west to east, and puts its valley's number after every name: `m17-2`.
    /// The share `crossing` of each valley's payments and texts go to the next valley, and the last
    /// one's to the one before. Weather, cuts and audits act on the whole.
    pub fn join(mut valleys: Vec<Draft>, crossing: f64) -> Result<Draft, ScenarioError> {
        demand(valleys.len() >= 2, "name two scenarios or more").at("joining")?;
        let mut settings = valleys[0].settings.clone();
        let mut dice = Dice::seed_from_u64(settings.seed);
        for (valley, number) in valleys.iter_mut().zip(1..) {
            let own = &valley.settings;
            demand(
                (own.radio, own.start_hour, own.nearby_km)
                    == (settings.radio, settings.start_hour, settings.nearby_km),
                "give it the same `start_hour`, `nearby_km` and `[radio]` as the first",
            )
            .at(format_args!("{SETTINGS} of scenario {number}"))?;
            demand(valley.survey.is_none(), "only valleys with exact surveys can be joined: remove it")
                .at(format_args!("{SURVEY} of scenario {number}"))?;
            settings.end_s = settings.end_s.max(own.end_s);
            valley.name_market();
            valley.number_names(number);
        }
        let addressees: Vec<_> = valleys.iter().map(Addressees::of).collect();
        for place in 0..valleys.len() {
            let next = addressees.get(place + 1).unwrap_or_else(|| &addressees[place - 1]);
            valleys[place].send_across(next, crossing, &mut dice);
        }
        for east in 1..valleys.len() {
            let (west, east) = valleys.split_at_mut(east);
            east[0].adjoin(&west[west.len() - 1], &mut dice);
        }

        let mut joined = valleys.remove(0);
        joined.settings = settings;
        for valley in valleys {
            joined.sites.extend(valley.sites);
            joined.links.extend(valley.links);
            joined.handsets.extend(valley.handsets);
            joined.members.extend(valley.members);
            joined.events.extend(valley.events);
        }
        joined.sort_events();
        Ok(joined)
    }

    /// Its members go on using their own market, though the next valley's may be nearer.
    fn name_market(&mut self) {
        let markets: HashSet<_> =
            self.sites.iter().filter(|row| row.is_market()).map(|row| row.village.clone()).collect();
        if markets.len() == 1 {
            self.sites.iter_mut().for_each(|row| row.market = markets.iter().next().cloned());
        }
    }

    fn number_names(&mut self, number: usize) {
        let sites = self
            .sites
            .iter_mut()
            .flat_map(|row| [&mut row.site, &mut row.village].into_iter().chain(&mut row.market));
        let links = self.links.iter_mut().flat_map(|row| [&mut row.from, &mut row.to]);
        let handsets = self.handsets.iter_mut().flat_map(|row| [&mut row.handset, &mut row.home]);
        let members = self.members.iter_mut().flat_map(|row| [&mut row.member, &mut row.handset]);
        let events = self.events.iter_mut().flat_map(|line| names_in(&mut line.verb));
        for name in sites.chain(links).chain(handsets).chain(members).chain(events) {
            // In `m17.w3` it is the member who gets the number.
            let seat = name.rfind(".w").filter(|&dot| name[dot + 2..].parse::<u8>().is_ok());
            name.insert_str(seat.unwrap_or(name.len()), &format!("-{number}"));
        }
    }

    /// Whole acquaintances cross, so that a member keeps writing to the same few people.
    fn send_across(&mut self, next: &Addressees, crossing: f64, dice: &mut Dice) {
        let mut strangers = HashMap::new();
        let mut said = HashSet::new();
        for line in &mut self.events {
            let (from, to, body, choices) = match &mut line.verb {
                Verb::Text { sender, recipient, body, .. } => {
                    (sender, recipient, Some(body), &next.recipients)
                }
                Verb::Pay { payer, payee, .. } => (payer, payee, None, &next.payees),
                _ => continue,
            };
            let stranger = strangers
                .entry((from.clone(), to.clone(), body.is_some()))
                .or_insert_with(|| dice.random_bool(crossing).then(|| choices.choose(dice)).flatten());
            // No pair may repeat a body.
            if let Some(stranger) = *stranger
                && body.is_none_or(|body| said.insert((from.clone(), stranger, body.clone())))
            {
                to.clone_from(stranger);
            }
        }
    }

    /// Moves this valley to the east end of `west`, one relay's spacing on, and surveys across the join.
    fn adjoin(&mut self, west: &Draft, dice: &mut Dice) {
        let relays = |draft: &Draft| {
            let relays = draft.sites.iter().filter(|site| site.kind == SiteKind::Relay);
            let mut x_km: Vec<_> = relays.map(|relay| relay.x_km).collect();
            x_km.sort_by(f64::total_cmp);
            x_km
        };
        let (before, own) = (relays(west), relays(self));
        let (Some(start), Some(end), Some(own_start)) = (before.first(), before.last(), own.first()) else {
            return;
        };
        let shift_km = end + (end - start) / before.len() as f64 - own_start;
        for site in &mut self.sites {
            site.x_km = ((site.x_km + shift_km) * 1000.0).round() / 1000.0;
        }

        let samples = Samples::of(west);
        for (one, other) in west.sites.iter().flat_map(|one| self.sites.iter().map(move |other| (one, other)))
        {
            for (link, (from, to)) in
                samples.like(one, other, dice).into_iter().zip([(one, other), (other, one)])
            {
                self.links.extend(link.map(|link| LinkRow {
                    from: from.site.clone(),
                    to: to.site.clone(),
                    ..*link
                }));
            }
        }
    }
}

/// Who gets a valley's payments and texts, each as often as they do.
struct Addressees {
    payees: Vec<String>,
    recipients: Vec<String>,
}

impl Addressees {
    fn of(valley: &Draft) -> Self {
        let mut addressees = Self { payees: Vec::new(), recipients: Vec::new() };
        for line in &valley.events {
            match &line.verb {
                Verb::Pay { payee, .. } => addressees.payees.push(payee.clone()),
                Verb::Text { recipient, .. } => addressees.recipients.push(recipient.clone()),
                _ => {}
            }
        }
        addressees
    }
}

/// A pair of sites' links there and back, where they have any.
type Links<'a> = [Option<&'a LinkRow>; 2];

/// A valley's pairs of sites, by how many of the two are relays, the nearest first. Copying their
/// links gives the join the same hills as the valley, with no model of them.
struct Samples<'a>([Vec<(f64, Links<'a>)>; 3]);

impl<'a> Samples<'a> {
    fn of(valley: &'a Draft) -> Self {
        let links: HashMap<_, _> = valley.links.iter().map(|link| ((&link.from, &link.to), link)).collect();
        let mut samples = Self(Default::default());
        for (place, one) in valley.sites.iter().enumerate() {
            for other in &valley.sites[..place] {
                let both = [(&one.site, &other.site), (&other.site, &one.site)]
                    .map(|ends| links.get(&ends).copied());
                samples.0[roofs(one, other)].push((km(one, other), both));
            }
        }
        for pairs in &mut samples.0 {
            pairs.sort_by(|a, b| a.0.total_cmp(&b.0));
        }
        samples
    }

    fn like(&self, one: &SiteRow, other: &SiteRow, dice: &mut Dice) -> Links<'a> {
        let pairs = &self.0[roofs(one, other)];
        let place = pairs.partition_point(|pair| pair.0 < km(one, other));
        if place == pairs.len() {
            return [None; 2];
        }
        let alike = &pairs[place.saturating_sub(LIKE_PAIRS / 2)..pairs.len().min(place + LIKE_PAIRS / 2)];
        alike.choose(dice).map_or([None; 2], |pair| pair.1)
    }
}

fn roofs(one: &SiteRow, other: &SiteRow) -> usize {
    [one, other].iter().filter(|site| site.kind == SiteKind::Relay).count()
}

fn km(one: &SiteRow, other: &SiteRow) -> f64 {
    (one.x_km - other.x_km).hypot(one.y_km - other.y_km)
}

fn names_in(verb: &mut Verb) -> Vec<&mut String> {
    match verb {
        Verb::Text { id, sender, recipient, .. } => vec![id, sender, recipient],
        Verb::Pay { id, payer, payee, handset, .. } => {
            [id, payer, payee].into_iter().chain(handset).collect()
        }
        Verb::Remit { id, payer, payee, .. } => vec![id, payer, payee],
        Verb::Release { id } => vec![id],
        Verb::Move { handset, spot } => vec![handset, spot],
        Verb::Clone { member, handset, spot } => vec![member, handset, spot],
        Verb::Recover { handset } => vec![handset],
        Verb::Off { node }
        | Verb::On { node }
        | Verb::Clock { node, .. }
        | Verb::Pause { node }
        | Verb::Resume { node }
        | Verb::Backup { node }
        | Verb::Restore { node }
        | Verb::Wipe { node }
        | Verb::Destroy { node }
        | Verb::Lie { node } => vec![node],
        Verb::Cut { sites } => sites.iter_mut().collect(),
        Verb::Heal | Verb::Fade { .. } | Verb::Audit => Vec::new(),
    }
}
