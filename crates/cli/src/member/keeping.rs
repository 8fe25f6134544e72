//! Keeping an account safe: its PIN, backups, and a new handset for a lost one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use harrow_daemon::api::backups::Loss;
use harrow_daemon::api::blank::Claim;
use harrow_daemon::api::locks::{Door, Knock, NewPin, Session};
use harrow_daemon::api::lodger::Lodged;
use harrow_daemon::{FileError, Visit, backup};
use serde_json::{Value, json};

use super::handset::{Handset, secret};
use crate::saving::save;

const NO_BACKUP: &str =
    ". With no backup your standing orders, open bills and wardens are gone: set up again any that you had";
const START_POLLS: u32 = 300;
const START_POLL_GAP: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the link that opens a running handset's pages in a browser
    Open(Handset),
    /// Choose a PIN. It is asked for, unless HARROW_NEW_PIN holds it
    ///
    /// A first PIN on a shared handset takes the recovery words too (or HARROW_WORDS).
    Pin {
        /// Give the recovery words (or HARROW_WORDS) in place of the old PIN
        #[arg(long)]
        forgotten: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Save the household's texts and payments in a file that only their recovery words open
    Backup {
        /// The file to write. Only an earlier backup of this household is overwritten
        file: PathBuf,
        #[command(flatten)]
        handset: Handset,
    },
    /// Pay from a spare, blank handset, with your recovery words. Your own goes on working
    Borrow(Handset),
    /// Erase your key and payments from a borrowed handset
    HandBack {
        /// Do not wait for your payments' notes to reach their payees. Those that have not are lost
        #[arg(long)]
        without_notes: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Put a lost handset's account on a blank one. Each of the household does so, with their recovery words
    ///
    /// On a handset that is in use, it adds a housemate's account, a moved account's new key, or a backup's contents
    Recover {
        /// A backup to start from. The last of the household gives it
        #[arg(long, value_name = "FILE")]
        backup: Option<PathBuf>,
        // It lets a new household pay without first reading a past that it lacks. The time saved was not
        // measured. It is off because, if it is false, the first payments may be released. Turn it on only
        // for a household that has never had a handset: journal/bugs/89-a-false-first-handset.md.
        /// This is the household's first handset, so there is nothing to recover. The last of them says so
        #[arg(long, conflicts_with = "backup")]
        first: bool,
        // It lets one member recover while a housemate is away. That gain was not measured. It is off because
        // the others' accounts and texts stay off the handset until they add their words. Turn it on when
        // they cannot come: journal/bugs/18-recovery-needs-a-housemate.md.
        /// Do not wait for the rest of the household, who can add their words later
        #[arg(long)]
        alone: bool,
        /// Today's charter, for a member who has just been admitted or moved to a new key
        #[arg(long, value_name = "FILE")]
        charter: Option<PathBuf>,
        #[command(flatten)]
        handset: Handset,
    },
}

pub async fn run(command: Command) -> Result<()> {
    let (words, new_pin) =
        (|| secret("HARROW_WORDS", "Recovery words"), || secret("HARROW_NEW_PIN", "New PIN"));
    match command {
        Command::Open(handset) => {
            let door = handset.door();
            door.get::<Door>("/v1/household").await?;
            let link = door.folder.link()?;
            handset.print(&json!({ "link": link }), |_| link.clone())
        }
        Command::Pin { forgotten, handset } => {
            let Door { members, .. } = handset.door().get("/v1/household").await?;
            let is_first_on_shared = members.len() > 1
                && members.iter().any(|own| Some(&own.member) == handset.member.as_ref() && !own.has_pin);
            let knock = if forgotten { None } else { handset.knock().await? };
            let words = if is_first_on_shared {
                Some(words().context("on a shared handset a first PIN takes the member's recovery words")?)
            } else {
                forgotten.then(words).transpose()?
            };
            let (member, Knock { pin, .. }) = (handset.member.clone(), knock.unwrap_or_default());
            let form = NewPin { member, pin, words, new_pin: new_pin()? };
            let session = handset.door().post::<Session>("/v1/pin", &form).await;
            let session = session.map_err(|error| handset.explain(error.into()))?;
            handset.report(&session, |session| format!("{} has a new PIN", session.member))
        }
        Command::Backup { file, handset } => {
            let sealed = handset.visit(async |visit| visit.download("/v1/backup").await).await?;
            let is_own = |old: &[u8]| backup::is_own(old, &handset.door().folder);
            save(&file, &sealed, "a backup that this handset's keys open", is_own)?;
            handset.report(&json!({ "file": file }), |_| format!("the backup is in {}", file.display()))
        }
        Command::Borrow(handset) => {
            let visit = handset.door();
            ensure!(
                visit.get::<Door>("/v1/household").await?.blank,
                "this handset is in use: borrow a blank one"
            );
            visit.post::<Door>("/v1/recovery/words", &Claim { words: words()?, new_pin: new_pin()? }).await?;
            let door: Door = visit.upload("/v1/recovery/finish?guest=true", Vec::new()).await?;
            await_start(&visit).await;
            handset.report(&door, |_| "you can pay from it now: afterwards, run `harrow hand-back`".into())
        }
        Command::HandBack { without_notes, handset } => {
            handset
                .post(&format!("/v1/hand-back?without_notes={without_notes}"), &(), |()| {
                    "it is erasing your key, and will be blank in a moment".into()
                })
                .await
        }
        Command::Recover { backup, first, alone, charter, handset } => {
            let read = |file: PathBuf| std::fs::read(&file).reading(&file, "check its name");
            let (backup, mut visit) = (backup.map(read).transpose()?, handset.door());
            let mut door: Door = visit.get("/v1/household").await?;
            let stage = if door.blank { "recovery" } else { "household" };
            if let Some(charter) = charter {
                visit.upload::<Value>(&format!("/v1/{stage}/charter"), read(charter)?).await?;
            }
            let claim = Claim { words: words()?, new_pin: new_pin()? };
            if !door.blank {
                let Lodged { member } = visit.post("/v1/household/words", &claim).await?;
                let Some(backup) = backup else {
                    return handset.report(&json!({ "member": member }), |_| {
                        format!("{member} is on this handset now")
                    });
                };
                let knock = Knock { member: Some(member), pin: claim.new_pin };
                visit.session = Some(visit.post::<Session>("/v1/unlock", &knock).await?.session);
                let restored = visit.upload::<Loss>("/v1/backup", backup).await;
                let _ = visit.post::<()>("/v1/lock", &()).await;
                return handset
                    .report(&restored?, |it| it.loss.clone().unwrap_or("the backup is restored".into()));
            }
            let loss = if backup.is_none() && !first { NO_BACKUP } else { "" };
            door = visit.post("/v1/recovery/words", &claim).await?;
            if !door.members.is_empty() && (alone || door.members.iter().all(|own| own.has_pin)) {
                let path = format!("/v1/recovery/finish?first={first}");
                door = visit.upload(&path, backup.unwrap_or_default()).await?;
                await_start(&visit).await;
            } else if backup.is_some() {
                bail!(
                    "the words are taken, but the backup is not restored yet: {}, and give --backup again with that",
                    progress(&door)
                );
            }
            handset.report(&door, |door| progress(door) + if door.blank { "" } else { loss })
        }
    }
}

/// The blank handset's pages give way to the member's, and only those can serve the next command.
async fn await_start(visit: &Visit) {
    for _ in 0..START_POLLS {
        match visit.get::<Value>("/v1/status").await {
            Ok(_) => break,
            Err(_) => tokio::time::sleep(START_POLL_GAP).await,
        }
    }
}

fn progress(door: &Door) -> String {
    let missing: Vec<_> =
        door.members.iter().filter(|own| !own.has_pin).map(|own| own.member.as_str()).collect();
    match (door.blank, missing.join(" and ")) {
        (false, _) => {
            "the handset is finding the balance and ending any half-done payment: see `harrow account`".into()
        }
        (true, _) if door.members.is_empty() => format!(
            "{} has left the exchange, so those words serve only to open a backup: now the same for a member",
            door.leavers.join(" and ")
        ),
        (true, names) => {
            format!("now the same for {names}, or the same again with --alone to go on without them")
        }
    }
}
