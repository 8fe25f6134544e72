//! How two nodes come to hold the same amendments. One calls the other with its edition, which takes four
//! bytes. Whichever is behind then asks for the amendments, one at a time and of one peer at a time.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, Time};
use harrow_charter::keys::{PublicKey, Secret};
use harrow_charter::signature::{Signature, Verifier};
use harrow_charter::stewardship::{Amendment, AmendmentError, Change};
use harrow_charter::{Address, Charter, HandsetId, RelayId, Urgency};
use harrow_payments::message::is_device;
use harrow_payments::{Allowances, Backoff, Turn};
use rand::Rng;

use crate::curbs::standing_on;
use crate::message::Message;
use crate::pace::{Bucket, DevicesShare, RoutineBudget, after_patience, askers_max, is_same_asker};

const AMENDMENTS: Table<u32, Amendment> = Table::new(0x70);

const AGAIN: Backoff = Backoff::secs(45, 1800);
/// A device that has not answered in this many tries is left to ask for itself.
const DEVICE_TRIES_MAX: u32 = 8;
/// Payments may be failing for want of an amendment, and their retries would starve anything less urgent.
const URGENT_TRIES: u32 = 2;
const DEVICES_MAX: usize = 64;
/// A call in its frame, and the ack of its answer.
const CALL_BYTES: usize = 40;
/// In a jam an amendment often loses a piece, and backing off at each loss left it hours on one hop.
const WANTS_IN_A_ROW: u32 = 6;
/// A relay that has been sent an amendment asks for the next, and the desk can afford that, within this.
const NEXT_WANT_WAIT: Duration = Duration::from_secs(300);
const SOURCES_MAX: usize = 4;
/// An amendment takes two or three frames, so it counts as this many of a device's requests.
const REQUESTS_PER_AMENDMENT: u32 = 2;
/// Any member can ask under a relay's number, so a relay signs its requests. All that lack a good signature share one token bucket.
const UNSIGNED: Bucket = Bucket { gap: Duration::from_secs(1800), saved_max: 2 };
const NONCES_MAX: usize = 4096;

/// The charter with the amendments on the disk, or `None` if they add nothing to it.
pub fn restore(charter: &Charter, disk: &Disk, verifier: &dyn Verifier) -> Result<Option<Charter>, Damaged> {
    let kept: BTreeMap<_, _> = AMENDMENTS.load(disk)?;
    if has_rival(charter, &kept) {
        return Ok(None);
    }
    let mut restored = None;
    for (_, amendment) in kept.range(charter.edition() + 1..) {
        // The charter's file may have been put back, or a row lost. What does not follow on from it is fetched again.
        let Ok(next) = restored.as_ref().unwrap_or(charter).amended(amendment, verifier) else { break };
        restored = Some(next);
    }
    Ok(restored)
}

/// Whether the charter has another amendment under the number of one that is kept. A signature does not name the
/// amendments before it, so the later ones would pass, though they may now mean another member.
fn has_rival(charter: &Charter, kept: &BTreeMap<u32, Amendment>) -> bool {
    charter.amendments().iter().any(|it| kept.get(&it.number).is_some_and(|kept| kept != it))
}

/// Whether the first amendment on the disk was signed for another exchange.
pub fn has_foreign_amendments(
    charter: &Charter,
    disk: &Disk,
    verifier: &dyn Verifier,
) -> Result<bool, Damaged> {
    let first = AMENDMENTS.load::<BTreeMap<_, _>>(disk)?.remove(&1);
    Ok(first.is_some_and(|it| !charter.was_signed(&it, verifier)))
}

/// Takes out of a backup the first amendment that differs from the disk's, and all that rest on it.
pub fn drop_rivals(backup: &mut Disk, disk: &Disk) -> Result<(), Damaged> {
    let mut differing = backup.clone();
    differing.retain(|key, value| disk.get(key).is_some_and(|own| own != value));
    let first = AMENDMENTS.load::<BTreeMap<_, _>>(&differing)?.into_keys().next();
    let Some(first) = first else { return Ok(()) };
    let (kept, mut writes) = (AMENDMENTS.load::<BTreeMap<_, _>>(backup)?, Writes::default());
    kept.range(first..).for_each(|(number, _)| AMENDMENTS.remove(&mut writes, number));
    writes.apply_to(backup);
    Ok(())
}

/// Saves the amendments that came in a charter's file, so that the disk can be read under any older charter.
pub fn keep_amendments(turn: &mut Turn, disk: &Disk) -> Result<(), Damaged> {
    let (kept, charter) = (AMENDMENTS.load::<BTreeMap<_, _>>(disk)?, turn.charter);
    if has_rival(charter, &kept) {
        kept.range(charter.edition() + 1..).for_each(|(number, _)| AMENDMENTS.remove(turn.writes(), number));
    }
    for amendment in charter.amendments().iter().filter(|&it| kept.get(&it.number) != Some(it)) {
        AMENDMENTS.put(turn.writes(), &amendment.number, amendment);
    }
    Ok(())
}

/// Checks and saves an amendment. The node must take up the charter that comes back.
pub fn accept(turn: &mut Turn, amendment: &Amendment) -> Result<Charter, AmendmentError> {
    let charter = turn.charter.amended(amendment, turn.verifier)?;
    AMENDMENTS.put(turn.writes(), &amendment.number, amendment);
    Ok(charter)
}

/// How amendments go `to` a handset that holds only this edition. They are fetched in order, one at a time, and in a jam
/// each would wait an hour among the texts. So they go as payments up to the last that payments wait for: no certificate of a
/// ward can be verified without its replaced relay, and a lodger cannot pay until their household's handset has their admission.
pub fn urgency_for_handsets(charter: &Charter, edition: u32, to: Address) -> Urgency {
    let holds_up_payments = |amendment: &Amendment| match amendment.change {
        Change::Replace { .. } => true,
        Change::Join { household, .. } => to.handset() == Some(household),
        _ => false,
    };
    let mut later = charter.amendments().iter().skip(edition as usize);
    if later.any(holds_up_payments) { Urgency::Payment } else { Urgency::Text }
}

/// What a relay signs to ask another for an amendment, or with no `source` a handset.
fn want_message(charter: &Charter, source: Option<RelayId>, number: u32, nonce: u32) -> Vec<u8> {
    let heading = [&b"harrow want\0"[..], &charter.id].concat();
    postcard::to_extend(&(source, number, nonce), heading).expect("a request is plain data")
}

/// A relay that this charter does not list yet is ahead of it, so whoever says otherwise under its number is a poser.
fn is_unlisted(charter: &Charter, peer: Address) -> bool {
    matches!(peer, Address::Relay(relay) if charter.relays_in_service().all(|it| it != relay))
}

struct Call {
    due: Time,
    tries: u32,
}

#[derive(Default)]
pub struct Gossip {
    /// Those who have yet to say that they hold the same edition.
    calls: BTreeMap<Address, Call>,
    /// Those who say that they are ahead, and at what edition. The first is being asked.
    sources: VecDeque<(Address, u32)>,
    /// When to give the first up.
    wanted_by: Option<Time>,
    /// Sources that have sent nothing since the last amendment came.
    misses: u32,
    allowances: Allowances,
    pub(crate) budget: RoutineBudget,
    devices_share: DevicesShare,
    /// The amendment that each peer has asked for and the budget has yet to allow, oldest first, and when to look again.
    owed: VecDeque<(Address, u32)>,
    owed_due: Option<Time>,
    /// The latest amendment that has been sent to a relay.
    sent_furthest: u32,
    /// On a desk that has later ones to send: who was sent it, and until when other relays are left to fetch it from that one.
    first_copy: Option<(Address, Time)>,
    /// On a relay: its number, and the key that signs its requests.
    relay: Option<(RelayId, Secret)>,
    /// When the bucket for unsigned requests will be full again.
    unsigned_rested: Time,
    /// Of the requests that relays in service have signed.
    nonces: BTreeSet<u32>,
    /// The last amendment that each relay's retired keys have asked for. Such a key may be stolen, so it gets each only once.
    sent_to_retired: BTreeMap<RelayId, u32>,
}

impl Gossip {
    /// Drops whatever on the disk the charter does not follow: a log that has parted from its file, such as a retired
    /// key may have signed, or the rest of one that has a gap. It could pass later, behind other amendments.
    pub fn load(turn: &mut Turn, disk: &Disk) -> Result<Self, Damaged> {
        let (kept, charter) = (AMENDMENTS.load::<BTreeMap<_, _>>(disk)?, turn.charter);
        let held = |number: u32| charter.amendments().get((number as usize).wrapping_sub(1));
        for (number, _) in kept.iter().filter(|&(&number, it)| held(number) != Some(it)) {
            AMENDMENTS.remove(turn.writes(), number);
        }
        Ok(Self::default())
    }

    pub fn on_relay(self, id: RelayId, secret: Secret) -> Self {
        Self { relay: Some((id, secret)), ..self }
    }

    /// Compares editions with `peer` from `at` on, until they are level. A call under way keeps its pace.
    pub fn call(&mut self, peer: Address, at: Time) {
        if !is_device(peer) || self.calls.keys().filter(|&&peer| is_device(peer)).count() < DEVICES_MAX {
            self.calls.entry(peer).or_insert(Call { due: at, tries: 0 });
        }
    }

    pub fn is_calling(&self, peer: Address) -> bool {
        self.calls.contains_key(&peer) || self.sources.iter().any(|&(source, _)| source == peer)
    }

    pub fn is_fetching(&self) -> bool {
        self.wanted_by.is_some()
    }

    pub fn hang_up(&mut self, peer: Address) {
        self.calls.remove(&peer);
    }

    pub fn hear_edition(&mut self, turn: &mut Turn, from: Address, edition: u32, is_question: bool) {
        let own = turn.charter.edition();
        self.owed.retain(|&(peer, number)| peer != from || number > edition);
        if edition >= own {
            self.hang_up(from);
        }
        if edition > own {
            self.add_source(turn, from, edition);
        } else if is_question && !is_unlisted(turn.charter, from) && self.may_answer(turn.now, from) {
            let urgency = if edition < own { Urgency::Payment } else { Urgency::Text };
            Message::Edition { edition: own, is_question: false }.send(turn, from, urgency);
        }
    }

    fn add_source(&mut self, turn: &mut Turn, peer: Address, edition: u32) {
        if let Some((_, known)) = self.sources.iter_mut().find(|(source, _)| *source == peer) {
            *known = edition.max(*known);
        } else if self.sources.len() < SOURCES_MAX {
            self.sources.push_back((peer, edition));
        } else {
            // By chance, so that false claims cannot keep a true one out for good.
            self.sources[turn.dice.random_range(1..SOURCES_MAX)] = (peer, edition);
        }
        if self.wanted_by.is_none() {
            self.want_after(turn, turn.charter.edition());
        }
    }

    /// Tells the sources that it has caught up with, and asks the first of the rest for more.
    fn want_after(&mut self, turn: &mut Turn, edition: u32) {
        for &(source, _) in self.sources.iter().filter(|(_, theirs)| *theirs <= edition) {
            Message::Edition { edition, is_question: false }.send(turn, source, Urgency::Text);
        }
        self.sources.retain(|(_, theirs)| *theirs > edition);
        self.wanted_by = self.sources.front().map(|&(source, _)| {
            let number = edition + 1;
            let want = self.relay.as_ref().map_or(Message::Want { number }, |(_, secret)| {
                let nonce = turn.dice.random();
                let relay = if let Address::Relay(relay) = source { Some(relay) } else { None };
                let signature = secret.sign(&want_message(turn.charter, relay, number, nonce));
                Message::SignedWant { number, nonce, signature }
            });
            want.send(turn, source, Urgency::Payment);
            after_patience(turn, AGAIN.after(self.misses / WANTS_IN_A_ROW))
        });
    }

    pub fn hear_want(&mut self, turn: &mut Turn, from: Address, number: u32) {
        self.answer_want(turn, from, number, |gossip, turn| {
            if is_device(from) {
                return (0..REQUESTS_PER_AMENDMENT).all(|_| gossip.may_answer(turn.now, from));
            }
            UNSIGNED.draw(&mut gossip.unsigned_rested, turn.now)
        });
    }

    /// One that cannot be verified counts as unsigned: its sender may have replaced a relay by an amendment that is missing here.
    pub fn hear_signed_want(
        &mut self,
        turn: &mut Turn,
        from: Address,
        number: u32,
        nonce: u32,
        signature: &Signature,
    ) {
        let Address::Relay(asker) = from else { return };
        if is_unlisted(turn.charter, from) {
            return;
        }
        let message = want_message(turn.charter, self.relay.as_ref().map(|&(id, _)| id), number, nonce);
        let has_signed = |key: &PublicKey| key.signing.has_signed(message.clone(), signature, turn.verifier);
        // The nonce is spent even if there is no such amendment yet, or the request could be replayed once there is.
        let is_proved = if self.nonces.contains(&nonce) {
            false
        } else if has_signed(&turn.charter.relay(asker).key) {
            self.nonces.insert(nonce);
            if self.nonces.len() > NONCES_MAX {
                self.nonces.pop_first();
            }
            true
        } else if self.sent_to_retired.get(&asker) < Some(&number)
            && turn.charter.relay_keys_retired_since(asker, number).any(has_signed)
        {
            self.sent_to_retired.insert(asker, number);
            true
        } else {
            false
        };
        self.answer_want(turn, from, number, |gossip, turn| {
            is_proved || UNSIGNED.draw(&mut gossip.unsigned_rested, turn.now)
        });
    }

    fn answer_want(
        &mut self,
        turn: &mut Turn,
        from: Address,
        number: u32,
        admits: impl FnOnce(&mut Self, &Turn) -> bool,
    ) {
        if is_unlisted(turn.charter, from) {
            return;
        }
        let wanted = turn.charter.amendments().get((number as usize).wrapping_sub(1));
        if wanted.is_some() && admits(self, turn) {
            self.owe(turn, from, number);
        }
        if let Some(call) = self.calls.get_mut(&from) {
            call.due = call.due.max(after_patience(turn, AGAIN.after(1)));
        }
    }

    /// Sends the amendment as soon as the budget allows. A peer is owed one at a time, however often it asks.
    pub(crate) fn owe(&mut self, turn: &mut Turn, to: Address, number: u32) {
        let places = if self.relay.is_some() { askers_max(turn.charter) } else { DEVICES_MAX };
        if let Some(owed) = self.owed.iter_mut().find(|(peer, _)| is_same_asker(*peer, to)) {
            *owed = (to, number);
        } else if !is_device(to) || self.owed.len() < places {
            self.owed.push_back((to, number));
            self.send_curbs(turn, to, number);
        }
        self.send_owed(turn);
    }

    /// The amendment that a device has asked for, if it must wait for the devices' share.
    pub fn held_back<'a>(&self, turn: &Turn<'a>, asker: Address) -> Option<&'a Amendment> {
        let (_, number) = self.owed.iter().find(|(peer, _)| *peer == asker && is_device(asker))?;
        turn.charter.amendments().get(*number as usize - 1).filter(|_| !self.devices_share.allows(turn))
    }

    fn send_owed(&mut self, turn: &mut Turn) {
        let urgency = |to, number: u32| match is_device(to) {
            true => urgency_for_handsets(turn.charter, number - 1, to),
            false => Urgency::Payment,
        };
        // Relays pass on among themselves what one of them has been sent, so a second copy is the less useful.
        let rank = |&(to, number): &(Address, u32)| {
            let goes_by_age = is_device(to) && self.devices_share.is_oldests_turn;
            (
                is_device(to) || number <= self.sent_furthest,
                if goes_by_age { Urgency::Text } else { urgency(to, number) },
            )
        };
        let has_share = self.devices_share.allows(turn);
        let may_go = |&place: &usize| match self.owed[place] {
            (to, _) if is_device(to) => has_share,
            (to, number) => {
                number > self.sent_furthest
                    || self.first_copy.is_none_or(|(holder, until)| holder == to || until <= turn.now)
            }
        };
        if self.budget.allows(turn)
            && let Some(place) =
                (0..self.owed.len()).filter(may_go).min_by_key(|&place| rank(&self.owed[place]))
            && let Some((to, number)) = self.owed.remove(place)
            && let Some(amendment) = turn.charter.amendments().get(number as usize - 1)
        {
            if !is_device(to) {
                if number > self.sent_furthest {
                    let has_more = self.relay.is_none() && number < turn.charter.edition();
                    self.first_copy = has_more.then_some((to, turn.now + NEXT_WANT_WAIT));
                    self.sent_furthest = number;
                }
                // A relay asks a handset only once, so after a long wait it takes a call to make it ask for the next.
                if let Some(call) = self.calls.get_mut(&to) {
                    *call = Call { due: after_patience(turn, AGAIN.after(0)), tries: 0 };
                }
            } else if self.relay.is_some() {
                self.devices_share.charge(turn);
            }
            let parcel = Message::Amendment(amendment.clone()).to_parcel(to, urgency(to, number));
            self.budget.charge(turn, parcel.bytes.len());
            self.budget.has_reported = false;
            turn.effects.parcels.push(parcel);
        }
        self.budget.is_awaited = !self.owed.is_empty();
        self.owed_due = (!self.owed.is_empty()).then_some(self.budget.retry_at(turn.now));
    }

    /// Tells a handset of the curbs on its household that lie beyond the amendment that it wants.
    fn send_curbs(&self, turn: &mut Turn, to: Address, wanted: u32) {
        let (charter, Some(household)) = (turn.charter, to.handset()) else { return };
        for curb in standing_on(household, wanted, charter.amendments(), charter) {
            if !matches!(curb.change, Change::Limit { .. }) || self.budget.allows(turn) {
                Message::Amendment(curb.clone()).send(turn, to, Urgency::Payment);
            }
        }
    }

    pub fn hear_introduction(&mut self, turn: &mut Turn, from: Address, to: HandsetId) {
        if to.index() < turn.charter.handsets.len() && self.may_answer(turn.now, from) {
            self.call(Address::Handset(to), turn.now);
        }
    }

    pub fn may_answer(&mut self, now: Time, asker: Address) -> bool {
        !is_device(asker) || self.allowances.draw(now, asker)
    }

    /// From anyone, asked for or not.
    pub fn hear_amendment(&mut self, turn: &mut Turn, amendment: &Amendment) -> Option<Charter> {
        let charter = accept(turn, amendment).ok()?;
        self.misses = 0;
        self.want_after(turn, charter.edition());
        Some(charter)
    }

    /// Returns those that were called just now, with how often each has been.
    pub fn handle_timeout(&mut self, turn: &mut Turn) -> Vec<(Address, u32)> {
        let (now, mut called) = (turn.now, Vec::new());
        if self.owed_due.is_some_and(|due| due <= now) {
            self.send_owed(turn);
        }
        if self.wanted_by.is_some_and(|by| by <= now) {
            self.misses += 1;
            match self.sources.pop_front() {
                Some(source @ (Address::Relay(_), _)) if !self.misses.is_multiple_of(WANTS_IN_A_ROW) => {
                    self.sources.push_back(source);
                }
                Some((relay @ Address::Relay(_), _)) => {
                    _ = self.calls.entry(relay).or_insert(Call { due: now, tries: self.misses })
                }
                _ => {}
            }
            self.want_after(turn, turn.charter.edition());
        }
        self.calls.retain(|&peer, call| call.due > now || call.tries < DEVICE_TRIES_MAX || !is_device(peer));
        let edition = turn.charter.edition();
        for (&peer, call) in self.calls.iter_mut().filter(|(_, call)| call.due <= now) {
            // A peer that is owed an amendment knows that it is behind, and a call would only draw its request again.
            if self.owed.iter().any(|&(asker, _)| asker == peer) {
                call.due = after_patience(turn, AGAIN.after(call.tries));
                continue;
            }
            // After a sheet of changes the desk has dozens of handsets to call.
            if is_device(peer) {
                if !self.budget.allows(turn) {
                    call.due = self.budget.retry_at(now);
                    continue;
                }
                self.budget.charge(turn, CALL_BYTES);
            }
            let urgency =
                if call.tries < URGENT_TRIES || !is_device(peer) { Urgency::Payment } else { Urgency::Text };
            Message::Edition { edition, is_question: true }.send(turn, peer, urgency);
            *call = Call { due: after_patience(turn, AGAIN.after(call.tries)), tries: call.tries + 1 };
            called.push((peer, call.tries));
        }
        called
    }

    pub fn due(&self) -> Option<Time> {
        self.calls.values().map(|call| call.due).chain(self.wanted_by).chain(self.owed_due).min()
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
    const GAP: Backoff = Backoff::secs(120, 1800);

    pub fn heeds(&mut self, turn: &Turn) -> bool {
        let heeds = turn.charter.steward().is_some() && turn.now >= self.deaf_until;
        if heeds {
            *self = Self { heeded: self.heeded + 1, deaf_until: turn.now + Self::GAP.after(self.heeded) };
        }
        heeds
    }
}
