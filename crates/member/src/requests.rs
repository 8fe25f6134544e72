//! A stall's request for payment is a text that anyone can read. These are its words, and what they leave owing.

use alloc::format;
use alloc::string::String;

use harrow_base::Duration;
use harrow_charter::Amount;
use harrow_node::{Payment, SaleNumber};

use crate::account::State;
use crate::money;

/// How long a sale waits to be paid. A bill waits for ever.
pub const SALE_LIFE: Duration = Duration::from_secs(12 * 3600);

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

    /// Of the member's payments to the stall, those for this sale that are paid or may yet be.
    pub fn parts<'p>(&self, payments: &'p [Payment]) -> impl Iterator<Item = &'p Payment> + use<'p> {
        let sale = Some(self.sale);
        let stands = |it| State::of(it).is_paid() || State::of(it) == State::Pending;
        payments.iter().filter(move |it| it.purchase.sale() == sale && stands(it))
    }

    /// `heard` is all that the stall has written, and `given` what the member has paid for this sale.
    pub fn owed<'t>(&self, heard: impl Iterator<Item = &'t str>, given: i128) -> Amount {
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
