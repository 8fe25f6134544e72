//! What two members' handsets say to each other. A [`Message`] is the whole meaning, which the tag covers.
//! Only the bits that the reader cannot work out from its own [`Context`] go on the air.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::Tenure;
use serde::Serialize;

use crate::lineage::{Life, Lineage, RUNS_EACH_WAY_MAX, Run, Standing};
use crate::reached::{Latest, Refusal};
use crate::store::IdempotencyKey;

/// How many texts of a conversation may be on their way unacknowledged.
pub const WINDOW: u64 = 8;
/// A text lies less than a window ahead of the reader's next, or at most a window behind.
const POSITION_BITS: u32 = (2 * WINDOW).ilog2();
/// An ack that tells the sender anything new lies within its window.
const ACK_BITS: u32 = WINDOW.ilog2();
const NUMBER_ORDER: u32 = 2;
const WAIT_ORDER: u32 = 6;
/// In place of a report's wanted texts, which have a bit for each place in the window.
const OVERTAKEN: u64 = 1 << WINDOW;
const UNORDERED: u64 = OVERTAKEN + 1;
const REPLACED: u64 = OVERTAKEN + 2;
const FOLLOWS: u64 = OVERTAKEN + 3;
const OUTRANKED: u64 = OVERTAKEN + 4;
const TAKEN_OVER: u64 = OVERTAKEN + 5;
const SECONDS_ORDER: u32 = 12;

/// A date by radio, in seconds.
pub type DateS = u32;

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

/// How a text follows those before it in its sender's outbox. The tag covers this, so a reader whose disk ends just there
/// needs no lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Chain {
    /// It is its life's first, and names that life. All before it are acknowledged, and `follows` wrote the last of them.
    Opens { follows: Option<Life> },
    /// Its life wrote the one before, and all that earlier lives wrote is acknowledged.
    Continues,
    /// A text of an earlier life is still unacknowledged. Only a proof can place this one.
    Inherits,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Message {
    /// The body follows the tag. The ack is for texts that went the other way.
    /// The tenure is that of the life which is speaking. A text that leaves late says how long it has waited.
    Text {
        at: Mark,
        tenure: Tenure,
        chain: Chain,
        ack: Option<Mark>,
        key: Option<IdempotencyKey>,
        waited_min: Option<u32>,
    },
    /// "I have stored every text before this."
    Ack(Mark),
    /// "What became of these?" It is `pressing` when further texts wait on the answer, or it is overdue.
    Probe { life: Life, unacked: Unacked, pressing: bool },
    /// An ack, and a bit for each text from there on that should be sent again, lowest first.
    Report { ack: Mark, wanted: u8 },
    /// "I cannot read you. Which life are you in?"
    Challenge { nonce: u32 },
    /// The answer to a challenge, and a probe as well.
    Proof { nonce: u32, lineage: Lineage, unacked: Unacked, standing: Standing },
    /// An ack, and "I will not take the next."
    Refused(Mark, Refusal),
    /// The answer to a refusal that asks: "This text was written after your latest."
    Follows { at: Mark, latest: Run },
    /// "My account was taken over then, so send again what you have written since." From its holder it is a challenge too.
    TakenOver { date_s: DateS, nonce: Option<u32> },
}

/// What the reader of a message already knows.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The text that it expects next, if it knows which life the other side was last in.
    pub expected: Option<Mark>,
    /// The tenure of that life.
    pub tenure: Tenure,
    /// That of the latest text. A life of any other tenure cannot be read until it has given a proof.
    pub highest: Tenure,
    /// The run that the latest text ends.
    pub latest: Option<Run>,
    /// What it knows of who wrote the other side's texts.
    pub authors: &'a [Run],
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
    /// The same, or it has only come before the text that names its life.
    Early,
}

impl From<Malformed> for Unreadable {
    fn from(_: Malformed) -> Self {
        Self::Useless
    }
}

impl Message {
    pub fn emit(&self, out: &mut Writer) {
        match self {
            Self::Text { at, tenure: _, chain, ack, key, waited_min } => {
                if let Some(minutes) = waited_min {
                    out.fixed(0b1111001, 7);
                    out.number((*minutes).into(), WAIT_ORDER);
                }
                if let Some(IdempotencyKey(halves)) = key {
                    out.fixed(0b1111011, 7);
                    halves.iter().for_each(|&half| out.fixed(half.into(), 32));
                }
                match chain {
                    Chain::Continues => out.fixed(0b0, 1),
                    Chain::Opens { .. } => out.fixed(0b110, 3),
                    Chain::Inherits => out.fixed(0b11111, 5),
                }
                if let Chain::Opens { .. } = chain {
                    out.fixed(at.life.0.into(), 32);
                    out.number(at.position, 0);
                } else {
                    out.fixed(at.position, POSITION_BITS);
                }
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
                out.fixed(0b11100, 5);
                unacked.emit(out);
                out.flag(*pressing);
            }
            Self::Report { ack, wanted } => {
                out.fixed(0b11101, 5);
                out.number(ack.position, NUMBER_ORDER);
                out.number((*wanted).into(), 0);
            }
            Self::Refused(ack, refusal) => {
                out.fixed(0b11101, 5);
                out.number(ack.position, NUMBER_ORDER);
                match refusal {
                    Refusal::Overtaken => out.number(OVERTAKEN, 0),
                    Refusal::Outranked { stored_s_ago } => {
                        out.number(OUTRANKED, 0);
                        out.number((*stored_s_ago).into(), SECONDS_ORDER);
                    }
                    Refusal::Unordered(latest) => {
                        out.number(UNORDERED, 0);
                        out.flag(latest.is_some());
                        latest.inspect(|it| it.emit(out));
                    }
                    Refusal::Replaced(tenure) => {
                        out.number(REPLACED, 0);
                        emit_tenure(*tenure, out);
                    }
                }
            }
            Self::Follows { at, latest: _ } => {
                out.fixed(0b11101, 5);
                out.number(at.position, NUMBER_ORDER);
                out.number(FOLLOWS, 0);
            }
            Self::TakenOver { date_s, nonce } => {
                out.fixed(0b11101, 5);
                out.number(0, NUMBER_ORDER);
                out.number(TAKEN_OVER, 0);
                out.fixed((*date_s).into(), 32);
                out.flag(nonce.is_some());
                nonce.inspect(|&it| out.fixed(it.into(), 32));
            }
            Self::Challenge { nonce } => {
                out.fixed(0b1111000, 7);
                out.fixed((*nonce).into(), 32);
            }
            Self::Proof { nonce: _, lineage, unacked, standing } => {
                out.fixed(0b1111010, 7);
                emit_lineage(lineage, out);
                unacked.emit(out);
                emit_standing(standing, unacked.first, out);
            }
        }
    }

    /// The message that these bits would stand for. Only its tag can say that they do.
    pub fn parse(input: &mut Reader, context: &Context) -> Result<Self, Unreadable> {
        let waited_min = take_prefix(input, 0b1111001).then(|| input.small(WAIT_ORDER)).transpose()?;
        let has_key = take_prefix(input, 0b1111011);
        let key = if has_key {
            Some(IdempotencyKey([input.fixed(32)? as u32, input.fixed(32)? as u32]))
        } else {
            None
        };
        match Self::parse_bare(input, context)? {
            Self::Text { at, tenure, chain, ack, .. } => {
                Ok(Self::Text { at, tenure, chain, ack, key, waited_min })
            }
            message if waited_min.is_none() && key.is_none() => Ok(message),
            _ => Err(Unreadable::Useless),
        }
    }

    fn parse_bare(input: &mut Reader, context: &Context) -> Result<Self, Unreadable> {
        if !input.flag()? {
            return Self::parse_text(input, context, Chain::Continues);
        } else if !input.flag()? {
            return Ok(Self::Ack(parse_ack(input, context)?));
        } else if !input.flag()? {
            return Ok(Self::parse_opening(input, context)?);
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
                    OVERTAKEN => Self::Refused(ack, Refusal::Overtaken),
                    OUTRANKED => {
                        Self::Refused(ack, Refusal::Outranked { stored_s_ago: input.small(SECONDS_ORDER)? })
                    }
                    UNORDERED => {
                        let latest = input.flag()?.then(|| Latest::parse(input)).transpose()?;
                        Self::Refused(ack, Refusal::Unordered(latest))
                    }
                    FOLLOWS => {
                        let (expected, latest) = context.expected.zip(context.latest).ok_or(Malformed)?;
                        Self::Follows { at: Mark { position: ack.position, ..expected }, latest }
                    }
                    TAKEN_OVER => Self::TakenOver {
                        date_s: input.fixed(32)? as DateS,
                        nonce: input.flag()?.then(|| input.fixed(32)).transpose()?.map(|it| it as u32),
                    },
                    REPLACED => Self::Refused(ack, Refusal::Replaced(parse_tenure(input)?)),
                    wanted => Self::Report { ack, wanted: wanted.try_into().map_err(|_| Malformed)? },
                }
            }
            0b11 => Self::parse_text(input, context, Chain::Inherits)?,
            _ => match input.fixed(2)? {
                0b00 => Self::Challenge { nonce: input.fixed(32)? as u32 },
                0b10 => {
                    let nonce = context.nonce.ok_or(Unreadable::Useless)?;
                    let (lineage, unacked) = (parse_lineage(input)?, Unacked::parse(input)?);
                    Self::Proof { nonce, lineage, unacked, standing: parse_standing(input, unacked.first)? }
                }
                _ => return Err(Unreadable::Useless),
            },
        })
    }

    fn parse_text(input: &mut Reader, context: &Context, chain: Chain) -> Result<Self, Unreadable> {
        let expected = context.expected.ok_or(chain.unreadable())?;
        let position = widen(input, POSITION_BITS, expected.position.saturating_sub(WINDOW))?;
        Ok(Self::Text {
            at: Mark { position, ..expected },
            tenure: context.tenure,
            chain,
            ack: parse_riding_ack(input, context)?,
            key: None,
            waited_min: None,
        })
    }

    fn parse_opening(input: &mut Reader, context: &Context) -> Result<Self, Malformed> {
        let at = Mark { life: Life(input.fixed(32)? as u32), position: input.small::<u32>(0)?.into() };
        let follows = context.authors.iter().find(|run| run.end == at.position).map(|run| run.life);
        let is_expected = context.expected.is_some_and(|it| it.life == at.life);
        Ok(Self::Text {
            at,
            tenure: if is_expected { context.tenure } else { context.highest },
            chain: Chain::Opens { follows },
            ack: parse_riding_ack(input, context)?,
            key: None,
            waited_min: None,
        })
    }

    /// What to make of it when its tag is wrong.
    pub fn unreadable(&self, context: &Context) -> Unreadable {
        match self {
            // A late copy, from before the text that the disk ends with.
            Self::Text { at, chain: Chain::Opens { .. }, .. }
                if context.expected.is_some_and(|it| it.life == at.life && it.position > at.position) =>
            {
                Unreadable::Useless
            }
            Self::Text { chain, .. } => chain.unreadable(),
            Self::Probe { .. } => Unreadable::Unproven,
            _ => Unreadable::Useless,
        }
    }
}

impl Chain {
    fn unreadable(self) -> Unreadable {
        if self == Self::Continues { Unreadable::Early } else { Unreadable::Unproven }
    }
}

impl Unacked {
    fn emit(self, out: &mut Writer) {
        out.number(self.first, NUMBER_ORDER);
        out.number(self.count - 1, 0);
    }

    fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        let (first, count) = (parse_position(input)?, u64::from(input.small::<u8>(0)?) + 1);
        if count <= WINDOW { Ok(Self { first, count }) } else { Err(Malformed) }
    }
}

impl Latest {
    fn emit(self, out: &mut Writer) {
        out.fixed(self.run.life.0.into(), 32);
        out.number(self.run.end, NUMBER_ORDER);
        out.number(self.stored_s_ago.into(), SECONDS_ORDER);
    }

    fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        let run = Run { life: Life(input.fixed(32)? as u32), end: parse_position(input)? };
        Ok(Self { run, stored_s_ago: input.small(SECONDS_ORDER)? })
    }
}

/// Reads these seven bits, if they come next.
fn take_prefix(input: &mut Reader, prefix: u64) -> bool {
    input.clone().fixed(7) == Ok(prefix) && input.fixed(7).is_ok()
}

fn emit_tenure(tenure: Tenure, out: &mut Writer) {
    out.number(tenure.generation.into(), 0);
    out.number(tenure.takeover.into(), 0);
}

fn parse_tenure(input: &mut Reader) -> Result<Tenure, Malformed> {
    Ok(Tenure { generation: input.small(0)?, takeover: input.small(0)? })
}

/// Its positions count from the `first` that is unacknowledged.
fn emit_standing(standing: &Standing, first: u64, out: &mut Writer) {
    emit_tenure(standing.tenure, out);
    out.number(standing.fresh_from - first, 0);
    out.number(standing.earlier.len() as u64, 0);
    for &(end, tenure) in &standing.earlier {
        out.number(end - first, 0);
        out.flag(tenure.is_some());
        tenure.inspect(|&it| emit_tenure(it, out));
    }
}

fn parse_standing(input: &mut Reader, first: u64) -> Result<Standing, Malformed> {
    let position = |input: &mut Reader| input.small::<u32>(0).map(|count| first + u64::from(count));
    let (tenure, fresh_from, count) = (parse_tenure(input)?, position(input)?, input.small::<usize>(0)?);
    if count > RUNS_EACH_WAY_MAX {
        return Err(Malformed);
    }
    let earlier =
        (0..count).map(|_| Ok((position(input)?, input.flag()?.then(|| parse_tenure(input)).transpose()?)));
    Ok(Standing { tenure, earlier: earlier.collect::<Result<_, _>>()?, fresh_from })
}

/// The first number from `least` on that ends in the next `bits` bits.
fn widen(input: &mut Reader, bits: u32, least: u64) -> Result<u64, Malformed> {
    Ok(least + input.fixed(bits)?.wrapping_sub(least) % (1 << bits))
}

fn parse_ack(input: &mut Reader, context: &Context) -> Result<Mark, Malformed> {
    let position = widen(input, ACK_BITS, context.sent.position.saturating_sub(WINDOW - 1))?;
    Ok(Mark { position, ..context.sent })
}

fn parse_riding_ack(input: &mut Reader, context: &Context) -> Result<Option<Mark>, Malformed> {
    input.flag()?.then(|| parse_ack(input, context)).transpose()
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
    Ok(Lineage { life, earlier, complete })
}
