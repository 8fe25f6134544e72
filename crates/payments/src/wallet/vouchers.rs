//! Getting a paying ward's voucher to the member's own witnesses. One voucher serves several members of that ward, so
//! whoever fetched it also calls it out at the market, and the others then need show nothing.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, Urgency, WardId};

use crate::message::{Message, Request};
use crate::papers::{Endorsed, Record, Voucher};
use crate::query::{Query, ask};
use crate::turn::Turn;

#[derive(Default)]
pub struct Vouchers {
    /// Each ward's that proves the most.
    best: BTreeMap<WardId, Endorsed<Voucher>>,
    /// With the sum that would answer it.
    asked: BTreeMap<WardId, (i128, Query)>,
}

impl Vouchers {
    pub fn best(&self, ward: WardId) -> Option<&Endorsed<Voucher>> {
        self.best.get(&ward)
    }

    /// Asks the ward for a voucher of more than this sum. Returns how often it has been asked so far.
    pub fn want(&mut self, now: Time, ward: WardId, above: i128) -> u16 {
        let (_, query) = self.asked.entry(ward).or_insert((above, Query::at(now)));
        query.hurry(now);
        query.tries()
    }

    pub fn tries(&self, ward: WardId) -> u16 {
        self.asked.get(&ward).map_or(0, |(_, query)| query.tries())
    }

    /// Once no payment waits, a question that has been sent is not repeated. Its answer is still taken.
    pub fn stop_asking(&mut self) {
        self.asked.retain(|_, (_, query)| query.tries() == 0);
    }

    pub fn due(&self) -> Option<Time> {
        self.asked.values().map(|(_, query)| query.due).min()
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, member: MemberId) {
        for (&ward, (_, query)) in &mut self.asked {
            query.poll(turn).inspect(|&attempt| ask(turn, ward, Request::Voucher(member), attempt));
        }
    }

    /// Says whether it is true, and the best so far. One that comes from a witness is passed on.
    pub fn hear(
        &mut self,
        turn: &mut Turn,
        from: Address,
        member: MemberId,
        voucher: &Endorsed<Voucher>,
    ) -> bool {
        let (sum, home) = (voucher.body.sum_for(member), turn.charter.member(member).ward);
        let is_better =
            voucher.ward != home && sum > self.best(voucher.ward).map_or(0, |it| it.body.sum_for(member));
        if !is_better || voucher.verify(turn.charter, turn.verifier).is_none() {
            return false;
        }
        self.best.insert(voucher.ward, voucher.clone());
        self.asked.retain(|&ward, &mut (above, _)| ward != voucher.ward || sum <= above);
        if matches!(from, Address::Relay(_)) && voucher.body.lines[0].0 == member {
            let show = Message::Show { record: Record::Voucher(voucher.clone()) };
            turn.send(Address::Ward(home), Urgency::Payment, &show);
            if voucher.body.lines.len() > 1 && turn.carrier.is_in_crowd() {
                turn.send(Address::Nearby, Urgency::Payment, &show);
            }
        }
        true
    }
}
