//! The step from format 15 to format 16. Each rewrite has its own file in `to_16/`.

mod leavers;
mod merges;
mod orders;
mod periods;
mod queue;
mod requests;
mod text_tenures;
mod titles;
mod verdicts;

use super::Rewrite;

/// The first two read accounts, requests and amendments as format 15 left them.
pub const REWRITES: &[Rewrite] = &[
    requests::bind_turns_to_numbers,
    leavers::unconfirm_payments,
    text_tenures::give_first_tenure,
    merges::end_merges,
    verdicts::save,
    titles::give_titles,
    periods::open_books,
    queue::queue_withheld,
];
