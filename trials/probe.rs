#![allow(unsafe_code, warnings, clippy::all)]
use std::error::Error;
use std::io::Write;
use std::path::PathBuf;
use clap::Parser;
use harrow_base::radio::Command;
use harrow_base::{Time, Duration};
use harrow_ledger::papers::Wire;
use harrow_mesh::wire::{self, End, Hop, Speaker};
use harrow_mesh::{Atlas, Port};
use harrow_payments::message::Message;
use harrow_scenario::{Figures, NodeId, Scenario};
use harrow_sim::{Happening, Options, Simulation, Stopwatch, Watcher};
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[derive(Parser)]
struct Args { scenario: PathBuf, #[command(flatten)] options: Options, #[arg(long, default_value="28000")] from: u64,
  /// NAME=ENV1:ENV2 variants forked at --fork-at
  #[arg(long)] var: Vec<String>, #[arg(long, default_value="0")] fork_at: u64, #[arg(long, default_value="4")] jobs: usize }
struct Probe { atlas: Atlas, names: Vec<String>, offset: Option<i64>, guess: i64, from: u64, out: Vec<u8> }
fn end(e: End) -> String { match e { End::Relay(r) => format!("r{}", r.0), End::Ward(w) => format!("W{}", w.0), End::Pocket(p, pl) => format!("h{}@{}", format!("{p:?}").chars().filter(|c| c.is_ascii_digit()).collect::<String>(), pl.spot.0), End::Nearby => "near".into(), End::Room(w) => format!("room{}", w.0), End::Around(p) => format!("around{}", p.spot.0) } }
fn sq<T: std::fmt::Debug>(t: T) -> String { format!("{t:?}").replace(' ', "") }
impl Watcher for Probe {
    fn sample(&mut self, now: Time, _: NodeId, _: &harrow_node::Relay, clock: Time) { if self.offset.is_none() { self.guess = clock.as_secs() as i64 - now.as_secs() as i64 } }
    fn watch(&mut self, now: Time, node: Option<NodeId>, h: Happening) {
        if now.as_secs() < self.from { return }
        let Happening::Commanded(Command::Send(frame)) = h else { return };
        let name = &self.names[node.unwrap().index()];
        let open = |o: i64| { let d = Time::from_secs((now.as_secs() as i64 + o).max(0) as u64); wire::open(&self.atlas, d, &frame.bytes).or_else(|_| wire::open_copy(&self.atlas, d, &frame.bytes)).ok() };
        if self.offset.is_none() && name.starts_with('r') {
            let ok: Vec<i64> = (-2000..2000).map(|k| self.guess + k * 16).filter(|&o| open(o).is_some()).collect();
            if !ok.is_empty() { self.offset = Some(ok[ok.len() / 2]); return }
        }
        let Some(f) = self.offset.and_then(open) else { return };
        let charter = self.atlas.charter();
        if !name.starts_with('r') && !f.body.pieces.iter().any(|(_, p)| p.port == Port::Ledger) { return }
        let mut s = format!("{:.2} {name} {} {}/{} {} {} #{} {} a{} {}", now.as_secs_f64(), f.speaker.site().0, frame.tuning.channel, frame.tuning.sf as u8, charter.band.time_on_air(frame.tuning.sf, frame.bytes.len()).as_millis(), if f.copies_left.is_some() {"copy"} else {"orig"}, f.receipt.0,
            match f.speaker { Speaker::Relay{scarcity, ..} => format!("s{}p{:.0}", scarcity.level(), scarcity.price()), _ => "-".into() }, f.body.acks.len(), f.body.echo.map_or("-".into(), |e| format!("e{}/{}x{}{}", e.spot.0, e.sf as u8, e.copies, if e.is_ack {"T"} else {""})));
        for (hop, p) in &f.body.pieces {
            let m = (p.port == Port::Ledger && p.part.is_none()).then(|| Message::from_bytes(&p.bytes, charter).ok()).flatten();
            let r = |r: harrow_ledger::papers::Reference| format!("{:x}", u32::from_le_bytes(*blake3::hash(sq(r).as_bytes()).as_bytes().first_chunk().unwrap()));
            let what = match &m {
                Some(Message::Submit{submission: s}) => format!("Submit {} {} {}", s.batch.ward.0, r(s.batch.reference()), s.batch.orders.len()),
                Some(Message::Call{submission: s, ..}) => format!("Call {} {} {}", s.batch.ward.0, r(s.batch.reference()), s.batch.orders.len()),
                Some(Message::Cry{certificate: c, load}) => format!("Cry {} {} {} {}", c.batch.ward.0, r(c.batch.reference()), c.batch.orders.len(), sq(load)),
                Some(Message::Seal{ward, batch, spare, tally}) => format!("Seal {} {} {} {}", ward.0, r(*batch), sq(spare), sq(tally.votes.keys())),
                Some(Message::Tour{ward, step}) => format!("Tour {} {} {} {} {}", ward.0, r(step.batch), sq(step.spare), sq(step.tally.votes.keys()), sq(&step.takers)),
                Some(Message::Part{ward, ..}) => format!("Part {}", ward.0),
                Some(Message::Want{ward, want, ..}) => format!("Want{} {}", sq(want).split('(').next().unwrap(), ward.0),
                Some(Message::Departed{ticket, queue}) => format!("Departed {} {} {}", ticket.ward.0, sq(ticket), sq(queue)),
                Some(m) => format!("{m:?}").split(' ').next().unwrap().into(),
                None => if p.port == Port::Ledger { format!("piece{:?}", p.class) } else { format!("{:?}", p.port) },
            };
            let hop = match hop { Hop::Pocket => "pocket".into(), Hop::All => "all".into(), h => h.relays().map(|r| format!("r{}", r.0)).collect::<Vec<_>>().join(",") };
            s += &format!(" | {:?} {} {} {hop} {} {}.{} {what}", p.urgency, end(p.from), end(p.to), p.bytes.len(), &blake3::hash(&p.bytes).to_hex()[..6], p.serial);
        }
        writeln!(self.out, "{s}").unwrap();
    }
}
fn main() -> Result<(), Box<dyn Error>> {
    let Args { scenario, options, from, mut var, fork_at, jobs } = Args::parse();
    let mut scenario = Scenario::load(&scenario, options.seed)?;
    options.cut_short(&mut scenario);
    std::fs::create_dir_all(&options.out)?;
    for (i, w) in scenario.charter.wards.iter().enumerate() { println!("ward {i}: {} members, {:?}", w.members.len(), w.seats.map(|s| s.0)); }
    let probe = Probe { atlas: Atlas::new(scenario.charter.clone().into()), names: scenario.nodes.iter().map(|n| n.name.clone()).collect(), offset: None, guess: 0, from, out: Vec::new() };
    let mut sim = Simulation::new(&scenario, options.mischief(&scenario), (probe, Stopwatch::new(&scenario)));
    while sim.now().as_secs() < fork_at && sim.advance() {}
    if var.is_empty() { var.push("base".into()) }
    for (i, v) in var.iter().enumerate() {
        if i >= jobs { fork::wait_any()?; }
        if let fork::Fork::Child = fork::fork()? {
            for kv in v.split('+') { let (k, x) = kv.split_once('=').unwrap_or((kv, "1")); if k == "luck" { sim.change_luck(x.parse()?) } else { if k.len() == 1 { harrow_base::KNOBS[k.as_bytes()[0] as usize].store(x.parse::<f32>()?.to_bits(), std::sync::atomic::Ordering::Relaxed) } } }
            while sim.advance() {}
            let run = sim.take_stock();
            let (probe, stopwatch) = sim.watcher();
            let figures = Figures::of(&scenario, &run.record);
            let accounts = stopwatch.accounts(&scenario, &run, &figures);
            std::fs::write(options.out.join(format!("{v}.log")), &probe.out)?;
            std::fs::write(options.out.join(format!("{v}.txt")), format!("{accounts}\n\n{figures}\n"))?;
            println!("{v}: {}", accounts.line());
            return Ok(());
        }
    }
    while fork::wait_any().is_ok() {}
    Ok(())
}
