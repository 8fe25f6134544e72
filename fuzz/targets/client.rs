//! What a client can send or upload: the API's forms, amounts, recovery words, slips, receipts and charters.
#![no_main]

use harrow_charter::Charter;
use harrow_charter::keys::{Application, Card};
use harrow_charter::stewardship::{Move, Slip};
use harrow_daemon::api::{blank, forms, locks, steward};
use harrow_daemon::{money, words};
use harrow_fuzz::VALLEY;
use harrow_ledger::papers::Certificate;
use serde::de::DeserializeOwned;

fn form<T: DeserializeOwned>(json: &[u8]) {
    serde_json::from_slice::<T>(json).ok();
}

fn typed(bytes: &[u8]) {
    let text = &*String::from_utf8_lossy(bytes);
    if let Ok(hundredths) = money::parse(text) {
        assert_eq!(money::parse(&money::show(hundredths)), Ok(hundredths));
    }
    words::read(text).ok();
    _ = (Card::from_slip(text), Application::from_slip(text), Move::from_slip(text));
}

const READERS: &[fn(&[u8])] = &[
    form::<forms::NewText>,
    form::<forms::NewPayment>,
    form::<forms::NewSale>,
    form::<forms::NewRefund>,
    form::<forms::Receipt>,
    form::<locks::Knock>,
    form::<locks::NewPin>,
    form::<blank::Claim>,
    form::<steward::forms::Admission>,
    form::<steward::forms::NewLimit>,
    form::<steward::forms::Freeze>,
    form::<steward::forms::NewKey>,
    form::<steward::forms::Replacement>,
    form::<steward::forms::NewNotice>,
    typed,
    |bytes| _ = Certificate::from_stored(bytes, &VALLEY.charter).map(|it| it.certified().count()),
    |bytes| _ = postcard::from_bytes::<Charter>(bytes),
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let [which, bytes @ ..] = input {
        READERS[usize::from(*which) % READERS.len()](bytes);
    }
});
