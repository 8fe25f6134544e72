//! The scenarios that the benchmark plays when it is given none.

use std::path::{Path, PathBuf};

use harrow_scenario::draw::Day;
use rayon::prelude::*;

use super::targets::KINDS;
use crate::trial::draw::read_corpus;

/// Draws them into `folder`, a plain market day first.
pub fn draw(folder: &Path, corpus: Option<&Path>) -> anyhow::Result<Vec<PathBuf>> {
    let corpus = read_corpus(corpus)?;
    let corpus = Vec::from_iter(corpus.lines());
    let seeds = |day: &Day| KINDS.iter().find(|kind| kind.name == day.name).map_or(0, |kind| kind.seeds);
    let days: Vec<_> =
        Day::ALL.iter().flat_map(|day| (1..=seeds(day)).map(move |seed| (day, seed))).collect();
    let draw = |&(day, seed): &(&Day, u64)| {
        let folder = folder.join(format!("{}-{seed}", day.name));
        day.draw(seed, &corpus)?.write(&folder)?;
        Ok(folder)
    };
    days.par_iter().map(draw).collect()
}
