//! A node's charter is the one that it was given, with the amendments that it has saved since.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::sync::atomic::{AtomicBool, Ordering};

use harrow_base::disk::{Damaged, Disk};
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, RelayId};
use harrow_ledger::audit::Audit;
use harrow_mesh::Atlas;
use harrow_steward::restore;

use crate::Boot;
use crate::rows::AMENDMENTS;

impl Boot<'_> {
    pub(crate) fn amended(mut self) -> Result<Self, Damaged> {
        if let Some(charter) = restore(self.atlas.charter(), self.disk, &*self.verifier)? {
            self.atlas = Arc::new(Atlas::new(Arc::new(charter)));
        }
        Ok(self)
    }
}

/// The charter with every amendment that these disks hold, or `None` if they add nothing to it.
pub fn latest_charter<'a>(
    charter: &Charter,
    verifier: &dyn Verifier,
    disks: impl IntoIterator<Item = &'a Disk>,
) -> Option<Charter> {
    let further = |latest: Option<Charter>, disk| {
        restore(latest.as_ref().unwrap_or(charter), disk, verifier).ok().flatten().or(latest)
    };
    disks.into_iter().fold(None, further)
}

/// What the certificates on the relays' disks add up to, under the latest charter that any of them holds.
pub fn audit<'a>(
    charter: &Charter,
    verifier: &dyn Verifier,
    disks: impl IntoIterator<Item = (RelayId, &'a Disk)>,
) -> Audit {
    let disks = Vec::from_iter(disks);
    let latest = latest_charter(charter, verifier, disks.iter().map(|(_, disk)| *disk));
    let edition_of = |disk: &Disk| disk.keys().filter(|key| key.starts_with(&[AMENDMENTS])).count() as u32;
    harrow_ledger::audit::audit_copies(latest.as_ref().unwrap_or(charter), verifier, disks, edition_of)
}

/// Notices when a signature fails, which is how a node that has missed a change of key finds out.
pub struct Watchful {
    verifier: Arc<dyn Verifier>,
    has_failed: AtomicBool,
}

impl Watchful {
    pub fn new(verifier: Arc<dyn Verifier>) -> Self {
        Self { verifier, has_failed: AtomicBool::new(false) }
    }

    /// A message could not be read, as when it names a member for whom room was made since.
    pub fn note_unreadable(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
    }

    pub fn unwatched(&self) -> &dyn Verifier {
        &*self.verifier
    }

    pub fn take_failure(&mut self) -> bool {
        core::mem::take(self.has_failed.get_mut())
    }
}

impl Verifier for Watchful {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        let is_genuine = self.verifier.verify(claims, signature);
        if !is_genuine && *signature != Signature::NONE {
            self.has_failed.store(true, Ordering::Relaxed);
        }
        is_genuine
    }

    fn note_unlisted(&self) {
        self.note_unreadable();
    }
}
