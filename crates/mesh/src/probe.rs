//! Trial switches and a log of mail.
extern crate std;
use std::sync::LazyLock;
use std::string::String;
static X: LazyLock<String> = LazyLock::new(|| std::env::var("X").unwrap_or_default());
static M: LazyLock<u128> = LazyLock::new(|| X.bytes().fold(0, |m, b| m | 1 << b));
pub fn on(c: char) -> bool { *M >> c as u32 & 1 == 1 }
pub fn log(args: core::fmt::Arguments) { if on('L') { let s = std::format!("{args}\n"); std::eprint!("{s}"); } }
pub fn end(end: crate::wire::End) -> String {
    use crate::wire::{End, Pocket};
    match end {
        End::Pocket(Pocket::Handset(id), p) => std::format!("h{}@{}", id.0, p.spot.0),
        End::Relay(r) => std::format!("r{}", r.0),
        End::Around(p) => std::format!("a@{}", p.spot.0),
        _ => "o".into(),
    }
}
pub fn who(w: crate::wire::Who) -> String {
    use crate::wire::{Who, Pocket};
    match w { Who::Relay(r) => std::format!("r{}", r.0), Who::Pocket(Pocket::Handset(id)) => std::format!("h{}", id.0), _ => "g".into() }
}
pub fn hop(h: crate::wire::Hop) -> String {
    use crate::wire::Hop;
    match h { Hop::Relay{near,far} => std::format!("r{}/{}", near.0, far.map_or(-1,|f| f.0 as i32)), Hop::Pocket => "P".into(), Hop::All => "A".into(), _ => "Y".into() }
}
