//! Any sample of a language is refused, or gives a model under which a text comes back as it was.
#![no_main]

use harrow_language::{Model, SAMPLE_BYTES, compress, expand};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let text = String::from_utf8_lossy(input);
    let sample = format!("{text}\n").repeat(2 * SAMPLE_BYTES.start() / (text.len() + 1));
    let Ok(model) = Model::train(&sample) else { return };
    for body in [&text[..text.floor_char_boundary(100)], "Any eggs? Très frais"] {
        assert_eq!(expand(&compress(body, &model), &model).as_deref(), Ok(body));
    }
});
