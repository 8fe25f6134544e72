//! A frame is its speaker's village, a salt, and any number of items. Each has a set bit before it.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::signature::Signature;
use harrow_charter::{Charter, MemberId, SiteId};
use harrow_language::{compress, expand};

use crate::line::{BODY_BYTES_MAX, Kind, Line, Slot, Topic};
use crate::store::{BUCKET_LINES_MAX, BUCKETS};

const SITE_ORDER: u32 = 7;
const MEMBER_ORDER: u32 = 11;
const DAYS_BITS: u32 = 6;
/// Compression never adds more than a byte.
const PACKED_BYTES_MAX: usize = BODY_BYTES_MAX + 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub village: SiteId,
    pub salt: u8,
    pub items: Vec<Item>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// For each bucket that is not empty, its lines' short ids folded into one.
    Digest(Vec<Option<u16>>),
    /// The short ids in one bucket. A reply is answered only with lines, so every exchange ends.
    List {
        bucket: usize,
        is_reply: bool,
        ids: Vec<u16>,
    },
    Line(Line),
}

impl Frame {
    /// Two lines that are alike under one salt are told apart under the next.
    pub fn short(&self, id: u64) -> u16 {
        let factor = (2 * u64::from(self.salt) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (id.wrapping_mul(factor) >> 48) as u16
    }

    pub fn to_bytes(&self, charter: &Charter) -> Vec<u8> {
        let mut out = Writer::new();
        out.number(self.village.index() as u64, SITE_ORDER);
        out.fixed(self.salt.into(), 8);
        for item in &self.items {
            out.flag(true);
            item.emit(charter, &mut out);
        }
        out.flag(false);
        out.finish()
    }

    pub fn parse(bytes: &[u8], charter: &Charter) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let (village, salt) = (SiteId(input.small(SITE_ORDER)?), input.fixed(8)? as u8);
        let mut items = Vec::new();
        while input.flag()? {
            items.push(Item::parse(charter, &mut input)?);
        }
        input.finish().map(|()| Self { village, salt, items })
    }
}

impl Item {
    fn emit(&self, charter: &Charter, out: &mut Writer) {
        match self {
            Self::Digest(buckets) => {
                out.index(0, 3);
                for bucket in buckets {
                    out.flag(bucket.is_some());
                    bucket.iter().for_each(|&it| out.fixed(it.into(), 16));
                }
            }
            Self::List { bucket, is_reply, ids } => {
                out.index(1, 3);
                out.index(*bucket, BUCKETS);
                out.flag(*is_reply);
                out.index(ids.len(), BUCKET_LINES_MAX + 1);
                ids.iter().for_each(|&it| out.fixed(it.into(), 16));
            }
            Self::Line(Line { slot, issued_s, kind, days, body, signature }) => {
                let packed = compress(body, &charter.language);
                out.index(2, 3);
                out.flag(slot.topic == Topic::Offers);
                out.number(slot.author.0.into(), MEMBER_ORDER);
                out.index(slot.number.into(), slot.topic.slots().into());
                out.fixed((*issued_s).into(), 32);
                out.index(*kind as usize, Kind::ALL.len());
                out.fixed((*days).into(), DAYS_BITS);
                out.index(packed.len(), PACKED_BYTES_MAX + 1);
                out.bytes(&packed);
                out.bytes(&signature.0);
            }
        }
    }

    fn parse(charter: &Charter, input: &mut Reader) -> Result<Self, Malformed> {
        let short = |input: &mut Reader| input.fixed(16).map(|it| it as u16);
        Ok(match input.index(3)? {
            0 => {
                let bucket = |_| input.flag()?.then(|| short(input)).transpose();
                Self::Digest((0..BUCKETS).map(bucket).collect::<Result<_, _>>()?)
            }
            1 => {
                let (bucket, is_reply) = (input.index(BUCKETS)?, input.flag()?);
                let ids = (0..input.index(BUCKET_LINES_MAX + 1)?).map(|_| short(input));
                Self::List { bucket, is_reply, ids: ids.collect::<Result<_, _>>()? }
            }
            _ => {
                let topic = if input.flag()? { Topic::Offers } else { Topic::Village };
                let author = MemberId(input.small(MEMBER_ORDER)?);
                let slot = Slot { topic, author, number: input.index(topic.slots().into())? as u8 };
                let (issued_s, kind) = (input.fixed(32)? as u32, Kind::ALL[input.index(Kind::ALL.len())?]);
                let (days, length) = (input.fixed(DAYS_BITS)? as u8, input.index(PACKED_BYTES_MAX + 1)?);
                let body = expand(&input.bytes(length)?, &charter.language)?;
                Self::Line(Line { slot, issued_s, kind, days, body, signature: Signature(input.array()?) })
            }
        })
    }
}
