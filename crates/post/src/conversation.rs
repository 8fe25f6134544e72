//! All that passes between a member of this household and one other member, sealed and unsealed.

use alloc::vec::Vec;

use harrow_base::bits::{Reader, Writer};
use harrow_base::radio::Purpose;
use harrow_base::{Dice, Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, Class, MemberId, Parcel, Tenancy, Tenure, Urgency};
use harrow_language::{Model, compress, expand};

use crate::Effects;
use crate::incoming::{Incoming, Letter};
use crate::lineage::Life;
use crate::outgoing::Outgoing;
use crate::pace::{Apart, Load, Pace};
use crate::seal::Seal;
use crate::store::Pair;
use crate::wire::{Chain, Context, DateS, Message, Unreadable};

pub struct Conversation {
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    /// Whether it holds anything that must not be forgotten: all but what unreadable parcels leave behind.
    pub is_real: bool,
    apart: Apart,
    /// Between the two homes.
    km: f32,
    hearing: Seal,
    /// That of the other member's key, which `hearing` opens.
    generation: u32,
    envelope: Envelope,
}

/// What a true message leaves for the post to do.
pub enum Heard {
    Nothing,
    /// We have turned to a life, so parcels that could not be read before are worth another try.
    Turned,
    Challenge(u32),
    /// The other member's account has been taken over. Its holder challenges too.
    TakenOver(DateS, Option<u32>),
}

/// What a conversation begins from, whenever in a run it is opened.
#[derive(Clone, Copy)]
pub struct Outset {
    pub life: Life,
    pub started: Time,
    /// That of its first challenge.
    pub nonce: u32,
}

struct Envelope {
    to: Address,
    /// The sender's place in their household, and the recipient's in theirs.
    names: Writer,
    saying: Seal,
}

impl Envelope {
    fn parcel(&self, message: &Message, body: &[u8], urgency: Urgency, purpose: Purpose) -> Parcel {
        let mut out = self.names.clone();
        message.emit(&mut out);
        self.saying.close(message, body, &mut out);
        let class = match message {
            Message::Ack(_) => Class::Ack,
            Message::Probe { .. } | Message::Report { .. } | Message::Refused(..) => Class::Query,
            Message::Text { .. }
            | Message::Challenge { .. }
            | Message::TakenOver { .. }
            | Message::Proof { .. }
            | Message::Follows { .. } => Class::Plain,
        };
        Parcel { to: self.to, urgency, class, purpose, bytes: out.finish() }
    }
}

fn names(charter: &Charter, pair: Pair) -> Writer {
    let mut names = Writer::new();
    for member in [pair.own, pair.peer] {
        let household = charter.handset(charter.member(member).handset).members;
        names.index(household.iter().take_while(|&&other| other != member).count(), household.len());
    }
    names
}

impl Conversation {
    pub fn new(
        charter: &Charter,
        secret: &Secret,
        pair: Pair,
        Outset { life, started, nonce }: Outset,
        tenancy: Tenancy,
        load: Load,
    ) -> Self {
        let handset = |member: MemberId| charter.member(member).handset;
        let names = names(charter, pair);
        let (saying, hearing) = Seal::both_ways(charter, secret, pair);
        let village = |member| &charter.survey.site(charter.handset(handset(member)).home).village;
        let apart = if handset(pair.own) == handset(pair.peer) {
            Apart::SameHandset
        } else if village(pair.own) == village(pair.peer) {
            Apart::SameVillage
        } else {
            Apart::Farther
        };
        let home = |member| charter.handset(handset(member)).home;
        let km = charter.survey.km(home(pair.own), home(pair.peer)) as f32;
        let pace = Pace::new(apart, km, load);
        Self {
            outgoing: Outgoing::new(pair, life, tenancy, pace),
            incoming: Incoming::new(pair, life, tenancy.tenure(), started, nonce, pace),
            is_real: false,
            apart,
            km,
            hearing,
            generation: charter.moves(pair.peer) as u32,
            envelope: Envelope { to: Address::Handset(handset(pair.peer)), names, saying },
        }
    }

    pub fn handle_load(&mut self, load: Load) {
        let pace = Pace::new(self.apart, self.km, load);
        (self.outgoing.pace, self.incoming.pace) = (pace, pace);
    }

    /// A household has grown, so a place in it may take another bit.
    pub fn readdress(&mut self, charter: &Charter, pair: Pair) {
        self.envelope.to = Address::Handset(charter.member(pair.peer).handset);
        self.envelope.names = names(charter, pair);
    }

    pub fn reseal(&mut self, charter: &Charter, secret: &Secret, pair: Pair) {
        (self.envelope.saying, self.hearing) = Seal::both_ways(charter, secret, pair);
        self.generation = charter.moves(pair.peer) as u32;
    }

    /// `input` has been read as far as the names.
    pub fn handle(
        &mut self,
        now: Time,
        mut input: Reader,
        age: Option<Duration>,
        language: &Model,
        effects: &mut Effects,
    ) -> Result<Heard, Unreadable> {
        let context = Context {
            expected: self.incoming.expected(),
            tenure: self.incoming.expected_tenure(),
            highest: self.incoming.reached.highest(),
            latest: self.incoming.reached.latest(),
            authors: &self.incoming.authors(),
            sent: self.outgoing.sent(),
            nonce: self.incoming.nonce(),
        };
        let message = Message::parse(&mut input, &context)?;
        let body: Vec<u8> =
            self.hearing.open(&message, &mut input).map_err(|_| message.unreadable(&context))?;
        self.is_real = true;
        match message {
            Message::Text { at, tenure: _, chain, ack, key, waited_min } => {
                let (body, is_heeded) = (expand(&body, language)?, self.incoming.listens_to(at.life));
                if let Some(ack) = ack {
                    self.outgoing.handle_ack(now, ack.position, effects);
                }
                if !is_heeded && !self.incoming.turn_unasked(now, at, chain, age) {
                    return Err(Unreadable::Unproven);
                }
                // A life that inherits a text may not know how long that has waited.
                let waited_min = waited_min.or((chain != Chain::Inherits).then_some(0));
                let age = age.zip(waited_min).map(|(age, it)| age + Duration::from_secs(60) * it);
                self.incoming.handle_text(
                    now,
                    at.position,
                    Letter { body, key, heard_at: now, age },
                    effects,
                );
                if !is_heeded {
                    return Ok(Heard::Turned);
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
            Message::Refused(ack, refusal) => {
                if let Some(answer) = self.outgoing.handle_refusal(now, ack.position, refusal, effects) {
                    self.say(&answer, effects);
                }
            }
            Message::Follows { at, latest } => {
                self.incoming.handle_follows(now, at.position, latest, effects)
            }
            Message::Challenge { nonce } => return Ok(Heard::Challenge(nonce)),
            Message::TakenOver { date_s, nonce } => return Ok(Heard::TakenOver(date_s, nonce)),
            Message::Proof { lineage, unacked, standing, .. } => {
                // A thief can claim any takeover, but must not outrank the member's next key.
                let highest =
                    standing.earlier.iter().filter_map(|&(_, it)| it).fold(standing.tenure, Ord::max);
                if highest.generation > self.generation {
                    return Err(Unreadable::Useless);
                }
                self.incoming.handle_proof(now, lineage, unacked, standing, effects);
                return Ok(Heard::Turned);
            }
        }
        Ok(Heard::Nothing)
    }

    /// Sends a challenge, a proof or an answer. A text is waiting on it.
    pub fn say(&self, message: &Message, effects: &mut Effects) {
        effects.parcels.push(self.envelope.parcel(message, &[], Urgency::Text, Purpose::Upkeep));
    }

    pub fn send_what_is_due(
        &mut self,
        now: Time,
        date: Option<Time>,
        takeover: Option<(Tenure, DateS)>,
        language: &Model,
        dice: &mut Dice,
        effects: &mut Effects,
    ) {
        self.outgoing.renew_if_spent(now, dice, effects);
        while let Some(text) = self.outgoing.poll_departure(now, date) {
            // An ack for a life that has ended makes its text unreadable, so a second try carries none.
            let (ack, purpose) = if text.is_first {
                (self.incoming.take_riding_ack(), Purpose::Texts)
            } else {
                (None, Purpose::Retries)
            };
            let message = Message::Text {
                at: text.at,
                tenure: text.tenure,
                chain: text.chain,
                ack,
                key: text.key,
                waited_min: text.waited_min,
            };
            let parcel =
                self.envelope.parcel(&message, &compress(&text.body, language), Urgency::Text, purpose);
            text.parcel.clone_from(&parcel.bytes);
            effects.parcels.push(parcel);
        }
        if let Some(challenge) = self.incoming.poll_challenge(now, takeover, dice) {
            self.say(&challenge, effects);
        }
        if let Some((probe, urgency)) = self.outgoing.poll_probe(now) {
            effects.parcels.push(self.envelope.parcel(&probe, &[], urgency, Purpose::Retries));
        }
        if let Some((answer, urgency)) = self.incoming.poll_message(now) {
            effects.parcels.push(self.envelope.parcel(&answer, &[], urgency, Purpose::Acks));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.outgoing.poll_timeout().into_iter().chain(self.incoming.poll_timeout()).min()
    }
}
