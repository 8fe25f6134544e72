//! Fetching the takings that a till lacks from the ward that paid them.
//!
//! One seat names the ward's payments to the member, newest first, and the ward reissues those that the till lacks, many
//! to a certificate. Older ones come as a signed sum, with the cut that says which they are. The names are one seat's
//! word, so nothing is concluded from them: a check says whether the till is whole, and begins this again if not.
//! The sum would hide any name that was left out, so the till takes it only once it has read three seats' lists.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, MemberId, Urgency};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::drawer::Drawer;
use super::till::Till;
use crate::message::{AskListing, Listing, Message, Nonce, Request, Try, holds_tag, notifying_seats};
use crate::papers::{
    BroughtForward, Download, Endorsed, Reference, SaleNumber, Seat, Seats, Stamp, Total, Verified,
};
use crate::parameters::backfill::*;
use crate::query::Query;
use crate::rules::{Seq, VOUCHERS};
use crate::turn::Turn;

pub struct Backfill {
    /// These are fetched before the next step is taken.
    wanted: BTreeSet<(MemberId, Seq)>,
    step: Step,
    /// What the ward's payments come to, by the last listing. With none, a base is fetched only for its signatures.
    goal: Option<Total>,
    /// The last question for a page of names.
    asked: Option<AskListing>,
    /// The seats whose lists this run has read from end to end.
    listers: Seats,
    /// A list may never end. So one that has this many more pages than the till's takings would fill is left for
    /// another seat's, which may have twice as many.
    spare_pages: u32,
    /// It outlasts a run that brought nothing, so the next waits longer and goes to another seat.
    query: Query,
    silences: u32,
    /// The seat that was asked last, unless that was left to the relays.
    last_asked: Option<Seat>,
    /// Those that have left a question unanswered. They are asked again once no other is left.
    silent: Seats,
    /// A cut has come that names an account which the charter lacks.
    wants_amendment: bool,
    /// A base has lowered the total, so what checks have shown of the old one no longer holds.
    has_recounted: bool,
}

#[expect(clippy::large_enum_variant, reason = "a till has one for each ward")]
enum Step {
    Done,
    /// The next page of names, whether the till lacked any on the pages before, and the seat that gave all those.
    List {
        page: u32,
        has_lacked: bool,
        lister: Option<Seat>,
    },
    Base,
    Cut(Verified<Endorsed<BroughtForward>>, Download),
}

impl Step {
    const FIRST: Self = Self::List { page: 0, has_lacked: false, lister: None };
}

impl Backfill {
    pub fn new(now: Time) -> Self {
        let (wanted, query) = (BTreeSet::new(), Query::at(now));
        Self {
            wanted,
            step: Step::Done,
            goal: None,
            asked: None,
            listers: Seats::default(),
            spare_pages: 0,
            query,
            silences: 0,
            last_asked: None,
            silent: Seats::default(),
            wants_amendment: false,
            has_recounted: false,
        }
    }

    pub fn take_want_of_amendment(&mut self) -> bool {
        core::mem::take(&mut self.wants_amendment)
    }

    pub fn take_recount(&mut self) -> bool {
        core::mem::take(&mut self.has_recounted)
    }

    pub fn is_running(&self) -> bool {
        !self.wanted.is_empty() || !matches!(self.step, Step::Done)
    }

    pub fn due(&self) -> Option<Time> {
        self.is_running().then_some(self.query.due)
    }

    pub fn begin(&mut self) {
        let is_for_signatures = self.goal.is_none() && matches!(self.step, Step::Base | Step::Cut(..));
        if is_for_signatures || matches!(self.step, Step::Done) {
            (self.step, self.goal, self.silences) = (Step::FIRST, None, 0);
            (self.asked, self.listers) = (None, Seats::default());
        }
    }

    /// For a till that lacks no payment, and has archived some.
    pub fn fetch_signed_base(&mut self) {
        if !self.is_running() {
            (self.step, self.goal, self.silences) = (Step::Base, None, 0);
        }
    }

    /// The till has stored this payment. Says whether it had been asked for.
    pub fn note_arrival(&mut self, now: Time, payment: (MemberId, Seq)) -> bool {
        let was_wanted = self.wanted.remove(&payment);
        if was_wanted {
            self.query.end_backoff();
            self.go_on(now);
        }
        was_wanted
    }

    fn go_on(&mut self, now: Time) {
        self.silences = 0;
        if self.is_running() {
            self.query.follow_up(now);
        }
    }

    /// Whom to ask now. `None` stands for the nearest seat.
    fn choose_seat(&mut self, turn: &mut Turn, attempt: Try) -> Option<Seat> {
        if let Some(seat) = self.last_asked {
            self.silent = if self.silences > 0 { self.silent.with(seat) } else { self.silent.without(seat) };
        }
        let fit = match self.step {
            // One that is silent twice running is passed over.
            Step::List { lister: Some(seat), .. } if self.wanted.is_empty() && self.silences < 2 => {
                Seats::default().with(seat)
            }
            Step::List { .. }
                if self.wanted.is_empty() && (self.listers.count() > 0 || self.spare_pages > 0) =>
            {
                self.listers.others()
            }
            _ if attempt.number > 0 => attempt.left_out().others(),
            _ => Seats::default(),
        };
        if fit.iter().all(|it| self.silent.contains(it)) {
            self.silent = fit.iter().fold(self.silent, Seats::without);
        }
        self.last_asked = fit.iter().filter(|&it| !self.silent.contains(it)).choose(turn.dice);
        self.last_asked
    }
}

impl Till {
    /// A witness names a payment of nothing. It does so again until the till holds it.
    pub fn hear_owed(&mut self, turn: &mut Turn, key: &AgreementKey, payer: MemberId, seq: Seq) {
        let ward = turn.charter.member(payer).ward;
        let Drawer { held, backfill, .. } = &mut self.drawers[ward.index()];
        if held.contains_key(&(payer, seq)) || held.has_archived(payer, seq) {
            for relay in notifying_seats(self.member).map(|seat| turn.charter.ward(ward).seats[seat]) {
                let tag = holds_tag(key, &turn.charter.relay(relay).key, (payer, seq), turn.charter);
                turn.send(Address::Relay(relay), Urgency::Errand, &Message::Holds { payer, seq, tag });
            }
        } else if !backfill.is_running() {
            (backfill.wanted, backfill.goal, backfill.silences) = ([(payer, seq)].into(), None, 0);
        }
    }
}

impl Drawer {
    fn holds(&self, total: Total) -> bool {
        !self.held.may_count_twice() && self.held.subsets().has_all_but_run(total)
    }

    /// Fetches whatever the till lacks of a total that a witness has named. Says whether it lacks nothing.
    pub fn make_up(&mut self, now: Time, total: Total) -> bool {
        let is_held = self.holds(total);
        self.proven = total.sum.min(self.at_least());
        if !is_held && !self.held.cannot_compare(total) {
            self.backfill.begin();
        } else if !self.backfill.is_running() && total == self.held.total() && self.forgotten() == 0 {
            self.backfill = Backfill::new(now);
        }
        is_held
    }

    /// `since_start` is the first stamp after the till's start.
    pub fn tend_backfill(&mut self, turn: &mut Turn, since_start: Stamp, left_open: &[SaleNumber]) {
        if self.backfill.due().is_none_or(|due| turn.now < due) {
            return;
        }
        if self.backfill.silences >= TRIES_MAX || self.backfill.goal.is_some_and(|goal| self.holds(goal)) {
            (self.backfill.step, self.backfill.goal) = (Step::Done, None);
            return self.backfill.wanted.clear();
        }
        let Some(attempt) = self.backfill.query.poll(turn) else { return };
        let seat = self.backfill.choose_seat(turn, attempt);
        let Backfill { wanted, step, silences, asked, listers, .. } = &mut self.backfill;
        let (member, ward) = (self.held.payee(), self.held.ward());
        let request = match step {
            _ if !wanted.is_empty() => {
                Request::Reissue((wanted.iter().copied().take(REISSUED_MAX).collect(), Some(since_start)))
            }
            &mut Step::List { page, .. } => {
                let salt = asked.as_ref().map_or_else(|| Nonce(turn.dice.random()), |it| it.salt);
                // One list has left a difference, and a sum would not say which sales it has paid.
                let sales = if listers.count() > 0 { left_open.into() } else { Vec::new() };
                Request::Listing(
                    asked.insert(AskListing { member, held: self.held.total(), page, salt, sales }).clone(),
                )
            }
            Step::Base | Step::Done => Request::BroughtForward(member),
            Step::Cut(_, cut) => Request::Page((cut.manifest.name(), cut.next_page())),
        };
        *silences += 1;
        let to = seat.map_or(Address::Ward(ward), |seat| Address::Relay(turn.charter.ward(ward).seats[seat]));
        turn.send(to, attempt.urgency(), &Message::Ask { ward, request, attempt });
    }

    pub fn hear_listing(&mut self, turn: &Turn, key: &AgreementKey, from: Address, listing: &Listing) {
        let is_held = self.holds(listing.total);
        let (held, backfill) = (&self.held, &mut self.backfill);
        let Step::List { page, has_lacked, lister } = backfill.step else { return };
        let Some(asked) = backfill.asked.as_ref().filter(|it| it.page == page && backfill.wanted.is_empty())
        else {
            return;
        };
        let Some(seat) = listing.seat(from, (held.ward(), asked), key, turn.charter) else { return };
        // A seat that lies or lags must not end what another's list has begun.
        let is_first = backfill.listers.count() == 0;
        let is_held = is_held && is_first;
        let is_lacking = |&&(payer, seq): &&(MemberId, Seq)| {
            !is_held && !held.contains_key(&(payer, seq)) && !held.is_in_base(payer, seq)
        };
        backfill.wanted = listing.payments.iter().take(LISTED_MAX).filter(is_lacking).copied().collect();
        backfill.goal =
            backfill.goal.filter(|it| !is_first && it.sum >= listing.total.sum).or(Some(listing.total));
        let has_lacked = has_lacked || !backfill.wanted.is_empty();
        let lister = Some(seat).filter(|&it| page == 0 || lister == Some(it));
        // The list may have shrunk while the till fetched, so that a name slipped past.
        let may_have_skipped = page > 0 && has_lacked;
        if lister.is_some() && !listing.has_more && !may_have_skipped {
            backfill.listers = backfill.listers.with(seat);
        }
        backfill.step = match () {
            () if is_held => Step::Done,
            () if listing.has_more
                && page.saturating_sub(backfill.spare_pages) as usize > held.len() / LISTED_MAX =>
            {
                backfill.spare_pages = backfill.spare_pages.saturating_mul(2).max(1);
                Step::FIRST
            }
            () if listing.has_more => Step::List { page: page.saturating_add(1), has_lacked, lister },
            () if backfill.listers.count() < VOUCHERS => Step::FIRST,
            () => Step::Base,
        };
        backfill.go_on(turn.now);
    }

    pub fn hear_brought_forward(&mut self, turn: &Turn, paper: &Endorsed<BroughtForward>) {
        if matches!(self.backfill.step, Step::Base)
            && let Some(paper) = paper.verify(turn.charter, turn.verifier)
        {
            let adds_nothing = match self.backfill.goal {
                Some(_) => self.holds(paper.body.total),
                None => {
                    paper.body.total.sum <= self.held.signed_base().map_or(0, |(it, _)| it.body.total.sum)
                }
            };
            self.backfill.step = match adds_nothing {
                true => Step::Done,
                false => Step::Cut(paper.cloned(), Download::new(paper.body.cut)),
            };
            self.backfill.go_on(turn.now);
        }
    }

    /// Says whether it was a page of the cut that is being fetched.
    pub fn hear_page(&mut self, turn: &mut Turn, name: Reference, page: u32, bytes: &[u8]) -> bool {
        let Step::Cut(paper, download) = &mut self.backfill.step else { return false };
        if !download.add(name, page, bytes) {
            return false;
        }
        if download.is_whole() {
            // After a false page, the wait runs out and another seat is asked.
            let Some(cut) = download.finish() else { return true };
            let before = self.held.total().sum;
            if self.backfill.goal.is_none() {
                self.held.keep_signed_base(turn.writes(), paper.as_ref(), &cut);
            } else if self.held.bring_forward(&mut turn.context(), paper.as_ref(), &cut).is_err() {
                self.backfill.wants_amendment = true;
                return true;
            }
            self.backfill.has_recounted |= self.held.total().sum < before;
            self.backfill.step = Step::Done;
        }
        self.backfill.go_on(turn.now);
        true
    }
}
