//! The ways in.

use harrow_base::Duration;
use harrow_charter::keys::Application;
use harrow_charter::stewardship::{Change, Move, Slip};
use harrow_charter::{Amount, MemberId};
use harrow_pocket::hand::{Hand, Stuck};
use harrow_pocket::{Canvas, HEIGHT, Key, View, WIDTH};
use harrow_steward::desk::Task;

use crate::chip::Chip;
use crate::valley::{PIN, Valley, assert_shows};

const SECTORS: usize = 256;

/// As a camera would, from the pixels.
fn scan(view: &View) -> String {
    let rgb = Canvas::of(view).to_rgb();
    let mut picture =
        rqrr::PreparedImage::prepare_from_greyscale(WIDTH, HEIGHT, |x, y| rgb[3 * (y * WIDTH + x)]);
    picture.detect_grids()[0].decode().unwrap().1
}

fn amend(valley: &mut Valley, change: Change) {
    valley.run_until(|it| {
        let now = it.now();
        it.steward.handle_task(now, Task::Amend(change.clone())).is_ok()
    });
}

fn admit(valley: &mut Valley, name: &str, link: &str) -> MemberId {
    let (member, _) = valley.steward.charter().vacancies().next().unwrap();
    let (application, limit) = (Application::from_slip(link).unwrap(), Amount::try_from(5000).unwrap());
    amend(valley, Change::Admit { member, name: name.into(), limit, application });
    valley.run_until(|it| it.stall.charter().is_member(member));
    member
}

#[test]
fn a_newcomer_shows_a_code_hears_of_the_admission_by_radio_and_pays() -> Result<(), Stuck> {
    let mut valley = Valley::new(SECTORS);
    valley.apply("Zoë Ng")?;
    let link = scan(&valley.look()?);
    assert!(
        link.starts_with("https://192.168.72.1/#/admit?name=Zo%C3%AB+Ng&edition=0&application=apply:"),
        "{link}"
    );

    // They may not meet the steward for days.
    valley.restart();
    assert_eq!(scan(&valley.choose("Show my code")?), link);
    let member = admit(&mut valley, "Zoë Ng", &link);
    valley.run_for(Duration::from_secs(4 * 3600));
    valley.go_home()?;
    valley.choose("Type my number")?;
    assert_shows(&valley.enter("99999")?, "no room for that number");
    valley.go_home()?;
    valley.choose("Type my number")?;
    valley.enter(&member.0.to_string())?;
    assert_shows(&valley.choose_pin(PIN)?, "[Zoë Ng] 0.00 Harrow");

    valley.key_in_payment("bru", "3.20", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;
    assert_eq!(valley.stall.balance(valley.member("Bruno")), Some(320));
    Ok(())
}

#[test]
fn one_who_joined_after_a_spare_was_made_recovers_on_it_by_their_number() -> Result<(), Stuck> {
    let mut valley = Valley::new(SECTORS);
    let words = valley.apply("Zoë")?;
    let link = scan(&valley.look()?);
    let member = admit(&mut valley, "Zoë", &link);

    valley.bench.borrow_mut().chip = Chip::new(SECTORS);
    valley.restart();
    valley.choose("I have my recovery words")?;
    valley.enter_words(&words)?;
    valley.choose("I have my number")?;
    // A wrong one does no harm.
    valley.enter(&valley.member("Ada").0.to_string())?;
    valley.run_for(Duration::from_secs(60));
    valley.go_home()?;
    valley.choose("Type my number")?;
    valley.enter(&member.0.to_string())?;
    valley.choose_pin(PIN)?;
    valley.wait_for("50.00 left to spend").map(drop)
}

#[test]
fn a_member_whose_handset_was_stolen_has_the_account_moved_to_a_new_one() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    valley.key_in_payment("Bruno", "5", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;

    valley.bench.borrow_mut().chip = Chip::new(SECTORS);
    valley.restart();
    valley.choose("stolen")?;
    valley.enter_words(&valley.words_of("Ada"))?;
    let proof = Move::from_slip(&scan(&valley.choose("Show my code")?)).unwrap();
    valley.press(Key::Enter)?;
    valley.run_for(Duration::from_secs(2 * 3600));
    amend(&mut valley, Change::Move(proof));
    valley.run_until(|it| it.steward.charter().edition() == 1);
    valley.choose("has moved it")?;
    valley.choose_pin(PIN)?;
    valley.wait_for("-5.00 Harrow 195.00 left to spend")?;
    valley.key_in_payment("Bruno", "1", "")?;
    valley.choose("Pay")?;
    valley.wait_for("[Paid]")?;
    assert_eq!(valley.stall.balance(valley.member("Bruno")), Some(600));
    Ok(())
}

#[test]
fn an_erased_handset_keeps_no_key_or_text_and_serves_another_household() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    valley.write_text("Bruno", "A secret")?;
    let (seed, chip) = (valley.scenario.member_seed(valley.member("Ada")), valley.chip());
    let holds = |wanted: &[u8]| chip.0.borrow().bytes.windows(wanted.len()).any(|it| it == wanted);
    valley.go_home()?;
    valley.choose("More")?;
    assert_shows(&valley.choose("Erase")?, "still on its way");
    assert_shows(&valley.press(Key::Enter)?, "Nothing was erased");
    assert!(holds(&seed) && holds(b"A secret"));
    assert_shows(&valley.enter("erase")?, "no account yet");
    assert!(!holds(&seed) && !holds(b"A secret"));

    valley.restart();
    valley.choose("I have my recovery words")?;
    valley.enter_words(&valley.words_of("Жанна"))?;
    valley.choose_pin(PIN)?;
    valley.wait_for("[Жанна] 0.00 Harrow 200.00 left to spend").map(drop)
}

#[test]
fn slips_in_the_words_are_caught() -> Result<(), Stuck> {
    let mut valley = Valley::new(SECTORS);
    let words = valley.words_of("Ada");
    let mut words = Vec::from_iter(words.split(' '));
    valley.choose("I have my recovery words")?;
    assert_shows(&valley.enter("ab")?, "No recovery word is spelt so");
    (0..2).try_for_each(|_| valley.press(Key::Delete).map(drop))?;
    words.swap(0, 1);
    assert_shows(&valley.enter_words(&words.join(" "))?, "One of the words is wrong");

    valley.restart();
    valley.choose("I want to join")?;
    valley.enter("Zoë")?;
    valley.choose("The other 12")?;
    valley.choose("I have written")?;
    assert_shows(&valley.enter("zoo")?, "correct your paper");
    Ok(())
}

#[test]
fn wrong_pins_bring_a_wait_that_a_power_cut_does_not_end_and_the_words_set_a_new_one() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    valley.run_for(Duration::from_secs(301));
    assert_eq!(valley.bench.borrow().view, None);
    assert_shows(&valley.press(Key::Char('1'))?, "[Locked] Ada, type your PIN: _");
    for _ in 0..5 {
        assert_shows(&valley.enter("1111")?, "That is not the PIN");
        valley.restart();
    }
    assert_shows(&valley.enter(PIN)?, "Too many wrong PINs");

    valley.choose("I forgot my PIN")?;
    assert_shows(&valley.enter_words(&valley.words_of("Bruno"))?, "of another household");
    valley.restart();
    valley.choose("I forgot my PIN")?;
    valley.enter_words(&valley.words_of("Ada"))?;
    assert_shows(&valley.choose_pin("13579")?, "[Ada]");
    Ok(())
}

#[test]
fn housemates_share_a_handset_and_not_their_texts() -> Result<(), Stuck> {
    let mut valley = Valley::with_ada(SECTORS)?;
    valley.choose("More")?;
    valley.choose("housemate")?;
    valley.enter_words(&valley.words_of("Dan"))?;
    assert_shows(&valley.choose_pin("1357")?, "[Dan]");
    valley.stall_writes("Dan", "For Dan alone");
    valley.read_text("Bruno", "For Dan alone")?;

    valley.go_home()?;
    valley.choose("Lock")?;
    valley.choose("Ada")?;
    assert_shows(&valley.enter("1357")?, "That is not the PIN");
    valley.enter(PIN)?;
    assert_eq!(valley.choose("Texts")?.to_string(), "[Texts] Write to someone");
    Ok(())
}
