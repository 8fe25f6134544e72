//! The export of the books.

use std::fs;
use std::process::Command;

use harrow_base::Time;
use harrow_charter::{Charter, MemberId};
use harrow_daemon::Clock;
use harrow_daemon::journal::{Dates, DatesError};
use harrow_steward::desk::{AUDITS, Audit, Books, Entry, PERIODS, Period, reckon};
use jiff::civil::{Date, date};
use jiff::tz::TimeZone;

use crate::exchanges::Exchange;
use crate::support::{folder, rows_of, unpack};

const DAY: u64 = 86_400;
const ADA: MemberId = MemberId(0);
const BRUNO: MemberId = MemberId(1);
/// Its day 0 is the first of January 2027.
const CLOCK: Clock = Clock { start_unix_s: 1_798_761_600, start_reading_s: 0.0, speed: 1.0, slowdown: None };

fn charter() -> Charter {
    folder(&unpack("1"), "payer").charter().unwrap()
}

/// Ada pays Bruno at noon: the day, her number and the sum. The audit is in the evening.
fn audit(day: u64, brought_forward: i128, payments: &[(u64, u32, u64)]) -> Audit {
    let entry = |&(day, seq, sum): &(u64, u32, u64)| Entry {
        at: Time::from_secs(day * DAY + DAY / 2),
        payer: ADA,
        seq,
        payee: BRUNO,
        amount: sum.try_into().unwrap(),
    };
    let mut audit = reckon(&charter(), true, &[], &[].into(), [].into_iter());
    (audit.as_of, audit.is_finished) = (Time::from_secs(day * DAY + DAY * 3 / 4), true);
    audit.brought_forward = [(ADA, -brought_forward), (BRUNO, brought_forward)].into();
    audit.balances.extend(&audit.brought_forward);
    audit.payments = payments.iter().map(entry).collect();
    audit.payments.iter().for_each(|it| it.post(&mut audit.balances));
    audit
}

fn journal_in(zone: &str, audits: &[Audit], dates: Dates) -> Result<String, DatesError> {
    let previous = |index: usize| index.checked_sub(1).map(|it| &audits[it]);
    let periods = audits.iter().enumerate().map(|(index, it)| Period::of(it, previous(index))).collect();
    let last = audits.last().unwrap();
    let books = Books::until(last, periods, [].into());
    harrow_daemon::journal::journal(
        (last, &books),
        dates,
        &charter(),
        (&CLOCK, &TimeZone::get(zone).unwrap()),
    )
}

fn journal(audits: &[Audit], from: Option<i8>, to: Option<i8>) -> Result<String, DatesError> {
    let [from, to] = [from, to].map(|day| Some(date(2027, 1, day?)));
    journal_in("UTC", audits, Dates { from, to })
}

/// Bruno's balance, if hledger is installed.
fn hledger(journals: &[&String]) -> Option<String> {
    let (scratch, mut command) = (tempfile::tempdir().unwrap(), Command::new("hledger"));
    for (number, journal) in journals.iter().enumerate() {
        let path = scratch.path().join(format!("{number}.journal"));
        fs::write(&path, journal).unwrap();
        command.arg("-f").arg(path);
    }
    let output = command.args(["balance", "Bruno", "--strict", "--no-total"]).output().ok()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap().split_whitespace().next().unwrap().into())
}

/// Ada's number 2 is stamped on the 3rd, but turns up only after the second audit. No audit saw her number 4.
fn four_audits() -> [Audit; 4] {
    [
        audit(1, 0, &[(0, 0, 100), (1, 1, 200)]),
        audit(4, 0, &[(0, 0, 100), (1, 1, 200)]),
        audit(7, 300, &[(2, 2, 400), (6, 3, 800)]),
        audit(20, 3100, &[(19, 5, 3200)]),
    ]
}

#[test]
fn the_whole_journal_lists_each_payment_that_any_audit_saw_and_says_which_it_lacks() {
    let whole = journal(&four_audits(), None, None).unwrap();
    let titles = Vec::from_iter(whole.lines().filter(|it| it.contains(" * ")));
    let expected = [
        "2027-01-01 * (0/0) payment",
        "2027-01-02 * (0/1) payment",
        "2027-01-05 * (0/2) payment  ; stamped 2027-01-03",
        "2027-01-07 * (0/3) payment",
        "2027-01-20 * (0/5) payment",
        "2027-01-21 * payments that no audit saw, by their totals",
        "2027-01-21 * balances at the audit",
    ];
    assert_eq!(titles, expected);
    assert!(hledger(&[&whole]).is_none_or(|it| it == "63.00"), "{whole}");
}

#[test]
fn journals_of_adjoining_dates_add_up_whenever_each_was_saved() {
    let audits = four_audits();
    let early = journal(&audits[..2], None, Some(4)).unwrap();
    assert_eq!(journal(&audits, None, Some(4)).unwrap(), early);
    let middle = journal(&audits[..3], Some(5), Some(7)).unwrap();
    let rest = journal(&audits, Some(8), None).unwrap();
    assert_eq!([&early, &middle, &rest].map(|it| it.matches(") payment").count()), [2, 2, 1]);
    assert!(hledger(&[&early, &middle, &rest]).is_none_or(|it| it == "63.00"));
}

#[test]
fn dates_that_no_complete_audit_has_closed_are_refused() {
    let mut audits = four_audits();
    audits[3].is_complete = false;
    assert_eq!(journal(&audits, None, Some(8)), Err(DatesError::NotClosed(date(2027, 1, 8))));
    assert_eq!(journal(&audits, Some(3), Some(2)), Err(DatesError::Reversed));
}

#[test]
fn an_audit_under_a_date_that_was_set_ahead_closes_nothing_beyond_the_next() {
    let audits = [audit(40, 0, &[(0, 0, 100)]), audit(3, 0, &[(0, 0, 100), (2, 1, 200)])];
    let whole = journal(&audits, None, None).unwrap();
    assert!(whole.contains("2027-01-04 * (0/1)") && !whole.contains("2027-02"), "{whole}");
}

#[test]
fn the_journal_of_an_incomplete_audit_says_so() {
    for is_complete in [false, true] {
        let journal = journal(&[Audit { is_complete, ..audit(0, 0, &[]) }], None, None).unwrap();
        assert_eq!(journal.contains("INCOMPLETE"), !is_complete);
    }
}

#[test]
fn the_journal_is_dated_in_the_time_zone_that_it_names() {
    // Their clocks are 24 hours apart.
    let [behind, ahead] = ["Etc/GMT+12", "Etc/GMT-12"].map(|zone| {
        let journal = journal_in(zone, &[audit(0, 0, &[])], Dates::default()).unwrap();
        assert!(journal.contains(zone), "{journal}");
        let date = journal.lines().find_map(|it| it.strip_suffix(" * balances at the audit"));
        date.unwrap().parse::<Date>().unwrap()
    });
    assert_eq!(behind.tomorrow().unwrap(), ahead);
}

#[tokio::test]
async fn the_audits_that_each_release_kept_begin_the_books() {
    for exchange in ["14-market", "15-market"].map(Exchange::unpack) {
        let desk = crate::support::start(exchange.folder("sam"), harrow_daemon::run_handset).await;
        let rows = rows_of(&desk.0);
        let (_, first) = AUDITS.sorted(&rows).unwrap().next().unwrap().unwrap();
        assert!(!first.payments.is_empty());
        assert_eq!(PERIODS.sorted(&rows).unwrap().next().unwrap().unwrap().1, Period::of(&first, None));
    }
}
