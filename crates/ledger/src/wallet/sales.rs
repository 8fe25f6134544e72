//! Which payments count towards a sale.
//!
//! A payer with altered firmware can say anything to a till, and only the certified order is the same for all who see it.
//! So a sale is paid only by orders that bear its number, which [no other sale has](super::Leases). Any disk that holds
//! the sale can tell that from the certificate alone.

use harrow_base::{Duration, Time};
use serde::{Deserialize, Serialize};

use super::Tick;
use crate::papers::{Order, SaleNumber, Stamp};

/// Two handsets' dates by radio can differ by this much, so a batch may be stamped before the sale that it pays. No till
/// forgets a taking and opens a sale again so soon.
const DATES_APART_MAX: Duration = Duration::from_secs(8);

/// Where a sale came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// No other disk had it when it was opened.
    New,
    /// A lost disk may have sent its customer the same request.
    MayBeRepeat,
    /// An earlier release opened it with a tag, at a till that held every taking and knew of no other handset.
    Alone,
    /// An earlier release opened it with a number that no order bears. This is its verdict at the upgrade: it is paid by
    /// what was linked to it before that tick. Whatever is linked later is only received.
    Untagged { proven_until: Tick, may_be_paid: bool },
    /// The till may have forgotten takings, and one may bear this number: a leased one can be foreseen, and a request by
    /// radio has an old one's if its client uses an id again. Only a stamp can then say that a payment is since its start.
    Unchecked { since_start: Duration },
}

/// How the till stood when a sale was opened. It is kept with the sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleOpening {
    /// What the till hears afterwards has this tick or a later one.
    pub tick: Tick,
    pub origin: Origin,
}

/// A taking that is put forward for a sale.
pub struct Tender<'a> {
    pub order: &'a Order,
    /// When the till stored its certificate.
    pub certified: Tick,
    /// Its stamp, if it may be an old one that the handset had forgotten.
    pub recovered_from: Option<Stamp>,
}

impl SaleOpening {
    /// From this tick on, what the till hears can be for the sale. A repeat has the number of its first try, so it is paid by
    /// a payment of that too.
    pub fn first_tick(self, number: SaleNumber) -> Tick {
        if self.origin == Origin::MayBeRepeat && number.is_unique() { Tick::default() } else { self.tick }
    }

    /// Whether a taking that is linked to the sale counts towards it, or `None` if the till cannot tell.
    ///
    /// A till that holds all that its earlier lives were paid knows that what it hears later is new, with no date.
    pub fn accepts(self, number: SaleNumber, opened_on: Option<Time>, tender: &Tender) -> Option<bool> {
        let is_for_it = matches!(self.origin, Origin::Untagged { .. })
            || SaleNumber::borne_by(tender.order) == Some(number);
        if !is_for_it || tender.certified < self.first_tick(number) {
            return Some(false);
        }
        let (Origin::Unchecked { since_start }, Some(stamp)) = (self.origin, tender.recovered_from) else {
            return Some(true);
        };
        opened_on.is_some_and(|it| Stamp::at(it - since_start.max(DATES_APART_MAX)) <= stamp).then_some(true)
    }

    /// For an order that bears the number, and pays the price or does not. Other sales may have had an earlier release's tag,
    /// so a taking that bears one mostly needs its link as well.
    pub fn needs_no_link(self, number: SaleNumber, pays_price: bool) -> bool {
        number.is_unique() || self.origin == Origin::Alone && pays_price
    }

    /// Whether the till cannot prove that a taking which it tied to the sale at this tick is new to the account.
    pub fn is_only_received(self, tied: Tick) -> bool {
        matches!(self.origin, Origin::Untagged { proven_until, .. } if proven_until <= tied)
    }
}
