//! The two codes of joining. Each is a link that a phone's camera opens on the handset that the phone is paired with.
//!
//! The newcomer shows their *application*, with the edition of the charter that their handset holds. The steward
//! admits them and shows a *welcome*: the amendments since that edition, as far as the admission. Neither code is
//! secret, and the handset checks the steward's signature on each amendment.

use data_encoding::BASE32_NOPAD;
use harrow_charter::stewardship::Amendment;
pub use harrow_member::joining::application_path;

/// Three admissions. It makes a code of about 113 squares a side, which still fits a phone's screen.
const PART_BYTES_MAX: usize = 1100;
/// A handset that is further behind than this many codes is given the charter as a file.
pub const PARTS_MAX: usize = 4;

/// What follows the handset's address in each part of a welcome, in order.
pub fn welcome_paths(amendments: &[Amendment]) -> Vec<String> {
    let mut parts: Vec<Vec<u8>> = Vec::new();
    for amendment in amendments {
        let bytes = postcard::to_allocvec(amendment).expect("an amendment is plain data");
        match parts.last_mut().filter(|part| part.len() + bytes.len() <= PART_BYTES_MAX) {
            Some(part) => part.extend(bytes),
            None => parts.push(bytes),
        }
    }
    parts.iter().map(|part| format!("/#/welcome?amendments={}", BASE32_NOPAD.encode(part))).collect()
}

/// The value of `amendments` in one part of a welcome.
pub fn read_welcome(text: &str) -> Option<Vec<Amendment>> {
    let bytes = BASE32_NOPAD.decode(text.trim().as_bytes()).ok()?;
    let (mut amendments, mut rest) = (Vec::new(), &bytes[..]);
    while !rest.is_empty() {
        let (amendment, after) = postcard::take_from_bytes(rest).ok()?;
        amendments.push(amendment);
        rest = after;
    }
    (!amendments.is_empty()).then_some(amendments)
}
