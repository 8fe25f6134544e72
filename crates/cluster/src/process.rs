//! Child processes that cannot outlive the rehearsal, however it ends.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, anyhow};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

/// Tells a child which process it must not outlive.
const PARENT: &str = "HARROW_PARENT";
/// Linux's unit of processor time in `/proc`.
const TICKS_PER_S: f64 = 100.0;

/// What a process has cost. Known on Linux only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub peak_kib: u64,
    pub cpu_s: f64,
}

/// It is killed when this is dropped.
pub(crate) struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// Runs this same program. Its own process group keeps Ctrl-C from reaching it before its keeper.
    pub fn start(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>, log: PathBuf) -> Result<Self> {
        let file = File::options().create(true).append(true).open(&log);
        let file = file.with_context(|| format!("cannot write {}", log.display()))?;
        let mut command = Command::new(own_program()?);
        command.arg0("harrow").args(arguments).env(PARENT, std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(file).process_group(0).kill_on_drop(true);
        Ok(Self { child: command.spawn().context("cannot start a process: raise `ulimit -u`")?, log })
    }

    /// Waits for it to print something.
    pub async fn first_word(&mut self) -> Result<()> {
        match self.child.stdout.as_mut().context("its output is gone")?.read_u8().await {
            Ok(_) => Ok(()),
            Err(_) => Err(self.death().await),
        }
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(id) = self.child.id() {
            // It fails only if the process has just died, which `death` reports.
            let _ = kill(Pid::from_raw(id.cast_signed()), signal);
        }
    }

    pub async fn stop(mut self, signal: Signal) -> Result<()> {
        self.signal(signal);
        self.child.wait().await?;
        Ok(())
    }

    /// Waits for it to die of its own accord, which it never should.
    pub async fn death(&mut self) -> anyhow::Error {
        let how = self.child.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
        let said = fs::read_to_string(&self.log).unwrap_or_default();
        anyhow!("a process died ({how}), and {} says:\n{}", self.log.display(), said.trim_end())
    }

    pub fn usage(&self) -> Option<Usage> {
        let id = self.child.id()?;
        let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
        let peak_kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
        let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        Some(Usage {
            peak_kib,
            cpu_s: ticks.filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS_PER_S,
        })
    }
}

/// On Linux, the very program that is running, even if it has since been rebuilt.
fn own_program() -> Result<PathBuf> {
    let running = Path::new("/proc/self/exe");
    Ok(if running.exists() { running.into() } else { std::env::current_exe()? })
}

/// If a rehearsal started this process, sees to it that the two die together.
pub fn follow_parent() {
    let Some(parent) = std::env::var(PARENT).ok().and_then(|id| id.parse::<u32>().ok()) else { return };
    let leave_if_orphaned = move || {
        if std::os::unix::process::parent_id() != parent {
            std::process::exit(1);
        }
    };
    // Only the kernel can end a process that is frozen.
    #[cfg(target_os = "linux")]
    if nix::sys::prctl::set_pdeathsig(Signal::SIGKILL).is_ok() {
        let _ = nix::sys::prctl::set_name(c"harrow");
        return leave_if_orphaned();
    }
    std::thread::spawn(move || {
        loop {
            leave_if_orphaned();
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    });
}

/// The threads that look after a rehearsal's sockets, with as many open files as the system allows.
pub fn runtime() -> Result<tokio::runtime::Runtime> {
    if let Ok((_, most)) = getrlimit(Resource::RLIMIT_NOFILE) {
        // A small valley gets by without.
        let _ = setrlimit(Resource::RLIMIT_NOFILE, most, most);
    }
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?)
}
