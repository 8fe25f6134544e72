//! What every command line that plays a scenario is told.

use std::num::NonZero;
use std::path::PathBuf;

use harrow_base::Time;
use harrow_scenario::Scenario;

use crate::Backlog;
use crate::mischief::Mischief;

#[derive(clap::Args)]
pub struct Options {
    /// The folder to write the run's record to
    #[arg(long, value_name = "RUN")]
    pub out: PathBuf,
    /// Use this seed for keys and chance, instead of the scenario's own
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// End at this second of the scenario, settled or not, to get an early look at a long one
    #[arg(long, value_name = "SECONDS")]
    pub stop: Option<u64>,
    /// End, and fail, as soon as so many payments have each waited for over 15 minutes
    #[arg(long, value_name = "PAYMENTS")]
    give_up: Option<NonZero<usize>>,
    /// Give no node the memory beside its clock, so that none can prove its disk current after a restart
    #[arg(long)]
    no_marks: bool,
}

impl Options {
    pub fn cut_short(&self, scenario: &mut Scenario) {
        if let Some(stop) = self.stop {
            scenario.stop_at(Time::from_secs(stop));
        }
    }

    pub fn mischief(&self, scenario: &Scenario) -> Mischief {
        if self.no_marks { Mischief::default() } else { Mischief::none_with_marks(scenario) }
    }

    pub fn backlog(&self) -> Backlog {
        Backlog::giving_up_at(self.give_up)
    }
}
