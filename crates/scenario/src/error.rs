use std::fmt::Display;

/// What is wrong with a scenario or a run's folder, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {problem}")]
pub struct ScenarioError {
    pub place: String,
    pub problem: String,
}

pub(crate) trait Placed<T>: Sized {
    fn at(self, place: impl Display) -> Result<T, ScenarioError>;

    fn at_line(self, file: impl Display, line: usize) -> Result<T, ScenarioError> {
        self.at(format_args!("{file}, line {line}"))
    }

    /// `row` counts from 0, below the header.
    fn at_row(self, file: impl Display, row: usize) -> Result<T, ScenarioError> {
        self.at_line(file, row + 2)
    }
}

impl<T, E: Display> Placed<T> for Result<T, E> {
    fn at(self, place: impl Display) -> Result<T, ScenarioError> {
        self.map_err(|problem| ScenarioError { place: place.to_string(), problem: problem.to_string() })
    }
}

pub(crate) fn demand(holds: bool, problem: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(problem.into()) }
}
