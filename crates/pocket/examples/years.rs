//! `years FOLDER` has one of 4,000 members use a pocket handset until it is full, for `scripts/pocket --years`. It says how the
//! flash fills and wears, and leaves `exchange.bin`, and the flash after a year and at the end as `year.flash` and `full.flash`.
#![allow(dead_code, reason = "the tests' modules have more than this needs")]

#[path = "../tests/pocket/chip.rs"]
mod chip;
#[path = "../tests/pocket/routine.rs"]
mod routine;
#[path = "../tests/pocket/valley.rs"]
mod valley;

use std::error::Error;
use std::fs;
use std::path::PathBuf;

use harrow_pocket::SECTOR_BYTES;
use harrow_pocket::hand::Hand;
use harrow_pocket::store::Store;
use valley::Valley;

const MEMBERS: usize = 4000;
const SECTORS: usize = (11 << 20) / SECTOR_BYTES;

fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("give a folder")?);
    fs::create_dir_all(&folder)?;
    let mut valley = Valley::among(MEMBERS, SECTORS).recover_ada()?;
    fs::write(folder.join("exchange.bin"), valley.exchange_file)?;
    for day in 1.. {
        let stuck = routine::live_a_day(&mut valley, day).err();
        if stuck.is_some() || day % 365 == 0 || day == 30 {
            let (cells, store) = (valley.chip().0.borrow().clone(), Store::open(Box::new(valley.chip()))?);
            let erasures: u32 = cells.erasures.iter().sum();
            println!(
                "day {day}: {} kB of rows, {erasures} erasures of {SECTORS} sectors",
                store.bytes() / 1000
            );
            if stuck.is_some() || day == 365 {
                fs::write(folder.join(if day == 365 { "year.flash" } else { "full.flash" }), cells.bytes)?;
            }
        }
        if let Some(stuck) = stuck {
            return if valley.look()?.status == "Off the air" { Ok(()) } else { Err(stuck.into()) };
        }
    }
    Ok(())
}
