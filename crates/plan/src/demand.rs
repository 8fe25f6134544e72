//! What members ask for in the scenario's busiest hour, and where they stand when they do.

use harrow_base::{Duration, Time};
use harrow_charter::{MemberId, SiteId};
use harrow_node::Request;
use harrow_scenario::{Action, Scenario};

use crate::valley::Spot;

#[derive(Clone)]
pub struct Demand {
    pub from: Time,
    pub payments: Vec<Payment>,
    /// Where the sender and the recipient are.
    pub texts: Vec<(Spot, Spot)>,
    /// Where each node stands at the end of the hour.
    pub sites: Vec<SiteId>,
}

#[derive(Clone)]
pub struct Payment {
    pub at: Time,
    pub payer: MemberId,
    pub spot: Spot,
    pub payees_spot: Spot,
}

impl Demand {
    /// The hour with the most texts and the hour with the most payments. An hour is the band's duty
    /// window: the time over which a relay's airtime is counted.
    pub fn peaks(scenario: &Scenario) -> [Self; 2] {
        [
            Self::with_most(scenario, |action| matches!(action, Action::Request(_, Request::Text(..)))),
            Self::with_most(scenario, |action| matches!(action, Action::Request(_, Request::Pay(..)))),
        ]
    }

    fn with_most(scenario: &Scenario, counts: fn(&Action) -> bool) -> Self {
        let window = Duration::from_secs(scenario.charter.band.duty_window_s.into());
        let requests = scenario.events.iter().filter(|event| counts(&event.action));
        let times: Vec<_> = requests.map(|event| event.at).collect();
        let within = |&first: &usize| times.partition_point(|&at| at < times[first] + window) - first;
        let from = (0..times.len()).max_by_key(within).map_or(Time::ZERO, |first| times[first]);

        let mut demand = Self { from, payments: Vec::new(), texts: Vec::new(), sites: Vec::new() };
        let mut sites: Vec<_> = scenario.nodes.iter().map(|node| node.site).collect();
        for event in scenario.events.iter().take_while(|event| event.at < from + window) {
            let spot = |node: harrow_scenario::NodeId| {
                Spot(sites[node.index()].index() - scenario.charter.relays.len())
            };
            match &event.action {
                Action::Move(node, site) => sites[node.index()] = *site,
                _ if event.at < from => {}
                Action::Request(node, Request::Pay(_, purchase)) => {
                    let (payer, payees_spot) = (purchase.payer, spot(scenario.handset_of(purchase.payee)));
                    demand.payments.push(Payment { at: event.at, payer, spot: spot(*node), payees_spot });
                }
                Action::Request(node, Request::Text(_, text)) => {
                    demand.texts.push((spot(*node), spot(scenario.handset_of(text.recipient))));
                }
                _ => {}
            }
        }
        Self { sites, ..demand }
    }
}
