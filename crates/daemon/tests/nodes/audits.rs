//! The export of an audit.

use jiff::tz::TimeZone;

use crate::support::{folder, unpack};

fn journal(is_complete: bool, zone: &str) -> String {
    let valley = unpack("1");
    let folder = folder(&valley, "payer");
    let audit = harrow_steward::desk::Audit {
        as_of: harrow_base::Time::ZERO,
        is_finished: true,
        is_complete,
        brought_forward: [].into(),
        payments: Vec::new(),
        balances: [].into(),
        findings: Vec::new(),
        witnesses: Vec::new(),
    };
    let (charter, clock) = (folder.charter().unwrap(), folder.settings().unwrap().clock);
    harrow_daemon::journal::journal(&audit, &charter, &clock, &TimeZone::get(zone).unwrap())
}

#[test]
fn the_journal_of_an_incomplete_audit_says_so() {
    for is_complete in [false, true] {
        assert_eq!(journal(is_complete, "UTC").contains("INCOMPLETE"), !is_complete);
    }
}

#[test]
fn the_journal_is_dated_in_the_time_zone_that_it_names() {
    // Their clocks are 24 hours apart.
    let [behind, ahead] = ["Etc/GMT+12", "Etc/GMT-12"].map(|zone| {
        let journal = journal(true, zone);
        assert!(journal.contains(zone), "{journal}");
        let date = journal.lines().find_map(|it| it.strip_suffix(" * balances at the audit"));
        date.unwrap().parse::<jiff::civil::Date>().unwrap()
    });
    assert_eq!(behind.tomorrow().unwrap(), ahead);
}
