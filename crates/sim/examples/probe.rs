//! Plays a morning once, forks a trial for each setting of the knobs, and writes each payment's phases and each batch.
#![allow(dead_code, clippy::all)]
use std::fmt::Write;
use std::path::PathBuf;

use clap::Parser;
use fork::Fork;
use harrow_base::Time;
use harrow_base::radio::Command;
use harrow_ledger::papers::Wire;
use harrow_payments::message::Message;
use harrow_scenario::{Figures, NodeId, Scenario};
use harrow_sim::{Happening, Options, Simulation, Stopwatch, Watcher};

#[path = "../src/journeys.rs"]
mod journeys;
#[path = "../src/legs.rs"]
mod legs;
mod watcher {
    use harrow_base::disk::{Disk, Writes};
    pub fn rows(writes: &Writes) -> Disk {
        writes.0.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect()
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    #[command(flatten)]
    options: Options,
    #[arg(long)]
    fork_at: u64,
    #[arg(long, default_value = "3")]
    jobs: usize,
    /// `name:0=1.5,3=2`. Knob 31 is the luck.
    trials: Vec<String>,
}

struct Log(String, usize, harrow_base::radio::Band);

impl Watcher for Log {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        let (t, Some(node)) = (now.as_micros() as f64 / 1e6, node) else { return };
        if t < 28000.0 {
            return;
        }
        let n = node.index();
        match happening {
            Happening::Said { charter, bytes } => {
                let _ = match Message::from_bytes(bytes, charter) {
                    Ok(Message::Offer { order, is_reluctant, is_addendum, .. }) => writeln!(
                        self.0,
                        "{t:.2} {n} offer {} {} {} {is_reluctant} {is_addendum}",
                        charter.member(order.order.payer).ward.0,
                        order.order.payer.0,
                        order.order.seq
                    ),
                    Ok(Message::Roll { call }) => writeln!(
                        self.0,
                        "{t:.2} {n} roll {} {} {} {} {:?} {:?}",
                        call.ward.0,
                        call.orders,
                        call.leaves_in_s,
                        call.is_last,
                        call.successor.map(|it| it.0),
                        Vec::from_iter(call.taken.iter().map(|it| it.0))
                    ),
                    Ok(Message::Departed { ticket, queue }) => writeln!(
                        self.0,
                        "{t:.2} {n} departed {} {} {}",
                        ticket.ward.0,
                        ticket.orders,
                        queue.gaps()
                    ),
                    Ok(Message::Cry { certificate, load: Some(load) }) => writeln!(
                        self.0,
                        "{t:.2} {n} cry {} {} {} {}",
                        certificate.batch.ward.0,
                        certificate.batch.orders.len(),
                        load.spare.at_least().as_secs_f32(),
                        load.strain()
                    ),
                    _ => Ok(()),
                };
            }
            Happening::Commanded(Command::Send(frame)) if n < self.1 || frame.tuning.channel > 0 => {
                let _ = writeln!(
                    self.0,
                    "{t:.3} {n} tx {} {:?} {} {}",
                    frame.tuning.channel,
                    frame.tuning.sf,
                    self.2.time_on_air(frame.tuning.sf, frame.bytes.len()).as_millis(),
                    Vec::from_iter(frame.purposes.iter().map(|it| format!("{:?}:{}", it.purpose, it.bytes)))
                        .join(",")
                );
            }
            _ => {}
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Args { scenario, options, fork_at, jobs, trials } = Args::parse();
    let mut scenario = Scenario::load(&scenario, options.seed)?;
    options.cut_short(&mut scenario);
    std::fs::create_dir_all(&options.out)?;
    let log = Log(String::new(), scenario.charter.relays.len(), scenario.charter.band.clone());
    let watchers = ((log, journeys::Journeys::new(&scenario)), Stopwatch::new(&scenario));
    let mut simulation = Simulation::new(&scenario, options.mischief(&scenario), watchers);
    let began = std::time::Instant::now();
    while simulation.now().as_secs() < fork_at && simulation.advance() {}
    println!("morning {:.0?}", began.elapsed());
    for (index, trial) in trials.iter().enumerate() {
        if index >= jobs {
            fork::wait_any()?;
        }
        if let Fork::Child = fork::fork()? {
            let (name, knobs) = trial.split_once(':').unwrap_or((trial, ""));
            for (index, value) in knobs.split(',').filter_map(|it| it.split_once('=')) {
                harrow_base::KNOBS[index.parse::<usize>()?]
                    .store(value.parse::<f32>()?.to_bits(), std::sync::atomic::Ordering::Relaxed);
            }
            simulation.change_luck(harrow_base::knob(31, 0.0) as u64);
            while simulation.advance() {}
            let run = simulation.take_stock();
            let ((log, journeys), stopwatch) = simulation.watcher();
            let figures = Figures::of(&scenario, &run.record);
            let accounts = stopwatch.accounts(&scenario, &run, &figures);
            let mut rows = String::new();
            for fate in harrow_scenario::fates::Fates::of(&scenario, &run.record).owed(&scenario) {
                let legs = legs::Legs::of(fate, journeys, &[], run.ended);
                let payer = fate.what.payer;
                writeln!(
                    rows,
                    "{:.1} {} {} {}",
                    legs.asked.as_micros() as f64 / 1e6,
                    scenario.charter.member(payer).ward.0,
                    payer.0,
                    legs.seconds.map(|it| format!("{it:.1}")).join(" ")
                )?;
            }
            std::fs::write(options.out.join(format!("{name}.legs")), rows)?;
            std::fs::write(options.out.join(format!("{name}.log")), &log.0)?;
            std::fs::write(options.out.join(format!("{name}.txt")), format!("{accounts}\n\n{figures}\n"))?;
            println!("{trial} {:.0?} {} {:?}", began.elapsed(), accounts.line(), run.troubles.first());
            return Ok(());
        }
    }
    while fork::wait_any().is_ok() {}
    Ok(())
}
