//! What a long history costs a handset: the processor time and the answer's size for each call that its pages and commands
//! make, and the memory that a backup takes. It runs the program that it is given as a real process, so it needs Linux.
//!
//!     cargo build --release -p harrow && cargo run --release -p harrow --example history -- target/release/harrow

mod stall;

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use harrow_daemon::{Client, Visit};
use serde_json::{Value, json};

use crate::stall::{Size, Stall};

/// The system counts processor time in hundredths of a second, so each figure is the mean of so many calls.
const REPEATS: u32 = 20;

#[derive(Parser)]
struct Args {
    /// The `harrow` to measure
    program: PathBuf,
    #[command(flatten)]
    size: Size,
}

struct Handset {
    process: Child,
    visit: Visit,
}

impl Drop for Handset {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Handset {
    async fn start(program: &Path, stall: &Stall) -> Result<Self> {
        let process =
            Command::new(program).arg("handset").arg(stall.folder.path()).stderr(Stdio::null()).spawn()?;
        let client = Client(stall.folder.clone());
        let mut handset = Self { process, visit: client.visit() };
        while client.status().await.is_err() {
            ensure!(handset.process.try_wait()?.is_none(), "the handset did not start");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(handset)
    }

    fn file(&self, name: &str) -> String {
        format!("/proc/{}/{name}", self.process.id())
    }

    fn processor_ms(&self) -> Result<f64> {
        let stat = fs::read_to_string(self.file("stat"))?;
        let ticks = stat.rsplit(')').next().context("no stat")?.split_whitespace().skip(11).take(2);
        Ok(10.0 * ticks.map(str::parse::<f64>).sum::<Result<f64, _>>()?)
    }

    /// The most memory that it has held since it started.
    fn peak_mb(&self) -> Result<f64> {
        let status = fs::read_to_string(self.file("status"))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak")?;
        Ok(line.trim_end_matches("kB").trim().parse::<f64>()? * 1.024e-3)
    }

    /// `call` gives the size of its answer.
    async fn measure(&self, name: &str, mut call: impl AsyncFnMut(u32) -> Result<usize>) -> Result<()> {
        let (before_ms, mut bytes) = (self.processor_ms()?, 0);
        for repeat in 0..REPEATS {
            match call(repeat).await {
                Ok(answered) => bytes = answered,
                // An earlier release lacks some of the calls.
                Err(error) => {
                    println!("| `{name}` | {:.40} | |", error.to_string());
                    return Ok(());
                }
            }
        }
        let ms = (self.processor_ms()? - before_ms) / f64::from(REPEATS);
        println!("| `{name}` | {ms:.1} | {:.1} |", bytes as f64 / 1000.0);
        Ok(())
    }

    async fn measure_get(&self, name: &str, path: &str) -> Result<()> {
        self.measure(name, async |_| Ok(self.visit.download(path).await?.len())).await
    }

    async fn measure_post(&self, path: &str, form: impl Fn(u64) -> Value) -> Result<()> {
        let post = async |repeat: u32| {
            Ok(self.visit.post::<Value>(path, &form(1_000_000 + u64::from(repeat))).await?.to_string().len())
        };
        self.measure(&format!("POST {path}"), post).await
    }

    /// The lists must be whole, or the figures mean nothing.
    async fn check_lists(&self, stall: &Stall, size: Size) -> Result<()> {
        let till: Value = self.visit.get("/v1/till?since_s=0&limit=0").await?;
        ensure!(till["count"] == size.takings && till["total"] == stall.taken, "the till is wrong: {till}");
        for (path, count) in
            [("inbox", size.texts / 2), ("texts", size.texts / 2), ("payments", size.payments)]
        {
            let listed = self.visit.get::<Vec<Value>>(&format!("/v1/{path}")).await?.len() as u64;
            ensure!(listed == count, "/v1/{path} lists {listed}");
        }
        Ok(())
    }
}

async fn measure_pages(handset: &Handset, stall: &Stall, size: Size) -> Result<()> {
    let name = &stall.regular;
    let (sale, search) = (format!("sales/{}", size.takings), format!("till?limit=20&search={name}"));
    let (receipt, paid) = (format!("receipt?payer={name}&seq=7"), format!("payments?payee={name}"));
    let fixed = ["account", "recent", "statement?limit=6", "statement?limit=50&search=m1", "till?limit=20"];
    let monthly = ["statement?limit=50&first_day=2020-01-01", "statement?limit=50&find=3.20", "bills"];
    for path in fixed.into_iter().chain(monthly).chain([&search, &sale, &receipt, "payments/1", &paid]) {
        handset.measure_get(&format!("GET /v1/{path}"), &format!("/v1/{path}")).await?;
    }
    let conversation = format!("last=200&with={name}");
    let lists = [("inbox", "last=2000")].into_iter().chain(
        ["last=200&latest=true", &conversation].into_iter().flat_map(|it| [("inbox", it), ("texts", it)]),
    );
    for (list, query) in lists {
        let path = format!("/v1/{list}/changes?{query}");
        handset.measure_get(&format!("GET {path}"), &path).await?;
        if let Ok(first) = handset.visit.get::<Value>(&path).await {
            let cursor = first["cursor"].as_str().context("no cursor")?;
            handset.measure_get("the same, with its cursor", &format!("{path}&cursor={cursor}")).await?;
        }
    }
    let whole = format!("/v1/texts/changes?with={name}");
    handset.measure_get(&format!("GET {whole}"), &whole).await?;
    let archive = |id| json!({ "to": "archived", "received": [id % 1000] });
    handset.measure_post("/v1/texts/move", archive).await?;
    handset.measure_post("/v1/sales", |id| json!({ "id": id, "amount": 320 })).await?;
    handset.measure_post("/v1/texts", |id| json!({ "id": id, "recipient": name, "body": "Yes" })).await
}

/// The whole lists, which the commands print.
async fn measure_commands(handset: &Handset, program: &Path, stall: &Stall) -> Result<()> {
    for words in ["till", "statement", "statement --csv", "takings", "payments", "inbox", "sent"] {
        let run = async |_| {
            let mut command = Command::new(program);
            let output =
                command.args(words.split(' ')).env("HARROW_HANDSET", stall.folder.path()).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(output.stdout.len())
        };
        handset.measure(&format!("harrow {words}"), run).await?;
    }
    Ok(())
}

/// The backup goes to an empty disk on which a sale has been rung up.
async fn measure_shelf(program: &Path, stall: &Stall, backup: Vec<u8>) -> Result<()> {
    fs::remove_file(stall.folder.database())?;
    let handset = Handset::start(program, stall).await?;
    handset.visit.post::<Value>("/v1/sales", &json!({ "id": 1_000_000, "amount": 320 })).await?;
    let before_ms = handset.processor_ms()?;
    let answer: Value = handset.visit.upload("/v1/backup", backup).await?;
    let (ms, mb) = (handset.processor_ms()? - before_ms, handset.peak_mb()?);
    println!("| shelving the backup, with a peak of {mb:.0} MB | {ms:.0} | |");
    let shelved = ["till", "statement"].map(|list| format!("{list}?limit=20&shelf={}", answer["shelves"][0]));
    for path in ["shelves", "till?limit=20"].into_iter().chain(shelved.iter().map(String::as_str)) {
        handset.measure_get(&format!("GET /v1/{path}"), &format!("/v1/{path}")).await?;
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (Args { program, size }, root) = (Args::parse(), tempfile::tempdir()?);
    // A modem that never answers.
    let modem = TcpListener::bind("127.0.0.1:0")?;
    let stall = Stall::make(root.path(), size, modem.local_addr()?)?;

    let handset = Handset::start(&program, &stall).await?;
    println!("starting: {:.0} ms, peak {:.0} MB", handset.processor_ms()?, handset.peak_mb()?);
    let before_ms = handset.processor_ms()?;
    let backup = handset.visit.download("/v1/backup").await?.to_vec();
    let (ms, mb) = (handset.processor_ms()? - before_ms, backup.len() as f64 / 1e6);
    println!("saving a backup of {mb:.1} MB: {ms:.0} ms, peak {:.0} MB", handset.peak_mb()?);
    drop(handset);

    for (handset_in, is_empty) in [("in use", false), ("with an empty disk", true)] {
        if is_empty {
            fs::remove_file(stall.folder.database())?;
        }
        let handset = Handset::start(&program, &stall).await?;
        let before_ms = handset.processor_ms()?;
        handset.visit.upload::<Value>("/v1/backup", backup.clone()).await?;
        let ms = handset.processor_ms()? - before_ms;
        println!("adding it to a handset {handset_in}: {ms:.0} ms, peak {:.0} MB", handset.peak_mb()?);
        handset.check_lists(&stall, size).await?;
    }

    let handset = Handset::start(&program, &stall).await?;
    println!("\n| call | the handset's processor time, ms | answer, kB |\n|---|--:|--:|");
    measure_pages(&handset, &stall, size).await?;
    measure_commands(&handset, &program, &stall).await?;
    drop(handset);
    measure_shelf(&program, &stall, backup).await
}
