//! Power cuts, and a flash that is full, worn or damaged, as the member meets them.

use harrow_base::disk::{Table, Writes};
use harrow_base::{Duration, Plan, Time};
use harrow_pocket::hand::{Hand, Stuck};
use harrow_pocket::store::Store;
use harrow_pocket::{BadExchange, Exchange, Key, ROWS_FORMAT, SECTOR_BYTES, Tune, Unfit};

use crate::chip::Tear;
use crate::valley::{PIN, Valley, assert_shows};

#[test]
fn a_power_cut_at_any_write_of_a_payment_leaves_it_paid_once_or_never_shown() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(256)?;
    let (bruno, mut paid) = (valley.member("Bruno"), 0);
    for write in 0.. {
        let amount = 100 + write as i128;
        valley.key_in_payment("Bruno", &harrow_member::money::show(amount), "")?;
        valley.bench.borrow_mut().tunes.clear();
        valley.chip().cut_after(write, [Tear::Nothing, Tear::SomeBits, Tear::All][write % 3]);
        let was_shown = valley.press(Key::Enter)?.title.starts_with("Pending");
        valley.run_until(|it| it.chip().is_cut() || it.bench.borrow().tunes.contains(&Tune::Paid));
        let was_cut = valley.chip().is_cut();

        valley.restart();
        valley.enter(PIN)?;
        let is_listed = valley.choose("Payments")?.to_string().contains(&harrow_member::money::show(-amount));
        assert!(is_listed || !was_shown, "write {write}");
        if is_listed {
            valley.press(Key::Enter)?;
            valley.wait_for("[Paid]")?;
            paid += amount;
        }
        valley.go_home()?;
        valley.wait_for(&format!("{} left to spend", harrow_member::money::show(20_000 - paid)))?;
        assert_eq!(valley.stall.balance(bruno), Some(paid), "write {write}");
        if !was_cut {
            assert!(write >= 6, "a payment is saved at least when it is keyed in, certified and receipted");
            break;
        }
    }
    Ok(())
}

#[test]
fn a_power_cut_at_any_write_of_a_text_stores_it_once() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(256)?;
    for write in 0..8 {
        valley.chip().cut_after(write, Tear::SomeBits);
        valley.stall_writes("Ada", &format!("Text {write}."));
        valley.run_until(|it| it.chip().is_cut() || it.stall.outbox()[write].delivered);
        valley.restart();
        valley.run_until(|it| it.stall.outbox()[write].delivered);
    }
    assert_shows(&valley.enter(PIN)?, "(8 new)");
    Ok(())
}

#[test]
fn a_full_handset_says_so_leaves_the_air_and_gets_every_text_once_there_is_room() -> Result<(), Stuck> {
    const TEXTS: usize = 30;
    let mut valley = Valley::with_ada(32)?;
    (0..TEXTS).for_each(|it| valley.stall_writes("Ada", &format!("{it} {}", "the ".repeat(200))));
    valley.run_until(|it| it.look().unwrap().status == "Off the air");
    valley.run_for(Duration::from_secs(5));
    let sent = valley.bench.borrow().frames_sent;
    valley.run_for(Duration::from_secs(600));
    assert_eq!(valley.bench.borrow().frames_sent, sent);

    valley.restart();
    valley.enter(PIN)?;
    assert_shows(&valley.choose("Warnings")?, "The handset is full");
    valley.key_in_payment("Bruno", "1", "")?;
    assert_shows(&valley.choose("Pay")?, "Delete old texts first");
    valley.go_home()?;
    valley.choose("Texts")?;
    valley.choose("Bruno")?;
    valley.go_home()?;
    valley.choose("More")?;
    let question = valley.choose("Delete old texts")?.to_string();
    let deleted: usize =
        question.split("oldest ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    valley.choose("Delete them")?;

    valley.run_for(Duration::from_secs(8 * 3600));
    assert!(valley.stall.outbox().iter().all(|it| it.delivered));
    assert_shows(&valley.enter(PIN)?, &format!("({} new)", TEXTS - deleted));
    Ok(())
}

#[test]
fn a_worn_flash_stops_the_handset_which_can_still_be_read() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(32)?;
    valley.stall_writes("Ada", "Before");
    valley.run_until(|it| it.stall.outbox()[0].delivered);
    valley.key_in_payment("Bruno", "1", "")?;
    valley.chip().0.borrow_mut().is_dead = true;
    assert_shows(&valley.choose("Pay")?, "The flash is worn out");

    valley.stall_writes("Ada", "After");
    for _ in 0..2 {
        valley.run_for(Duration::from_secs(1800));
        assert_shows(&valley.enter("1111")?, "That is not the PIN");
        assert_shows(&valley.enter(PIN)?, "(1 new)");
        assert_shows(&valley.choose("Payments")?, "none yet");
        valley.go_home()?;
        assert_shows(&valley.choose("Warnings")?, "worn out");
        valley.restart();
    }
    assert!(!valley.stall.outbox()[1].delivered && valley.stall.takings().is_empty());
    Ok(())
}

#[test]
fn a_damaged_flash_is_owned_up_to_and_the_balance_comes_back() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(256)?;
    valley.restart();
    valley.enter(PIN)?;
    valley.key_in_payment("Bruno", "7", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;
    valley.restart();
    valley.enter(PIN)?;
    let last = valley.chip().0.borrow().erasures.iter().rposition(|&it| it > 0).unwrap();
    for half in [0, SECTOR_BYTES / 2] {
        valley.chip().0.borrow_mut().bytes[(last - 1) * SECTOR_BYTES + half + 30] ^= 1;
    }

    valley.restart();
    valley.enter(PIN)?;
    valley.wait_for("-7.00 Harrow 193.00 left to spend")?;
    assert_shows(&valley.choose("Warnings")?, "The flash was damaged");
    assert!(!valley.choose("I have seen that")?.to_string().contains("Warnings"));
    assert_eq!(valley.stall.balance(valley.member("Bruno")), Some(700));
    Ok(())
}

#[test]
fn a_fortnight_of_daily_use_fills_and_wears_the_flash_at_a_rate_that_lasts_a_year() -> Result<(), Stuck> {
    const DAYS: usize = 14;
    let mut valley = Valley::with_ada(2816)?;
    (0..DAYS).try_for_each(|day| crate::routine::live_a_day(&mut valley, day))?;
    valley.enter(PIN)?;
    let more = valley.choose("More")?.to_string();
    let percent: usize = more.split("% full").next().unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    assert!(percent > 0 && (percent + 1) * 365 / DAYS < 100, "{more}");
    assert!(valley.chip().0.borrow().erasures.iter().sum::<u32>() < 10 * DAYS as u32);
    Ok(())
}

#[test]
fn a_restart_costs_no_wait_for_airtime_if_the_mark_was_kept() -> Result<(), Stuck> {
    for is_kept in [true, false] {
        let mut valley = Valley::with_ada(256)?;
        valley.run_for(Duration::from_secs(2 * 3600));
        valley.bench.borrow_mut().mark.take_if(|_| !is_kept);
        valley.restart();
        let sent = valley.bench.borrow().frames_sent;
        valley.enter(PIN)?;
        valley.write_text("Bruno", "Hi")?;
        valley.run_for(Duration::from_secs(5));
        assert_eq!(valley.bench.borrow().frames_sent > sent, is_kept);
    }
    Ok(())
}

#[test]
fn a_flash_that_was_put_back_pays_nothing_twice() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(256)?;
    valley.key_in_payment("Bruno", "5", "")?;
    valley.choose("Pay")?;
    let image = valley.chip().copy();
    valley.wait_for("[Paid]")?;
    valley.key_in_payment("Bruno", "2", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;

    valley.bench.borrow_mut().chip = image;
    valley.restart();
    assert_shows(&valley.enter(PIN)?, "Not checked yet");
    valley.wait_for("-7.00 Harrow 193.00 left to spend")?;
    valley.run_for(Duration::from_secs(3600));
    assert_eq!(valley.stall.balance(valley.member("Bruno")), Some(700));
    Ok(())
}

#[test]
fn a_clock_that_has_lost_its_date_is_set_by_radio() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(256)?;
    valley.bench.borrow_mut().behind = valley.now().since(Time::ZERO);
    valley.bench.borrow_mut().mark = None;
    valley.restart();
    valley.run_until(|it| it.bench.borrow().behind < Duration::from_secs(60));
    valley.enter(PIN)?;
    valley.key_in_payment("Bruno", "1", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]").map(drop)
}

#[test]
fn a_clock_that_has_kept_time_gives_way_only_to_a_date_that_lasts() -> Result<(), Stuck> {
    let (mut valley, day) = (Valley::with_ada(256)?, Duration::from_secs(86_400));
    valley.bench.borrow_mut().behind = day;
    valley.restart();
    valley.enter(PIN)?;
    valley.key_in_payment("Bruno", "1", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;
    assert_eq!(valley.bench.borrow().behind, day);
    valley.run_for(day);
    valley.run_until(|it| it.bench.borrow().behind < Duration::from_secs(60));
    Ok(())
}

#[test]
fn rows_of_another_format_or_exchange_are_left_as_they_are() {
    for (format, why) in [(ROWS_FORMAT + 1, Unfit::Format(ROWS_FORMAT + 1)), (ROWS_FORMAT, Unfit::Foreign)] {
        let (valley, mut writes) = (Valley::new(32), Writes::default());
        Table::new(0xf0).put(&mut writes, &(), &(format, [7_u8; 16]));
        Store::open(Box::new(valley.chip())).unwrap().save(writes).unwrap();
        let before = valley.chip().writes();
        assert_eq!(valley.start().err(), Some(why));
        assert_eq!(valley.chip().writes(), before);
    }
}

#[test]
fn an_exchange_file_that_is_damaged_or_illegal_is_refused() {
    let charter = Valley::new(32).scenario.charter;
    let loud = Exchange::new(Plan { power_dbm: 22, ..Plan::eu868() }, charter.clone());
    assert!(matches!(loud, Err(BadExchange::Illegal(_))));
    let file = Exchange::new(Plan::eu868(), charter).unwrap().to_file();
    for place in (0..56).chain((80..file.len()).step_by(501)) {
        let mut spoilt = file.clone();
        spoilt[place] ^= 0x80;
        assert_eq!(Exchange::in_place(spoilt.leak()).err(), Some(BadExchange::Unreadable), "{place}");
    }
    assert!(Exchange::in_place(&[0xff; 64]).is_err() && Exchange::in_place(&[]).is_err());
}
