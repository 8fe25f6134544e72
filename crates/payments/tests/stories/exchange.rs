//! Two wards and a few members, joined by a network with no radio in it. A story says which messages are lost.
//! With `HARROW_TRACE_STORY=1` every message is printed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use harrow_base::disk::Disk;
use harrow_base::radio::Band;
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};
use harrow_charter::{
    Address, Amount, Charter, Founding, HandsetId, Link, MemberId, NewMember, RelayId, Site, SiteId, Survey,
    Urgency,
};
use harrow_ledger::audit::{Audit, audit, certificates};
use harrow_ledger::papers::{Certificate, Order, Record, SaleNumber, Stamp, Submission, Wire};
use harrow_payments::message::Message;
use harrow_payments::parts::Broadcasts;
use harrow_payments::wallet::pairing::{Sale, Till};
use harrow_payments::wallet::{
    Notice, Origin, Outcome, PaidFor, PayError, Payment, Purchase, SaleOpening, SaleTerms, Taking, Terms,
    Wallet,
};
use harrow_payments::{Carrier, Effects, Turn, Witness};
use rand::{Rng, SeedableRng};

pub const ANN: MemberId = MemberId(0);
pub const BEN: MemberId = MemberId(1);
pub const CAT: MemberId = MemberId(2);
pub const DAN: MemberId = MemberId(3);
/// Lives in the other ward, and has no credit.
pub const VENDOR: MemberId = MemberId(4);
pub const LIMIT: u64 = 10_000;
pub const GUEST: Address = Address::Guest { near: SiteId(0), number: 7 };

const RELAYS: usize = 28;

pub fn handset(member: MemberId) -> Address {
    Address::Handset(HandsetId(member.0))
}

/// A handset's disk, as its daemon leaves it on finding that it was put back by hand.
pub fn noticed(mut disk: Disk) -> Disk {
    harrow_payments::wallet::mark_as_restored(&mut disk).unwrap();
    disk
}

pub fn secret(member: MemberId) -> Secret {
    let [low, high, ..] = (100 + member.0).to_le_bytes();
    let mut seed = [low; 32];
    seed[0] ^= high;
    Secret::from_seed(&seed)
}

pub fn relay_secret(relay: RelayId) -> Secret {
    Secret::from_seed(&[relay.0 as u8; 32])
}

/// The key of a relay that the steward puts in another's place.
pub fn successor_secret() -> Secret {
    Secret::from_seed(&[201; 32])
}

pub fn amount(hundredths: u64) -> Amount {
    hundredths.try_into().unwrap()
}

pub fn purchase(payer: MemberId, payee: MemberId, hundredths: u64, paid_for: PaidFor) -> Purchase {
    Purchase { payer, payee, amount: amount(hundredths), note: String::new(), paid_for }
}

/// Whether a device puts a claim to its ward by this message.
pub fn is_claim(message: &Message) -> bool {
    matches!(message, Message::Submit { submission } if submission.batch.orders[0].is_claim())
}

/// Two villages too far apart to share witnesses.
pub fn charter() -> Charter {
    charter_with(0, false)
}

/// The `neighbours` are more members of Ann's ward. They are numbered after the vendor, and stay switched off.
fn charter_with(neighbours: u32, has_market: bool) -> Charter {
    let site = |index: usize| {
        let is_far = if index < RELAYS { index >= RELAYS / 2 } else { index > RELAYS };
        let links = (0..RELAYS + 2).map(|to| Link { to: SiteId::at(to), snr_db: 5.0, loss: 0.0 }).collect();
        let x_km = if is_far { 30.0 } else { 0.0 };
        Site {
            name: format!("site {index}"),
            village: format!("{x_km}"),
            x_km,
            y_km: 0.0,
            is_market: has_market && index == RELAYS + 1,
            links,
            market: None,
        }
    };
    let members = (0..=VENDOR.0 + neighbours).map(MemberId);
    let member = |member: MemberId| NewMember {
        name: format!("member {}", member.0),
        handset: HandsetId(member.0),
        credit_limit: amount(if member == VENDOR { 0 } else { LIMIT }),
        enrolment: secret(member).enrol(),
    };
    let founding = Founding {
        name: "Two villages".into(),
        network_key: [1; 32],
        band: Band::EU868,
        survey: Survey { sites: (0..RELAYS + 2).map(site).collect() },
        nearby_km: 6.0,
        relays: (0..RELAYS).map(|relay| relay_secret(RelayId::at(relay)).enrol()).collect(),
        handsets: members
            .clone()
            .map(|it| (format!("handset {}", it.0), SiteId::at(RELAYS + usize::from(it == VENDOR))))
            .collect(),
        members: members.map(member).collect(),
    };
    Charter::found(founding).unwrap()
}

#[expect(clippy::large_enum_variant, reason = "a story has only a few machines")]
enum Machine {
    Witness(Box<Witness>),
    Wallet(Wallet),
}

pub struct Paused(Address, Machine);

/// Prefers low seats, so that a story knows who votes.
struct Network {
    reserve: Duration,
    market: Option<f32>,
    scarcity_at_home: f32,
    strain_at_home: f32,
    listened_for: Duration,
    is_jammed: bool,
    are_texts_jammed: bool,
    is_market_ebbing: bool,
    is_in_square: bool,
    is_market_day: bool,
    unheard_relay: Option<Address>,
    piece_bytes: usize,
    located_at: Option<SiteId>,
    clock_lag: Duration,
    date_set_back: Duration,
    is_date_known: bool,
    has_time: bool,
    false_date: Option<Time>,
}

impl Carrier for Network {
    fn price_of(&self, relay: RelayId) -> Option<f32> {
        Some(f32::from(1u16 << (relay.0 % 14)))
    }

    fn scarcity(&self) -> f32 {
        self.market.unwrap_or(self.scarcity_at_home)
    }

    fn strain(&self) -> f32 {
        self.market.map_or(self.strain_at_home, |scarcity| (10.0 * scarcity - 12.0).max(0.0))
    }

    fn is_market_ebbing(&self) -> bool {
        self.is_market_ebbing
    }

    fn are_texts_jammed(&self) -> bool {
        self.are_texts_jammed
    }

    fn listened_for(&self) -> Duration {
        self.listened_for
    }

    fn is_jammed(&self) -> bool {
        self.is_jammed
    }

    fn is_in_crowd(&self) -> bool {
        self.market.is_some()
    }

    fn is_market_day(&self) -> bool {
        self.is_market_day
    }

    fn link(&self, charter: &Charter, from: RelayId, to: RelayId) -> Option<Link> {
        let is_heard = [from, to].iter().all(|&it| self.unheard_relay != Some(Address::Relay(it)));
        charter.survey.link(from.into(), to.into()).copied().filter(|_| is_heard)
    }

    fn is_in_square(&self) -> bool {
        self.is_in_square
    }

    fn date(&self, reading: Time) -> Time {
        self.false_date.unwrap_or(reading + self.clock_lag - self.date_set_back)
    }

    fn has_time(&self) -> bool {
        self.has_time
    }

    fn knows_date(&self) -> bool {
        self.is_date_known
    }

    fn reserve(&self) -> Duration {
        self.reserve
    }

    fn locate(&self, device: Address) -> Address {
        let place = device.handset().zip(self.located_at);
        place.map_or(device, |(handset, near)| Address::HandsetAt { handset, near })
    }

    fn piece_bytes(&self) -> usize {
        self.piece_bytes
    }
}

/// Counts the signatures that are checked.
#[derive(Default)]
struct Checks(AtomicUsize);

impl Verifier for Checks {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        self.0.fetch_add(1, Relaxed);
        Pairings.verify(claims, signature)
    }
}

type Loss = Box<dyn FnMut(Address, Address, &Message) -> bool>;

pub struct Exchange {
    pub charter: Charter,
    pub now: Time,
    /// The airtime that every node has in hand.
    pub reserve: Duration,
    /// But for this one, which has none, as after a start.
    pub dry: Option<Address>,
    /// If everyone is in a crowd, the scarcity of the relays round it.
    pub market: Option<f32>,
    /// But for these.
    pub at_home: Vec<Address>,
    /// Whether what those say aloud goes unheard by the rest, and the other way round.
    pub is_home_out_of_earshot: bool,
    /// That of the relays round whoever is in no crowd.
    pub scarcity_at_home: f32,
    pub strain_at_home: f32,
    /// From when these listen where the crowd does. All others always have.
    pub listens_from: BTreeMap<Address, Time>,
    /// Whether every node has word of a jam somewhere.
    pub is_jammed: bool,
    pub are_texts_jammed: bool,
    /// What members say at once when asked whether a held payment is still wanted. With `None` they say nothing.
    pub is_held_wanted: Option<bool>,
    /// The requests that were answered so, since [`Self::assert_asked_about`] last looked.
    pub asked_about: BTreeSet<RequestId>,
    /// Whether a witness's question about an open payment reaches its payee, who then has the ward finish it.
    pub are_payees_asked: bool,
    /// Whether its question reaches its peers, so that the ward finishes an order that is under way.
    pub are_peers_asked: bool,
    pub is_market_ebbing: bool,
    /// Whether everyone is in a market square, with or without a crowd.
    pub is_in_square: bool,
    /// Whether relays say that a crowd has gathered.
    pub is_market_day: bool,
    /// One whose links to other relays have been measured as useless, whatever the survey says.
    pub unheard_relay: Option<Address>,
    pub piece_bytes: usize,
    /// Where the relays place every handset, if they know.
    pub located_at: Option<SiteId>,
    /// How far these nodes' own clocks are behind. The radio gives them the true date.
    pub clock_lags: BTreeMap<Address, Duration>,
    /// How far a cheat has set the date by radio back, for everyone.
    pub date_set_back: Duration,
    /// Whether a relay has borne the date out.
    pub is_date_known: bool,
    /// A node that has only its own clock to go by.
    /// It has no time by radio.
    pub timeless: Option<Address>,
    /// It takes this for the date.
    misled: Option<(Address, Time)>,
    pub disks: BTreeMap<Address, Disk>,
    /// Every message sent, lost or not.
    pub said: Vec<(Address, Address, Message)>,
    pub last_urgency: BTreeMap<Address, Urgency>,
    pub notices: Vec<(Address, Notice)>,
    /// The keys that these members' handsets start with, in place of their first.
    broadcasts: BTreeMap<Address, Broadcasts>,
    pub moved_keys: BTreeMap<MemberId, Secret>,
    /// The charters of those who have missed an amendment.
    stale: BTreeMap<Address, Charter>,
    running: BTreeMap<Address, Machine>,
    in_flight: VecDeque<(Address, Address, Message)>,
    is_lost: Loss,
    checks: Checks,
    dice: Dice,
    requests: u64,
}

impl Exchange {
    pub fn new() -> Self {
        Self::with_neighbours(0)
    }

    /// Ann has paid Dan 1, so her disk no longer looks blank.
    pub fn in_use() -> Self {
        let mut exchange = Self::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        exchange
    }

    pub fn with_neighbours(neighbours: u32) -> Self {
        Self::under(charter_with(neighbours, false))
    }

    /// The same, with a market in the vendor's village.
    pub fn with_market(neighbours: u32) -> Self {
        Self::under(charter_with(neighbours, true))
    }

    pub fn under(charter: Charter) -> Self {
        let mut exchange = Self {
            charter,
            now: Time::from_secs(1000),
            reserve: Duration::from_secs(10),
            dry: None,
            market: None,
            at_home: Vec::new(),
            is_home_out_of_earshot: false,
            scarcity_at_home: 0.0,
            strain_at_home: 0.0,
            listens_from: BTreeMap::new(),
            is_jammed: false,
            are_texts_jammed: false,
            is_held_wanted: None,
            are_payees_asked: true,
            are_peers_asked: true,
            is_market_ebbing: false,
            is_in_square: false,
            is_market_day: false,
            unheard_relay: None,
            piece_bytes: 180,
            located_at: None,
            clock_lags: BTreeMap::new(),
            date_set_back: Duration::ZERO,
            is_date_known: true,
            timeless: None,
            misled: None,
            disks: BTreeMap::new(),
            said: Vec::new(),
            last_urgency: BTreeMap::new(),
            notices: Vec::new(),
            moved_keys: BTreeMap::new(),
            asked_about: BTreeSet::new(),
            stale: BTreeMap::new(),
            broadcasts: BTreeMap::new(),
            running: BTreeMap::new(),
            in_flight: VecDeque::new(),
            is_lost: Box::new(|_, _, _| false),
            dice: Dice::seed_from_u64(1),
            requests: 0,
            checks: Checks::default(),
        };
        let seats = exchange.charter.wards.iter().flat_map(|ward| ward.seats).map(Address::Relay);
        let seats = BTreeSet::from_iter(seats).into_iter();
        let nodes: Vec<_> = seats.chain([ANN, BEN, CAT, DAN, VENDOR].map(handset)).collect();
        nodes.into_iter().for_each(|node| exchange.boot(node, Start::Founding));
        exchange
    }

    /// In the order in which a tour prefers them.
    pub fn witnesses(&self, member: MemberId) -> [Address; 7] {
        let mut seats = self.charter.witnesses(member).map(Address::Relay);
        seats.sort();
        seats
    }

    pub fn lose(&mut self, is_lost: impl FnMut(Address, Address, &Message) -> bool + 'static) {
        self.is_lost = Box::new(is_lost);
    }

    /// Only what this node says is lost.
    pub fn mute(&mut self, node: Address) {
        self.lose(move |from, _, _| from == node);
    }

    pub fn heal(&mut self) {
        self.lose(|_, _, _| false);
    }

    pub fn switch_off(&mut self, node: Address) {
        self.running.remove(&node);
    }

    /// Out of reach, and known to be, but with no restart to follow.
    pub fn pause(&mut self, node: Address) -> Paused {
        Paused(node, self.running.remove(&node).unwrap())
    }

    pub fn resume(&mut self, Paused(node, machine): Paused) {
        self.running.insert(node, machine);
    }

    /// Pauses the member's handset and keeps its disk, so that another can take its place.
    pub fn set_aside(&mut self, member: MemberId) -> (Paused, Disk) {
        (self.pause(handset(member)), self.copy_disk(member))
    }

    pub fn bring_back(&mut self, (paused, disk): (Paused, Disk)) {
        self.disks.insert(paused.0, disk);
        self.resume(paused);
    }

    pub fn copy_disk(&self, member: MemberId) -> Disk {
        self.disks[&handset(member)].clone()
    }

    /// Restarts the member's handset from this disk, and [settles](Self::settle).
    pub fn settle_from(&mut self, member: MemberId, disk: Disk) {
        self.restart_from(handset(member), disk);
        self.settle();
    }

    /// The guest has Ann's key.
    pub fn switch_on(&mut self, node: Address) {
        self.boot(node, Start::Restart);
    }

    pub fn restart_from(&mut self, node: Address, disk: Disk) {
        self.disks.insert(node, disk);
        self.switch_on(node);
    }

    /// As a device does whose mark proves that disk current.
    pub fn resume_from(&mut self, member: MemberId, disk: Disk) {
        self.disks.insert(handset(member), disk);
        self.boot(handset(member), Start::Resume);
    }

    fn boot(&mut self, node: Address, start: Start) {
        let disk = self.disks.entry(node).or_default();
        harrow_ledger::continuity::begin_run(disk, start).apply_to(disk);
        let disk = self.disks.entry(node).or_default().clone();
        let moved_keys = self.moved_keys.clone();
        let machine = self.with_turn(node, |turn| match node {
            Address::Relay(relay) => {
                let ward = [ANN, CAT, VENDOR].map(|member| turn.charter.member(member).ward);
                let seat =
                    |ward| Some((ward, turn.charter.ward(ward).seats.iter().position(|&it| it == relay)?));
                let (ward, seat) = ward.into_iter().find_map(seat).unwrap();
                let is_seated = |secret: &Secret| secret.enrol().key == turn.charter.relay(relay).key;
                let secret = Some(successor_secret()).filter(is_seated).unwrap_or(relay_secret(relay));
                Machine::Witness(Witness::new(turn, ward, seat, secret, &disk, start).unwrap().into())
            }
            _ => {
                let member = if let Address::Handset(handset) = node { MemberId(handset.0) } else { ANN };
                let key = moved_keys.get(&member).cloned().unwrap_or(secret(member));
                Machine::Wallet(Wallet::new(turn, &[(member, key)], node == GUEST, &disk, start).unwrap())
            }
        });
        self.running.insert(node, machine);
    }

    fn clock_lag(&self, node: Address) -> Duration {
        self.clock_lags.get(&node).copied().unwrap_or_default()
    }

    fn with_turn<T>(&mut self, node: Address, act: impl FnOnce(&mut Turn) -> T) -> T {
        let mut effects = Effects::default();
        let clock_lag = self.clock_lag(node);
        let (now, charter, dice) = (
            self.now - clock_lag,
            self.stale.get(&node).unwrap_or(&self.charter),
            &mut Dice::seed_from_u64(self.dice.random()),
        );
        let result = act(&mut Turn {
            now,
            charter,
            verifier: &self.checks,
            carrier: &Network {
                reserve: if self.dry == Some(node) { Duration::ZERO } else { self.reserve },
                market: self.market.filter(|_| !self.at_home.contains(&node)),
                scarcity_at_home: self.scarcity_at_home,
                strain_at_home: self.strain_at_home,
                listened_for: self.listens_from.get(&node).map_or(Duration::MAX, |&at| self.now.since(at)),
                is_jammed: self.is_jammed,
                are_texts_jammed: self.are_texts_jammed,
                is_market_ebbing: self.is_market_ebbing,
                is_in_square: self.is_in_square,
                is_market_day: self.is_market_day,
                unheard_relay: self.unheard_relay,
                piece_bytes: self.piece_bytes,
                located_at: self.located_at,
                clock_lag,
                date_set_back: self.date_set_back,
                is_date_known: self.is_date_known,
                has_time: self.timeless != Some(node),
                false_date: self.misled.filter(|it| it.0 == node).map(|it| it.1),
            },
            dice,
            effects: &mut effects,
        });
        effects.writes.apply_to(self.disks.entry(node).or_default());
        self.notices.extend(effects.notices.into_iter().map(|notice| (node, notice)));
        for parcel in effects.parcels {
            self.last_urgency.insert(node, parcel.urgency);
            self.say(node, parcel.to, Message::from_bytes(&parcel.bytes, &self.charter).unwrap());
        }
        result
    }

    fn with_machine(&mut self, node: Address, act: impl FnOnce(&mut Machine, &mut Turn)) {
        if let Some(mut machine) = self.running.remove(&node) {
            let (is_current, is_held_wanted) = (!self.stale.contains_key(&node), self.is_held_wanted);
            let mut answered = Vec::new();
            self.with_turn(node, |turn| {
                act(&mut machine, turn);
                while let Machine::Wallet(wallet) = &mut machine
                    && let Some((held, is_wanted)) = wallet.first_held().zip(is_held_wanted)
                {
                    answered.push(held);
                    if is_wanted { wallet.confirm(turn, held).unwrap() } else { wallet.release(turn, held) }
                }
                // A question about amendments is answered at once, unless the story holds them back from this node.
                if let Machine::Wallet(wallet) = &mut machine
                    && is_current
                    && wallet.take_question_of_terms()
                {
                    wallet.confirm_terms(turn);
                }
            });
            self.asked_about.extend(answered);
            self.running.insert(node, machine);
        }
    }

    pub fn say(&mut self, from: Address, to: Address, message: Message) {
        if std::env::var_os("HARROW_TRACE_STORY").is_some() {
            println!("{} {from:?} > {to:?} {message:?}", self.now.as_secs());
        }
        self.said.push((from, to, message.clone()));
        self.in_flight.push_back((from, to, message));
    }

    pub fn pay_from(
        &mut self,
        device: Address,
        payer: MemberId,
        payee: MemberId,
        hundredths: u64,
    ) -> RequestId {
        self.key_in(device, purchase(payer, payee, hundredths, PaidFor::Anything)).unwrap()
    }

    pub fn key_in(&mut self, device: Address, purchase: Purchase) -> Result<RequestId, PayError> {
        self.requests += 1;
        let is_current = !self.stale.contains_key(&device);
        let (request, mut answer) = (RequestId(self.requests), Ok(()));
        // As the API does, it asks for amendments and for the witnesses' word first if the payment may be refused.
        let (mut has_asked, mut is_waiting) = (false, false);
        self.with_machine(device, |machine, turn| {
            has_asked = is_current && machine.wallet().may_refuse(turn, request, &purchase);
            if has_asked {
                machine.wallet().announce(turn, &purchase);
                is_waiting = machine.wallet().awaits_witnesses(turn, &purchase);
            }
        });
        for waited_s in 0..=20 {
            if is_waiting {
                self.wait_s(waited_s.min(1));
                self.with_machine(device, |it, turn| {
                    is_waiting = it.wallet().awaits_witnesses(turn, &purchase)
                });
            }
        }
        self.with_machine(device, |machine, turn| {
            let terms = if has_asked { Terms::Current } else { Terms::MayBeOld };
            answer = machine.wallet().pay(turn, request, purchase, terms);
        });
        answer.map(|()| request)
    }

    pub fn with_wallet<T>(&mut self, member: MemberId, act: impl FnOnce(&mut Wallet, &mut Turn) -> T) -> T {
        self.with_wallet_at(handset(member), act)
    }

    pub fn with_wallet_at<T>(&mut self, device: Address, act: impl FnOnce(&mut Wallet, &mut Turn) -> T) -> T {
        let mut answer = None;
        self.with_machine(device, |machine, turn| answer = Some(act(machine.wallet(), turn)));
        answer.unwrap()
    }

    /// The balance lacks a payment that became final after `paid_from`. It must say that it is older than that, and a
    /// check must bring it up to the `truth`.
    pub fn assert_balance_is_dated(&mut self, member: MemberId, paid_from: Time, truth: i128) {
        assert_ne!(self.balance(member), truth);
        assert!(
            self.wallet(member).balance_checked_at(member) <= Some(paid_from),
            "a stale balance is called current"
        );
        let asked_at = self.now;
        self.with_wallet(member, |wallet, turn| wallet.check_balance(turn, member));
        self.wait_s(600);
        assert_eq!(self.balance(member), truth);
        assert!(self.wallet(member).balance_checked_at(member) >= Some(asked_at));
    }

    /// One of 4.50, by a code.
    pub fn open_sale(&mut self, seller: MemberId) -> (SaleOpening, SaleNumber) {
        let sale = self.ring_up(SaleTerms::new(RequestId(0), seller, amount(450)));
        (sale.opening, sale.number)
    }

    pub fn ring_up(&mut self, terms: SaleTerms) -> Sale {
        self.with_wallet(terms.seller, |wallet, turn| wallet.open_sale(turn, terms)).unwrap()
    }

    /// As an earlier release opened it at the vendor's till, with a tag whose random part is this.
    pub fn open_tagged_sale(&mut self, origin: Origin, random: u64) -> (SaleOpening, SaleNumber) {
        (SaleOpening { origin, ..self.open_sale(VENDOR).0 }, SaleNumber(1 << 15 | random))
    }

    /// Whether the till shows a sale of this price as paid or received, or `None` where it says that it cannot tell.
    pub fn verdict_on(
        &mut self,
        seller: MemberId,
        sale: (SaleOpening, SaleNumber),
        price: u64,
    ) -> Option<bool> {
        match self.till_with(seller, sale, price).unpaid.first() {
            Some(unpaid) => (!unpaid.may_be_paid).then_some(false),
            None => Some(true),
        }
    }

    /// Whether it shows it as paid, and not merely as received.
    pub fn is_sale_proven(&mut self, seller: MemberId, sale: (SaleOpening, SaleNumber), price: u64) -> bool {
        self.till_with(seller, sale, price).paid.iter().any(|it| it.sale.is_some() && !it.is_only_received)
    }

    /// The till, if this is its only sale.
    pub fn till_with(
        &mut self,
        seller: MemberId,
        (opening, number): (SaleOpening, SaleNumber),
        price: u64,
    ) -> Till {
        let sale = Sale {
            id: RequestId(0),
            number,
            seller,
            amount: amount(price),
            customer: None,
            note: String::new(),
            opening,
            opened_at: self.now,
            opened_on: None,
            server: None,
            cancelled_at: None,
        };
        let charter = self.charter.clone();
        Till::of(self.wallet(seller), seller, vec![sale], &charter)
    }

    /// At any price.
    pub fn is_sale_paid(&mut self, seller: MemberId, sale: (SaleOpening, SaleNumber)) -> bool {
        let prices =
            BTreeSet::from_iter(self.wallet(seller).takings().iter().map(|it| it.amount.hundredths()));
        prices.into_iter().any(|price| self.verdict_on(seller, sale, price) == Some(true))
    }

    /// Submits a batch as a cheat would: again and unchanged, if it is sent back for its date.
    pub fn submit_stubbornly(&mut self, clerk: Address, witness: Address, submission: Submission) {
        let (said, message) = (self.said.len(), Message::Submit { submission });
        self.say(clerk, witness, message.clone());
        self.wait_s(0);
        if self.said[said..].iter().any(|(.., it)| matches!(it, Message::Misdated { .. })) {
            self.say(clerk, witness, message);
        }
    }

    /// The same, while that witness takes the stamp for the date, and so votes even for a postdated batch.
    pub fn insist(&mut self, clerk: Address, witness: Address, submission: Submission) {
        let date = submission.batch.stamp.time();
        self.misled = Some((witness, date))
            .filter(|_| date.abs_diff(self.now - self.date_set_back) <= harrow_ledger::papers::DAY);
        self.submit_stubbornly(clerk, witness, submission);
        self.wait_s(0);
        self.misled = None;
    }

    /// Ann's altered handset is its own clerk, and dates the batch as it likes. Returns what would show it to the payee.
    pub fn certify_as_ann(&mut self, order: Order, stamp: Stamp) -> Message {
        let orders = [order.sign(&secret(ANN), &self.charter)];
        let submission = Submission::gather(&orders, stamp, &self.charter).unwrap();
        let witness = self.witnesses(ANN)[0];
        self.insist(handset(ANN), witness, submission);
        self.wait_s(60);
        let mut all = certificates(&self.disks[&witness]).unwrap().into_iter();
        Message::Show {
            record: Record::Certificate(all.find(|it| it.order_of(ANN, order.seq).is_some()).unwrap()),
        }
    }

    /// Clocks can only lag, so for one to be ahead all the others lag by this, and the radio goes by theirs.
    pub fn set_all_back(&mut self, lag: Duration) {
        self.clock_lags.extend(self.disks.keys().map(|&node| (node, lag)));
        (self.now, self.date_set_back) = (self.now + lag, lag);
    }

    pub fn wallet(&mut self, member: MemberId) -> &Wallet {
        self.running.get_mut(&handset(member)).unwrap().wallet()
    }

    pub fn take_want_of_amendment(&mut self, member: MemberId) -> bool {
        self.running.get_mut(&handset(member)).unwrap().wallet().take_want_of_amendment()
    }

    pub fn pay(&mut self, payer: MemberId, payee: MemberId, hundredths: u64) -> RequestId {
        self.pay_from(handset(payer), payer, payee, hundredths)
    }

    /// Dan pays until the others have overheard enough to start gathering batches. The last has just left.
    pub fn make_trade_brisk(&mut self) {
        for _ in 0..4 {
            self.wait_s(11);
            self.pay(DAN, VENDOR, 1);
        }
        self.wait_s(1);
    }

    /// As a driver does that has kept running while its disk was full.
    pub fn carry_on(&mut self, node: Address, running_since: Time) {
        self.switch_on(node);
        self.with_machine(node, |machine, _| machine.wallet().note_running_since(running_since));
    }

    pub fn release(&mut self, payer: MemberId, request: RequestId) {
        self.with_machine(handset(payer), |machine, turn| machine.wallet().release(turn, request));
    }

    /// As a member does who finds that their only handset has stood down.
    pub fn take_back(&mut self, member: MemberId) {
        self.with_wallet(member, |wallet, turn| wallet.take_back(turn, member));
    }

    /// The requests that wait on this device for their member's word, oldest first.
    pub fn held_on(&mut self, device: Address) -> Vec<RequestId> {
        let payments = self.running.get_mut(&device).unwrap().wallet().payments();
        let held = Some(harrow_payments::wallet::Waiting::Confirmation);
        payments.iter().filter(|it| it.waiting == held).map(|it| it.request).collect()
    }

    /// Just these have been held, and answered by `is_held_wanted`, since the last call.
    #[track_caller]
    pub fn assert_asked_about(&mut self, requests: &[RequestId]) {
        let asked = Vec::from_iter(std::mem::take(&mut self.asked_about));
        assert_eq!(asked, requests, "what the member was asked about");
    }

    /// Just these must be held. The member confirms the first lot and releases the second, and all [settles](Self::settle).
    pub fn answer(&mut self, device: Address, wanted: &[RequestId], unwanted: &[RequestId]) {
        let asked = BTreeSet::from_iter(self.held_on(device));
        assert_eq!(
            asked,
            wanted.iter().chain(unwanted).copied().collect(),
            "what the member was asked about"
        );
        self.with_machine(device, |machine, turn| {
            wanted.iter().for_each(|&it| machine.wallet().confirm(turn, it).unwrap());
            unwanted.iter().for_each(|&it| machine.wallet().release(turn, it));
        });
        self.settle();
    }

    /// Gives every node this charter, but for those that stay unaware of it.
    pub fn adopt(&mut self, charter: Charter, unaware: &[Address]) {
        self.stale = unaware.iter().map(|&node| (node, self.charter.clone())).collect();
        self.charter = charter;
        for node in Vec::from_iter(self.running.keys().copied()) {
            self.with_machine(node, |machine, turn| match machine {
                Machine::Wallet(wallet) => wallet.handle_amendment(turn),
                _ => machine.witness().handle_amendment(turn),
            });
        }
    }

    pub fn start_lying(&mut self, relay: Address) {
        self.with_machine(relay, |machine, _| machine.witness().start_lying());
    }

    pub fn with_witness(&mut self, relay: Address, act: impl FnOnce(&mut Witness, &mut Turn)) {
        self.with_machine(relay, |machine, turn| act(machine.witness(), turn));
    }

    pub fn vouch_for_disk(&mut self, relay: Address) {
        self.with_machine(relay, |machine, turn| machine.witness().vouch_for_disk(turn));
    }

    pub fn asks_for_keeper(&mut self, relay: Address) -> bool {
        self.running.get_mut(&relay).unwrap().witness().overdue_doubts(self.now).next().is_some()
    }

    pub fn is_awake(&mut self, relay: Address) -> bool {
        self.running.get_mut(&relay).unwrap().witness().is_awake()
    }

    pub fn wait_s(&mut self, seconds: u64) {
        let until = self.now + Duration::from_secs(seconds);
        loop {
            while let Some((from, to, message)) = self.in_flight.pop_front() {
                self.deliver(from, to, &message);
            }
            let timers = self
                .running
                .iter()
                .filter_map(|(node, machine)| Some((machine.due()? + self.clock_lag(*node), *node)));
            let Some((due, node)) = timers.min().filter(|(due, _)| *due <= until) else { break };
            self.now = self.now.max(due) + Duration::from_millis(1);
            self.with_machine(node, |machine, turn| match machine {
                Machine::Witness(witness) => witness.handle_timeout(turn),
                Machine::Wallet(wallet) => wallet.handle_timeout(turn),
            });
        }
        self.now = self.now.max(until);
    }

    pub fn wait_until_said(&mut self, is_awaited: impl Fn(&Message) -> bool) {
        let (said, until) = (self.said.len(), self.now + Duration::from_secs(600));
        while !self.said[said..].iter().any(|(.., message)| is_awaited(message)) {
            assert!(self.now < until, "it was never said");
            self.wait_s(1);
        }
    }

    fn deliver(&mut self, from: Address, to: Address, message: &Message) {
        let is_relay = |node: Address| matches!(node, Address::Relay(_));
        if !self.are_payees_asked && is_relay(from) && matches!(message, Message::Missed { .. })
            || !self.are_peers_asked && matches!(message, Message::WantReport { .. })
        {
            return;
        }
        let nodes: Vec<_> = self.running.keys().copied().filter(|&node| node != from).collect();
        let entry = |ward| {
            nodes
                .iter()
                .copied()
                .find(|&node| self.charter.ward(ward).seats.map(Address::Relay).contains(&node))
        };
        // What is said in earshot is answered there.
        let sender = match (from, to) {
            (Address::Handset(handset), Address::InEarshot(_)) => Address::InEarshot(handset),
            _ => from,
        };
        let is_aloud =
            !is_relay(from) && matches!(to, Address::Nearby | Address::InEarshot(_) | Address::Room(_));
        let to = match to {
            Address::Ward(ward) => entry(ward).unwrap_or(to),
            Address::Seats(_) | Address::SomeSeats(..) => Address::Nearby,
            Address::HandsetAt { handset, .. } | Address::InEarshot(handset) => Address::Handset(handset),
            _ => to,
        };
        if is_relay(from) && is_relay(to) && !nodes.contains(&to) {
            return self
                .with_machine(from, |machine, turn| machine.witness().handle_stranded(turn, to, message));
        }
        for node in nodes {
            let is_apart = self.at_home.contains(&from) != self.at_home.contains(&node);
            if is_aloud && is_apart && self.is_home_out_of_earshot || (self.is_lost)(from, node, message) {
                continue;
            }
            let is_named = node == to || to == Address::Nearby && is_relay(node) == is_relay(from);
            let broadcasts = self.broadcasts.entry(node).or_default();
            let Some(message) = &broadcasts.hear(message.clone(), &self.charter) else { continue };
            self.with_machine(node, |machine, turn| match machine {
                Machine::Witness(witness) if is_named => witness.handle_message(turn, from, message),
                Machine::Witness(witness) => witness.handle_overheard(turn, from, message),
                Machine::Wallet(wallet) if is_named || wallet.room().map(Address::Room) == Some(to) => {
                    wallet.handle_message(turn, sender, message);
                }
                Machine::Wallet(_) => {}
            });
        }
    }

    /// Panics if the request was ever shown with two different outcomes.
    pub fn outcome(&self, of: RequestId) -> Option<Outcome> {
        let shown = |(_, notice): &(Address, Notice)| match notice {
            Notice::Shown { request, outcome } if *request == of => Some(*outcome),
            _ => None,
        };
        let outcomes: Vec<_> = self.notices.iter().filter_map(shown).collect();
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "the outcome changed: {outcomes:?}");
        outcomes.first().copied()
    }

    pub fn takings(&self, payee: MemberId) -> Vec<&Taking> {
        let received = self
            .notices
            .iter()
            .filter_map(|(_, notice)| if let Notice::Received(it) = notice { Some(it) } else { None });
        received.filter(|taking| taking.payee == payee).collect()
    }

    pub fn balance(&mut self, member: MemberId) -> i128 {
        self.running.get_mut(&handset(member)).unwrap().wallet().balance(member).unwrap()
    }

    pub fn is_balance_checked(&mut self, device: Address, member: MemberId) -> bool {
        self.running.get_mut(&device).unwrap().wallet().is_balance_checked(member)
    }

    pub fn payments(&mut self, member: MemberId) -> Vec<Payment> {
        self.running.get_mut(&handset(member)).unwrap().wallet().payments()
    }

    pub fn checks(&self) -> usize {
        self.checks.0.load(Relaxed)
    }

    pub fn audit(&self) -> Audit {
        let relays = self
            .disks
            .iter()
            .filter_map(|(node, disk)| if let Address::Relay(it) = node { Some((*it, disk)) } else { None });
        audit(&self.charter, &Pairings, relays)
    }

    /// Waits out the day, then checks that nothing is left open and that every handset agrees with the audit.
    pub fn settle(&mut self) {
        self.heal();
        self.wait_s(4 * 3600);
        let audit = self.audit();
        assert_eq!(audit.findings, Vec::<String>::new());
        for (member, balance) in audit.balances {
            assert_eq!(self.balance(member), balance, "{member:?}");
        }
        let is_guests = |it: &Certificate| it.batch.orders.iter().any(Order::is_from_guest);
        // A handset that has stood down releases its payments as a guest does, and the ward then calls for the absent holder.
        let is_holder_away = self.running.values().any(|machine| {
            matches!(machine, Machine::Wallet(it) if it.stood_down().count() > 0 && it.last_certificates().any(is_guests))
        });
        for (node, machine) in &self.running {
            let is_settled = match machine {
                Machine::Witness(witness) => witness.is_settled() || is_holder_away,
                Machine::Wallet(wallet) => wallet.is_settled(),
            };
            assert!(is_settled, "{node:?} is not settled");
        }
    }
}

impl Machine {
    fn wallet(&mut self) -> &mut Wallet {
        let Self::Wallet(wallet) = self else { panic!("not a handset") };
        wallet
    }

    fn witness(&mut self) -> &mut Witness {
        let Self::Witness(witness) = self else { panic!("not a relay") };
        witness
    }

    fn due(&self) -> Option<Time> {
        match self {
            Self::Witness(witness) => witness.poll_timeout(),
            Self::Wallet(wallet) => wallet.poll_timeout(),
        }
    }
}
