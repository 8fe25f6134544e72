//! A member's day.

use harrow_base::Duration;
use harrow_charter::Amount;
use harrow_member::groups::Group;
use harrow_member::requests::Asked;
use harrow_node::{SaleNumber, SaleTerms};
use harrow_pocket::hand::{Hand, Stuck};
use harrow_pocket::{Key, Tone, Tune};
use rand::SeedableRng;
use rand::seq::IndexedRandom;

use crate::valley::{PIN, Valley, assert_shows};

const SECTORS: usize = 256;

#[test]
fn a_payment_is_pending_until_the_stall_has_it_and_then_turns_green() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    assert_eq!(
        valley.key_in_payment("bru", "4.5", "cheddar")?.to_string(),
        "[Pay this?] 4.50 to Bruno cheddar Pay"
    );
    let pending = valley.choose("Pay")?;
    assert_eq!((&*pending.title, pending.tone), ("Pending, not paid yet", Tone::Waiting));
    assert_eq!(valley.wait_for("[Paid]")?.tone, Tone::Good);
    assert_eq!(valley.stall.takings()[0].amount.hundredths(), 450);
    assert_eq!(valley.bench.borrow().tunes, [Tune::Paid]);
    assert_shows(&valley.go_home()?, "-4.50 Harrow 195.50 left to spend");
    assert_shows(&valley.choose("Payments")?, "-4.50 Bruno   Paid");

    // Enter alone does not make it twice.
    assert_shows(&valley.key_in_payment("Bruno", "4.50", "")?, "like it already");
    valley.press(Key::Enter)?;
    assert_shows(&valley.go_home()?, "195.50 left to spend");
    Ok(())
}

#[test]
fn bad_sums_and_names_are_turned_away_and_one_beyond_the_limit_is_refused() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    valley.choose("Pay")?;
    assert_shows(&valley.enter("Nobody")?, "Nobody has that name");
    for (sum, why) in [
        ("4,50", "It has ','"),
        ("0", "above nothing"),
        ("1.234", "at most two"),
        ("99999999999999999", "more than an account"),
    ] {
        valley.go_home()?;
        valley.choose("Pay")?;
        valley.enter("Bruno")?;
        assert_shows(&valley.enter(sum)?, why);
    }
    valley.key_in_payment("жан", "200.01", "")?;
    valley.choose("Pay")?;
    assert_shows(&valley.wait_for("[Refused, not paid]")?, "to Жанна");
    assert_eq!(valley.bench.borrow().tunes, [Tune::NotPaid]);
    assert_shows(&valley.go_home()?, "200.00 left to spend");
    Ok(())
}

fn ask(valley: &mut Valley, hundredths: u64, note: &'static str) -> Asked<'static> {
    let (now, id, amount) = (valley.now(), valley.fresh_id(), Amount::try_from(hundredths).unwrap());
    let sale = valley.stall.open_sale(now, SaleTerms::new(id, valley.member("Bruno"), amount)).unwrap();
    valley.stall.save_sale(now, &sale, None);
    let asked = Asked { amount, note, sale: sale.number, is_bill: false };
    valley.stall_writes("Ada", &asked.words());
    asked
}

#[test]
fn a_request_can_be_paid_once() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    ask(&mut valley, 380, "goat's cheese");
    valley.read_text("Bruno", "Please pay 3.80")?;
    valley.choose("Pay 3.80")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;
    assert_eq!(valley.stall.balance(valley.member("Bruno")), Some(380));

    valley.go_home()?;
    valley.choose("Texts")?;
    valley.choose("Bruno")?;
    let again = valley.choose("Please pay 3.80")?;
    assert!(again.to_string().ends_with("Your payments for it come to 3.80. Reply Delete"), "{again}");
    Ok(())
}

#[test]
fn a_request_that_is_cancelled_or_has_lapsed_cannot_be_paid_and_a_bill_can() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    let asked = ask(&mut valley, 380, "");
    assert_shows(&valley.read_text("Bruno", "Please pay 3.80")?, "Pay 3.80");
    valley.stall_writes("Ada", &asked.cancellation());
    valley.wait_for("has paid it. Reply Delete")?;

    let asked = ask(&mut valley, 260, "");
    valley.stall_writes("Ada", &Asked { sale: SaleNumber(asked.sale.0 + 1), is_bill: true, ..asked }.words());
    valley.run_for(Duration::from_secs(13 * 3600));
    valley.enter(PIN)?;
    assert_shows(&valley.read_text("Bruno", "Please pay 2.60")?, "pay them by name. Reply Delete");
    valley.press(Key::Back)?;
    valley.press(Key::Up)?;
    assert_shows(&valley.choose("Bill")?, "Pay 2.60");
    Ok(())
}

#[test]
fn deleting_old_texts_spares_a_bill_that_is_owed_and_revives_none_that_was_withdrawn() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    let bill = |sale, hundredths: u64| Asked {
        amount: hundredths.try_into().unwrap(),
        note: "",
        sale: SaleNumber::drawn(sale),
        is_bill: true,
    };
    let (withdrawn, owed) = (bill(1, 3000), bill(2, 700));
    for words in [withdrawn.words(), owed.words(), withdrawn.cancellation()] {
        valley.stall_writes("Ada", &words);
    }
    valley.run_for(Duration::from_secs(200));
    valley.read_text("Bruno", "Cancelled")?;
    valley.choose("Delete")?;
    assert_shows(&valley.choose("Bill: please pay 30.00")?, "It is cancelled");

    valley.go_home()?;
    for choice in ["More", "Delete old texts", "Delete them"] {
        valley.choose(choice)?;
    }
    valley.go_home()?;
    valley.choose("Texts")?;
    valley.choose("Bruno")?;
    assert_shows(&valley.choose("Bill: please pay 7.00")?, "Pay 7.00 Reply Delete this unpaid bill");
    assert!(!valley.press(Key::Back)?.to_string().contains("30.00"));
    Ok(())
}

#[test]
fn a_request_that_is_withdrawn_at_the_last_step_is_not_paid() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    let asked = ask(&mut valley, 380, "");
    valley.read_text("Bruno", "Please pay 3.80")?;
    valley.choose("Pay 3.80")?;
    valley.stall_writes("Ada", &asked.cancellation());
    valley.run_for(Duration::from_secs(45));
    assert_shows(&valley.choose("Pay")?, "have withdrawn");
    assert_shows(&valley.go_home()?, "200.00 left to spend");
    Ok(())
}

#[test]
fn a_request_whose_sum_was_paid_by_name_hours_ago_warns_before_it_is_paid() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    ask(&mut valley, 380, "");
    valley.wait_for("new)")?;
    valley.key_in_payment("Bruno", "3.80", "")?;
    valley.choose("Pay")?;
    valley.run_for(Duration::from_secs(2 * 3600));
    valley.enter(PIN)?;
    valley.read_text("Bruno", "Please pay 3.80")?;
    assert_shows(&valley.choose("Pay 3.80")?, "settled it. Do not pay");
    Ok(())
}

#[test]
fn texts_go_both_ways_and_a_long_one_can_be_read_to_its_end() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    assert_shows(&valley.write_text("Bruno", "Any curds?")?, "not delivered yet");
    valley.wait_for("You, delivered")?;
    assert_eq!(valley.stall.inbox()[0].text.body, "Any curds?");

    valley.stall_writes("Ada", &format!("Ναι 好\u{7}\n{} The end", "plenty ".repeat(100)));
    let mut view = valley.read_text("Bruno", "Ναι <597D><7>")?;
    assert_eq!(valley.bench.borrow().tunes, [Tune::Text]);
    // Enter scrolls, until its choice is in sight.
    while !view.to_string().contains("Reply") {
        view = valley.press(Key::Enter)?;
    }
    assert_shows(&view, "The end");
    assert_shows(&valley.choose("Delete")?, "[Bruno] Write Any curds?");
    valley.restart();
    assert!(!valley.enter(PIN)?.to_string().contains("new"));
    Ok(())
}

#[test]
fn keys_pressed_at_random_break_nothing() -> Result<(), Stuck> {
    let mut keys =
        vec![Key::Back, Key::Delete, Key::Up, Key::Down, Key::Down, Key::Enter, Key::Enter, Key::Enter];
    keys.extend("b1. é好\n".chars().map(Key::Char));
    for mut valley in [Valley::new(SECTORS), Valley::with_ada(SECTORS)?] {
        let mut dice = harrow_base::Dice::seed_from_u64(1);
        ask(&mut valley, 100, "butter");
        for _ in 0..20_000 {
            let view = valley.press(*keys.choose(&mut dice).unwrap())?;
            assert!(
                view.rows.len() <= 11 && view.rows.iter().all(|row| row.text.chars().count() <= 34),
                "{view}"
            );
            if view.title == "Locked" {
                valley.go_home()?;
                valley.enter(PIN)?;
            }
        }
    }
    Ok(())
}

#[test]
fn an_urgent_call_rings_until_it_is_answered_and_a_groups_text_names_its_members() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    let (now, [ada, bruno, jeanne]) = (valley.now(), ["Ada", "Bruno", "Жанна"].map(|it| valley.member(it)));
    valley.stall.set_wardens(now, bruno, [ada].into()).unwrap();
    valley.stall.call_wardens(now, bruno, 7, "Fallen in the top field".into()).unwrap();
    valley.run_until(|it| it.bench.borrow().tunes == [Tune::Urgent; 3]);
    assert_shows(&valley.press(Key::Wake)?, "[URGENT: Bruno] Fallen in the top field");
    assert_shows(&valley.choose("Tell them I have seen it")?, "left to spend");
    valley.run_until(|it| !it.stall.calls().of(bruno)[0].is_open());
    valley.run_for(Duration::from_secs(60));
    assert_eq!(valley.bench.borrow().tunes.len(), 3);

    let choir = Group::new("Choir", [ada, bruno, jeanne].into()).unwrap();
    valley.stall_writes("Ada", &choir.text(bruno, ada, "At six").body);
    valley.run_until(|it| it.bench.borrow().tunes.last() == Some(&Tune::Text));
    valley.go_home()?;
    valley.choose("Texts")?;
    valley.choose("Bruno")?;
    assert_shows(&valley.choose("[Choir] At six")?, "[Choir] At six Also to Жанна");
    Ok(())
}
