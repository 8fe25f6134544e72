//! The disks of a market of the last release, with one row changed before the upgrade or after it. Each is refused, or
//! its node starts. The rows include the airtime log, and the mark's memory holds the input too.
#![no_main]

use std::fs;
use std::process::Command;
use std::sync::{Arc, LazyLock};

use harrow_base::disk::Disk;
use harrow_base::{Start, Time};
use harrow_daemon::format::{STEPS, upgrade};
use harrow_daemon::{Folder, MarkMemory, Remains, relay_of};
use harrow_fuzz::Credulous;
use harrow_node::{Atlas, Boot, Handset, Node, Output, Owner, Relay};
use tempfile::TempDir;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/daemon/tests/formats/15-market.tar.gz");
const FORMAT: u32 = 15;

fn now() -> Time {
    Time::from_secs_f64(100_000.0)
}

type Starter = Box<dyn Fn(&Disk) -> Option<Box<dyn Node>> + Send + Sync>;

struct Kept {
    start: Starter,
    old: Disk,
    /// After the upgrade and a start.
    new: Disk,
}

static NODES: LazyLock<Vec<Kept>> = LazyLock::new(|| {
    let files = TempDir::new().unwrap();
    assert!(Command::new("tar").args(["-xf", ARCHIVE, "-C"]).arg(files.path()).status().unwrap().success());
    let keep = |name| {
        let folder = Folder::at(files.path().join("nodes").join(name));
        let old = Remains::of(&fs::read(folder.database()).unwrap()).rows;
        let mut new = upgrade(old.clone(), FORMAT, STEPS).unwrap();
        let start = starter(&folder, &new);
        let mut node = start(&new).expect("a sound disk opens");
        while let Some(Output::Save(writes)) = node.poll_output(now()) {
            writes.apply_to(&mut new);
        }
        Kept { start, old, new }
    };
    ["r0", "sam", "ann", "bob", "farm"].map(keep).into()
});

fn starter(folder: &Folder, disk: &Disk) -> Starter {
    let (charter, keys) = (folder.charter().unwrap(), folder.keys().unwrap());
    let secrets = Vec::from_iter(keys.secrets().map(|(name, secret)| (charter.named(name), secret)));
    let relay = relay_of(folder, &charter).ok();
    let charter = harrow_node::latest_charter(&charter, &Credulous, [disk]).unwrap_or(charter);
    let atlas = Arc::new(Atlas::new(Arc::new(charter)));
    Box::new(move |disk| {
        let (atlas, verifier) = (atlas.clone(), Arc::new(Credulous));
        let boot = Boot { atlas, verifier, disk, start: Start::Resume, entropy: [1; 32], now: now() };
        Some(match &relay {
            Some((id, secret)) => Box::new(Relay::new(boot, *id, secret.clone()).ok()?),
            None => {
                let members =
                    secrets.iter().map(|(member, secret)| (member.unwrap(), secret.clone())).collect();
                Box::new(Handset::new(boot, Owner::Household { members, forwards: true }).ok()?)
            }
        })
    })
}

/// It picks a table first, so that one of a single row has its turn.
fn changed(disk: &Disk, [table, row]: [u8; 2], flips: &[u8]) -> Disk {
    let mut tables = Vec::from_iter(disk.keys().map(|key| key[0]));
    tables.dedup();
    let rows = Vec::from_iter(disk.iter().filter(|it| it.0[0] == tables[usize::from(table) % tables.len()]));
    let (key, value) = rows[usize::from(row) % rows.len()];
    let mut value = value.to_vec();
    value.resize(value.len().max(flips.len()), 0);
    value.iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
    let mut disk = disk.clone();
    disk.insert(key, value);
    disk
}

fn read_mark(bytes: &[u8]) {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("memory"), bytes).unwrap();
    let memory = MarkMemory::new(folder.path(), Some("memory".as_ref()), None).unwrap();
    assert!(memory.read().unwrap().is_none_or(|mark| bytes.starts_with(&mark.0)));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let &[which, table, row, ref flips @ ..] = input else { return };
    let Kept { start, old, new } = &NODES[usize::from(which) % NODES.len()];
    let disk = match which {
        ..128 => upgrade(changed(old, [table, row], flips), FORMAT, STEPS),
        128..255 => Ok(changed(new, [table, row], flips)),
        255 => return read_mark(flips),
    };
    if let Some(mut node) = disk.ok().and_then(|disk| start(&disk)) {
        node.handle_timeout(now());
        while node.poll_output(now()).is_some() {}
    }
});
