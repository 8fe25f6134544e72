//! What one member has been paid.
//!
//! The till holds the certificates that reached this device. After a restart it cannot know whether it
//! has forgotten some. Until a ward's statement comes that is exact, it has only bounds: it spends by the
//! lower and refuses by the upper.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, Amount, MemberId, SEATS, Urgency, WardId};
use harrow_ledger::wallet::{
    Arrival, Counted, Held, Labels, NewTaking, Taking, Takings, TakingsBounds, Tick,
};
use rand::Rng;

use super::Heard;
use super::archive::WantsStatement;
use super::bustle::Bustle;
use super::detours::Detours;
use super::drawer::{Drawer, Question};
use super::links::{LinkedOrder, Links, is_borne_out};
use super::open_votes::OpenVotes;
use super::pairing::{SALES, Sale};
use super::purse::is_idle;
use super::receipts::{Receipts, has_ample_airtime, urgency_of_answer};
use super::sales::{Memory, SaleOpening, Ticker};
use super::suspicion::Suspicion;
use super::today::Today;
use crate::message::{Message, Nonce, reminder_tag, return_in};
use crate::papers::{
    Certificate, Order, PaidFor, Record, SaleLink, SaleNumber, Scope, Stamp, Statement, Verified,
};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn, earliest};

pub const STATEMENTS: Table<(MemberId, WardId), Statement> = Table::new(0x24);
/// The statements that came with a backup, and have not been replaced since.
pub const RESTORED_STATEMENTS: Table<(MemberId, WardId), ()> = Table::new(0x4c);

const FIRST_ASK: Duration = Duration::from_secs(120);
const ASK_AGAIN: Backoff = Backoff::secs(600, 3600);
const ASK_AGAIN_URGENTLY: Backoff = Backoff::secs(25, 600);
/// How often a question that no payment waits for is asked as a text.
const PATIENT_TRIES: u32 = 2;
/// How often a question that no payment waits for is put off because relays are queueing.
const PUT_OFFS_MAX: u32 = 30;
/// A member who was paid this lately is taken to have more customers coming.
const TRADING_MEMORY: Duration = Duration::from_secs(3600);

pub struct Till {
    member: MemberId,
    is_guest: bool,
    /// One for each ward.
    pub drawers: Vec<Drawer>,
    pub links: Links,
    pub(super) suspicion: Suspicion,
    ticker: Ticker,
    pub started_at: Time,
    /// The handset started from a disk that was blank or restored.
    pub is_known_stale: bool,
    pub(super) today: Today,
    receipts: Receipts,
    paid_at: Option<Time>,
}

impl Till {
    pub fn load(
        turn: &mut Turn,
        member: MemberId,
        is_guest: bool,
        disk: &Disk,
        is_restart: bool,
    ) -> Result<Self, Damaged> {
        let ceiling = (!is_restart).then_some(0);
        let takings = Takings::load(member, disk, turn.charter)?;
        let mut drawers = Vec::from_iter(takings.into_iter().map(|held| Drawer::new(held, ceiling)));
        let is_strangers = |sale: &Sale| {
            sale.seller == member && sale.customer.is_some_and(|it| !turn.charter.is_member(it))
        };
        if SALES.load::<Vec<_>>(disk)?.iter().any(|(_, sale)| is_strangers(sale)) {
            return Err(SALES.damaged());
        }
        let restored = RESTORED_STATEMENTS.load::<Vec<_>>(disk)?;
        for ((_, ward), statement) in
            STATEMENTS.load::<Vec<_>>(disk)?.into_iter().filter(|((to, _), _)| *to == member)
        {
            let drawer = drawers.get_mut(ward.index()).ok_or(STATEMENTS.damaged())?;
            drawer.statement = Some(statement);
            drawer.is_statement_restored = restored.contains(&((member, ward), ()));
        }
        let (links, started_at) = (Links::load(member, disk, turn.charter)?, turn.now);
        Ok(Self {
            member,
            is_guest,
            drawers,
            links,
            suspicion: Suspicion::load(member, disk)?,
            ticker: Ticker::load(member, disk)?,
            started_at,
            is_known_stale: false,
            today: Today::new(turn.now),
            receipts: Receipts::default(),
            paid_at: None,
        })
    }

    pub fn takings(&self) -> impl Iterator<Item = &Taking> {
        self.drawers.iter().flat_map(|drawer| drawer.held.values()).map(|held| &held.taking)
    }

    pub(super) fn held(&self, payer: MemberId, seq: Seq) -> Option<&Held> {
        self.drawers.iter().find_map(|drawer| drawer.held.get(&(payer, seq)))
    }

    pub fn next_tick(&self) -> Tick {
        self.ticker.next
    }

    /// The first since the start.
    pub fn first_tick(&self) -> Tick {
        self.ticker.first
    }

    /// `spares_marks` if so many would jam the market that even a replacement asks for none.
    pub fn open_sale(&mut self, turn: &mut Turn, may_have_rival: bool, spares_marks: bool) -> SaleOpening {
        let lacks_takings = |drawer: &Drawer| drawer.forgotten(drawer.statement.as_ref()) > 0;
        let may_lack_takings =
            may_have_rival || self.is_known_stale || self.drawers.iter().any(lacks_takings);
        let can_afford_marks = is_idle(turn) && !turn.is_any_jam_on();
        let started_on = self.today.started_on(turn.now, turn.carrier);
        let memory = if may_have_rival && !spares_marks {
            Memory::InDoubt
        } else if !may_have_rival && self.drawers.iter().all(|drawer| drawer.unseen() == Some(0)) {
            Memory::Whole
        } else if may_lack_takings || can_afford_marks {
            // A stamp that a cheat has set ahead would rule out every honest one.
            let until = self
                .forgotten_until(may_have_rival)
                .filter(|until| spares_marks && until.time() < turn.date());
            let lacking = |(started_on, until)| Memory::ByStamps { started_on, until: Some(until) };
            started_on.zip(until).map_or(Memory::InDoubt, lacking)
        } else {
            started_on.map_or(Memory::InDoubt, |started_on| Memory::ByStamps { started_on, until: None })
        };
        let tick = self.ticker.next;
        // So that a later start knows the sale for an earlier one.
        self.ticker.tick(turn);
        SaleOpening { tick, memory }
    }

    /// The latest stamp that a forgotten taking can bear, unless there is a sign of one that no statement has counted.
    fn forgotten_until(&self, may_have_rival: bool) -> Option<Stamp> {
        self.drawers.iter().try_fold(Stamp::default(), |latest, drawer| {
            // A replacement may have been restarted before its statements had counted all that it lacks.
            let was_counted = !self.is_known_stale && (!may_have_rival || drawer.is_statement_whole());
            let is_counted = drawer.at_most().map_or(was_counted, |most| most == drawer.at_least());
            // With no gap between its bounds, each honest signer held every certificate that it had voted for.
            let until = match drawer.statement.as_ref().filter(|&it| drawer.forgotten(Some(it)) > 0) {
                Some(it) => (it.figures.least == it.figures.most).then_some(it.figures.until)?,
                None => latest,
            };
            is_counted.then_some(latest.max(until))
        })
    }

    /// Whether a life that the disk has forgotten may have been paid for this sale. Its payer will not say so again.
    pub fn may_have_forgotten(&self, opening: SaleOpening, price: Amount) -> bool {
        let may_lack_it = |drawer: &Drawer| match drawer.unseen() {
            Some(unseen) => unseen >= price.into(),
            None => self.is_known_stale || drawer.forgotten(drawer.statement.as_ref()) >= price.into(),
        };
        opening.tick < self.ticker.first && self.drawers.iter().any(may_lack_it)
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

    pub fn spendable_at_most(&self) -> Option<i128> {
        self.drawers.iter().map(Drawer::spendable_at_most).sum()
    }

    pub fn is_certain(&self) -> bool {
        self.is_guest || self.drawers.iter().all(Drawer::is_certain)
    }

    pub fn is_trading(&self, now: Time) -> bool {
        self.paid_at.is_some_and(|at| now.since(at) < TRADING_MEMORY)
    }

    /// Certificates may have gone to another device. They never go to a guest, whose upper bound is good for one request only.
    pub fn forget_ceilings(&mut self) {
        self.drawers.iter_mut().for_each(Drawer::forget_ceiling);
    }

    /// Asks for this ward's statement at leisure, unless one has come since the start.
    pub fn prove(&mut self, turn: &mut Turn, ward: WardId) {
        if let Some(drawer) = self.drawers.get_mut(ward.index()).filter(|drawer| drawer.ceiling.is_none()) {
            drawer.doubt(turn, FIRST_ASK);
        }
    }

    /// The same, though one has come: certificates may have gone to another device since.
    pub fn prove_again(&mut self, turn: &mut Turn, ward: WardId) {
        self.drawers[ward.index()].forget_ceiling();
        self.prove(turn, ward);
    }

    pub fn prove_all(&mut self, turn: &mut Turn) {
        (0..self.drawers.len()).for_each(|ward| self.prove(turn, WardId::at(ward)));
    }

    /// The same with no cause. If it `is_routine`, a till that was certain stays so meanwhile.
    pub fn scrub(&mut self, turn: &mut Turn, is_routine: bool) {
        for drawer in self.drawers.iter_mut().filter(|it| it.ceiling.is_none() && it.question.is_none()) {
            drawer.doubt(turn, FIRST_ASK).is_routine = is_routine;
        }
    }

    /// A payment is waiting for this ward's statement.
    pub fn hurry(&mut self, turn: &mut Turn, ward: WardId) {
        let drawer = &mut self.drawers[ward.index()];
        let rested_at =
            drawer.inexact.checked_sub(1).map(|tries| drawer.answered_at + ASK_AGAIN_URGENTLY.after(tries));
        let question = drawer.doubt(turn, Duration::ZERO);
        if !question.is_urgent {
            (question.is_urgent, question.tries, question.due) = (true, 0, rested_at.unwrap_or(turn.now));
        }
    }

    pub fn hurry_uncertain(&mut self, turn: &mut Turn) {
        for ward in (0..self.drawers.len()).map(WardId::at) {
            let drawer = &self.drawers[ward.index()];
            if drawer.spendable_at_most().is_none_or(|at_most| at_most > drawer.at_least()) {
                self.hurry(turn, ward);
            }
        }
    }

    /// Stores whatever the certificate pays this member. Says whether it pays them anything.
    pub(super) fn hear_certificate(&mut self, turn: &mut Turn, heard: &Heard, bustle: &Bustle) -> bool {
        let (certificate, member) = (heard.certificate, self.member);
        let mut is_paid = false;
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
                    drawer.held.judge(certificate, place, &turn.context())
                }
            };
            let is_new = matches!(arrival, Some(Arrival::New(_)));
            let counted = match arrival {
                Some(Arrival::New(taking)) => self.store(turn, taking, order, certificate),
                Some(Arrival::Held(counted)) => counted,
                Some(Arrival::Archived(counted)) => {
                    // A statement counts it in any case.
                    (drawer.ceiling, drawer.seems_current) = (None, false);
                    drawer.doubt(turn, FIRST_ASK);
                    // If its number was bypassed, the ward cannot state it unseen.
                    show_ward(turn, certificate.clone());
                    counted
                }
                None => continue,
            };
            self.owe_receipt(turn, counted, place, heard, is_new, bustle);
            is_paid = true;
        }
        is_paid
    }

    /// Keeps a link to an order that pays this member, if it is true and the order can still be paid.
    pub fn hear_link(&mut self, turn: &mut Turn, secret: &AgreementKey, order: &Order, link: &SaleLink) {
        let Some((mut memo, head)) = link.check(order, secret, turn.charter) else { return };
        // It may pay the sale that it was signed for at another handset with this key.
        if memo.paid_for.sale().is_some_and(|sale| !sale.is_challenge()) && SaleNumber::is_any_borne_by(order)
        {
            memo.paid_for = PaidFor::Anything;
        }
        let is_true = |it: Certificate| {
            it.order_of(order.payer, order.seq).is_some_and(|(_, it)| it == order)
                && is_borne_out(&it, order, head)
        };
        if self.certificate(turn, order.payer, order.seq).is_none_or(is_true)
            && !self.links.is_superseded(order, head)
        {
            let (heard, certified) =
                (self.ticker.tick(turn), self.held(order.payer, order.seq).map(|held| held.arrived));
            self.links.add(turn.writes(), LinkedOrder { order: *order, memo, heard, certified }, head);
        }
    }

    /// For a link that has come after its certificate.
    pub fn acknowledge_link(&mut self, turn: &Turn, from: Address, order: &Order) {
        let is_held = self.links.holds(order) && matches!(from, Address::InEarshot(_));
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

    /// Sends a receipt again, or says that the certificate never came.
    pub fn hear_want_receipt(&mut self, turn: &mut Turn, from: Address, payer: MemberId, seq: Seq) {
        let member = turn.charter.member(payer);
        let home =
            if from.handset() == Some(member.handset) { from } else { Address::Handset(member.handset) };
        match self.counted(turn, payer, seq) {
            Some(order) if matches!(from, Address::Guest { .. }) => self.receipts.send(turn.now, order, from),
            Some(order) => self.receipts.send(turn.now, order, home),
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

    pub fn show_to_ward(&self, turn: &mut Turn, payer: MemberId, seq: Seq) {
        self.certificate(turn, payer, seq).into_iter().for_each(|it| show_ward(turn, it));
    }

    /// Shows a payer nearby, or their ward, the certificate of a payment that they made to this member.
    pub fn hear_missed(&self, turn: &mut Turn, from: Address, payer: MemberId, seq: Seq, bustle: &Bustle) {
        if matches!(from, Address::Relay(_)) {
            return self.show_to_ward(turn, payer, seq);
        }
        // The clerk answers too, unless it is in a room.
        if bustle.is_rush(turn.now) && turn.dice.random()
            || bustle.is_thronged(turn) && !has_ample_airtime(turn)
        {
            return;
        }
        let is_payer = from == Address::Handset(turn.charter.member(payer).handset);
        if let Some(certificate) = is_payer.then(|| self.certificate(turn, payer, seq)).flatten() {
            turn.send(Address::Nearby, Urgency::Payment, &Message::Cry { certificate, load: None });
        }
    }

    /// Tells a witness which of these certificates to show. Its word alone puts nothing in doubt, since it may lie.
    pub fn hear_reminder(
        &self,
        turn: &mut Turn,
        secret: &AgreementKey,
        from: Address,
        ward: WardId,
        payments: &[(MemberId, Seq)],
    ) {
        let seats = turn.charter.ward(ward).seats;
        let Some(relay) = seats.into_iter().find(|&relay| from == Address::Relay(relay)) else { return };
        let drawer = &self.drawers[ward.index()];
        let is_lacking = |&(payer, seq): &(MemberId, Seq)| match return_in((payer, seq)) {
            Some(amendment) => amendment > turn.charter.edition(),
            None => !drawer.held.contains_key(&(payer, seq)) && !drawer.held.has_archived(payer, seq),
        };
        let lacking: Vec<_> = payments.iter().copied().filter(is_lacking).collect();
        let tag = reminder_tag(secret, &turn.charter.relay(relay).key, payments, &lacking, turn.charter);
        turn.send(from, Urgency::Errand, &Message::Reminded { ward, payee: self.member, lacking, tag });
    }

    fn store(
        &mut self,
        turn: &mut Turn,
        taking: NewTaking,
        order: &Order,
        certificate: &Certificate,
    ) -> Counted {
        let (ward, stamp, arrived) =
            (certificate.batch.ward, certificate.batch.stamp, self.ticker.tick(turn));
        self.links.certify(turn.writes(), order, certificate, arrived);
        let drawer = &mut self.drawers[ward.index()];
        let labels = Labels {
            arrived,
            received_on: if turn.carrier.has_time() { turn.date() } else { stamp.time() },
            is_recovered: drawer.unseen() != Some(0) && self.today.doubts(turn, order, stamp),
            may_be_refunded: order
                .payment()
                .is_some_and(|(_, amount)| self.suspicion.falls_on(order.payer, ward, amount, stamp)),
        };
        let statement = drawer.statement.as_ref();
        // The statement may have counted this one already, or may not. Only a new one can tell.
        if statement.is_some_and(|it| stamp <= it.figures.until) && drawer.forgotten(statement) > 0 {
            drawer.doubt(turn, FIRST_ASK);
        }
        for question in
            drawer.question.iter_mut().chain(&mut drawer.detours.question).filter(|it| it.held.is_some())
        {
            question.disturbed = Some(question.disturbed.map_or(stamp, |earliest| earliest.min(stamp)));
        }
        let counted = drawer.held.store(&mut turn.context(), taking, labels);
        if drawer.archive_old(turn, &mut self.links) == Err(WantsStatement) {
            drawer.doubt(turn, FIRST_ASK);
        }
        self.paid_at = Some(turn.now);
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
        match heard.from {
            Address::Guest { .. } => self.receipts.send(turn.now, order, heard.from),
            from if from.handset() == home.handset() => self.receipts.send(turn.now, order, from),
            // Nobody can tell where a guest is until it shows the certificate itself. And one payer that lacks
            // its receipt must not set all the payees of its batch sending theirs again.
            _ if order.is_from_guest() || !is_new => {}
            from if from == Address::Nearby || bustle.is_called_out(turn, heard.certificate) => {
                self.receipts.read_out(turn, order, &heard.certificate.batch, place, bustle.is_rush(turn.now))
            }
            _ => self.receipts.send(turn.now, order, home),
        }
    }

    /// Returns it if it is five witnesses' answer to a question of this till's.
    pub fn hear_statement<'a>(
        &mut self,
        turn: &mut Turn,
        statement: &'a Statement,
    ) -> Option<Verified<&'a Statement>> {
        let drawer = &mut self.drawers[statement.ward.index()];
        let scope = statement.scope();
        let is_answer = |question: &&Question| {
            scope.put_in(question.challenge) == statement.challenge
                && statement.sought.covers(question.sought)
                && statement.has_quorum()
        };
        let asked = if scope == Scope::Detour { &mut drawer.detours.question } else { &mut drawer.question };
        let verified =
            asked.as_ref().filter(is_answer).and_then(|_| statement.verify(turn.charter, turn.verifier))?;
        let Some(Question { held: Some(held), asked_at, disturbed, .. }) = asked.take() else {
            return None;
        };
        let figures = statement.figures;
        let (unseen, claimed) = ((figures.most - held).max(0), drawer.forgotten(drawer.statement.as_ref()));
        // One that adds more than the ward can have paid counted takings that are stamped after it. That can be this very one.
        let refutes = |it: &Statement| {
            scope != Scope::Certificates
                && it.figures.least <= figures.least
                && drawer.forgotten(Some(it)) > unseen
        };
        let is_sound = !refutes(statement);
        if is_sound && drawer.forgotten(Some(statement)) >= claimed
            || drawer.statement.as_ref().is_some_and(refutes)
        {
            drawer.statement = is_sound.then(|| statement.clone());
            match &drawer.statement {
                Some(it) => STATEMENTS.put(turn.writes(), &(self.member, statement.ward), it),
                None => STATEMENTS.remove(turn.writes(), &(self.member, statement.ward)),
            }
            if core::mem::take(&mut drawer.is_statement_restored) {
                RESTORED_STATEMENTS.remove(turn.writes(), &(self.member, statement.ward));
            }
        }
        if scope == Scope::Votes && self.suspicion.hear_statement(statement, held, turn.charter) {
            self.suspicion.save(self.member, turn.writes());
        }
        let forgotten = drawer.forgotten(drawer.statement.as_ref());
        let is_tight = unseen <= forgotten
            || is_sound
                && figures.least == figures.most
                && disturbed.is_none_or(|stamp| stamp > figures.until);
        let is_exact = match scope {
            Scope::Votes | Scope::Detour => {
                let ceiling = unseen.min(drawer.ceiling.unwrap_or(i128::MAX));
                drawer.ceiling = Some(ceiling);
                drawer.open_votes.note_gap(&figures);
                // More than the ceiling is a payment that has yet to arrive, and a loose statement may count only a part of it.
                ceiling == forgotten || is_tight
            }
            Scope::NonVoters => {
                drawer.seems_current |= unseen <= forgotten;
                unseen <= forgotten
            }
            Scope::Certificates => {
                drawer.note_provable(unseen);
                false
            }
        };
        if is_exact {
            drawer.open_votes = OpenVotes::default();
            (drawer.question, drawer.detours.question) = (None, None);
        }
        // An earlier ceiling says nothing of what another handset has been paid since.
        if is_exact && is_tight {
            drawer.lease.renew(asked_at);
        }
        drawer.answered_at = turn.now;
        drawer.inexact = if is_exact && figures.least >= held { 0 } else { drawer.inexact + 1 };
        if drawer.inexact == 0 {
            drawer.detours = Detours::default();
        } else if !is_exact && !self.is_guest {
            let wait = ASK_AGAIN.after(drawer.inexact - 1);
            drawer.doubt(turn, wait);
        }
        Some(verified)
    }

    pub(super) fn handle_timeout(&mut self, turn: &mut Turn, secret: &AgreementKey) {
        let now = turn.now;
        self.receipts.handle_timeout(turn, secret, &self.links);
        self.today.review(turn, &mut self.drawers);
        for (ward, drawer) in (0..).map(WardId).zip(&mut self.drawers) {
            let Some(mut question) = drawer.question.take_if(|question| question.due <= now) else {
                continue;
            };
            // It would only lie in a queue, beside the same one from last time.
            let is_first = question.tries + drawer.inexact == 0;
            let is_busy = if is_first { turn.is_queueing() } else { turn.is_backlogged() };
            if !question.is_urgent && (is_busy || turn.is_any_jam_on()) && question.put_offs < PUT_OFFS_MAX {
                // It waits out a market, however long.
                let put_offs = question.put_offs + u32::from(!turn.carrier.is_in_crowd());
                let due = turn.after_about(FIRST_ASK * 2);
                drawer.question = Some(Question { due, put_offs, ..question });
                continue;
            }
            if question.held.is_none() {
                (question.held, question.sought) = (Some(drawer.held.sum(|_| true)), drawer.sought);
                question.asked_at = now;
            }
            let sought = drawer.sought.with(question.sought);
            let Question { challenge, is_urgent, tries, .. } = question;
            let challenge = drawer.next_scope().put_in(challenge);
            // The nearest seat may be the trouble, so later tries go to each in turn.
            let next_seat = turn.charter.ward(ward).seats[(drawer.asks + self.member.index()) % SEATS];
            let to = if is_first { Address::Ward(ward) } else { Address::Relay(next_seat) };
            drawer.asks += 1;
            let again = if is_urgent { ASK_AGAIN_URGENTLY } else { ASK_AGAIN };
            // A draft that travels as a text can wait for hours on a dead seat. An urgent one is sent round it.
            let is_urgent = is_urgent || tries >= PATIENT_TRIES && !turn.is_queueing();
            let urgency = if is_urgent { Urgency::Payment } else { Urgency::Text };
            turn.send(
                to,
                urgency,
                &Message::AskStatement {
                    ward,
                    member: self.member,
                    challenge: Nonce(challenge),
                    is_urgent,
                    sought,
                },
            );
            let queued =
                turn.allow_for_queues(ASK_AGAIN_URGENTLY.after(tries)).min(ASK_AGAIN_URGENTLY.longest);
            // An urgent question is answered in minutes or not at all, so its wait does not grow to an hour.
            let longest = if is_urgent { ASK_AGAIN_URGENTLY.longest } else { ASK_AGAIN.longest };
            let wait = again.after(tries).min(longest).max(queued);
            let due = turn.after_about(wait);
            let is_routine = question.is_routine && tries == 0;
            drawer.question = Some(Question { due, tries: tries + 1, put_offs: 0, is_routine, ..question });
        }
        for (ward, drawer) in (0..).map(WardId).zip(&mut self.drawers) {
            drawer.tend_detours(turn, ward, self.member);
        }
    }

    pub fn due(&self) -> Option<Time> {
        earliest([
            self.receipts.due(),
            self.drawers.iter().filter_map(|drawer| Some(drawer.question.as_ref()?.due)).min(),
            self.drawers.iter().filter_map(Drawer::detour_due).min(),
        ])
    }
}

fn show_ward(turn: &mut Turn, certificate: Certificate) {
    let ward = Address::Ward(certificate.batch.ward);
    turn.send(ward, Urgency::Text, &Message::Show { record: Record::Certificate(certificate) });
}
