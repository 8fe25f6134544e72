//! How a handset that has been replaced is kept from acknowledging its member's texts.
//!
//! Its replacement sends notices to their common address, ever more seldom. A handset that may have missed those, since it was
//! off or out of reach, asks its ward when a text comes. Either way it leaves texts unread until it has the answer.
//! What it takes behind a cut is sent again by the post, once that has the takeover's date.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Table, Writes};
use harrow_base::radio::Purpose;
use harrow_base::{Duration, Start, Time};
use harrow_charter::{Address, Class, MemberId, Parcel, Tenancy, Urgency};
use harrow_ledger::continuity::{RunTable, run_table};
use harrow_ledger::papers::Wire;
use harrow_mesh::Port;
use harrow_payments::message::Message;

use super::Handset;
use crate::{Boot, Notice};

/// How many notices have been sent of each member's takeover, while there are more to come.
const NOTICES_SENT: Table<MemberId, u32> = run_table(RunTable::TakeoverNotices);
/// The first wait leaves a new handset's airtime to its first payment. Each is four times the last, so the ninth ends after two months.
const FIRST_NOTICE_WAIT: Duration = Duration::from_secs(60);
const NOTICES: u32 = 9;
/// A handset that is switched off every night would never see the long waits out.
const NOTICE_WAIT_MAX_AT_START: Duration = Duration::from_secs(900);
/// A ward that is in reach has answered by then, even a handset that has just started and has no airtime.
const ANSWER_WAIT: Duration = Duration::from_secs(300);
/// Any more are dropped, and their senders ask after them.
const UNREAD_BYTES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Replacement {
    notices: BTreeMap<MemberId, Notices>,
    unread: VecDeque<Unread>,
    /// The spell [in reach](harrow_mesh::Mesh::in_reach_since) in which it no longer waits for its ward's word.
    excused: Option<Time>,
    /// When it stops waiting, in the present one.
    waits_until: Option<Time>,
}

#[derive(Default)]
struct Notices {
    sent: u32,
    /// There is none until the takeover is certified.
    due: Option<Time>,
}

struct Unread {
    member: MemberId,
    from: Address,
    bytes: Vec<u8>,
    heard_at: Time,
    age: Option<Duration>,
}

fn wait_after(sent: u32) -> Duration {
    FIRST_NOTICE_WAIT * 4u32.pow(sent.min(NOTICES))
}

impl Replacement {
    pub fn load(boot: &Boot) -> Result<Self, Damaged> {
        let saved = (boot.start == Start::Resume).then(|| NOTICES_SENT.load(boot.disk)).transpose()?;
        let resume = |(member, sent): (MemberId, u32)| {
            (member, Notices { sent, due: Some(boot.now + wait_after(sent).min(NOTICE_WAIT_MAX_AT_START)) })
        };
        let notices = saved.into_iter().flat_map(BTreeMap::<_, _>::into_iter).map(resume).collect();
        Ok(Self { notices, excused: (boot.start == Start::Founding).then_some(boot.now), ..Self::default() })
    }

    pub fn due(&self) -> Option<Time> {
        self.notices.values().filter_map(|it| it.due).chain(self.waits_until).min()
    }
}

impl Handset {
    /// Follows each member's tenancy, and sends the notices that are due.
    pub(super) fn tend_notices(&mut self, now: Time) {
        let mut writes = Writes::default();
        for place in 0..self.keys.len() {
            let (member, all) = (self.keys[place].0, &mut self.replacement.notices);
            let before = all.get(&member).map(|it| it.sent);
            let mut takeover = None;
            match (self.wallet.tenancy(member), all.get_mut(&member)) {
                (Tenancy::TakingOver, _) => _ = all.insert(member, Notices::default()),
                (Tenancy::Holds(tenure), Some(notices)) if notices.sent < NOTICES => {
                    if notices.due.take_if(|due| *due <= now).is_some() {
                        (notices.sent, takeover) = (notices.sent + 1, tenure.takeover.checked_sub(1));
                    }
                    notices.due.get_or_insert(now + wait_after(notices.sent));
                }
                (_, Some(_)) => _ = all.remove(&member),
                (_, None) => {}
            }
            match all.get(&member).map(|it| it.sent) {
                after if after == before => {}
                Some(sent) => NOTICES_SENT.put(&mut writes, &member, &sent),
                None => NOTICES_SENT.remove(&mut writes, &member),
            }
            takeover.inspect(|&seq| self.send_notice(now, member, seq));
        }
        self.chassis.take_on(now, Port::Ledger, writes, None::<Notice>, []);
    }

    /// It says what a witness's nudge does: that another device has used this number.
    fn send_notice(&mut self, now: Time, payer: MemberId, seq: u32) {
        let mesh = &mut self.chassis.mesh;
        let is_busy = mesh.is_market_day(now) || mesh.is_jammed(now, Port::Ledger);
        let urgency = if is_busy { Urgency::Text } else { Urgency::Payment };
        let charter = self.chassis.atlas.charter();
        let (to, bytes) = (
            Address::Handset(charter.member(payer).handset),
            Message::Nudge { payer, seq }.to_bytes(charter),
        );
        tracing::debug!(member = payer.0, seq, "any handset that this one has replaced is told so");
        mesh.send(
            now,
            Port::Ledger,
            Parcel { to, urgency, class: Class::Query, purpose: Purpose::Upkeep, bytes },
        );
    }

    /// Any member can forge one, so the witnesses decide.
    pub(super) fn hear_notice(&mut self, now: Time, member: MemberId, seq: u32) {
        if self.wallet.tenancy(member).tenure().is_none_or(|own| own.takeover <= seq) {
            self.chassis.with_turn(now, |turn| self.wallet.suspect_takeover(turn, member));
        }
    }

    fn awaits_word(&mut self, now: Time, member: MemberId) -> bool {
        let since = self.chassis.mesh.in_reach_since(now).filter(|&it| Some(it) != self.replacement.excused);
        since.is_some_and(|since| {
            self.chassis.with_turn(now, |turn| self.wallet.lacks_word_since(turn, member, since))
        })
    }

    /// Gives a parcel to the post, once the handset has no cause to think that it may have been replaced.
    pub(super) fn take_mail(&mut self, now: Time, from: Address, bytes: Vec<u8>, age: Option<Duration>) {
        let member =
            self.post.as_ref().zip(from.handset()).and_then(|(post, from)| post.addressee(from, &bytes));
        let awaits_word = member.is_some_and(|it| self.awaits_word(now, it));
        let Some(member) = member.filter(|&it| awaits_word || self.wallet.is_following_up(it)) else {
            return self.receive_mail(now, from, &bytes, age);
        };
        if awaits_word {
            self.replacement.waits_until.get_or_insert(now + ANSWER_WAIT);
            self.chassis.with_turn(now, |turn| self.wallet.ask_if_replaced(turn, member));
        }
        let unread = &mut self.replacement.unread;
        if unread.iter().map(|it| it.bytes.len() + size_of::<Unread>()).sum::<usize>() + bytes.len()
            <= UNREAD_BYTES_MAX
        {
            unread.push_back(Unread { member, from, bytes, heard_at: now, age });
        }
    }

    /// Reads the parcels that need wait no longer. A village that is cut off from its ward must still be able to talk.
    pub(super) fn tend_unread(&mut self, now: Time) {
        // The post needs the date of a takeover before it challenges any sender.
        for (member, date) in Vec::from_iter(self.wallet.take_takeover_dates()) {
            self.with_post(now, |post| post.handle_takeover_date(now, member, date));
        }
        if self.replacement.waits_until.take_if(|until| *until <= now).is_some() {
            self.replacement.excused = self.chassis.mesh.in_reach_since(now);
        }
        for unread in core::mem::take(&mut self.replacement.unread) {
            if self.wallet.is_following_up(unread.member) || self.awaits_word(now, unread.member) {
                self.replacement.unread.push_back(unread);
            } else {
                let age = unread.age.map(|age| age + now.since(unread.heard_at));
                self.receive_mail(now, unread.from, &unread.bytes, age);
            }
        }
        if self.replacement.unread.is_empty() {
            self.replacement.waits_until = None;
        }
    }
}
