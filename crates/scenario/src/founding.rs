//! Founding a real exchange from a folder of files. The survey's tables are a scenario's, and the keys are
//! ones that their holders made.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use harrow_base::radio::Band;
use harrow_charter::keys::{Application, Card, PublicKey};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{AmendmentError, Slip, Steward, is_fit_name};
use harrow_charter::{Amount, Charter, Founding, HandsetId, MemberId, NewMember, SiteId};
use serde::Deserialize;

use crate::draft::{Draft, LINKS, MEMBERS, SITES, Settings, read_table};
use crate::error::{Placed, ScenarioError, demand};
use crate::scenario::{Directory, check_settings, map, surveyed};

const EXCHANGE: &str = "exchange.toml";
const RELAYS: &str = "relays.csv";
const CURRENCY_LETTERS_MAX: usize = 16;
const VACANCIES_MAX: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Exchange {
    name: String,
    currency: String,
    /// The member on whose handset the steward's desk runs.
    steward: String,
    vacancies_per_spot: usize,
    nearby_km: f64,
    radio: Band,
}

#[derive(Deserialize)]
struct RelayRow {
    relay: String,
    card: String,
}

#[derive(Deserialize)]
struct MemberRow {
    member: String,
    handset: String,
    home: String,
    credit_limit: u64,
    application: String,
}

/// Checks the folder, draws the wards and appoints the holder of `steward`.
pub fn found(folder: &Path, network_key: [u8; 32], steward: PublicKey) -> Result<Charter, ScenarioError> {
    let path = folder.join(EXCHANGE);
    let text =
        std::fs::read_to_string(&path).map_err(|error| format!("{error}: docs/steward.md lists the files"));
    let exchange: Exchange = toml::from_str(&text.at(path.display())?).at(EXCHANGE)?;
    let Exchange { name, currency, nearby_km, radio, .. } = &exchange;
    let is_word = (1..=CURRENCY_LETTERS_MAX).contains(&currency.chars().count())
        && currency.chars().all(char::is_alphabetic);
    demand(is_word, "set `currency` to one word of up to 16 letters").at(EXCHANGE)?;
    demand(exchange.vacancies_per_spot <= VACANCIES_MAX, "keep `vacancies_per_spot` to 1000").at(EXCHANGE)?;
    let settings = Settings {
        seed: 0,
        start_hour: 0.0,
        end_s: 0.0,
        nearby_km: *nearby_km,
        clock_drift_ppm: 0.0,
        radio: *radio,
    };
    check_settings(&settings).at(EXCHANGE)?;

    let (sites, links) = (read_table(folder, SITES)?, read_table(folder, LINKS)?);
    let draft = Draft {
        settings,
        sites,
        links,
        survey: None,
        handsets: Vec::new(),
        members: Vec::new(),
        events: Vec::new(),
    };
    let (mut directory, mut relay_nodes, mut keys) = (Directory::new(), Vec::new(), BTreeSet::new());
    let map = map(&draft, &mut directory, &mut relay_nodes)?;
    let survey = surveyed(map, relay_nodes.len(), &draft.links, LINKS, &directory)?;
    let mut is_fresh =
        |key: &PublicKey| keys.insert(key.signing.compressed()).then_some(()).ok_or(AmendmentError::KeyTaken);

    let mut cards = BTreeMap::new();
    for (row, RelayRow { relay, card }) in read_table(folder, RELAYS)?.into_iter().enumerate() {
        directory.nodes.get(&relay).at_row(RELAYS, row)?;
        let enrolment = Card::from_slip(&card).at_row(RELAYS, row)?.enrolment();
        let enrolment = enrolment.ok_or(AmendmentError::UnprovenKey).at_row(RELAYS, row)?;
        is_fresh(&enrolment.key).at_row(RELAYS, row)?;
        cards.insert(relay, enrolment);
    }
    let card_of = |name: &str| cards.get(name).cloned().ok_or(format!("add a row for {name}")).at(RELAYS);
    let relays = relay_nodes.iter().map(|node| card_of(&node.name)).collect::<Result<_, _>>()?;

    let (mut handsets, mut members, mut recovery) =
        (Vec::<(String, SiteId)>::new(), Vec::new(), BTreeMap::new());
    for (row, member) in read_table::<MemberRow>(folder, MEMBERS)?.into_iter().enumerate() {
        is_fit_name(&member.member).then_some(()).ok_or(AmendmentError::BadName).at_row(MEMBERS, row)?;
        directory.members.add(&member.member, MemberId::at(row)).at_row(MEMBERS, row)?;
        let home = directory.spots.get(&member.home).at_row(MEMBERS, row)?;
        let place = handsets.iter().position(|(name, _)| *name == member.handset).unwrap_or_else(|| {
            handsets.push((member.handset, home));
            handsets.len() - 1
        });
        demand(handsets[place].1 == home, "give those who share a handset the same home")
            .at_row(MEMBERS, row)?;
        let application = Application::from_slip(&member.application).at_row(MEMBERS, row)?;
        let enrolment =
            application.enrolment(&Pairings).ok_or(AmendmentError::UnprovenKey).at_row(MEMBERS, row)?;
        is_fresh(&enrolment.key).at_row(MEMBERS, row)?;
        let credit_limit = Amount::try_from(member.credit_limit).at_row(MEMBERS, row)?;
        recovery.insert(MemberId::at(row), application.recovery);
        members.push(NewMember {
            name: member.member,
            handset: HandsetId::at(place),
            credit_limit,
            enrolment,
        });
    }
    let handset = members[directory.members.get(&exchange.steward).at(EXCHANGE)?.index()].handset;

    let (name, band, nearby_km) = (name.clone(), *radio, *nearby_km);
    let founding = Founding { name, network_key, band, survey, nearby_km, relays, handsets, members };
    let mut charter = Charter::found(founding).at(SITES)?;
    charter.appoint(Steward { key: steward, handset }, exchange.vacancies_per_spot);
    (charter.stewardship.recovery, charter.stewardship.currency) = (recovery, exchange.currency);
    Ok(charter)
}
