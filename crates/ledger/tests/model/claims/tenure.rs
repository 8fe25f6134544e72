//! Handsets with one key that are replaced, found again, restarted, rolled back unawares and taken back, under the real
//! [`Title`]. Does only the last to take over pay, and does no handset win the account back unless its member chose it?
//!
//! The ward is taken to do what `safety.rs` checks: one order for each number, and only the last claimant's.

use harrow_charter::Tenancy;
use harrow_ledger::rules::Seq;
use harrow_ledger::wallet::{Passed, Title};

use super::search;
use crate::more_rounds;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// As if a takeover were any other order that the disk has forgotten.
    ATakeoverIsAnsweredWithAnother,
    AnOldImageReplacesWhateverItMeets,
    AChoiceOutlivesTheClaim,
    LostHistoryIsTakenToHoldNoTakeover,
    /// A page of history skips a takeover, as it does the orders that concern nobody.
    ATakeoverIsNotListed,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    title: Title,
    next: Seq,
    /// Only the model knows this. The disk may replace the takeovers before this number: those that it had passed, or that
    /// were there when it first reached the head after its member chose it. `None` until then.
    may_replace: Option<Seq>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Device {
    disk: Disk,
    has_epoch: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    /// Whether each order takes over.
    history: Vec<bool>,
    devices: [Device; 2],
    image: Option<Disk>,
}

impl Disk {
    fn chosen(self) -> Self {
        Self { title: self.title.chosen(), may_replace: None, ..self }
    }

    fn pass(&mut self, passed: Passed, fault: Fault) {
        self.title = match (fault, passed) {
            (Fault::ATakeoverIsAnsweredWithAnother, Passed::Takeover) => self.title.after(Passed::Forgotten),
            (Fault::AnOldImageReplacesWhateverItMeets, Passed::Forgotten) => self.title.chosen(),
            _ => self.title.after(passed),
        };
        self.next += 1;
    }
}

fn check(orders: usize, fault: Fault) -> Result<usize, usize> {
    let first = Device { disk: Disk { may_replace: Some(0), ..Disk::default() }, has_epoch: true };
    let blank = Device { disk: Disk::default().chosen(), has_epoch: false };
    search(World { devices: [first, blank], ..World::default() }, |world, after| {
        let head = world.history.len() as Seq;
        let last_takeover = world.history.iter().rposition(|&it| it).map_or(0, |seq| seq as Seq + 1);
        let mut is_sound = true;
        for (own, &Device { disk, has_epoch }) in world.devices.iter().enumerate() {
            let mut step = |change: &dyn Fn(&mut World)| {
                after.push(world.clone());
                change(after.last_mut().unwrap());
            };
            let restart = |disk| move |it: &mut World| it.devices[own] = Device { disk, has_epoch: false };
            let tenancy = disk.title.tenancy();
            step(&|it| it.image = Some(disk));
            for disk in [disk, disk.chosen(), blank.disk].into_iter().chain(world.image) {
                step(&restart(disk));
            }
            if let Some(&takes_over) = world.history.get(disk.next as usize) {
                let seen = if takes_over { Passed::Takeover } else { Passed::Forgotten };
                let is_ignored = fault == Fault::LostHistoryIsTakenToHoldNoTakeover;
                for passed in [seen, if is_ignored { Passed::Forgotten } else { Passed::Takeover }] {
                    let mut disk = disk;
                    disk.pass(passed, fault);
                    step(&restart(disk));
                }
                // The account's last order is always listed.
                if disk.next + 1 < head && (!takes_over || fault == Fault::ATakeoverIsNotListed) {
                    step(&restart(Disk { next: disk.next + 1, ..disk }));
                }
            } else if !has_epoch {
                step(&|it| {
                    it.devices.iter_mut().for_each(|it| it.has_epoch = false);
                    let device = &mut it.devices[own];
                    (device.has_epoch, device.disk.may_replace) = (true, disk.may_replace.or(Some(head)));
                    if fault != Fault::AChoiceOutlivesTheClaim {
                        device.disk.title = disk.title.at_head();
                    }
                });
            } else if tenancy != Tenancy::StoodDown && world.history.len() < orders {
                is_sound &= Some(last_takeover) <= disk.may_replace;
                is_sound &= !matches!(tenancy, Tenancy::Holds(it) if it.takeover != last_takeover);
                step(&|it| {
                    let disk = &mut it.devices[own].disk;
                    it.history.push(tenancy == Tenancy::TakingOver);
                    if tenancy == Tenancy::TakingOver {
                        disk.title = disk.title.after(Passed::OwnTakeover(head));
                    }
                    (disk.next, disk.may_replace) = (head + 1, Some(head + 1));
                });
            }
            // A disk that its member has just chosen is never left standing down.
            is_sound &= disk.may_replace.is_some() || tenancy == Tenancy::TakingOver;
        }
        is_sound
    })
}

#[test]
fn only_the_last_handset_to_take_over_pays_and_none_wins_the_account_back_unasked() {
    let orders = 3 + usize::from(more_rounds());
    println!(
        "tenure, 2 devices and an image, {orders} orders: {} states",
        check(orders, Fault::None).unwrap()
    );
}

#[test]
fn each_planted_fault_is_found() {
    use Fault::*;
    for fault in [
        ATakeoverIsAnsweredWithAnother,
        AnOldImageReplacesWhateverItMeets,
        AChoiceOutlivesTheClaim,
        LostHistoryIsTakenToHoldNoTakeover,
        ATakeoverIsNotListed,
    ] {
        println!("tenure, {fault:?}: broken after {} steps", check(3, fault).unwrap_err());
    }
}
