//! The export of an audit.

use crate::support::{folder, unpack};

#[test]
fn the_journal_of_an_incomplete_audit_says_so() {
    let valley = unpack("1");
    let folder = folder(&valley, "payer");
    for is_complete in [false, true] {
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
        assert_eq!(
            harrow_daemon::journal::journal(&audit, &charter, &clock).contains("INCOMPLETE"),
            !is_complete
        );
    }
}
