//! Opening a sale, and the counter that orders a till's sales, links, takings and refunds, whatever its clock does.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, RequestId};
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::{Novelty, Origin, SaleOpening, Tick};
use rand::Rng;

use super::Wallet;
use super::pairing::Sale;
use crate::papers::{Leased, SaleNumber};
use crate::turn::Turn;

/// Each till's next tick.
pub const TICKS: Table<MemberId, Tick> = Table::new(0x28);

/// A till keeps so many sales, and at least so many of the takings that name one, however old they are.
/// It is five market days at the busiest stall.
pub const SALES_KEPT: usize = 10_000;

/// Until it is checked, a till tells a new payment of a leased number by a stamp since its start. It draws its numbers for so
/// long, which is how far behind a payer's date may then be. To draw until the check doubles a market's waits.
const UNCHECKED_LEASE_WAIT: Duration = Duration::from_secs(3600);

/// What a stallholder rings up.
#[derive(Clone, Debug)]
pub struct SaleTerms {
    pub id: RequestId,
    pub seller: MemberId,
    pub amount: Amount,
    /// Whom to ask by radio, and whether a lost disk may have asked them.
    pub customer: Option<(MemberId, Novelty)>,
    pub note: String,
}

impl SaleTerms {
    /// For a sale that is asked for by a code, and has no note.
    pub fn new(id: RequestId, seller: MemberId, amount: Amount) -> Self {
        Self { id, seller, amount, customer: None, note: String::new() }
    }

    /// That of a request by radio is drawn from the request itself, so a repeat on any disk is the same sale. Customers hold
    /// such numbers, so the way to work one out must never change.
    fn number_of_request(&self) -> Option<SaleNumber> {
        let request = (self.id, self.seller, self.customer?.0, self.amount, &self.note);
        let bytes = postcard::to_extend(&request, Vec::new()).expect("a vector has room");
        let [a, b, c, d, e, f, g, h, ..] = blake3::derive_key("harrow 2027 sale number", &bytes);
        Some(SaleNumber::drawn(u64::from_be_bytes([a, b, c, d, e, f, g, h])))
    }
}

impl Wallet {
    /// Numbers a sale, which the caller must save before it shows the number. `None` for another handset's member,
    /// as one is for whom this handset has stood down.
    pub fn open_sale(&mut self, turn: &mut Turn, terms: SaleTerms) -> Option<Sale> {
        let purse = self.purse_of_mut(terms.seller).filter(|it| !it.payer.has_stood_down())?;
        let is_first = !core::mem::replace(&mut purse.till.has_sales, true);
        purse.till.traded_at = Some(turn.now);
        let opened_on = turn.carrier.has_time().then(|| turn.date());
        let (has_caught_up, since_start) =
            (purse.till.has_caught_up(), turn.now.since(purse.till.started_at));
        let may_lease = has_caught_up || since_start >= UNCHECKED_LEASE_WAIT;
        let number = (terms.number_of_request())
            .or_else(|| {
                let hour = Leased::hour_of(opened_on?);
                purse.payer.take_sale_number(&mut turn.context(), hour, terms.amount).filter(|_| may_lease)
            })
            .unwrap_or_else(|| SaleNumber::drawn(turn.dice.random()));
        let SaleTerms { id, seller, amount, customer, note } = terms;
        let (customer, novelty) = customer.unzip();
        let origin = match novelty {
            Some(Novelty::MayBeRepeat | Novelty::MayHaveChanged) => Origin::MayBeRepeat,
            _ if has_caught_up || customer.is_none() && number.is_drawn() => Origin::New,
            _ => Origin::Unchecked { since_start },
        };
        let opening = SaleOpening { tick: purse.till.tick(turn), origin };
        if is_first || purse.payer.wants_lease() {
            self.handle_timeout(turn);
        }
        Some(Sale { customer, note, opened_on, ..Sale::new(id, number, seller, amount, opening, turn.now) })
    }
}

pub struct Ticker {
    member: MemberId,
    /// The first since the start.
    pub first: Tick,
    pub next: Tick,
}

impl Ticker {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let next = TICKS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
        Ok(Self { member, first: next, next })
    }

    /// It always counts up. It also keeps up with the clock, only so that housemates' takings can share a list.
    pub fn tick(&mut self, turn: &mut Turn) -> Tick {
        let tick = self.next.max(Tick(turn.now.as_micros()));
        self.next = Tick(tick.0 + 1);
        TICKS.put(turn.writes(), &self.member, &self.next);
        tick
    }
}
