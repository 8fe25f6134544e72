//! The founding itself: the keys and the charter.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use harrow_charter::keys::{Application, Card, Enrolment, Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{AmendmentError, Slip, Steward};
use harrow_charter::{Amount, Charter, Founding, Listed, MemberId, NewMember, OpeningBalance};
use harrow_daemon::entropy;

use crate::{Founded, Member, Proposal, Terms};

const CURRENCY_LETTERS_MAX: usize = 16;

/// The charter, and the secrets that were made for it.
pub(crate) struct Made {
    pub charter: Charter,
    /// Each relay's name, with its seed unless it made its own key.
    pub relays: Vec<(String, Option<[u8; 32]>)>,
    pub steward_key: [u8; 32],
    /// The steward's own account, unless they applied with a slip or share their handset.
    pub steward_account: Option<(String, [u8; 32])>,
}

/// Founds the exchange, and writes each node's folder in `out`, which must not exist yet.
///
/// `words` are the steward's own, and are needed unless they have an application in the list. `start_unix_s` is the
/// last local midnight, from which the exchange's clock counts its days.
pub fn found(proposal: &Proposal, words: Option<&Words>, start_unix_s: u64, out: &Path) -> Result<Founded> {
    let (founded, place) = (Founded::at(out), out.display());
    ensure!(
        !out.exists(),
        "this exchange has been founded already, in {place}: to found another, move that away"
    );
    founded.write(&make(proposal, words)?, start_unix_s)?;
    Ok(founded)
}

impl Proposal {
    /// All that is checked before the steward is given their words. Returns the steward.
    pub fn check_ready(&self) -> Result<&Member> {
        self.check_workable()?;
        let Terms { name, currency, steward, .. } = &self.terms;
        ensure!(!name.trim().is_empty(), "name: give the exchange a name, under Terms or in exchange.toml");
        check_currency(currency)?;
        let found = self.members.iter().find(|member| member.name == *steward);
        found.context(
            "steward: none of the listed members is the steward: add yourself under Members, or set `steward` in exchange.toml to a name in members.csv",
        )
    }
}

pub(crate) fn check_currency(currency: &str) -> Result<()> {
    let is_plain = currency.trim() == currency && currency.chars().all(|c| c.is_alphabetic() || c == ' ');
    ensure!(
        is_plain && (1..=CURRENCY_LETTERS_MAX).contains(&currency.chars().count()),
        "currency: name the currency, in up to {CURRENCY_LETTERS_MAX} letters and spaces, under Terms or in exchange.toml"
    );
    Ok(())
}

fn make(proposal: &Proposal, words: Option<&Words>) -> Result<Made> {
    let (steward, layout, terms) = (proposal.check_ready()?, proposal.layout(), &proposal.terms);
    harrow_scenario::Scenario::found(&proposal.scenario()?)?;
    crate::folders::check_band(&terms.radio)?;
    let mut keys = BTreeSet::new();
    let mut admit = |enrolment: Option<Enrolment>| {
        let enrolment = enrolment.ok_or(AmendmentError::UnprovenKey)?;
        ensure!(keys.insert(enrolment.key.signing.compressed()), AmendmentError::KeyTaken);
        Ok(enrolment)
    };

    let (mut relays, mut seeds) = (Vec::new(), Vec::new());
    for place in &layout.places[..layout.relays] {
        let seed = place.card.is_empty().then(entropy);
        let card =
            seed.map_or_else(|| Card::from_slip(&place.card), |seed| Ok(Card::of(&Secret::from_seed(&seed))));
        let enrolment = card.map_err(Into::into).and_then(|card| admit(card.enrolment()));
        relays.push(enrolment.with_context(|| format!("the card of {}", place.name))?);
        seeds.push((place.name.clone(), seed));
    }

    let own_words = match steward.application.as_str() {
        "" => Some(words.context("the steward has no application in the list: give their recovery words")?),
        _ => None,
    };
    let (mut members, mut recovery, mut desk) = (Vec::new(), BTreeMap::new(), None);
    let (mut openings, mut to_come) = (BTreeMap::new(), BTreeMap::new());
    let mut handsets: Vec<_> = layout.homes.iter().map(|&home| (String::new(), home)).collect();
    for (id, &(listed, handset)) in (0..).map(MemberId).zip(&layout.accounts) {
        let founder = listed.filter(|&it| it == steward || !it.application.is_empty());
        let bringer = listed.filter(|it| it.balance != 0);
        openings.extend(bringer.map(|it| {
            (
                id,
                OpeningBalance {
                    hundredths: it.balance,
                    kept_for: founder.is_none().then(|| it.name.clone()),
                },
            )
        }));
        let Some(member) = founder else {
            if let Some(it) = listed {
                to_come.insert(id, Listed { name: it.name.clone(), limit: it.limit.try_into()? });
            }
            let credit_limit = bringer.map_or(0, |it| it.limit).try_into()?;
            members.push(NewMember { credit_limit, ..NewMember::vacancy(handset) });
            continue;
        };
        let mut enrol = || {
            let own = own_words.filter(|_| member == steward).map(Words::apply);
            let application = own.map_or_else(|| Application::from_slip(&member.application), Ok)?;
            recovery.insert(id, application.recovery);
            admit(application.enrolment(&Pairings))
        };
        let enrolment = enrol().with_context(|| format!("the application of {}", member.name))?;
        let (name, credit_limit) = (member.name.clone(), Amount::try_from(member.limit)?);
        handsets[handset.index()].0 = name.clone();
        desk = desk.or((member == steward).then_some(handset));
        members.push(NewMember { name, handset, credit_limit, enrolment });
    }

    let (name, band, survey) = (terms.name.trim().into(), terms.radio, layout.survey);
    let (network_key, nearby_km) = (entropy(), terms.nearby_km);
    let mut charter =
        Charter::found(Founding { name, network_key, band, survey, nearby_km, relays, handsets, members })?;
    (charter.openings, charter.turnaround_ms) = (openings.into_iter().collect(), terms.turnaround_ms);
    charter.listed = to_come.into_iter().collect();
    charter.language = harrow_scenario::sample::learn_language(proposal.sample.as_deref())?;
    charter.mark_as_newly_founded();
    let handset = desk.expect("the steward is one of the members");
    let household = charter.handset(handset).members;
    let steward_key = own_words.map_or_else(entropy, |words| charter.next_steward_seed(household[0], words));
    ensure!(
        charter.member(household[0]).name == steward.name,
        "the desk is behind the PIN of its handset's first member: list the steward before the rest of their household"
    );
    let steward_account =
        own_words.filter(|_| household.len() == 1).map(|it| (steward.name.clone(), it.seed(0)));
    charter.reserve_relays(Charter::spare_relays_for(charter.relays.len()));
    charter.appoint(Steward { key: Secret::from_seed(&steward_key).enrol().key, handset }, 0);
    (charter.stewardship.recovery, charter.stewardship.currency) =
        (recovery.into_iter().collect(), terms.currency.clone());
    Ok(Made { charter, relays: seeds, steward_key, steward_account })
}
