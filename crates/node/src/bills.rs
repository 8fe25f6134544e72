//! The record of the bills that a household has been sent, and of what has become of any request for payment.
//!
//! Texts carry the news, and are entered here in the write that stores them. After that nothing rests on them, so they can be
//! deleted. Entering one twice or out of order changes nothing, and neither does adding an older disk's rows. So a start enters
//! the whole inbox again, which takes in what an earlier release or a backup holds only as texts.

mod words;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, Time};
use harrow_charter::{Amount, MemberId, Tenure};
use harrow_ledger::papers::SaleNumber;
use harrow_post::InboxEntry;
use serde::{Deserialize, Serialize};

pub use self::words::{Asked, Figure, News};

const BILLS: Table<Subject, Bill> = Table::new(0xa8);
/// Each piece has a key of its own, so that two disks' rows can be put together.
const NEWS: Table<(Subject, News), ()> = Table::new(0xa9);
/// The bills that the member has taken off their list.
const DISMISSED: Table<Subject, ()> = Table::new(0xab);

/// One request for payment, between a member of this household and another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subject {
    pub own: MemberId,
    pub peer: MemberId,
    pub sale: SaleNumber,
    pub price: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bill {
    /// It is forgotten once the bill is withdrawn or dismissed, so that deleting the text leaves no words behind.
    pub note: String,
    /// The number that its text had in the inbox.
    pub place: u64,
    pub came_at: Time,
    pub late_by: Option<Duration>,
    /// The member's, if it is known. A later one's disk may have missed news that was acknowledged in this.
    pub heard_in: Option<Tenure>,
}

/// The latest of each kind of [`News`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heard {
    pub is_withdrawn: bool,
    pub paid_by_others: Figure,
    pub owed_again: Figure,
    pub queried: Option<u32>,
}

pub struct Bills {
    bills: BTreeMap<Subject, Bill>,
    news: BTreeSet<(Subject, News)>,
    dismissed: BTreeSet<Subject>,
}

impl Bills {
    pub(crate) fn load(disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self {
            bills: BILLS.load(disk)?,
            news: NEWS.rows(disk).map(|row| row.map(|(key, ())| key)).collect::<Result<_, _>>()?,
            dismissed: DISMISSED.rows(disk).map(|row| row.map(|(key, ())| key)).collect::<Result<_, _>>()?,
        })
    }

    /// Takes in whatever a text says of a request. `heard_in` is its recipient's tenure, if it has just come.
    pub(crate) fn enter(&mut self, entry: &InboxEntry, heard_in: Option<Tenure>, writes: &mut Writes) {
        let (own, peer, body) = (entry.text.recipient, entry.text.sender, &entry.text.body);
        if let Some(Asked { amount: price, note, sale, is_bill: true }) = Asked::read(body) {
            let subject = Subject { own, peer, sale, price };
            self.bills.entry(subject).or_insert_with(|| {
                let (place, came_at, late_by) = (entry.number, entry.stored_at, entry.late_by);
                let bill = Bill { note: note.into(), place, came_at, late_by, heard_in };
                tracing::info!(member = own.0, from = peer.0, sale = sale.0, "a bill is entered");
                BILLS.put(writes, &subject, &bill);
                bill
            });
            self.forget_note_if_over(subject, writes);
        } else if let Some((news, sale, price)) = News::read(body) {
            let subject = Subject { own, peer, sale, price };
            if self.news.insert((subject, news)) {
                tracing::info!(member = own.0, from = peer.0, sale = sale.0, ?news, "a request has news");
                NEWS.put(writes, &(subject, news), &());
            }
            self.forget_note_if_over(subject, writes);
        }
    }

    pub(crate) fn dismiss(&mut self, subject: Subject, writes: &mut Writes) {
        if self.bills.contains_key(&subject) && self.dismissed.insert(subject) {
            tracing::info!(member = subject.own.0, sale = subject.sale.0, "a bill is dismissed");
            DISMISSED.put(writes, &subject, &());
            self.forget_note_if_over(subject, writes);
        }
    }

    fn forget_note_if_over(&mut self, subject: Subject, writes: &mut Writes) {
        let is_over = self.dismissed.contains(&subject) || self.heard(subject).is_withdrawn;
        if let Some(bill) = self.bills.get_mut(&subject).filter(|it| is_over && !it.note.is_empty()) {
            bill.note = String::new();
            BILLS.put(writes, &subject, bill);
        }
    }

    /// All that the member has been sent, paid or not, oldest first.
    pub fn to(&self, own: MemberId) -> Vec<(Subject, &Bill)> {
        let mut bills =
            Vec::from_iter(self.bills.iter().filter(|(it, _)| it.own == own).map(|(&it, bill)| (it, bill)));
        bills.sort_by_key(|(_, bill)| (bill.place, bill.came_at));
        bills
    }

    /// The members who have been sent any.
    pub fn customers(&self) -> BTreeSet<MemberId> {
        self.bills.keys().map(|it| it.own).collect()
    }

    pub fn is_dismissed(&self, subject: Subject) -> bool {
        self.dismissed.contains(&subject)
    }

    pub fn heard(&self, subject: Subject) -> Heard {
        let mut heard = Heard::default();
        // Each kind is in the order of its updates.
        for &(_, news) in self.news.range((subject, News::Withdrawn)..=(subject, News::Queried(u32::MAX))) {
            match news {
                News::Withdrawn => heard.is_withdrawn = true,
                News::PaidByOthers(figure) => heard.paid_by_others = figure,
                News::OwedAgain(figure) => heard.owed_again = figure,
                News::Queried(number) => heard.queried = Some(number),
            }
        }
        heard
    }
}

#[test]
fn another_sales_cancellation_changes_nothing() {
    let (own, peer, price) = (MemberId(0), MemberId(1), Amount::try_from(450u64).unwrap());
    let [this, other] = [7, 8].map(|number| Subject { own, peer, sale: SaleNumber(number), price });
    let mut bills = Bills::load(&Disk::default()).unwrap();
    bills.news.insert((other, News::Withdrawn));
    assert_eq!((bills.heard(this), bills.heard(other).is_withdrawn), (Heard::default(), true));
}
