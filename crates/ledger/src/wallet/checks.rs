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

use super::subsets::Subsets;
use super::{Context, Takings};
use crate::papers::{Check, Credited, Nonce, Seat, Total, View};
use crate::rules::{Seq, VOUCHERS};

/// An answer to any of the last so many questions counts, since it may have stood in a queue.
const QUESTIONS_KEPT: usize = 32;

#[derive(Clone)]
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
    /// An honest seat knows of as much as the device held at the moment of doubt, so it has no surplus.
    pub is_accounted_for: bool,
}

/// What five seats have said, none of which has later terms than the device.
#[derive(Clone, Copy)]
pub(super) struct Testimony {
    /// They were asked at this moment or later.
    pub at: Time,
    /// The most that the payments which they know of and those that the device holds can come to.
    pub takings: Option<i128>,
}

impl Subsets {
    fn has_all(&self, it: &Credited) -> bool {
        it.at_most().is_some_and(|all| self.has_all_but_run(all))
    }

    fn has_open(&self, it: &Credited) -> bool {
        it.open.is_some_and(|open| self.has_run(open)) || self.has_all(it)
    }

    fn has_certified(&self, it: &Credited) -> bool {
        self.has_all_but_run(it.certified) || self.has_all(it)
    }

    /// The most that a quorum of these views know of and the device lacks. Any quorum knows of `counted` of what it holds.
    fn most_unseen(&self, views: &[Credited], quorum: usize, counted: i128) -> Option<i128> {
        // Seats may have voted for different payments, so each counts. The quorum with the least will do.
        let least = |mut open: Vec<Total>| {
            open.sort();
            Some(BTreeSet::from_iter(open.get(..quorum)?).into_iter().map(|it| it.sum).sum::<i128>())
        };
        let lacked = |it: &Credited| if self.has_open(it) { Some(Total::ZERO) } else { it.open };
        let beyond_held =
            least(views.iter().filter(|it| self.has_certified(it)).filter_map(lacked).collect());
        // An open payment that the device holds is in `counted`, so here it must be on the other side too.
        let beyond_agreed = views.iter().filter_map(|one| {
            let agreed = views.iter().filter(|it| it.certified == one.certified);
            let open = least(agreed.filter_map(|it| it.open).collect())?;
            Some(one.certified.sum + open.max(one.open?.sum) - counted).filter(|&beyond| beyond >= 0)
        });
        beyond_agreed.chain(beyond_held).min()
    }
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

    /// The latest moment at which five seats are known to have held no amendment beyond this edition.
    pub fn level_at(&self, edition: u32) -> Option<Time> {
        let level = self.by_seat.values().filter(|it| it.view.edition <= edition);
        nth_greatest(QUORUM, level.map(|it| it.asked_at))
    }

    /// As of when an honest seat had the other wards' totals.
    pub fn totals_at(&self) -> Option<Time> {
        nth_greatest(VOUCHERS, self.by_seat.values().filter_map(|it| it.totals_at))
    }

    /// How many seats know of an order at this number or beyond.
    pub fn count_using(&self, seq: Seq) -> usize {
        self.by_seat.values().filter(|it| (it.view.next, it.view.is_open) > (seq, false)).count()
    }

    /// Each seat's word on the ward's payments, with the moment as of which that has them all, and how many seats it takes.
    fn on(&self, takings: &Takings, charter: &Charter) -> (Vec<(Credited, Option<Time>)>, usize) {
        let is_own = charter.member(takings.payee()).ward == takings.ward();
        let views = self.by_seat.values().map(|it| {
            (it.view.credited[takings.ward().index()], if is_own { Some(it.asked_at) } else { it.totals_at })
        });
        (views.collect(), if is_own { QUORUM } else { VOUCHERS })
    }

    /// For takings that lack their digest: how much more the ward's is than their own. Fresh views count every payment
    /// that the device held by then, so those of the same sum stand for the same payments.
    pub(crate) fn digest_difference(
        &self,
        takings: &Takings,
        doubt: Doubt,
        charter: &Charter,
    ) -> Option<u64> {
        let (views, quorum) = self.on(takings, charter);
        let differences = Vec::from_iter(views.into_iter().filter_map(|(credited, at)| {
            let all = credited.at_most().filter(|&it| takings.cannot_compare(it))?;
            Some(all - takings.total_before(at.filter(|&at| at >= doubt.at)?)).filter(|it| it.sum == 0)
        }));
        let is_agreed = |one: &&Total| differences.iter().filter(|it| it == one).count() >= quorum;
        differences.iter().find(is_agreed).map(|it| it.digest)
    }

    /// From the latest answers. Other wards' totals count if they are from `totals_from` or later. The device started at
    /// `start`, and cannot tell what it held before that.
    pub(super) fn testimony<'a>(
        &self,
        wards: impl Iterator<Item = &'a Takings>,
        start: Time,
        totals_from: Option<Time>,
        edition: u32,
        charter: &Charter,
    ) -> Option<Testimony> {
        let level = self.by_seat.iter().filter(|(_, it)| it.view.edition <= edition);
        let at = self.level_at(edition)?;
        let latest = level.filter(|(_, it)| it.asked_at >= at).map(|(&seat, it)| (seat, it.clone()));
        let latest = Self { by_seat: latest.collect(), ..Self::default() };
        let at_most = |takings: &Takings| {
            let (views, quorum) = latest.on(takings, charter);
            let (views, moments): (Vec<_>, Vec<_>) =
                views.into_iter().filter(|it| it.1 >= totals_from).unzip();
            let oldest = moments.into_iter().min().flatten().filter(|&it| it >= start);
            let counted = oldest.map_or(0, |it| takings.total_before(it).sum);
            Some(takings.total().sum + takings.subsets().most_unseen(&views, quorum, counted)?)
        };
        Some(Testimony { at, takings: wards.map(at_most).sum() })
    }

    pub fn judge(&self, takings: &Takings, doubt: Doubt, charter: &Charter) -> Finding {
        let (views, quorum) = self.on(takings, charter);
        let floor = nth_greatest(VOUCHERS, views.iter().map(|(it, _)| it.certified)).unwrap_or_default();
        if takings.may_count_twice() {
            return Finding {
                floor,
                complete_at: None,
                unseen: None,
                is_short: true,
                is_accounted_for: false,
            };
        }
        let held = takings.subsets();
        let (whole, mut short): (Vec<_>, Vec<_>) =
            views.iter().copied().partition(|(it, _)| held.has_certified(it) && held.has_open(it));
        short.retain(|(it, _)| !held.has_open(it) || !takings.cannot_compare(it.certified));

        let fresh = views.iter().filter(|(_, at)| *at >= Some(doubt.at));
        let fresh = Vec::from_iter(fresh.map(|&(it, _)| it));
        let known = views.iter().map(|(it, _)| it.at_most().unwrap_or(it.certified).sum);
        Finding {
            floor,
            complete_at: nth_greatest(quorum, whole.iter().filter_map(|&(_, at)| at)),
            unseen: held.most_unseen(&fresh, quorum, doubt.held),
            is_short: short.len() >= VOUCHERS,
            is_accounted_for: nth_greatest(VOUCHERS, known) >= Some(doubt.held),
        }
    }
}

/// Counting from one.
fn nth_greatest<T: Ord + Copy>(nth: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort();
    values.into_iter().nth_back(nth - 1)
}
