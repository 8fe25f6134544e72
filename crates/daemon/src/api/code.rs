//! QR codes that hold a link to a handset's pages.

use qrcode::{EcLevel, QrCode};

use super::Problem;
use super::forms::Code;
use crate::Folder;

/// `path` begins with a slash. `None` if it is too long for a code. A screen is seldom scratched, so the code has
/// the least error correction, and with that the largest squares.
pub(super) fn code(folder: &Folder, path: &str) -> Result<Option<Code>, Problem> {
    let address = folder.address().ok_or_else(|| anyhow::anyhow!("the folder has lost its address"))?;
    let link = format!("http://{address}{path}");
    let Ok(code) = QrCode::with_error_correction_level(&link, EcLevel::L) else { return Ok(None) };
    let squares = code.to_colors();
    let rows =
        squares.chunks(code.width()).map(|row| row.iter().map(|square| square.select('#', ' ')).collect());
    Ok(Some(Code { link, rows: rows.collect() }))
}
