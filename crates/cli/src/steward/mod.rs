//! What a steward does from the command line: plan and found an exchange, and work the desk on a running handset.

pub mod audit;
pub mod directory;
mod dues;
pub mod found;
mod growth;
pub mod keys;
pub mod plan;
pub mod pocket_file;
pub mod release;
mod report;
pub mod wards;
mod wording;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use harrow_charter::Charter;
use harrow_daemon::api::steward::forms::{
    Admission, Audit, Freeze, NewKey, NewLimit, NewName, NewNotice, Proceeding, Reassignment, Relay,
    Replacement,
};
use harrow_daemon::api::steward::readiness::{Readiness, Verdict};
use harrow_daemon::{ClientError, FileError, Visit, money};
use harrow_sheet::Import;
use serde_json::json;

use crate::member::handset::{Handset, lines, with_query};
use crate::member::statement::Dates;
use crate::output;
use crate::saving::save;

const RECORDS: &str = "/v1/steward/records";
const JOURNAL: &str = "/v1/steward/journal";
const A_JOURNAL: &str = "a journal of this exchange";
const AUDIT_LOOK_GAP: Duration = Duration::from_secs(1);
/// The status of a refusal to give out an amendment that is not decided yet, and how long to bear with it.
const UNDECIDED: u16 = 409;
const CHARTER_WAIT: Duration = Duration::from_secs(600);

/// Work the steward's desk, on their running handset
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Admit a member, with a handset of their own
    Admit {
        /// The newcomer's name
        name: String,
        /// What `harrow keys apply` printed for them
        application: String,
        /// A spot with a vacancy
        #[arg(long, value_name = "SPOT")]
        home: String,
        /// How far below zero they may go, like 50.00
        #[arg(long, value_parser = money::parse, allow_negative_numbers = true, default_value = "0")]
        limit: u64,
        #[command(flatten)]
        desk: Handset,
    },
    /// Raise or lower a member's credit limit
    Limit {
        /// The member's name
        name: String,
        /// How far below zero they may go, like 80.00
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        limit: u64,
        #[command(flatten)]
        desk: Handset,
    },
    /// Admit members and change limits from a spreadsheet. Without --accept it only says what it would do
    Import {
        /// An .xlsx or CSV file with the columns name and limit, and for newcomers village and application
        file: PathBuf,
        /// Make the changes
        #[arg(long)]
        accept: bool,
        #[command(flatten)]
        desk: Handset,
    },
    /// Stop an account from paying. It can still be paid
    Freeze {
        /// The member's name
        name: String,
        /// Let it pay again, with the same key
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        desk: Handset,
    },
    /// Move an account to a new key
    Move {
        /// What `harrow keys move` printed for the member
        proof: String,
        /// Refuse the slip unless it is this member's
        #[arg(long, value_name = "NAME")]
        account: Option<String>,
        #[command(flatten)]
        desk: Handset,
    },
    /// Give a dead or stolen relay's seats to a new one
    Replace {
        /// Its name, as `harrow steward relays` shows it
        relay: String,
        /// What `harrow keys relay` printed for the new one
        card: String,
        #[command(flatten)]
        desk: Handset,
    },
    #[command(flatten)]
    Growth(growth::Command),
    /// Broadcast a short notice
    Notice {
        /// Up to 110 bytes, in quotation marks
        body: String,
        /// To this village alone
        #[arg(long)]
        village: Option<String>,
        #[command(flatten)]
        desk: Handset,
    },
    /// Go on with four relays of the steward's ward, to replace three that are dead
    ///
    /// It holds until five of them have noted a change again, or the handset restarts. If the three are dead for good,
    /// the charter cannot fork. If they are only cut off, it can fork only if another desk is at work and either one of
    /// the ward's relays is faulty, or that desk was told to proceed too.
    ///
    /// It also lets one more relay of a ward be replaced while the last new one cannot catch up, because too many of
    /// the others are dead.
    Proceed {
        /// Go on with however few answer, and give up the admissions and limits that were lost with an earlier desk
        ///
        /// Nothing then checks your word. If the silent relays are only cut off, or a charter's file or a newcomer's
        /// handset still has what was given up, the charter can fork, and those nodes must be wiped.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        desk: Handset,
    },
    /// List the amendments, how far each has got, and the vacancies
    Log(Handset),
    /// List the members, with their limits
    Members {
        /// Save them as a sheet, with each one's balance and last trade as the audits have shown them
        #[arg(long, value_name = "FILE")]
        csv: Option<PathBuf>,
        #[command(flatten)]
        desk: Handset,
    },
    /// Correct a member's name. The old one still reaches them
    Rename {
        /// As it is now
        name: String,
        /// As it should be
        new_name: String,
        #[command(flatten)]
        desk: Handset,
    },
    /// Give an opening balance to the member whose it is, if it still waits or has gone to another
    Opening {
        /// The name under which the founding's list has it
        listed: String,
        /// The member who is to have it
        #[arg(required_unless_present = "take_back")]
        name: Option<String>,
        /// Take it from the member who has it, and let it wait again
        #[arg(long, conflicts_with = "name")]
        take_back: bool,
        #[command(flatten)]
        desk: Handset,
    },
    /// Say whether the valley is ready for a market, or list the roofs to visit. It fails unless it is ready
    Ready(Handset),
    /// List how each relay is, and what it last reported
    Relays {
        /// Ask them all afresh. The answers take a few minutes
        #[arg(long)]
        ask: bool,
        #[command(flatten)]
        desk: Handset,
    },
    /// Audit the books over the radio, and wait for the result
    Audit {
        /// Also write a journal for hledger
        #[arg(long, value_name = "FILE")]
        journal: Option<PathBuf>,
        #[command(flatten)]
        desk: Handset,
    },
    /// List the audits that the desk has kept, or save one
    Audits {
        /// Write a journal for hledger. Those of dates that do not overlap add up
        #[arg(long, value_name = "FILE")]
        journal: Option<PathBuf>,
        /// Of this audit, and not of the last
        #[arg(long, requires = "journal")]
        number: Option<u32>,
        #[command(flatten)]
        dates: Dates,
        #[command(flatten)]
        desk: Handset,
    },
    Report(report::Args),
    Dues(dues::Args),
    /// After a handover, save the audits, the notices and the list of those yet to join, for the new steward
    Records {
        /// The file to write or, with --saved-by, to read
        file: PathBuf,
        /// As the new steward, add those of the file that this member saved
        #[arg(long, value_name = "NAME")]
        saved_by: Option<String>,
        #[command(flatten)]
        desk: Handset,
    },
    /// Save today's charter, for a new handset or relay. It holds the network's key: keep it among members
    ///
    /// After an amendment it waits until five relays of the steward's ward have noted that.
    Charter {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        desk: Handset,
    },
}

pub fn run(args: Args) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work(args.command))
}

async fn work(command: Command) -> Result<()> {
    match command {
        Command::Admit { name, application, home, limit, desk } => {
            desk.post("/v1/steward/admit", &Admission { name, home, limit, application }, wording::entry)
                .await
        }
        Command::Limit { name, limit, desk } => {
            desk.post("/v1/steward/limit", &NewLimit { member: name, limit }, wording::entry).await
        }
        Command::Import { file, accept, desk } => {
            let sheet = std::fs::read(&file).reading(&file, "check its name")?;
            let path = format!("/v1/steward/import?accept={accept}");
            let import: Import = desk.visit(async |visit| visit.upload(&path, sheet).await).await?;
            desk.print(&import, |import| wording::import(import, accept))?;
            import.check().map_err(|_| anyhow!("nothing can be imported until those lines are mended"))
        }
        Command::Freeze { name, undo, desk } => {
            desk.post("/v1/steward/freeze", &Freeze { member: name, frozen: !undo }, wording::entry).await
        }
        Command::Move { proof, account, desk } => {
            desk.post("/v1/steward/move", &NewKey { proof, member: account }, wording::entry).await
        }
        Command::Replace { relay, card, desk } => {
            desk.post("/v1/steward/replace", &Replacement { relay, card }, wording::entry).await
        }
        Command::Growth(command) => growth::work(command).await,
        Command::Notice { body, village, desk } => {
            desk.post("/v1/steward/notice", &NewNotice { village, body }, wording::notice_sent).await
        }
        Command::Proceed { force, desk } => {
            desk.post("/v1/steward/proceed", &Proceeding { force }, wording::overview).await
        }
        Command::Log(desk) => desk.get("/v1/steward", wording::overview).await,
        Command::Rename { name, new_name, desk } => {
            desk.post("/v1/steward/rename", &NewName { member: name, name: new_name }, wording::entry).await
        }
        Command::Opening { listed, name, desk, .. } => {
            desk.post("/v1/steward/opening", &Reassignment { listed, member: name }, wording::entry).await
        }
        Command::Dues(args) => dues::run(args).await,
        Command::Report(args) => report::run(args).await,
        Command::Audits { journal: None, dates, desk, .. } => {
            ensure!(!dates.is_given(), "dates choose what a journal holds: add --journal FILE");
            desk.list("/v1/steward/audits", wording::kept).await
        }
        Command::Audits { journal: Some(file), number, dates, desk } => {
            let path = with_query(
                JOURNAL,
                dates.query().into_iter().chain([("number", number.map(|it| it.to_string()))]),
            );
            desk.visit(async |visit| export(visit, &path, &file, A_JOURNAL).await).await?;
            report_saved(&desk, &file)
        }
        Command::Records { file, saved_by: None, desk } => {
            let records = desk.visit(async |visit| visit.download(RECORDS).await).await?;
            // It looks like a backup, and must replace none.
            save(&file, &records, "an empty file", <[u8]>::is_empty)?;
            report_saved(&desk, &file)
        }
        Command::Records { file, saved_by, desk } => {
            let records = std::fs::read(&file).reading(&file, "check its name")?;
            let path = with_query(RECORDS, [("from", saved_by)]);
            desk.visit(async |visit| visit.upload::<()>(&path, records).await).await?;
            desk.report(&json!({ "file": file }), |_| "added the records".into())
        }
        Command::Members { csv: Some(file), desk } => {
            desk.visit(async |visit| {
                export(visit, "/v1/steward/members.csv", &file, "an export of members").await
            })
            .await?;
            report_saved(&desk, &file)
        }
        Command::Members { csv: None, desk } => desk.list("/v1/steward/members", wording::member).await,
        Command::Ready(desk) => ready(&desk).await,
        Command::Relays { ask: false, desk } => desk.list("/v1/steward/relays", wording::relay).await,
        Command::Relays { ask: true, desk } => {
            desk.post("/v1/steward/relays", &(), |relays: &Vec<Relay>| lines(relays, wording::relay)).await
        }
        Command::Audit { journal, desk } => audit(&desk, journal.as_deref()).await,
        Command::Charter { file, desk } => {
            let (todays, exchange) =
                (desk.visit(charter).await?, |file: &[u8]| Charter::from_file(file).ok().map(|it| it.id));
            save(&file, &todays, "a charter of this exchange", |old| exchange(old) == exchange(&todays))?;
            report_saved(&desk, &file)
        }
    }
}

/// It replaces only a file that has the same first line.
async fn export(visit: &Visit, path: &str, file: &Path, kind: &str) -> Result<()> {
    let bytes = visit.download(path).await?;
    // A journal's first line has its dates after the colon.
    let heading = bytes.split_inclusive(|byte| b":\r\n".contains(byte)).next().unwrap_or_default();
    save(file, &bytes, kind, |old| old.starts_with(heading))
}

fn report_saved(desk: &Handset, file: &Path) -> Result<()> {
    desk.report(&json!({ "file": file }), |_| format!("saved {}", file.display()))
}

async fn ready(desk: &Handset) -> Result<()> {
    let readiness: Readiness = desk.visit(async |visit| visit.get("/v1/steward/readiness").await).await?;
    desk.print(&readiness, wording::readiness)?;
    match readiness.verdict {
        Verdict::Ready => Ok(()),
        Verdict::NotReady => bail!("the valley is not ready"),
        Verdict::Unknown => bail!("run `harrow steward relays --ask`, and this again in a few minutes"),
    }
}

async fn charter(visit: &Visit) -> Result<Vec<u8>, ClientError> {
    let began = Instant::now();
    loop {
        match visit.download("/v1/charter").await {
            Err(ClientError::Refused { status: UNDECIDED, .. }) if began.elapsed() < CHARTER_WAIT => {
                output::warn("waiting for five relays to note the last amendment")
            }
            answer => return answer.map(Vec::from),
        }
    }
}

async fn audit(desk: &Handset, journal: Option<&Path>) -> Result<()> {
    let gather = async |visit: &Visit| {
        let mut audit: Option<Audit> = visit.post("/v1/steward/audit", &()).await?;
        while audit.as_ref().is_some_and(|audit| !audit.finished) {
            tokio::time::sleep(AUDIT_LOOK_GAP).await;
            audit = visit.get("/v1/steward/audit").await?;
        }
        if let Some(file) = journal {
            export(visit, JOURNAL, file, A_JOURNAL).await?;
        }
        audit.context("the handset restarted: begin again, and it will fetch only what it lacks")
    };
    let audit = desk.visit(gather).await?;
    desk.print(&audit, wording::audit)?;
    ensure!(
        audit.complete,
        "the audit is incomplete: see which relays did not answer or are behind, and audit again once they are back"
    );
    ensure!(audit.in_order, "the books are not shown to be in order: see what was found");
    Ok(())
}
