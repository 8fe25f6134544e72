use harrow_base::Dice;
use harrow_language::{BODY_BYTES_MAX, BadSample, Model, NoModel, compress, expand};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Made-up sentences of a few words, each about 60 bytes long.
fn sentences(count: usize, seed: u64) -> String {
    let words = ["कल", "बाज़ार", "में", "मिलते", "हैं", "पनीर", "लाना", "दूध", "कितने", "बजे", "घर", "आओ"];
    let mut dice = Dice::seed_from_u64(seed);
    (0..count)
        .map(|_| Vec::from_iter(words.choose_multiple(&mut dice, 5).copied()).join(" ") + "\n")
        .collect()
}

fn hindi() -> Model {
    Model::train(&sentences(300, 1)).unwrap()
}

#[test]
fn a_sample_teaches_another_script() {
    let (model, unseen) = (hindi(), sentences(100, 2));
    let size = |model| unseen.lines().map(|it| compress(it, model).len()).sum::<usize>();
    let english = Model::default();
    assert!(size(&model) * 10 < size(&english), "{} bytes for {}", size(&model), size(&english));
}

#[test]
fn a_sample_gives_one_model_however_its_lines_end() {
    for ending in ["\r\n", "\r", " \n\n"] {
        assert!(Model::train(&sentences(300, 1).replace('\n', ending)) == Ok(hindi()), "{ending:?}");
    }
}

#[test]
fn a_sample_that_is_too_short_too_long_or_all_on_one_line_is_refused() {
    assert_eq!(Model::train("hola\n\n"), Err(BadSample::Short(4)));
    assert_eq!(Model::train(&"a\n".repeat(10_000_001)), Err(BadSample::Long(20_000_002)));
    assert_eq!(
        Model::train(&format!("a\n{}", sentences(300, 1).replace('\n', " "))),
        Err(BadSample::LongLine(2))
    );
}

#[test]
fn a_model_with_a_changed_tree_is_refused_or_still_gives_each_text_back() {
    let (sound, mut dice) = (hindi().bytes().to_vec(), Dice::seed_from_u64(0));
    assert_eq!(Model::try_from(sound[1..].to_vec()), Err(NoModel));
    for place in 0..512 {
        let mut bytes = sound.clone();
        bytes[place] = dice.random();
        if let Ok(model) = Model::try_from(bytes) {
            let body = String::from_iter('\0'..'\u{100}');
            assert_eq!(expand(&compress(&body, &model), &model), Ok(body));
        }
    }
}

#[test]
fn any_text_comes_back_and_grows_by_a_byte_at_most() {
    let (mut dice, models) = (Dice::seed_from_u64(0), [Model::default(), hindi()]);
    let pieces = ["see you ", "at the market", "...", "\0", "\n", "É", "ж", "山", "🧀", "\u{10ffff}", "Q"];
    for model in models.iter().cycle().take(10_000) {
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
        let packed = compress(&body, model);
        assert!(packed.len() <= body.len() + 1, "{body:?}");
        assert_eq!(expand(&packed, model), Ok(body));
    }
}

#[test]
fn junk_never_expands_past_the_longest_text() {
    let (mut dice, models) = (Dice::seed_from_u64(0), [Model::default(), hindi()]);
    for model in models.iter().cycle().take(10_000) {
        let junk: Vec<u8> =
            (0..dice.random_range(0..1400) >> dice.random_range(0..8)).map(|_| dice.random()).collect();
        assert!(expand(&junk, model).map_or(0, |body| body.len()) <= BODY_BYTES_MAX);
    }
    assert!(expand(&compress(&"a".repeat(BODY_BYTES_MAX + 1), &models[0]), &models[0]).is_err());
}

#[test]
fn plain_english_shrinks_to_under_two_fifths() {
    let body =
        "The ewes got out again last night, so I might not make it down before the stalls close. Sorry!";
    assert!(compress(body, &Model::default()).len() * 5 < body.len() * 2);
}
