//! A body as a binary fraction: zeros at its end mean nothing.

use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::bits::Malformed;

use crate::BODY_BYTES_MAX;

pub fn compress(body: &str) -> Vec<u8> {
    body.bytes().chain([0x80]).collect()
}

pub fn expand(packed: &[u8]) -> Result<String, Malformed> {
    let end = packed.iter().rposition(|&byte| byte != 0).filter(|&end| end <= BODY_BYTES_MAX);
    String::from_utf8(packed[..end.ok_or(Malformed)?].into()).map_err(|_| Malformed)
}
