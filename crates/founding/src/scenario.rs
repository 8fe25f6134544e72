//! A proposal as a scenario: every vacancy filled, made-up keys, and one busy hour.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use harrow_base::Dice;
use harrow_charter::{Site, SiteId};
use harrow_scenario::Draft;
use harrow_scenario::draft::{HandsetRow, Line, LinkRow, MemberRow, Settings, SiteKind, SiteRow, Verb};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Proposal;
use crate::layout::Layout;
use crate::proposal::TERMS;

const SEED: u64 = 1;
const HOUR_S: f64 = 3600.0;
/// A radio starts with no airtime saved up and a disk to check, and no real market opens in that state.
const SETTLING_S: f64 = 3.0 * HOUR_S;
/// The hour begins when shoppers have had this long to arrive, and whatever is late gets this long after it.
const ARRIVING_S: f64 = 900.0;
const CATCH_UP_S: f64 = 6.0 * HOUR_S;
/// As in the busiest hour of the benchmark's market day, which has 4,000 members.
const PAYMENTS_PER_MEMBER: f64 = 1.4;
const TEXTS_PER_MEMBER: f64 = 1.0;
/// This share of texts go to anyone. The rest go to the nearest of so many members, and so mostly to a neighbour.
const FAR_TEXT_SHARE: f64 = 0.12;
const ACQUAINTANCES: usize = 20;
const MEMBERS_PER_STALL: usize = 27;
const AT_MARKET_SHARE: f64 = 0.5;
/// The limit of whoever is taken to fill a vacancy, and the most that anything costs. Both are in hundredths.
const STAND_IN_LIMIT: u64 = 20_000;
const PRICE_MAX: u64 = 1000;

/// Reads a scenario's folder or an exchange's.
pub fn read_draft(folder: &Path) -> Result<Draft> {
    if Proposal::is_in(folder) {
        return Proposal::read(folder)?.scenario();
    }
    ensure!(
        folder.join("scenario.toml").exists(),
        "{} holds no plan and no scenario: check its name, or make a plan there with `harrow found`",
        folder.display()
    );
    Ok(Draft::read(folder)?)
}

impl Proposal {
    /// It is refused if the plan cannot work.
    pub fn scenario(&self) -> Result<Draft> {
        self.check_workable()?;
        let layout = self.layout();
        let mut draft = self.empty_valley(&layout);
        harrow_scenario::check_settings(&draft.settings).map_err(|cure| anyhow!("{TERMS}: {cure}"))?;
        let handset_name = |handset: usize| format!("handset #{}", handset + 1);
        for (handset, &home) in layout.homes.iter().enumerate() {
            draft.handsets.push(HandsetRow {
                handset: handset_name(handset),
                home: layout.survey.site(home).name.clone(),
            });
        }
        for (number, &(listed, handset)) in layout.accounts.iter().enumerate() {
            draft.members.push(MemberRow {
                member: listed.map_or_else(|| format!("stand-in #{}", number + 1), |it| it.name.clone()),
                handset: handset_name(handset.index()),
                credit_limit: listed.map_or(STAND_IN_LIMIT, |it| it.limit),
            });
        }
        draft.events = busy_hour(&layout, &draft);
        draft.sort_events();
        Ok(draft)
    }

    /// The sites and their links, with nobody there.
    pub(crate) fn empty_valley(&self, Layout { survey, relays, .. }: &Layout) -> Draft {
        let site_row = |(number, site): (usize, &Site)| SiteRow {
            site: site.name.clone(),
            kind: if number < *relays { SiteKind::Relay } else { SiteKind::Spot },
            village: site.village.clone(),
            x_km: site.x_km,
            y_km: site.y_km,
            market: site.market.clone(),
        };
        let links = survey.sites.iter().flat_map(|site| {
            site.links.iter().map(|link| LinkRow {
                from: site.name.clone(),
                to: survey.site(link.to).name.clone(),
                snr_db: link.snr_db,
                loss: link.loss,
            })
        });
        let settings = Settings {
            seed: SEED,
            start_hour: 9.0 - SETTLING_S / HOUR_S,
            end_s: SETTLING_S + ARRIVING_S + HOUR_S + CATCH_UP_S,
            nearby_km: self.terms.nearby_km,
            clock_drift_ppm: 0.0,
            hardware: Default::default(),
            radio: self.terms.radio,
        };
        Draft {
            sample: None,
            settings,
            sites: survey.sites.iter().enumerate().map(site_row).collect(),
            links: links.collect(),
            survey: None,
            handsets: Vec::new(),
            members: Vec::new(),
            events: Vec::new(),
        }
    }
}

/// Half of the handsets go to their market and pay its stalls. With no market, people pay each other from home.
fn busy_hour(layout: &Layout, draft: &Draft) -> Vec<Line> {
    let (mut dice, mut events) = (Dice::seed_from_u64(SEED), Vec::new());
    let mut markets = Vec::new();
    for (row, &home) in draft.handsets.iter().zip(&layout.homes) {
        let market = market_of(layout, home).filter(|_| dice.random_bool(AT_MARKET_SHARE));
        events.extend(market.map(|market| {
            let verb =
                Verb::Move { handset: row.handset.clone(), spot: layout.survey.site(market).name.clone() };
            Line { t: SETTLING_S + dice.random_range(0.0..ARRIVING_S).round(), verb }
        }));
        markets.push(market);
    }
    let (everyone, market_at) =
        (Vec::from_iter(0..draft.members.len()), |member: usize| markets[layout.accounts[member].1.index()]);
    let shoppers: Vec<_> = everyone.iter().copied().filter(|&member| market_at(member).is_some()).collect();
    let payers = if shoppers.len() < 2 { &everyone } else { &shoppers };
    let name = |member: usize| draft.members[member].member.clone();
    let moment = |dice: &mut Dice| SETTLING_S + ARRIVING_S + dice.random_range(0.0..HOUR_S).round();

    for number in 0..(PAYMENTS_PER_MEMBER * everyone.len() as f64) as usize {
        let payer = *payers.choose(&mut dice).expect("a workable plan has members");
        let beside = payers.iter().filter(|&&other| other != payer && market_at(other) == market_at(payer));
        let stalls: Vec<_> = beside.take(everyone.len().div_ceil(MEMBERS_PER_STALL).max(2)).collect();
        let Some(&&payee) = stalls.choose(&mut dice) else { continue };
        let (id, amount) = (format!("p{number}"), dice.random_range(1..=PRICE_MAX));
        let verb = Verb::Pay { id, payer: name(payer), payee: name(payee), amount, handset: None };
        events.push(Line { t: moment(&mut dice), verb });
    }
    for number in 0..(TEXTS_PER_MEMBER * everyone.len() as f64) as usize {
        let sender = dice.random_range(0..everyone.len());
        let home = |member: usize| layout.homes[layout.accounts[member].1.index()];
        let km = |other: &usize| layout.survey.km(home(sender), home(*other));
        let acquaintances = if dice.random_bool(FAR_TEXT_SHARE) { 1 } else { ACQUAINTANCES };
        let others =
            (0..acquaintances).map(|_| (sender + dice.random_range(1..everyone.len())) % everyone.len());
        let recipient = others.min_by(|a, b| km(a).total_cmp(&km(b))).expect("there is at least one");
        let (id, body) = (format!("t{number}"), format!("Could you keep me some eggs? ({number})"));
        let verb = Verb::Text { id, sender: name(sender), recipient: name(recipient), body };
        events.push(Line { t: moment(&mut dice), verb });
    }
    events
}

fn market_of(Layout { survey, .. }: &Layout, home: SiteId) -> Option<SiteId> {
    let markets = survey.markets().concat();
    let named = markets
        .iter()
        .find(|&&market| survey.site(home).market.as_ref() == Some(&survey.site(market).village));
    named
        .or_else(|| markets.iter().min_by(|&&a, &&b| survey.km(home, a).total_cmp(&survey.km(home, b))))
        .copied()
}
