//! Texts arrive once and in order, are never lost, and are acknowledged only when stored.

use std::collections::BTreeMap;

use harrow_base::Time;
use harrow_node::Notice;

use super::{Case, Inquiry};

impl Inquiry<'_> {
    pub(super) fn check_inboxes(&mut self) {
        let fates = self.fates;
        let places: BTreeMap<_, usize> = fates
            .texts
            .iter()
            .map(|text| (text.what.sender, text.what.recipient, &text.what.body))
            .zip(0..)
            .collect();
        // For each sender and recipient, which texts were stored and when.
        let mut threads = BTreeMap::<_, Vec<(usize, Time)>>::new();
        for (at, notice) in self.notices() {
            let Notice::Stored(text) = notice else { continue };
            let sent = places.get(&(text.sender, text.recipient, &text.body));
            let Some(&place) = sent.filter(|&&place| fates.texts[place].asked <= at) else {
                self.demand(false, "only what was sent arrives", Case::Member(text.recipient));
                continue;
            };
            let (thread, case) = (
                threads.entry((text.sender, text.recipient)).or_default(),
                Case::Request(fates.texts[place].request),
            );
            let is_new = thread.iter().all(|&(other, _)| other != place);
            let handset = self.scenario.handset_of(text.recipient);
            // A text may come again after an erasure, so then it is held only against what is still there.
            let mut kept =
                thread.iter().filter(|&&(_, stored)| is_new || !fates.was_erased(handset, stored, at));
            self.demand(kept.clone().all(|&(other, _)| other != place), "a text arrives at most once", case);
            self.demand(kept.all(|&(other, _)| other <= place), "texts arrive in the sender's order", case);
            thread.push((place, at));
        }
        for (place, text) in fates.texts.iter().enumerate().filter(|(_, text)| text.arrived.is_none()) {
            // One that a later text had already passed was lost before its disk was.
            let mut thread = threads.get(&(text.what.sender, text.what.recipient)).into_iter().flatten();
            let is_excused = text
                .erased
                .is_some_and(|erased| !thread.any(|&(other, stored)| other > place && stored < erased));
            self.demand(is_excused, "no text is lost", Case::Request(text.request));
        }
    }

    pub(super) fn check_acknowledgements(&mut self) {
        for text in &self.fates.texts {
            let case = Case::Request(text.request);
            match text.told {
                Some((acked, _)) => {
                    let was_stored = text.arrived.is_some_and(|stored| stored <= acked);
                    self.demand(was_stored, "a text is acknowledged only once stored", case);
                }
                None => {
                    self.demand(
                        text.arrived.is_none() || text.erased.is_some(),
                        "a stored text is acknowledged",
                        case,
                    );
                }
            }
        }
    }
}
