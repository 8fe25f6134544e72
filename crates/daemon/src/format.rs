//! The format of a node's rows, in its database and in its backups, and the migration from each released one.
//!
//! Rows are in postcard, which has no field names, so almost any change to a saved type needs a rewrite of the old rows.
//! Add it to the last step, or to a new step if that one has been released. `tests/nodes` fails until you have.

mod to_12;
mod to_13;
mod to_14;
mod to_15;
mod to_16;

pub use harrow_base::disk::Rewrite;
use harrow_base::disk::fates::Migration;
use harrow_base::disk::{Damaged, Disk, Fate, Shelf};
use harrow_node::to_17;

/// The migration from one released format to the next.
#[derive(Clone, Copy)]
pub struct Step {
    pub from: u32,
    pub to: u32,
    /// They run in this order.
    pub rewrites: &'static [Rewrite],
}

pub const STEPS: &[Step] = &[
    // Format 2 has the same rows. It is the first whose database says what format it is.
    Step { from: 1, to: 2, rewrites: &[] },
    Step { from: 2, to: 12, rewrites: to_12::REWRITES },
    Step { from: 12, to: 13, rewrites: to_13::REWRITES },
    Step { from: 13, to: 14, rewrites: to_14::REWRITES },
    Step { from: 14, to: 15, rewrites: to_15::REWRITES },
    Step { from: 15, to: 16, rewrites: to_16::REWRITES },
    Step { from: 16, to: 17, rewrites: to_17::REWRITES },
];

/// What this version writes.
pub const FORMAT: u32 = latest(STEPS);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "a newer Harrow wrote it in format {0}, and this one reads up to format {FORMAT}: \
         install the newer Harrow, and nothing will be lost"
    )]
    Newer(u32),
    #[error(
        "it is in format {0}, from a development version of Harrow that was never released, and cannot be upgraded: \
         use the Harrow that wrote it, or go on without it"
    )]
    Unreleased(u32),
    #[error("it cannot be upgraded, since {0}: use the Harrow that wrote it, or go on without it")]
    Damaged(Damaged),
}

/// The format to which these steps lead.
pub(crate) const fn latest(steps: &[Step]) -> u32 {
    steps[steps.len() - 1].to
}

/// Gives each row of a table new fields at its end.
fn append_to_rows(rows: &mut Disk, table: u8, fields: &[u8]) {
    let old = rows.take_table(table);
    rows.extend(old.into_iter().map(|(key, row)| (key, [&row, fields].concat())));
}

/// Takes rows of format `from` through those of these steps that they have not had.
pub fn upgrade(mut rows: Disk, from: u32, steps: &[Step]) -> Result<Disk, FormatError> {
    if from > latest(steps) {
        return Err(FormatError::Newer(from));
    } else if from < latest(steps) && !steps.iter().any(|step| step.from == from) {
        return Err(FormatError::Unreleased(from));
    }
    // A shelf is another disk's rows, so it takes the same steps.
    for shelf in Shelf::all(&rows).map_err(FormatError::Damaged)?.into_iter().filter(|_| from < latest(steps))
    {
        let upgraded = upgrade(shelf.rows(&rows), from, steps)?;
        shelf.put(&mut rows, &upgraded);
    }
    let mut left = steps.iter().filter(|step| step.from >= from).flat_map(|step| step.rewrites);
    left.try_for_each(|rewrite| rewrite(&mut rows)).map_err(FormatError::Damaged)?;
    if from < FORMAT && latest(steps) >= FORMAT {
        rows.retain(|key, _| Fate::of_row(key).migration == Migration::Carried);
    }
    Ok(rows)
}
