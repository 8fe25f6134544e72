//! The same rules with claims. Each model also has planted faults, which it must find.
//!
//! - `safety`: with two liars no two values are certified, and none below a certified claim.
//! - `liveness`: any five witnesses settle whatever honest devices have left half done.
//! - `thief`: after a key that claims and splits rounds at will, a new key settles or bypasses the number, and safely.
//! - `requests`: a request ends once, and every copy of its disk reads its fate rightly.
//! - `tenure`: of a member's handsets only the last to take over pays.

mod liveness;
mod requests;
mod safety;
mod tenure;
mod thief;

use std::collections::HashSet;
use std::hash::Hash;

type Lock = harrow_ledger::rules::Lock<u8>;

/// Breadth-first search. Returns the count of states, or the depth of the first for which `expand` returns false.
fn search<S: Clone + Eq + Hash>(
    start: S,
    mut expand: impl FnMut(&S, &mut Vec<S>) -> bool,
) -> Result<usize, usize> {
    let (mut seen, mut level, mut after) = (HashSet::from([start.clone()]), vec![start], Vec::new());
    for depth in 0.. {
        for state in std::mem::take(&mut level) {
            if !expand(&state, &mut after) {
                return Err(depth);
            }
            level.extend(after.drain(..).filter(|it| !seen.contains(it) && seen.insert(it.clone())));
        }
        if level.is_empty() {
            break;
        }
    }
    Ok(seen.len())
}
