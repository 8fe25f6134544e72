//! A batch that has yet to leave. It can still take orders and give them up, since its clerk has each payer's own signature.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId};

use super::Sent;
use crate::message::{ChainName, Queue, Vacancy};
use crate::papers::{SignedOrder, Stamp, Submission};
use crate::parameters::custody::{NAMING_GAP, NAMINGS, PART_ORDERS, ROOM_MIN, WAIT_MIN};
use crate::parameters::rooms::{FRAME_AIRTIME, FRAMES_MAX};
use crate::parts::Outbound;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;
use crate::wallet::clerk::transfer::say_names;
use crate::wallet::line::gaps_for;

impl Sent {
    /// As many as this handset has the airtime to send, and to call out the certificate of.
    pub fn orders_max(turn: &Turn) -> usize {
        PART_ORDERS * (turn.carrier.reserve().div_duration_f32(FRAME_AIRTIME) as usize).min(FRAMES_MAX)
    }

    pub fn len(&self) -> usize {
        self.submission.batch.orders.len()
    }

    /// Whether it has yet to leave, and so can still change.
    pub fn is_waiting(&self) -> bool {
        self.sendings == 0 && self.is_in_hand() && !self.orders.is_empty()
    }

    pub fn is_emptied(&self) -> bool {
        self.is_changed && self.orders.is_empty()
    }

    pub fn holds(&self, payer: MemberId) -> bool {
        self.orders.iter().any(|held| held.order.payer == payer)
    }

    /// It joins the queue no sooner.
    pub fn hold_until(&mut self, until: Time) {
        (self.closed_at, self.send_at) = (until, until);
    }

    /// Whether it has longer to wait than a custodian takes to find.
    pub fn is_held_up(&self, turn: &Turn, bustle: &Bustle) -> bool {
        let (ward, age) = (self.submission.batch.ward, turn.now.since(self.closed_at));
        let turn_at =
            self.closed_at.max(bustle.next_slot(turn, ward, age)).max(self.joined.unwrap_or_default());
        // A second try may be for orders that a custodian has swallowed.
        self.is_first_try && turn_at.since(turn.now).max(age) > WAIT_MIN
    }

    pub fn vacancy(&self, now: Time, name: u8, tries: u8, queue: Queue) -> Vacancy {
        let seconds = |span: Duration| span.as_secs().try_into().unwrap_or(u8::MAX);
        let queued_s = self.joined.map_or(0, |_| seconds(now.since(self.closed_at)).max(1));
        let (ward, orders) = (self.submission.batch.ward, self.len() as u8);
        Vacancy { ward, name, tries, orders, joins_in_s: seconds(self.closed_at.since(now)), queued_s, queue }
    }

    /// Orders that are merged lose no place by it.
    pub fn take_place_of(&mut self, now: Time, other: &Vacancy) {
        let [joins_in, queued] = [other.joins_in_s, other.queued_s].map(|it| Duration::from_secs(it.into()));
        self.closed_at = self.closed_at.min(now + joins_in - queued);
        self.send_at = self.send_at.min(self.closed_at.max(now));
        self.joined = self.joined.or((other.queued_s > 0).then_some(now));
    }

    /// Adds a chain to a batch that waits, or puts it in the place of a shorter. Says whether the batch now has all of it.
    pub fn merge(&mut self, turn: &Turn, chain: SignedOrder, bustle: &mut Bustle) -> bool {
        let mut orders = self.orders.clone();
        match orders.iter_mut().find(|held| held.order.payer == chain.order.payer) {
            Some(held) if held.chain().contains(&chain.last()) => {}
            Some(held) if !self.checks.may_replace(turn, held, &chain) => return false,
            Some(held) => *held = chain,
            None => orders.push(chain),
        }
        let (ward, before) = (self.submission.batch.ward, self.len());
        if !self.refill(turn, orders) {
            return false;
        }
        if self.joined.is_some() {
            let gap = bustle.gap(turn, ward);
            bustle.lane_mut(ward).line.lengthen(turn.now, gap, gaps_for(self.len()) - gaps_for(before));
        } else if self.len() + ROOM_MIN > Self::orders_max(turn) {
            self.hold_until(self.closed_at.min(turn.now));
        }
        true
    }

    pub fn remove(&mut self, turn: &Turn, is_gone: impl Fn(&SignedOrder) -> bool) -> Vec<SignedOrder> {
        let gone = Vec::from_iter(self.orders.extract_if(.., |it| is_gone(it)));
        if !gone.is_empty() {
            self.is_changed = true;
            self.refill(turn, self.orders.clone());
        }
        gone
    }

    /// Says whether the ward would take a batch of these.
    fn refill(&mut self, turn: &Turn, orders: Vec<SignedOrder>) -> bool {
        let submission = Submission::unsigned(&orders, Stamp::at(turn.date()), turn.charter);
        let Some(submission) = submission.filter(|it| !it.batch.is_too_long(turn.charter)) else {
            return false;
        };
        (self.submission, self.orders, self.is_changed) = (submission, orders, true);
        true
    }

    /// Adds up the signatures of a batch that has changed.
    pub(super) fn close(&mut self, turn: &Turn) {
        let submission = Submission::gather(&self.orders, Stamp::at(turn.date()), turn.charter);
        self.submission = submission.expect("it has orders, and each signature was seen to be a point");
        (self.outbound, self.reference) =
            (Outbound::new(turn, &self.submission), self.submission.batch.reference());
    }

    /// The payer is soon told that its chain is here.
    pub fn owe_name(&mut self, payer: MemberId) {
        self.unnamed.insert(payer, 1);
        self.assure_at = self.assure_at.map(|at| at.min(self.assured_at + NAMING_GAP));
    }

    /// After a handover many are owed that, so it is said at once, and again.
    pub fn name_at_once(&mut self, now: Time) {
        self.unnamed.values_mut().for_each(|times| *times = NAMINGS);
        self.assure_at = self.assure_at.map(|_| now);
    }

    /// While orders change hands it stays where it is.
    pub fn pause(&mut self, until: Time) {
        self.send_at = self.send_at.max(until);
    }

    /// Says whether there was anyone to name.
    pub(super) fn name_payers(&mut self, turn: &mut Turn, bustle: &Bustle) -> bool {
        let owed = self.orders.iter().filter(|it| self.unnamed.contains_key(&it.order.payer));
        let names = Vec::from_iter(owed.map(ChainName::of));
        say_names(turn, Address::Nearby, self.submission.batch.ward, &names, bustle);
        self.unnamed.retain(|_, times| {
            *times -= 1;
            *times > 0
        });
        !names.is_empty()
    }
}
