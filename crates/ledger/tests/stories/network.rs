//! What stands in for the network. A parcel takes no time, and nobody overhears what is not addressed to them.

use harrow_base::Duration;
use harrow_charter::{Address, Channel, Key, Parcel, Path, WardId};
use harrow_ledger::Carrier;
use harrow_ledger::message::Message;
use harrow_ledger::papers::Wire;

use super::{Exchange, Machine};

pub struct InFlight {
    from: Address,
    parcel: Parcel,
    message: Message,
}

/// What one node is told of the network. It is never told that a relay is down.
pub struct Network<'a> {
    pub exchange: &'a Exchange,
    pub node: Address,
}

impl Carrier for Network<'_> {
    fn path(&self, _: Address) -> Path {
        Path { delay: Duration::ZERO, congestion: self.exchange.congestion }
    }

    fn is_at_market(&self) -> bool {
        self.exchange.is_at_market(self.node)
    }

    fn hears_market(&self) -> bool {
        self.is_at_market()
    }

    fn holds(&self, key: Key) -> bool {
        self.exchange.in_flight.iter().any(|it| it.from == self.node && it.parcel.key == Some(key))
    }
}

impl Exchange {
    fn is_at_market(&self, node: Address) -> bool {
        self.is_market && !matches!(node, Address::Relay(_)) && !self.at_home.contains(&node)
    }

    pub(super) fn send(&mut self, from: Address, parcel: Parcel) {
        parcel.key.inspect(|&key| self.cancel(from, key));
        let message = Message::from_bytes(&parcel.bytes, &self.charter).unwrap();
        self.said.push((from, parcel.to, message.clone()));
        self.in_flight.push_back(InFlight { from, parcel, message });
    }

    pub(super) fn cancel(&mut self, from: Address, key: Key) {
        self.in_flight.retain(|it| it.from != from || it.parcel.key != Some(key));
    }

    /// Those of a ward's seats that are running, lowest relay first. Bit `s` of `wanted` stands for seat `s`.
    fn running_seats(&self, ward: WardId, wanted: u8) -> Vec<Address> {
        let seats = self.charter.ward(ward).seats.map(Address::Relay);
        let is_wanted =
            |node| seats.iter().position(|&it| it == node).is_some_and(|it| wanted >> it & 1 == 1);
        self.running.keys().copied().filter(|&node| is_wanted(node)).collect()
    }

    fn listeners(&self, speaker: Address, channel: Channel) -> Vec<Address> {
        let is_tuned = |machine: &Machine| match machine {
            Machine::Wallet(wallet) => {
                let usual = if self.is_at_market(speaker) { Channel::Trade } else { Channel::Common };
                wallet.channel().filter(|&it| it != Channel::Trade).unwrap_or(usual) == channel
            }
            Machine::Witness(_) => false,
        };
        let is_near = |&node: &Address| self.is_at_market(node) == self.is_at_market(speaker);
        self.running.iter().filter(|(_, it)| is_tuned(it)).map(|(&node, _)| node).filter(is_near).collect()
    }

    /// Anycast takes the lowest relay that is running, so a story knows who votes. If the story loses the parcel
    /// there, that relay has swallowed it: no other gets it, and the sender is not told.
    pub(super) fn deliver(&mut self, InFlight { from, parcel, message }: InFlight) {
        let Parcel { to, class, key, copy_to, .. } = parcel;
        let first = |seats: Vec<Address>| Vec::from_iter(seats.into_iter().find(|&seat| seat != from));
        let recipients = match to {
            Address::Ward(ward) => first(self.running_seats(ward, u8::MAX)),
            Address::AnySeat { ward, seats } => first(self.running_seats(ward, seats)),
            Address::Seats(ward) => self.running_seats(ward, u8::MAX),
            Address::Broadcast(channel) => self.listeners(from, channel),
            _ => {
                let node = to.handset().map_or(to, Address::Handset);
                Vec::from_iter(self.running.contains_key(&node).then_some(node))
            }
        };
        let is_broadcast = matches!(to, Address::Broadcast(_));
        self.with_machine(from, |machine, turn| match (machine, key) {
            (Machine::Witness(witness), _) if recipients.is_empty() => {
                witness.handle_stranded(turn, to, &message)
            }
            (Machine::Wallet(wallet), Some(key)) if is_broadcast => wallet.handle_sent(turn, key),
            _ => {}
        });
        for node in recipients {
            if (node != from || to.handset().is_some()) && !(self.is_lost)(from, node, &message) {
                let sender = if is_broadcast { to } else { from };
                self.with_machine_for(node, class, |machine, turn| match machine {
                    Machine::Witness(witness) => witness.handle_message(turn, sender, &message),
                    Machine::Wallet(wallet) => _ = wallet.handle_message(turn, sender, &message),
                });
            }
        }
        for node in copy_to.map_or(Vec::new(), |ward| self.running_seats(ward, u8::MAX)) {
            if node != from && !(self.is_lost)(from, node, &message) {
                self.with_machine(node, |machine, turn| {
                    machine.witness().handle_overheard(turn, from, &message)
                });
            }
        }
    }
}
