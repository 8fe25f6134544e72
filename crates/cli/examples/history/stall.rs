//! The folder of a stall with a long past, in a valley of 4,000 members.
//!
//! Its texts have passed between real post machines. Its takings and payments are written straight to the disk, with
//! filler for their certificates, which no listing verifies.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Amount, MemberId};
use harrow_daemon::settings::{HandsetSettings, Settings};
use harrow_daemon::{Clock, Folder, Store, write_charter};
use harrow_ledger::papers::{Deed, Order, Stamp};
use harrow_ledger::wallet::{Binding, Held, Keyed, Stage};
use harrow_node::pairing::{SALES, Sale};
use harrow_node::{
    LinkedOrder, Memo, Origin, Outcome, PaidFor, Purchase, SALES_KEPT, SaleNumber, SaleOpening, Taking, Text,
    Tick,
};
use harrow_post::Post;
use harrow_radio::kiss::Port;
use harrow_radio::{Plan, Region};
use harrow_scenario::Scenario;
use harrow_scenario::draw::Day;
use rand::{Rng, SeedableRng};

const PAYMENTS: Table<RequestId, Keyed> = Table::new(0x20);
const TAKINGS: Table<(MemberId, MemberId, u32), Held> = Table::new(0x23);
const LINKS: Table<(MemberId, MemberId, u32), LinkedOrder> = Table::new(0x26);
const TICKS: Table<MemberId, Tick> = Table::new(0x28);

/// The past is ten market days, the last of which is today.
const DAYS: u64 = 10;
const DAY_S: u64 = 86_400;
const CLOSE_S: u64 = 15 * 3600;
const TRADE_S: u64 = 6 * 3600;
const CUSTOMERS: usize = 1200;
const CORRESPONDENTS: usize = 400;
/// That of a full batch.
const CERTIFICATE_BYTES: usize = 200;

#[derive(Clone, Copy, clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 20_000)]
    pub takings: u64,
    /// Half were received, and half sent
    #[arg(long, default_value_t = 120_000)]
    pub texts: u64,
    /// Those that the stallholder has made
    #[arg(long, default_value_t = 2000)]
    pub payments: u64,
}

pub struct Stall {
    pub folder: Folder,
    /// The member whom it has dealt with most.
    pub regular: String,
    /// What all its takings come to.
    pub taken: u64,
}

struct Author<'a> {
    scenario: &'a Scenario,
    own: MemberId,
    /// Each has a handset to themselves.
    others: Vec<MemberId>,
    dice: Dice,
    writes: Writes,
}

impl Stall {
    pub fn make(root: &Path, size: Size, modem: SocketAddr) -> Result<Self> {
        let scenario = Scenario::found(&Day::named("market-day").context("no such day")?.draw(1, &[])?)?;
        let charter = &scenario.charter;
        let everyone = charter.directory().map(|(member, _)| member);
        let mut others =
            Vec::from_iter(everyone.filter(|&it| charter.residents(charter.member(it).handset).count() == 1));
        let own = others.pop().context("nobody lives alone")?;
        let regular = charter.member(others[0]).name.to_owned();
        let writes = scenario.set_up(scenario.handset_of(own));
        let mut author = Author { scenario: &scenario, own, others, dice: Dice::seed_from_u64(1), writes };
        let taken = author.take(size.takings)?;
        author.pay(size.payments)?;
        author.correspond(size.texts)?;

        let handset = HandsetSettings {
            modem: Port::Tcp(modem.to_string()),
            modem_preamble_symbols: charter.band.preamble_symbols,
            forwards: false,
            guest: false,
            wifi: None,
        };
        let start_unix_s = Clock::unix_now().as_secs() - (DAYS - 1) * DAY_S - CLOSE_S;
        let settings = Settings {
            charter: root.join("charter.bin"),
            api_port: 0,
            mark_memory: None,
            clock: Clock { start_unix_s, start_reading_s: 0.0, speed: 1.0, slowdown: None },
            plan: Plan { region: Region::Simulated, ..Plan::eu868() },
            relay: None,
            handset: Some(handset),
        };
        write_charter(&settings.charter, charter)?;
        let keys = [(charter.member(own).name.to_owned(), scenario.member_seed(own))].into_iter().collect();
        let folder = Folder::at(root.join("stall"));
        folder.create(&settings, &keys, Start::Restart)?;
        Store::open(&folder.database())?.keep(&author.writes)?;
        Ok(Self { folder, regular, taken })
    }
}

/// The time of one of so many events, which fill the market's hours evenly.
fn time_of(place: u64, count: u64) -> Time {
    let traded_s = (place * DAYS * TRADE_S / count, place % 1000);
    Time::from_secs(traded_s.0 / TRADE_S * DAY_S + CLOSE_S - TRADE_S + traded_s.0 % TRADE_S)
        + Duration::from_micros(traded_s.1)
}

impl Author<'_> {
    /// The first few are far more likely than the rest: the very first is one in seven or more.
    fn pick(&mut self, among: usize) -> usize {
        (self.dice.random::<f64>().powi(4) * among.min(self.others.len()) as f64) as usize
    }

    /// Each pays a sale. The sales' ids count from 1, and the till has kept the latest.
    fn take(&mut self, count: u64) -> Result<u64> {
        let (payee, mut seqs, mut taken) = (self.own, vec![0; CUSTOMERS], 0);
        for place in 0..count {
            let (customer, at) = (self.pick(CUSTOMERS), time_of(place, count));
            let (payer, seq, tick) = (self.others[customer], seqs[customer], Tick(at.as_micros()));
            let (amount, number) =
                (Amount::try_from(self.dice.random_range(50..2000))?, SaleNumber::drawn(place));
            (seqs[customer], taken) = (seq + 1, taken + amount.hundredths());
            let signers = self.scenario.charter.witnesses(payer)[..5].into();
            let certificate = Vec::from_iter((0..CERTIFICATE_BYTES).map(|_| self.dice.random()));
            let held = Held {
                taking: Taking { payer, seq, payee, amount, signers, certificate, received_at: at },
                stamp: Stamp::at(at),
                arrived: tick,
                received_on: at,
                is_recovered: false,
                may_be_refunded: false,
            };
            TAKINGS.put(&mut self.writes, &(payee, payer, seq), &held);
            let link = LinkedOrder {
                order: Order {
                    paid_for: PaidFor::Sale(number),
                    ..Order::plain(payer, seq, Deed::Pay { payee, amount })
                },
                memo: Memo { paid_for: PaidFor::Sale(number), note: String::new() },
                heard: tick,
                certified: Some(tick),
            };
            LINKS.put(&mut self.writes, &(payee, payer, seq), &link);
            TICKS.put(&mut self.writes, &payee, &Tick(tick.0 + 1));
            if count - place <= SALES_KEPT as u64 {
                let opening = SaleOpening { tick, origin: Origin::New };
                let sale = Sale::new(RequestId(place + 1), number, payee, amount, opening, at);
                let server = Some(["Front", "Back"][place as usize % 2].into());
                SALES.put(&mut self.writes, &sale.id, &Sale { server, ..sale.clone() });
            }
        }
        Ok(taken)
    }

    /// Their ids count from 1.
    fn pay(&mut self, count: u64) -> Result<()> {
        for place in 0..count {
            let (payee, keyed_at) = (self.pick(CUSTOMERS), time_of(place, count));
            let (payee, amount, paid_for) = (self.others[payee], Amount::try_from(300)?, PaidFor::Anything);
            let keyed = Keyed {
                seq: None,
                place: place as usize,
                purchase: Purchase { payer: self.own, payee, amount, note: "Milk".into(), paid_for },
                keyed_at,
                mark: self.dice.random(),
                binding: Binding::Id,
                wants_release: false,
                stage: Stage::Done(Outcome::Completed),
                keyed_on: Some(keyed_at),
            };
            PAYMENTS.put(&mut self.writes, &RequestId(place + 1), &keyed);
        }
        Ok(())
    }

    fn post_of(&mut self, member: MemberId) -> Result<Post> {
        let household = [(member, Secret::from_seed(&self.scenario.member_seed(member)))];
        let (charter, dice) = (self.scenario.charter.clone(), Dice::from_rng(&mut self.dice));
        Ok(Post::new(
            charter,
            &household,
            |_| harrow_charter::Tenancy::Holds(Default::default()),
            &Disk::new(),
            Start::Founding,
            dice,
            Time::ZERO,
        )?)
    }

    /// Each text gets an answer, and both are acknowledged.
    fn correspond(&mut self, count: u64) -> Result<()> {
        let mut own = self.post_of(self.own)?;
        let peers = (0..CORRESPONDENTS).map(|place| self.post_of(self.others[place]));
        let mut peers = peers.collect::<Result<Vec<_>>>()?;
        let charter = self.scenario.charter.clone();
        let address = |member| Address::Handset(charter.member(member).handset);
        let mut now = Time::ZERO;
        for place in 0..count / 2 {
            let index = self.pick(CORRESPONDENTS);
            let (member, peer) = (self.others[index], &mut peers[index]);
            now = now.max(time_of(place, count / 2));
            let text = |sender, recipient, words: &str| Text {
                sender,
                recipient,
                body: format!("{words} {place} eggs at the market on Saturday?"),
            };
            let id = RequestId(self.dice.random::<u64>() >> 11);
            peer.write(now, id, text(member, self.own, "Will you have"))?;
            own.write(now, id, text(self.own, member, "Yes. Shall I keep you"))?;
            // The acks wait on timers, and then count as sent at once.
            let mut later = now;
            for round in 0.. {
                ensure!(round < 100, "a text was not acknowledged");
                for parcel in peer.take_effects().parcels {
                    own.handle_parcel(later, address(member), &parcel.bytes, Some(Duration::ZERO));
                }
                let effects = own.take_effects();
                self.writes.0.extend(effects.writes.0);
                for parcel in effects.parcels.iter().filter(|parcel| parcel.to == address(member)) {
                    peer.handle_parcel(later, address(self.own), &parcel.bytes, Some(Duration::ZERO));
                }
                if own.is_settled() && peer.is_settled() {
                    break;
                } else if effects.parcels.is_empty() {
                    later = later.max(
                        own.poll_timeout().into_iter().chain(peer.poll_timeout()).min().unwrap_or(later),
                    );
                    own.handle_timeout(later);
                    peer.handle_timeout(later);
                }
            }
        }
        Ok(())
    }
}
