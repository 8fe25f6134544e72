//! Real signature checks, each worked out once however many nodes make it, and all of them counted.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use harrow_base::{Duration, Time};
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};

use crate::Workload;

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Memo(Mutex<HashMap<blake3::Hash, Arc<OnceLock<bool>>>>);

impl Verifier for Memo {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        let mut question = blake3::Hasher::new();
        question.update(&signature.0);
        for Claim { signers, message } in claims {
            question
                .update(&signers.len().to_le_bytes())
                .update(&message.len().to_le_bytes())
                .update(message);
            for key in signers {
                question.update(key.uncompressed());
            }
        }
        let verdict =
            self.0.lock().expect("a look-up does not panic").entry(question.finalize()).or_default().clone();
        *verdict.get_or_init(|| Pairings.verify(claims, signature))
    }
}

/// One node's checks, counted as if nothing were cached.
pub struct Meter {
    memo: Arc<Memo>,
    /// The simulation's time, in microseconds. A check does not say when it is made.
    now: Arc<AtomicU64>,
    hours: Mutex<Hours>,
}

#[derive(Default)]
struct Hours {
    last: VecDeque<(Time, u64)>,
    sum: Workload,
    busiest: Workload,
}

impl Meter {
    pub fn new(memo: Arc<Memo>, now: Arc<AtomicU64>) -> Self {
        Self { memo, now, hours: Mutex::default() }
    }

    pub fn busiest_hour(&self) -> Workload {
        self.hours.lock().expect("counting does not panic").busiest
    }
}

impl Verifier for Meter {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        let now = Time::from_micros(self.now.load(Relaxed));
        self.hours.lock().expect("counting does not panic").add(now, claims.len() as u64 + 1);
        self.memo.verify(claims, signature)
    }
}

impl Hours {
    fn add(&mut self, now: Time, pairings: u64) {
        while let Some((_, old)) = self.last.pop_front_if(|(at, _)| *at + HOUR <= now) {
            self.sum.pairings -= old;
        }
        self.last.push_back((now, pairings));
        self.sum = Workload { pairings: self.sum.pairings + pairings, checks: self.last.len() as u64 };
        self.busiest = self.busiest.max(self.sum);
    }
}
