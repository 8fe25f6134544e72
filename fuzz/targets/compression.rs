//! Any bytes expand or are refused, and any text comes back as it was, under any model.
#![no_main]

use harrow_language::{BODY_BYTES_MAX, Model, compress, expand};

const ENGLISH: &[u8] = include_bytes!("../../crates/language/model/weights.bin");

/// As a charter might hold it. Each three bytes swap two of the tree's, or set one of the rest.
fn altered_model(changes: &[u8]) -> Option<Model> {
    let mut bytes = ENGLISH.to_vec();
    for &[high, low, value] in changes.as_chunks().0 {
        match usize::from(u16::from_be_bytes([high, low])) {
            place @ ..512 => bytes.swap(place, place & 256 | usize::from(value)),
            place => bytes[place * (ENGLISH.len() >> 16)] = value,
        }
    }
    Model::from_bytes(bytes.into()).ok()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let model = Model::default();
    match input {
        [0, body @ ..] if body.len() <= BODY_BYTES_MAX => {
            let Ok(body) = str::from_utf8(body) else { return };
            let packed = compress(body, &model);
            assert!(packed.len() <= body.len() + 1);
            assert_eq!(expand(&packed, &model).as_deref(), Ok(body));
        }
        [1, changes @ ..] => {
            let Some(model) = altered_model(changes) else { return };
            let body = String::from_utf8_lossy(&changes[..changes.len().min(30)]);
            assert_eq!(expand(&compress(&body, &model), &model).as_deref(), Ok(&*body));
        }
        [_, packed @ ..] => assert!(expand(packed, &model).unwrap_or_default().len() <= BODY_BYTES_MAX),
        [] => {}
    }
});
