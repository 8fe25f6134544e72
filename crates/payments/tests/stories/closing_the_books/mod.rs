//! What holds once a ward has dropped its old certificates.

mod earlier_releases;
mod false_dates;
mod lagging_charters;
mod old_requests;
mod skipping;
mod wards;

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::{certificates, closed_books};
use harrow_ledger::papers::ClosedBooks;
use harrow_payments::wallet::Outcome::{Completed, Refused};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::exchange::*;

pub const DAY_S: u64 = 86_400;
pub const WEEK_S: u64 = 7 * DAY_S;

/// Thirty payments of 10, each in a batch of its own.
pub fn trade(exchange: &mut Exchange, payer: MemberId, payee: MemberId) {
    for _ in 0..30 {
        exchange.pay(payer, payee, 10);
        exchange.wait_s(100);
    }
}

pub fn closed(exchange: &Exchange, relay: Address) -> Option<ClosedBooks> {
    closed_books(&exchange.disks[&relay]).unwrap().pop()
}

pub fn held(exchange: &Exchange, relay: Address) -> usize {
    certificates(&exchange.disks[&relay]).unwrap().len()
}

/// The member can spend all but nothing more than this.
pub fn assert_can_spend(exchange: &mut Exchange, member: MemberId, sum: u64) {
    let requests = [sum, 1].map(|sum| exchange.pay(member, DAN, sum));
    exchange.settle();
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Some(Completed), Some(Refused)]);
}

fn a_week_after_trade() -> Exchange {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange
}

fn with_a_backup_thirty_behind() -> (Exchange, Disk) {
    let mut exchange = Exchange::in_use();
    let backup = exchange.copy_disk(ANN);
    trade(&mut exchange, ANN, BEN);
    (exchange, backup)
}

pub fn set_clocks(exchange: &mut Exchange, time: Time) {
    exchange.now = time;
    Vec::from_iter(exchange.disks.keys().copied()).into_iter().for_each(|it| exchange.switch_on(it));
}

/// The node restarts with it.
pub fn put_row<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned>(
    exchange: &mut Exchange,
    node: Address,
    table: Table<K, V>,
    key: &K,
    value: &V,
) {
    let mut writes = Writes::default();
    table.put(&mut writes, key, value);
    writes.apply_to(exchange.disks.get_mut(&node).unwrap());
    exchange.switch_on(node);
}

/// Ann keys in 500 for Cat so many times, and they are pending when the backup is made.
fn pay_and_back_up(exchange: &mut Exchange, times: usize) -> (Vec<RequestId>, Disk) {
    let requests = (0..times).map(|_| exchange.pay(ANN, CAT, 500)).collect();
    (requests, exchange.copy_disk(ANN))
}

fn restore_and_settle(exchange: &mut Exchange, backup: Disk) {
    exchange.notices.clear();
    exchange.settle_from(ANN, backup);
}
