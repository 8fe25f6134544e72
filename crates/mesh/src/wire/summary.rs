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
    /// "I have just come, and have these. Which are needless?" `round` counts how often it has gone unanswered.
    Query { round: u8, carried: Vec<Digest> },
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
        out.flag(matches!(self, Self::Query { .. }));
        match self {
            Self::Query { round, carried } => {
                out.number((*round).into(), 0);
                emit_digests(carried, &mut out);
            }
            Self::Report { tried, done } => {
                [tried, done].into_iter().for_each(|it| emit_digests(it, &mut out))
            }
        }
        out.finish()
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Reader::new(bytes);
        Ok(match input.flag()? {
            true => Self::Query { round: input.small(0)?, carried: parse_digests(input)? },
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
