//! QR codes that hold a link to a handset's pages.

use qrcode::{EcLevel, QrCode};

use super::forms::Code;
use crate::wifi;

/// A code that opens `path`, which begins with a slash, on the handset of whichever phone scans it.
pub(super) fn code(path: &str) -> Option<Code> {
    draw(format!("{}{path}", wifi::origin(wifi::ADDRESS)))
}

/// `None` if it is too long for a code. A screen is seldom scratched, so the code has the least error
/// correction, and with that the largest squares.
pub(super) fn draw(link: String) -> Option<Code> {
    let code = QrCode::with_error_correction_level(&link, EcLevel::L).ok()?;
    let squares = code.to_colors();
    let rows =
        squares.chunks(code.width()).map(|row| row.iter().map(|square| square.select('#', ' ')).collect());
    Some(Code { link, rows: rows.collect() })
}
