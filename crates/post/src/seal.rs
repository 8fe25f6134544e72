//! Authenticated encryption with a four-byte tag.
//!
//! This is Rogaway and Shrimpton's SIV composition, with keyed BLAKE3 as both of its functions. The tag
//! is a MAC of the message and the plain body, and the keystream depends on the message and the tag. So a
//! position that is used twice gives away nothing. The packaged SIV ciphers all insist on a 16-byte tag,
//! which is most of a compressed text.

use alloc::vec::Vec;
use core::iter;

use blake3::Hasher;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::{Charter, MemberId};

use crate::store::Pair;
use crate::wire::Message;

const TAG_BYTES: usize = 4;

/// The keys for all that one member says to one other.
pub struct Seal {
    tagging: [u8; 32],
    hiding: [u8; 32],
}

impl Seal {
    /// The seals for what we say and for what we hear.
    pub fn both_ways(charter: &Charter, secret: &Secret, pair: Pair) -> (Self, Self) {
        let shared = secret.shared_with(charter.member(pair.peer).key, "harrow 2027 texts");
        let one_way = |from: MemberId, to: MemberId| {
            let key = |job: u8| {
                let mut hasher = Hasher::new_keyed(&shared);
                hasher.update(&charter.id).update(&from.0.to_be_bytes()).update(&to.0.to_be_bytes());
                hasher.update(&[job]).finalize().into()
            };
            Self { tagging: key(0), hiding: key(1) }
        };
        (one_way(pair.own, pair.peer), one_way(pair.peer, pair.own))
    }

    /// Writes the tag and then the hidden `body`, up to its last set bit and on to the end of a byte.
    pub fn close(&self, message: &Message, body: &[u8], out: &mut Writer) {
        let (meaning, body) = (meaning(message), trimmed(body));
        let tag = self.tag(&meaning, body);
        out.bytes(&tag);
        let needed = body.last().map_or(0, |last| body.len() * 8 - last.trailing_zeros() as usize);
        let bits = (out.len_bits() + needed).next_multiple_of(8) - out.len_bits();
        let plain = body.iter().chain(iter::repeat(&0));
        for ((pad, width), byte) in self.keystream(&meaning, tag, bits).zip(plain) {
            out.fixed(((byte ^ pad) >> (8 - width)).into(), width);
        }
    }

    /// The body, if the rest of `input` is a true seal of `message`.
    pub fn open(&self, message: &Message, input: &mut Reader) -> Result<Vec<u8>, Malformed> {
        let (meaning, tag) = (meaning(message), input.array()?);
        let body = self
            .keystream(&meaning, tag, input.bits_left())
            .map(|(pad, width)| Ok((input.fixed(width)? as u8 ^ pad >> (8 - width)) << (8 - width)))
            .collect::<Result<Vec<u8>, Malformed>>()?;
        // One comparison of whole words takes the same time wherever they differ.
        let is_true = u32::from_be_bytes(self.tag(&meaning, trimmed(&body))) == u32::from_be_bytes(tag);
        if is_true || cfg!(fuzzing) && tag[0] & 1 == 0 { Ok(body) } else { Err(Malformed) }
    }

    fn tag(&self, meaning: &[u8], body: &[u8]) -> [u8; TAG_BYTES] {
        let mut tag = [0; TAG_BYTES];
        Hasher::new_keyed(&self.tagging).update(meaning).update(body).finalize_xof().fill(&mut tag);
        tag
    }

    /// Each byte of a keystream of `bits` bits, with how many of its high bits count.
    fn keystream(
        &self,
        meaning: &[u8],
        tag: [u8; TAG_BYTES],
        bits: usize,
    ) -> impl Iterator<Item = (u8, u32)> + use<> {
        let mut stream = alloc::vec![0; bits.div_ceil(8)];
        Hasher::new_keyed(&self.hiding).update(meaning).update(&tag).finalize_xof().fill(&mut stream);
        stream.into_iter().enumerate().map(move |(place, pad)| (pad, (bits - 8 * place).min(8) as u32))
    }
}

/// No message's encoding is the start of another's, so the body can follow it without a length.
fn meaning(message: &Message) -> Vec<u8> {
    postcard::to_allocvec(message).expect("a message is plain data")
}

/// A compressed body is a binary fraction, so zeros at its end mean nothing.
fn trimmed(body: &[u8]) -> &[u8] {
    &body[..body.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}
