//! A stall's request for payment is a text that anyone can read. These are its words, and what they leave owing.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Amount, MemberId};
use harrow_node::{Handset, InboxEntry, Purchase, SaleNumber};
use serde::Serialize;

use crate::account::{State, payments_of};
use crate::money;

/// How long a sale waits to be paid. A bill waits for ever.
const SALE_LIFE: Duration = Duration::from_secs(12 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asked<'a> {
    pub amount: Amount,
    pub note: &'a str,
    pub sale: SaleNumber,
    pub is_bill: bool,
}

impl<'a> Asked<'a> {
    /// `None` for any other text.
    pub fn read(body: &'a str) -> Option<Self> {
        let (head, sale) = body.strip_suffix(')')?.rsplit_once(" (sale ")?;
        let (lead, rest) = head.split_once(" pay ")?;
        let (price, note) = rest.split_once(" for ").unwrap_or((rest, ""));
        let (amount, sale) = (money::parse(price).ok()?.try_into().ok()?, sale.parse::<u64>().ok()?);
        let asked = Self { amount, note, sale: sale.try_into().ok()?, is_bill: lead != "Please" };
        (asked.words() == body).then_some(asked)
    }

    pub fn words(&self) -> String {
        let (lead, joint) = (
            if self.is_bill { "Bill: please" } else { "Please" },
            if self.note.is_empty() { "" } else { " for " },
        );
        format!("{lead} pay {}{joint}{} (sale {})", money::show(self.amount), self.note, self.sale.0)
    }

    pub fn cancellation(&self) -> String {
        format!("Cancelled: do not pay {} (sale {})", money::show(self.amount), self.sale.0)
    }

    /// What the till writes once others have paid so much of it in all.
    pub fn paid_by_others(&self, part: Amount) -> String {
        format!(
            "Someone else has paid {} of {} (sale {})",
            money::show(part),
            money::show(self.amount),
            self.sale.0
        )
    }

    /// `heard` is all that the stall has written, and `given` what the member has paid for this sale.
    fn owed<'t>(&self, heard: impl Iterator<Item = &'t str>, given: i128) -> Amount {
        let part_in = |body: &str| {
            let part = money::parse(body.split(' ').nth(4)?).ok()?.try_into().ok()?;
            (self.paid_by_others(part) == body).then_some(part)
        };
        let cancellation = self.cancellation();
        let waived =
            heard.filter_map(|body| if body == cancellation { Some(self.amount) } else { part_in(body) });
        let owed = i128::from(self.amount) - given - i128::from(waived.max().unwrap_or_default());
        u64::try_from(owed).ok().and_then(|it| it.try_into().ok()).unwrap_or_default()
    }
}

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
    refunded: i128,
}

/// What a member has heard from one stall, and paid to it on any disk. Each list is oldest first.
pub struct Dealings {
    now: Time,
    heard: Vec<InboxEntry>,
    made: Vec<Made>,
}

/// How one request stands.
pub struct Standing<'a> {
    pub entry: &'a InboxEntry,
    pub asked: Asked<'a>,
    /// By the member, less any part that came back before the price was made up.
    pub given: i128,
    pub owed: Amount,
    pub has_lapsed: bool,
    pub closed: Option<Closed>,
    /// That of the member's payment of the whole price since it came.
    pub state: Option<State>,
    /// When they last paid its number and price before it came.
    pub paid_before_at: Option<Time>,
    /// When they last paid its price, or what is owed, by name since it was written. Its sender may count that as paying it.
    pub paid_by_name_at: Option<Time>,
}

impl Dealings {
    pub fn of(handset: &Handset, now: Time, member: MemberId, stall: MemberId) -> Self {
        let texts = handset.post().into_iter().flat_map(|post| {
            post.received(|it| (it.own, it.peer) == (member, stall))
                .into_iter()
                .map(|it| post.inbox_entry(&it))
        });
        // A request and all that alters one end so.
        let heard = Vec::from_iter(texts.filter(|it| it.text.body.ends_with(')')));
        let made = if heard.is_empty() { Vec::new() } else { Self::made(handset, now, member, stall) };
        Self { now, heard, made }
    }

    /// With the payee of a payment for a sale.
    pub fn behind(handset: &Handset, now: Time, purchase: &Purchase) -> Option<Self> {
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
        let takings = handset.till(member, Vec::new(), |held, _| held.taking.payer == stall).paid;
        let refunded = |seq: Option<u32>| -> i128 {
            let refunds = takings.iter().filter(|it| seq.is_some() && it.refund_of == seq);
            refunds.map(|it| i128::from(it.taking.amount)).sum()
        };
        let elsewhere = handset.past_payments(member).into_iter().filter_map(|(order, date)| {
            let (_, amount) = order.payment().filter(|it| it.0 == stall)?;
            let (state, at) =
                (State::of_past(handset, member, order.seq), now - handset.date(now).since(date));
            Some(Made { amount, sale: order.paid_for.sale(), state, at, refunded: refunded(Some(order.seq)) })
        });
        let own =
            payments_of(handset, member).into_iter().filter(|it| it.purchase.payee == stall).map(|it| Made {
                amount: it.purchase.amount,
                sale: it.purchase.sale(),
                state: State::of(&it),
                at: it.keyed_at,
                refunded: refunded(it.seq),
            });
        elsewhere.chain(own).filter(|it| it.state.is_paid() || it.state == State::Pending).collect()
    }

    pub fn requests(&self) -> impl Iterator<Item = Standing<'_>> {
        self.heard.iter().filter_map(|entry| Some(self.standing(entry, Asked::read(&entry.text.body)?)))
    }

    fn standing<'a>(&self, entry: &'a InboxEntry, asked: Asked<'a>) -> Standing<'a> {
        let (came_at, price) = (entry.stored_at, i128::from(asked.amount));
        let is_earlier = |it: &&Made| it.at < came_at && came_at <= self.now;
        // Tills up to 0.5.0 drew a number again, so a payment from long before the request may be another sale's.
        let is_anothers = |it: &&Made| {
            !asked.sale.is_unique() && !asked.is_bill && is_earlier(it) && it.at + SALE_LIFE < came_at
        };
        let parts = self.made.iter().filter(|it| it.sale == Some(asked.sale) && !is_anothers(it));
        // A refund of the payment that made up the price is a return of goods, and leaves nothing owing.
        let given = parts.fold(0, |before, part| match before + i128::from(part.amount) {
            sum if sum < price => sum - part.refunded,
            sum => sum,
        });
        let whole = || self.made.iter().filter(|it| it.sale == Some(asked.sale) && it.amount == asked.amount);
        let written_at = came_at - entry.late_by.unwrap_or_default();
        let heard = || self.heard.iter().map(|it| &*it.text.body);
        let (owed, cancellation) = (asked.owed(heard(), given), asked.cancellation());
        let closed = match heard().any(|body| body == cancellation) {
            true => Some(Closed::Withdrawn),
            false => (asked.owed(heard(), 0) == Amount::ZERO).then_some(Closed::PaidByOthers),
        };
        let may_settle_it = |it: &&Made| {
            let is_since = written_at <= it.at || !is_earlier(it);
            it.sale.is_none() && [asked.amount, owed].contains(&it.amount) && is_since
        };
        Standing {
            entry,
            asked,
            given,
            owed,
            closed,
            has_lapsed: !asked.is_bill && self.now.since(written_at) > SALE_LIFE,
            state: whole().find(|it| !is_earlier(it)).map(|it| it.state),
            paid_before_at: whole().rfind(is_earlier).map(|it| it.at),
            paid_by_name_at: self.made.iter().rfind(may_settle_it).map(|it| it.at),
        }
    }
}

#[test]
fn a_request_reads_back_and_is_owed_until_it_is_paid_or_cancelled() {
    let sum = |hundredths: u64| Amount::try_from(hundredths).unwrap();
    for (note, is_bill) in [("", false), ("pay for eggs (sale 3)", false), ("dues", true)] {
        let asked = Asked { amount: sum(450), note, sale: SaleNumber(7), is_bill };
        assert_eq!(Asked::read(&asked.words()), Some(asked));
        let (part, other) =
            (asked.paid_by_others(sum(100)), Asked { sale: SaleNumber(8), ..asked }.cancellation());
        assert_eq!(asked.owed(["Hello", &part, &other].into_iter(), 50), sum(300));
        assert_eq!(asked.owed([&*asked.cancellation()].into_iter(), 50), Amount::ZERO);
        assert_eq!([Asked::read(&part), Asked::read(&other)], [None; 2]);
    }
    assert_eq!(Asked::read("Please pay 4.5 (sale 7)"), None);
}
