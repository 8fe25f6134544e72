//! An order is what a payer wants one sequence number to be used for.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Signature};
use harrow_charter::{Amount, Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::stored::Columns;
use super::{Wire, heading};
use crate::rules::{Round, Seq};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Order {
    pub payer: MemberId,
    pub seq: Seq,
    pub deed: Deed,
    /// Present whenever the device cannot be sure that it alone has been signing for the account.
    pub mark: Option<Mark>,
    /// Every payment at an earlier number has been receipted, so a blank handset need not look further back.
    pub all_receipted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Deed {
    Pay {
        payee: MemberId,
        amount: Amount,
    },
    /// Uses up the number and moves no money.
    Void(Reason),
    /// Makes the limit that this amendment of the charter set the one that binds. It moves no money.
    Heed {
        amendment: u32,
        limit: Amount,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reason {
    Refused,
    Released,
    /// Shuts out whatever the handset signed in a life that it has forgotten.
    Fence,
}

/// Tells an order from one for the same sum that another device, or a forgotten life, signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub random: u32,
    /// The device is not the member's own handset, which must therefore be told.
    pub is_guest: bool,
}

impl Mark {
    /// Set in `random` by a handset that knows that it is behind, and by a guest that signs a request from before its
    /// start. The closed books keep such marks. The other bits name the request.
    pub const KEPT: u32 = 1 << 31;

    pub fn is_kept(self) -> bool {
        self.random & Self::KEPT != 0
    }

    /// Whether it stands for the request that drew this mark.
    pub fn names(self, drawn: u32) -> bool {
        self.random | Self::KEPT == drawn | Self::KEPT
    }

    /// Whether the member's own handset drew it while it knew that it was behind.
    pub fn takes_over(self) -> bool {
        !self.is_guest && self.is_kept()
    }
}

impl Order {
    pub fn payment(&self) -> Option<(MemberId, Amount)> {
        match self.deed {
            Deed::Pay { payee, amount } => Some((payee, amount)),
            Deed::Void(_) | Deed::Heed { .. } => None,
        }
    }

    pub fn amount(&self) -> i128 {
        self.payment().map_or(0, |(_, amount)| amount.into())
    }

    /// The amendment that it heeds, and that amendment's limit.
    pub fn heeded(&self) -> Option<(u32, Amount)> {
        if let Deed::Heed { amendment, limit } = self.deed { Some((amendment, limit)) } else { None }
    }

    /// Whether it ends a request that was keyed in: it is the payment, or its refusal or release.
    pub fn is_for_request(&self) -> bool {
        matches!(self.deed, Deed::Pay { .. } | Deed::Void(Reason::Refused | Reason::Released))
    }

    /// Whether two requests can make this same order: one in a chain that has broken, and one afterwards. A mark tells
    /// them apart, and a chained order never says that all before it are receipted.
    pub fn may_have_twin(&self) -> bool {
        self.mark.is_none() && !self.all_receipted
    }

    /// Whether the charter has both its numbers, if only as vacancies. One that was read from the air always is.
    pub fn is_listed(&self, charter: &Charter) -> bool {
        let payee = self.payment().map_or(self.payer, |(payee, _)| payee);
        self.payer.max(payee).index() < charter.members.len()
    }

    pub fn is_from_guest(&self) -> bool {
        self.mark.is_some_and(|mark| mark.is_guest)
    }

    /// The 27 bytes that stand for the order in every signed message.
    pub fn canonical(&self) -> Vec<u8> {
        let (kind, payee, amount) = match self.deed {
            Deed::Pay { payee, amount } => (0, payee.0, amount.hundredths()),
            Deed::Void(reason) => (1 + reason as u8, 0, 0),
            Deed::Heed { amendment, limit } => (4, amendment, limit.hundredths()),
        };
        let (marked, random) = self.mark.map_or((0, 0), |mark| (1 + u8::from(mark.is_guest), mark.random));
        let fields: [&[u8]; 7] = [
            &self.payer.0.to_be_bytes(),
            &self.seq.to_be_bytes(),
            &[kind],
            &payee.to_be_bytes(),
            &amount.to_be_bytes(),
            &[u8::from(self.all_receipted), marked],
            &random.to_be_bytes(),
        ];
        fields.concat()
    }

    /// What the payer signs to put this order forward in a round.
    pub fn claim<'a>(&self, round: Round, charter: &'a Charter) -> Claim<'a> {
        let mut message = heading("order", charter);
        message.extend(self.canonical());
        message.extend(round.to_be_bytes());
        // This was once a flag. It stays so that the papers on witnesses' disks from that time still verify.
        message.push(0);
        Claim { signers: [&charter.member(self.payer).key.signing].into(), message }
    }

    /// Signs for the first round.
    pub fn sign(self, secret: &Secret, charter: &Charter) -> SignedOrder {
        self.sign_with(&[], secret, charter)
    }

    /// Signs for the first round, together with the payer's orders at the numbers that follow.
    pub fn sign_with(self, ahead: &[Order], secret: &Secret, charter: &Charter) -> SignedOrder {
        let mut signed = SignedOrder {
            order: self,
            ahead: core::array::from_fn(|place| ahead.get(place).copied()),
            signature: Signature::NONE,
        };
        signed.signature = secret.sign(&signed.claim(charter).message);
        signed
    }

    /// The orders of a chain are signed as one, so none of them can be put forward without those before it.
    pub(super) fn chain_claim<'a>(chain: &[Order], round: Round, charter: &'a Charter) -> Claim<'a> {
        let mut claim = chain[0].claim(round, charter);
        claim.message.extend(chain[1..].iter().flat_map(Order::canonical));
        claim
    }

    pub(super) fn follows(&self, before: &Order) -> bool {
        self.payer == before.payer && Some(self.seq) == before.seq.checked_add(1)
    }
}

impl Wire for Order {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.payer.emit(to, charter);
        self.emit_after_payer(to, Columns::ALONE, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let payer = MemberId::parse(from, charter)?;
        Self::parse_after_payer(from, payer, Columns::ALONE, charter)
    }
}

/// An order as a payer hands it to a clerk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedOrder {
    pub order: Order,
    /// The payer's next orders, which make a *chain* with it and need not wait for a later batch.
    pub ahead: [Option<Order>; Self::AHEAD_MAX],
    pub signature: Signature,
}

impl SignedOrder {
    pub const AHEAD_MAX: usize = 3;

    pub fn chain(&self) -> Vec<Order> {
        [self.order].into_iter().chain(self.ahead.into_iter().flatten()).collect()
    }

    pub fn claim<'a>(&self, charter: &'a Charter) -> Claim<'a> {
        Order::chain_claim(&self.chain(), 0, charter)
    }
}

impl Wire for SignedOrder {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.chain().emit(to, charter);
        self.signature.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let chain = Vec::<Order>::parse(from, charter)?;
        let (&order, ahead) = chain.split_first().ok_or(Malformed)?;
        if ahead.len() > Self::AHEAD_MAX || !chain.is_sorted_by(|before, after| after.follows(before)) {
            return Err(Malformed);
        }
        Ok(Self {
            order,
            ahead: core::array::from_fn(|place| ahead.get(place).copied()),
            signature: Wire::parse(from, charter)?,
        })
    }
}
