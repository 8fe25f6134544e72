//! Seeing a certified payment to its payee. The payer keeps the certificate, and goes on showing it,
//! until the payee's own receipt comes. It goes on sending the sale link until a receipt covers that too.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, MemberId, Urgency};
use rand::Rng;

use super::bustle::Bustle;
use super::narrow;
use super::reading::Attendance;
use super::receipts::{ReceiptTags, urgency_of_answer};
use crate::message::{Message, Nonce};
use crate::papers::{Certificate, Memo, Order, Record, SaleLink};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn, rest_after};

const DELIVERIES: Table<(MemberId, Seq), Row> = Table::new(0x22);
type Row = (Order, Certificate, Option<RequestId>, Option<Memo>);

/// A payment that a lost handset made has most likely arrived, and the blank one's first airtime is for the next.
const FORGOTTEN_WAIT: Duration = Duration::from_secs(300);
const AGAIN: Backoff = Backoff::secs(8, 90);
/// A payee that has been silent for this many tries, or this long, is probably switched off, and is tried only rarely.
const PROMPT_TRIES: u32 = 16;
const PROMPT_SPELL: Duration = Duration::from_secs(1800);
/// A handset that has just started earns a try within this many of the shortest waits.
const PUT_OFFS_MAX: u32 = 8;
const SLOW_AGAIN: Duration = Duration::from_secs(600);
/// Behind a backlog it is tried after half its silence, up to this. A storm leaves thousands of payers asking.
const BACKLOG_AGAIN_MAX: Duration = Duration::from_secs(10_800);
/// While the ledger's parcels are jammed, a try that went as a text is taken to be in a queue for this long.
const JAM_WAIT: Duration = Duration::from_secs(12 * 3600);
/// Below this scarcity the relays have no queue that a question could add to.
const AT_REST: f32 = 0.125;
/// Where trade is brisk the payee is almost surely in earshot, so only one try in this many troubles the
/// relays. In a throng it is fewer still.
const TRIES_PER_SEARCH: u32 = 2;
const THRONG_TRIES_PER_SEARCH: u32 = 8;
/// Between two questions that go back to a market by way of the relays.
const SEARCH_AGAIN: Backoff = Backoff::secs(60, 900);
/// And any two tries that go by way of the relays: the last relay keeps looking for about this long.
const SEARCH_WAIT_MIN: Duration = Duration::from_secs(20);
/// The same for a payer who has come home from a market, into which a lone certificate waits behind the batches.
const MARKET_DAY_WAIT_MIN: Duration = Duration::from_secs(600);
/// A payee who lives nearer another market is asked this often in earshot, in case they have come to this one.
const FAR_PAYEE_CALLS: u32 = 2;
/// Between two tries at such a payee. Each queues behind the trade of both markets, and a question that overtakes the
/// certificate has it sent twice. See `journal/growth.md`.
const FAR_AGAIN: Backoff = Backoff::secs(5400, 10_800);
/// While the relays round a market are queueing, such a try waits on the handset, and looks again after this.
const FAR_HOLD_BACK: Duration = Duration::from_secs(240);
/// A link that a receipt has shown to be missing is said promptly so often in a throng, and then rarely.
const LINK_CALLS: u32 = 3;
/// Elsewhere it goes by relays. Some relays never stop queueing, so it is put off for them only so often.
const LINK_PUT_OFFS_MAX: u32 = 6;
/// A jam, in which it would take hours and hold up payments and texts, is waited out for about a day.
const LINK_JAM_PUT_OFFS_MAX: u32 = 100;
const LINK_AGAIN: Backoff = Backoff::secs(15, 10_800);
/// A payee who has left the exchange is tried so many times more, which is most of a day, in case their handset is still on.
const PARTING_TRIES: u32 = 48;

struct Delivery {
    order: Order,
    certificate: Certificate,
    payee: MemberId,
    /// A payee cannot tell where a guest is, unless it is shown the certificate.
    is_from_guest: bool,
    /// `None` for a payment that was keyed in on another device, or forgotten, or is already shown as completed.
    request: Option<RequestId>,
    link: Option<(Memo, SaleLink)>,
    receipt: ReceiptTags,
    due: Time,
    tries: u32,
    /// The tries that troubled the relays.
    searches: u32,
    first_search_at: Option<Time>,
    /// When a try last went as a text. Relays keep such a one until its turn comes.
    queued_at: Option<Time>,
    /// Until when the last try is taken to be in a backlog, unless that clears sooner.
    backlogged_until: Time,
    /// Whether a try has met queues. Those in another ward can last for hours after the relays in earshot have come to rest.
    may_queue_afar: bool,
    /// How often a try was put off for want of airtime.
    put_offs: u32,
    /// How often the link has been put off for the relays' sake since it last went by them.
    link_put_offs: u32,
    /// Whether the payee has been asked for the receipt, and has yet to say that they lack the certificate.
    has_asked: bool,
    /// The tries since the payee was heard to have left.
    parting_tries: u32,
}

impl Delivery {
    fn show(&self) -> Message {
        Message::Show { record: Record::Certificate(self.certificate.clone()) }
    }

    fn send(&mut self, turn: &mut Turn, to: Address, urgency: Urgency, message: &Message) {
        self.queued_at = (urgency == Urgency::Text).then_some(turn.now);
        turn.send(to, urgency, message);
    }

    fn is_in_queue(&self, turn: &Turn) -> bool {
        let is_at_rest = turn.carrier.scarcity() < AT_REST && !turn.is_any_jam_on();
        turn.carrier.is_jammed() && self.queued_at.is_some_and(|at| turn.now.since(at) < JAM_WAIT)
            || (turn.is_queueing() || self.may_queue_afar && !is_at_rest) && turn.now < self.backlogged_until
    }

    fn silence(&self, now: Time) -> Duration {
        self.first_search_at.map_or(Duration::ZERO, |at| now.since(at))
    }

    /// Whether it was paid at a market, to a payee who is most likely at another.
    fn is_far(&self, turn: &Turn, payer: MemberId, bustle: &Bustle) -> bool {
        !turn.charter.share_market(payer, self.payee) && self.was_called(turn, bustle) && !self.is_from_guest
    }

    fn was_called(&self, turn: &Turn, bustle: &Bustle) -> bool {
        bustle.is_at_market(turn) || self.certificate.batch.is_from_market()
    }

    /// A far payee has not heard the certificate called out, so it is shown once, and after that asked after.
    fn try_afar(&mut self, turn: &mut Turn, payer: MemberId, seq: Seq, bustle: &Bustle) -> Duration {
        if bustle.is_at_market(turn) && turn.is_queueing() {
            return FAR_HOLD_BACK;
        }
        let searches = self.searches;
        self.search_as_text(turn, payer, seq, searches > 0);
        FAR_AGAIN.after(searches)
    }

    /// After a market that was overloaded, thousands do this at once, and the relays queue for hours.
    fn try_from_home(&mut self, turn: &mut Turn, payer: MemberId, seq: Seq, bustle: &Bustle) -> Duration {
        let searches = self.searches;
        let is_likely_held = self.tries > 0 || self.was_called(turn, bustle) && bustle.has_just_left(turn);
        self.search_as_text(turn, payer, seq, is_likely_held && !self.is_from_guest);
        if !bustle.is_aftermath(turn) {
            // It is the jam that keeps the next try back, and a small valley's can be over long before an hour is.
            return SLOW_AGAIN;
        }
        narrow::SEARCH_AGAIN.after(if turn.carrier.scarcity() < AT_REST { 0 } else { searches })
    }

    /// One try by way of the relays, sharing frames with the texts.
    fn search_as_text(&mut self, turn: &mut Turn, payer: MemberId, seq: Seq, only_asks: bool) {
        self.has_asked = only_asks;
        let to = Address::Handset(turn.charter.member(self.payee).handset);
        self.send(turn, to, Urgency::Text, &self.ask_or_show(payer, seq));
        (self.tries, self.searches) = (self.tries + 1, self.searches + 1);
    }

    fn ask_or_show(&self, payer: MemberId, seq: Seq) -> Message {
        match &self.link {
            Some((_, link)) if self.has_asked => {
                Message::Link { order: self.order, link: link.clone(), wants_receipt: true }
            }
            _ if self.has_asked => Message::WantReceipt { payer, seq, payee: self.payee },
            _ => self.show(),
        }
    }

    /// The link, if that is all that the payee lacks. Only a payment that was keyed in here has one.
    fn owed_link(&self) -> Option<&SaleLink> {
        self.link.as_ref().filter(|_| self.request.is_none()).map(|(_, link)| link)
    }

    /// A restart forgets the count, so the first try since the start also goes by the certificate's age.
    fn has_link_waited_out_jam(&self, turn: &Turn) -> bool {
        let age = turn.date().since(self.certificate.batch.stamp.time());
        self.link_put_offs >= LINK_JAM_PUT_OFFS_MAX
            || self.searches == 0 && age >= SLOW_AGAIN * LINK_JAM_PUT_OFFS_MAX * 3 / 2
    }

    /// No money waits for a link, but its sale does not show as paid without it. In a throng it is only said in earshot.
    fn send_link_again(&mut self, turn: &mut Turn, link: SaleLink, bustle: &Bustle) -> Duration {
        let (order, payee) = (self.order, turn.charter.member(self.payee).handset);
        if bustle.is_at_market(turn) {
            let message = Message::Link { order, link, wants_receipt: false };
            turn.send(Address::InEarshot(payee), Urgency::Payment, &message);
            self.tries += 1;
            let soon = if narrow::is_throng(turn) { narrow::LINK_WAIT } else { AGAIN.after(self.tries) };
            return if self.tries <= LINK_CALLS { soon } else { SLOW_AGAIN };
        } else if turn.is_queueing() && self.link_put_offs < LINK_PUT_OFFS_MAX
            || turn.is_any_jam_on() && !self.has_link_waited_out_jam(turn)
        {
            self.link_put_offs += 1;
            return SLOW_AGAIN;
        }
        self.send(
            turn,
            Address::Handset(payee),
            Urgency::Text,
            &Message::Link { order, link, wants_receipt: true },
        );
        // All the links that have waited leave together, and so may queue for as long as one to a far market.
        let may_queue = self.link_put_offs > 0 || self.was_called(turn, bustle);
        (self.has_asked, self.searches, self.link_put_offs) = (true, self.searches + 1, 0);
        let wait = LINK_AGAIN.after(self.searches);
        if may_queue { wait.max(FAR_AGAIN.first) } else { wait }
    }

    /// Shows the certificate or asks for the receipt, and says how long to wait for that.
    fn try_again(&mut self, turn: &mut Turn, payer: MemberId, seq: Seq, bustle: &Bustle) -> Duration {
        if self.is_in_queue(turn) && !bustle.is_at_market(turn) {
            return SLOW_AGAIN;
        }
        if let Some(link) = self.owed_link() {
            return self.send_link_again(turn, link.clone(), bustle);
        }
        let is_far = self.is_far(turn, payer, bustle);
        if is_far && (self.tries >= FAR_PAYEE_CALLS || !bustle.is_at_market(turn)) {
            return self.try_afar(turn, payer, seq, bustle);
        }
        // A certificate that set out as a payment would starve on the way, and the next question would overtake it.
        let is_left_over =
            turn.carrier.is_jammed() && bustle.was_thronged(turn.now) && !self.was_called(turn, bustle);
        if is_left_over || bustle.is_aftermath(turn) && !bustle.is_at_market(turn) {
            return self.try_from_home(turn, payer, seq, bustle);
        }
        let handset = turn.charter.member(self.payee).handset;
        let is_at_market = bustle.is_at_market(turn);
        let per_search = if is_at_market { THRONG_TRIES_PER_SEARCH } else { TRIES_PER_SEARCH };
        let is_near =
            (is_at_market || bustle.is_brisk(turn.now)) && !(self.tries + 1).is_multiple_of(per_search);

        // What was called out at a market has all but surely reached its payee, and only the receipt is missing.
        let was_called = self.was_called(turn, bustle);
        self.may_queue_afar |= turn.is_queueing() && turn.charter.wards.len() > 1;
        let is_overdue = self.tries >= PROMPT_TRIES
            || self.silence(turn.now) >= PROMPT_SPELL
            || (turn.is_backlogged() || turn.carrier.is_jammed()) && self.searches > 0 && !is_near;
        // And what was shown behind queues is most likely in one, or else its receipt is.
        let may_be_queued = self.searches > 0 && turn.is_queueing();
        self.has_asked = (was_called || is_overdue || may_be_queued) && !self.is_from_guest;
        let message = self.ask_or_show(payer, seq);
        let to = if is_near { Address::InEarshot(handset) } else { Address::Handset(handset) };
        // Thirty payers may be waiting for the batch that this would hold up.
        let can_wait = !is_near && (is_overdue || was_called);
        self.send(turn, to, if can_wait { Urgency::Text } else { Urgency::Payment }, &message);
        if is_overdue && (turn.is_backlogged() || self.may_queue_afar) {
            self.backlogged_until = turn.after_about((self.silence(turn.now) / 2).min(BACKLOG_AGAIN_MAX));
        }
        let wait = if is_overdue {
            SLOW_AGAIN
        } else if narrow::is_throng(turn) {
            narrow::ASK_GAP
        } else if is_near {
            AGAIN.after(self.tries) + bustle.receipt_spread(turn.now)
        } else if was_called && !is_at_market || turn.is_queueing() && self.searches > 0 {
            turn.allow_for_queues(SEARCH_AGAIN.after(self.searches))
        } else {
            turn.allow_for_queues(AGAIN.after(self.tries))
        };
        (self.tries, self.searches) = (self.tries + 1, self.searches + u32::from(!is_near));
        if is_near {
            return wait;
        }
        wait.max(if bustle.was_thronged(turn.now) && !is_at_market {
            MARKET_DAY_WAIT_MIN
        } else {
            SEARCH_WAIT_MIN
        })
        .max(rest_after(turn.now.since(*self.first_search_at.get_or_insert(turn.now))))
    }
}

fn make_link(turn: &Turn, order: &Order, memo: Memo, secret: &Secret) -> Option<(Memo, SaleLink)> {
    SaleLink::make(order, &memo, secret, turn.charter).map(|link| (memo, link))
}

pub struct Deliveries {
    payer: MemberId,
    open: BTreeMap<Seq, Delivery>,
    pub attendance: Attendance,
}

impl Deliveries {
    pub fn load(turn: &Turn, payer: MemberId, secret: &Secret, disk: &Disk) -> Result<Self, Damaged> {
        let mut deliveries = Self { payer, open: BTreeMap::new(), attendance: Attendance::default() };
        for (_, row) in DELIVERIES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == payer) {
            if !row.1.batch.orders.iter().all(|order| order.is_listed(turn.charter)) {
                return Err(DELIVERIES.damaged());
            }
            deliveries.open(turn, secret, row, turn.now);
        }
        Ok(deliveries)
    }

    pub fn add(
        &mut self,
        turn: &mut Turn,
        secret: &Secret,
        order: Order,
        certificate: Certificate,
        known: Option<(RequestId, Option<Memo>)>,
        bustle: &Bustle,
    ) {
        let (request, memo) = known.unzip();
        let due = if request.is_none() && turn.is_dry() {
            turn.after_about(FORGOTTEN_WAIT)
        } else if narrow::is_throng(turn) {
            turn.after_about(narrow::RECEIPT_WAIT)
        } else if bustle.is_called_out(turn, &certificate) {
            let place = certificate.order_of(self.payer, order.seq).map_or(0, |(place, _)| place);
            let read_by = self.attendance.plan(turn, &certificate.batch, place, bustle.is_rush(turn.now));
            read_by + bustle.receipt_spread(turn.now).mul_f32(turn.dice.random_range(0.0..0.5))
        } else {
            turn.now
        };
        let row = (order, certificate, request, memo.flatten());
        DELIVERIES.put(turn.writes(), &(self.payer, order.seq), &row);
        self.open(turn, secret, row, due);
    }

    fn open(&mut self, turn: &Turn, secret: &Secret, row: Row, due: Time) {
        let (order, certificate, request, memo) = row;
        if let Some((payee, _)) = order.payment() {
            let receipt = ReceiptTags::of(&order, secret, payee, turn.charter);
            let link = memo.and_then(|memo| make_link(turn, &order, memo, secret));
            self.open.insert(
                order.seq,
                Delivery {
                    order,
                    certificate,
                    link,
                    payee,
                    is_from_guest: order.is_from_guest(),
                    request,
                    receipt,
                    due,
                    tries: 0,
                    searches: 0,
                    first_search_at: None,
                    queued_at: None,
                    backlogged_until: Time::ZERO,
                    may_queue_afar: false,
                    put_offs: 0,
                    link_put_offs: 0,
                    has_asked: false,
                    parting_tries: 0,
                },
            );
        }
    }

    /// Expects each receipt under the key that its payee has now.
    pub fn rekey(&mut self, turn: &Turn, secret: &Secret) {
        for delivery in self.open.values_mut() {
            delivery.receipt = ReceiptTags::of(&delivery.order, secret, delivery.payee, turn.charter);
            delivery.link =
                delivery.link.take().and_then(|(memo, _)| make_link(turn, &delivery.order, memo, secret));
        }
    }

    /// If the receipt is for a delivery, returns the request that it completes.
    pub fn hear_receipt(&mut self, turn: &mut Turn, tag: Nonce) -> Option<Option<RequestId>> {
        let (&seq, delivery) = self.open.iter_mut().find(|(_, delivery)| delivery.receipt.contains(tag))?;
        let request = delivery.request.take();
        if let Some((memo, _)) = delivery.link.as_ref().filter(|_| tag != delivery.receipt.with_link) {
            if request.is_some() {
                let row = (delivery.order, delivery.certificate.clone(), None, Some(memo.clone()));
                DELIVERIES.put(turn.writes(), &(self.payer, seq), &row);
                (delivery.due, delivery.tries, delivery.searches) = (turn.now, 0, 0);
            }
        } else {
            self.open.remove(&seq);
            DELIVERIES.remove(turn.writes(), &(self.payer, seq));
        }
        if self.are_receipted() {
            self.attendance.call_off();
        }
        Some(request)
    }

    pub fn hear_missed(&mut self, turn: &mut Turn, from: Address, payer: MemberId, seq: Seq) {
        if let Some(delivery) = self.open.get_mut(&seq).filter(|it| payer == self.payer && it.has_asked)
            && from.handset() == Some(turn.charter.member(delivery.payee).handset)
        {
            delivery.has_asked = false;
            delivery.due = delivery.due.max(turn.now + rest_after(delivery.silence(turn.now)));
            let payee = Address::Handset(turn.charter.member(delivery.payee).handset);
            let urgency = urgency_of_answer(turn, payer, delivery.payee, from);
            delivery.send(turn, payee, urgency, &delivery.show());
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let now = turn.now;
        self.attendance.handle_timeout(now);
        for (&seq, delivery) in self.open.iter_mut().filter(|(_, delivery)| delivery.due <= now) {
            // The last try may not have left yet.
            if delivery.tries > 0 && turn.is_dry() && delivery.put_offs < PUT_OFFS_MAX {
                (delivery.due, delivery.put_offs) = (now + AGAIN.first, delivery.put_offs + 1);
                continue;
            }
            let wait = delivery.try_again(turn, self.payer, seq, bustle);
            delivery.due = turn.after_about(wait);
            delivery.parting_tries =
                if turn.charter.has_left(delivery.payee) { delivery.parting_tries + 1 } else { 0 };
        }
    }

    /// Lets go of what is owed to members who have left and are silent, and returns its requests. A member leaves only
    /// at a balance of zero, which counted these payments. Should they come back, the witnesses have kept the certificates.
    pub fn give_up_on_leavers(&mut self, turn: &mut Turn) -> Vec<RequestId> {
        let mut requests = Vec::new();
        for (seq, delivery) in self.open.extract_if(.., |_, it| it.parting_tries > PARTING_TRIES) {
            DELIVERIES.remove(turn.writes(), &(self.payer, seq));
            requests.extend(delivery.request);
        }
        requests
    }

    pub fn due(&self) -> Option<Time> {
        self.open.values().map(|delivery| delivery.due).chain(self.attendance.due()).min()
    }

    /// Whether every payee holds their certificate, though some may lack the link.
    pub fn are_receipted(&self) -> bool {
        self.open.values().all(|delivery| delivery.owed_link().is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }
}
