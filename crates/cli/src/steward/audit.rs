use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harrow_charter::signature::Pairings;
use harrow_charter::{QUORUM, WardId};
use harrow_daemon::{Folder, Snapshot, money, relay_of};
use serde_json::json;

/// Check the relays' disks for false, double and missing certificates and passed limits, and list every balance
#[derive(clap::Args)]
pub struct Args {
    /// The relays' folders, running or not. Handsets' folders among them are passed over
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut charter = Folder::at(&args.folders[0]).charter()?;
    let (mut disks, mut unread) = (Vec::new(), Vec::new());
    for folder in args.folders.iter().map(Folder::at) {
        if folder.settings()?.relay.is_some() {
            let own = folder.charter()?;
            let (first, place) = (args.folders[0].display(), folder.path().display());
            ensure!(own.id == charter.id, "{place} is of another exchange than {first}: leave one out");
            let (relay, secret) = relay_of(&folder, &own)?;
            if own.edition() > charter.edition() {
                charter = own;
            }
            match Snapshot::take(&folder.database()).and_then(|snapshot| snapshot.open()?.disk()) {
                // The relay has never run, or has been wiped.
                Ok(disk) if disk.is_empty() && !folder.database().exists() => {}
                Ok(disk) => disks.push((relay, secret.enrol().key, disk)),
                Err(error) => unread.push(format!("{}: {error}", folder.database().display())),
            }
        }
    }
    disks.first().context("no relay's disk could be read: name the relays' folders")?;
    let charter = harrow_node::latest_charter(&charter, &Pairings, disks.iter().map(|(.., disk)| disk))
        .unwrap_or(charter);
    let mut audit =
        harrow_node::audit(&charter, &Pairings, disks.iter().map(|(relay, _, disk)| (*relay, disk)));
    // A retired relay's certificates are evidence, but it is no longer a witness.
    let seated = disks.iter().filter(|(relay, key, _)| charter.relay(*relay).key == *key);
    let disks = BTreeMap::from_iter(seated.map(|(relay, _, disk)| (*relay, disk)));
    audit.findings.append(&mut unread);
    let unheard = charter.wards.iter().enumerate().filter_map(|(number, ward)| {
        let read = ward.seats.iter().filter(|seat| disks.get(seat).is_some_and(|disk| harrow_node::has_caught_up(disk, WardId::at(number), charter.was_replaced(**seat)))).count();
        (read < QUORUM).then(|| format!("only {read} witnesses of ward {number} were read and have their records: it takes {QUORUM}, so name more of their folders"))
    });
    let unheard = Vec::from_iter(unheard);
    let is_complete = unheard.is_empty() && audit.stale.is_empty();
    audit.findings.retain(|finding| unheard.is_empty() || !audit.shortfalls.contains(finding));
    audit.findings.extend(unheard);

    let balances = audit.balances.iter().map(|(&member, &balance)| (charter.account_name(member), balance));
    let (sum, read, relays) =
        (audit.balances.values().sum::<i128>(), disks.len(), charter.relays_in_service().count());
    if args.json {
        let report = json!({
            "balances": balances.collect::<BTreeMap<_, _>>(), "sum": sum, "payments": audit.payments,
            "relays_read": read, "relays": relays, "complete": is_complete, "findings": audit.findings,
        });
        println!("{report:#}");
    } else {
        balances.for_each(|(name, amount)| println!("{name:<20} {:>14}", money::show(amount)));
        println!("{:<20} {:>14}", "sum", money::show(sum));
        println!("payments verified: {}, on the disks of {read} of {relays} relays", audit.payments);
        audit.findings.iter().for_each(|finding| println!("FOUND: {finding}"));
        if audit.findings.is_empty() {
            println!(
                "in order: every certificate verifies, no number has two or none, and no limit is passed"
            );
        }
    }
    ensure!(is_complete, "the audit is incomplete, so its balances may be wrong: see what was found");
    ensure!(audit.findings.is_empty(), "the books are not in order: see what was found");
    Ok(())
}
