//! What a relay and a handset have in common: a network, and the rule that nothing is shown or sent before
//! all that it rests on has been saved.

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::mem;

use harrow_base::disk::Writes;
use harrow_base::{Dice, Duration, Time};
use harrow_charter::{Address, Charter, Class, Congestion, HandsetId, Key, Parcel, Path, RelayId, WardId};
use harrow_ledger::{Carrier, Effects, Turn};
use harrow_network::{Atlas, Network, Port, Role};
use rand::SeedableRng;

use crate::amendments::Watchful;
use crate::{Boot, Notice, Output};

pub struct Chassis {
    pub atlas: Arc<Atlas>,
    pub network: Network,
    pub dice: Dice,
    pub verifier: Watchful,
    /// The handsets that were lately written to or heard from, where anyone wants to know.
    pub met: Option<Vec<HandsetId>>,
    /// A parcel to this address never goes on the air.
    pub own_address: Option<Address>,
    pub looped: VecDeque<(Port, Parcel)>,
    writes: Writes,
    notices: VecDeque<Notice>,
}

struct NetworkAt<'a>(&'a Network, Time);

/// What a path is taken to be like when there seems to be none.
const NO_PATH: Path = Path { delay: Duration::from_secs(20), congestion: Congestion(0) };

impl Carrier for NetworkAt<'_> {
    fn path(&self, to: Address) -> Path {
        self.0.path(self.1, to).unwrap_or(NO_PATH)
    }

    fn multicast_reach(&self, ward: WardId) -> u8 {
        self.0.multicast_reach(self.1, ward)
    }

    fn seems_down(&self, relay: RelayId) -> bool {
        self.0.seems_down(self.1, relay)
    }

    fn congestion_of(&self, relay: RelayId) -> Congestion {
        self.0.congestion_of(self.1, relay)
    }

    fn load(&self) -> f32 {
        self.0.load(self.1)
    }

    fn airtime_debt(&self) -> Duration {
        self.0.airtime_debt(self.1)
    }

    fn headroom(&self) -> Duration {
        self.0.headroom(self.1)
    }

    fn is_at_market(&self) -> bool {
        self.0.is_at_open_market(self.1)
    }

    fn hears_market(&self) -> bool {
        self.0.hears_market(self.1)
    }

    fn has_time(&self) -> bool {
        self.0.has_time()
    }

    fn holds(&self, key: Key) -> bool {
        self.0.holds(key)
    }
}

impl Chassis {
    pub fn new(boot: &Boot, role: Role) -> Self {
        let mut dice = Dice::from_seed(boot.entropy);
        let own_address = if let Role::Handset { id, .. } = role { Some(Address::Handset(id)) } else { None };
        Self {
            network: Network::new(boot.atlas.clone(), role, boot.start, Dice::from_rng(&mut dice), boot.now),
            atlas: boot.atlas.clone(),
            dice,
            verifier: Watchful::new(boot.verifier.clone()),
            met: None,
            own_address,
            looped: VecDeque::new(),
            writes: Writes::default(),
            notices: VecDeque::new(),
        }
    }

    /// Gives the ledger a turn, and takes on what comes of it.
    pub fn with_turn<T>(&mut self, now: Time, act: impl FnOnce(&mut Turn) -> T) -> T {
        self.with_turn_for(now, (Class::Standard, Congestion::default()), act)
    }

    /// The same for a parcel that came in this class and with this mark.
    pub fn with_turn_for<T>(
        &mut self,
        now: Time,
        (class, congestion): (Class, Congestion),
        act: impl FnOnce(&mut Turn) -> T,
    ) -> T {
        let mut effects = Effects::default();
        let result = act(&mut Turn {
            now,
            date: self.network.time(now),
            class,
            congestion,
            charter: self.atlas.charter(),
            verifier: &self.verifier,
            carrier: &NetworkAt(&self.network, now),
            dice: &mut self.dice,
            effects: &mut effects,
        });
        effects.cancelled.into_iter().for_each(|key| self.network.cancel(key));
        self.take_on(now, Port::Payments, effects.writes, effects.notices, effects.parcels);
        result
    }

    pub fn take_on(
        &mut self,
        now: Time,
        port: Port,
        mut writes: Writes,
        notices: impl IntoIterator<Item: Into<Notice>>,
        parcels: impl IntoIterator<Item = Parcel>,
    ) {
        self.writes.0.append(&mut writes.0);
        self.notices.extend(notices.into_iter().map(Into::into));
        for parcel in parcels {
            harrow_base::trace!(
                "SEND {} {:?} {:?} {}",
                self.network.who(),
                parcel.to,
                parcel.class,
                self.describe(port, &parcel.bytes)
            ); // PROBE
            if let Some(to) = self.own_address.filter(|own| own.handset() == parcel.to.handset()) {
                self.looped.push_back((port, Parcel { to, ..parcel }));
            } else {
                self.meet(parcel.to, &parcel.bytes, port);
                self.network.send(now, port, parcel);
            }
        }
    }

    pub fn meet(&mut self, peer: Address, bytes: &[u8], port: Port) {
        if let (Some(met), Some(peer)) = (&mut self.met, peer.handset())
            && (port == Port::Texts || harrow_steward::message::Message::from_bytes(bytes).is_none())
        {
            met.push(peer);
        }
    }

    pub fn describe(&self, port: Port, bytes: &[u8]) -> alloc::string::String {
        use harrow_ledger::papers::Wire;
        harrow_ledger::message::Message::from_bytes(bytes, self.atlas.charter())
            .ok()
            .filter(|_| port == Port::Payments)
            .map_or(alloc::format!("{port:?} {}", bytes.len()), |it| alloc::format!("{it:?}"))
    } // PROBE
    pub fn adopt(&mut self, charter: Charter) {
        self.atlas = Arc::new(Atlas::new(Arc::new(charter)));
        self.network.adopt(self.atlas.clone());
    }

    /// The disk comes first, so a vote, a receipt or an ack cannot get ahead of what it promises.
    pub fn poll_output(&mut self, now: Time) -> Option<Output> {
        if !self.writes.is_empty() {
            return Some(Output::Save(mem::take(&mut self.writes)));
        }
        self.notices.pop_front().map(Output::Show).or_else(|| self.network.poll_radio(now).map(Output::Radio))
    }
}

/// Whether a part's timer has run out.
pub fn is_due(timeout: Option<Time>, now: Time) -> bool {
    timeout.is_some_and(|due| due <= now)
}
