//! What the model looks at to guess the next byte. The trainer compiles this same file.

pub const CLUES: usize = 13;
/// The byte that ends a body. UTF-8 never uses it.
pub const END: u8 = 0xff;

/// The text so far, summed up.
#[derive(Default)]
pub struct Reading {
    /// The last eight bytes in lower case, the latest lowest.
    recent: u64,
    word: u64,
    word_before: u64,
    /// Whether each of the latest letters was a capital, the latest lowest.
    capitals: u8,
    /// Likewise for the letters that began a sentence.
    openers: u8,
    is_mid_sentence: bool,
    /// The latest run of punctuation: people keep to their habits within a text.
    marks: u64,
}

impl Reading {
    pub fn push(&mut self, byte: u8) {
        let lower = u64::from(byte.to_ascii_lowercase());
        if byte.is_ascii_alphanumeric() || byte == b'\'' || !byte.is_ascii() {
            self.word = mix(self.word ^ lower);
        } else if self.word != 0 {
            self.word_before = core::mem::take(&mut self.word);
        }
        if byte.is_ascii_alphabetic() {
            let capital = u8::from(byte.is_ascii_uppercase());
            self.capitals = self.capitals << 1 | capital;
            if !core::mem::replace(&mut self.is_mid_sentence, true) {
                self.openers = self.openers << 2 | 2 | capital;
            }
        } else if byte.is_ascii_punctuation() && byte != b'\'' {
            let continues = (self.recent as u8).is_ascii_punctuation();
            self.marks = if continues { (self.marks << 8 | lower) & 0xff_ffff } else { lower };
            self.is_mid_sentence &= !b".!?".contains(&byte);
        }
        self.recent = self.recent << 8 | lower;
    }

    /// One hash for each way of looking at `past`, which must be all that was pushed.
    pub fn clues(&self, past: &[u8]) -> [u64; CLUES] {
        let last = |bytes: u32| self.recent & ((1 << (8 * bytes)) - 1);
        let shape = match self.recent as u8 {
            b'a'..=b'z' => 1,
            b'0'..=b'9' => 2,
            other => u64::from(other),
        };
        let case = u64::from(self.capitals & 7) << 8
            | u64::from(self.openers & 3) << 11
            | u64::from(self.is_mid_sentence) << 13;
        let mut clues = [
            last(1),
            last(2) >> 8,
            last(3) >> 16,
            last(2),
            last(3),
            last(4),
            last(6),
            self.word,
            self.word_before,
            self.word ^ mix(self.word_before),
            shape | case,
            shape | self.marks << 8,
            echo(past),
        ];
        for (clue, kind) in clues.iter_mut().zip(1..) {
            *clue = mix(*clue ^ kind << 56);
        }
        clues
    }
}

/// The byte that followed when `past` last ended the same way, and for how many bytes it did.
fn echo(past: &[u8]) -> u64 {
    const MATCH_MAX: usize = 5;
    let (mut longest, mut follower) = (0, 0);
    for end in (1..past.len()).rev().filter(|&end| past[end - 1] == past[past.len() - 1]) {
        let pairs = past[..end].iter().rev().zip(past.iter().rev()).take(MATCH_MAX);
        let length = pairs.take_while(|(then, now)| then == now).count();
        if length > longest {
            (longest, follower) = (length, past[end]);
        }
    }
    if longest < 2 { 0 } else { (longest as u64) << 8 | u64::from(follower) }
}

fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(1).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (value ^ value >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}
