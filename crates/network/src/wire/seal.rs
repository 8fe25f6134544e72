//! Every frame is authenticated and encrypted under the network key, in the SIV composition of keyed BLAKE3:
//! the tag of the plain frame selects the keystream. So there is no nonce, and nothing rests on a clock or a disk.

use alloc::vec::Vec;

use harrow_base::bits::Malformed;

pub const TAG_BYTES: usize = 4;
/// The version and the speaker's site stay in the clear, so that each site has keystreams of its own.
const CLEAR_BYTES: usize = 2;

pub struct FrameKey {
    tagging: [u8; 32],
    hiding: [u8; 32],
}

impl FrameKey {
    pub fn new(network_key: &[u8; 32]) -> Self {
        Self {
            tagging: blake3::derive_key("harrow 2027 frame tag", network_key),
            hiding: blake3::derive_key("harrow 2027 frame keystream", network_key),
        }
    }

    pub fn seal(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let tag = self.tag(&bytes);
        self.apply_keystream(&mut bytes, tag);
        bytes.extend(tag);
        bytes
    }

    pub fn open<'a>(&self, sealed: &[u8], buffer: &'a mut [u8; 256]) -> Result<&'a [u8], Malformed> {
        let (hidden, &tag) = sealed.split_last_chunk::<TAG_BYTES>().ok_or(Malformed)?;
        let plain = buffer.get_mut(..hidden.len()).ok_or(Malformed)?;
        plain.copy_from_slice(hidden);
        self.apply_keystream(plain, tag);
        if self.tag(plain) == tag || cfg!(fuzzing) { Ok(plain) } else { Err(Malformed) }
    }

    fn tag(&self, plain: &[u8]) -> [u8; TAG_BYTES] {
        *blake3::keyed_hash(&self.tagging, plain).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn apply_keystream(&self, bytes: &mut [u8], tag: [u8; TAG_BYTES]) {
        let (clear, hidden) = bytes.split_at_mut(CLEAR_BYTES.min(bytes.len()));
        let keystream = &mut [0; 256][..hidden.len()];
        blake3::Hasher::new_keyed(&self.hiding).update(clear).update(&tag).finalize_xof().fill(keystream);
        hidden.iter_mut().zip(keystream).for_each(|(byte, key)| *byte ^= *key);
    }
}
