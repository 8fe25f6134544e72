//! Works a handset's keys as a member would, going only by its screen. The tests and the emulated board's check share it.

use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;

use crate::{Key, Style, View};

/// No list needs more presses to go through.
const PRESSES_MAX: usize = 100;

/// What was wanted, and what the screen showed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Stuck(pub String);

pub trait Hand {
    /// Returns the screen once the handset has dealt with the key.
    fn press(&mut self, key: Key) -> Result<View, Stuck>;
    /// Lets some seconds pass. It fails once the whole job has taken too long.
    fn pause(&mut self) -> Result<(), Stuck>;

    fn look(&mut self) -> Result<View, Stuck> {
        self.press(Key::Wake)
    }

    fn type_in(&mut self, text: &str) -> Result<View, Stuck> {
        text.chars().try_fold(self.look()?, |_, letter| self.press(Key::Char(letter)))
    }

    /// Types, and presses Enter.
    fn enter(&mut self, text: &str) -> Result<View, Stuck> {
        self.type_in(text)?;
        self.press(Key::Enter)
    }

    /// Takes the first choice, from the cursor down, that has these words.
    fn choose(&mut self, words: &str) -> Result<View, Stuck> {
        let mut view = self.look()?;
        for _ in 0..PRESSES_MAX {
            if view.rows.iter().any(|row| row.style == Style::Chosen && row.text.contains(words)) {
                return self.press(Key::Enter);
            }
            view = self.press(Key::Down)?;
        }
        Err(Stuck(format!("there is no choice “{words}” in: {view}")))
    }

    fn wait_for(&mut self, words: &str) -> Result<View, Stuck> {
        loop {
            let view = self.look()?;
            if view.to_string().contains(words) {
                return Ok(view);
            }
            self.pause().map_err(|why| Stuck(format!("{why}, with no “{words}” in: {view}")))?;
        }
    }

    /// Goes back as far as it can, and to the top.
    fn go_home(&mut self) -> Result<View, Stuck> {
        (0..8).try_fold(self.look()?, |_, _| self.press(Key::Back))
    }

    fn enter_words(&mut self, words: &str) -> Result<View, Stuck> {
        words.split(' ').try_fold(self.look()?, |_, word| self.enter(word.get(..4).unwrap_or(word)))
    }

    /// From a blank handset's first page to the code for the steward. Returns the recovery words.
    fn apply(&mut self, name: &str) -> Result<String, Stuck> {
        self.choose("I want to join")?;
        let pages = [self.enter(name)?, self.choose("The other 12")?];
        let cells =
            Vec::from_iter(pages.iter().flat_map(|it| &it.rows).filter(|it| it.style == Style::Plain));
        let cells = Vec::from_iter(cells.iter().flat_map(|row| row.text.split_whitespace()));
        let mut numbered =
            Vec::from_iter(cells.chunks(2).map(|it| (it[0].parse::<u8>().ok(), it[it.len() - 1])));
        numbered.sort();
        let words = Vec::from_iter(numbered.iter().map(|it| it.1)).join(" ");
        self.choose("I have written")?;
        self.enter_words(&words)?;
        self.choose("Show my code").map(|_| words)
    }

    fn choose_pin(&mut self, pin: &str) -> Result<View, Stuck> {
        self.wait_for("Choose a PIN")?;
        self.enter(pin)?;
        self.enter(pin)
    }

    /// As far as the question whether to pay.
    fn key_in_payment(&mut self, payee: &str, amount: &str, note: &str) -> Result<View, Stuck> {
        self.go_home()?;
        self.choose("Pay")?;
        self.enter(payee)?;
        self.enter(amount)?;
        self.enter(note)
    }

    fn write_text(&mut self, recipient: &str, body: &str) -> Result<View, Stuck> {
        self.go_home()?;
        self.choose("Texts")?;
        self.choose("Write to someone")?;
        self.enter(recipient)?;
        self.enter(body)
    }

    /// Waits for a new text from them, and opens it.
    fn read_text(&mut self, sender: &str, words: &str) -> Result<View, Stuck> {
        self.go_home()?;
        self.wait_for("new)")?;
        self.choose("Texts")?;
        self.choose(sender)?;
        self.choose(words)
    }
}
