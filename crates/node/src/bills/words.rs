//! What a till and its customer say of a request for payment. Each is a text that anyone can read, and that reads back exactly.

use alloc::format;
use alloc::string::String;

use harrow_charter::Amount;
use harrow_ledger::papers::SaleNumber;
use serde::{Deserialize, Serialize};

use crate::money;

/// A request for payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asked<'a> {
    pub amount: Amount,
    pub note: &'a str,
    pub sale: SaleNumber,
    pub is_bill: bool,
}

/// A sum that a till may have to correct. The highest `update` prevails, in whatever order they come and on whichever disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Figure {
    pub update: u32,
    pub sum: Amount,
}

/// What can become of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum News {
    Withdrawn,
    /// What the till counts of other members' payments for it.
    PaidByOthers(Figure),
    /// What has gone back of the customer's own payments before the price was made up.
    OwedAgain(Figure),
    /// The customer's handset has been replaced, and may have missed some of those. The number differs for each replacement.
    Queried(u32),
}

impl<'a> Asked<'a> {
    /// `None` for any other text.
    pub fn read(body: &'a str) -> Option<Self> {
        let (head, sale, _) = split(body)?;
        let (lead, rest) = head.split_once(" pay ")?;
        let (price, note) = rest.split_once(" for ").unwrap_or((rest, ""));
        let asked = Self { amount: sum(price)?, note, sale, is_bill: lead != "Please" };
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
        News::Withdrawn.words(self.sale, self.amount)
    }
}

impl News {
    /// With the number and the price of its sale. `None` for any other text.
    pub fn read(body: &str) -> Option<(Self, SaleNumber, Amount)> {
        let (head, sale, update) = split(body)?;
        let mut last_words = head.rsplit(' ');
        let price = sum(last_words.next()?)?;
        let figure = Figure { update, sum: last_words.nth(1).and_then(sum).unwrap_or_default() };
        let kinds =
            [Self::Withdrawn, Self::PaidByOthers(figure), Self::OwedAgain(figure), Self::Queried(update)];
        kinds.into_iter().find(|it| it.words(sale, price) == body).map(|news| (news, sale, price))
    }

    pub fn words(self, sale: SaleNumber, price: Amount) -> String {
        let (lead, update) = match self {
            Self::Withdrawn => ("Cancelled: do not pay".into(), 0),
            Self::PaidByOthers(it) => {
                (format!("Someone else has paid {} of", money::show(it.sum)), it.update)
            }
            Self::OwedAgain(it) => {
                (format!("Refunded, and owed again: {} of", money::show(it.sum)), it.update)
            }
            Self::Queried(number) => {
                ("My handset was restored: is there news of the bill for".into(), number)
            }
        };
        let update = if update == 0 { String::new() } else { format!(", update {update}") };
        format!("{lead} {} (sale {}{update})", money::show(price), sale.0)
    }
}

/// The words before the brackets, the sale's number and that of the update.
fn split(body: &str) -> Option<(&str, SaleNumber, u32)> {
    let (head, numbers) = body.strip_suffix(')')?.rsplit_once(" (sale ")?;
    let (sale, update) = numbers.split_once(", update ").unwrap_or((numbers, "0"));
    Some((head, sale.parse::<u64>().ok()?.try_into().ok()?, update.parse().ok()?))
}

fn sum(text: &str) -> Option<Amount> {
    money::parse(text).ok()?.try_into().ok()
}

#[test]
fn a_request_and_its_news_read_back_and_no_other_text_does() {
    let (amount, sale) = (sum("4.50").unwrap(), SaleNumber(7));
    for (note, is_bill) in [("", false), ("pay for eggs (sale 3)", false), ("dues", true)] {
        let asked = Asked { amount, note, sale, is_bill };
        assert_eq!((Asked::read(&asked.words()), News::read(&asked.words())), (Some(asked), None));
    }
    let figure = Figure { update: 3, sum: sum("1").unwrap() };
    for news in [News::Withdrawn, News::PaidByOthers(figure), News::OwedAgain(figure), News::Queried(2)] {
        let words = news.words(sale, amount);
        assert_eq!((Asked::read(&words), News::read(&words)), (None, Some((news, sale, amount))));
    }
    let of_an_earlier_release = News::read("Someone else has paid 1.00 of 4.50 (sale 7)");
    assert_eq!(
        of_an_earlier_release,
        Some((News::PaidByOthers(Figure { update: 0, ..figure }), sale, amount))
    );
    assert_eq!(Asked::read("Please pay 4.5 (sale 7)"), None);
    assert_eq!(News::read("Cancelled: do not pay 4.50 (sale 7, update 1)"), None);
}
