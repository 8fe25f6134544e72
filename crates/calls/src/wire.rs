//! `0x00 0xff | from | to | tag:8 | hidden`, where the two members are postcard's numbers.
//!
//! It is sealed as a text is, by the SIV composition with keyed BLAKE3, under keys that only the two members have.

use alloc::string::String;
use alloc::vec::Vec;

use blake3::Hasher;
use harrow_base::bits::Malformed;
use harrow_charter::keys::Secret;
use harrow_charter::{Charter, MemberId};
use harrow_language::{compress, expand};

use crate::{BODY_BYTES_MAX, Calls, Progress};

/// Calls share the ledger's port. A zero begins a message of the steward's, and none of those goes on like this.
const LEAD: [u8; 2] = [0, 0xff];

type Tag = [u8; 8];

pub fn is_call(bytes: &[u8]) -> bool {
    bytes.starts_with(&LEAD)
}

impl Calls {
    /// Whom a call or a reply says that it is for.
    pub fn addressee(bytes: &[u8]) -> Option<MemberId> {
        let ((_, to), _) =
            postcard::take_from_bytes::<(MemberId, MemberId)>(bytes.strip_prefix(&LEAD)?).ok()?;
        Some(to)
    }
}

pub struct Message {
    pub from: MemberId,
    pub to: MemberId,
    pub id: u64,
    pub word: Word,
}

pub enum Word {
    Call { made_s: Option<u32>, body: String },
    Reply(Progress),
}

/// The keyed hash for all that one member says to one other.
struct Seal(Hasher);

impl Seal {
    fn new(secret: &Secret, peer: MemberId, (from, to): (MemberId, MemberId), charter: &Charter) -> Self {
        let mut hasher =
            Hasher::new_keyed(&secret.shared_with(charter.member(peer).key, "harrow 2027 calls"));
        hasher.update(&charter.id).update(&from.0.to_be_bytes()).update(&to.0.to_be_bytes());
        Self(hasher)
    }

    fn tag(&self, plain: &[u8]) -> Tag {
        *self.0.clone().update(&[0]).update(plain).finalize().as_bytes().first_chunk().expect("there are 32")
    }

    /// It also undoes itself.
    fn hide(&self, tag: Tag, bytes: &[u8]) -> Vec<u8> {
        let mut stream = alloc::vec![0; bytes.len()];
        self.0.clone().update(&[1]).update(&tag).finalize_xof().fill(&mut stream);
        stream.iter().zip(bytes).map(|(pad, byte)| pad ^ byte).collect()
    }
}

impl Message {
    pub fn seal(&self, secret: &Secret, charter: &Charter) -> Vec<u8> {
        // A call is the word of one who is still calling.
        let (progress, made_s, packed) = match &self.word {
            Word::Call { made_s, body } => (Progress::Calling, *made_s, compress(body, &charter.language)),
            Word::Reply(progress) => (*progress, None, Vec::new()),
        };
        let heading = postcard::to_allocvec(&(self.id, progress, made_s)).expect("it is plain data");
        let (seal, plain) =
            (Seal::new(secret, self.to, (self.from, self.to), charter), [heading, packed].concat());
        let tag = seal.tag(&plain);
        let clear = postcard::to_allocvec(&(LEAD, self.from, self.to, tag)).expect("it is plain data");
        [clear, seal.hide(tag, &plain)].concat()
    }

    pub fn open<'a>(
        bytes: &[u8],
        keys: &dyn Fn(MemberId) -> Option<&'a Secret>,
        charter: &Charter,
    ) -> Result<Self, Malformed> {
        let sealed = bytes.strip_prefix(&LEAD).ok_or(Malformed)?;
        let ((from, to, tag), hidden) = postcard::take_from_bytes(sealed).map_err(|_| Malformed)?;
        let is_from_afar = charter.is_member(from) && keys(from).is_none();
        let seal = Seal::new(keys(to).filter(|_| is_from_afar).ok_or(Malformed)?, from, (from, to), charter);
        let plain = seal.hide(tag, hidden);
        // One comparison of whole words takes the same time wherever they differ.
        let is_true = u64::from_be_bytes(seal.tag(&plain)) == u64::from_be_bytes(tag);
        (is_true || cfg!(fuzzing) && tag[0] & 1 == 0).then_some(()).ok_or(Malformed)?;
        let ((id, progress, made_s), packed) = postcard::take_from_bytes(&plain).map_err(|_| Malformed)?;
        let word = match progress {
            Progress::Calling => {
                let body = Some(expand(packed, &charter.language)?).filter(|it| it.len() <= BODY_BYTES_MAX);
                Word::Call { made_s, body: body.ok_or(Malformed)? }
            }
            _ => Word::Reply(progress),
        };
        Ok(Self { from, to, id, word })
    }
}
