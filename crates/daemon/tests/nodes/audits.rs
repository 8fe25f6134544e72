//! The export of the books.

mod histories;

use std::fs;
use std::process::Command;

use harrow_base::Time;
use harrow_charter::{Charter, MemberId};
use harrow_daemon::Clock;
use harrow_daemon::dates::{Almanac, Dates, Month};
use harrow_daemon::journal::DatesError;
use harrow_daemon::trade_report::Report;
use harrow_ledger::papers::{Batch, Certificate, Deed, Objections, Order, Record, Stamp, Tally};
use harrow_steward::desk::{AUDITS, Audit, Books, Entry, PERIODS, Period, reckon};
use jiff::civil::{Date, date};
use jiff::tz::TimeZone;

use crate::exchanges::Exchange;
use crate::support::{folder, rows_of, steward, unpack};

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

fn books(audits: &[Audit]) -> Books {
    let previous = |index: usize| index.checked_sub(1).map(|it| &audits[it]);
    let periods = audits.iter().enumerate().map(|(index, it)| Period::of(it, previous(index))).collect();
    Books::until(audits.last().unwrap(), periods, &charter())
}

fn report(audits: &[Audit], dates: Dates) -> Report {
    let (as_of_s, almanac) =
        (audits.last().unwrap().as_of.as_secs_f64(), Almanac { clock: CLOCK, zone: TimeZone::UTC });
    Report::new(&books(audits), as_of_s, dates, &charter(), &almanac)
}

fn journal_in(zone: &str, audits: &[Audit], dates: Dates) -> Result<String, DatesError> {
    harrow_daemon::journal::journal(
        (audits.last().unwrap(), &books(audits)),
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
    Some(ask_hledger(journals, &["Bruno"])?.split_whitespace().next().unwrap().into())
}

fn ask_hledger(journals: &[&String], query: &[&str]) -> Option<String> {
    let (scratch, mut command) = (tempfile::tempdir().unwrap(), Command::new("hledger"));
    for (number, journal) in journals.iter().enumerate() {
        let path = scratch.path().join(format!("{number}.journal"));
        fs::write(&path, journal).unwrap();
        command.arg("-f").arg(path);
    }
    let output = command
        .args(["balance", "--strict", "--no-total"])
        .args(query)
        .env("LC_ALL", "C.UTF-8")
        .output()
        .ok()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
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
fn an_incomplete_audit_that_lacks_every_certificate_changes_no_figure() {
    let audits = [audit(1, 0, &[(0, 0, 100)]), Audit { is_complete: false, ..audit(2, 0, &[]) }];
    let Report { unseen, accounts, .. } = report(&audits, Dates::default());
    assert_eq!((unseen, accounts.iter().map(|it| it.closing).max()), (0, Some(100)));
    assert!(hledger(&[&journal(&audits, None, None).unwrap()]).is_none_or(|it| it == "1.00"));
}

#[test]
fn days_that_no_audit_saw_whole_say_so_in_their_own_journal_and_report() {
    for (from, to, is_whole) in [(1, 7, true), (9, 15, false)] {
        let dates = Dates { from: Some(date(2027, 1, from)), to: Some(date(2027, 1, to)) };
        assert_eq!(journal_in("UTC", &four_audits(), dates).unwrap().contains("INCOMPLETE"), !is_whole);
        assert_eq!(report(&four_audits(), dates).unseen_booked_on, (!is_whole).then(|| "2027-01-21".into()));
    }
}

#[test]
fn a_payment_keeps_its_own_date_though_it_was_reissued_with_an_earlier_one() {
    let charter = charter();
    let order = |seq| Order::plain(ADA, seq, Deed::Pay { payee: BRUNO, amount: 100.try_into().unwrap() });
    let certificate = |stamp, orders| {
        let batch = Batch { ward: charter.member(ADA).ward, stamp: Stamp(stamp), round: 0, orders };
        let mut tally = Tally::default();
        (0..5).for_each(|seat| tally.sign(&batch, seat, Objections::new(), &steward(), &charter));
        Record::Certificate(Certificate { batch, tally })
    };
    let records = [(10, vec![order(0), order(1)]), (10, vec![order(0)]), (90, vec![order(1)])];
    let records = records.map(|(stamp, orders)| certificate(stamp, orders));
    let audit = reckon(&charter, true, &[], &[].into(), records.iter().map(|it| (it, true)));
    assert_eq!(Vec::from_iter(audit.payments.iter().map(|it| Stamp::at(it.at))), [Stamp(10), Stamp(90)]);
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

/// Ada pays each day's number in hundredths, and there is an audit every third day.
#[test]
fn twelve_months_of_reports_and_of_journals_add_up_to_the_year() {
    let paid_before = |day: u64| (1..day).sum::<u64>() as i128;
    let audit_of = |day: u64| {
        let payments = Vec::from_iter((day - 2..=day).map(|it| (it, it as u32, it)));
        audit(day, paid_before(day - 2), &payments)
    };
    let audits = Vec::from_iter((3..=366).step_by(3).map(audit_of));
    let months = Vec::from_iter((0..12).map(|it| Dates::of(Month(2027 * 12 + it))));
    let mut balance = 0;
    for &month in &months {
        let Report { closed, turnover, chart, accounts, .. } = report(&audits, month);
        let bruno = accounts.iter().find(|it| it.member == "Bruno").unwrap();
        assert_eq!(
            (closed, bruno.opening, bruno.paid_in, bruno.closing),
            (true, balance, turnover, balance + turnover)
        );
        assert_eq!(accounts.iter().map(|it| it.closing).sum::<i128>(), 0);
        assert_eq!(chart.iter().map(|it| it.turnover).sum::<i128>(), turnover);
        assert_eq!(chart.len(), month.to.unwrap().day() as usize);
        balance = bruno.closing;
    }
    let year = report(&audits, Dates { from: months[0].from, to: months[11].to });
    assert_eq!((year.turnover, balance, year.chart.len()), (paid_before(365), paid_before(365), 12));
    let journals = Vec::from_iter(months.iter().map(|&it| journal_in("UTC", &audits, it).unwrap()));
    assert!(hledger(&Vec::from_iter(&journals)).is_none_or(|it| it == "664.30"));
}

#[test]
fn a_report_marks_arrears_and_idleness_and_owns_to_what_no_audit_saw() {
    let of = |from, to| {
        report(&four_audits(), Dates { from: Some(date(2027, 1, from)), to: Some(date(2027, 1, to)) })
    };
    let marks = |report: &Report, name| {
        report.accounts.iter().find(|it| it.member == name).map(|it| (it.in_arrears, it.idle)).unwrap()
    };
    let [first, quiet, last] = [of(1, 8), of(9, 15), of(16, 31)];
    assert_eq!(
        [marks(&first, "Ada"), marks(&quiet, "Ada"), marks(&quiet, "Bruno")],
        [(false, false), (true, true), (false, true)]
    );
    assert_eq!(
        (last.turnover, last.unseen, last.closed, last.last_day.as_str()),
        (3200, 1600, false, "2027-01-21")
    );
    assert!(last.to_csv().contains("\"Bruno\",15.00,32.00,0.00,16.00,63.00,"), "{}", last.to_csv());
}
