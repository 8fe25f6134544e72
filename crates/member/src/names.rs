//! A payer knows the payee only by name, so no two members may have names that are drawn alike.
//!
//! The charter itself demands only that names differ, so that it reads the same under any version of Unicode's tables.

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_charter::{Charter, MemberId};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;
use unicode_security::skeleton;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("a name needs a letter or a digit, and no hidden mark that turns its text round: type it afresh")]
    Illegible,
    #[error(
        "a member has that name already, or one that looks like it, or had it and has left: if this is someone else, add something to tell them apart"
    )]
    Taken,
}

/// The ways in which the names so far can be read.
#[derive(Default)]
pub struct Names(BTreeSet<String>);

impl Names {
    /// All that members have ever had.
    pub fn of(charter: &Charter) -> Self {
        Self::of_others(charter, None)
    }

    pub fn of_others(charter: &Charter, than: Option<MemberId>) -> Self {
        let mut names = Self::default();
        // Two that were admitted before names were compared in this way may clash already.
        charter.names().filter(|&(id, _)| Some(id) != than).for_each(|(_, name)| _ = names.add(name));
        names
    }

    pub fn add(&mut self, name: &str) -> Result<(), NameError> {
        let readings = readings(name);
        let is_taken = readings.iter().any(|reading| self.0.contains(reading));
        let is_illegible = readings.iter().any(String::is_empty) || name.contains(sets_direction);
        self.0.extend(readings);
        match (is_illegible, is_taken) {
            (true, _) => Err(NameError::Illegible),
            (_, true) => Err(NameError::Taken),
            _ => Ok(()),
        }
    }
}

/// As it is compared with a spreadsheet's: without capitals, and with one way to write each accent and each gap.
pub fn spelling(name: &str) -> String {
    Vec::from_iter(name.split_whitespace()).join(" ").nfd().collect::<String>().to_lowercase()
}

/// As it is compared to find what someone may have meant: its letters and digits, without capitals or accents.
pub fn letters(name: &str) -> String {
    // Unicode counts some apostrophes, such as “ʼ”, as letters.
    let is_letter =
        |&it: &char| it.is_alphanumeric() && !is_combining_mark(it) && !('\u{2b0}'..='\u{2ff}').contains(&it);
    name.nfd().filter(is_letter).flat_map(char::to_lowercase).collect()
}

/// How well a name fits what was typed, best first. The pages go by the same rule, in `names.js`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    Exact,
    /// But for its capitals and gaps.
    Spelling,
    /// But for its accents and punctuation too.
    Letters,
    Beginning,
    Part,
}

/// Those whose name has what was typed. If any name was typed whole, only the best of those.
pub fn search<'a, T>(all: impl Iterator<Item = (T, &'a str)>, typed: &str) -> Vec<(Fit, T, &'a str)> {
    let (spelt, wanted) = (spelling(typed), letters(typed));
    let fit = |name: &str| match letters(name) {
        _ if name == typed.trim() => Some(Fit::Exact),
        own if own == wanted => Some(if spelling(name) == spelt { Fit::Spelling } else { Fit::Letters }),
        own if own.starts_with(&wanted) => Some(Fit::Beginning),
        own => own.contains(&wanted).then_some(Fit::Part),
    };
    let mut found = Vec::from_iter(all.filter_map(|(one, name)| Some((fit(name)?, one, name))));
    found.sort_by_key(|&(fit, _, name)| (fit, name.len()));
    if let Some(&(best, ..)) = found.first().filter(|it| it.0 <= Fit::Letters) {
        found.retain(|it| it.0 == best);
    }
    found
}

/// Two names that have one of these in common may be one person's, typed in two ways.
pub fn likenesses(name: &str) -> [String; 2] {
    readings(name).map(|reading| letters(&reading))
}

/// The name's skeletons by Unicode's TS #39, without spaces or punctuation. “I” is both the capital of “i” and the
/// double of “l”, so capitals are dropped before in one reading and afterwards in the other.
fn readings(name: &str) -> [String; 2] {
    let shape = |text: &str| String::from_iter(skeleton(text));
    let plain = |text: &str| {
        let shaped = shape(&String::from_iter(text.nfkd()).to_lowercase());
        shaped.chars().filter(|&it| it.is_alphanumeric() || is_combining_mark(it)).collect()
    };
    [plain(name), plain(&shape(name))]
}

fn sets_direction(letter: char) -> bool {
    matches!(letter, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[test]
fn the_exact_name_wins() {
    let names = ["Joanna", "Anna Lee", "Anna", "Ánna", "Åsa", "Asab", "Niall O'Dwyer"];
    for (typed, expected) in [
        ("Ánna", &["Ánna"][..]),
        (" anna ", &["Anna"]),
        ("A\u{301}nna", &["Ánna"]),
        ("asa", &["Åsa"]),
        ("ann", &["Anna", "Ánna", "Anna Lee", "Joanna"]),
        ("O’Dw", &["Niall O'Dwyer"]),
        ("Zed", &[]),
    ] {
        let found = search(names.into_iter().map(|name| ((), name)), typed);
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.2)), expected, "{typed}");
    }
}
