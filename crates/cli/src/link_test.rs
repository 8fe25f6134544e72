use std::fmt::Write;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use harrow_base::radio::{Band, Command, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_daemon::{Client, Folder};
use harrow_radio::kiss::Modem;
use harrow_radio::link_test::{Findings, LinkTest};
use harrow_radio::semtech::Concentrator;
use harrow_radio::{Radio, Region};

use crate::output;

const RADIO_PATIENCE: Duration = Duration::from_secs(15);

/// Measure signal and loss between two radios, and a modem's turnaround. It needs no exchange
///
/// Start one end with --answer, and then the other. Stop any node that uses either radio first.
#[derive(clap::Args)]
pub struct Args {
    /// A folder with the settings.toml of a relay or a handset
    folder: PathBuf,
    /// Answer the other end's calls, until stopped
    #[arg(long)]
    answer: bool,
    /// How many calls to make
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "answer")]
    calls: u16,
    /// The spreading factor, the same at both ends. Each step hears 2.5 dB more, and takes twice as long
    #[arg(long, default_value = "9", value_parser = spreading_factor)]
    sf: SpreadingFactor,
}

fn spreading_factor(text: &str) -> Result<SpreadingFactor, &'static str> {
    text.parse().ok().and_then(SpreadingFactor::from_number).ok_or("give a number from 7 to 10")
}

pub fn run(args: Args) -> Result<()> {
    let settings = Folder::at(&args.folder).settings()?;
    let preamble_symbols =
        settings.handset.as_ref().map(|own| own.modem_preamble_symbols).unwrap_or_default();
    let duty_cycle = if settings.plan.region == Region::Simulated { 1.0 } else { Band::EU868.duty_cycle };
    let band = Band { channels: 1, duty_cycle, preamble_symbols, ..Band::EU868 };
    settings.check(&band).context("settings.toml")?;
    let plan = settings.plan;
    let findings = match (settings.handset, settings.relay) {
        (Some(own), _) => {
            play(&args, &band, |signal| Ok(Modem::open(own.modem, plan, band, RADIO_PATIENCE, signal)))?
        }
        (None, Some(own)) => {
            let socket = UdpSocket::bind(own.listen)
                .with_context(|| format!("cannot listen on {}: stop the relay first", own.listen))?;
            let tx_delay = Duration::from_millis(own.tx_delay_ms);
            let open = |signal| Ok(Concentrator::open(socket, plan, band, tx_delay, RADIO_PATIENCE, signal)?);
            // A forwarder never says when it has sent.
            Findings { turnarounds: Vec::new(), ..play(&args, &band, open)? }
        }
        (None, None) => bail!("settings.toml names no radio: add [relay] or [handset]"),
    };
    output::print(&describe(findings.clone())?)?;
    ensure!(
        findings.back.frames > 0,
        "nothing came back: check that the other end runs with --answer, the same --sf and the same first channel"
    );
    Ok(())
}

type Signaller<R> = Box<dyn Fn(<R as Radio>::Signal) -> bool + Send>;

fn play<R: Radio>(
    args: &Args,
    band: &Band,
    open: impl FnOnce(Signaller<R>) -> Result<R>,
) -> Result<Findings> {
    let ((sender, signals), began) = (mpsc::channel(), Instant::now());
    let mut radio = open(Box::new(move |signal| sender.send(signal).is_ok()))?;
    let (now, tuning) = (|| Time::ZERO + began.elapsed(), Tuning { channel: 0, sf: args.sf });
    let mut test = LinkTest::answerer(now(), band, tuning);
    if args.answer {
        output::print("waiting for calls; stop this with Ctrl-C\n")?;
    } else {
        test = LinkTest::caller(now(), band, tuning, Client::fresh_id() as u16, args.calls);
        output::print(&format!(
            "{} calls, one every {:.0?} to keep the duty cycle\n",
            args.calls,
            test.rest()
        ))?;
    }
    radio.handle_command(now(), Command::Listen(tuning));
    while !test.is_done(now()) {
        let due = [radio.poll_timeout(), test.poll_timeout()].into_iter().flatten().min();
        let known = radio.mismatch();
        if let Ok(signal) = signals.recv_timeout(due.map_or(Duration::MAX, |due| due.since(now()))) {
            radio.handle_signal(now(), signal);
        }
        radio.handle_timeout(now());
        if let Some(mismatch) = radio.mismatch().filter(|&it| Some(it) != known) {
            output::warn(&mismatch.to_string());
        }
        // A frame that never left would be counted against the link.
        if let Some(reason) = radio.refusals().last {
            bail!("a frame was not sent, because {reason}: check the radio, and that no node is using it");
        }
        while let Some(event) = radio.poll_event() {
            if let Some(snr_db) = test.handle_event(now(), event) {
                output::print(&format!("heard at {snr_db:.1} dB\n"))?;
            }
        }
        if let Some(command) = test.poll_command(now()) {
            radio.handle_command(now(), command);
        }
    }
    Ok(test.findings)
}

fn describe(Findings { calls, calls_accounted, out, back, mut turnarounds }: Findings) -> Result<String> {
    let mut text = format!("\n{} of {calls} calls were answered\n", back.frames);
    for (way, heard, sent) in [("out: ", out, calls_accounted), ("back:", back, out.frames)] {
        if heard.frames > 0 {
            let (snr_db, loss) = (heard.mean_snr_db, 1.0 - f32::from(heard.frames) / f32::from(sent));
            writeln!(text, "{way} SNR {snr_db:.1} dB, loss {loss:.2} ({} of {sent} heard)", heard.frames)?;
        }
    }
    turnarounds.sort();
    if let Some(longest) = turnarounds.last() {
        writeln!(
            text,
            "this modem's turnaround: {:.1?}, and {longest:.1?} at most",
            turnarounds[turnarounds.len() / 2]
        )?;
    }
    Ok(text)
}
