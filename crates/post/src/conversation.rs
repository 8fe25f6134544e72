//! All that passes between a member of this household and one other member, sealed and unsealed.

use alloc::vec::Vec;

use harrow_base::bits::{Reader, Writer};
use harrow_base::radio::Purpose;
use harrow_base::{Dice, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, Class, MemberId, Parcel};

use crate::Effects;
use crate::compress::{compress, expand};
use crate::incoming::Incoming;
use crate::lineage::Life;
use crate::outgoing::Outgoing;
use crate::pace::Pace;
use crate::seal::Seal;
use crate::store::Pair;
use crate::wire::{Context, Message, Unreadable};

pub struct Conversation {
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    /// Whether it holds anything that must not be forgotten: all but what unreadable parcels leave behind.
    pub is_real: bool,
    pair: Pair,
    hearing: Seal,
    envelope: Envelope,
}

/// What a true message leaves for the post to do.
pub enum Heard {
    Nothing,
    /// Parcels that could not be read before are worth another try. It may have challenged in turn.
    Proof {
        challenge: Option<u32>,
    },
    Challenge(u32),
    /// A challenge, with a text that must wait unless its life is the one that we listen to.
    Greeting {
        nonce: u32,
        is_proven: bool,
    },
}

struct Envelope {
    to: Address,
    /// The sender's place in their household, and the recipient's in theirs.
    names: Writer,
    saying: Seal,
}

impl Envelope {
    fn parcel(&self, message: &Message, body: &[u8], class: Class, purpose: Purpose) -> Parcel {
        let mut out = self.names.clone();
        message.emit(&mut out);
        self.saying.close(message, body, &mut out);
        Parcel::new(self.to, class, purpose, out.finish())
    }
}

fn names(charter: &Charter, pair: Pair) -> Writer {
    let mut names = Writer::new();
    for member in [pair.own, pair.peer] {
        let household = &charter.handset(charter.member(member).handset).members;
        names.index(household.iter().take_while(|&&other| other != member).count(), household.len());
    }
    names
}

impl Conversation {
    pub fn new(charter: &Charter, secret: &Secret, pair: Pair, life: Life, pace: Pace) -> Self {
        let handset = |member: MemberId| charter.member(member).handset;
        let names = names(charter, pair);
        let (saying, hearing) = Seal::both_ways(charter, secret, pair);
        Self {
            outgoing: Outgoing::new(pair, life, pace),
            incoming: Incoming::new(pair, life, pace),
            is_real: false,
            pair,
            hearing,
            envelope: Envelope { to: Address::Handset(handset(pair.peer)), names, saying },
        }
    }

    pub fn set_pace(&mut self, pace: Pace) {
        (self.outgoing.pace, self.incoming.pace) = (pace, pace);
    }

    /// A household has grown, so a place in it may take another bit.
    pub fn readdress(&mut self, charter: &Charter, pair: Pair) {
        self.envelope.to = Address::Handset(charter.member(pair.peer).handset);
        self.envelope.names = names(charter, pair);
    }

    pub fn reseal(&mut self, charter: &Charter, secret: &Secret, pair: Pair) {
        (self.envelope.saying, self.hearing) = Seal::both_ways(charter, secret, pair);
    }

    /// `input` has been read as far as the names.
    pub fn handle(
        &mut self,
        now: Time,
        mut input: Reader,
        effects: &mut Effects,
    ) -> Result<Heard, Unreadable> {
        let context = Context {
            expected: self.incoming.expected(),
            sent: self.outgoing.sent(),
            nonce: self.incoming.nonce(),
        };
        let message = Message::parse(&mut input, &context)?;
        let body: Vec<u8> = self.hearing.open(&message, &mut input).map_err(|_| message.unreadable())?;
        self.is_real = true;
        match message {
            Message::Text { at, ack } => {
                self.incoming.handle_text(now, at.position, expand(&body)?, effects);
                if let Some(ack) = ack {
                    self.outgoing.handle_ack(now, ack.position, effects);
                }
            }
            Message::Ack(ack) => self.outgoing.handle_ack(now, ack.position, effects),
            Message::Probe { unacked, pressing, .. } => {
                self.incoming.handle_probe(now, unacked, pressing, effects);
                if !self.incoming.knows_next_author() {
                    return Err(Unreadable::Unproven);
                }
            }
            Message::Report { ack, wanted } => {
                self.outgoing.handle_report(now, ack.position, wanted, effects)
            }
            Message::Challenge { nonce } => return Ok(Heard::Challenge(nonce)),
            Message::Greeting { at } => {
                let is_proven = context.expected.is_some_and(|expected| expected.life == at.life);
                if is_proven {
                    self.incoming.handle_text(now, at.position, expand(&body)?, effects);
                }
                return Ok(Heard::Greeting { nonce: at.life.0, is_proven });
            }
            Message::Proof { lineage, unacked, challenge, .. } => {
                self.incoming.handle_proof(now, lineage, unacked, effects);
                return Ok(Heard::Proof { challenge });
            }
        }
        Ok(Heard::Nothing)
    }

    /// Sends a challenge, a proof, or both in one message. A text is waiting on either.
    pub fn say(&self, nonce: Option<u32>, mut proof: Option<Message>, effects: &mut Effects) {
        if let Some(Message::Proof { challenge, .. }) = &mut proof {
            *challenge = nonce;
        }
        if let Some(message) = proof.or(nonce.map(|nonce| Message::Challenge { nonce })) {
            effects.parcels.push(self.envelope.parcel(&message, &[], Class::Standard, Purpose::Upkeep));
        }
    }

    pub fn send_what_is_due(&mut self, now: Time, dice: &mut Dice, effects: &mut Effects) {
        while let Some(text) = self.outgoing.poll_departure(now) {
            // An ack for a life that has ended makes its text unreadable, so a second try carries none.
            let (ack, purpose) = if text.is_first {
                (self.incoming.take_riding_ack(), Purpose::Texts)
            } else {
                (None, Purpose::Retries)
            };
            // A handshake is coming in any case, and a greeting lets it serve the reply as well.
            let message = if !self.incoming.is_listening() && self.incoming.may_challenge(now, true) {
                self.incoming.challenge(now, dice);
                Message::Greeting { at: text.at }
            } else {
                effects.cancelled.extend(ack.map(|_| self.pair.ack_key()));
                Message::Text { at: text.at, ack }
            };
            let parcel = self.envelope.parcel(&message, &compress(text.body), Class::Standard, purpose);
            text.parcel.clone_from(&parcel.bytes);
            effects.parcels.push(parcel);
        }
        if let Some((probe, class)) = self.outgoing.poll_probe(now) {
            let parcel = self.envelope.parcel(&probe, &[], class, Purpose::Retries);
            effects.parcels.push(Parcel { key: Some(self.pair.probe_key()), ..parcel });
        }
        if let Some((answer, class)) = self.incoming.poll_message(now) {
            // A report may ask for texts, which a later ack would not.
            let key = matches!(answer, Message::Ack(_)).then(|| self.pair.ack_key());
            effects.cancelled.push(self.pair.ack_key());
            effects.parcels.push(Parcel { key, ..self.envelope.parcel(&answer, &[], class, Purpose::Acks) });
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.outgoing.poll_timeout().into_iter().chain(self.incoming.poll_timeout()).min()
    }
}
