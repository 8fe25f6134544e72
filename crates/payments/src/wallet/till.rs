//! What one member has been paid.
//!
//! The till holds the certificates that reached this device. After a restart it cannot know whether it
//! has forgotten some. Until a check has shown that it lacks none, it has only bounds: it spends by the
//! lower and refuses by the upper.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, Charter, MemberId, Urgency};
use harrow_ledger::wallet::{Arrival, Counted, Held, Labels, NewTaking, Takings, TakingsBounds, Tick};
use rand::Rng;

use super::Heard;
use super::archive::NeedsCheck;
use super::bustle::Bustle;
use super::checker::{Checker, Demand, Standing};
use super::drawer::Drawer;
use super::links::{LinkedOrder, Links, is_borne_out};
use super::pairing::{SALES, Sale};
use super::purse::stamps::Stamps;
use super::receipts::{Receipts, has_ample_airtime, urgency_of_answer};
use super::sales::Ticker;
use super::shortfall::are_fetched;
use super::showings::Showings;
use super::suspicion::Suspicion;
use super::sweep::{Stall, Sweep};
use super::today::Today;
use super::unseen::Unseen;
use crate::message::Message;
use crate::papers::{Certificate, Order, Record, SaleLink, SaleNumber, Stamp};
use crate::parameters::backfill::SALES_SOUGHT_MAX;
use crate::parameters::checks::PROMPTED_GAP;
use crate::rules::Seq;
use crate::turn::{Turn, earliest};

/// A member who has traded this lately is taken to have more customers coming.
const TRADING_MEMORY: Duration = Duration::from_secs(3600);

pub struct Till {
    pub(super) member: MemberId,
    pub(super) is_guest: bool,
    /// The member had opened sales before the start.
    pub has_sales: bool,
    /// The sales from before the start that a forgotten life may have been paid for: those that are open, and then the latest.
    pub(super) left_open: Vec<SaleNumber>,
    /// It has been whole since the start.
    was_whole: bool,
    pub checker: Checker,
    /// One for each ward.
    pub drawers: Vec<Drawer>,
    pub links: Links,
    pub(super) stamps: Stamps,
    /// How many takings it has stored that may be older than the start.
    pub(super) recovered_since_start: usize,
    pub(super) suspicion: Suspicion,
    ticker: Ticker,
    pub started_at: Time,
    /// The handset started from a disk that was blank or restored.
    pub is_known_stale: bool,
    pub(super) today: Today,
    receipts: Receipts,
    unseen: Unseen,
    pub(super) stall: Stall,
    /// Apart, so that questions from nearby never keep a certificate from its ward.
    shown_nearby: Showings,
    shown_to_wards: Showings,
    /// When it was last paid, or opened a sale.
    pub(super) traded_at: Option<Time>,
    /// When a relay's question last began a check.
    prompted_at: Option<Time>,
}

impl Till {
    pub fn load(
        turn: &mut Turn,
        member: MemberId,
        is_guest: bool,
        disk: &Disk,
        is_restart: bool,
    ) -> Result<Self, Damaged> {
        let takings = Takings::load(member, disk, turn.charter)?;
        let drawers: Vec<_> =
            takings.into_iter().map(|held| Drawer::new(turn.now, held, !is_restart)).collect();
        let sales = SALES.load::<Vec<_>>(disk)?;
        let is_strangers = |sale: &Sale| {
            sale.seller == member && sale.customer.is_some_and(|it| !turn.charter.is_member(it))
        };
        if sales.iter().any(|(_, sale)| is_strangers(sale)) {
            return Err(SALES.damaged());
        }
        let (links, started_at) = (Links::load(member, disk, turn.charter)?, turn.now);
        let paid = BTreeSet::from_iter(
            links.iter().filter(|it| it.certified.is_some()).map(|it| (it.sale(), it.order.amount())),
        );
        let mut open = Vec::from_iter(sales.iter().map(|(_, sale)| sale).filter(|it| {
            it.seller == member
                && it.number.is_unique()
                && !paid.contains(&(Some(it.number), it.amount.into()))
        }));
        open.sort_by_key(|it| Reverse((it.is_open(), it.opening.tick)));
        Ok(Self {
            left_open: open.iter().take(SALES_SOUGHT_MAX).map(|it| it.number).collect(),
            was_whole: false,
            stall: Stall::after_start(turn.now, drawers.iter().any(|it| !it.held.is_empty())),
            member,
            is_guest,
            has_sales: sales.iter().any(|(_, sale)| sale.seller == member),
            checker: Checker::new(turn.now, Standing::Checked),
            drawers,
            links,
            stamps: Stamps::default(),
            recovered_since_start: 0,
            suspicion: Suspicion::load(member, disk)?,
            ticker: Ticker::load(member, disk)?,
            started_at,
            is_known_stale: false,
            today: Today::new(turn.now),
            receipts: Receipts::default(),
            unseen: Unseen::default(),
            shown_nearby: Showings::default(),
            shown_to_wards: Showings::default(),
            traded_at: None,
            prompted_at: None,
        })
    }

    pub(super) fn held(&self, payer: MemberId, seq: Seq) -> Option<&Held> {
        self.drawers.iter().find_map(|drawer| drawer.held.get(&(payer, seq)))
    }

    /// Numbers an event of the till's.
    pub fn tick(&mut self, turn: &mut Turn) -> Tick {
        self.ticker.tick(turn)
    }

    pub fn next_tick(&self) -> Tick {
        self.ticker.next
    }

    /// The first since the start.
    pub fn first_tick(&self) -> Tick {
        self.ticker.first
    }

    /// Whether a life that the disk has forgotten may have been paid what is `owed` for this sale. Its payers will not say
    /// so again. The till has forgotten nothing since the date `whole_from`, or the tick `replaced_at`.
    pub fn may_have_forgotten(
        &self,
        sale: &Sale,
        owed: i128,
        whole_from: Option<Time>,
        replaced_at: Option<Tick>,
        charter: &Charter,
    ) -> bool {
        // A request by radio may repeat one of that life's, however often the handset has restarted since.
        let asked = sale.asked_before().filter(|_| self.is_known_stale || replaced_at.is_some());
        let may_have_paid = |customer| {
            let drawer = &self.drawers[charter.member(customer).ward.index()];
            let summed = if drawer.held.is_in_base(customer, 0) { drawer.summed().max(0) } else { 0 };
            drawer.held.has_archived(customer, 0)
                || drawer.unseen().is_none_or(|unseen| unseen + summed >= owed)
        };
        if asked.is_some_and(may_have_paid) {
            return true;
        } else if sale.opening.tick >= self.ticker.first {
            return false;
        }
        let is_stale = self.is_known_stale || Some(sale.opening.tick) < replaced_at;
        let lacking =
            |drawer: &Drawer| drawer.unseen().unwrap_or(if is_stale { owed } else { drawer.forgotten() });
        let is_older = sale.opened_on.zip(whole_from).is_some_and(|(opened_on, from)| opened_on < from);
        let summed = |drawer: &Drawer| if is_older { drawer.summed() } else { 0 };
        self.drawers.iter().map(|drawer| lacking(drawer) + summed(drawer)).sum::<i128>() >= owed
    }

    /// Whether it holds or has counted every payment that an earlier life was shown.
    pub(super) fn has_caught_up(&mut self) -> bool {
        self.was_whole = self.was_whole || self.is_whole();
        self.was_whole
    }

    pub fn at_least(&self) -> i128 {
        self.drawers.iter().map(Drawer::at_least).sum()
    }

    pub fn at_most(&self) -> Option<i128> {
        self.drawers.iter().map(Drawer::at_most).sum()
    }

    pub fn bounds(&self) -> TakingsBounds {
        TakingsBounds { at_least: self.at_least(), at_most: self.at_most() }
    }

    pub fn is_trading(&self, now: Time) -> bool {
        self.traded_at.is_some_and(|at| now.since(at) < TRADING_MEMORY)
    }

    /// Stores whatever the certificate pays this member. Says whether it pays them anything.
    pub(super) fn hear_certificate(&mut self, turn: &mut Turn, heard: &Heard, bustle: &Bustle) -> bool {
        let (certificate, member) = (heard.certificate, self.member);
        let (mut is_paid, mut is_swept) = (false, false);
        for (place, order) in certificate.batch.orders.iter().enumerate() {
            if self.links.holds_rival_of(order) && certificate.certifies(place) && heard.is_genuine(turn) {
                self.links.remove(turn.writes(), order.payer, order.seq);
            }
            if self.is_guest || order.payment().is_none_or(|(payee, _)| payee != member) {
                continue;
            }
            // `strangers.rs` keeps a payment from a member who is not in the charter yet.
            if !certificate.certifies(place) || !turn.charter.is_member(order.payer) {
                continue;
            }
            let drawer = &mut self.drawers[certificate.batch.ward.index()];
            let arrival = match drawer.held.recognise(certificate, place, turn.charter) {
                Some(counted) => Some(Arrival::Held(counted)),
                None => {
                    let Some(certificate) = heard.verify(turn) else { return false };
                    if self.stamps.wants((order.payer, order.seq))
                        && drawer.held.restamp(&mut turn.context(), certificate)
                    {
                        self.stamps.note_arrival(turn.now, (order.payer, order.seq));
                    }
                    drawer.held.judge(certificate, place, &turn.context())
                }
            };
            let is_new = matches!(arrival, Some(Arrival::New(_)));
            let is_asked_after = drawer.shortfall.has((order.payer, order.seq));
            // A ward may answer a sweep with the one certificate that was lacking.
            let is_unnamed = is_new && !is_asked_after && matches!(heard.from, Address::Relay(_));
            is_swept |= is_unnamed && drawer.sweep.take_if(|it| it.is_asked()).is_some();
            let counted = match arrival {
                Some(Arrival::New(taking)) => self.store(turn, taking, order, heard),
                Some(Arrival::Held(counted)) => counted,
                Some(Arrival::Archived(counted)) => {
                    // If its number was bypassed, the ward has yet to count it. A notice then brings the sum.
                    show_ward(turn, certificate.clone());
                    counted
                }
                None => continue,
            };
            if (is_asked_after || is_swept && is_new) && !counted.is_from_guest() {
                // Its payer is far from any reading, and asks no more while the jam lasts.
                let home = Address::Handset(turn.charter.member(order.payer).handset);
                self.receipts.send_again(turn.now, counted, home, Duration::MAX);
            } else {
                self.owe_receipt(turn, counted, place, heard, is_new, bustle);
            }
            is_paid = true;
        }
        if is_paid {
            self.review_check(turn);
        }
        if is_paid && bustle.is_at_market(turn) {
            self.stall.hear_call(turn.now);
        }
        is_paid
    }

    /// Keeps a link to an order that pays this member, if it is true and the order can still be paid.
    pub fn hear_link(&mut self, turn: &mut Turn, secret: &AgreementKey, order: &Order, link: &SaleLink) {
        let Some((memo, head)) = link.check(order, secret, turn.charter) else { return };
        let is_true = |it: Certificate| {
            it.order_of(order.payer, order.seq).is_some_and(|(_, it)| it == order)
                && is_borne_out(&it, order, head)
        };
        if !self.certificate(turn, order.payer, order.seq).is_none_or(is_true) {
            return;
        }
        if self.links.is_superseded(order, head) {
            self.links.add_note(turn.writes(), order, memo.note);
        } else {
            let (heard, certified) =
                (self.ticker.tick(turn), self.held(order.payer, order.seq).map(|held| held.arrived));
            self.links.add(turn.writes(), LinkedOrder { order: *order, memo, heard, certified }, head);
        }
    }

    /// For a link that has come after its certificate.
    pub fn acknowledge_link(&mut self, turn: &Turn, from: Address, order: &Order) {
        let is_held = self.links.memo_of(order).is_some() && matches!(from, Address::InEarshot(_));
        if let Some(order) = is_held.then(|| self.counted(turn, order.payer, order.seq)).flatten() {
            self.receipts.send(turn.now, order, from);
        }
    }

    fn certificate(&self, turn: &Turn, payer: MemberId, seq: Seq) -> Option<Certificate> {
        self.drawers.iter().find_map(|drawer| drawer.held.certificate(payer, seq, turn.charter))
    }

    fn counted(&self, turn: &Turn, payer: MemberId, seq: Seq) -> Option<Counted> {
        self.drawers.iter().find_map(|drawer| drawer.held.counted(payer, seq, turn.charter))
    }

    /// Sends a receipt again. If the certificate never came, it says so or fetches it.
    pub fn hear_want_receipt(&mut self, turn: &mut Turn, from: Address, payer: MemberId, seq: Seq) {
        let member = turn.charter.member(payer);
        let home =
            if from.handset() == Some(member.handset) { from } else { Address::Handset(member.handset) };
        // In a market's crowd, one certificate that is shown and called out serves all its payees.
        let is_fetched = matches!(from, Address::Handset(_) | Address::HandsetAt { .. })
            && are_fetched(turn, payer)
            && !turn.carrier.is_in_crowd();
        match self.counted(turn, payer, seq) {
            Some(order) if matches!(from, Address::Guest { .. }) => self.receipts.send(turn.now, order, from),
            Some(order) => {
                let age = self.held(payer, seq).map(|held| turn.date().since(held.received_on));
                self.receipts.send_again(turn.now, order, home, age.unwrap_or_default())
            }
            None if is_fetched && self.drawers[member.ward.index()].shortfall.add(turn.now, (payer, seq)) => {
                // The other payers' questions may be hours behind this one.
                if turn.is_any_jam_on() {
                    self.drawers[member.ward.index()].sweep.get_or_insert(Sweep::at(turn.now));
                }
            }
            None if matches!(from, Address::InEarshot(_)) => self.unseen.add(turn.now, (payer, seq)),
            None => {
                // A guest's certificate may be on no other device.
                let to = if matches!(from, Address::Guest { .. }) { from } else { home };
                turn.send(
                    to,
                    urgency_of_answer(turn, payer, self.member, to),
                    &Message::Missed { payer, seq },
                )
            }
        }
    }

    pub fn show_to_ward(&mut self, turn: &mut Turn, payer: MemberId, seq: Seq) {
        if let Some(certificate) = self.certificate(turn, payer, seq)
            && self.shown_to_wards.draw(turn, (payer, seq))
        {
            show_ward(turn, certificate);
        }
    }

    /// Shows a payer nearby, or their ward, the certificate of a payment that they made to this member.
    pub fn hear_missed(
        &mut self,
        turn: &mut Turn,
        from: Address,
        payer: MemberId,
        seq: Seq,
        bustle: &Bustle,
    ) {
        if matches!(from, Address::Relay(_)) {
            self.check_for_unheard(turn, payer, seq);
            return self.show_to_ward(turn, payer, seq);
        }
        // The clerk answers too, unless it is in a room.
        if bustle.is_rush(turn.now) && turn.dice.random()
            || bustle.is_thronged(turn) && !has_ample_airtime(turn)
        {
            return;
        }
        let is_payer = from == Address::Handset(turn.charter.member(payer).handset);
        if let Some(certificate) = is_payer.then(|| self.certificate(turn, payer, seq)).flatten()
            && self.shown_nearby.draw(turn, (payer, seq))
        {
            turn.send(Address::Nearby, Urgency::Payment, &Message::Cry { certificate, load: None });
        }
    }

    /// A witness asks after a payment that has long been open. If the till lacks it too, it may have five votes that nobody
    /// has put together, and a check has the ward finish it.
    fn check_for_unheard(&mut self, turn: &Turn, payer: MemberId, seq: Seq) {
        if !self.is_guest
            && self.counted(turn, payer, seq).is_none()
            && !self.checker.is_pending()
            && self.prompted_at.is_none_or(|at| turn.now.since(at) >= PROMPTED_GAP)
        {
            self.prompted_at = Some(turn.now);
            self.checker.recheck(turn.now, Demand::Routine);
        }
    }

    fn store(&mut self, turn: &mut Turn, taking: NewTaking, order: &Order, heard: &Heard) -> Counted {
        let certificate = heard.certificate;
        let (ward, stamp, tick) = (certificate.batch.ward, certificate.batch.stamp, self.ticker.tick(turn));
        let drawer = &mut self.drawers[ward.index()];
        // One that the base has counted is older than every sale and day.
        let is_old = drawer.held.is_in_base(order.payer, order.seq);
        let arrived = if is_old { Tick::default() } else { tick };
        self.links.certify(turn.writes(), order, certificate, arrived);
        let labels = Labels {
            arrived,
            received_on: if turn.carrier.has_time() { turn.date() } else { stamp.time() },
            is_recovered: is_old || drawer.unseen() != Some(0) && self.today.doubts(turn, order, stamp),
            may_be_refunded: self.suspicion.may_have_paid(order.payer)
                && (is_old || !self.suspicion.is_cleared(ward)),
        };
        // A link says that the payment is being made now. What backfill brings from the relays may be one that a lost day has
        // counted, or that paid another sale with an earlier release's tag.
        let is_since_start = Stamp::at(turn.carrier.date(self.started_at)) <= stamp;
        let is_asked_after = drawer.shortfall.note_arrival((order.payer, order.seq));
        if order.paid_for.sale().is_some_and(SaleNumber::is_unique) && !labels.is_recovered
            || is_since_start && (is_asked_after || !matches!(heard.from, Address::Relay(_)))
        {
            self.links.imply(turn.writes(), order, arrived);
        }
        if drawer.backfill.note_arrival(turn.now, (order.payer, order.seq)) {
            drawer.backfilled += order.amount();
        }
        self.recovered_since_start += usize::from(labels.is_recovered);
        let counted = drawer.held.store(&mut turn.context(), taking, labels);
        if drawer.archive_old(turn, &mut self.links) == Err(NeedsCheck) {
            self.checker.recheck(turn.now, Demand::Routine);
        }
        self.traded_at = Some(turn.now);
        counted
    }

    fn owe_receipt(
        &mut self,
        turn: &mut Turn,
        order: Counted,
        place: usize,
        heard: &Heard,
        is_new: bool,
        bustle: &Bustle,
    ) {
        let home = Address::Handset(turn.charter.member(order.payer).handset);
        let is_payer = |from: Address| {
            let is_theirs = |it: &Order| {
                it.pays(self.member) && Some(turn.charter.member(it.payer).handset) == from.handset()
            };
            heard.certificate.batch.orders.iter().any(is_theirs)
        };
        // Its payer has given up on the reading.
        let is_late = self.unseen.note_arrival((order.payer, order.seq))
            || is_new
                && !order.is_from_guest()
                && heard.certificate.batch.stamp.time() < turn.carrier.date(self.started_at);
        match heard.from {
            Address::Nearby if is_late => {
                let payer = Address::InEarshot(turn.charter.member(order.payer).handset);
                self.receipts.send(turn.now, order, payer)
            }
            Address::Guest { .. } => self.receipts.send(turn.now, order, heard.from),
            from if from.handset() == home.handset() => self.receipts.send(turn.now, order, from),
            // Nobody can tell where a guest is until it shows the certificate itself. And one payer that lacks
            // its receipt must not set all the payees of its batch sending theirs again.
            _ if order.is_from_guest() || !is_new => {}
            // One payer has shown it for all who gathered with them.
            from if is_payer(from) && !turn.carrier.is_in_crowd() => {
                self.receipts.send(turn.now, order, from)
            }
            from if from == Address::Nearby || bustle.is_called_out(turn, heard.certificate) => {
                self.receipts.read_out(turn, order, &heard.certificate.batch, place, bustle.is_peak(turn.now))
            }
            _ => self.receipts.send(turn.now, order, home),
        }
    }

    /// Answers are tagged for the account's present key, so a retired one `may_ask` nothing.
    pub(super) fn handle_timeout(&mut self, turn: &mut Turn, secret: &AgreementKey, may_ask: bool) {
        self.unseen.handle_timeout(turn);
        self.receipts.handle_timeout(turn, secret, &self.links);
        self.today.review(turn, &mut self.drawers);
        if !may_ask {
            self.checker = Checker::new(turn.now, self.checker.standing);
        }
        self.tend_check(turn);
        self.has_caught_up();
        let since_start = self.today.first_stamp(turn);
        for drawer in &mut self.drawers {
            drawer.tend_backfill(turn, since_start, &self.left_open);
            drawer.sweep.take_if(|_| !may_ask);
            drawer.tend_sweep(turn);
            drawer.shortfall.handle_timeout(turn, self.member, drawer.held.ward(), since_start);
        }
    }

    pub fn due(&self) -> Option<Time> {
        let fetches = self
            .drawers
            .iter()
            .flat_map(|it| [it.backfill.due(), it.shortfall.due(), it.sweep.as_ref().map(Sweep::due)]);
        earliest([
            self.stall.due(),
            self.unseen.due(),
            self.receipts.due(),
            self.check_due(),
            self.stamps.due(),
            fetches.flatten().min(),
        ])
    }
}

fn show_ward(turn: &mut Turn, certificate: Certificate) {
    let ward = Address::Ward(certificate.batch.ward);
    turn.send(ward, Urgency::Text, &Message::Show { record: Record::Certificate(certificate) });
}
