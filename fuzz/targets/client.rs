//! What a client can send or upload: the API's forms, amounts, dates, recovery words, slips, requests, receipts and charters.
#![no_main]

use harrow_charter::Charter;
use harrow_charter::keys::{Application, Card};
use harrow_charter::stewardship::{Candidacy, Closure, Move, Slip};
use harrow_daemon::api::{blank, bulletin, calls, forms, groups, locks, standing, steward};
use harrow_daemon::dates::Dates;
use harrow_daemon::{money, words};
use harrow_fuzz::VALLEY;
use harrow_ledger::papers::Certificate;
use harrow_member::requests::Asked;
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
    _ = (Closure::from_slip(text), Candidacy::from_slip(text));
    assert!(Asked::read(text).is_none_or(|asked| asked.words() == text));
    let date = &Some(text.to_owned());
    _ = (Dates::read([date, &None, &None]), Dates::read([&None, date, date]));
}

/// A true file with these bytes flipped, and its hash made again.
fn charter_file(input: &[u8]) {
    let [high, low, flips @ ..] = input else { return };
    let mut body = VALLEY.charter.to_file();
    body.truncate(body.len() - blake3::OUT_LEN);
    let place = usize::from(u16::from_be_bytes([*high, *low])) % body.len();
    body[place..].iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
    Charter::from_file(&[&body[..], blake3::hash(&body).as_bytes()].concat()).ok();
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
    form::<steward::closing::Terms>,
    form::<bulletin::NewOffer>,
    form::<bulletin::NewTalk>,
    form::<calls::NewCall>,
    form::<calls::Wardens>,
    form::<groups::NewGroupText>,
    form::<standing::NewOrder>,
    typed,
    charter_file,
    |bytes| _ = Certificate::from_stored(bytes, &VALLEY.charter).map(|it| it.certified().count()),
    |bytes| _ = postcard::from_bytes::<Charter>(bytes),
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let [which, bytes @ ..] = input {
        READERS[usize::from(*which) % READERS.len()](bytes);
    }
});
