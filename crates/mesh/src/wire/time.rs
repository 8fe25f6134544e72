//! Asking for the time, and telling it. These two frames open at any date, and have no body but their few fields.
//!
//! An answer is sealed with the question's challenge, which it does not carry. So a recording of one is of no use.

use alloc::vec::Vec;

use harrow_base::Time;

use super::seal::{open_bytes, seal_bytes};
use super::{Header, Speaker, TAG_BYTES};
use crate::Atlas;

/// These stand in the seal where other frames have their date, which is never so large.
const QUESTION: u64 = u64::MAX;
const ANSWER: u64 = 1 << 62;
const QUESTION_BYTES: usize = 4;
/// The date in milliseconds, and in the last bit whether it is known.
const ANSWER_BYTES: usize = 6;

pub fn seal_time_question(atlas: &Atlas, speaker: Speaker, challenge: u32) -> Vec<u8> {
    seal_bytes(atlas, Header::new(speaker, Time::ZERO), QUESTION, &challenge.to_be_bytes())
}

/// Its challenge.
pub fn open_time_question(atlas: &Atlas, bytes: &[u8]) -> Option<u32> {
    let mut buffer = [0; 255];
    let (_, plain) = open_bytes(atlas, bytes, |_| QUESTION, &mut buffer).ok()?;
    plain.try_into().ok().map(u32::from_be_bytes)
}

pub fn seal_time_answer(
    atlas: &Atlas,
    speaker: Speaker,
    challenge: u32,
    date: Time,
    is_known: bool,
) -> Vec<u8> {
    let fields = ((date.as_micros() / 1000) << 1 | u64::from(is_known)).to_be_bytes();
    seal_bytes(
        atlas,
        Header::new(speaker, Time::ZERO),
        ANSWER | u64::from(challenge),
        &fields[8 - ANSWER_BYTES..],
    )
}

/// The date, and whether its speaker knows it.
pub fn open_time_answer(atlas: &Atlas, bytes: &[u8], challenge: u32) -> Option<(Time, bool)> {
    let mut buffer = [0; 255];
    let (_, plain) = open_bytes(atlas, bytes, |_| ANSWER | u64::from(challenge), &mut buffer).ok()?;
    let fields = plain.iter().fold(0, |fields, &byte| fields << 8 | u64::from(byte));
    (plain.len() == ANSWER_BYTES).then(|| (Time::from_micros((fields >> 1) * 1000), fields & 1 == 1))
}

/// Whether a frame has the shape of either. Only the asker can open an answer.
pub fn is_about_time(atlas: &Atlas, bytes: &[u8]) -> bool {
    Header::parse(atlas, bytes).is_ok_and(|(header, header_bytes)| {
        header == Header::new(header.speaker, Time::ZERO)
            && [QUESTION_BYTES, ANSWER_BYTES].map(|it| header_bytes + it + TAG_BYTES).contains(&bytes.len())
    })
}
