//! Sums as spreadsheets show them: `50`, `£1,500.00`, `1.500,00 €`, `-30`, `30-` or `(30.00)`.

const MINUSES: [char; 3] = ['-', '−', '–'];
pub const CURRENCY_SIGNS: [char; 4] = ['£', '$', '€', '¥'];

/// The zeros of the Arabic, Persian, Devanagari, Bengali and full-width digits.
const ZEROS: [char; 5] = ['٠', '۰', '०', '০', '０'];

/// With those digits and their marks as ASCII has them, and without the marks that only set a text's direction.
pub fn plain(figures: &str) -> String {
    let digit =
        |it| ZEROS.iter().find_map(|&zero| char::from_digit(u32::from(it).checked_sub(zero.into())?, 10));
    let plain = |it| match it {
        '٫' | '．' => Some('.'),
        '٬' => Some(' '),
        '，' => Some(','),
        '－' => Some('-'),
        '\u{61c}' | '\u{200e}' | '\u{200f}' => None,
        _ => digit(it).or(Some(it)),
    };
    figures.chars().filter_map(plain).collect()
}

/// Whether it has a minus sign at either end, or is in brackets.
pub fn is_negative(sum: &str) -> bool {
    let mut margins = sum.split(|it: char| it.is_ascii_digit());
    let (before, after) = (margins.next().unwrap_or_default(), margins.next_back().unwrap_or_default());
    [before, after].iter().any(|it| it.contains(MINUSES)) || before.contains('(') && after.contains(')')
}

/// What this sum shows to part units from hundredths.
pub fn decimal_mark(sum: &str) -> Option<char> {
    let sum = plain(sum);
    let figures = sum.trim_end_matches(|it: char| !it.is_ascii_digit());
    let written = figures.rmatch_indices(['.', ',']).next().filter(|(at, _)| figures.len() - at <= 3);
    let is_implied = sum.contains(['£', '$', '¥']) || sum.matches(',').count() > 1;
    written.and_then(|(_, mark)| mark.chars().next()).or(is_implied.then_some('.'))
}

/// `None` if it is no sum, or could be either of two. That is so of `1.500`, and of `1,500` with `decimal_commas`.
pub fn hundredths(sum: &str, decimal_commas: bool) -> Option<i64> {
    let sum = &plain(sum);
    let is_sign = |it| MINUSES.contains(&it) || CURRENCY_SIGNS.contains(&it) || "+()".contains(it);
    let figures = sum.trim_matches(|it: char| it.is_whitespace() || is_sign(it));
    let (units, cents) =
        figures.rsplit_once(['.', ',']).filter(|it| it.1.len() <= 2).unwrap_or((figures, ""));
    let point = figures[units.len()..].chars().next();
    let may_be_point = |it| point.map_or(it == '.' || it == ',' && decimal_commas, |point| it == point);
    let is_separator = |it: char| (it.is_whitespace() || ".,'".contains(it)) && !may_be_point(it);
    let groups: Vec<_> = units.split(is_separator).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !units.starts_with('0')
        && groups[1..].iter().all(|it| it.len() == 3);
    let digits = format!("{}{cents:0<2}", groups.concat());
    let is_sum = (groups.len() == 1 || is_grouped)
        && units.len() + cents.len() > 0
        && digits.bytes().all(|it| it.is_ascii_digit());
    let size: i64 = digits.parse().ok().filter(|_| is_sum)?;
    Some(if is_negative(sum) { -size } else { size })
}

#[cfg(test)]
mod tests {
    use super::hundredths;

    #[test]
    fn sums_are_read_in_each_usual_form() {
        for sum in
            ["1500", "1500.0", "£1,500.00", "1,500", "1.500,00 €", "1 500", "1\u{202f}500,00", "1'500.00"]
        {
            assert_eq!(hundredths(sum, false), Some(150_000), "{sum}");
        }
        for sum in ["-30.5", "£-30.50", "-£30.50", "30,50-", "(£30.50)", "−30.5"] {
            assert_eq!(hundredths(sum, true), Some(-3050), "{sum}");
        }
    }

    #[test]
    fn what_is_no_sum_or_may_be_two_is_not_read() {
        for sum in
            ["", "£", ".", "1.500", "0,500", "1,50,0", "1.2.3", "12.345", "30 CR", "1e3", "5%", "3-4", "12 5"]
        {
            assert_eq!(hundredths(sum, false), None, "{sum}");
        }
        assert_eq!(hundredths("1,500", true), None);
    }
}
