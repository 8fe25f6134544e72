//! Keeps a customer's [record](harrow_node::bills) of a bill or another request by radio in step with the till's.
//!
//! The customer knows only of their own payments. So the till tells them what others have paid, and what is owed again after
//! a refund. A replaced handset may lack news that the lost one acknowledged, so each end then asks after its open bills once.
//!
//! Every text's id comes from what it says. So each look writes all that is due, and neither a crash nor a restore loses one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harrow_base::RequestId;
use harrow_base::disk::{Table, Writes};
use harrow_charter::{Amount, MemberId, Tenure};
use harrow_ledger::wallet::standing::derived_id;
use harrow_member::requests::Dealings;
use harrow_node::bills::{Figure, News, Subject};
use harrow_node::pairing::{Sale, Tally};
use harrow_node::{Handset, IdempotencyKey, SaleNumber, Text};
use serde::{Deserialize, Serialize};

use super::sales::wording;
use super::texts::key_in_text;
use super::till::{load_sales, repeats, till_of};
use super::{Problem, bills};
use crate::Clock;
use crate::driver::{Handle, Turn};

/// By the seller and the sale's number.
const TOLD: Table<(MemberId, SaleNumber), Told> = Table::new(0xaa);

/// In a rush there is always news, and each look reads all the sales.
const LOOK_GAP: Duration = Duration::from_secs(3);

/// By the handset's clock, while any request is open. The feed has no notice of a takeover, or of another disk's refund.
const LOOK_GAP_MAX: Duration = Duration::from_secs(120);

/// Twice a sale's life, since its request may have been late. After that the customer has no button, unless it is a bill.
const NEWS_LIFE: Duration = Duration::from_secs(24 * 3600);

/// The till's last word to a sale's customer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Told {
    paid_by_others: Option<Figure>,
    owed_again: Option<Figure>,
}

impl Told {
    /// While the sale `may_be_paid`, nothing is said that asks for more.
    fn corrected(self, tally: Tally, price: Amount, may_be_paid: bool) -> Self {
        // On the same certificates a later disk has the last word.
        let update = 2 * tally.certificates + u32::from(tally.is_recovered);
        let correct = |told: Option<Figure>, sum: Amount, is_news_at_first: bool, asks_less: bool| {
            let is_news = told.map_or(is_news_at_first, |it| it.sum != sum);
            // The lost disk may have said something else.
            let is_unsure = tally.is_recovered && told.is_none_or(|it| it.update < update);
            let update = told.map_or(update, |it| update.max(it.update + 1));
            let is_due = (is_news || is_unsure) && (asks_less || !may_be_paid);
            is_due.then_some(Figure { update, sum })
        };
        let amount = |hundredths| Amount::try_from(hundredths).unwrap_or(price);
        let last_sum = |told: Option<Figure>| told.unwrap_or_default().sum;
        let paid_by_others = tally.by_others.and_then(|sum| {
            let (told, sum) = (self.paid_by_others, amount(sum).min(price));
            correct(told, sum, tally.by_customer < price.hundredths(), sum > last_sum(told))
        });
        let owed_again = tally.owed_again.and_then(|sum| {
            let (told, sum) = (self.owed_again, amount(sum));
            correct(told, sum, sum > Amount::ZERO, sum < last_sum(told))
        });
        Self {
            paid_by_others: paid_by_others.or(self.paid_by_others),
            owed_again: owed_again.or(self.owed_again),
        }
    }

    fn news(self) -> impl Iterator<Item = News> {
        self.paid_by_others.map(News::PaidByOthers).into_iter().chain(self.owed_again.map(News::OwedAgain))
    }
}

/// Looks at the start, and after any news.
pub(crate) fn watch(handset: Handle<Handset>, clock: Clock) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    std::thread::spawn(move || {
        loop {
            let look = |mut turn: Turn<Handset>| {
                let is_owing = ask_tills(&mut turn);
                (turn.store.last_notice(), tell_customers(&mut turn).map(|is_owed| is_owed || is_owing))
            };
            // If the disk has failed, it is done next time.
            if let Ok((last, Ok(is_any_open))) = runtime.block_on(handset.ask(look)) {
                let gap = if is_any_open { clock.until(clock.now() + LOOK_GAP_MAX) } else { Duration::MAX };
                runtime
                    .block_on(async { _ = tokio::time::timeout(gap, handset.feed_moves_from(last)).await });
            }
            std::thread::sleep(LOOK_GAP);
        }
    });
    Ok(())
}

/// The member's tenure, if this handset has taken the account over and read all that was paid before.
fn tenure_as_replacement(handset: &Handset, member: MemberId) -> Option<Tenure> {
    handset.tenancy(member).tenure().filter(|it| it.takeover > 0 && !handset.may_lack_orders(member))
}

/// Asks after each bill that may be owed, and came to an earlier handset. Says whether any may yet need that.
fn ask_tills(turn: &mut Turn<Handset>) -> bool {
    let (handset, mut queries, mut is_waiting) = (&*turn.node, Vec::new(), false);
    for own in handset.bills().customers() {
        is_waiting |= handset.tenancy(own).tenure().is_none() || handset.may_lack_orders(own);
        let Some(tenure) = tenure_as_replacement(handset, own) else { continue };
        for dealings in Dealings::with_billers(handset, turn.now, own) {
            let inherited = dealings.unsettled_bills().filter(|(bill, _)| bill.heard_in != Some(tenure));
            queries.extend(inherited.map(|(_, it)| (it.subject, News::Queried(tenure.takeover))));
        }
    }
    queries.into_iter().for_each(|(subject, query)| say(turn, subject, query, None));
    is_waiting
}

/// Says whether any request is unpaid.
fn tell_customers(turn: &mut Turn<Handset>) -> Result<bool, Problem> {
    let (sales, bills, now) = (load_sales(turn)?, bills::load(turn)?, turn.now);
    let mut told: BTreeMap<_, _> = TOLD.load(&turn.store.table(TOLD.prefix)?).map_err(anyhow::Error::from)?;
    let is_recent = |at| now.since(at) <= NEWS_LIFE;
    let is_asking =
        |sale: &&Sale| sale.customer.is_some() && (is_recent(sale.opened_at) || bills.contains(&sale.id));
    let asking = BTreeMap::from_iter(sales.iter().filter(is_asking).map(|sale| (sale.id, sale)));
    let numbers = BTreeSet::from_iter(asking.values().filter(|it| it.is_open()).map(|it| it.number));
    let (mut writes, mut is_any_open) = (Writes::default(), false);
    for seller in BTreeSet::from_iter(asking.values().filter(|it| it.is_open()).map(|it| it.seller)) {
        let till =
            till_of(turn, seller, sales.clone(), |_, sale| sale.is_some_and(|it| numbers.contains(&it)))?;
        let open = till.unpaid.iter().filter(|it| it.sale.is_open() && asking.contains_key(&it.sale.id));
        let open = BTreeMap::from_iter(open.map(|it| (it.sale.id, it)));
        let lately_paid = till.paid.iter().filter(|it| is_recent(it.taking.received_at));
        let lately_paid = BTreeSet::from_iter(lately_paid.filter_map(|it| it.for_id));
        for (id, tally) in till.tallies(|id| asking.get(&id).filter(|it| it.is_open())?.customer) {
            let (sale, may_be_paid) = (asking[&id], open.get(&id).is_some_and(|it| it.may_be_paid));
            let (key, is_current) =
                ((seller, sale.number), open.contains_key(&id) || lately_paid.contains(&id));
            let before = told.get(&key).copied().unwrap_or_default();
            let after = before.corrected(tally, sale.amount, may_be_paid);
            let is_queried =
                || subject_of(sale).is_some_and(|it| turn.node.bills().heard(it).queried.is_some());
            if after != before && (is_current || told.contains_key(&key) || is_queried()) {
                TOLD.put(&mut writes, &key, &after);
                told.insert(key, after);
            }
        }
        is_any_open |= !open.is_empty();
        let owed = open.values().filter(|it| !it.may_be_paid && bills.contains(&it.sale.id));
        repeat_bills(turn, seller, &Vec::from_iter(owed.map(|it| &it.sale)));
    }
    let kept = BTreeSet::from_iter(sales.iter().map(|sale| (sale.seller, sale.number)));
    told.keys().filter(|key| !kept.contains(key)).for_each(|key| TOLD.remove(&mut writes, key));
    if !writes.is_empty() {
        turn.store.keep(&writes)?;
    }
    for sale in asking.values() {
        let Some(subject) = subject_of(sale) else { continue };
        let queried = turn.node.bills().heard(subject).queried;
        if sale.is_open() {
            let news = told.get(&(sale.seller, sale.number)).copied().unwrap_or_default().news();
            news.for_each(|news| say(turn, subject, news, queried));
        } else if queried.is_some() {
            let key = repeats::key_of(sale).withdrawal();
            write_once(turn, subject, wording(sale, true).cancellation(), key, queried);
        }
    }
    Ok(is_any_open)
}

/// Sends again those that an earlier handset sent. A customer stores none twice, and answers if it has been withdrawn since.
fn repeat_bills(turn: &mut Turn<Handset>, seller: MemberId, owed: &[&Sale]) {
    let Some(tenure) = tenure_as_replacement(turn.node, seller).filter(|_| !owed.is_empty()) else { return };
    let Some(book) = turn.node.day_book(seller, turn.now) else { return };
    for sale in owed.iter().filter(|sale| sale.opening.tick < book.first_tick) {
        let (words, key) = (wording(sale, true).words(), repeats::key_of(sale));
        subject_of(sale)
            .into_iter()
            .for_each(|it| write_once(turn, it, words.clone(), key, Some(tenure.takeover)));
    }
}

fn subject_of(sale: &Sale) -> Option<Subject> {
    Some(Subject { own: sale.seller, peer: sale.customer?, sale: sale.number, price: sale.amount })
}

fn say(turn: &mut Turn<Handset>, subject: Subject, news: News, occasion: Option<u32>) {
    let words = news.words(subject.sale, subject.price);
    let key = IdempotencyKey::of(RequestId(subject.sale.0), &words);
    write_once(turn, subject, words, key, occasion);
}

/// The same words are written once for each `occasion`, and their recipient stores them once for each `key`.
fn write_once(
    turn: &mut Turn<Handset>,
    subject: Subject,
    body: String,
    key: IdempotencyKey,
    occasion: Option<u32>,
) {
    let (sender, recipient, now) = (subject.own, subject.peer, turn.now);
    let charter = turn.node.charter();
    if !charter.is_member(recipient) || charter.has_left(recipient) {
        return;
    }
    let id = RequestId(derived_id(&("news of a request", subject, &body, occasion)));
    let (text, turn) = (Text { sender, recipient, body }, Turn { node: &mut *turn.node, ..*turn });
    if let Err(Problem(_, why)) =
        key_in_text(turn, id, text, |node, text| node.write_under(now, id, text, key))
    {
        tracing::debug!(sale = subject.sale.0, why, "the news of a request waits");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRICE: u64 = 3000;

    /// What a till tells of each tally in turn, with whether the sale may be paid.
    fn told(tallies: &[(Tally, bool)]) -> Vec<Vec<News>> {
        let mut last = Told::default();
        let step = |&(tally, may_be_paid): &(Tally, bool)| {
            let before = Vec::from_iter(last.news());
            last = last.corrected(tally, PRICE.try_into().unwrap(), may_be_paid);
            last.news().filter(|it| !before.contains(it)).collect()
        };
        tallies.iter().map(step).collect()
    }

    fn figure(update: u32, sum: u64) -> Figure {
        Figure { update, sum: sum.try_into().unwrap() }
    }

    #[test]
    fn a_customers_own_payments_and_a_return_of_goods_cost_no_text() {
        let paid = Tally { by_customer: PRICE, certificates: 2, ..Tally::default() };
        let refunded = Tally { owed_again: Some(0), certificates: 3, ..paid };
        assert_eq!(told(&[(paid, false), (refunded, false)]), [[], []]);
    }

    #[test]
    fn anothers_part_is_told_once_and_taken_back_when_it_is_refunded() {
        let tally =
            |sum, certificates| (Tally { by_others: Some(sum), certificates, ..Tally::default() }, false);
        let due = [vec![figure(2, 1000)], vec![], vec![figure(6, 0)], vec![figure(8, 1000)]];
        let due = due.map(|all| Vec::from_iter(all.into_iter().map(News::PaidByOthers)));
        assert_eq!(told(&[tally(1000, 1), tally(1000, 2), tally(0, 3), tally(1000, 4)]), due);
    }

    #[test]
    fn a_restored_till_asks_for_no_more_until_it_is_sure_and_then_overrules_the_lost_one() {
        let lacking =
            Tally { owed_again: Some(1000), certificates: 2, is_recovered: true, ..Tally::default() };
        let whole = Tally { owed_again: Some(0), by_customer: PRICE, certificates: 3, ..lacking };
        assert_eq!(told(&[(lacking, true), (whole, false)]), [vec![], vec![News::OwedAgain(figure(7, 0))]]);
    }
}
