//! The notices that the steward has issued. The last is sent until the relays that start it off have it.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Class, RelayId, SEATS, SiteId};
use harrow_ledger::{Backoff, Turn};

use super::{TaskError, own_relay, own_ward};
use crate::message::Message;
use crate::pace::after_patience;
use crate::tree::keeper;
use crate::{NOTICE_BYTES_MAX, Notice};

const ISSUED: Table<u32, Notice> = Table::new(0x72);

const AGAIN: Backoff = Backoff::secs(40, 1800);
const TRIES_MAX: u32 = 8;
const ISSUED_MAX: usize = 50;

pub struct Notices {
    pub issued: BTreeMap<u32, Notice>,
    /// The relays that have yet to say that they have the last: when to try next, and how often they were.
    pub unnoted: BTreeMap<RelayId, (Time, u32)>,
}

impl Notices {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { issued: ISSUED.load(disk)?, unnoted: BTreeMap::new() })
    }

    pub fn issue(
        &mut self,
        turn: &mut Turn,
        steward: &Secret,
        village: Option<SiteId>,
        body: String,
    ) -> Result<Notice, TaskError> {
        let charter = turn.charter;
        let is_listed = village.is_none_or(|site| site.index() < charter.survey.sites.len());
        if !is_listed || body.trim().is_empty() || body.len() > NOTICE_BYTES_MAX {
            return Err(TaskError::BadNotice);
        } else if self.unnoted.values().any(|&(_, tries)| tries <= 1) {
            return Err(TaskError::NoticeWaiting);
        }
        let issued_s = (turn.date.as_secs() as u32).max(self.issued.keys().last().map_or(0, |last| last + 1));
        let notice = Notice::sign(issued_s, village, body, steward, charter);
        let spots = (charter.relays.len()..charter.survey.sites.len()).map(SiteId::at);
        let relays: Vec<_> = match village {
            None => [own_relay(charter)].into(),
            Some(_) => {
                spots.filter(|&spot| notice.is_for(spot, charter)).map(|spot| keeper(charter, spot)).collect()
            }
        };
        self.unnoted = relays.into_iter().map(|relay| (relay, (turn.now, 0))).collect();
        ISSUED.put(turn.writes(), &issued_s, &notice);
        self.issued.insert(issued_s, notice.clone());
        if self.issued.len() > ISSUED_MAX
            && let Some((oldest, _)) = self.issued.pop_first()
        {
            ISSUED.remove(turn.writes(), &oldest);
        }
        Ok(notice)
    }

    pub fn hear_noted(&mut self, relay: RelayId, issued_s: u32) {
        if let Some(last) = self.issued.values().last().filter(|last| last.issued_s == issued_s) {
            self.unnoted.retain(|&other, _| other != relay && last.village.is_some());
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let (now, Some(notice)) = (turn.now, self.issued.values().last()) else { return };
        self.unnoted.retain(|_, &mut (due, tries)| due > now || tries < TRIES_MAX);
        for (&relay, (due, tries)) in self.unnoted.iter_mut().filter(|(_, (due, _))| *due <= now) {
            // A notice to all can start from any relay, so it does not wait for one that is down.
            let stand_in =
                own_ward(turn.charter).map(|ward| turn.charter.ward(ward).seats[*tries as usize % SEATS]);
            let to = stand_in.filter(|_| notice.village.is_none() && *tries % 2 == 1).unwrap_or(relay);
            Message::Notice(notice.clone()).send(turn, Address::Relay(to), Class::Standard);
            (*due, *tries) = (after_patience(turn, AGAIN.after(*tries)), *tries + 1);
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.unnoted.values().map(|(due, _)| *due).min()
    }
}
