//! The airtime log: a radio's last reservation, kept on the disk, so that a resumed node may send at once.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Table, Writes};
use harrow_base::duty::Reservation;
use harrow_base::{Duration, Start, Time};
use harrow_ledger::continuity::{RunTable, run_table};
use harrow_mesh::Mesh;

use crate::Boot;

/// With its date by radio, if that was known.
const RESERVATION: Table<(), (Reservation, Option<Time>)> = run_table(RunTable::Airtime);
/// How far a clock and the date may differ on an outage: a frame opens within a minute of its date, and crystals drift.
const DATE_ERROR: Duration = Duration::from_secs(60);
const DRIFT_DIVISOR: u32 = 1000;

pub struct AirtimeLog {
    /// Until the relays' date has been heard.
    outage: Option<Outage>,
}

/// From the last run's last reservation to this start.
struct Outage {
    began_on: Time,
    /// By the node's own clock, which may have been set meanwhile.
    ended_at: Time,
    length: Duration,
}

impl AirtimeLog {
    pub fn load(boot: &Boot, mesh: &mut Mesh, writes: &mut Writes) -> Result<Self, Damaged> {
        let last = RESERVATION.load::<BTreeMap<_, _>>(boot.disk)?.remove(&());
        let last = last.filter(|_| boot.start == Start::Resume);
        let outage = last.and_then(|(last, date)| {
            mesh.duty().resume(boot.now, last);
            Some(Outage { began_on: date?, ended_at: boot.now, length: boot.now.since(last.at) })
        });
        // The last reservation stands until this run needs one, or a run of crashes would use the airtime up.
        match last {
            Some(last) => RESERVATION.put(writes, &(), &last),
            None => {
                mesh.duty().reserve(boot.now, Duration::ZERO);
                Self::save(mesh, writes);
            }
        }
        Ok(Self { outage })
    }

    /// A radio earns airtime while it is off, but only if its own clock and the relays' date agree on how long that was.
    /// If they differ, even the shorter may be too long: a clock can be set, and a recording can give an old date.
    pub fn heed_date(&mut self, now: Time, mesh: &mut Mesh) {
        let has_date = |_: &mut _| mesh.independent_date(now).is_some() && mesh.is_date_settled();
        if let Some(outage) = self.outage.take_if(has_date) {
            let by_date = mesh.date(outage.ended_at).since(outage.began_on);
            let shorter = outage.length.min(by_date);
            if outage.length.abs_diff(by_date) <= DATE_ERROR + shorter / DRIFT_DIVISOR {
                mesh.duty().note_outage(shorter);
            }
        }
    }

    pub fn save(mesh: &mut Mesh, writes: &mut Writes) {
        if let Some(reservation) = mesh.duty().take_reservation() {
            RESERVATION.put(writes, &(), &(reservation, mesh.independent_date(reservation.at)));
        }
    }
}
