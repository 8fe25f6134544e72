//! The step from format 15 to format 16. Each rewrite has its own file in `to_16/`.

use super::Rewrite;

pub const REWRITES: &[Rewrite] = &[];
