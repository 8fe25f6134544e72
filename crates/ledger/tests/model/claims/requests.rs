//! Requests for the same sum to the same payee, on devices that restart, are rolled back unawares and are copied.
//! Does each request end once, and does every disk read its fate rightly from the account's history?
//!
//! The ward is taken to do what `safety.rs` checks: one order for each number, and none below a certified claim.
//! A payment and a void are named alike, so the model does not tell them apart.

use harrow_charter::MemberId;
use harrow_ledger::papers::{self, Deed, Reason};
use harrow_ledger::rules::{Round, Seq};
use harrow_ledger::wallet::Epoch;

use super::search;
use crate::more_rounds;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    TheEpochOutlivesARestart,
    APlainOrderIsKnownByItsNumberAlone,
    ADeviceSkipsHistoryForRequestsOfThisRun,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Order {
    /// The round in which it was first signed, if it heads its chain, and otherwise 0.
    round: Round,
    has_id: bool,
    /// What it was signed for. A reader sees this only if it `has_id`.
    request: u8,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    next: Seq,
    /// Of the order before `next`.
    epoch: Epoch,
    /// Each pending request, and the epoch and number that it was given when it was keyed in.
    queue: Vec<(u8, Option<(Epoch, Seq)>)>,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Device {
    disk: Disk,
    owned: Option<Epoch>,
    has_signed: bool,
    has_inherited: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    history: Vec<Order>,
    direct: Round,
    in_flight: Vec<Vec<Order>>,
    devices: Vec<Device>,
    backup: Device,
    keyed: u8,
    claims: u8,
}

fn check(devices: usize, requests: u8, claims: u8, fault: Fault) -> Result<usize, usize> {
    let restarted = |it: &Device| Device {
        disk: it.disk.clone(),
        owned: it.owned.filter(|_| fault == Fault::TheEpochOutlivesARestart),
        has_signed: it.has_signed && fault == Fault::TheEpochOutlivesARestart,
        has_inherited: fault == Fault::ADeviceSkipsHistoryForRequestsOfThisRun && !it.disk.queue.is_empty(),
    };
    search(World { devices: vec![Device::default(); devices], ..World::default() }, |world, after| {
        let ends = |request| world.history.iter().filter(|it| it.request == request).count();
        let mut is_sound = (0..requests).all(|request| ends(request) <= 1);
        let mut step = |change: &mut dyn FnMut(&mut World)| {
            let mut next = world.clone();
            change(&mut next);
            next.devices.sort();
            after.push(next);
        };
        for chain in &world.in_flight {
            // The rest of any chain with that head can still be certified, whether or not its signer lives.
            let rest = world.in_flight.iter().filter(|it| it[0] == chain[0] && it.len() > 1);
            let rest = Vec::from_iter(rest.map(|it| it[1..].to_vec()));
            step(&mut |it| {
                it.history.push(chain[0]);
                (it.direct, it.in_flight) = (0, rest.clone());
            });
        }
        let head = world.history.len() as Seq;
        for (own, device @ Device { disk, owned, .. }) in world.devices.iter().enumerate() {
            step(&mut |it| it.backup = restarted(device));
            for from in [device, &world.backup, &Device::default()] {
                step(&mut |it| it.devices[own] = restarted(from));
            }
            if world.keyed < requests {
                let place = owned.map(|epoch| (epoch, disk.next + disk.queue.len() as Seq));
                step(&mut |it| {
                    (_, it.keyed) = (it.devices[own].disk.queue.push((it.keyed, place)), it.keyed + 1)
                });
            }
            if disk.next == head && world.claims < claims {
                step(&mut |it| {
                    (it.claims, it.direct, it.in_flight) = (it.claims + 1, it.direct + 1, Vec::new());
                    (it.devices[own].owned, it.devices[own].has_signed) =
                        (Some(Epoch::Claimed(head, it.direct)), false);
                });
            }
            for (length, epoch) in (1..=disk.queue.len()).filter_map(|it| Some((it, (*owned)?))) {
                let round = epoch.round_at(disk.next);
                let chain = Vec::from_iter((disk.next..).zip(&disk.queue[..length]).map(
                    |(seq, &(request, place))| {
                        let round = if seq == disk.next { round } else { 0 };
                        Order { round, has_id: place != Some((epoch, seq)), request }
                    },
                ));
                let is_live = (disk.next, round) == (head, world.direct) && !world.in_flight.contains(&chain);
                if !device.has_signed {
                    step(&mut |it| {
                        it.in_flight.extend(is_live.then(|| chain.clone()));
                        it.devices[own].has_signed = true;
                    });
                }
            }
            let Some(order) = world.history.get(disk.next as usize) else { continue };
            let void = papers::Order::plain(MemberId(0), disk.next, Deed::Void(Reason::Fence));
            let epoch = disk.epoch.after(&papers::Order { round: order.round, ..void });
            let is_it = |&(request, place): &(u8, Option<(Epoch, Seq)>)| match fault {
                Fault::ADeviceSkipsHistoryForRequestsOfThisRun
                    if owned.is_none() && !device.has_inherited =>
                {
                    false
                }
                _ if order.has_id => order.request == request,
                Fault::APlainOrderIsKnownByItsNumberAlone => place.is_some_and(|it| it.1 == disk.next),
                _ => place == Some((epoch, disk.next)),
            };
            is_sound &= disk.queue.iter().all(|it| is_it(it) == (it.0 == order.request));
            step(&mut |it| {
                let it = &mut it.devices[own];
                it.disk.queue.retain(|it| !is_it(it));
                (it.disk.next, it.disk.epoch, it.has_signed) = (disk.next + 1, epoch, false);
                it.owned = owned.filter(|&it| it == epoch);
            });
        }
        is_sound
    })
}

#[test]
fn a_request_ends_once_and_every_disk_reads_its_fate_rightly() {
    println!("requests, 1 device, 3 requests, 3 claims: {} states", check(1, 3, 3, Fault::None).unwrap());
    println!("requests, 2 devices, 2 requests, 3 claims: {} states", check(2, 2, 3, Fault::None).unwrap());
    if more_rounds() > 0 {
        println!(
            "requests, 2 devices, 3 requests, 3 claims: {} states",
            check(2, 3, 3, Fault::None).unwrap()
        );
    }
}

#[test]
fn each_planted_fault_is_found() {
    use Fault::*;
    for fault in [
        TheEpochOutlivesARestart,
        APlainOrderIsKnownByItsNumberAlone,
        ADeviceSkipsHistoryForRequestsOfThisRun,
    ] {
        println!("requests, {fault:?}: broken after {} steps", check(2, 2, 3, fault).unwrap_err());
    }
}
