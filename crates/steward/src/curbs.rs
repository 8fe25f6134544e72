//! How a freeze, a lower limit or a move overtakes the log, which can be a day behind after a run of admissions.
//!
//! Once an amendment is decided, the desk sends its [`Curb`] straight to the member's seven witnesses. That is a few bytes
//! under the tag of the desk and that relay. A curb is never lifted: it lapses when the log reaches its number. Every report
//! says how far the relay holds the curbs, so the desk makes good what a relay has lost.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::stewardship::{Amendment, Change, Curb};
use harrow_charter::{Charter, HandsetId, RelayId};
use harrow_payments::Turn;
use serde::{Deserialize, Serialize};

use crate::message::LogHead;

const HELD: Table<(), (Coverage, Vec<Curb>)> = Table::new(0x80);

/// So many fit in one frame with the rest of the question.
const PAGE_MAX: usize = 12;

/// Each class is sent in its own order, so that no freeze waits behind a whole sheet of lower limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Stop,
    Limit,
}

impl Class {
    /// The more urgent first.
    pub(crate) const ALL: [Self; 2] = [Self::Stop, Self::Limit];

    pub(crate) fn of(curb: &Curb) -> Self {
        if curb.limit.is_some() { Self::Limit } else { Self::Stop }
    }
}

/// For each class, up to where a relay holds all the curbs on its wards' members, if that is beyond its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage([Option<LogHead>; 2]);

impl Coverage {
    /// `None` also if they are of another log than this charter's.
    pub(crate) fn of(&self, class: Class, charter: &Charter) -> Option<LogHead> {
        self.0[class as usize].filter(|head| head.agrees_with(charter))
    }

    pub(crate) fn beyond(self, edition: u32) -> Self {
        Self(self.0.map(|head| head.filter(|head| head.edition > edition)))
    }

    pub(crate) fn load(disk: &Disk) -> Result<Self, Damaged> {
        Ok(load(disk)?.0)
    }

    /// On a relay: saves a page that follows on from what it holds. The node must take up the charter that comes back.
    pub(crate) fn accept(&mut self, turn: &mut Turn, page: &CurbPage) -> Option<Charter> {
        let (charter, held) = (turn.charter, &mut self.0[page.class as usize]);
        if !page.after.agrees_with(charter) && *held != Some(page.after) {
            return None;
        }
        *held = Some(page.until);
        let kept = charter.curbs_ahead().filter(|curb| !page.curbs.contains(curb));
        let row = (*self, Vec::from_iter(kept.chain(page.curbs.iter().copied())));
        HELD.put(turn.writes(), &(), &row);
        Some(charter.with_curbs_ahead(row.1))
    }
}

/// All the curbs of one class, in one stretch of the log, that concern one relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurbPage {
    class: Class,
    after: LogHead,
    until: LogHead,
    curbs: Vec<Curb>,
}

impl CurbPage {
    /// On the desk: what to send next to a relay that has reported this edition and this coverage.
    pub(crate) fn next(charter: &Charter, relay: RelayId, edition: u32, coverage: Coverage) -> Option<Self> {
        Class::ALL.into_iter().find_map(|class| {
            let after = coverage.of(class, charter).map_or(edition, |head| head.edition);
            let lacked =
                charter.amendments().iter().skip(after as usize).filter_map(|it| charter.curb_of(it));
            let concerns =
                |it: &Curb| Class::of(it) == class && charter.witnesses(it.member).contains(&relay);
            let curbs = Vec::from_iter(lacked.filter(concerns).take(PAGE_MAX));
            let until = curbs.last()?.number;
            Some(Self {
                class,
                after: LogHead::at(charter, after)?,
                until: LogHead::at(charter, until)?,
                curbs,
            })
        })
    }

    /// The relay's curbs of the most urgent class that it has any of, whatever it holds, if they fit one page.
    pub(crate) fn whole(charter: &Charter, relay: RelayId, edition: u32) -> Option<Self> {
        Self::next(charter, relay, edition, Coverage::default()).filter(Self::is_last)
    }

    pub(crate) fn bytes(&self) -> usize {
        postcard::to_allocvec(self).expect("a page is plain data").len()
    }

    /// The log has no later curb for this relay.
    fn is_last(&self) -> bool {
        self.curbs.len() < PAGE_MAX
    }

    /// Whether it may use the airtime that is kept for curbs. Of lower limits, only those up to this number may.
    pub(crate) fn is_urgent(&self, limits_until: u32) -> bool {
        self.class == Class::Stop
            || self.curbs.first().is_some_and(|it| it.number <= limits_until && self.is_last())
    }
}

fn load(disk: &Disk) -> Result<(Coverage, Vec<Curb>), Damaged> {
    Ok(HELD.load::<Vec<_>>(disk)?.pop().map(|((), row)| row).unwrap_or_default())
}

/// A relay's charter with the curbs on its disk, or `None` if they add nothing to it.
pub fn restore_curbs(charter: &Charter, disk: &Disk) -> Result<Option<Charter>, Damaged> {
    let (_, curbs) = load(disk)?;
    Ok(curbs.iter().any(|it| it.number > charter.edition()).then(|| charter.with_curbs_ahead(curbs)))
}

/// The curbs on a household that its handset would come to only after fetching amendment `wanted`, and that nothing
/// later in `log` has undone. Without them it would go on sending orders that the witnesses refuse.
pub(crate) fn standing_on<'a>(
    household: HandsetId,
    wanted: u32,
    log: &'a [Amendment],
    charter: &'a Charter,
) -> impl Iterator<Item = &'a Amendment> {
    let accounts = charter.handsets.get(household.index()).into_iter().flat_map(|it| it.members);
    accounts.flat_map(|&own| Class::ALL.map(|class| (own, class))).filter_map(move |subject| {
        let last = log.iter().skip(wanted as usize).rfind(|it| match it.change {
            Change::Freeze { member, .. } => subject == (member, Class::Stop),
            Change::Move(ref moved) => subject == (moved.member, Class::Stop),
            Change::Limit { member, .. } => subject == (member, Class::Limit),
            _ => false,
        });
        last.filter(|it| charter.curb_of(it).is_some())
    })
}

/// On a handset: the charter with the curb of an amendment that came early, if that is on this household. It is not saved.
pub(crate) fn heed_early(turn: &Turn, household: HandsetId, amendment: &Amendment) -> Option<Charter> {
    let charter = turn.charter;
    let curb =
        charter.curb_of(amendment).filter(|it| charter.handset(household).members.contains(&it.member))?;
    let is_news =
        charter.curbs_ahead().all(|held| held != curb) && charter.was_signed(amendment, turn.verifier);
    is_news.then(|| charter.with_curbs_ahead(charter.curbs_ahead().chain([curb]).collect()))
}
