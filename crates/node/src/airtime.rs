//! The airtime log: a radio's last reservation, kept on the disk, so that a resumed node may send at once.
//!
//! An outage earns no airtime. Only a clock or a date could say how long it was, both can be wrong together, and what has
//! been sent cannot be taken back.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Table, Writes};
use harrow_base::duty::Reservation;
use harrow_base::{Duration, Start};
use harrow_ledger::continuity::{RunTable, run_table};
use harrow_mesh::Mesh;

use crate::Boot;

/// Until format 17 a date followed it, which is not read.
const RESERVATION: Table<(), Reservation> = run_table(RunTable::Airtime);

pub fn load(boot: &Boot, mesh: &mut Mesh, writes: &mut Writes) -> Result<(), Damaged> {
    let last = RESERVATION.load::<BTreeMap<_, _>>(boot.disk)?.remove(&());
    match last.filter(|_| boot.start == Start::Resume) {
        // The last reservation stands until this run needs one, or a run of crashes would use the airtime up.
        Some(last) => {
            mesh.duty().resume(boot.now, last);
            RESERVATION.put(writes, &(), &last);
        }
        None => {
            mesh.duty().reserve(boot.now, Duration::ZERO);
            save(mesh, writes);
        }
    }
    Ok(())
}

pub fn save(mesh: &mut Mesh, writes: &mut Writes) {
    if let Some(reservation) = mesh.duty().take_reservation() {
        RESERVATION.put(writes, &(), &reservation);
    }
}
