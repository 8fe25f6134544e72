//! What the model looks at to guess the next byte.

pub const CLUES: usize = 13;
/// The byte that ends a body. UTF-8 never uses it.
pub const END: u8 = 0xff;

/// The text so far, summed up.
#[derive(Default)]
pub struct Reading {
    /// The last eight characters in lower case, the latest lowest. Each is folded into a byte.
    recent: u64,
    /// The bytes of a character that is not yet whole, the latest lowest.
    begun: u32,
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
        self.begun = self.begun << 8 | u32::from(byte);
        let bytes = self.begun.to_be_bytes();
        let bytes = &bytes[(self.begun.leading_zeros() as usize / 8).min(3)..];
        match str::from_utf8(bytes) {
            Err(error) if error.error_len().is_none() => {}
            whole => self.push_char(whole.ok().and_then(|it| it.chars().next()).unwrap_or_default()),
        }
    }

    fn push_char(&mut self, character: char) {
        self.begun = 0;
        let lower = u64::from(character.to_lowercase().next().unwrap_or(character));
        if character.is_ascii_alphanumeric() || character == '\'' || !character.is_ascii() {
            self.word = mix(self.word ^ lower);
        } else if self.word != 0 {
            self.word_before = core::mem::take(&mut self.word);
        }
        if character.is_alphabetic() {
            let capital = u8::from(character.is_uppercase());
            self.capitals = self.capitals << 1 | capital;
            if !core::mem::replace(&mut self.is_mid_sentence, true) {
                self.openers = self.openers << 2 | 2 | capital;
            }
        } else if character.is_ascii_punctuation() && character != '\'' {
            let continues = (self.recent as u8).is_ascii_punctuation();
            self.marks = if continues { (self.marks << 8 | lower) & 0xff_ffff } else { lower };
            self.is_mid_sentence &= !".!?".contains(character);
        }
        self.recent = self.recent << 8 | if character.is_ascii() { lower } else { 0x80 | (lower % 127) };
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
            *clue = mix(*clue ^ kind << 56 ^ u64::from(self.begun).wrapping_mul(0x9e37_79b9_7f4a_7c15));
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
