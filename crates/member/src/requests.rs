//! What a member still owes on a bill or on a stall's request: the price, less their own payments for it, as its till's
//! [news](harrow_node::bills) corrects that. Only the till knows of others' payments, and whether a refund is owed again.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Amount, MemberId};
pub use harrow_node::bills::Asked;
use harrow_node::bills::{Bill, Bills, Heard, Subject};
use harrow_node::{Handset, InboxEntry, Purchase, SaleNumber};
use serde::Serialize;

use crate::account::{State, payments_of};

/// How long a sale waits to be paid. A bill waits for ever.
const SALE_LIFE: Duration = Duration::from_secs(12 * 3600);

/// Why a request may no longer be paid, by its sender's own word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub enum Closed {
    #[error("they have withdrawn that request: do not pay it")]
    Withdrawn,
    #[error("someone else has paid all of that request: do not pay it")]
    PaidByOthers,
}

/// A payment to the stall that is paid, or may yet be.
struct Made {
    amount: Amount,
    sale: Option<SaleNumber>,
    state: State,
    at: Time,
}

/// What a member has been asked by one stall, and paid to it on any disk. Each list is oldest first.
pub struct Dealings<'a> {
    now: Time,
    member: MemberId,
    stall: MemberId,
    record: &'a Bills,
    bills: Vec<(Subject, &'a Bill)>,
    /// The texts that ask for payment. A request that is no bill lasts only as long as its text.
    texts: Vec<InboxEntry>,
    made: Vec<Made>,
}

/// How one request stands.
pub struct Standing<'a> {
    pub subject: Subject,
    /// That of its text in the inbox, unless the text has been deleted.
    pub number: Option<u64>,
    pub came_at: Time,
    pub asked: Asked<'a>,
    /// By the member, less any part that came back before the price was made up.
    pub given: i128,
    pub owed: Amount,
    /// Some of what is `given` may yet be refused.
    pub is_pending: bool,
    pub has_lapsed: bool,
    pub closed: Option<Closed>,
    /// That of the member's payment of the whole price since it came.
    pub state: Option<State>,
    /// When they last paid its number and price before it came.
    pub paid_before_at: Option<Time>,
    /// When they last paid its price, or what is owed, by name since it was written. Its sender may count that as paying it.
    pub paid_by_name_at: Option<Time>,
}

impl<'a> Dealings<'a> {
    pub fn of(handset: &'a Handset, now: Time, member: MemberId, stall: MemberId) -> Self {
        let texts = handset.post().into_iter().flat_map(|post| {
            post.received(|it| (it.own, it.peer) == (member, stall))
                .into_iter()
                .map(|it| post.inbox_entry(&it))
        });
        let texts = Vec::from_iter(texts.filter(|it| Asked::read(&it.text.body).is_some()));
        let (record, mut bills) = (handset.bills(), handset.bills().to(member));
        bills.retain(|(subject, _)| subject.peer == stall);
        let is_asked = !texts.is_empty() || !bills.is_empty();
        let made = if is_asked { Self::made(handset, now, member, stall) } else { Vec::new() };
        Self { now, member, stall, record, bills, texts, made }
    }

    /// With each member who has sent them a bill.
    pub fn with_billers(handset: &'a Handset, now: Time, member: MemberId) -> Vec<Self> {
        let mut all = BTreeMap::new();
        for (Subject { peer, .. }, _) in handset.bills().to(member) {
            all.entry(peer).or_insert_with(|| Self::of(handset, now, member, peer));
        }
        all.into_values().collect()
    }

    /// With the payee of a payment for a sale.
    pub fn behind(handset: &'a Handset, now: Time, purchase: &Purchase) -> Option<Self> {
        purchase.sale().map(|_| Self::of(handset, now, purchase.payer, purchase.payee))
    }

    /// The request that this payment would pay. An old request's tag may have been drawn again since it lapsed.
    pub fn request_for(&self, purchase: &Purchase) -> Option<Standing<'_>> {
        let is_it = |it: &Standing| {
            Some(it.asked.sale) == purchase.sale() && (it.asked.sale.is_unique() || !it.has_lapsed)
        };
        self.requests().filter(is_it).last()
    }

    fn made(handset: &Handset, now: Time, member: MemberId, stall: MemberId) -> Vec<Made> {
        let elsewhere = handset.past_payments(member).into_iter().filter_map(|(order, date)| {
            let (_, amount) = order.payment().filter(|it| it.0 == stall)?;
            let (state, at) =
                (State::of_past(handset, member, order.seq), now - handset.date(now).since(date));
            Some(Made { amount, sale: order.paid_for.sale(), state, at })
        });
        let own =
            payments_of(handset, member).into_iter().filter(|it| it.purchase.payee == stall).map(|it| Made {
                amount: it.purchase.amount,
                sale: it.purchase.sale(),
                state: State::of(&it),
                at: it.keyed_at,
            });
        elsewhere.chain(own).filter(|it| it.state.is_paid() || it.state == State::Pending).collect()
    }

    /// The bills that have no text left, and then the request of each text.
    pub fn requests(&self) -> impl Iterator<Item = Standing<'_>> {
        let written = self.texts.iter().filter_map(|entry| {
            let standing = self.standing(Asked::read(&entry.text.body)?, entry.stored_at, entry.late_by);
            Some(Standing { number: Some(entry.number), ..standing })
        });
        let written = Vec::from_iter(written);
        let has_text = |bill: &Standing| written.iter().any(|it| it.subject == bill.subject);
        Vec::from_iter(self.bills().map(|(_, it)| it).filter(|it| !has_text(it))).into_iter().chain(written)
    }

    /// Those on which something is owed, and that the member has not dismissed.
    pub fn bills_to_pay(&self) -> impl Iterator<Item = (&'a Bill, Standing<'a>)> {
        self.bills().filter(|(_, it)| it.owed > Amount::ZERO && !self.record.is_dismissed(it.subject))
    }

    /// Those, and any that the member has paid in parts. Only the till can say that no part is owed again.
    pub fn unsettled_bills(&self) -> impl Iterator<Item = (&'a Bill, Standing<'a>)> {
        let is_paid_outright = |bill: &Standing| {
            self.made.iter().any(|it| it.sale == Some(bill.asked.sale) && it.amount >= bill.asked.amount)
        };
        self.bills().filter(move |(_, it)| {
            it.closed.is_none() && !is_paid_outright(it) && !self.record.is_dismissed(it.subject)
        })
    }

    fn bills(&self) -> impl Iterator<Item = (&'a Bill, Standing<'a>)> {
        self.bills.iter().map(|&(Subject { sale, price, .. }, bill)| {
            let asked = Asked { amount: price, note: &bill.note, sale, is_bill: true };
            (bill, self.standing(asked, bill.came_at, bill.late_by))
        })
    }

    fn standing<'t>(&self, asked: Asked<'t>, came_at: Time, late_by: Option<Duration>) -> Standing<'t> {
        let subject = Subject { own: self.member, peer: self.stall, sale: asked.sale, price: asked.amount };
        let is_earlier = |it: &&Made| it.at < came_at && came_at <= self.now;
        // Tills up to 0.5.0 drew a number again, so a payment from long before the request may be another sale's.
        let is_anothers = |it: &&Made| {
            !asked.sale.is_unique() && !asked.is_bill && is_earlier(it) && it.at + SALE_LIFE < came_at
        };
        let parts = || self.made.iter().filter(|it| it.sale == Some(asked.sale) && !is_anothers(it));
        let heard = self.record.heard(subject);
        // A recovered handset can hear of a refund before it has listed the part.
        let given =
            (parts().map(|it| i128::from(it.amount)).sum::<i128>() - i128::from(heard.owed_again.sum)).max(0);
        let whole = || self.made.iter().filter(|it| it.sale == Some(asked.sale) && it.amount == asked.amount);
        let written_at = came_at - late_by.unwrap_or_default();
        let (owed, closed) = left_to_pay(asked.amount, heard, given);
        let may_settle_it = |it: &&Made| {
            let is_since = written_at <= it.at || !is_earlier(it);
            it.sale.is_none() && [asked.amount, owed].contains(&it.amount) && is_since
        };
        Standing {
            subject,
            number: None,
            came_at,
            asked,
            given,
            owed,
            closed,
            is_pending: parts().any(|it| it.state == State::Pending),
            has_lapsed: !asked.is_bill && self.now.since(written_at) > SALE_LIFE,
            state: whole().find(|it| !is_earlier(it)).map(|it| it.state),
            paid_before_at: whole().rfind(is_earlier).map(|it| it.at),
            paid_by_name_at: self.made.iter().rfind(may_settle_it).map(|it| it.at),
        }
    }
}

/// What is owed of a price once the member has `given` so much, and why nothing may be paid, if so.
fn left_to_pay(price: Amount, heard: Heard, given: i128) -> (Amount, Option<Closed>) {
    let closed = match heard.is_withdrawn {
        true => Some(Closed::Withdrawn),
        false => (heard.paid_by_others.sum >= price).then_some(Closed::PaidByOthers),
    };
    let left = i128::from(price) - i128::from(heard.paid_by_others.sum) - given;
    let owed = u64::try_from(left).ok().filter(|_| closed.is_none());
    (owed.and_then(|it| it.try_into().ok()).unwrap_or_default(), closed)
}

#[test]
fn a_request_is_owed_less_the_members_part_and_others_until_it_is_withdrawn() {
    let sum = |hundredths: u64| Amount::try_from(hundredths).unwrap();
    let mut heard = Heard::default();
    heard.paid_by_others.sum = sum(100);
    assert_eq!(left_to_pay(sum(450), heard, 50), (sum(300), None));
    heard.is_withdrawn = true;
    assert_eq!(left_to_pay(sum(450), heard, 50), (Amount::ZERO, Some(Closed::Withdrawn)));
}
