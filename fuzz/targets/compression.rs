//! Any bytes expand or are refused, and any text comes back as it was.
#![no_main]

use harrow_language::{BODY_BYTES_MAX, Model, compress, expand};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let model = Model::default();
    match input {
        [0, body @ ..] if body.len() <= BODY_BYTES_MAX => {
            let Ok(body) = str::from_utf8(body) else { return };
            let packed = compress(body, &model);
            assert!(packed.len() <= body.len() + 1);
            assert_eq!(expand(&packed, &model).as_deref(), Ok(body));
        }
        [_, packed @ ..] => assert!(expand(packed, &model).unwrap_or_default().len() <= BODY_BYTES_MAX),
        [] => {}
    }
});
