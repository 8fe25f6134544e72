//! What a heading may say of its sums. The ways to write another scale or sign have no end, so only the remarks
//! that change neither are listed.

use itertools::Itertools;

use crate::money::CURRENCY_SIGNS;

const PUNCTUATION: &str = "()[]_.,:/?'\"";
const CURRENCIES: [&str; 11] =
    ["pound", "dollar", "euro", "franc", "gbp", "usd", "eur", "chf", "cad", "aud", "nzd"];
const LINKING_WORDS: [&str; 5] = ["in", "as", "at", "of", "on"];
const ORDINALS: [&str; 4] = ["st", "nd", "rd", "th"];
const MONTHS: &str = "january february march april may june july august september october november december";

/// Whether the heading adds at most a currency and a date to its column's name. `currency` is the exchange's own.
pub fn is_plain(heading: &str, currency: &str) -> bool {
    let (heading, currency) = (heading.to_lowercase(), currency.to_lowercase());
    let is_plain_sign = |(before, sign, after): (char, char, char)| {
        sign.is_alphanumeric()
            || sign.is_whitespace()
            || PUNCTUATION.contains(sign)
            || (sign == '*' || CURRENCY_SIGNS.contains(&sign)) && !after.is_numeric()
            || sign == '-' && before.is_alphanumeric() && after.is_alphanumeric()
    };
    let is_month = |word: &str| word.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(word));
    let is_plain_word = |word: &str| {
        let mut currencies = currency.split(' ').chain(CURRENCIES);
        currencies.any(|it| it.trim_end_matches('s') == word.trim_end_matches('s'))
            || LINKING_WORDS.contains(&word)
            || is_month(word)
            || ORDINALS.contains(&word) && (0..10).any(|digit| heading.contains(&format!("{digit}{word}")))
    };
    let remark = heading.split_once('(').map_or("", |(_, remark)| remark);
    let runs =
        |is_of_run: fn(char) -> bool| remark.split(move |it| !is_of_run(it)).filter(|it| !it.is_empty());
    let is_year = |digits: &str| matches!(digits.parse(), Ok(1900..=2199));
    let has_date = runs(char::is_alphabetic).any(is_month) || runs(char::is_numeric).any(is_year);
    let is_of_date = |digits: &str| is_year(digits) || has_date && matches!(digits.parse(), Ok(1..=31));
    format!(" {heading} ").chars().tuple_windows().all(is_plain_sign)
        && runs(char::is_alphabetic).all(is_plain_word)
        && runs(char::is_numeric).all(is_of_date)
}
