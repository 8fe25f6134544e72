//! A sale link: a payer's private word to the payee that they have signed this very order, with their note.
//!
//! The link goes from handset to handset, since relays carry an order's bytes on every hop. It does not repeat the order, so it
//! is made and checked beside one.
//!
//! It is encrypted and authenticated under the two members' X25519 key, by Rogaway and Shrimpton's SIV composition
//! with keyed BLAKE3, as texts are. So it needs no nonce, and a restored handset that makes it again gives nothing away.

use alloc::string::String;
use alloc::vec::Vec;

use blake3::Hasher;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Order, SaleNumber, SignedOrder, Wire};
use crate::rules::Seq;

pub const NOTE_BYTES_MAX: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PaidFor {
    /// Whatever the two members have agreed.
    Anything,
    /// A sale at the payee's till.
    Sale(SaleNumber),
    /// It gives back the payee's own payment at this number, or a part of it.
    Refund(Seq),
}

impl PaidFor {
    pub fn sale(self) -> Option<SaleNumber> {
        if let Self::Sale(sale) = self { Some(sale) } else { None }
    }

    pub fn refund_of(self) -> Option<Seq> {
        if let Self::Refund(seq) = self { Some(seq) } else { None }
    }

    /// What an order says is not repeated. So only orders and sales of earlier releases need a number here.
    fn encode(self, order: &Order) -> (Subject, Vec<u8>) {
        match self {
            _ if order.paid_for != Self::Anything => (Subject::Nothing, Vec::new()),
            Self::Sale(sale) if !sale.is_unique() => (Subject::Sale, (sale.0 as u16).to_be_bytes().into()),
            Self::Refund(seq) => (Subject::Refund, seq.to_be_bytes().into()),
            Self::Anything | Self::Sale(_) => (Subject::Nothing, Vec::new()),
        }
    }
}

/// Which kind of number a link's plaintext begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Subject {
    Nothing,
    Sale,
    Refund,
}

impl Subject {
    fn number_bytes(self) -> usize {
        match self {
            Self::Nothing => 0,
            Self::Sale => size_of::<u16>(),
            Self::Refund => size_of::<Seq>(),
        }
    }

    fn decode(self, number: &[u8]) -> Option<PaidFor> {
        Some(match self {
            Self::Nothing => PaidFor::Anything,
            Self::Sale => PaidFor::Sale(SaleNumber(u16::from_be_bytes(number.try_into().ok()?).into())),
            Self::Refund => PaidFor::Refund(Seq::from_be_bytes(number.try_into().ok()?)),
        })
    }
}

/// What a link says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    pub paid_for: PaidFor,
    /// Up to [`NOTE_BYTES_MAX`].
    pub note: String,
}

/// With no note it is 35 bits on the air.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SaleLink {
    subject: Subject,
    /// A forger gets at most one guess in a thousand million for each frame that it can send.
    tag: u32,
    /// The number of the sale or of the refunded payment, if any, and then the note.
    ciphertext: Vec<u8>,
}

impl SaleLink {
    /// `None` if the order pays nobody. The same order and memo always give the same link.
    pub fn make(order: &Order, memo: &Memo, payers_secret: &AgreementKey, charter: &Charter) -> Option<Self> {
        Self::make_chained(order, order.seq, memo, payers_secret, charter)
    }

    /// The same while the order is in a chain that begins at `head`. If that chain breaks, another request can make the
    /// very same order, so the tag also covers the order's place in the chain.
    pub fn make_chained(
        order: &Order,
        head: Seq,
        memo: &Memo,
        payers_secret: &AgreementKey,
        charter: &Charter,
    ) -> Option<Self> {
        let (payee, _) = order.payment()?;
        let (subject, mut plaintext) = memo.paid_for.encode(order);
        let head = if order.may_have_twin() { head } else { order.seq };
        let cipher = Cipher::new(order, head, subject, &shared_key(payers_secret, payee, charter), charter);
        plaintext.extend(memo.note.bytes());
        let tag = cipher.tag(&plaintext);
        Some(Self { subject, tag, ciphertext: cipher.apply_keystream(tag, &plaintext) })
    }

    /// What it says and where its chain began, if the order's payer made it for this order and this payee.
    pub fn check(
        &self,
        order: &Order,
        payees_secret: &AgreementKey,
        charter: &Charter,
    ) -> Option<(Memo, Seq)> {
        order.payment()?;
        let shared = shared_key(payees_secret, order.payer, charter);
        let place_max = if order.may_have_twin() { SignedOrder::AHEAD_MAX as Seq } else { 0 };
        let (plaintext, head) = (order.seq.saturating_sub(place_max)..=order.seq).rev().find_map(|head| {
            let cipher = Cipher::new(order, head, self.subject, &shared, charter);
            let plaintext = cipher.apply_keystream(self.tag, &self.ciphertext);
            (cipher.tag(&plaintext) == self.tag).then_some((plaintext, head))
        })?;
        let (number, note) = plaintext.split_at(self.subject.number_bytes());
        // What the order says stands, whatever its payer tells this till.
        let paid_for =
            if order.paid_for == PaidFor::Anything { self.subject.decode(number)? } else { order.paid_for };
        Some((Memo { paid_for, note: str::from_utf8(note).ok()?.into() }, head))
    }
}

fn shared_key(secret: &AgreementKey, other: MemberId, charter: &Charter) -> [u8; 32] {
    secret.shared_with(charter.member(other).key, "harrow 2027 sale link")
}

impl Wire for SaleLink {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.flag(self.subject == Subject::Sale);
        if self.subject != Subject::Sale {
            to.flag(self.subject == Subject::Refund);
        }
        to.number((self.ciphertext.len() - self.subject.number_bytes()) as u64, 0);
        to.fixed(self.tag.into(), 32);
        to.bytes(&self.ciphertext);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        let subject = if from.flag()? {
            Subject::Sale
        } else if from.flag()? {
            Subject::Refund
        } else {
            Subject::Nothing
        };
        let note_bytes = from.small::<usize>(0)?;
        if note_bytes > NOTE_BYTES_MAX {
            return Err(Malformed);
        }
        let tag = from.fixed(32)? as u32;
        Ok(Self { subject, tag, ciphertext: from.bytes(subject.number_bytes() + note_bytes)? })
    }
}

/// SIV's two keyed functions, each of which has already absorbed the exchange, the whole order and its place in its chain.
struct Cipher {
    mac: Hasher,
    stream: Hasher,
}

impl Cipher {
    fn new(order: &Order, head: Seq, subject: Subject, shared: &[u8; 32], charter: &Charter) -> Self {
        let [is_sale, is_refund] = [Subject::Sale, Subject::Refund].map(|it| u8::from(it == subject));
        let context = is_refund << 3 | ((order.seq - head) as u8) << 1 | is_sale;
        let [mac, stream] = [0, 1].map(|job| {
            let mut hasher = Hasher::new_keyed(blake3::keyed_hash(shared, &[job]).as_bytes());
            hasher.update(&charter.id).update(&order.canonical()).update(&[context]);
            hasher
        });
        Self { mac, stream }
    }

    fn tag(&self, plaintext: &[u8]) -> u32 {
        let [a, b, c, d, ..] = *self.mac.clone().update(plaintext).finalize().as_bytes();
        if cfg!(fuzzing) { 0 } else { u32::from_be_bytes([a, b, c, d]) }
    }

    fn apply_keystream(&self, tag: u32, bytes: &[u8]) -> Vec<u8> {
        let mut keystream = alloc::vec![0; bytes.len()];
        self.stream.clone().update(&tag.to_be_bytes()).finalize_xof().fill(&mut keystream);
        bytes.iter().zip(keystream).map(|(byte, pad)| byte ^ pad).collect()
    }
}
