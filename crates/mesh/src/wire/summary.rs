//! What handsets tell each other of the mail that they keep for their village. It is the payload of a piece that is said
//! once, to whoever is in earshot.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};

use super::Piece;
use crate::Atlas;

/// Against the 512 fates that a handset knows, one piece in 2,000 is taken for another. Its sender's probe mends that.
const DIGEST_BITS: u32 = 20;
const COUNT_ORDER: u32 = 1;

/// Names one sending of a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest(u32);

impl Digest {
    pub fn of(piece: &Piece, gist: u64) -> Self {
        Self(((gist ^ u64::from(piece.serial)) % (1 << DIGEST_BITS)) as u32)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Summary {
    /// "I have just come, and have these. Which are new here?" `round` counts how often it has gone unanswered.
    Query { round: u8, carried: Vec<Digest> },
    /// The answer to a query: "These are new." `asker` is the low byte of its handset's number.
    Wanted { asker: u8, wanted: Vec<Digest> },
    /// "I have come from the market, and these had been brought there."
    Taken(Vec<Digest>),
    /// "These have been tried here and are kept, and these need no more carrying."
    Report { tried: Vec<Digest>, done: Vec<Digest> },
}

impl Summary {
    /// How many digests one may hold. It then leaves most of a time slot for its answer.
    pub fn digests_max(atlas: &Atlas) -> usize {
        (8 * atlas.one_frame_bytes.saturating_sub(4) / DIGEST_BITS as usize).min(48)
    }

    pub fn emit(&self) -> Vec<u8> {
        let mut out = Writer::new();
        match self {
            Self::Query { round, carried } => {
                out.fixed(0b11, 2);
                out.number((*round).into(), 0);
                emit_digests(carried, &mut out);
            }
            Self::Wanted { asker, wanted } => {
                out.fixed(0b100, 3);
                out.fixed((*asker).into(), u8::BITS);
                emit_digests(wanted, &mut out);
            }
            Self::Taken(digests) => {
                out.fixed(0b101, 3);
                emit_digests(digests, &mut out);
            }
            Self::Report { tried, done } => {
                out.flag(false);
                [tried, done].into_iter().for_each(|it| emit_digests(it, &mut out))
            }
        }
        out.finish()
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Reader::new(bytes);
        Ok(match input.flag()? {
            true if input.flag()? => Self::Query { round: input.small(0)?, carried: parse_digests(input)? },
            true if input.flag()? => Self::Taken(parse_digests(input)?),
            true => Self::Wanted { asker: input.fixed(u8::BITS)? as u8, wanted: parse_digests(input)? },
            false => Self::Report { tried: parse_digests(input)?, done: parse_digests(input)? },
        })
    }
}

fn emit_digests(digests: &[Digest], out: &mut Writer) {
    out.number(digests.len() as u64, COUNT_ORDER);
    digests.iter().for_each(|digest| out.fixed(digest.0.into(), DIGEST_BITS));
}

fn parse_digests(input: &mut Reader) -> Result<Vec<Digest>, Malformed> {
    (0..input.small::<u8>(COUNT_ORDER)?).map(|_| Ok(Digest(input.fixed(DIGEST_BITS)? as u32))).collect()
}
