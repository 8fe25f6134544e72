use std::path::PathBuf;

use anyhow::{Result, ensure};
use harrow_daemon::api::relay::{Health, Neighbour};
use harrow_daemon::{Client, Folder};

use crate::member::handset::Handset;
use crate::output;

/// Show how a running relay is doing. It fails if the relay is sick, or is not running
#[derive(clap::Args)]
pub struct Args {
    /// The relay's folder
    #[arg(default_value = "/var/lib/harrow")]
    folder: PathBuf,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    /// Print the figures in Prometheus's text format, as the relay serves them at /metrics
    #[arg(long, conflicts_with = "json")]
    prometheus: bool,
}

pub fn run(Args { folder, json, prometheus }: Args) -> Result<()> {
    let (client, place) = (Client(Folder::at(&folder)), folder.display().to_string());
    ensure!(
        client.0.settings()?.relay.is_some(),
        "{place} is not a relay's folder: name one that is, or for a handset run `harrow account`"
    );
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let health = runtime.block_on(client.relay_health())?;
    if prometheus {
        output::print(&health.to_prometheus())?;
    } else {
        Handset::at(folder, json).print(&health, words)?;
    }
    ensure!(!health.sick, "the relay is sick: see its troubles");
    Ok(())
}

fn words(health: &Health) -> String {
    let Health { relay, version, frames_heard, frames_sent, frames_refused, queued, .. } = health;
    let (used_s, allowed_s) = (health.airtime_used_s, health.airtime_allowed_s);
    let radio =
        if health.radio_answering { "answering" } else { "NOT ANSWERING: check the packet forwarder" };
    let mut lines = vec![
        format!("{relay}: {}, version {version}", if health.sick { "SICK" } else { "well" }),
        format!("radio:    {radio}"),
        format!("frames:   {frames_heard} heard, {frames_sent} sent, {frames_refused} refused"),
        format!("airtime:  {used_s:.1} of {allowed_s:.0} s used, {queued} queued"),
        format!("battery:  {}", health.battery_percent.map_or("no reading".into(), |it| format!("{it}%"))),
        format!("neighbours heard: {}", health.neighbours.len()),
    ];
    lines.extend(health.neighbours.iter().map(|Neighbour { relay, snr_db, frames, heard_ago_s }| {
        format!("  {relay:<20} {snr_db:>+5.1} dB {frames:>7} frames, the last {heard_ago_s} s ago")
    }));
    lines.extend(health.troubles.iter().map(|words| format!("trouble: {words}")));
    lines.join("\n")
}
