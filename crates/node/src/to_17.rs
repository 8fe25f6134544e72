//! The step from format 16 to format 17, which the daemon and the pocket handset share. Each rewrite has its own file in
//! `to_17/`, with its own copy of each row's type, since the live ones go on changing.

mod new_fields;

mod texts;

use harrow_base::disk::Rewrite;

/// They run in this order.
pub const REWRITES: &[Rewrite] = &[
    // One on each line.
    new_fields::append,
    texts::withdraw_first_tenure,
    texts::note_sure_tenures,
];
