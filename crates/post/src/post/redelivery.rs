//! A replaced handset that is cut off cannot know it, and acknowledges texts that its member will never see. So a sender who
//! learns the date of a takeover sends again what it has written since. The new handset knows any that it has stored already.
//!
//! The new handset gives that date in its challenges, and so before it can pass over a text. The old one gives it as it stands
//! down, since the sender may never write again.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{MemberId, Tenancy, Tenure};

use super::Post;
use crate::pace::STANDING_DOWN_GAPS;
use crate::store::Pair;
use crate::wire::{DateS, Message};

/// This disk's latest takeover.
const TAKEN_OVER: Table<MemberId, (Tenure, DateS)> = Table::new(0x9a);
/// The takeover for which texts were last sent again, on the new handset's word and on the old one's.
const REDELIVERED: Table<(Pair, bool), DateS> = Table::new(0x9b);

pub(super) struct Redelivery {
    taken_over: BTreeMap<MemberId, (Tenure, DateS)>,
    redelivered: BTreeMap<(Pair, bool), DateS>,
    /// What a handset that has stood down has yet to say, and when. It reads no answer.
    notices: Vec<(Time, Pair, DateS)>,
}

impl Redelivery {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self {
            taken_over: TAKEN_OVER.load(disk)?,
            redelivered: REDELIVERED.load(disk)?,
            notices: Vec::new(),
        })
    }

    pub fn takeover_of(&self, member: MemberId) -> Option<(Tenure, DateS)> {
        self.taken_over.get(&member).copied()
    }

    pub fn due(&self) -> Option<Time> {
        self.notices.iter().map(|&(due, ..)| due).min()
    }
}

impl Post {
    /// The member's present tenancy began with a takeover of this date, by this handset or by another.
    pub fn handle_takeover_date(&mut self, now: Time, member: MemberId, date: Time) {
        let date_s = date.as_secs().try_into().unwrap_or(DateS::MAX);
        self.redelivery.notices.retain(|(_, pair, _)| pair.own != member);
        match self.tenancies.get(&member) {
            Some(&Tenancy::Holds(tenure)) => {
                TAKEN_OVER.put(&mut self.effects.writes, &member, &(tenure, date_s));
                self.redelivery.taken_over.insert(member, (tenure, date_s));
            }
            Some(Tenancy::StoodDown) => {
                // To tell too many does no harm, since each sender goes by the date.
                let since = now - self.date.map_or(now.since(Time::ZERO), |today| today.since(date));
                for pair in self.inbox.pairs_since(since).into_iter().filter(|it| it.own == member) {
                    tracing::info!(?pair, "texts were acknowledged here after another handset took over");
                    self.redelivery.notices.extend(STANDING_DOWN_GAPS.map(|gap| (now + gap, pair, date_s)));
                }
            }
            Some(Tenancy::TakingOver) | None => {}
        }
        self.handle_timeout(now);
    }

    pub(super) fn send_takeover_dates(&mut self, now: Time) {
        for (_, pair, date_s) in self.redelivery.notices.extract_if(.., |(due, ..)| *due <= now) {
            let conversation = self.conversations.get(&pair);
            conversation.inspect(|it| it.say(&Message::TakenOver { date_s, nonce: None }, &mut self.effects));
        }
    }

    /// Each of the two handsets is heeded once for a takeover, so that no recording calls a delivered text back again.
    pub(super) fn redeliver(&mut self, now: Time, pair: Pair, date_s: DateS, is_holders_word: bool) {
        let key = (pair, is_holders_word);
        let is_news = self.redelivery.redelivered.get(&key) != Some(&date_s);
        let Some(conversation) = self.conversations.get_mut(&pair).filter(|_| is_news) else { return };
        let date = Time::from_secs(date_s.into());
        if conversation.outgoing.take_back_acks(now, self.date, date, &mut self.effects.writes) {
            conversation.outgoing.begin_life(now, &mut self.dice, &mut self.effects);
            REDELIVERED.put(&mut self.effects.writes, &key, &date_s);
            self.redelivery.redelivered.insert(key, date_s);
        }
    }
}
