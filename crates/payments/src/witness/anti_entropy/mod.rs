//! Anti-entropy: bringing the seat's books into line with its peers' and with other wards', and members' handsets into line
//! with the books.

mod catch_up;
mod checkpoints;
mod checks;
mod copying;
mod drafts;
mod empty_payments;
mod listing;
mod notices;
mod nudges;
mod totals;

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk};
use harrow_charter::MemberId;

use self::catch_up::{CatchUp, Woke, give_excerpts};
use self::checkpoints::Checkpointer;
use self::checks::HeldChecks;
use self::copying::{Copyist, give_page};
use self::drafts::PassedDrafts;
use self::empty_payments::EmptyPayments;
use self::notices::Notices;
use self::nudges::Nudges;
use self::totals::Totals;
use super::Events;
use super::replica::{Replica, ask_payee};
use crate::message::{Draft, Message, Request};
use crate::papers::{Certificate, Order, Record, Seat, Seats};
use crate::turn::{Turn, earliest};

pub struct AntiEntropy {
    catch_up: CatchUp,
    checkpointer: Checkpointer,
    copyist: Option<Copyist>,
    passed_drafts: PassedDrafts,
    totals: Totals,
    held_checks: HeldChecks,
    nudges: Nudges,
    notices: Notices,
    empty_payments: EmptyPayments,
}

impl AntiEntropy {
    pub fn new(turn: &mut Turn, me: &Replica, disk: &Disk) -> Result<Self, Damaged> {
        let mut it = Self {
            catch_up: CatchUp::new(turn, me.is_awake()),
            checkpointer: Checkpointer::default(),
            copyist: None,
            passed_drafts: PassedDrafts::default(),
            totals: Totals::default(),
            held_checks: HeldChecks::default(),
            nudges: Nudges::default(),
            notices: Notices::load(me.ward, disk)?,
            empty_payments: EmptyPayments::default(),
        };
        it.watch_all(turn, me);
        it.schedule_poll(turn, me);
        it.schedule_checkpoint(turn, me);
        Ok(it)
    }

    pub fn catch_up(&self) -> &CatchUp {
        &self.catch_up
    }

    pub fn is_settled(&self) -> bool {
        self.copyist.is_none() && self.nudges.is_empty()
    }

    pub fn due(&self, me: &Replica) -> Option<Time> {
        earliest([
            Some(self.catch_up.due()),
            self.catch_up.history_due(me),
            Some(self.checkpointer.due),
            self.copyist.as_ref().map(|copyist| copyist.due),
            self.nudges.due(),
            self.notices.due(),
            self.empty_payments.due(),
            self.totals.due(),
            self.held_checks.due(),
        ])
    }

    /// The timers for what this seat may lack.
    pub fn tend_books(&mut self, turn: &mut Turn, me: &mut Replica) -> Events {
        let woke = self.catch_up.tend_catch_up(turn, me);
        self.watch_locks_on(woke, turn, me);
        self.catch_up.tend_history(turn, me);
        self.tend_checkpoint(turn, me);
        self.tend_copying(turn, me);
        // A number may only seem open, because this witness missed its certificate.
        if self.nudges.due().is_some_and(|due| due <= turn.now) {
            self.suspect_gap(turn);
        }
        self.nudges.send_nudges(turn, me)
    }

    /// The timers for takings.
    pub fn tend_takings(&mut self, turn: &mut Turn, me: &mut Replica) {
        self.notices.send_notice(turn, me);
        self.empty_payments.name_an_empty_payment(turn, me);
        self.tend_totals(turn, me);
        self.tend_checks(turn, me);
    }

    pub fn handle_member(&mut self, turn: &mut Turn, me: &Replica, message: &Message) {
        match *message {
            Message::Noted { member, tag } => self.notices.hear_noted(turn, me, member, tag),
            Message::Holds { payer, seq, tag } => self.empty_payments.hear_holds(turn, me, (payer, seq), tag),
            _ => {}
        }
    }

    pub fn handle_peer(&mut self, turn: &mut Turn, me: &mut Replica, peer: Seat, message: Message) -> Events {
        match message {
            Message::Signed { draft: Draft::Challenge((challenge, _)), .. } => {
                self.hear_challenge(turn, me, challenge)
            }
            Message::Signed { draft: Draft::Checks(checks), .. } => {
                self.held_checks.hand_out(turn, me, checks)
            }
            Message::Sign { draft, route, .. } => self.review_draft(turn, me, draft, route),
            Message::Closed { checkpoint, .. } => self.hear_checkpoint(turn, me, peer, checkpoint),
            Message::Ask { request: Request::Page((name, page)), .. } => {
                give_page(turn, me, peer, name, page)
            }
            Message::Ask { request: Request::Totals(ask), .. } => _ = self.totals.note_held(turn.now, ask),
            Message::Page { name, page, bytes, .. } => self.hear_page(turn, me, peer, name, page, &bytes),
            Message::Compare { closed, question, .. } => {
                self.catch_up.answer_compare(turn, me, peer, closed, &question)
            }
            Message::Compared { lacks, tag, .. } => {
                return self.catch_up.hear_compared(turn, me, peer, lacks, tag);
            }
            Message::Fetch { is_waking, salt, records, papers, .. } => {
                self.catch_up.hear_of_waking(turn, me, peer, is_waking);
                catch_up::answer_fetch(turn, me, peer, is_waking, salt, &records, &papers)
            }
            Message::Awake { .. } => self.catch_up.hear_awake(turn, me, peer),
            Message::AskArchive { query, in_full, .. } => give_excerpts(turn, me, peer, &query, in_full),
            Message::Archive { excerpts, tag, .. } => {
                self.catch_up.hear_excerpts(turn, me, peer, excerpts, tag)
            }
            _ => {}
        }
        Vec::new()
    }

    pub fn handle_stranded(&mut self, turn: &mut Turn, me: &mut Replica, peer: Seat, message: Message) {
        match message {
            Message::Sign { draft, route, .. } => self.pass_draft(turn, me, draft, route, peer),
            Message::Compare { question, .. } => {
                self.catch_up.hear_stranded_question(turn, peer, question.of)
            }
            _ => {}
        }
    }

    /// A record has been entered in the books.
    pub fn note_record(&mut self, turn: &mut Turn, me: &mut Replica, record: &Record) {
        self.catch_up.follow_comparisons(me, turn.now);
        match record {
            Record::Bypass(bypass) => {
                self.watch(turn, me, bypass.0.payer);
                bypass.undecided().iter().for_each(|order| ask_payee(turn, order));
            }
            Record::Certificate(Certificate { batch, .. }) if batch.ward == me.ward => {
                if batch.is_from_market() {
                    me.note_markets_batch(turn.now);
                    self.totals.drop_questions();
                }
                batch.orders.iter().for_each(|order| self.watch(turn, me, order.payer));
                batch
                    .orders
                    .iter()
                    .for_each(|order| self.empty_payments.follow_empty_payments(turn, me, order));
                let payments = batch.orders.iter().filter_map(Order::payment);
                payments.for_each(|(payee, _)| self.notices.review_takings(turn, me, payee));
            }
            Record::Totals(totals) => {
                totals.body.lines.iter().for_each(|&(payee, _)| self.notices.review_takings(turn, me, payee));
                self.held_checks.note_totals(turn.now);
            }
            _ => {}
        }
    }

    /// Something has come that these peers owed.
    pub fn note_supplied(&mut self, turn: &mut Turn, me: &mut Replica, givers: Seats) {
        let woke = self.catch_up.take_stock(turn, me, givers);
        self.watch_locks_on(woke, turn, me);
    }

    pub fn vouch_for_disk(&mut self, turn: &mut Turn, me: &mut Replica) {
        let woke = self.catch_up.vouch_for_disk(turn, me);
        self.watch_locks_on(woke, turn, me);
    }

    /// Brings the next comparison with a peer forward.
    pub fn suspect_gap(&mut self, turn: &Turn) {
        self.catch_up.suspect_gap(turn);
    }

    /// After anything has happened to an account.
    pub fn watch(&mut self, turn: &Turn, me: &Replica, payer: MemberId) {
        self.nudges.watch(turn, me, payer);
    }

    fn watch_locks_on(&mut self, woke: Option<Woke>, turn: &Turn, me: &Replica) {
        if woke.is_some() {
            me.core.locks().payers().for_each(|payer| self.watch(turn, me, payer));
        }
    }

    fn watch_all(&mut self, turn: &Turn, me: &Replica) {
        let payers: BTreeSet<_> = me.core.books().accounts().chain(me.core.locks().payers()).collect();
        payers.iter().for_each(|&payer| self.empty_payments.review_empty_payments(turn, me, payer));
        payers.into_iter().for_each(|payer| self.watch(turn, me, payer));
        self.notices.review_all_takings(turn, me);
    }
}
