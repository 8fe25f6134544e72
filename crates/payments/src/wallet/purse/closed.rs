//! A device so far behind that the ward has closed the books on the numbers that it would have to walk.
//!
//! It goes on from a number that the ward's statement gives. The witnesses no longer know what was signed at the numbers
//! that it skips, and no clock can tell whether a request is too young to be among them. But the closed books keep the marks
//! of takeovers, and of what a guest has signed for an earlier run. So a request that was keyed in on a blank or restored
//! handset, or that a guest has keyed in and not yet signed, stays in line if its mark is not among them, and is never paid
//! if it is. Any other stays if it is young and was never sent. The device *traces* the rest: books are closed only on
//! payments that were receipted, so it asks the payee.
//!
//! A traced request from before the start is never paid again, since a forgotten life may have shown it as refused or released.
//! It is pending until the payee answers. A payee can lie, so it is released only if the account's sums also show that it
//! was not paid, and nothing can have refused it. Otherwise it *lapses*. A young one from since the start goes ahead if it
//! was not paid. It holds up the line only for a while, and then steps aside until the payee answers.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{RequestId, Time};
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, MemberId, Urgency};
use harrow_ledger::wallet::{Keyed, Payer, Stage};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Purse;
use crate::message::{Message, Nonce, Sought, Unmarked};
use crate::papers::{Certificate, Closing, DAY, Deed, Marks, Order, Record};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};
use crate::wallet::Heard;
use crate::wallet::bustle::Bustle;

const TRACES: Table<(MemberId, RequestId), Trace> = Table::new(0x29);

const ASK_AGAIN: Backoff = Backoff::secs(20, 6 * 3600);
/// A request waits in line for so many questions, and a payee who has left is asked no more often.
const PROMPT_TRIES: u32 = 5;
/// Books may have been closed under a date that has since gone back. So after this many tries a device asks in any case.
const DRAGGED_TRIES: u32 = 12;

#[derive(Serialize, Deserialize)]
pub(super) struct Trace {
    sought: Sought,
    /// The request that was before it in line. If that is found, this one can be unmarked only at the next number.
    behind: Option<RequestId>,
    /// The closed books seem to have its mark, so it is not paid however young it seems.
    #[serde(skip)]
    is_barred: bool,
    /// Drawn anew when the request lapses, and so at each start, since an earlier "not paid" may be true no longer.
    #[serde(skip)]
    challenge: u32,
    #[serde(skip)]
    tries: u32,
    #[serde(skip)]
    due: Time,
}

pub(super) fn load_traces(member: MemberId, disk: &Disk) -> Result<BTreeMap<RequestId, Trace>, Damaged> {
    let own = TRACES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == member);
    Ok(own.map(|((_, request), trace)| (request, trace)).collect())
}

/// The traced request that this order stands for.
pub(super) fn traced_as(
    traces: &BTreeMap<RequestId, Trace>,
    payer: &Payer,
    order: &Order,
) -> Option<RequestId> {
    let has_lapsed = |request, trace: &Trace| {
        order.payer == trace.sought.order.payer
            && payer.payments().get(request).is_some_and(|it| it.is_lapsed_by(order))
    };
    traces
        .iter()
        .find(|&(&request, trace)| trace.sought.is(order) || has_lapsed(request, trace))
        .map(|(&request, _)| request)
}

impl Purse {
    /// The ward calls the open number settled, or is silent about it, and shows no certificate.
    pub(in crate::wallet) fn ask_if_closed(&mut self, turn: &mut Turn) {
        let known_until = self.payer.account().last.as_ref().map(|last| last.batch.stamp).unwrap_or_default();
        let has_dragged = self.attempt.as_ref().is_some_and(|it| it.tries() >= DRAGGED_TRIES);
        if known_until < Closing::latest_at(turn.date()) || has_dragged && !turn.is_any_jam_on() {
            self.ask_where_to_resume(turn);
        }
    }

    /// The device is about to skip its open number, and others after it, which have these `takeovers` among them.
    pub(super) fn trace_line(&mut self, turn: &mut Turn, takeovers: Marks) {
        let (payer, seq, signed) = (self.member, self.payer.account().next, self.payer.account().signed);
        let is_next =
            !self.payer.account().last_was_foreign && signed.is_none_or(|order| order.payment().is_some());
        let mut line =
            Vec::from_iter(self.payer.payments().line().map(|(request, keyed)| (request, keyed.clone())));
        let signed = line.iter().take(signed.iter().chain(&self.payer.account().ahead).count());
        let signed = Vec::from_iter(signed.map(|(request, _)| *request));
        // One may have gone out of turn here, but none that was left unmarked.
        line.sort_by_key(|(_, keyed)| keyed.place);
        for (place, (request, keyed)) in line.iter().enumerate() {
            let (mark, is_fresh) = (self.payer.mark_for(keyed), self.payer.payments().is_fresh(keyed));
            // A request with no means is an earlier version's, and may be in books that were closed without their marks.
            let is_filtered = takeovers != Marks::ANY && self.payer.payments().means.contains_key(request);
            let may_show =
                is_filtered && !keyed.binding.was_at_head() && (mark.takes_over() || self.is_guest);
            let is_barred = may_show && keyed.marks().into_iter().any(|it| takeovers.covers(Marks::of(it)));
            // What a guest signs in the run in which it was keyed in leaves no mark in the closed books.
            let would_show = may_show && (!self.is_guest || is_fresh && !signed.contains(request));
            let stays = if would_show {
                // An old one may be a lost device's, and the member may have made it again. This clock can only stop it.
                is_fresh && !self.is_guest || turn.now.since(keyed.keyed_at) <= DAY
            } else {
                self.is_young(turn, keyed) && !(self.payer.has_ordered() && signed.contains(request))
            };
            if stays && !is_barred || self.traces.contains_key(request) {
                continue;
            }
            let deed = Deed::Pay { payee: keyed.purchase.payee, amount: keyed.purchase.amount };
            let unmarked = match (!keyed.binding.was_at_head(), place == 0 && is_next) {
                (true, _) => Unmarked::Nowhere,
                (false, true) => Unmarked::AtFirst,
                (false, false) => Unmarked::Anywhere,
            };
            let sought = Sought {
                order: Order { mark: Some(mark), all_receipted: false, ..Order::plain(payer, seq, deed) },
                unmarked,
            };
            let behind = place.checked_sub(1).map(|before| line[before].0);
            let (challenge, due) = (turn.dice.random(), turn.now);
            let trace = Trace { sought, behind, is_barred, challenge, tries: 0, due };
            TRACES.put(turn.writes(), &(payer, *request), &trace);
            self.traces.insert(*request, trace);
            if is_barred || !self.is_young(turn, keyed) {
                self.lapse(turn, *request);
            }
        }
    }

    /// No other is signed again, since a payee that lies would be paid twice. Books are closed on nothing so young,
    /// unless the date has leapt.
    fn is_young(&self, turn: &Turn, keyed: &Keyed) -> bool {
        !keyed.binding.was_at_head()
            && self.payer.payments().age(keyed, turn.now, turn.date()).is_some_and(|age| age <= DAY)
    }

    /// After a start, any of them may have ended in a life that is forgotten.
    pub(super) fn lapse_traced(&mut self, turn: &mut Turn) {
        Vec::from_iter(self.traces.keys().copied()).into_iter().for_each(|request| self.lapse(turn, request));
    }

    fn lapse(&mut self, turn: &mut Turn, request: RequestId) {
        self.payer.set_aside(&mut turn.context(), request);
        self.fence_at = self.fence_at.or(Some(turn.now));
        if let Some(trace) = self.traces.get_mut(&request) {
            (trace.challenge, trace.tries, trace.due) = (turn.dice.random(), 0, turn.now);
        }
    }

    /// The requests that may yet be signed: those in line, and those that have stepped aside.
    pub(super) fn payable(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        let traced =
            self.traces.keys().filter_map(|&request| Some((request, self.payer.payments().get(request)?)));
        self.payer.payments().line().chain(
            traced.filter(|(_, keyed)| keyed.stage == Stage::Lapsed && self.payer.payments().is_fresh(keyed)),
        )
    }

    fn is_in_line(&self, request: RequestId) -> bool {
        self.payer.payments().get(request).is_some_and(|keyed| keyed.stage == Stage::InLine)
    }

    /// Nothing is signed while a request in line may have been paid already.
    pub(super) fn awaits_payee(&self) -> bool {
        self.traces.keys().any(|&request| self.is_in_line(request))
    }

    /// Those of which the payee's "no" would be final. A lapsed one may be at an open number, or still be certified there,
    /// until the device has walked past them all and put up a fence. One with no mark may be among the deliveries even then.
    fn ripe_traces(&self) -> impl Iterator<Item = (RequestId, &Trace)> {
        let is_fenced = self.fence_at.is_none() && !self.is_walking();
        self.traces.iter().map(|(&request, trace)| (request, trace)).filter(move |(request, trace)| {
            let may_be_undelivered =
                trace.sought.unmarked == Unmarked::Anywhere && !self.payer.deliveries().are_receipted();
            self.is_in_line(*request) || is_fenced && !may_be_undelivered
        })
    }

    pub(super) fn trace_due(&self) -> Option<Time> {
        self.ripe_traces().map(|(_, trace)| trace.due).min()
    }

    pub(super) fn tend_traces(&mut self, turn: &mut Turn) {
        let due = self.ripe_traces().filter(|(_, trace)| trace.due <= turn.now);
        for request in Vec::from_iter(due.map(|(request, _)| request)) {
            let is_in_line = self.is_in_line(request);
            let Some(trace) = self.traces.get_mut(&request) else { continue };
            let payee = trace.sought.order.payment().map(|(payee, _)| payee);
            let payee = payee.filter(|&payee| trace.tries < PROMPT_TRIES || !turn.charter.has_left(payee));
            if is_in_line && trace.tries >= PROMPT_TRIES {
                self.lapse(turn, request);
            } else if let Some(payee) = payee {
                (trace.due, trace.tries) = (turn.after_about(ASK_AGAIN.after(trace.tries)), trace.tries + 1);
                let urgency = if is_in_line { Urgency::Payment } else { Urgency::Text };
                let to = Address::Handset(turn.charter.member(payee).handset);
                turn.send(
                    to,
                    urgency,
                    &Message::Trace { sought: trace.sought, challenge: Nonce(trace.challenge) },
                );
            } else {
                self.end_trace(turn, request);
            }
        }
    }

    pub(super) fn end_trace(&mut self, turn: &mut Turn, request: RequestId) {
        if self.traces.remove(&request).is_some() {
            TRACES.remove(turn.writes(), &(self.member, request));
        }
    }

    /// A certificate ends a trace, whether the payee has shown it or the walk has come to it. Says whether it did.
    pub(super) fn find_traced(&mut self, turn: &mut Turn, heard: &Heard, bustle: &Bustle) -> bool {
        let mut is_found = false;
        for (place, order) in heard.certificate.certified() {
            let found =
                traced_as(&self.traces, &self.payer, order).filter(|_| order.seq < self.payer.account().next);
            let Some((request, certificate)) = found.and_then(|request| Some((request, heard.verify(turn)?)))
            else {
                continue;
            };
            self.payer.end_skipped(&mut turn.context(), request, certificate, place);
            self.deliveries.begin(turn, &self.payer, order.seq, bustle);
            self.end_trace(turn, request);
            let is_next =
                |trace: &Trace| trace.behind == Some(request) && trace.sought.unmarked == Unmarked::Anywhere;
            if let Some((&next, trace)) = self.traces.iter_mut().find(|(_, trace)| is_next(trace)) {
                (trace.sought.order.seq, trace.sought.unmarked) = (order.seq + 1, Unmarked::AtFirst);
                trace.due = turn.now;
                TRACES.put(turn.writes(), &(self.member, next), trace);
            }
            is_found = true;
        }
        is_found
    }

    /// The payee says that a request was not paid, or that it cannot tell.
    pub(super) fn hear_traced(&mut self, turn: &mut Turn, tag: Nonce, is_unpaid: bool, sure_min: u32) {
        let is_answered = |trace: &Trace| {
            let tag_of = |(payee, _)| {
                trace.sought.tag(
                    Nonce(trace.challenge),
                    (is_unpaid, sure_min),
                    self.payer.key(),
                    payee,
                    turn.charter,
                )
            };
            trace.sought.order.payment().map(tag_of) == Some(tag)
        };
        let Some((request, trace)) = self.ripe_traces().find(|(_, trace)| is_answered(trace)) else { return };
        let may_learn_more = trace.behind.is_some_and(|before| self.traces.contains_key(&before));
        let Some(keyed) = self.payer.payments().get(request) else { return };
        let (is_young, is_in_line) =
            (!trace.is_barred && self.is_young(turn, keyed), keyed.stage == Stage::InLine);
        // Books are closed only on what was receipted, and a till holds all that it has receipted since it started.
        let is_too_young = is_young
            && self
                .payer
                .payments()
                .age(keyed, turn.now, turn.date())
                .is_some_and(|age| age.as_secs() / 60 < sure_min.into());
        // All that the account has spent, less what this disk accounts for, would not cover it.
        let is_borne_out =
            i128::from(keyed.purchase.amount) > self.payer.account().spent - self.payer.payments().paid();
        let may_rejoin = is_young || is_borne_out && self.was_never_refused(turn, request);
        match (is_unpaid || is_too_young, is_in_line) {
            (true, true) => self.end_trace(turn, request),
            // It rejoins only an empty line, since a backup knows an unmarked order by its turn.
            (true, false) if may_rejoin && self.payer.payments().first_in_line().is_some() => {}
            (true, false) => {
                // A later copy of the disk may have it in line, and only a void under its mark stops that one paying it.
                if may_rejoin && !is_young {
                    self.payer.release(&mut turn.context(), request);
                }
                match may_rejoin {
                    true => self.payer.rejoin(&mut turn.context(), request),
                    false => self.payer.note_unpaid(&mut turn.context(), request),
                }
                self.end_trace(turn, request);
            }
            (false, true) => self.lapse(turn, request),
            (false, false) if may_learn_more => {}
            (false, false) => self.end_trace(turn, request),
        }
    }

    /// Whether no forgotten life can have shown it as refused: what the member had when they keyed it in covers it beside
    /// all that they have spent since, and the steward has not stepped in. Only for a device that has caught up.
    fn was_never_refused(&self, turn: &Turn, request: RequestId) -> bool {
        let Some((keyed, means)) =
            self.payer.payments().get(request).zip(self.payer.payments().means.get(&request))
        else {
            return false;
        };
        let is_curb = |change: &Change| match *change {
            Change::Limit { member, .. } | Change::Freeze { member, .. } => member == self.member,
            Change::Membership { member, .. } => [self.member, keyed.purchase.payee].contains(&member),
            _ => false,
        };
        i128::from(keyed.purchase.amount) <= means.funds - self.payer.account().spent
            && !turn.charter.amendments().iter().skip(means.edition as usize).any(|it| is_curb(&it.change))
    }

    /// As the payee. It says "not paid" only if it knows that it would hold the certificate.
    pub(super) fn answer_trace(&mut self, turn: &mut Turn, from: Address, sought: &Sought, challenge: Nonce) {
        let (Order { payer, seq, .. }, amount) = (sought.order, sought.order.amount());
        let (ward, home) = (turn.charter.member(payer).ward, turn.charter.member(payer).handset);
        let to = if matches!(from, Address::Guest { .. }) { from } else { Address::Handset(home) };
        let Some(drawer) = self.till.drawers.get(ward.index()) else { return };
        let mut is_in_doubt = drawer.held.has_archived(sought.order.payer, sought.order.seq);
        for (&(_, seq), held) in drawer.held.range((payer, seq)..=(payer, Seq::MAX)) {
            let Ok(certificate) = Certificate::from_stored(&held.taking.certificate, turn.charter) else {
                return;
            };
            let Some((_, &order)) = certificate.order_of(payer, seq) else { return };
            if sought.is(&order) {
                return turn.send(
                    to,
                    Urgency::Text,
                    &Message::Show { record: Record::Certificate(certificate) },
                );
            }
            is_in_doubt |= sought.resembles(&order);
        }
        let Some(unseen) = drawer.unseen().filter(|_| self.till.is_checked()) else {
            self.till.checker.want(crate::wallet::checker::Demand::Fresh, turn.now);
            return;
        };
        let is_unpaid = !is_in_doubt && amount > unseen + drawer.held.unlisted() - drawer.forgotten();
        let sure_min = (turn.now.since(self.till.started_at).as_secs() / 60) as u32;
        let tag = sought.tag(challenge, (is_unpaid, sure_min), self.payer.key(), payer, turn.charter);
        turn.send(to, Urgency::Text, &Message::Traced { payer, is_unpaid, sure_min, tag });
    }
}
