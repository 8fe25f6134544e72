//! KISS marks off frames in a stream of bytes with one reserved byte, and escapes it inside them.

const FEND: u8 = 0xc0;
const FESC: u8 = 0xdb;
const TFEND: u8 = 0xdc;
const TFESC: u8 = 0xdd;
const FRAME_BYTES_MAX: usize = 512;

/// Appends one frame, made of `head` and then `rest`.
pub(super) fn frame(head: &[u8], rest: &[u8], out: &mut Vec<u8>) {
    out.push(FEND);
    for &byte in head.iter().chain(rest) {
        match byte {
            FEND => out.extend([FESC, TFEND]),
            FESC => out.extend([FESC, TFESC]),
            plain => out.push(plain),
        }
    }
    out.push(FEND);
}

/// Finds the frames in a stream, and drops boot messages, line noise and frames that are too long.
#[derive(Debug, Default)]
pub struct Deframer {
    /// `None` until the next delimiter.
    frame: Option<Vec<u8>>,
    escaped: bool,
}

impl Deframer {
    /// Returns the frame that this byte ends, if any.
    pub fn push(&mut self, byte: u8) -> Option<Vec<u8>> {
        let escaped = std::mem::take(&mut self.escaped);
        if byte == FEND {
            return self.frame.replace(Vec::new()).filter(|frame| !frame.is_empty() && !escaped);
        }
        let frame = self.frame.as_mut()?;
        match (escaped, byte) {
            _ if frame.len() == FRAME_BYTES_MAX => self.frame = None,
            (false, FESC) => self.escaped = true,
            (false, plain) => frame.push(plain),
            (true, TFEND) => frame.push(FEND),
            (true, TFESC) => frame.push(FESC),
            (true, _) => self.frame = None,
        }
        None
    }
}
