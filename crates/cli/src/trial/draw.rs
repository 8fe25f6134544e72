use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use harrow_scenario::Draft;
use harrow_scenario::draw::{Day, Recipe, Shape};

/// Draw a scenario folder: a small valley and a spell of trade in it, or one of the benchmark's days
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the scenario to
    scenario: PathBuf,
    /// The same seed draws the same scenario
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Draw this day of the benchmark, at full size
    #[arg(long, value_parser = day_parser(), conflicts_with = "Small")]
    day: Option<Day>,
    /// The lie of that day's valley: the market in the middle or near one end, a round bowl, a fork, or side dales
    #[arg(long, value_parser = shape_parser(), requires = "day")]
    shape: Option<Shape>,
    /// A file of texts, one to a line, for that day's members to send in place of made-up ones
    #[arg(long, value_name = "FILE", requires = "day")]
    corpus: Option<PathBuf>,
    #[command(flatten)]
    hardships: Hardships,
    #[command(flatten)]
    small: Small,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A less kind valley")]
pub struct Hardships {
    // It shows what a real valley would cost: market day's p99 was 601 s, against 262 s
    // (journal/second-links.md). It is off because the benchmark's aims are set for the plain day. Turn it on
    // after a change to the mesh, the clock or what a start costs.
    /// The survey is 3 dB out, clocks are wrong and drift, and half of the handsets are off until morning
    #[arg(long)]
    rough: bool,
    // It shows what a poor survey costs: at 6 dB, market day's p99 was 764 s, against 262 s
    // (journal/second-links.md). It is off because the benchmark's aims are set for the plain day. Turn it on
    // after a change to routing.
    /// Each link of the survey is out by a normal draw with this deviation
    #[arg(long, value_name = "DB")]
    survey_error: Option<f32>,
    // It shows what having no survey costs: the texts' p50 on market day was 1,773 s, against 1,418 s
    // (journal/second-links.md). It is off because the benchmark's aims are set for the plain day. Turn it on
    // after a change to routing.
    /// The steward has map positions, and no survey
    #[arg(long, conflicts_with = "survey_error")]
    positions_only: bool,
    // It shows what a start costs on the busiest day, which is how the jam of
    // journal/bugs/96-restarted-market-day.md is played. Its gain was not measured otherwise. It is off
    // because the benchmark's aims are set for the plain day. Turn it on after a change to what a handset
    // does when it starts.
    /// Every handset is restarted on the last morning
    #[arg(long)]
    restarts: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A small valley")]
struct Small {
    /// How many relays
    #[arg(long, default_value_t = Recipe::HAMLET.relays)]
    relays: usize,
    /// How many members
    #[arg(long, default_value_t = Recipe::HAMLET.members)]
    members: usize,
    /// How many radio channels
    #[arg(long, default_value_t = Recipe::HAMLET.channels)]
    channels: u8,
    /// How long members pay and text for
    #[arg(long, default_value_t = Recipe::HAMLET.minutes)]
    minutes: u32,
    /// How many payments are made
    #[arg(long, default_value_t = Recipe::HAMLET.payments)]
    payments: usize,
    /// How many texts are written
    #[arg(long, default_value_t = Recipe::HAMLET.texts)]
    texts: usize,
    /// How many things go wrong: power cuts, old backups, lost handsets, partitions and the like
    #[arg(long, default_value_t = Recipe::HAMLET.faults)]
    faults: usize,
}

pub fn run(Args { scenario, seed, day, shape, corpus, hardships, small }: Args) -> anyhow::Result<()> {
    let mut draft = match day.map(|day| day.with_shape(shape.unwrap_or(day.shape))) {
        Some(day) => day.draw(seed, &Vec::from_iter(read_corpus(corpus.as_deref())?.lines()))?,
        None => small.recipe()?.draw(seed),
    };
    hardships.inflict(&mut draft)?;
    draft.write(&scenario)?;
    println!("drawn; play it with `harrow sim {} --out RUN`", scenario.display());
    Ok(())
}

pub fn read_corpus(file: Option<&Path>) -> anyhow::Result<String> {
    let read =
        |file: &Path| fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()));
    file.map_or(Ok(String::new()), read)
}

fn day_parser() -> impl TypedValueParser<Value = Day> {
    PossibleValuesParser::new(Day::ALL.map(|day| day.name))
        .try_map(|name| Day::named(&name).ok_or("no such day"))
}

fn shape_parser() -> impl TypedValueParser<Value = Shape> {
    let named = |name: String| Shape::ALL.into_iter().find_map(|(it, shape)| (it == name).then_some(shape));
    PossibleValuesParser::new(Shape::ALL.map(|(name, _)| name))
        .try_map(move |name| named(name).ok_or("no such shape"))
}

impl Hardships {
    pub fn inflict(self, draft: &mut Draft) -> anyhow::Result<()> {
        if self.rough {
            draft.roughen();
        }
        if let Some(deviation_db) = self.survey_error {
            ensure!((0.0..100.0).contains(&deviation_db), "set --survey-error from 0 to 100");
            draft.misjudge_links(deviation_db);
        }
        if self.positions_only {
            draft.survey = Some(Vec::new());
        }
        ensure!(
            !self.restarts || draft.restart_handsets(),
            "--restarts needs a whole day that starts at midnight, as `harrow draw --day` makes"
        );
        Ok(())
    }
}

impl Small {
    fn recipe(self) -> anyhow::Result<Recipe> {
        let Self { relays, members, channels, minutes, payments, texts, faults } = self;
        ensure!(relays >= 7, "an account has seven witnesses: set --relays to 7 or more");
        ensure!(members >= 2, "it takes two to trade: set --members to 2 or more");
        ensure!(channels >= 1, "set --channels to 1 or more");
        Ok(Recipe {
            relays,
            handsets: members - members / 5,
            members,
            channels,
            minutes,
            payments,
            texts,
            faults,
        })
    }
}
