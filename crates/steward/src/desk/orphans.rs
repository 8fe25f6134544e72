//! A curb goes ahead of its amendment, so a desk can be lost with an amendment whose curb is in force. The next desk
//! fetches such *orphans* from the witnesses. If it is told to proceed without the lost amendments, it signs those curbs
//! again before anything else, since its own log would lift them.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::stewardship::{Change, Curb};
use harrow_charter::{Charter, QUORUM, RelayId, Urgency};
use harrow_ledger::rules::VOUCHERS;
use harrow_payments::{Backoff, Turn};

use super::Asker;
use super::reports::OVERDUE_TRIES;
use crate::curbs::{Coverage, PAGE_MAX};
use crate::message::Question;
use crate::pace::after_patience;

const AGAIN: Backoff = Backoff::secs(40, 3600);

/// One relay's curbs, as far as they have been fetched.
struct Listing {
    /// What the relay reported. Its curbs change only with that.
    coverage: Coverage,
    curbs: Vec<Curb>,
    /// `None` once they are all here.
    due: Option<Time>,
    /// Since its last answer.
    tries: u32,
}

impl Listing {
    fn fetched_until(&self) -> u32 {
        self.curbs.last().map_or(0, |curb| curb.number)
    }
}

#[derive(Default)]
pub struct Orphans {
    listings: BTreeMap<RelayId, Listing>,
    /// To be signed again, oldest first.
    adopted: VecDeque<Curb>,
}

impl Orphans {
    pub fn hear_coverage(&mut self, turn: &Turn, relay: RelayId, coverage: Coverage) {
        if coverage.agrees_with(turn.charter) {
            self.listings.remove(&relay);
        } else if self.listings.get(&relay).is_none_or(|it| it.coverage != coverage) {
            self.listings
                .insert(relay, Listing { coverage, curbs: Vec::new(), due: Some(turn.now), tries: 0 });
        }
    }

    pub fn hear_curbs(&mut self, now: Time, relay: RelayId, after: u32, curbs: &[Curb]) {
        if let Some(listing) = self.listings.get_mut(&relay)
            && listing.due.is_some()
            && listing.fetched_until() == after
        {
            listing.curbs.extend(curbs);
            (listing.due, listing.tries) = ((curbs.len() == PAGE_MAX).then_some(now), 0);
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker, is_level: bool) {
        self.listings.retain(|_, it| !is_level && !it.coverage.agrees_with(turn.charter));
        for (&relay, listing) in &mut self.listings {
            if listing.due.is_some_and(|due| due <= turn.now) {
                asker.ask(turn, relay, Question::Curbs { after: listing.fetched_until() }, Urgency::Payment);
                listing.due = Some(after_patience(turn, AGAIN.after(listing.tries)));
                listing.tries += 1;
            }
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.listings.values().filter_map(|it| it.due).min()
    }

    /// Whether some ward's answers could still change what is adopted. Those who may be lying cannot keep it waiting
    /// beside enough who have finished.
    pub fn is_still_asking(&self, charter: &Charter) -> bool {
        charter.wards.iter().any(|ward| {
            let listings = || ward.seats.iter().filter_map(|seat| self.listings.get(seat));
            let whole = listings().filter(|it| it.due.is_none()).count();
            let awaited = listings().filter(|it| it.due.is_some() && it.tries <= OVERDUE_TRIES).count();
            awaited >= VOUCHERS || awaited > 0 && whole + awaited >= VOUCHERS && whole < QUORUM
        })
    }

    /// Takes on each curb that more of the member's witnesses hold than may be lying.
    pub fn adopt(&mut self, charter: &Charter) {
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for (relay, listing) in core::mem::take(&mut self.listings) {
            for Curb { number, member, limit } in listing.curbs {
                if charter.lists(member) && charter.witnesses(member).contains(&relay) {
                    holders.entry((number, member, limit)).or_default().insert(relay);
                }
            }
        }
        holders.retain(|_, relays| relays.len() >= VOUCHERS);
        self.adopted.extend(holders.into_keys().map(|(number, member, limit)| Curb {
            number,
            member,
            limit,
        }));
    }

    /// For the next adopted curb that the log lacks. Only the member can sign a move, so that becomes a freeze.
    pub fn take_change(&mut self, charter: &Charter) -> Option<Change> {
        core::iter::from_fn(|| self.adopted.pop_front()).find_map(|curb @ Curb { member, .. }| {
            let logged = charter.amendments().iter().find(|it| it.number == curb.number);
            if !charter.is_member(member) || logged.and_then(|it| charter.curb_of(it)) == Some(curb) {
                return None;
            }
            match curb.limit {
                Some(limit) => {
                    (limit < charter.credit_limit(member)).then_some(Change::Limit { member, limit })
                }
                None => (!charter.is_frozen(member)).then_some(Change::Freeze { member, is_frozen: true }),
            }
        })
    }
}
