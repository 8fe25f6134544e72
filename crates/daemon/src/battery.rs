//! The charge of a relay's battery, as Linux's power supply class gives it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use harrow_node::Relay;

use crate::driver::Handle;

const SUPPLIES: &str = "/sys/class/power_supply";
/// A charge controller that Linux does not know can keep this file in the relay's folder up to date.
const OWN_GAUGE: &str = "battery-percent";
const READ_GAP: Duration = Duration::from_secs(60);

/// `None` if there is no gauge, or if it gives no percentage.
fn percent(folder: &Path) -> Option<u8> {
    let supplies = fs::read_dir(SUPPLIES).into_iter().flatten().flatten();
    let gauges = [folder.join(OWN_GAUGE)].into_iter().chain(supplies.map(|it| it.path().join("capacity")));
    gauges.filter_map(|gauge| fs::read_to_string(gauge).ok()?.trim().parse().ok()).find(|&read| read <= 100)
}

/// Tells the relay its charge every minute, for its reports to the steward.
pub(crate) fn watch(folder: PathBuf, relay: Handle<Relay>) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        loop {
            let charge = percent(&folder);
            // A relay whose disk has failed refuses, and is told next time.
            let _ = runtime.block_on(relay.ask(move |turn| turn.node.set_battery(charge)));
            std::thread::sleep(READ_GAP);
        }
    });
    Ok(())
}
