//! The papers that a ward draws up on request, and what travels with one while it collects signatures.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::{AgreementKey, PublicKey};
use harrow_charter::{Address, Charter, MemberId, QUORUM, RelayId, SEATS, Urgency, WardId};
use harrow_ledger::{wire_fields, wire_variants};

use super::Message;
use super::address::AddressWire;
use crate::papers::{
    BroughtForward, Certificate, Challenge, Check, Checkpoint, Checks, Endorsed, Nonce, OpenPayments,
    PAGE_BYTES, Reference, RunningTotals, SaleNumber, Seat, Seats, Stamp, Total, Voucher, Wire,
};
use crate::rules::Seq;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// One certificate for these payments, by payer and number. It is not to mix those before a stamp with those from it on.
    Reissue((Vec<(MemberId, Seq)>, Option<Stamp>)),
    Voucher(MemberId),
    Check(AskCheck),
    /// From a witness of another ward.
    Totals(AskTotals),
    Listing(AskListing),
    BroughtForward(MemberId),
    /// Of the bytes whose manifest has this name.
    Page((Reference, u32)),
    /// To the member's own ward: add this to the later certificates that you have been shown. It has no answer.
    Credit(BasePage),
    /// From a witness of this other ward: you may lack some of our totals. The answer is `Totals`.
    Poll(WardId),
    /// As `Listing`, but a certificate that has all that the member lacks is answer enough.
    Sweep(AskListing),
}
wire_variants!(Request { 0 Check, 1 Voucher, 2 Reissue, 3 Totals, 4 Listing, 5 BroughtForward, 6 Page, 7 Credit, 8 Poll, 9 Sweep });

/// What another ward has brought forward for a member, with one page of its cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BasePage {
    pub paper: Endorsed<BroughtForward>,
    pub page: u32,
    pub bytes: Vec<u8>,
}
wire_fields!(BasePage { paper, page, bytes });

impl BasePage {
    /// The messages that show a ward the whole cut.
    pub fn messages(
        ward: WardId,
        paper: &Endorsed<BroughtForward>,
        cut: &[u8],
    ) -> impl Iterator<Item = Message> {
        (0..).zip(cut.chunks(PAGE_BYTES)).map(move |(page, bytes)| {
            let request = Request::Credit(Self { paper: paper.clone(), page, bytes: bytes.into() });
            Message::Ask { ward, request, attempt: Try { number: 0, is_urgent: true } }
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AskCheck {
    pub member: MemberId,
    pub nonce: Nonce,
    /// How old the other wards' totals should be at most.
    pub age_max_s: Option<u32>,
    /// Older ones would not do.
    pub needs_fresh: bool,
    /// The seat is to answer by itself.
    pub is_for_one_seat: bool,
}
wire_fields!(AskCheck { member, nonce, age_max_s, needs_fresh, is_for_one_seat });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AskTotals {
    pub to: WardId,
    /// What the totals that the asker holds add up to.
    pub held: Total,
    pub page: u32,
    pub challenge: Option<Challenge>,
}
wire_fields!(AskTotals { to, held, page, challenge });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AskListing {
    pub member: MemberId,
    pub held: Total,
    pub page: u32,
    pub salt: Nonce,
    /// Their payments are wanted, however old.
    pub sales: Vec<SaleNumber>,
}
wire_fields!(AskListing { member, held, page, salt, sales });

/// One seat's unsigned word on its ward's payments to a member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub member: MemberId,
    pub page: u32,
    /// Of all the pages, and of the payments that are too old to be listed.
    pub total: Total,
    pub payments: Vec<(MemberId, Seq)>,
    pub has_more: bool,
    pub tag: Nonce,
}
wire_fields!(Listing { member, page, total, payments, has_more, tag });

impl Listing {
    /// Authenticates it as one seat's answer to that question. The secret is the member's or the witness's, and the public key
    /// the other's.
    pub fn tag_for(
        &self,
        ask: (WardId, AskListing),
        secret: &AgreementKey,
        other: &PublicKey,
        charter: &Charter,
    ) -> Nonce {
        let untagged = Self { tag: Nonce(0), ..self.clone() };
        Nonce::tag(&secret.shared_with(other, "harrow 2027 listing"), &(ask, untagged).to_bytes(charter))
    }

    /// The seat that sent it, if it is a true answer to that question.
    pub fn seat(
        &self,
        from: Address,
        (ward, ask): (WardId, &AskListing),
        secret: &AgreementKey,
        charter: &Charter,
    ) -> Option<Seat> {
        charter.ward(ward).seats.iter().position(|&relay| {
            from == Address::Relay(relay)
                && self.tag == self.tag_for((ward, ask.clone()), secret, &charter.relay(relay).key, charter)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Draft {
    Reissue(Certificate),
    Voucher(Endorsed<Voucher>),
    Check(Check),
    /// With the open payments for which seats have declined to sign.
    Totals((Endorsed<RunningTotals>, OpenPayments)),
    /// With the nonces of the checks that wait for the totals.
    Challenge((Challenge, Vec<Nonce>)),
    BroughtForward(Endorsed<BroughtForward>),
    Checkpoint(Checkpoint),
    /// They go back to the seat that began them, which hands them out.
    Checks(Checks),
}
wire_variants!(Draft { 0 Check, 1 Voucher, 2 Reissue, 3 Totals, 4 Challenge, 5 BroughtForward, 6 Checkpoint, 7 Checks });

impl Draft {
    pub fn signers(&self) -> Seats {
        match self {
            Self::Reissue(it) => it.tally.votes.keys().copied().collect(),
            Self::Voucher(it) => it.endorsement.signers,
            Self::Check(it) => it.views.keys().copied().collect(),
            Self::Checks(it) => it.0.iter().take(1).flat_map(|it| it.views.keys().copied()).collect(),
            Self::Totals((it, _)) => it.endorsement.signers,
            Self::Challenge((it, _)) => (0..SEATS).filter(|&seat| it.0[seat] != 0).collect(),
            Self::BroughtForward(it) => it.endorsement.signers,
            Self::Checkpoint(it) => it.endorsement.signers,
        }
    }

    pub fn signers_wanted(&self) -> usize {
        QUORUM.saturating_sub(self.signers().count())
    }
}

/// One sending of a request. The asker alone repeats it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Try {
    /// How many went before it.
    pub number: u16,
    /// A payment is waiting for the answer.
    pub is_urgent: bool,
}
wire_fields!(Try { number, is_urgent });

impl Try {
    /// The seats that take no part. A liar can swallow every draft that passes it, so from the fourth try every second
    /// one leaves out two seats. Four such tries leave out every seat, and 21 every pair.
    pub fn left_out(self) -> Seats {
        const PAIRS: usize = SEATS * (SEATS - 1) / 2;
        let is_detour = self.number >= 3 && self.number % 2 == 1;
        let pair = usize::from(self.number.saturating_sub(3) / 2) % PAIRS;
        [2 * pair, 2 * pair + 1 + pair / SEATS]
            .into_iter()
            .filter(|_| is_detour)
            .map(|it| it % SEATS)
            .collect()
    }

    pub fn urgency(self) -> Urgency {
        if self.is_urgent { Urgency::Payment } else { Urgency::Errand }
    }
}

/// Who gets the finished paper: a member's device, or a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker(pub Address);

impl Wire for Asker {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.flag(matches!(self.0, Address::Relay(_)));
        match self.0 {
            Address::Relay(relay) => to.index(relay.index(), charter.relays.len()),
            device => device.emit(to, charter),
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        match from.flag()? {
            true => from.index(charter.relays.len()).map(|it| Self(Address::Relay(RelayId::at(it)))),
            false => Address::parse(from, charter).map(Self),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub asker: Asker,
    pub attempt: Try,
    pub visited: Seats,
    /// How often the signing has started again.
    pub redrafts: u16,
}
wire_fields!(Route { asker, attempt, visited, redrafts });

impl Route {
    pub fn new(asker: Asker, attempt: Try) -> Self {
        Self { asker, attempt, visited: attempt.left_out(), redrafts: 0 }
    }
}
