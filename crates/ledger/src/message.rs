//! Everything that handsets and witnesses say to each other about money.

mod comparing;
mod fields;
mod rounds;
mod summary;
mod trade;

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::radio::Purpose;
use harrow_charter::{Address, Charter, Congestion, Key, MemberId, WardId};
use serde::Serialize;

pub use self::comparing::{Holding, LOG_END, Lacks, Position, Question};
pub use self::fields::{Nonce, is_device};
pub use self::rounds::{Token, Trip, Want};
pub use self::summary::{Checksum, Summary};
pub use self::trade::{BlockAck, Paid, Renewal};
use crate::papers::{
    Certificate, Closing, Opening, Order, Record, Reference, Reports, SaleLink, SignedOrder, Stamp,
    Statement, Submission, Tally, Wire,
};
use crate::rules::{Round, Seq};

/// Declares the messages once, and derives from that how each is written: its number, then its fields.
macro_rules! messages {
    ($($(#[$doc:meta])* $number:literal $name:ident $purpose:ident { $($field:ident: $type:ty),* })*) => {
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Message {
            $($(#[$doc])* $name { $($field: $type),* },)*
        }

        impl Message {
            /// The number of each kind.
            pub const NUMBERS: &[u64] = &[$($number),*];

            pub fn name(&self) -> &'static str { match self { $(Self::$name { .. } => stringify!($name),)* } } // PROBE
            pub fn purpose(&self) -> Purpose {
                match self {
                    // An order is waiting for it.
                    Self::AskStatement { is_urgent: true, .. } => Purpose::Orders,
                    $(Self::$name { .. } => Purpose::$purpose,)*
                }
            }
        }

        impl Wire for Message {
            fn emit(&self, to: &mut Writer, charter: &Charter) {
                match self {
                    $(Self::$name { $($field),* } => {
                        to.number($number, 2);
                        $($field.emit(to, charter);)*
                    })*
                }
            }

            fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
                match from.number(2)? {
                    $($number => Ok(Self::$name { $($field: Wire::parse(from, charter)?),* }),)*
                    _ => Err(Malformed),
                }
            }
        }
    };
}

messages! {
    // A payment, from first to last.

    /// A payer to the payee, on signing and then until a receipt covers it. It can take the place of `WantReceipt`.
    6 Link Orders { order: Order, link: SaleLink, wants_receipt: bool }
    /// A payer to whichever aggregator is on its ward's rendezvous channel.
    4 Offer Orders { order: SignedOrder }
    /// That aggregator to the payers.
    5 Taken Orders { ack: BlockAck }
    /// An aggregator to its payers, and to the ward's other aggregators.
    28 Delayed Retries { renewal: Renewal }
    /// An aggregator to the one that is collecting: the ward has answered, and is this congested.
    29 Answered Orders { ward: WardId, congestion: Option<Congestion> }
    /// An aggregator to a ward. A retry names its [lap](Trip::avoided). Also a witness to a waking peer that wanted this paper.
    0 Submit Orders { submission: Submission, retry_lap: Option<u8> }
    /// The first witness to the next, with the first vote, and to all the others. Also to one that lacks the batch.
    1 Batch Orders { submission: Submission, aggregator: Address, token: Option<Token> }
    /// A witness to the next.
    2 Token Votes { ward: WardId, token: Token }
    /// The last witness to the aggregator, and to the other witnesses.
    3 Votes Certificates { ward: WardId, batch: Reference, tally: Tally }
    /// An aggregator to those nearby, with the ward's congestion. Or a payer or a payee to the other, who missed it.
    22 Certified Certificates { certificate: Certificate, congestion: Option<Congestion> }
    /// A witness to the aggregator: some signature in the batch is false.
    12 Spoiled Retries { batch: Reference }
    /// A certificate or a statement, from anyone to anyone who may lack it.
    7 Show Certificates { record: Record }
    /// A payee to a payer.
    8 Receipt Acks { tag: Nonce }
    /// A stall to the payers in earshot.
    11 Receipts Acks { paid: Vec<Paid> }
    /// A payer to a payee who has most likely heard the certificate. The answer is a receipt, or `Missed`.
    21 WantReceipt Retries { payer: MemberId, seq: Seq, payee: MemberId }
    /// A payer to those nearby or to their ward, or a payee to the payer: does anyone hold the certificate for this number?
    10 Missed Retries { payer: MemberId, seq: Seq }

    // Unlocking a number.

    /// A key holder to their ward, or a witness to a peer that wanted this paper.
    18 Open Retries { opening: Opening }
    /// A witness to the next.
    13 Inquiry Retries { opening: Opening, asker: Address, trip: Trip, reports: Option<Reports> }
    /// The last witness to the key holder.
    14 Reported Retries { reports: Reports }
    /// A key holder to a witness that reported a vote in this round: show me that I signed it.
    40 WantPaper Retries { payer: MemberId, seq: Seq, round: Round }
    /// The answer to `WantPaper`.
    41 Paper Retries { submission: Submission }
    /// A witness to a member's own handset: this number needs its attention.
    15 Nudge Upkeep { payer: MemberId, seq: Seq }

    // Summaries, after a handset has started.

    /// A handset to one of its witnesses. It has neither started nor been paid for so many minutes.
    50 AskSummary Upkeep { member: MemberId, nonce: Nonce, unchanged_min: u32 }
    /// That witness to the seat with the same number in another ward: what have you paid these members?
    51 AskPaid Upkeep { ward: WardId, asker: WardId, nonce: Nonce, members: Vec<MemberId> }
    /// The answer to `AskPaid`: the totals that are not zero, of those members or of their whole ward.
    52 Paid Upkeep { ward: WardId, payer: WardId, nonce: Nonce, is_whole: bool, paid: Vec<(MemberId, Checksum)> }
    /// The answer to `AskSummary`.
    53 Summary Upkeep { member: MemberId, nonce: Nonce, summary: Summary }

    // Statements.

    /// A handset to a ward.
    16 AskStatement Upkeep { ward: WardId, member: MemberId, challenge: Nonce, is_urgent: bool }
    /// A witness to the next.
    17 Draft Upkeep { statement: Statement, asker: Address, trip: Trip, redrafts: u32, is_urgent: bool }

    // Witnesses keeping up with each other.

    /// A witness to the peer that passed it a token.
    9 Want Retries { ward: WardId, want: Want }
    /// This is what I hold of the log. Tell me what I lack. It means nothing to a peer that has closed its
    /// books up to some other day.
    19 Compare Upkeep { ward: WardId, closed: Option<Stamp>, question: Question }
    /// The answer to `Compare`, with no `lacks` if the sketch was too short. `tag` authenticates it.
    20 Compared Upkeep { ward: WardId, lacks: Option<Lacks>, tag: Nonce }
    /// Send me these, which you named.
    23 Fetch Upkeep { ward: WardId, is_waking: bool, salt: Nonce, records: Vec<Reference>, papers: Vec<Reference> }
    /// A witness to all its peers: I have caught up.
    31 Awake Upkeep { ward: WardId }

    // Closing the books.

    /// A witness to the next.
    24 Close Upkeep { closing: Closing, trip: Trip }
    /// A witness to a peer: this is my latest closing. Tell me yours if it is later.
    25 Closed Upkeep { ward: WardId, closing: Option<Closing> }
    /// A witness to a peer.
    26 WantTotals Upkeep { ward: WardId, until: Stamp, page: u32 }
    /// The answer to `WantTotals`.
    27 Totals Upkeep { ward: WardId, until: Stamp, page: u32, bytes: Vec<u8> }
}

/// What a parcel is about. A queue holds one parcel for each subject, the latest.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Subject {
    Offer(MemberId),
    Taken(WardId),
    Batch(Reference),
    /// A batch's votes so far, on one lap of its ward.
    Token(Reference, u8),
    Receipts(MemberId),
    Delivery(MemberId, Seq),
    /// A payer's open number.
    Number(MemberId),
    Statement(MemberId, WardId),
    Summary(MemberId, Address),
    Missed(MemberId, Seq, Address),
    Certified(Reference, Address),
    Nudge(MemberId),
    Comparison(WardId, Address),
    Compared(WardId, Address),
}

impl Subject {
    pub fn key(self) -> Key {
        Key::of(&self)
    }
}

impl Message {
    pub(crate) fn key(&self, to: Address) -> Option<Key> {
        let subject = match *self {
            Self::Offer { order } => Subject::Offer(order.order.payer),
            Self::Taken { ref ack } => Subject::Taken(ack.ward),
            Self::Submit { ref submission, .. }
                if matches!(to, Address::Ward(_) | Address::AnySeat { .. }) =>
            {
                Subject::Batch(submission.batch.reference())
            }
            Self::Token { ref token, .. } | Self::Batch { token: Some(ref token), .. } => {
                Subject::Token(token.batch, token.trip.lap)
            }
            Self::Certified { ref certificate, .. } => Subject::Certified(certificate.batch.reference(), to),
            Self::Missed { payer, seq } => Subject::Missed(payer, seq, to),
            Self::AskStatement { member, ward, .. } => Subject::Statement(member, ward),
            Self::AskSummary { member, .. } | Self::Summary { member, .. } => Subject::Summary(member, to),
            Self::Nudge { payer, .. } => Subject::Nudge(payer),
            Self::Compared { ward, .. } => Subject::Compared(ward, to),
            Self::Compare { ward, .. } => Subject::Comparison(ward, to),
            _ => return None,
        };
        Some(subject.key())
    }
}
