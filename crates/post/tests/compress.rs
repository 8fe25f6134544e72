use harrow_base::Dice;
use harrow_post::BODY_BYTES_MAX;
use harrow_post::compress::{compress, expand};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

#[test]
fn any_text_comes_back_and_grows_by_a_byte_at_most() {
    let mut dice = Dice::seed_from_u64(0);
    let pieces = ["see you ", "at the market", "...", "\0", "\n", "É", "ж", "山", "🧀", "\u{10ffff}", "Q"];
    for _ in 0..5000 {
        let (length, wildness) = (BODY_BYTES_MAX >> dice.random_range(0..11), dice.random::<f64>().powi(4));
        let mut body = String::new();
        while body.len() < length {
            if dice.random_bool(wildness) {
                body.push(dice.random());
            } else {
                body.push_str(pieces.choose(&mut dice).unwrap());
            }
        }
        body.truncate(body.floor_char_boundary(length));
        let packed = compress(&body);
        assert!(packed.len() <= body.len() + 1, "{body:?}");
        assert_eq!(expand(&packed), Ok(body));
    }
}

#[test]
fn junk_never_expands_past_the_longest_text() {
    let mut dice = Dice::seed_from_u64(0);
    for _ in 0..5000 {
        let junk: Vec<u8> =
            (0..dice.random_range(0..1400) >> dice.random_range(0..8)).map(|_| dice.random()).collect();
        assert!(expand(&junk).map_or(0, |body| body.len()) <= BODY_BYTES_MAX);
    }
    assert!(expand(&compress(&"a".repeat(BODY_BYTES_MAX + 1))).is_err());
}

#[test]
fn plain_english_shrinks_to_under_two_fifths() {
    let body =
        "The ewes got out again last night, so I might not make it down before the stalls close. Sorry!";
    assert!(compress(body).len() * 5 < body.len() * 2);
}
