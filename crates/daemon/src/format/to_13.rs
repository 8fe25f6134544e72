//! The step from format 12 to format 13. Each rewrite has its own file in `to_13/`.

mod epochs;
mod history;
mod servers;
mod totals;

use super::Rewrite;

pub const REWRITES: &[Rewrite] =
    &[epochs::add, history::end_traces, servers::add, totals::replace_statements];
