//! A scenario's files name no steward. A test or a demo can give the exchange one.

use std::sync::Arc;

use harrow_charter::HandsetId;
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::Steward;

use crate::Scenario;
use crate::scenario::derive;

impl Scenario {
    /// Vacancies are in the charter only: whoever fills one brings a handset that the scenario does not list.
    pub fn appoint_steward(&mut self, handset: HandsetId, vacancies_per_spot: usize) {
        let fingerprint = |(member, _)| (member, self.member_words(member).fingerprint());
        let recovery = self.charter.directory().map(fingerprint).collect();
        let key = Secret::from_seed(&self.steward_seed()).enrol().key;
        let charter = Arc::make_mut(&mut self.charter);
        charter.appoint(Steward { key, handset }, vacancies_per_spot);
        (charter.stewardship.recovery, charter.stewardship.currency) = (recovery, "Harrow".into());
    }

    pub fn steward_seed(&self) -> [u8; 32] {
        derive(self.seed, "steward", "")
    }
}
