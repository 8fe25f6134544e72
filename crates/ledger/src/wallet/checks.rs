//! What a device may conclude from its witnesses' views of the account.
//!
//! Of the member's own ward it takes five views, which include an honest voter of every certificate. Another ward's
//! totals were signed by five of that ward, so one honest seat is enough to report them, and it takes three views.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, QUORUM};
use rand::Rng;

use super::{Context, Takings};
use crate::papers::{Check, Credited, Nonce, Seat, Total, View};
use crate::rules::{Seq, VOUCHERS};

/// An answer to any of the last so many questions counts, since it may have stood in a queue.
const QUESTIONS_KEPT: usize = 32;

struct Heard {
    view: View,
    asked_at: Time,
    /// As of when the seat had the other wards' totals. Like every time here, it is by the device's own clock.
    totals_at: Option<Time>,
}

/// The answers to a device's questions since it last had cause to doubt its disk.
#[derive(Default)]
pub struct Views {
    /// Newest first.
    asked: VecDeque<(Nonce, Time)>,
    by_seat: BTreeMap<Seat, Heard>,
}

/// The moment up to which a device may have forgotten takings from one ward, and the sum that it held then.
#[derive(Clone, Copy)]
pub struct Doubt {
    pub at: Time,
    pub held: i128,
}

/// What the views show of one ward's payments to the member.
pub struct Finding {
    /// An honest seat has proof of this much.
    pub floor: Total,
    /// The device holds every payment that was final at this moment.
    pub complete_at: Option<Time>,
    /// The most that it can lack of those that were final at the moment of doubt.
    pub unseen: Option<i128>,
    /// An honest seat knows of a payment, certified or open, that the device cannot be shown to hold.
    pub is_short: bool,
}

impl Views {
    /// The nonce of a question that is about to be sent.
    pub fn ask(&mut self, cx: &mut Context) -> Nonce {
        let nonce = Nonce(cx.dice.random());
        self.asked.truncate(QUESTIONS_KEPT - 1);
        self.asked.push_front((nonce, cx.now));
        nonce
    }

    /// Says whether it is a true answer to one of the questions.
    pub fn hear(&mut self, check: &Check, key: &AgreementKey, charter: &Charter) -> bool {
        let asked = self.asked.iter().find(|(nonce, _)| *nonce == check.nonce);
        let Some(&(_, asked_at)) = asked.filter(|_| check.is_genuine(key, charter)) else { return false };
        for (&seat, (view, age_s)) in &check.views {
            if self.by_seat.get(&seat).is_none_or(|earlier| earlier.asked_at <= asked_at) {
                // A clock that began at zero cannot express an earlier moment.
                let age = age_s.map(|it| Duration::from_secs(it.into()));
                let totals_at = age.filter(|&it| it <= asked_at.since(Time::ZERO)).map(|it| asked_at - it);
                self.by_seat.insert(seat, Heard { view: view.clone(), asked_at, totals_at });
            }
        }
        true
    }

    pub fn count(&self) -> usize {
        self.by_seat.len()
    }

    /// The latest moment at which the account is known to have had no order at this number or beyond.
    pub fn unused_at(&self, seq: Seq) -> Option<Time> {
        let unused = self.by_seat.values().filter(|it| (it.view.next, it.view.is_open) <= (seq, false));
        nth_greatest(QUORUM, unused.map(|it| it.asked_at))
    }

    /// As of when an honest seat had the other wards' totals.
    pub fn totals_at(&self) -> Option<Time> {
        nth_greatest(VOUCHERS, self.by_seat.values().filter_map(|it| it.totals_at))
    }

    /// How many seats know of an order at this number or beyond.
    pub fn count_using(&self, seq: Seq) -> usize {
        self.by_seat.values().filter(|it| (it.view.next, it.view.is_open) > (seq, false)).count()
    }

    pub fn judge(&self, takings: &Takings, doubt: Doubt, charter: &Charter) -> Finding {
        let is_own = charter.member(takings.payee()).ward == takings.ward();
        let quorum = if is_own { QUORUM } else { VOUCHERS };
        let views = Vec::from_iter(self.by_seat.values().map(|it| {
            (it.view.credited[takings.ward().index()], if is_own { Some(it.asked_at) } else { it.totals_at })
        }));
        let held = takings.subsets();
        let has_open = |it: &Credited| held.has_run(it.open) || held.has_all_but_run(it.certified + it.open);
        let has_certified = |it: &Credited| {
            held.has_all_but_run(it.certified) || held.has_all_but_run(it.certified + it.open)
        };
        let (whole, short): (Vec<_>, Vec<_>) =
            views.iter().partition(|(it, _)| has_certified(it) && has_open(it));

        let fresh = views.iter().filter(|(_, at)| *at >= Some(doubt.at));
        let fresh = Vec::from_iter(fresh.map(|(it, _)| it));
        // Seats may have voted for different payments, so each counts. The quorum with the least will do.
        let open_among = |views: Vec<&&Credited>| {
            let mut open =
                Vec::from_iter(views.iter().map(|it| if has_open(it) { Total::ZERO } else { it.open }));
            open.sort();
            Some(BTreeSet::from_iter(open.get(..quorum)?).into_iter().map(|it| it.sum).sum::<i128>())
        };
        let beyond_held = open_among(fresh.iter().filter(|it| has_certified(it)).collect());
        let beyond_agreed = fresh.iter().filter_map(|one| {
            let open = open_among(fresh.iter().filter(|it| it.certified == one.certified).collect())?;
            Some((one.certified.sum + open.max(one.open.sum) - doubt.held).max(0))
        });
        Finding {
            floor: nth_greatest(VOUCHERS, views.iter().map(|(it, _)| it.certified)).unwrap_or_default(),
            complete_at: nth_greatest(quorum, whole.iter().filter_map(|&&(_, at)| at)),
            unseen: beyond_agreed.chain(beyond_held).min(),
            is_short: short.len() >= VOUCHERS,
        }
    }
}

/// Counting from one.
fn nth_greatest<T: Ord + Copy>(nth: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort();
    values.into_iter().nth_back(nth - 1)
}
