//! How the API tells of a payment.

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_daemon::Clock;
use harrow_daemon::api::forms::State;
use harrow_daemon::statement::{Kind, Line, Statement, newest_first};
use harrow_node::{Outcome, PaidFor, Payment, Purchase, Waiting};
use jiff::tz::TimeZone;

fn state(outcome: Option<Outcome>, waiting: Option<Waiting>) -> String {
    let amount = 100u64.try_into().unwrap();
    let purchase = Purchase {
        payer: MemberId(0),
        payee: MemberId(1),
        amount,
        note: String::new(),
        paid_for: PaidFor::Anything,
    };
    let payment = Payment {
        request: RequestId(1),
        purchase,
        is_sum_known: true,
        seq: None,
        keyed_at: Time::ZERO,
        keyed_on: None,
        outcome,
        waiting,
        is_overtaken: false,
        is_release_asked: false,
        is_unsigned: false,
        obstacle: None,
    };
    serde_json::to_string(&State::of(&payment)).unwrap()
}

#[test]
fn a_name_that_is_drawn_like_a_members_is_refused() {
    let beside = |member: &str, name: &str| {
        let mut names = harrow_daemon::names::Names::default();
        names.add(member).unwrap();
        names.add(name).is_ok()
    };
    let doubles = [
        "rené lee",
        "René  Lee",
        "René\u{a0}Lee",
        "René Lee\u{200b}",
        "Rene\u{301} Lee",
        "\u{202e}eeL éneR",
        "René L\u{435}e",
        "René Lee\u{3164}",
        "René Lee\u{2800}",
        "René Lee\u{fe0f}",
        "Ｒené Lee",
        "René\u{200a}Lee.",
        "\u{200b}",
    ];
    assert_eq!(Vec::from_iter(doubles.into_iter().filter(|name| beside("René Lee", name))), [""; 0]);
    for (member, name) in
        [("Ian", "lan"), ("Ian", "ian"), ("Tom", "Torn"), ("Bob", "\u{412}ob"), ("Ola", "0la")]
    {
        assert!(!beside(member, name) && !beside(name, member), "{name}");
    }
    for name in ["Rene Lee", "René Lee 2", "Renée Lee", "Рене Ли", "李雷"] {
        assert!(beside("René Lee", name), "{name}");
    }
}

#[test]
fn a_lapsed_payment_is_called_neither_pending_nor_unpaid() {
    assert_eq!(state(None, Some(Waiting::Lapsed)), r#""lapsed""#);
    assert_eq!(state(None, Some(Waiting::LapsedUnpaid)), r#""lapsed""#);
    assert_eq!(state(None, Some(Waiting::Witnesses)), r#""pending""#);
    assert_eq!(state(Some(Outcome::Released), None), r#""released""#);
}

#[test]
fn a_payment_whose_payee_left_without_a_receipt_counts_as_paid_and_is_not_called_completed() {
    assert_eq!(state(None, Some(Waiting::PayeeLeft)), r#""unreceipted""#);
    assert!(State::Unreceipted.is_paid() && !State::Lapsed.is_paid() && !State::Pending.is_paid());
}

fn line(at_s: f64, amount: i128) -> Line {
    let (with, note) = ("Ben".into(), String::new());
    Line {
        balance: None,
        local_time: None,
        at_s,
        made_s: None,
        stamped_s: None,
        with,
        amount,
        state: State::Completed,
        moved: true,
        kind: Kind::Taking,
        sale: None,
        server: None,
        note,
        id: None,
        seq: None,
        own_seq: None,
    }
}

#[test]
fn a_statement_keeps_the_order_of_payments_in_and_of_payments_out_after_the_clock_has_gone_back() {
    let ins = [line(900.0, 1), line(10.0, 2), line(30.0, 3)];
    let outs = [line(800.0, -1), line(20.0, -2)];
    let lines = newest_first(ins.into_iter(), outs.into_iter());
    let amounts = |sign| Vec::from_iter(lines.iter().map(|line| line.amount * sign).filter(|&it| it > 0));
    assert_eq!((amounts(1), amounts(-1), lines[1].amount), (vec![3, 2, 1], vec![2, 1], -2));
}

fn export(line: Line) -> String {
    let clock = Clock { start_unix_s: 0, start_reading_s: 0.0, speed: 1.0, slowdown: None };
    Statement { lines: vec![line], count: 1, opening: 0, unlisted: 0, summary: None }.to_csv(
        &clock,
        &TimeZone::get("Asia/Tokyo").unwrap(),
        false,
    )
}

#[test]
fn an_export_has_a_byte_order_mark_local_times_and_the_sales_number() {
    let table = export(Line { note: "comté".into(), sale: Some(4711), ..line(60.0, 450) });
    assert!(table.starts_with("\u{feff}\"time\","));
    let row = r#""1970-01-01T00:01:00Z","Ben","comté","completed",4.50,"","","","1970-01-01 09:01:00","taking",4711,"","""#;
    assert_eq!(table.lines().nth(1), Some(row));
}

/// Most lapsed payments were made before the backup came back, and their money has gone.
#[test]
fn a_payment_is_exported_as_not_paid_only_if_its_money_has_not_moved() {
    for (state, moved, column) in [
        (State::Released, false, "not paid"),
        (State::Lapsed, false, "not known"),
        (State::Pending, false, "not paid"),
        (State::Pending, true, "paid out"),
    ] {
        let table = export(Line { state, moved, ..line(0.0, -500) });
        let rows: Vec<Vec<_>> = table.lines().map(|row| row.split(',').collect()).collect();
        let filled = rows[0].iter().zip(&rows[1]).filter(|(_, cell)| **cell == "5.00");
        assert_eq!(filled.map(|(name, _)| name.trim_matches('"')).collect::<Vec<_>>(), [column]);
    }
}

#[test]
fn an_export_dates_a_recovered_taking_as_the_lost_handsets_did() {
    assert_eq!(export(Line { made_s: Some(60.0), ..line(90_000.0, 450) }), export(line(60.0, 450)));
}
