//! How two nodes come to hold the same amendments. One tells the other its edition, and whichever is
//! ahead sends the next amendment each time that the other says where it has got to.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::signature::Verifier;
use harrow_charter::stewardship::{Amendment, AmendmentError};
use harrow_charter::{Address, Charter, Urgency};
use harrow_ledger::message::is_device;
use harrow_ledger::{Allowances, Backoff, Turn};

use crate::message::Message;

const AMENDMENTS: Table<u32, Amendment> = Table::new(0x70);

const AGAIN: Backoff = Backoff::secs(30, 3600);
/// A device that has not answered in this many tries, about six hours, is left to ask for itself.
const DEVICE_TRIES_MAX: u32 = 10;
/// After this many tries nobody is likely to be waiting.
const PROMPT_TRIES: u32 = 4;
const DEVICES_MAX: usize = 64;

/// The charter with the amendments on the disk, or `None` if they add nothing to it.
pub fn restore(charter: &Charter, disk: &Disk, verifier: &dyn Verifier) -> Result<Option<Charter>, Damaged> {
    let kept: BTreeMap<_, _> = AMENDMENTS.load(disk)?;
    let mut restored = None;
    for (_, amendment) in kept.range(charter.edition() + 1..) {
        // The charter's file may have been put back. What does not follow on from it is fetched again.
        let Ok(next) = restored.as_ref().unwrap_or(charter).amended(amendment, verifier) else { break };
        restored = Some(next);
    }
    Ok(restored)
}

/// Checks and saves an amendment. The node must take up the charter that comes back.
pub fn accept(turn: &mut Turn, amendment: &Amendment) -> Result<Charter, AmendmentError> {
    let charter = turn.charter.amended(amendment, turn.verifier)?;
    AMENDMENTS.put(turn.writes(), &amendment.number, amendment);
    Ok(charter)
}

struct Call {
    due: Time,
    tries: u32,
}

#[derive(Default)]
pub struct Gossip {
    /// Those who have yet to say that they hold the same edition.
    calls: BTreeMap<Address, Call>,
    allowances: Allowances,
}

impl Gossip {
    /// Compares editions with `peer` from `at` on, until they are level.
    pub fn call(&mut self, peer: Address, at: Time) {
        let has_room =
            !is_device(peer) || self.calls.keys().filter(|&&peer| is_device(peer)).count() < DEVICES_MAX;
        if has_room || self.is_calling(peer) {
            let due = self.calls.get(&peer).map_or(at, |call| call.due.min(at));
            self.calls.insert(peer, Call { due, tries: 0 });
        }
    }

    pub fn is_calling(&self, peer: Address) -> bool {
        self.calls.contains_key(&peer)
    }

    pub fn hang_up(&mut self, peer: Address) {
        self.calls.remove(&peer);
    }

    pub fn hear_edition(&mut self, turn: &mut Turn, from: Address, edition: u32, is_question: bool) {
        let own = turn.charter.edition();
        if edition == own {
            self.hang_up(from);
        }
        let is_asked = edition != own || is_question;
        if !is_asked || !self.may_answer(turn.now, from) {
            return;
        }
        if let Some(amendment) = turn.charter.amendments().get(edition as usize) {
            Message::Amendment(amendment.clone()).send(turn, from, Urgency::Text);
        } else {
            Message::Edition { edition: own, is_question: false }.send(turn, from, Urgency::Text);
        }
        if let Some(call) = self.calls.get_mut(&from) {
            call.due = turn.after_about(AGAIN.after(call.tries.min(PROMPT_TRIES)));
        }
    }

    /// An amendment takes two or three frames, so it counts as two of a device's requests.
    fn may_answer(&mut self, now: Time, asker: Address) -> bool {
        !is_device(asker) || self.allowances.draw(now, asker) && self.allowances.draw(now, asker)
    }

    pub fn hear_amendment(
        &mut self,
        turn: &mut Turn,
        from: Address,
        amendment: &Amendment,
    ) -> Option<Charter> {
        let charter = accept(turn, amendment).ok()?;
        Message::Edition { edition: charter.edition(), is_question: self.is_calling(from) }.send(
            turn,
            from,
            Urgency::Text,
        );
        if let Some(call) = self.calls.get_mut(&from) {
            *call = Call { due: turn.after_about(AGAIN.first), tries: 0 };
        }
        Some(charter)
    }

    /// Returns those that were called just now, with how often each has been.
    pub fn handle_timeout(&mut self, turn: &mut Turn) -> Vec<(Address, u32)> {
        let (now, mut called) = (turn.now, Vec::new());
        self.calls.retain(|&peer, call| call.due > now || call.tries < DEVICE_TRIES_MAX || !is_device(peer));
        for (&peer, call) in self.calls.iter_mut().filter(|(_, call)| call.due <= now) {
            let urgency = if call.tries < PROMPT_TRIES { Urgency::Text } else { Urgency::Errand };
            Message::Edition { edition: turn.charter.edition(), is_question: true }.send(turn, peer, urgency);
            *call = Call { due: turn.after_about(AGAIN.after(call.tries)), tries: call.tries + 1 };
            called.push((peer, call.tries));
        }
        called
    }

    pub fn due(&self) -> Option<Time> {
        self.calls.values().map(|call| call.due).min()
    }
}

/// Signs that a node may lack an amendment are easy to fake and often mean nothing, so each is heeded less
/// readily than the last until an amendment does come.
#[derive(Default)]
pub struct Doubts {
    heeded: u32,
    deaf_until: Time,
}

impl Doubts {
    const GAP: Backoff = Backoff::secs(60, 1800);

    pub fn heeds(&mut self, turn: &Turn) -> bool {
        let heeds = turn.charter.steward().is_some() && turn.now >= self.deaf_until;
        if heeds {
            *self = Self { heeded: self.heeded + 1, deaf_until: turn.now + Self::GAP.after(self.heeded) };
        }
        heeds
    }
}
