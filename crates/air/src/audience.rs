//! Who listens where, so that a frame costs nothing at the radios that are tuned elsewhere.

use harrow_base::radio::{SpreadingFactor, Tuning};
use harrow_charter::SiteId;

use crate::radio::{Kind, Radio, RadioId};

pub struct Audience {
    /// For each site, its relays and then its handsets on each tuning, in the order of their numbers.
    lists: Vec<Vec<RadioId>>,
    lists_per_site: usize,
}

impl Audience {
    pub fn new(sites: usize, channels: u8) -> Self {
        let lists_per_site = 1 + usize::from(channels) * SpreadingFactor::ALL.len();
        Self { lists: vec![Vec::new(); sites * lists_per_site], lists_per_site }
    }

    pub fn at(&self, site: SiteId, tuning: Tuning) -> impl Iterator<Item = RadioId> {
        let (relays, handsets) = (self.place(site, None), self.place(site, Some(tuning)));
        self.lists[relays].iter().chain(&self.lists[handsets]).copied()
    }

    pub fn join(&mut self, id: RadioId, radio: &Radio) {
        if let Some(list) = self.list_of(radio)
            && let Err(place) = list.binary_search(&id)
        {
            list.insert(place, id);
        }
    }

    pub fn leave(&mut self, id: RadioId, radio: &Radio) {
        if let Some(list) = self.list_of(radio)
            && let Ok(place) = list.binary_search(&id)
        {
            list.remove(place);
        }
    }

    fn list_of(&mut self, radio: &Radio) -> Option<&mut Vec<RadioId>> {
        let place = match radio.kind {
            Kind::Relay => self.place(radio.site, None),
            Kind::Handset => self.place(radio.site, Some(radio.tuning?)),
        };
        Some(&mut self.lists[place])
    }

    fn place(&self, site: SiteId, tuning: Option<Tuning>) -> usize {
        let within = tuning.map_or(0, |Tuning { channel, sf }| {
            1 + usize::from(channel) * SpreadingFactor::ALL.len() + sf as usize
                - SpreadingFactor::Sf7 as usize
        });
        site.index() * self.lists_per_site + within
    }
}
