//! Seeing a certified payment to its payee: when, and by which way, the payer shows what the ledger says that it owes.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency};
use harrow_ledger::wallet::{Delivery, Payer, Receipted};
use rand::Rng;

use super::bustle::Bustle;
use super::narrow;
use super::reading::Attendance;
use super::receipts::urgency_of_answer;
use crate::message::Message;
use crate::papers::{Order, Record, SaleLink};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn, rest_after};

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

/// The tries at one delivery since the start.
#[derive(Default)]
struct Tries {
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

fn show(owed: &Delivery) -> Message {
    Message::Show { record: Record::Certificate(owed.certificate.clone()) }
}

/// Whether it was paid at a market, to a payee who is most likely at another. A payee cannot tell where a guest is, unless it is
/// shown the certificate.
fn is_far(turn: &Turn, owed: &Delivery, bustle: &Bustle) -> bool {
    !turn.charter.share_market(owed.order.payer, owed.payee)
        && was_called(turn, owed, bustle)
        && !owed.order.is_from_guest()
}

fn was_called(turn: &Turn, owed: &Delivery, bustle: &Bustle) -> bool {
    bustle.is_at_market(turn) || owed.certificate.batch.is_from_market()
}

impl Tries {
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

    /// A far payee has not heard the certificate called out, so it is shown once, and after that asked after.
    fn try_afar(&mut self, turn: &mut Turn, owed: &Delivery, bustle: &Bustle) -> Duration {
        if bustle.is_at_market(turn) && turn.is_queueing() {
            return FAR_HOLD_BACK;
        }
        let searches = self.searches;
        self.search_as_text(turn, owed, searches > 0);
        FAR_AGAIN.after(searches)
    }

    /// After a market that was overloaded, thousands do this at once, and the relays queue for hours.
    fn try_from_home(&mut self, turn: &mut Turn, owed: &Delivery, bustle: &Bustle) -> Duration {
        let searches = self.searches;
        let is_likely_held = self.tries > 0 || was_called(turn, owed, bustle) && bustle.has_just_left(turn);
        self.search_as_text(turn, owed, is_likely_held && !owed.order.is_from_guest());
        if !bustle.is_aftermath(turn) {
            // It is the jam that keeps the next try back, and a small valley's can be over long before an hour is.
            return SLOW_AGAIN;
        }
        narrow::SEARCH_AGAIN.after(if turn.carrier.scarcity() < AT_REST { 0 } else { searches })
    }

    /// One try by way of the relays, sharing frames with the texts.
    fn search_as_text(&mut self, turn: &mut Turn, owed: &Delivery, only_asks: bool) {
        self.has_asked = only_asks;
        let to = Address::Handset(turn.charter.member(owed.payee).handset);
        self.send(turn, to, Urgency::Text, &self.ask_or_show(owed));
        (self.tries, self.searches) = (self.tries + 1, self.searches + 1);
    }

    fn ask_or_show(&self, owed: &Delivery) -> Message {
        let Order { payer, seq, .. } = owed.order;
        match &owed.link {
            Some((_, link)) if self.has_asked => {
                Message::Link { order: owed.order, link: link.clone(), wants_receipt: true }
            }
            _ if self.has_asked => Message::WantReceipt { payer, seq, payee: owed.payee },
            _ => show(owed),
        }
    }

    /// A restart forgets the count, so the first try since the start also goes by the certificate's age.
    fn has_link_waited_out_jam(&self, turn: &Turn, owed: &Delivery) -> bool {
        let age = turn.date().since(owed.certificate.batch.stamp.time());
        self.link_put_offs >= LINK_JAM_PUT_OFFS_MAX
            || self.searches == 0 && age >= SLOW_AGAIN * LINK_JAM_PUT_OFFS_MAX * 3 / 2
    }

    /// No money waits for a link, but its sale does not show as paid without it. In a throng it is only said in earshot.
    fn send_link_again(
        &mut self,
        turn: &mut Turn,
        owed: &Delivery,
        link: SaleLink,
        bustle: &Bustle,
    ) -> Duration {
        let (order, payee) = (owed.order, turn.charter.member(owed.payee).handset);
        if bustle.is_at_market(turn) {
            let message = Message::Link { order, link, wants_receipt: false };
            turn.send(Address::InEarshot(payee), Urgency::Payment, &message);
            self.tries += 1;
            let soon = if narrow::is_throng(turn) { narrow::LINK_WAIT } else { AGAIN.after(self.tries) };
            return if self.tries <= LINK_CALLS { soon } else { SLOW_AGAIN };
        } else if turn.is_queueing() && self.link_put_offs < LINK_PUT_OFFS_MAX
            || turn.is_any_jam_on() && !self.has_link_waited_out_jam(turn, owed)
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
        let may_queue = self.link_put_offs > 0 || was_called(turn, owed, bustle);
        (self.has_asked, self.searches, self.link_put_offs) = (true, self.searches + 1, 0);
        let wait = LINK_AGAIN.after(self.searches);
        if may_queue { wait.max(FAR_AGAIN.first) } else { wait }
    }

    /// Shows the certificate or asks for the receipt, and says how long to wait for that.
    fn try_again(&mut self, turn: &mut Turn, owed: &Delivery, bustle: &Bustle) -> Duration {
        if self.is_in_queue(turn) && !bustle.is_at_market(turn) {
            return SLOW_AGAIN;
        }
        if let Some(link) = owed.owed_link() {
            return self.send_link_again(turn, owed, link.clone(), bustle);
        }
        let is_far = is_far(turn, owed, bustle);
        if is_far && (self.tries >= FAR_PAYEE_CALLS || !bustle.is_at_market(turn)) {
            return self.try_afar(turn, owed, bustle);
        }
        // A certificate that set out as a payment would starve on the way, and the next question would overtake it.
        let is_left_over =
            turn.carrier.is_jammed() && bustle.was_thronged(turn.now) && !was_called(turn, owed, bustle);
        if is_left_over || bustle.is_aftermath(turn) && !bustle.is_at_market(turn) {
            return self.try_from_home(turn, owed, bustle);
        }
        let handset = turn.charter.member(owed.payee).handset;
        let is_at_market = bustle.is_at_market(turn);
        let per_search = if is_at_market { THRONG_TRIES_PER_SEARCH } else { TRIES_PER_SEARCH };
        let is_near =
            (is_at_market || bustle.is_brisk(turn.now)) && !(self.tries + 1).is_multiple_of(per_search);

        // What was called out at a market has all but surely reached its payee, and only the receipt is missing.
        let was_called = was_called(turn, owed, bustle);
        self.may_queue_afar |= turn.is_queueing() && turn.charter.wards.len() > 1;
        let is_overdue = self.tries >= PROMPT_TRIES
            || self.silence(turn.now) >= PROMPT_SPELL
            || (turn.is_backlogged() || turn.carrier.is_jammed()) && self.searches > 0 && !is_near;
        // And what was shown behind queues is most likely in one, or else its receipt is.
        let may_be_queued = self.searches > 0 && turn.is_queueing();
        self.has_asked = (was_called || is_overdue || may_be_queued) && !owed.order.is_from_guest();
        let message = self.ask_or_show(owed);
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

pub struct Deliveries {
    /// For each of the payer's deliveries, by its number.
    tries: BTreeMap<Seq, Tries>,
    pub attendance: Attendance,
}

impl Deliveries {
    pub fn new(now: Time, payer: &Payer) -> Self {
        let tries = payer.deliveries().keys().map(|&seq| (seq, Tries { due: now, ..Tries::default() }));
        Self { tries: tries.collect(), attendance: Attendance::default() }
    }

    /// The payer has just seen the order at this number certified.
    pub fn begin(&mut self, turn: &mut Turn, payer: &Payer, seq: Seq, bustle: &Bustle) {
        let Some(Delivery { order, certificate, request, .. }) = payer.deliveries().get(&seq) else { return };
        let due = if request.is_none() && turn.is_dry() {
            turn.after_about(FORGOTTEN_WAIT)
        } else if narrow::is_throng(turn) {
            turn.after_about(narrow::RECEIPT_WAIT)
        } else if bustle.is_called_out(turn, certificate) {
            let place = certificate.order_of(order.payer, seq).map_or(0, |(place, _)| place);
            let read_by = self.attendance.plan(turn, &certificate.batch, place, bustle.is_rush(turn.now));
            read_by + bustle.receipt_spread(turn.now).mul_f32(turn.dice.random_range(0.0..0.5))
        } else {
            turn.now
        };
        self.tries.insert(seq, Tries { due, ..Tries::default() });
    }

    pub fn note_receipt(&mut self, now: Time, payer: &Payer, Receipted { seq, request }: Receipted) {
        if !payer.deliveries().contains_key(&seq) {
            self.tries.remove(&seq);
        } else if let Some(tries) = self.tries.get_mut(&seq).filter(|_| request.is_some()) {
            // The first receipt has shown that the link is missing.
            (tries.due, tries.tries, tries.searches) = (now, 0, 0);
        }
        if payer.deliveries().are_receipted() {
            self.attendance.call_off();
        }
    }

    pub fn hear_missed(&mut self, turn: &mut Turn, own: &Payer, from: Address, payer: MemberId, seq: Seq) {
        if let Some(tries) = self.tries.get_mut(&seq).filter(|it| it.has_asked)
            && let Some(owed) = own.deliveries().get(&seq).filter(|it| it.order.payer == payer)
            && from.handset() == Some(turn.charter.member(owed.payee).handset)
        {
            tries.has_asked = false;
            tries.due = tries.due.max(turn.now + rest_after(tries.silence(turn.now)));
            let payee = Address::Handset(turn.charter.member(owed.payee).handset);
            let urgency = urgency_of_answer(turn, payer, owed.payee, from);
            tries.send(turn, payee, urgency, &show(owed));
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, payer: &mut Payer, bustle: &Bustle) {
        let now = turn.now;
        self.attendance.handle_timeout(now);
        for (&seq, owed) in payer.deliveries().iter() {
            let tries = self.tries.entry(seq).or_default();
            if now < tries.due {
                continue;
            }
            // The last try may not have left yet.
            if tries.tries > 0 && turn.is_dry() && tries.put_offs < PUT_OFFS_MAX {
                (tries.due, tries.put_offs) = (now + AGAIN.first, tries.put_offs + 1);
                continue;
            }
            let wait = tries.try_again(turn, owed, bustle);
            tries.due = turn.after_about(wait);
            tries.parting_tries = if turn.charter.has_left(owed.payee) { tries.parting_tries + 1 } else { 0 };
        }
        for (seq, _) in self.tries.extract_if(.., |_, it| it.parting_tries > PARTING_TRIES) {
            payer.give_up_on_leaver(&mut turn.context(), seq);
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.tries.values().map(|tries| tries.due).chain(self.attendance.due()).min()
    }
}
