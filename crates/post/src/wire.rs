//! What two members' handsets say to each other. A [`Message`] is the whole meaning, which the tag covers.
//! Only the bits that the reader cannot work out from its own [`Context`] go on the air.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use serde::Serialize;

use crate::lineage::{Life, Lineage, RUNS_EACH_WAY_MAX, Run};

/// How many texts of a conversation may be on their way unacknowledged.
pub const WINDOW: u64 = 8;
/// A text lies less than a window ahead of the reader's next, or at most a window behind.
const POSITION_BITS: u32 = (2 * WINDOW).ilog2();
/// An ack that tells the sender anything new lies within its window.
const ACK_BITS: u32 = WINDOW.ilog2();
const NUMBER_ORDER: u32 = 2;
/// In place of a report's wanted texts, which have a bit for each place in the window.
const OVERTAKEN: u64 = 1 << WINDOW;

/// A position in the outbox as one life of the sender has it. It stands for one text, or for all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Mark {
    pub life: Life,
    pub position: u64,
}

/// The texts that a sender has sent and has had no ack for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Unacked {
    pub first: u64,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Message {
    /// The body follows the tag. The ack is for texts that went the other way.
    Text { at: Mark, ack: Option<Mark> },
    /// "I have stored every text before this."
    Ack(Mark),
    /// "What became of these?" It is `pressing` when further texts wait on the answer, or it is overdue.
    Probe { life: Life, unacked: Unacked, pressing: bool },
    /// An ack, and a bit for each text from there on that should be sent again, lowest first.
    Report { ack: Mark, wanted: u8 },
    /// "I cannot read you. Which life are you in?"
    Challenge { nonce: u32 },
    /// A text from one who listens to nobody yet. It names its life, which is also the nonce of a challenge.
    Greeting { at: Mark },
    /// The answer to a challenge, and a probe as well unless it counts no texts. It may challenge in turn.
    Proof { nonce: u32, lineage: Lineage, unacked: Unacked, challenge: Option<u32> },
    /// An ack, and "the next is older than one that I have stored, so I will not take it."
    Overtaken(Mark),
}

/// What the reader of a message already knows.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// The text that it expects next, if it knows which life the other side is in.
    pub expected: Option<Mark>,
    /// The end of what it has sent itself.
    pub sent: Mark,
    /// Its challenge that is still unanswered.
    pub nonce: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// Malformed, forged or stale.
    Useless,
    /// Perhaps from a life that has yet to prove itself.
    Unproven,
}

impl From<Malformed> for Unreadable {
    fn from(_: Malformed) -> Self {
        Self::Useless
    }
}

impl Message {
    pub fn emit(&self, out: &mut Writer) {
        match self {
            Self::Text { at, ack } => {
                out.fixed(0b0, 1);
                out.fixed(at.position, POSITION_BITS);
                out.flag(ack.is_some());
                if let Some(ack) = ack {
                    out.fixed(ack.position, ACK_BITS);
                }
            }
            Self::Ack(ack) => {
                out.fixed(0b10, 2);
                out.fixed(ack.position, ACK_BITS);
            }
            Self::Probe { life: _, unacked, pressing } => {
                out.fixed(0b1100, 4);
                unacked.emit(out);
                out.flag(*pressing);
            }
            Self::Report { ack, wanted } => {
                out.fixed(0b1101, 4);
                out.number(ack.position, NUMBER_ORDER);
                out.number((*wanted).into(), 0);
            }
            Self::Overtaken(ack) => {
                out.fixed(0b1101, 4);
                out.number(ack.position, NUMBER_ORDER);
                out.number(OVERTAKEN, 0);
            }
            Self::Challenge { nonce } => {
                out.fixed(0b11100, 5);
                out.fixed((*nonce).into(), 32);
            }
            Self::Greeting { at } => {
                out.fixed(0b11101, 5);
                out.fixed(at.life.0.into(), 32);
                out.number(at.position, 0);
            }
            Self::Proof { nonce: _, lineage, unacked, challenge } => {
                out.fixed(0b1111, 4);
                emit_lineage(lineage, out);
                unacked.emit(out);
                out.flag(challenge.is_some());
                if let Some(nonce) = *challenge {
                    out.flag(nonce != lineage.life.0);
                    if nonce != lineage.life.0 {
                        out.fixed(nonce.into(), 32);
                    }
                }
            }
        }
    }

    /// The message that these bits would stand for. Only its tag can say that they do.
    pub fn parse(input: &mut Reader, context: &Context) -> Result<Self, Unreadable> {
        if !input.flag()? {
            let expected = context.expected.ok_or(Unreadable::Unproven)?;
            let position = widen(input, POSITION_BITS, expected.position.saturating_sub(WINDOW))?;
            let ack = input.flag()?.then(|| parse_ack(input, context)).transpose()?;
            return Ok(Self::Text { at: Mark { position, ..expected }, ack });
        }
        if !input.flag()? {
            return Ok(Self::Ack(parse_ack(input, context)?));
        }
        Ok(match input.fixed(2)? {
            0b00 => Self::Probe {
                life: context.expected.ok_or(Unreadable::Unproven)?.life,
                unacked: Unacked::parse(input)?,
                pressing: input.flag()?,
            },
            0b01 => {
                let ack = Mark { position: parse_position(input)?, ..context.sent };
                match input.number(0)? {
                    OVERTAKEN => Self::Overtaken(ack),
                    wanted => Self::Report { ack, wanted: wanted.try_into().map_err(|_| Malformed)? },
                }
            }
            0b10 => match (input.flag()?, input.fixed(32)? as u32) {
                (false, nonce) => Self::Challenge { nonce },
                (true, life) => {
                    Self::Greeting { at: Mark { life: Life(life), position: input.small::<u32>(0)?.into() } }
                }
            },
            _ => {
                let nonce = context.nonce.ok_or(Unreadable::Useless)?;
                let (lineage, unacked) = (parse_lineage(input)?, Unacked::parse(input)?);
                let challenge = match input.flag()? {
                    false => None,
                    true if input.flag()? => Some(input.fixed(32)? as u32),
                    true => Some(lineage.life.0),
                };
                Self::Proof { nonce, lineage, unacked, challenge }
            }
        })
    }

    /// Whether the message that comes next is a text. That can be told without reading it.
    pub fn is_text(mut input: Reader) -> bool {
        input.flag() == Ok(false)
    }

    /// What to make of it when its tag is wrong.
    pub fn unreadable(&self) -> Unreadable {
        match self {
            Self::Text { .. } | Self::Probe { .. } => Unreadable::Unproven,
            _ => Unreadable::Useless,
        }
    }
}

impl Unacked {
    fn emit(self, out: &mut Writer) {
        out.number(self.first, NUMBER_ORDER);
        out.number(self.count.checked_sub(1).unwrap_or(WINDOW), 0);
    }

    fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        let (first, count) = (parse_position(input)?, input.number(0)? + 1);
        if count <= WINDOW + 1 { Ok(Self { first, count: count % (WINDOW + 1) }) } else { Err(Malformed) }
    }
}

/// The first number from `least` on that ends in the next `bits` bits.
fn widen(input: &mut Reader, bits: u32, least: u64) -> Result<u64, Malformed> {
    Ok(least + input.fixed(bits)?.wrapping_sub(least) % (1 << bits))
}

fn parse_ack(input: &mut Reader, context: &Context) -> Result<Mark, Malformed> {
    let position = widen(input, ACK_BITS, context.sent.position.saturating_sub(WINDOW - 1))?;
    Ok(Mark { position, ..context.sent })
}

fn parse_position(input: &mut Reader) -> Result<u64, Malformed> {
    input.small::<u32>(NUMBER_ORDER).map(u64::from)
}

fn emit_lineage(lineage: &Lineage, out: &mut Writer) {
    out.fixed(lineage.life.0.into(), 32);
    out.flag(lineage.complete);
    out.number(lineage.earlier.len() as u64, 0);
    let mut start = 0;
    for run in &lineage.earlier {
        out.fixed(run.life.0.into(), 32);
        out.number(run.end - start, NUMBER_ORDER);
        start = run.end;
    }
    out.number(lineage.restored, 0);
}

fn parse_lineage(input: &mut Reader) -> Result<Lineage, Malformed> {
    let (life, complete, count) = (Life(input.fixed(32)? as u32), input.flag()?, input.small::<usize>(0)?);
    if count > 2 * RUNS_EACH_WAY_MAX {
        return Err(Malformed);
    }
    let (mut earlier, mut end) = (Vec::new(), 0);
    for _ in 0..count {
        let life = Life(input.fixed(32)? as u32);
        end += parse_position(input)?;
        earlier.push(Run { life, end });
    }
    Ok(Lineage { life, earlier, complete, restored: input.number(0)? })
}
