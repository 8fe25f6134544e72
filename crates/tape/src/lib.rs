//! All that one simulated handset is handed and all that it sends. The simulator records it, and a [`Player`] checks
//! that a handset on any processor, given the same, sends the very same frames.
#![no_std]

extern crate alloc;

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use harrow_base::disk::Disk;
use harrow_base::radio::{Answer, Command, Heard, Tuning};
use harrow_base::{Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Amount, MemberId};
use harrow_node::{Atlas, Boot, Handset, Node, Notice, Outcome, Output, Owner, Request, SaleTerms};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// With its members' key seeds.
    Boot {
        entropy: [u8; 32],
        seeds: Vec<(MemberId, [u8; 32])>,
        disk: Disk,
    },
    Heard {
        tuning: Tuning,
        snr_db: f32,
        bytes: Vec<u8>,
    },
    Answer(Answer),
    Timeout,
    /// A payment may have `waited` for a check of its terms.
    Request {
        request: Request,
        waited: Option<Duration>,
    },
    Poll,
    Sent {
        tuning: Tuning,
        bytes: Vec<u8>,
    },
    Sale {
        id: RequestId,
        seller: MemberId,
        amount: Amount,
    },
}

impl Entry {
    /// As `length:4 ‖ postcard`, little end first. `clock` is the handset's own.
    pub fn emit(&self, clock: Time, tape: &mut Vec<u8>) {
        let bytes = postcard::to_allocvec(&(clock, self)).expect("an entry is plain data");
        tape.extend((bytes.len() as u32).to_le_bytes());
        tape.extend(bytes);
    }

    /// The next entry, or `None` at the end. `fill` says whether it could fill its buffer from the tape.
    pub fn read(mut fill: impl FnMut(&mut [u8]) -> bool) -> Result<Option<(Time, Self)>, Fault> {
        let mut length = [0; 4];
        if !fill(&mut length) {
            return Ok(None);
        }
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        let is_whole = fill(&mut bytes);
        postcard::from_bytes(&bytes).ok().filter(|_| is_whole).map(Some).ok_or(Fault::Damaged)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Damaged,
    /// The handset has sent another frame than it did in the simulator, or one more or fewer.
    Differs(Time),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub heard: u32,
    pub sent: u32,
    pub paid: u32,
    pub taken: u32,
    pub airtime: Duration,
    /// The turns in which it saved anything, and the keys and values of those.
    pub saves: u32,
    pub saved_bytes: usize,
}

pub struct Player {
    atlas: Arc<Atlas>,
    verifier: Arc<dyn Verifier>,
    handset: Option<Handset>,
    /// What it has sent, and the tape has yet to confirm.
    unconfirmed: VecDeque<(Tuning, Vec<u8>)>,
    pub counts: Counts,
}

impl Player {
    pub fn new(atlas: Arc<Atlas>, verifier: Arc<dyn Verifier>) -> Self {
        Self { atlas, verifier, handset: None, unconfirmed: VecDeque::new(), counts: Counts::default() }
    }

    pub fn play(&mut self, now: Time, entry: Entry) -> Result<(), Fault> {
        let recorded =
            if let Entry::Sent { tuning, bytes } = &entry { Some((*tuning, bytes.clone())) } else { None };
        if self.unconfirmed.pop_front() != recorded {
            return Err(Fault::Differs(now));
        }
        match (entry, &mut self.handset) {
            (Entry::Boot { entropy, seeds, disk }, handset) => {
                *handset = None;
                let (atlas, verifier) = (self.atlas.clone(), self.verifier.clone());
                let boot = Boot { atlas, verifier, disk: &disk, start: Start::Restart, entropy, now };
                let members = seeds.iter().map(|(member, seed)| (*member, Secret::from_seed(seed))).collect();
                let owner = Owner::Household { members, forwards: true };
                *handset = Some(Handset::new(boot, owner).map_err(|_| Fault::Damaged)?);
            }
            (_, None) => return Err(Fault::Damaged),
            (Entry::Heard { tuning, snr_db, bytes }, Some(handset)) => {
                handset.handle_frame(now, Heard { bytes: &bytes, tuning, snr_db });
                self.counts.heard += 1;
            }
            (Entry::Answer(answer), Some(handset)) => handset.handle_answer(now, answer),
            (Entry::Timeout, Some(handset)) => handset.handle_timeout(now),
            // A request that was turned away in the simulator is turned away here too.
            (Entry::Request { request: Request::Pay(id, purchase), waited }, Some(handset)) => {
                if let Some(terms) = handset.check_terms(now, id, &purchase, waited) {
                    _ = handset.pay(now, id, purchase, terms);
                }
            }
            (Entry::Request { request, .. }, Some(handset)) => _ = handset.handle_request(now, request),
            (Entry::Sale { id, seller, amount }, Some(handset)) => {
                if let Some(sale) = handset.open_sale(now, SaleTerms::new(id, seller, amount)) {
                    handset.save_sale(now, &sale, None);
                }
            }
            (Entry::Poll, Some(_)) => self.poll(now),
            (Entry::Sent { .. }, Some(_)) => self.counts.sent += 1,
        }
        Ok(())
    }

    fn poll(&mut self, now: Time) {
        let saved_before = self.counts.saved_bytes;
        while let Some(output) = self.handset.as_mut().and_then(|handset| handset.poll_output(now)) {
            match output {
                Output::Radio(Command::Send(frame)) => {
                    self.counts.airtime +=
                        self.atlas.charter().band.time_on_air(frame.tuning.sf, frame.bytes.len());
                    self.unconfirmed.push_back((frame.tuning, frame.bytes))
                }
                Output::Show(Notice::Shown { outcome: Outcome::Completed, .. }) => self.counts.paid += 1,
                Output::Show(Notice::Received(_)) => self.counts.taken += 1,
                Output::Save(writes) => {
                    let sizes =
                        writes.0.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
                    self.counts.saved_bytes += sizes.sum::<usize>();
                }
                _ => {}
            }
        }
        self.counts.saves += u32::from(self.counts.saved_bytes > saved_before);
    }
}
