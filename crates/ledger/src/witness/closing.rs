//! Which closing a witness may sign, and which it may go on from.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::WardId;

use super::WitnessCore;
use crate::Context;
use crate::papers::{ClosedBooks, Closing, Stamp, Totals, Verified};

const SIGNED: Table<WardId, (Stamp, [u8; 32])> = Table::new(0x14);
const SIGNED_TOTALS: Table<WardId, Totals> = Table::new(0x17);
const MIDNIGHTS: Table<(WardId, Stamp), ()> = Table::new(0x18);

/// A cheat can set the date by radio, so a witness closes nothing while that is further ahead of its own clock.
const DATE_LEAD_MAX: Duration = Duration::from_secs(12 * 3600);

pub struct SignedClosings {
    /// The last closing that this witness has signed. The next must count all that it does, since five may have signed it.
    signed: Option<(Stamp, [u8; 32])>,
    signed_totals: Option<Totals>,
    /// Each that it has signed a closing for. One under a false date comes round again, and must not get a second.
    midnights: BTreeSet<Stamp>,
}

impl SignedClosings {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let mut signed: BTreeMap<_, _> = SIGNED.load(disk)?;
        let signed_totals = SIGNED_TOTALS.load::<BTreeMap<_, _>>(disk)?.remove(&ward);
        let rows = MIDNIGHTS.load::<Vec<_>>(disk)?.into_iter();
        let signed = signed.remove(&ward);
        // The first release kept only the last.
        let midnights = rows.filter_map(|((of, until), ())| (of == ward).then_some(until));
        let midnights = midnights.chain(signed.map(|it| it.0)).collect();
        Ok(Self { signed, signed_totals, midnights })
    }
}

impl WitnessCore {
    /// The first release kept no totals of what it signed. Books only grow, so the same sums now count all that they did then.
    pub(super) fn recover_signed_totals(&mut self, context: &mut Context) {
        if let (Some((last, _)), None) = (self.closings.signed, &self.closings.signed_totals) {
            self.keep_signed_totals(context, self.books.totals_until(last, context.charter));
        }
    }

    fn keep_signed_totals(&mut self, context: &mut Context, totals: Totals) {
        SIGNED_TOTALS.put(context.writes, &self.ward, &totals);
        self.closings.signed_totals = Some(totals);
    }

    /// What this witness would sign today, if anything. It `has_time` if another relay has borne out the date.
    pub fn draft_closing(&self, context: &Context, has_time: bool) -> Option<ClosedBooks> {
        let until = Closing::latest_at(context.date);
        if !self.is_awake()
            || !has_time
            || context.date.since(context.now) > DATE_LEAD_MAX
            || until == Stamp::default()
        {
            return None;
        }
        let totals = self.books.totals_until(until, context.charter);
        let closing = Closing::unsigned(self.ward, until, &totals.to_bytes());
        // A later midnight counts all that an earlier did. After one under a false date, that has to be shown.
        let may_follow = |last: Stamp, counted: Option<&Totals>| {
            last < until
                || Closing::is_premature(last, context.date.max(context.now))
                    && counted.is_some_and(|it| totals.exceed(it))
        };
        let SignedClosings { signed, signed_totals, midnights } = &self.closings;
        let is_new = |last| !midnights.contains(&until) && may_follow(last, signed_totals.as_ref());
        let is_free = signed.is_none_or(|it| it == (until, closing.digest) || is_new(it.0))
            && self.books.closed().is_none_or(|it| may_follow(it.closing.until, Some(&it.totals)));
        is_free.then_some(ClosedBooks { closing, totals })
    }

    /// Whether it has signed a closing before `until` that the ward's books have not reached. Whoever holds that one
    /// would go on taking it for the ward's latest.
    pub fn is_closing_overdue(&self, until: Stamp) -> bool {
        self.closings.midnights.range(..until).next_back().copied() > self.books.closed_until()
    }

    /// Adds this seat's signature if the closing is the very one that it would draft, and says whether it did.
    /// `None` if the signatures so far are false.
    pub fn endorse_closing(
        &mut self,
        context: &mut Context,
        has_time: bool,
        closing: &mut Closing,
    ) -> Option<bool> {
        if closing.endorsement.count() > 0 && !closing.is_genuine(context.charter, context.verifier) {
            return None;
        }
        let terms = |closing: &Closing| (closing.ward, closing.until, closing.length, closing.digest);
        let own = self.draft_closing(context, has_time).filter(|own| terms(&own.closing) == terms(closing));
        if let Some(ClosedBooks { closing: own, totals }) = own {
            self.keep_signed_totals(context, totals);
            if closing.endorsement.count() == 0 {
                *closing = own;
            }
            self.closings.midnights.insert(closing.until);
            for until in self.closings.signed.map(|it| it.0).into_iter().chain([closing.until]) {
                MIDNIGHTS.put(context.writes, &(self.ward, until), &());
            }
            self.closings.signed = Some((closing.until, closing.digest));
            SIGNED.put(context.writes, &self.ward, &(closing.until, closing.digest));
        } else if !self.is_lying() {
            return Some(false);
        }
        closing.sign(self.seat, &self.secret, context.charter);
        Some(true)
    }

    /// Goes on from these totals if they supersede the last, and says whether it did. Any two closings share a sound
    /// signer, so one supersedes the other unless three witnesses are faulty.
    pub fn close_books(&mut self, context: &mut Context, closed: Verified<&ClosedBooks>) -> bool {
        if closed.closing.ward != self.ward || self.books.closed().is_some_and(|last| !closed.supersede(last))
        {
            return false;
        }
        self.books.close(ClosedBooks::clone(&closed), context.charter, context.writes);
        self.locks.release(&self.books, context.writes);
        // Names mean nothing across a closing, and peers that would not compare without it now will.
        self.catch_up.drop_comparisons();
        true
    }
}
