//! What one keeper, or the air, saw. A diary is only ever added to, so after a power cut it also says
//! where its keeper had got to.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use harrow_base::disk::Disk;
use harrow_base::radio::Tuning;
use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_daemon::{Lag, sync_parent};
use harrow_node::Notice;
use serde::{Deserialize, Serialize};

use crate::process::Usage;

/// Every time is the scenario's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Line {
    /// `is_redated` if its own date was moved to the edge of an outage or a backup.
    Saw {
        number: u64,
        at: Time,
        is_redated: bool,
        notice: Notice,
    },
    Played {
        steps: usize,
        cursor: u64,
        not_before: Time,
    },
    Audited {
        audit: usize,
        at: Time,
        disk: Disk,
    },
    Balance {
        at: Time,
        member: MemberId,
        amount: i128,
        is_checked: bool,
    },
    Used(Usage),
    Sent {
        at: Time,
        node: u32,
        tuning: Tuning,
        bytes: u16,
    },
    /// The medium turned a frame down for breaking the band's rules.
    Refused,
    /// The last line. The air has no node, and so no lag but its own.
    Closed {
        own_lag: Lag,
        node_lag: Lag,
    },
    /// A handset found a channel clear, and its frame reached the air this much later. In the simulator that takes no time.
    /// A rehearsal with a real-time stretch notes it only there.
    Reacted {
        at: Time,
        after: Duration,
    },
}

pub struct Diary {
    file: File,
    is_durable: bool,
}

impl Diary {
    /// Carries on from the last whole line, and returns the lines so far. A durable diary syncs each one.
    pub fn open(path: &Path, is_durable: bool) -> Result<(Self, Vec<Line>)> {
        let open = || {
            let file = File::options().create(true).append(true).open(path)?;
            let (lines, length) = parse(&fs::read(path)?);
            file.set_len(length)?;
            if is_durable {
                sync_parent(path)?;
            }
            std::io::Result::Ok((Self { file, is_durable }, lines))
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Vec<Line>> {
        Ok(parse(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?).0)
    }

    pub fn write(&mut self, line: &Line) -> Result<()> {
        let written = self.file.write_all(&postcard::to_allocvec_cobs(line).expect("a line is plain data"));
        written
            .and_then(|()| if self.is_durable { self.file.sync_data() } else { Ok(()) })
            .context("cannot write the run's record: make room on the disk")
    }
}

/// Whether it begins with a whole line, or with the zeros that a power cut can leave.
pub fn is_diary(file: &[u8]) -> bool {
    let first = file.split_inclusive(|&byte| byte == 0).next().unwrap_or_default();
    !parse(first).0.is_empty() || file.iter().all(|&byte| byte == 0)
}

/// The whole lines, and how many bytes they take.
fn parse(bytes: &[u8]) -> (Vec<Line>, u64) {
    let (mut lines, mut length) = (Vec::new(), 0);
    for piece in bytes.split_inclusive(|&byte| byte == 0).filter(|piece| piece.ends_with(&[0])) {
        let Ok(line) = postcard::from_bytes_cobs(&mut piece.to_vec()) else { break };
        lines.push(line);
        length += piece.len() as u64;
    }
    (lines, length)
}
