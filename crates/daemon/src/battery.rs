//! The charge of a relay's battery, as Linux's power supply class gives it.

use std::fs;
use std::path::Path;
use std::time::Duration;

use harrow_node::Gauge;

const SUPPLIES: &str = "/sys/class/power_supply";
/// A charge controller that Linux does not know can keep this file in the relay's folder up to date.
const OWN_GAUGE: &str = "battery-percent";
/// If that file is older, whatever wrote it has stopped.
const READING_AGE_MAX: Duration = Duration::from_secs(3600);

pub(crate) fn read(folder: &Path) -> Gauge {
    let percent =
        |path: &Path| fs::read_to_string(path).ok()?.trim().parse().ok().filter(|&read| read <= 100);
    let own = folder.join(OWN_GAUGE);
    let age = fs::metadata(&own)
        .and_then(|it| it.modified())
        .map(|at| at.elapsed().unwrap_or_else(|it| it.duration()));
    let own = age.as_ref().is_ok_and(|&age| age <= READING_AGE_MAX).then_some(own);
    let supplies =
        fs::read_dir(SUPPLIES).into_iter().flatten().flatten().map(|it| it.path().join("capacity"));
    let found = own.into_iter().chain(supplies).find_map(|gauge| percent(&gauge));
    found.map_or(if age.is_ok() { Gauge::Stale } else { Gauge::Missing }, Gauge::Percent)
}
