//! The bytes that an hour's demand sends between places. Every size has its frame's overhead in it.

use std::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::{QUORUM, SEATS, SiteId};

use crate::demand::Demand;
use crate::valley::{Hop, Valley};

const TEXT_BYTES: f64 = 50.0;
const ACK_BYTES: f64 = 15.0;
const EMPTY_BATCH_BYTES: f64 = 70.0;
const ORDER_BYTES: f64 = 6.0;
const VOTE_BYTES: f64 = 75.0;
const CERTIFICATE_BYTES: f64 = 130.0;
const RECEIPT_BYTES: f64 = 35.0;
/// A batch leaves when it is this old or this full, as it does at a busy market.
const BATCH_WAIT: Duration = Duration::from_secs(80);
const BATCH_ORDERS_MAX: usize = 28;

/// Any one of these sites.
pub type Among = Vec<usize>;

/// Bytes, by where they start and where they end.
#[derive(Default)]
pub struct Streams(pub BTreeMap<Among, BTreeMap<Among, f64>>);

impl Streams {
    pub fn of(valley: &Valley, hops: &[Vec<Hop>], demand: &Demand) -> Self {
        let mut streams = Self::default();
        for &(sender, recipient) in &demand.texts {
            let (sender, recipient) = ([valley.site(sender)], [valley.site(recipient)]);
            streams.add(&sender, &recipient, TEXT_BYTES);
            streams.add(&recipient, &sender, ACK_BYTES);
        }
        // These cost the relays nothing where the payee is in earshot.
        for payment in &demand.payments {
            let (payer, payee) = ([valley.site(payment.spot)], [valley.site(payment.payees_spot)]);
            streams.add(&payer, &payee, CERTIFICATE_BYTES);
            streams.add(&payee, &payer, RECEIPT_BYTES);
        }
        for ((ward, gathering), times) in gatherings(valley, demand) {
            let batches = count_batches(&times) as f64;
            let orders = batches * EMPTY_BATCH_BYTES + times.len() as f64 * ORDER_BYTES;
            let seats = valley.wards[ward].seats.map(|seat| seat.index());
            streams.add(&gathering, &seats, orders);
            streams.add(&seats, &gathering, batches * VOTE_BYTES);
            // The seats take turns to repeat the batch and to pass votes on, each to a near neighbour.
            let share = (orders + batches * VOTE_BYTES * QUORUM as f64) / SEATS as f64;
            for seat in seats {
                let mut others: Vec<_> = seats.into_iter().filter(|&other| other != seat).collect();
                let cost = |to| {
                    hops[seat].iter().find(|hop| hop.to == to).map_or(f64::MAX, |hop| hop.seconds_per_byte)
                };
                others.sort_by(|&a, &b| cost(a).total_cmp(&cost(b)));
                for &neighbour in &others[..2] {
                    streams.add(&[seat], &[neighbour], share / 2.0);
                }
            }
        }
        streams
    }

    pub fn add(&mut self, from: &[usize], to: &[usize], bytes: f64) {
        *self.0.entry(from.into()).or_default().entry(to.into()).or_default() += bytes;
    }
}

/// The times of the payments that can share batches: those of one ward at one market or one spot.
pub fn gatherings(valley: &Valley, demand: &Demand) -> BTreeMap<(usize, Among), Vec<Time>> {
    let markets = valley.survey.markets();
    let mut gatherings: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for payment in &demand.payments {
        let site = valley.site(payment.spot);
        let market = markets.iter().find(|spots| spots.contains(&SiteId::at(site)));
        let place = market.map_or(vec![site], |spots| spots.iter().map(|spot| spot.index()).collect());
        let ward = valley.wards.iter().position(|ward| ward.members.binary_search(&payment.payer).is_ok());
        gatherings.entry((ward.expect("every member is in a ward"), place)).or_default().push(payment.at);
    }
    gatherings
}

fn count_batches(mut times: &[Time]) -> usize {
    let mut batches = 0;
    while let Some(&first) = times.first() {
        times = &times[times.partition_point(|&at| at < first + BATCH_WAIT).min(BATCH_ORDERS_MAX)..];
        batches += 1;
    }
    batches
}
