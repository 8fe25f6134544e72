//! A payer's question to a payee about a request whose order may be in closed books.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::Nonce;
use crate::papers::{Order, Wire};

/// Where a request may have been signed with no mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unmarked {
    Nowhere,
    /// At the first number that it can have had, where no other request can have been.
    AtFirst,
    /// At any number, and then nothing tells it from another of the same sum.
    Anywhere,
}

const UNMARKED: [Unmarked; 3] = [Unmarked::Nowhere, Unmarked::AtFirst, Unmarked::Anywhere];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sought {
    /// The request as a marked payment, at the first number that it can have had.
    pub order: Order,
    pub unmarked: Unmarked,
}

impl Sought {
    /// Whether this order, which may be a void, surely stands for the request.
    pub fn is(&self, order: &Order) -> bool {
        let (own, is_same_sum) = (self.order, order.deed == self.order.deed);
        let is_same = match order.mark {
            Some(mark) => {
                own.mark.is_some_and(|own| own.is_guest == mark.is_guest && mark.names(own.random))
                    && (is_same_sum || order.payment().is_none())
            }
            None => is_same_sum && self.unmarked == Unmarked::AtFirst && order.seq == own.seq,
        };
        is_same && order.payer == own.payer && order.seq >= own.seq
    }

    /// For one of the payer's orders from the first number on.
    pub fn resembles(&self, order: &Order) -> bool {
        self.unmarked == Unmarked::Anywhere && order.mark.is_none() && order.deed == self.order.deed
    }

    /// What authenticates the payee's answer to one question. `secret` is either party's, and `other` the other party.
    pub fn tag(
        &self,
        challenge: Nonce,
        (is_unpaid, sure_min): (bool, u32),
        secret: &AgreementKey,
        other: MemberId,
        charter: &Charter,
    ) -> Nonce {
        let key = secret.shared_with(&charter.member(other).key, "harrow 2027 trace");
        let said = [&[self.unmarked as u8, is_unpaid.into()][..], &sure_min.to_be_bytes()].concat();
        Nonce::tag(
            &key,
            &[&charter.id[..], &self.order.canonical(), &said, &challenge.0.to_be_bytes()].concat(),
        )
    }
}

impl Wire for Sought {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.order.emit(to, charter);
        to.index(self.unmarked as usize, UNMARKED.len());
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { order: Wire::parse(from, charter)?, unmarked: UNMARKED[from.index(UNMARKED.len())?] })
    }
}
