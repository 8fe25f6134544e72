//! Amounts as people write them: `12.50` is 1,250 hundredths.

use alloc::format;
use alloc::string::String;

use harrow_charter::Amount;
pub use harrow_charter::show_money as show;

pub fn parse(text: &str) -> Result<u64, String> {
    if text.starts_with('-') {
        return Err("amounts and limits are never negative: leave out the minus sign".into());
    }
    if let Some(odd) = text.chars().find(|&it| !it.is_ascii_digit() && it != '.') {
        return Err(format!(
            "it has {odd:?}: write it in the digits 0 to 9 with a point and nothing else, like 1250.50"
        ));
    }
    let (units, cents) = text.split_once('.').unwrap_or((text, "0"));
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !is_digits(units) || !is_digits(cents) || cents.len() > 2 {
        return Err("write it in digits with at most two after the point, like 12.50".into());
    }
    let hundredths =
        format!("{units}{cents:0<2}").parse().ok().filter(|&sum: &u64| Amount::try_from(sum).is_ok());
    hundredths.ok_or_else(|| "that is more than an account can hold: give a smaller amount".into())
}
