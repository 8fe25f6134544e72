//! The valley's time zone, which says when a till's day ends and which date a line of a statement has.
//!
//! An exchange records only that it was founded at a midnight. A handset's own zone may never have been set, but its members'
//! phones know theirs, and the pages pass that on.

use std::fs;

use anyhow::Result;
use harrow_base::Time;
use harrow_node::Calendar;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};

use crate::{Clock, Folder, write_durably};

/// It holds the zone's name. One that cannot be read is as good as none, since the next phone gives it again.
const FILE: &str = "zone";

fn told(folder: &Folder) -> Option<TimeZone> {
    TimeZone::get(fs::read_to_string(folder.path().join(FILE)).ok()?.trim()).ok()
}

/// For local times and dates.
pub fn of(folder: &Folder) -> TimeZone {
    told(folder).unwrap_or_else(TimeZone::system)
}

/// Keeps a zone that a member has given, unless the one in hand is likelier to be the valley's. A visitor's may not fit the
/// founding. A private browser's may, in one season, but names no place.
pub fn keep(folder: &Folder, clock: &Clock, zone: &TimeZone) -> Result<()> {
    let rank = |zone: &TimeZone| (fits_founding(zone, clock), names_place(zone));
    let is_better = match told(folder) {
        Some(kept) => kept != *zone && rank(zone) >= rank(&kept),
        None => names_place(zone) || rank(zone) >= rank(&TimeZone::system()),
    };
    if let Some(name) = zone.iana_name().filter(|_| is_better) {
        tracing::info!(zone = name, "the valley's time zone is set");
        write_durably(&folder.path().join(FILE), name.as_bytes())?;
    }
    Ok(())
}

/// The till's. A zone that does not fit the founding is believed only from a member, and not in a rehearsal that hurries.
pub fn calendar(folder: &Folder, clock: &Clock) -> Calendar {
    let told = told(folder).filter(|zone| clock.speed == 1.0 || fits_founding(zone, clock));
    let zone = told.or(Some(TimeZone::system()).filter(|zone| fits_founding(zone, clock)));
    let civil =
        |(zone, founding)| Calendar::new(move |date| midnight_before(&zone, founding, date).unwrap_or(date));
    zone.zip(founding(clock)).map(civil).unwrap_or_default()
}

/// When the radio's time is zero.
fn founding(clock: &Clock) -> Option<Timestamp> {
    let start = Timestamp::from_second(clock.start_unix_s.try_into().ok()?).ok()?;
    start.checked_sub(SignedDuration::try_from_secs_f64(clock.start_reading_s).ok()?).ok()
}

fn fits_founding(zone: &TimeZone, clock: &Clock) -> bool {
    founding(clock).is_some_and(|founding| start_of_day(zone, founding) == Some(founding))
}

/// A browser that hides its zone gives UTC, or Iceland's, which is the same. That counts only at a handset that is set to it.
fn names_place(zone: &TimeZone) -> bool {
    zone.iana_name().is_some_and(|name| match name {
        "Atlantic/Reykjavik" => TimeZone::system().iana_name() == Some(name),
        _ => name.contains('/') && !name.starts_with("Etc/"),
    })
}

fn start_of_day(zone: &TimeZone, moment: Timestamp) -> Option<Timestamp> {
    Some(moment.to_zoned_datetime(zone.clone()).start_of_day().ok()?.timestamp())
}

/// `None` for a date that no calendar has.
fn midnight_before(zone: &TimeZone, founding: Timestamp, date: Time) -> Option<Time> {
    let midnight = start_of_day(zone, founding.checked_add(date.since(Time::ZERO)).ok()?)?;
    Some(Time::ZERO + midnight.duration_since(founding).try_into().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unix_s(moment: &str) -> u64 {
        moment.parse::<Timestamp>().unwrap().as_second() as u64
    }

    /// The folder of an exchange that was founded in Berlin's summer, once these zones have been given in turn.
    fn told_of(zones: &[&str]) -> (tempfile::TempDir, Clock) {
        founded_and_told_of("2026-07-01T00:00+02", zones)
    }

    fn founded_and_told_of(founding: &str, zones: &[&str]) -> (tempfile::TempDir, Clock) {
        let (place, start_unix_s) = (tempfile::tempdir().unwrap(), unix_s(founding));
        let clock = Clock { start_unix_s, start_reading_s: 0.0, speed: 1.0, slowdown: None };
        zones
            .iter()
            .for_each(|it| keep(&Folder::at(place.path()), &clock, &TimeZone::get(it).unwrap()).unwrap());
        (place, clock)
    }

    #[test]
    fn a_day_begins_at_the_civil_midnight_in_both_seasons_and_as_the_clocks_change() {
        let (place, clock) = told_of(&["Europe/Berlin"]);
        let calendar = calendar(&Folder::at(place.path()), &clock);
        let date = |moment| Time::from_secs(unix_s(moment) - clock.start_unix_s);
        for (moment, midnight) in [
            ("2026-07-09T23:30+02", "2026-07-09T00:00+02"),
            ("2026-10-25T23:30+01", "2026-10-25T00:00+02"),
            ("2026-12-24T23:30+01", "2026-12-24T00:00+01"),
            ("2027-03-28T23:30+02", "2027-03-28T00:00+01"),
            ("2027-03-29T00:00+02", "2027-03-29T00:00+02"),
        ] {
            assert_eq!(calendar.midnight_before(date(moment)), date(midnight), "{moment}");
        }
    }

    #[test]
    fn a_visitors_phone_does_not_move_the_valleys_midnight() {
        for zones in [["Europe/Berlin", "America/Chicago"], ["America/Chicago", "Europe/Berlin"]] {
            assert_eq!(of(&Folder::at(told_of(&zones).0.path())).iana_name(), Some("Europe/Berlin"));
        }
    }

    #[test]
    fn a_private_browser_does_not_move_the_midnight_of_a_valley_that_was_founded_in_londons_winter() {
        for hidden in ["UTC", "Etc/GMT", "Atlantic/Reykjavik"] {
            for zones in [["Europe/London", hidden], [hidden, "Europe/London"]] {
                let (place, _) = founded_and_told_of("2027-01-10T00:00Z", &zones);
                assert_eq!(of(&Folder::at(place.path())).iana_name(), Some("Europe/London"), "{zones:?}");
            }
        }
    }
}
