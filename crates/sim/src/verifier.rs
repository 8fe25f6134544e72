//! Real signature checks, each worked out once however many nodes make it, and all of them counted.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use harrow_base::{Duration, Time};
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};

use crate::Workload;

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Memo {
    verdicts: Mutex<HashMap<blake3::Hash, bool>>,
    checks: AtomicU64,
    pairings: AtomicU64,
}

impl Memo {
    /// What has been asked of it since the last call, if anything.
    pub fn take_workload(&self) -> Option<Workload> {
        (self.checks.load(Relaxed) > 0).then(|| Workload {
            checks: self.checks.swap(0, Relaxed),
            pairings: self.pairings.swap(0, Relaxed),
        })
    }
}

impl Verifier for Memo {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        self.checks.fetch_add(1, Relaxed);
        self.pairings.fetch_add(claims.len() as u64 + 1, Relaxed);
        let mut question = blake3::Hasher::new();
        question.update(&signature.0);
        for Claim { signers, message } in claims {
            question
                .update(&signers.len().to_le_bytes())
                .update(&message.len().to_le_bytes())
                .update(message);
            for key in signers {
                question.update(&key.compressed());
            }
        }
        let mut verdicts = self.verdicts.lock().expect("a check does not panic");
        *verdicts.entry(question.finalize()).or_insert_with(|| Pairings.verify(claims, signature))
    }
}

/// One node's checks, as if nothing were cached.
#[derive(Default)]
pub struct Meter {
    last_hour: VecDeque<(Time, Workload)>,
    sum: Workload,
    pub busiest_hour: Workload,
}

impl Meter {
    pub fn add(&mut self, now: Time, work: Workload) {
        while let Some((_, old)) = self.last_hour.pop_front_if(|(at, _)| *at + HOUR <= now) {
            self.sum.pairings -= old.pairings;
            self.sum.checks -= old.checks;
        }
        self.last_hour.push_back((now, work));
        self.sum.pairings += work.pairings;
        self.sum.checks += work.checks;
        self.busiest_hour = self.busiest_hour.max(self.sum);
    }
}
