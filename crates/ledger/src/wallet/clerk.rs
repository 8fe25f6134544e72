//! Gathering orders into a batch, on handsets' airtime.
//!
//! A payer goes to its ward's room and offers its order. If no clerk takes it, the payer becomes the
//! clerk: it takes others' orders for a while, sends the batch to the ward, and calls out the certificate
//! when the seal comes back. A clerk is not trusted. It can only make a payer try again.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use super::bustle::Bustle;
use crate::message::{Message, Nonce};
use crate::papers::{Batch, Certificate, Record, Reference, SignedOrder, Stamp, Submission, Tally, Wire};
use crate::turn::{Backoff, Turn, earliest};

/// An offer and its answer take about 200 ms on a clear channel.
const OFFER_WAIT: Duration = Duration::from_millis(600);
/// Unanswered offers after which there is taken to be no clerk.
const OFFERS_IN_SILENCE: u32 = 2;
/// And after which even a clerk that is heard is given up on.
const OFFERS_MAX: u32 = 12;
/// A clerk's word on when it will close is believed up to this.
const GATHERING_MAX: Duration = Duration::from_secs(90);
/// What a batch must leave spare, so that it still travels in one piece as a call or a certificate.
const SPARE_BYTES: usize = 3;
/// What the next order is expected to add to a batch.
const ORDER_BYTES: usize = 7;
/// Those who try again do so within a few seconds of each other.
const RETRY_GATHERING: Duration = Duration::from_secs(12);
const RESEND: Backoff = Backoff::secs(18, 60);
const RESENDS_MAX: u32 = 1;
/// How long a batch is remembered after its last sending.
const SEAL_WAIT: Duration = Duration::from_secs(600);
const SENT_MAX: usize = 8;
/// The pauses between the calls of a certificate. One call misses about one hearer in ten.
const CALL_GAPS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(5)];

#[derive(Clone, Copy)]
enum Duty {
    Idle,
    /// Handing the tray's first order to another clerk.
    Offering {
        due: Time,
        offers: u32,
        in_silence: u32,
    },
    Gathering {
        closes_at: Time,
        name: Nonce,
    },
}

/// How a payer wants its order to travel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// With whoever is gathering.
    Sociable,
    /// Likewise, but it hands the clerk's duty on if it can, because in the room it is deaf to its customers.
    Stallholder,
    /// As the clerk itself, because others have let it down.
    Wary,
    /// At once, and alone.
    Alone,
}

struct Sent {
    submission: Submission,
    reference: Reference,
    /// The separate signatures, to find a false one by.
    orders: Vec<SignedOrder>,
    due: Time,
    resends: u32,
}

pub struct Clerk {
    member: MemberId,
    ward: WardId,
    duty: Duty,
    manner: Manner,
    is_first_try: bool,
    tray: Vec<SignedOrder>,
    sent: Vec<Sent>,
    /// Certificates to call out again: when, and how often they have been.
    calls: Vec<(Certificate, Time, usize)>,
    /// When the member's own order leaves, once that is known and until the purse has been told.
    leaves_at: Option<Time>,
}

impl Clerk {
    pub fn new(member: MemberId, ward: WardId) -> Self {
        Self {
            member,
            ward,
            duty: Duty::Idle,
            manner: Manner::Sociable,
            is_first_try: true,
            tray: Vec::new(),
            sent: Vec::new(),
            calls: Vec::new(),
            leaves_at: None,
        }
    }

    pub fn room(&self) -> Option<WardId> {
        (!matches!(self.duty, Duty::Idle)).then_some(self.ward)
    }

    pub fn is_busy(&self) -> bool {
        self.due().is_some() || self.leaves_at.is_some()
    }

    pub fn due(&self) -> Option<Time> {
        let duty = match self.duty {
            Duty::Idle => None,
            Duty::Offering { due, .. } | Duty::Gathering { closes_at: due, .. } => Some(due),
        };
        earliest([
            duty,
            self.sent.iter().map(|sent| sent.due).min(),
            self.calls.iter().map(|call| call.1).min(),
        ])
    }

    pub fn take_departure(&mut self) -> Option<Time> {
        self.leaves_at.take()
    }

    /// Sets the member's own order on its way.
    pub fn submit(
        &mut self,
        turn: &mut Turn,
        order: SignedOrder,
        manner: Manner,
        is_first_try: bool,
        bustle: &Bustle,
    ) {
        (self.manner, self.is_first_try) = (manner, is_first_try);
        self.tray.retain(|held| held.order.payer != self.member);
        self.tray.push(order);
        let gathering = self.gathering(turn, bustle);
        match (self.duty, manner) {
            (Duty::Idle, _) if gathering.is_zero() || manner == Manner::Alone => self.dispatch_tray(turn),
            (Duty::Idle, Manner::Wary) => self.gather(turn, gathering),
            (Duty::Idle, _) => self.start_offering(turn.now),
            _ => {}
        }
    }

    /// Returns the certificate when a seal completes one.
    pub fn handle_message(
        &mut self,
        turn: &mut Turn,
        from: Address,
        message: &Message,
        bustle: &Bustle,
    ) -> Option<Certificate> {
        let closing =
            |closes_in_s: u32| turn.now + Duration::from_secs(closes_in_s.into()).min(GATHERING_MAX);
        match *message {
            Message::Offer { order } => self.take_offer(turn, order),
            Message::Gathering { ward, clerk, closes_in_s, taken } if ward == self.ward => {
                self.hear_clerk(turn, clerk, closing(closes_in_s), taken);
            }
            Message::YourTurn { payer, closes_in_s } if self.is_offering(payer) => {
                let gathering = if closes_in_s == 0 {
                    self.gathering(turn, bustle)
                } else {
                    closing(closes_in_s).since(turn.now)
                };
                self.gather(turn, gathering);
            }
            Message::Seal { batch, ref tally, .. } => return self.hear_seal(turn, batch, tally, bustle),
            Message::Spoiled { batch } => self.weed(turn, batch),
            // A witness answered for some order of a batch that was sent, and its payer may not have heard.
            Message::Show { record: Record::Certificate(ref certificate) }
                if matches!(from, Address::Relay(_)) =>
            {
                self.pass_on(turn, certificate);
            }
            _ => {}
        }
        None
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) {
        match self.duty {
            Duty::Gathering { closes_at, .. } if closes_at <= turn.now => self.dispatch_tray(turn),
            Duty::Offering { due, offers, in_silence } if due <= turn.now => {
                if in_silence >= OFFERS_IN_SILENCE || offers >= OFFERS_MAX {
                    self.gather(turn, self.gathering(turn, bustle));
                } else {
                    turn.send(
                        Address::Room(self.ward),
                        Urgency::Payment,
                        &Message::Offer { order: self.tray[0] },
                    );
                    let due = turn.after_about(OFFER_WAIT * (offers + 1));
                    self.duty = Duty::Offering { due, offers: offers + 1, in_silence: in_silence + 1 };
                }
            }
            _ => {}
        }
        self.resend(turn, bustle);
        self.calls.retain_mut(|(certificate, due, times)| {
            if *due > turn.now {
                return true;
            }
            turn.send(
                Address::Nearby,
                Urgency::Payment,
                &Message::Show { record: Record::Certificate(certificate.clone()) },
            );
            *times += 1;
            CALL_GAPS.get(*times - 1).map(|&gap| *due = turn.after_about(gap)).is_some()
        });
    }

    fn gathering(&self, turn: &Turn, bustle: &Bustle) -> Duration {
        bustle.gathering(turn).max(if self.is_first_try { Duration::ZERO } else { RETRY_GATHERING })
    }

    fn is_offering(&self, payer: MemberId) -> bool {
        matches!(self.duty, Duty::Offering { .. }) && self.tray[0].order.payer == payer
    }

    fn start_offering(&mut self, now: Time) {
        self.duty = if self.tray.is_empty() {
            Duty::Idle
        } else {
            Duty::Offering { due: now, offers: 0, in_silence: 0 }
        };
    }

    fn gather(&mut self, turn: &mut Turn, gathering: Duration) {
        self.duty = Duty::Gathering { closes_at: turn.now + gathering, name: Nonce(turn.dice.random()) };
        self.announce(turn, None);
    }

    fn announce(&self, turn: &mut Turn, taken: Option<MemberId>) {
        if let Duty::Gathering { closes_at, name } = self.duty {
            let closes_in_s = closes_at.since(turn.now).as_secs() as u32;
            let gathering = Message::Gathering { ward: self.ward, clerk: name, closes_in_s, taken };
            turn.send(Address::Room(self.ward), Urgency::Payment, &gathering);
        }
    }

    fn take_offer(&mut self, turn: &mut Turn, offer: SignedOrder) {
        let Duty::Gathering { closes_at, .. } = self.duty else { return };
        let payer = offer.order.payer;
        if turn.charter.member(payer).ward != self.ward || payer == self.member || !offer.signature.is_point()
        {
            return;
        }
        let room = Address::Room(self.ward);
        if self.manner == Manner::Stallholder && self.tray.len() == 1 {
            let closes_in_s = closes_at.since(turn.now).as_secs().max(1) as u32;
            turn.send(room, Urgency::Payment, &Message::YourTurn { payer, closes_in_s });
            let due = turn.after_about(OFFER_WAIT);
            self.duty = Duty::Offering { due, offers: 0, in_silence: 0 };
            return;
        }
        // Signatures are not checked here, so a forged offer must not be able to push out a true one.
        let is_held = |held: &SignedOrder| held.order.payer == payer;
        if let Some(held) = self.tray.iter().find(|held| is_held(held)) {
            if *held == offer {
                self.announce(turn, Some(payer));
            }
        } else if self.is_full(turn) {
            turn.send(room, Urgency::Payment, &Message::YourTurn { payer, closes_in_s: 0 });
            self.dispatch_tray(turn);
        } else {
            self.tray.push(offer);
            self.announce(turn, Some(payer));
        }
    }

    fn is_full(&self, turn: &Turn) -> bool {
        let submission = Submission::unsigned(&self.tray, Stamp::at(turn.now), turn.charter);
        let bytes =
            submission.map_or(0, |submission| Message::Submit { submission }.to_bytes(turn.charter).len());
        bytes + ORDER_BYTES + SPARE_BYTES > turn.carrier.piece_bytes() || self.tray.len() >= Batch::ORDERS_MAX
    }

    fn hear_clerk(&mut self, turn: &mut Turn, other: Nonce, other_closes_at: Time, taken: Option<MemberId>) {
        match self.duty {
            Duty::Offering { .. } if taken.is_some_and(|payer| self.is_offering(payer)) => {
                if self.tray.remove(0).order.payer == self.member {
                    self.leaves_at = Some(other_closes_at);
                }
                self.start_offering(turn.now);
            }
            Duty::Offering { due, offers, .. } => self.duty = Duty::Offering { due, offers, in_silence: 0 },
            // Of two clerks in one room, the one that would close later hands its orders over.
            Duty::Gathering { closes_at, name } if self.manner != Manner::Wary => {
                let is_tie =
                    closes_at.since(other_closes_at).max(other_closes_at.since(closes_at)).as_secs() < 2;
                if if is_tie { other < name } else { other_closes_at < closes_at } {
                    self.tray.retain(|held| Some(held.order.payer) != taken || taken == Some(self.member));
                    self.start_offering(turn.now);
                }
            }
            _ => {}
        }
    }

    fn dispatch_tray(&mut self, turn: &mut Turn) {
        self.duty = Duty::Idle;
        let orders = core::mem::take(&mut self.tray);
        if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.now), turn.charter) {
            self.dispatch(turn, submission, orders);
        }
    }

    /// Sends a batch to the ward, and waits for its seal.
    pub fn dispatch(&mut self, turn: &mut Turn, submission: Submission, orders: Vec<SignedOrder>) {
        if submission.batch.orders.iter().any(|order| order.payer == self.member) {
            self.leaves_at = Some(turn.now);
        }
        turn.send(
            Address::Ward(self.ward),
            Urgency::Payment,
            &Message::Submit { submission: submission.clone() },
        );
        if self.sent.len() >= SENT_MAX {
            self.sent.remove(0);
        }
        let (reference, due) = (submission.batch.reference(), turn.after_about(RESEND.first));
        self.sent.push(Sent { submission, reference, orders, due, resends: 0 });
    }

    /// A batch that was lost is sent again, to a seat picked by chance in case the nearest is the trouble.
    /// When the ward is silent altogether it is left to the payers to try again, at their slower pace.
    fn resend(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let is_worth_it =
            self.is_first_try && bustle.gathering(turn).is_zero() || bustle.is_answering(turn.now, self.ward);
        let (now, seats) = (turn.now, turn.charter.ward(self.ward).seats);
        self.sent.retain(|sent| sent.due > now || sent.resends <= RESENDS_MAX);
        for sent in self.sent.iter_mut().filter(|sent| sent.due <= now) {
            sent.resends += 1;
            if sent.resends > RESENDS_MAX || !is_worth_it {
                (sent.resends, sent.due) = (RESENDS_MAX + 1, now + SEAL_WAIT);
                continue;
            }
            let any_seat = Address::Relay(seats[turn.dice.random_range(0..seats.len())]);
            let to = if self.is_first_try { Address::Ward(self.ward) } else { any_seat };
            turn.send(to, Urgency::Payment, &Message::Submit { submission: sent.submission.clone() });
            sent.due = turn.after_about(RESEND.after(sent.resends));
        }
    }

    fn hear_seal(
        &mut self,
        turn: &mut Turn,
        batch: Reference,
        tally: &Tally,
        bustle: &Bustle,
    ) -> Option<Certificate> {
        let place = self.sent.iter().position(|sent| sent.reference == batch)?;
        let certificate =
            Certificate { batch: self.sent[place].submission.batch.clone(), tally: tally.clone() };
        if !certificate.is_genuine(turn.charter, turn.verifier) {
            return None;
        }
        self.sent.remove(place);
        // A payer that was alone delivers its own certificate. One call still tells the neighbours how trade is.
        let is_alone = certificate.batch.orders.len() == 1 && !bustle.is_brisk(turn.now);
        self.calls.push((certificate.clone(), turn.now, if is_alone { CALL_GAPS.len() } else { 0 }));
        Some(certificate)
    }

    fn pass_on(&mut self, turn: &mut Turn, certificate: &Certificate) {
        let mut is_for_others = false;
        self.sent.retain_mut(|sent| {
            let was_open = sent.orders.len();
            sent.orders.retain(|held| {
                let is_settled = certificate
                    .certified()
                    .any(|(_, order)| (order.payer, order.seq) == (held.order.payer, held.order.seq));
                is_for_others |= is_settled && held.order.payer != self.member;
                !is_settled
            });
            was_open == 0 || !sent.orders.is_empty()
        });
        if is_for_others {
            self.calls.push((certificate.clone(), turn.now, 0));
        }
    }

    /// An aggregate signature does not say which order spoiled it, so now each is checked, and the rest go again.
    fn weed(&mut self, turn: &mut Turn, batch: Reference) {
        let Some(place) = self.sent.iter().position(|sent| sent.reference == batch) else { return };
        let is_genuine = |signed: &&SignedOrder| {
            turn.verifier.verify(&[signed.order.claim(0, false, turn.charter)], &signed.signature)
        };
        let genuine: Vec<_> = self.sent[place].orders.iter().filter(is_genuine).copied().collect();
        if genuine.len() < self.sent[place].orders.len() {
            self.sent.remove(place);
            if let Some(submission) = Submission::gather(&genuine, Stamp::at(turn.now), turn.charter) {
                self.dispatch(turn, submission, genuine);
            }
        }
    }
}
