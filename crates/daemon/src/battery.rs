//! The charge of a relay's battery, as Linux's power supply class gives it.

use std::collections::BTreeSet;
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
    read_among(folder, Path::new(SUPPLIES))
}

/// `deploy/relay/watch-battery` must take the same readings.
fn read_among(folder: &Path, supplies: &Path) -> Gauge {
    let percent =
        |path: &Path| fs::read_to_string(path).ok()?.trim().parse().ok().filter(|&read| read <= 100);
    let own = folder.join(OWN_GAUGE);
    let age = fs::metadata(&own)
        .and_then(|it| it.modified())
        .map(|at| at.elapsed().unwrap_or_else(|it| it.duration()));
    let own = age.as_ref().is_ok_and(|&age| age <= READING_AGE_MAX).then_some(own);
    // Linux also lists an empty battery socket, and the cell of a wireless mouse.
    let says = |file: &Path, word| fs::read_to_string(file).is_ok_and(|it| it.trim() == word);
    let supplies = (fs::read_dir(supplies).into_iter().flatten().flatten().map(|it| it.path()))
        .filter(|it| !says(&it.join("present"), "0") && !says(&it.join("scope"), "Device"))
        .map(|it| it.join("capacity"));
    // In the order of their names, as the guard takes them.
    let supplies = BTreeSet::from_iter(supplies);
    let found = own.into_iter().chain(supplies).find_map(|gauge| percent(&gauge));
    found.map_or(if age.is_ok() { Gauge::Stale } else { Gauge::Missing }, Gauge::Percent)
}

#[cfg(test)]
mod tests {
    use super::{Gauge, fs, read_among};

    #[test]
    fn an_empty_socket_and_a_mouse_are_not_the_relays_battery() {
        for (file, value, expected) in [
            ("present", "1\n", Gauge::Percent(4)),
            ("present", "0\n", Gauge::Missing),
            ("scope", "Device\n", Gauge::Missing),
        ] {
            let root = tempfile::tempdir().unwrap();
            let cell = root.path().join("cell");
            fs::create_dir(&cell).unwrap();
            fs::write(cell.join("capacity"), "4\n").unwrap();
            fs::write(cell.join(file), value).unwrap();
            assert_eq!(read_among(root.path(), root.path()), expected);
        }
    }
}
