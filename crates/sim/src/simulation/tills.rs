//! What a stallholder does at the till: opens sales for the scenario's payments, and refunds some of them.

use std::collections::BTreeMap;

use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_node::pairing::{SALES, Sale, Till};
use harrow_node::{PaidFor, Purchase, Refunds, Request, SaleTerms};
use harrow_scenario::{Action, Event, NodeId, is_remittance};
use harrow_tape::Entry;

use super::Simulation;
use crate::Watcher;
use crate::mischief::Offer;
use crate::station::Machine;

/// The part of a run that its scenario could not say in advance.
#[derive(Default)]
pub struct Trade {
    /// Every sale that was opened, whatever became of its disk.
    pub sales: BTreeMap<RequestId, Sale>,
    /// The payments that were keyed in for a sale. Each has its sale's id.
    pub purchases: Vec<RequestId>,
    /// The refunds that were keyed in.
    pub refunds: Vec<Event>,
}

impl<W: Watcher> Simulation<'_, W> {
    pub fn trade(&self) -> &Trade {
        &self.trade
    }

    /// What the member's till shows, unless their handset is off.
    pub fn till(&self, seller: MemberId) -> Option<Till> {
        let id = self.scenario.handset_of(seller);
        Some(self.handset(id)?.till(seller, self.sales_on(id), |_, _| true))
    }

    fn sales_on(&self, id: NodeId) -> Vec<Sale> {
        let sales: BTreeMap<_, _> = SALES.load(&self.stations[id.index()].disk).unwrap_or_default();
        sales.into_values().collect()
    }

    pub(super) fn sell(&mut self, node: NodeId, Offer { id, seller, amount }: Offer) {
        let station = &mut self.stations[node.index()];
        let clock = station.clock(self.now);
        if station.running().is_some() {
            station.record(clock, |_| Entry::Sale { id, seller, amount });
        }
        let Some(Machine::Handset(handset)) = station.running() else { return };
        let Some(sale) = handset.open_sale(clock, SaleTerms::new(id, seller, amount)) else { return };
        handset.save_sale(clock, &sale, None);
        let started = station.started;
        self.drive(node);
        // A till that stopped dead has shown no code.
        let is_shown = self.handset(node).is_some() && self.stations[node.index()].started == started;
        self.trade.sales.extend(is_shown.then_some((id, sale)));
    }

    /// The payee rings up a sale, unless a prank has, and the customer reads its number off the code. A payee whose handset
    /// is off is paid by name.
    pub(super) fn name_sale(&mut self, request: &Request) -> Request {
        let mut request = request.clone();
        let Request::Pay(id, purchase @ Purchase { paid_for: PaidFor::Anything, .. }) = &mut request else {
            return request;
        };
        if !self.trade.sales.contains_key(id) && purchase.payer != purchase.payee && !is_remittance(purchase)
        {
            let offer = Offer { id: *id, seller: purchase.payee, amount: purchase.amount };
            self.sell(self.scenario.handset_of(offer.seller), offer);
        }
        if let Some(sale) = self.trade.sales.get(id) {
            purchase.paid_for = PaidFor::Sale(sale.number);
            self.trade.purchases.push(*id);
        }
        request
    }

    /// Presses the button beside every taking from this customer.
    pub(super) fn refund(&mut self, node: NodeId, seller: MemberId, customer: MemberId) {
        let takings = self.handset(node).map(|handset| handset.takings()).unwrap_or_default();
        for taking in takings.iter().filter(|it| (it.payee, it.payer) == (seller, customer)) {
            let Some(Machine::Handset(handset)) = self.stations[node.index()].running() else { return };
            if !Refunds::among(handset.payments()).of(taking).is_empty() || handset.may_have_refunded(taking)
            {
                continue;
            }
            let (id, paid_for) = (RequestId(self.trade.refunds.len() as u64), PaidFor::Refund(taking.seq));
            let (amount, note) = (taking.amount, "Refund".into());
            let request =
                Request::Pay(id, Purchase { payer: seller, payee: customer, amount, note, paid_for });
            self.trade.refunds.push(Event { at: self.now, action: Action::Request(node, request.clone()) });
            self.stations[node.index()].waiting.push_back(request);
            self.key_in(node);
        }
    }
}
