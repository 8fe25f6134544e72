//! One showing for all that a certificate pays one payee, away from a market. The payer who makes it is the *courier*.
//!
//! While the payee [lags](super::lags), the courier owns the retries and brings the other payers' notes along. A question or a
//! note that went alone would cost the relays, and the payee, more than its whole share of the showing.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, HandsetId, MemberId, Parcel, Urgency};
use harrow_ledger::wallet::Delivery;
use rand::Rng;

use super::purse::Purse;
use crate::message::Message;
use crate::papers::{Order, SaleLink, Wire};
use crate::parameters::deliveries::JAM_TIMEOUT;
use crate::parameters::lags::{HANDING, HANDINGS, LINKS_WAIT, PASSENGERS_LAGS, PASSENGERS_WAIT_MAX};
use crate::turn::Turn;

/// A payer's part in the showing.
#[derive(Default)]
pub enum Role {
    #[default]
    Alone,
    Courier {
        since: Time,
        /// By their orders' places in the batch.
        links: BTreeMap<u8, SaleLink>,
    },
    Passenger {
        since: Time,
        courier: HandsetId,
        /// How often it has handed its link over.
        handings: u32,
        /// The payee's, as last known. A long queue outlasts the neighbours' memory of it.
        lag: Option<Duration>,
        /// When there was last word of a jam, in which the showing most likely waited.
        jammed_at: Time,
    },
}

/// A link that says no more than its order is not worth carrying.
fn link_with_note(owed: &Delivery) -> Option<&SaleLink> {
    owed.link.as_ref().filter(|(memo, _)| !memo.note.is_empty()).map(|(_, link)| link)
}

impl Role {
    /// `sharers` are the payers of this payee, in the batch's order. The courier is the aggregator if that is among them, and
    /// otherwise the first.
    pub fn among(turn: &Turn, own: MemberId, sharers: &[MemberId], aggregator: HandsetId) -> Self {
        let handset_of = |member| turn.charter.member(member).handset;
        match sharers.iter().min_by_key(|&&it| handset_of(it) != aggregator) {
            Some(&courier) if courier != own => Self::Passenger {
                since: turn.now,
                courier: handset_of(courier),
                handings: 0,
                lag: None,
                jammed_at: turn.now,
            },
            _ if sharers.iter().all(|&it| it == own) => Self::Alone,
            _ => Self::Courier { since: turn.now, links: BTreeMap::new() },
        }
    }

    /// Until its first look at a payee who lags.
    pub fn first_wait(turn: &mut Turn) -> Duration {
        HANDING.mul_f32(turn.dice.random())
    }

    /// How much longer it keeps off the relays, if the payee has this lag. A passenger hands its link over meanwhile.
    pub fn defer(&mut self, turn: &mut Turn, owed: &Delivery, lag_now: Option<Duration>) -> Duration {
        match self {
            Self::Courier { since, .. } if lag_now.is_some() => (*since + LINKS_WAIT).since(turn.now),
            Self::Alone | Self::Courier { .. } => Duration::ZERO,
            Self::Passenger { since, courier, handings, lag, jammed_at } => {
                *lag = lag_now.or(*lag);
                let Some(lag) = *lag else { return Duration::ZERO };
                if turn.carrier.is_jammed() {
                    *jammed_at = turn.now;
                }
                let is_awaited = *handings < HANDINGS && turn.now.since(*since) < LINKS_WAIT;
                let Some(link) = link_with_note(owed).filter(|_| is_awaited).cloned() else {
                    let asks_at = *jammed_at + (lag * PASSENGERS_LAGS).min(PASSENGERS_WAIT_MAX);
                    return asks_at.min(*since + JAM_TIMEOUT).since(turn.now);
                };
                let message = Message::Link { order: owed.order, link, wants_receipt: false };
                turn.send(Address::InEarshot(*courier), Urgency::Payment, &message);
                *handings += 1;
                HANDING / 2
            }
        }
    }

    /// The courier cannot check a link. If it is false the receipt says so, and its payer sends the true one.
    pub fn hear_link(&mut self, owed: &Delivery, order: &Order, link: &SaleLink) {
        if let Self::Courier { links, .. } = self
            && let Some((place, _)) = owed.certificate.order_of(order.payer, order.seq)
            && order.pays(owed.payee)
        {
            links.insert(place as u8, link.clone());
        }
    }

    /// `None` unless it is the courier. A link that does not fit in the parcel is left for its payer to send.
    pub fn showing(&mut self, turn: &Turn, owed: &Delivery) -> Option<Message> {
        link_with_note(owed).inspect(|link| self.hear_link(owed, &owed.order, link));
        let Self::Courier { links, .. } = self else { return None };
        let with = |count| Message::ShowLinked {
            certificate: owed.certificate.clone(),
            links: links.iter().take(count).map(|(&place, link)| (place, link.clone())).collect(),
        };
        let fits = |&count: &usize| with(count).to_bytes(turn.charter).len() <= Parcel::BYTES_MAX;
        Some(with(Vec::from_iter(1..=links.len()).partition_point(fits)))
    }
}

impl Purse {
    /// As a courier, or as the payee. The payee hears the links before their certificate, so that its receipts cover them.
    pub(super) fn hear_carried_links(&mut self, turn: &mut Turn, message: &Message) {
        match message {
            Message::Link { order, link, .. } => self.deliveries.hear_link(&self.payer, order, link),
            Message::ShowLinked { certificate, links } if self.payer.is_holder() => {
                for (place, link) in links {
                    let order = certificate.batch.orders.get(usize::from(*place));
                    if let Some(order) = order.filter(|it| it.pays(self.member)) {
                        self.till.hear_link(turn, self.payer.key(), order, link);
                    }
                }
            }
            _ => {}
        }
    }
}
