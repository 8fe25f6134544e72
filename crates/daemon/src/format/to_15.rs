//! The step from format 14 to format 15. Each rewrite has its own file in `to_15/`.

mod bases;
mod restored_texts;

use super::Rewrite;

pub const REWRITES: &[Rewrite] = &[bases::forget_digests, restored_texts::drop_marks];
