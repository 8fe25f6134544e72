//! A dated closing becomes a checkpoint whose height is its midnight. Its signatures and its totals' bytes are kept.

use harrow_base::disk::{Damaged, Disk};

/// A witness's closed books, and the desk's copies of them.
const CLOSED: [u8; 2] = [0x13, 0x75];
/// The midnights that a witness has signed for, and the last one's totals. No closing will be signed again.
const SIGNED: [u8; 3] = [0x14, 0x17, 0x18];
/// The variant of a height.
const MIDNIGHT: u8 = 0;
/// The totals' hash, the signers and their signature.
type Proof = ([u8; 32], u8, Vec<u8>);

pub fn replace_closings(rows: &mut Disk) -> Result<(), Damaged> {
    rows.retain(|key, _| key.first().is_none_or(|table| !SIGNED.contains(table)));
    let closed = rows.iter().filter(|(key, _)| key.first().is_some_and(|table| CLOSED.contains(table)));
    for (key, row) in Vec::from_iter(closed.map(|(key, row)| (key.to_vec(), rewrite(row)))) {
        rows.insert(&key, &row.ok_or(Damaged { table: key[0] })?);
    }
    Ok(())
}

/// The totals were hashed without the empty fields at their end.
fn rewrite(row: &[u8]) -> Option<Vec<u8>> {
    let ((ward, midnight, length, proof), totals): ((u16, u32, u32, Proof), _) =
        postcard::take_from_bytes(row).ok()?;
    let totals = totals.get(..length as usize)?;
    postcard::to_extend(&(ward, MIDNIGHT, midnight, length, proof, totals), Vec::new()).ok()
}
