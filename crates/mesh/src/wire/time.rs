//! Asking for the time, and telling it. These two frames open at any date, and have no body but their few fields.
//!
//! An answer is sealed with the question's challenge, which it does not carry. So a recording of one is of no use.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::RelayId;

use super::seal::{open_bytes, seal_bytes};
use super::{Header, Speaker, TAG_BYTES};
use crate::Atlas;

/// These stand in the seal where other frames have their date, which is never so large.
pub(super) const QUESTION: u64 = u64::MAX;
const ANSWER: u64 = 3 << 61;
const QUESTION_BYTES: usize = 4;
/// A time in milliseconds, with two bits to spare. A question to one relay is as long, and one with a date as long as two.
const TIME_BYTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeAnswer {
    pub date: Time,
    /// If not, the date stems only from clocks that have lost it.
    pub is_known: bool,
    /// Whether the speaker hears that date from a relay that is senior to the asker.
    pub is_from_senior: bool,
    /// What the speaker's own clock reads. Only a relay is told.
    pub clock: Option<Time>,
}

/// Which relays are to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeQuestion {
    ToAll,
    To(RelayId),
    /// All but those that have this date too, and have it only from clocks that lost the true one.
    ToAllBut(Time),
}

pub fn seal_time_question(
    atlas: &Atlas,
    speaker: Speaker,
    challenge: u32,
    question: TimeQuestion,
) -> Vec<u8> {
    let mut plain = Vec::from(challenge.to_be_bytes());
    match question {
        TimeQuestion::ToAll => {}
        TimeQuestion::To(relay) => plain.extend(relay.0.to_be_bytes()),
        TimeQuestion::ToAllBut(date) => plain.extend(date.as_micros().to_be_bytes()),
    }
    seal_bytes(atlas, Header::new(speaker, Time::ZERO), QUESTION, &plain)
}

/// Who asks, the challenge, and who is asked.
pub fn open_time_question(atlas: &Atlas, bytes: &[u8]) -> Option<(Speaker, u32, TimeQuestion)> {
    let mut buffer = [0; 255];
    let (header, plain) = open_bytes(atlas, bytes, |_| QUESTION, &mut buffer).ok()?;
    let (&challenge, rest) = plain.split_first_chunk::<QUESTION_BYTES>()?;
    let question = match *rest {
        [] => TimeQuestion::ToAll,
        [high, low] => TimeQuestion::To(RelayId(u16::from_be_bytes([high, low]))),
        _ => TimeQuestion::ToAllBut(Time::from_micros(u64::from_be_bytes(rest.try_into().ok()?))),
    };
    Some((header.speaker, u32::from_be_bytes(challenge), question))
}

pub fn seal_time_answer(atlas: &Atlas, speaker: Speaker, challenge: u32, answer: TimeAnswer) -> Vec<u8> {
    let flags = u64::from(answer.is_from_senior) << 1 | u64::from(answer.is_known);
    let emit =
        |time: Time| ((time.as_micros() / 1000) << 2 | flags).to_be_bytes().into_iter().skip(8 - TIME_BYTES);
    let plain: Vec<_> = [answer.date].into_iter().chain(answer.clock).flat_map(emit).collect();
    seal_bytes(atlas, Header::new(speaker, Time::ZERO), ANSWER | u64::from(challenge), &plain)
}

pub fn open_time_answer(atlas: &Atlas, bytes: &[u8], challenge: u32) -> Option<TimeAnswer> {
    let mut buffer = [0; 255];
    let (_, plain) = open_bytes(atlas, bytes, |_| ANSWER | u64::from(challenge), &mut buffer).ok()?;
    let parse = |bytes: &[u8]| bytes.iter().fold(0, |field, &byte| field << 8 | u64::from(byte));
    let (mut fields, time) =
        (plain.chunks_exact(TIME_BYTES).map(parse), |it: u64| Time::from_micros((it >> 2) * 1000));
    let (first, clock) = (fields.next()?, fields.next().map(time));
    Some(TimeAnswer { date: time(first), is_known: first & 1 != 0, is_from_senior: first & 2 != 0, clock })
}

/// Whether a frame has the shape of either. Only the asker can open an answer.
pub fn is_about_time(atlas: &Atlas, bytes: &[u8]) -> bool {
    Header::parse(atlas, bytes).is_ok_and(|(header, header_bytes)| {
        header == Header::new(header.speaker, Time::ZERO)
            && [QUESTION_BYTES, TIME_BYTES, 2 * TIME_BYTES]
                .map(|it| header_bytes + it + TAG_BYTES)
                .contains(&bytes.len())
    })
}
