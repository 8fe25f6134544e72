//! Answering a member's question about the history of their own account.

use alloc::vec::Vec;
use core::mem;

use super::WitnessCore;
use super::books::{Ending, Stretch};
use crate::Context;
use crate::papers::{HistoryAnswer, HistoryPage, HistoryQuery, Nonce, Order, Stamp};
use crate::rules::Seq;

/// So many fit in a frame.
const ORDERS_PER_PAGE: usize = 14;

impl WitnessCore {
    /// The answer and its tag. `None` while waking, or if the member has seen more numbers settled than this witness has.
    pub fn tell_history(&self, context: &Context, query: &HistoryQuery) -> Option<(HistoryAnswer, Nonce)> {
        let (&HistoryQuery { member, from, .. }, charter) = (query, context.charter);
        if !self.is_awake()
            || charter.member(member).ward != self.ward
            || from > self.books.account(member).next
        {
            return None;
        }
        let stretch = self.books.history(member, from);
        let mut answer = HistoryAnswer { held_from: stretch.first, ..HistoryAnswer::default() };
        if stretch.first > from {
            // It may be about to fetch them.
            self.has_sought_history().then_some(())?;
            answer.has_lost = stretch.first > self.books.history_origin(member);
        } else {
            let (mut page, stamps) = page_of(stretch, query, self.books.account(member).unreceipted_from);
            // A liar hides the orders, so that the device would pay its requests again.
            page.orders.retain(|_| !self.is_lying());
            let pays_leaver = |it: &&Order| it.payment().is_some_and(|(payee, _)| charter.has_left(payee));
            page.paid_to_leavers = page.orders.iter().filter(pays_leaver).map(|it| it.seq).collect();
            answer.has_more = page.until < self.books.account(member).next;
            answer.claimed = self.books.direct_round(member, page.until);
            (answer.page, answer.stamps) = (Some(page), stamps);
        }
        let tag = answer.tag(query, &self.secret, charter.member(member).key, charter);
        Some((answer, tag))
    }
}

/// It ends before a bypassed number that concerns the device, which must see the bypass itself.
///
/// Beside what is sought or unreceipted, it lists every takeover, the first other order and the first that no guest made. Those tell
/// the device who else has used the account. No takeover is left out, since an earlier one may be the device's own.
/// The [`last_payments`] tell it which requests to hold.
fn page_of(stretch: Stretch, query: &HistoryQuery, unreceipted_from: Seq) -> (HistoryPage, Vec<Stamp>) {
    let mut page =
        HistoryPage { until: stretch.first, spent: stretch.spent_before, ..HistoryPage::default() };
    let (mut stamps, mut has_met, latest) = (Vec::new(), [false; 2], last_payments(&stretch, query));
    let mut is_first_of_its_kind = |order: &Order| {
        let kinds = [true, !order.is_from_guest()];
        let met = core::array::from_fn(|kind| has_met[kind] || kinds[kind]);
        mem::replace(&mut has_met, met) != met
    };
    for ending in &stretch.endings {
        match ending {
            _ if query.until.is_some_and(|until| until <= page.until) => break,
            Ending::Bypassed { undecided, .. } if undecided.iter().any(|it| query.seeks(it)) => break,
            Ending::Settled(order, stamp)
                if query.seeks(order)
                    || is_first_of_its_kind(order)
                    || order.takes_over()
                    || order.seq >= unreceipted_from
                    || latest.contains(&order.seq) =>
            {
                if page.orders.len() == ORDERS_PER_PAGE {
                    break;
                }
                page.orders.push(*order);
                stamps.push(*stamp);
            }
            _ => {}
        }
        (page.until, page.spent) = (page.until + 1, page.spent + ending.cost());
    }
    page.unreceipted_from = unreceipted_from.min(page.until);
    (page, stamps)
}

/// The number of the last payment to each payee of the device's pending requests.
fn last_payments(stretch: &Stretch, query: &HistoryQuery) -> Vec<Seq> {
    let last = |&payee| {
        stretch.endings.iter().rev().find_map(|ending| match ending {
            Ending::Settled(order, _) if order.pays(payee) => Some(order.seq),
            _ => None,
        })
    };
    query.payees.iter().filter_map(last).collect()
}
