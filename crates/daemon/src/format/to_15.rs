//! The step from format 14 to format 15. Each rewrite has its own file in `to_15/`.

use super::Rewrite;

pub const REWRITES: &[Rewrite] = &[];
