//! Fetching the takings that a till lacks from the ward that paid them.
//!
//! One seat names the ward's payments to the member, newest first, and the ward reissues those that the till lacks, many
//! to a certificate. Older ones come as a signed sum, with the cut that says which they are. The names are one seat's
//! word, so nothing is concluded from them: a check says whether the till is whole, and begins this again if not.

use alloc::collections::BTreeSet;

use harrow_base::Time;
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, MemberId, Urgency};

use super::drawer::Drawer;
use super::till::Till;
use crate::message::{AskListing, Listing, Message, Request, holds_tag, notifying_seats};
use crate::papers::{BroughtForward, Download, Endorsed, Reference, Stamp, Total, Verified};
use crate::parameters::backfill::*;
use crate::query::{Query, ask};
use crate::rules::Seq;
use crate::turn::Turn;

pub struct Backfill {
    /// These are fetched before the next step is taken.
    wanted: BTreeSet<(MemberId, Seq)>,
    step: Step,
    /// What the ward's payments come to, by the last listing. With none, a base is fetched only for its signatures.
    goal: Option<Total>,
    /// It outlasts a run that brought nothing, so the next waits longer and goes to another seat.
    query: Query,
    silences: u32,
    /// A cut has come that names an account which the charter lacks.
    wants_amendment: bool,
    /// A base has lowered the total, so what checks have shown of the old one no longer holds.
    has_recounted: bool,
}

#[expect(clippy::large_enum_variant, reason = "a till has one for each ward")]
enum Step {
    Done,
    /// The next page of names, and whether the till lacked any on the pages before.
    List {
        page: u32,
        has_lacked: bool,
    },
    Base,
    Cut(Verified<Endorsed<BroughtForward>>, Download),
}

impl Step {
    const FIRST: Self = Self::List { page: 0, has_lacked: false };
}

impl Backfill {
    pub fn new(now: Time) -> Self {
        let (wanted, query) = (BTreeSet::new(), Query::at(now));
        Self {
            wanted,
            step: Step::Done,
            goal: None,
            query,
            silences: 0,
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
    pub fn tend_backfill(&mut self, turn: &mut Turn, since_start: Stamp) {
        if self.backfill.due().is_none_or(|due| turn.now < due) {
            return;
        }
        if self.backfill.silences >= TRIES_MAX || self.backfill.goal.is_some_and(|goal| self.holds(goal)) {
            (self.backfill.step, self.backfill.goal) = (Step::Done, None);
            return self.backfill.wanted.clear();
        }
        let Backfill { wanted, step, query, silences, .. } = &mut self.backfill;
        let Some(attempt) = query.poll(turn) else { return };
        let member = self.held.payee();
        let request = match step {
            _ if !wanted.is_empty() => {
                Request::Reissue((wanted.iter().copied().take(REISSUED_MAX).collect(), Some(since_start)))
            }
            &mut Step::List { page, .. } => {
                Request::Listing(AskListing { member, held: self.held.total(), page })
            }
            Step::Base | Step::Done => Request::BroughtForward(member),
            Step::Cut(_, cut) => Request::Page((cut.manifest.name(), cut.next_page())),
        };
        *silences += 1;
        ask(turn, self.held.ward(), request, attempt);
    }

    pub fn hear_listing(&mut self, turn: &Turn, listing: &Listing) {
        let is_held = self.holds(listing.total);
        let (held, backfill) = (&self.held, &mut self.backfill);
        let Step::List { page, has_lacked } = backfill.step else { return };
        if page != listing.page {
            return;
        }
        let is_lacking = |&&(payer, seq): &&(MemberId, Seq)| {
            !is_held && !held.contains_key(&(payer, seq)) && !held.is_in_base(payer, seq)
        };
        backfill.wanted = listing.payments.iter().take(LISTED_MAX).filter(is_lacking).copied().collect();
        backfill.goal = Some(listing.total);
        let has_lacked = has_lacked || !backfill.wanted.is_empty();
        backfill.step = match () {
            () if is_held => Step::Done,
            () if listing.has_more => Step::List { page: page.saturating_add(1), has_lacked },
            // The list may have shrunk while the till fetched, and the base would hide any name that slipped past.
            () if page > 0 && has_lacked => Step::FIRST,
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
