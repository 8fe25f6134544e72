//! The step from format 15 to format 16. Each rewrite has its own file in `to_16/`.

mod merges;
mod text_tenures;
mod titles;
mod verdicts;

use super::Rewrite;

pub const REWRITES: &[Rewrite] =
    &[text_tenures::give_first_tenure, merges::end_merges, verdicts::save, titles::give_titles];
