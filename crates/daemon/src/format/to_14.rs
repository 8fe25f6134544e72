//! The step from format 13 to format 14. Each rewrite has its own file in `to_14/`.

mod checkpoints;
mod statements;

use super::Rewrite;

pub const REWRITES: &[Rewrite] = &[checkpoints::replace_closings, statements::replace_by_floors];
