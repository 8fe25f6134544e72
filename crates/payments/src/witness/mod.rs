//! A relay's work in one seat of one ward: it brings papers to the seat's [`WitnessCore`], and carries on what that signs.

mod absences;
pub(crate) mod allowance;
mod catch_up;
mod checkpoints;
mod checks;
mod copying;
mod drafts;
mod empty_payments;
mod guests;
mod hearsay;
mod inquiry;
mod listing;
mod lobby;
mod means;
mod notices;
mod nudges;
mod supplies;
mod telling;
mod topology;
mod totals;
mod tour;
mod trips;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Duration, Start, Time};
use harrow_charter::keys::{AgreementKey, Secret};
use harrow_charter::{Address, MemberId, RelayId, SEATS, Urgency, WardId};
use harrow_ledger::witness::{Paper, WitnessCore};

use self::absences::Absences;
use self::allowance::Allowances;
use self::catch_up::CatchUp;
use self::checkpoints::Checkpointer;
use self::checks::HeldChecks;
use self::copying::Copyist;
use self::drafts::PassedDrafts;
use self::empty_payments::EmptyPayments;
use self::guests::Guests;
use self::hearsay::Hearsay;
use self::lobby::Lobby;
use self::means::Means;
use self::notices::Notices;
use self::nudges::Nudges;
use self::supplies::Supplies;
use self::telling::Told;
use self::topology::Topology;
use self::totals::Totals;
use self::trips::Trips;
use crate::message::{Draft, Message, Request, Step, is_device};
use crate::papers::{Certificate, Order, Record, Seat, Seats};
use crate::turn::{Turn, earliest};

/// The most records that one request brings back.
const RECORDS_PER_ANSWER: usize = 3;

pub struct Witness {
    ward: WardId,
    seat: Seat,
    seats: [RelayId; SEATS],
    core: WitnessCore,
    agreement: AgreementKey,
    hearsay: Hearsay,
    supplies: Supplies,
    told: Told,
    guests: Guests,
    lobby: Lobby,
    means: Means,
    trips: Trips,
    topology: Topology,
    absences: Absences,
    catch_up: CatchUp,
    checkpointer: Checkpointer,
    copyist: Option<Copyist>,
    passed_drafts: PassedDrafts,
    nudges: Nudges,
    notices: Notices,
    empty_payments: EmptyPayments,
    totals: Totals,
    held_checks: HeldChecks,
    allowances: Allowances,
    payers_allowances: Allowances,
}

impl Witness {
    pub fn new(
        turn: &mut Turn,
        ward: WardId,
        seat: Seat,
        secret: Secret,
        disk: &Disk,
        start: Start,
    ) -> Result<Self, Damaged> {
        let agreement = secret.agreement();
        let core = WitnessCore::load(&mut turn.context(), ward, seat, secret, disk, start)?;
        let catch_up = CatchUp::new(turn, core.is_awake());
        let mut witness = Self {
            ward,
            seat,
            seats: turn.charter.ward(ward).seats,
            core,
            agreement,
            hearsay: Hearsay::default(),
            supplies: Supplies::default(),
            told: Told::default(),
            guests: Guests::default(),
            lobby: Lobby::default(),
            means: Means::default(),
            trips: Trips::default(),
            topology: Topology::new(turn, ward),
            absences: Absences::default(),
            catch_up,
            checkpointer: Checkpointer::default(),
            copyist: None,
            passed_drafts: PassedDrafts::default(),
            nudges: Nudges::default(),
            notices: Notices::load(ward, disk)?,
            empty_payments: EmptyPayments::default(),
            totals: Totals::default(),
            held_checks: HeldChecks::default(),
            allowances: Allowances::default(),
            payers_allowances: Allowances::default(),
        };
        witness.watch_all(turn);
        witness.schedule_poll(turn);
        witness.schedule_checkpoint(turn);
        Ok(witness)
    }

    pub fn core(&self) -> &WitnessCore {
        &self.core
    }

    /// See [`WitnessCore::start_lying`].
    #[cfg(feature = "lying")]
    pub fn start_lying(&mut self) {
        self.core.start_lying();
    }

    /// See [`WitnessCore::is_awake`].
    pub fn is_awake(&self) -> bool {
        self.core.is_awake()
    }

    /// See [`WitnessCore::has_caught_up`].
    pub fn has_caught_up(&self) -> bool {
        self.core.has_caught_up()
    }

    /// Whether it has fetched all that it can, and waits for nobody to finish anything.
    pub fn is_settled(&self) -> bool {
        self.core.has_sought_history() && self.copyist.is_none() && self.nudges.is_empty()
    }

    /// Has it compare its log with a peer's soon.
    pub fn check_log(&mut self, turn: &Turn) {
        self.catch_up.suspect_gap(turn);
    }

    pub fn ward(&self) -> WardId {
        self.ward
    }

    /// A message that was sent to this relay. It may be for another of the relay's wards.
    pub fn handle_message(&mut self, turn: &mut Turn, from: Address, message: &Message) {
        if let Message::Reported { reports } = message {
            return self.core.hear_of_deadlock(&turn.context(), reports);
        } else if !self.is_for_this_ward(turn, message) || self.hear_other_ward(turn, from, message) {
            return;
        }
        self.topology.review(turn, self.ward);
        if is_device(from) {
            if self.allowances.draw(turn.now, from) || self.draw_on_payer(turn, message) {
                self.handle_member(turn, turn.carrier.locate(from), message.clone());
            } else if let Message::Show { record } = message {
                self.learn(turn, record.clone());
            }
        } else if let Some(peer) = self.seat_of(from) {
            self.supplies.hear_peer(message);
            self.handle_peer(turn, peer, message.clone());
        }
    }

    fn handle_member(&mut self, turn: &mut Turn, from: Address, message: Message) {
        match message {
            Message::Submit { submission } => self.begin_tour(turn, submission, from),
            Message::Missed { payer, seq } => {
                let key = self.core.books().settling(payer, seq).next();
                self.tell(turn, from, key.filter(|_| seq < self.core.books().account(payer).next));
            }
            Message::Open { opening } => self.begin_inquiry(turn, opening, from),
            Message::WantPaper { payer, seq, round } => {
                if let Some(submission) = self.core.locks().paper_behind(payer, seq, round).cloned() {
                    turn.send(from, Urgency::Payment, &Message::Paper { submission });
                }
            }
            Message::Ask { request, attempt, .. } => self.hear_request(turn, from, request, attempt),
            Message::Noted { member, tag } => self.hear_noted(turn, member, tag),
            Message::Holds { payer, seq, tag } => self.hear_holds(turn, (payer, seq), tag),
            Message::AskHistory { query, attempt } => {
                if let Some((answer, tag)) = self.core.tell_history(&turn.context(), &query) {
                    turn.send(
                        from,
                        attempt.urgency(),
                        &Message::History { member: query.member, answer, tag },
                    );
                }
            }
            Message::Show { record } if self.learn(turn, record.clone()) => {
                turn.send(Address::Seats(self.ward), Urgency::Payment, &Message::Show { record });
            }
            Message::Show { record: Record::Certificate(it) } => self.hear_shown_again(turn, from, &it),
            _ => {}
        }
    }

    fn handle_peer(&mut self, turn: &mut Turn, peer: Seat, message: Message) {
        self.absences.note_life(peer);
        match message {
            Message::Call { submission, clerk } => self.hear_call(turn, submission, clerk),
            Message::Tour { step, .. } => self.hear_step(turn, peer, step, true),
            Message::Seal { batch, tally, .. } => self.hear_seal(turn, Some(peer), batch, tally),
            Message::Show { record } => _ = self.learn(turn, record),
            Message::Inquiry { opening, asker, trip, reports } => {
                self.inquire(turn, opening, asker, trip, reports);
            }
            Message::Signed { draft: Draft::Challenge((challenge, _)), .. } => {
                self.hear_challenge(turn, challenge)
            }
            Message::Sign { draft, route, .. } => self.review_draft(turn, draft, route),
            Message::Want { of, first, want, .. } => {
                self.guests.hear_want(turn.now, peer);
                self.hearsay.hear_want(turn, want);
                if of.contains(self.seat) {
                    self.supply(turn, peer, of, first, want);
                }
            }
            Message::Submit { submission } => self.hear_paper(turn, Paper::Submission(submission)),
            Message::Open { opening } => self.hear_paper(turn, Paper::Opening(opening)),
            Message::Closed { checkpoint, .. } => self.hear_checkpoint(turn, peer, checkpoint),
            Message::Ask { request: Request::Page((name, page)), .. } => {
                self.give_page(turn, peer, name, page)
            }
            Message::Page { name, page, bytes, .. } => self.hear_page(turn, peer, name, page, &bytes),
            Message::Compare { closed, question, .. } => self.answer_compare(turn, peer, closed, &question),
            Message::AskArchive { query, in_full, .. } => self.give_excerpts(turn, peer, &query, in_full),
            Message::Archive { excerpts, tag, .. } => self.hear_excerpts(turn, peer, excerpts, tag),
            Message::Awake { .. } => self.hear_awake(turn, peer),
            Message::Compared { lacks, tag, .. } => self.hear_compared(turn, peer, lacks, tag),
            Message::Fetch { is_waking, salt, records, papers, .. } => {
                self.answer_fetch(turn, peer, is_waking, salt, &records, &papers)
            }
            _ => {}
        }
    }

    /// A message that was heard on its way to someone else. It is learnt from, and not answered.
    pub fn handle_overheard(&mut self, turn: &mut Turn, from: Address, message: &Message) {
        if !self.is_for_this_ward(turn, message) {
            return;
        }
        let peer = self.seat_of(from).inspect(|&peer| self.absences.note_life(peer));
        match message.clone() {
            Message::Submit { submission } if is_device(from) => {
                _ = self.hear_batch(turn, submission, turn.carrier.locate(from))
            }
            Message::Tour { step, .. } => _ = peer.inspect(|&peer| self.hear_step(turn, peer, step, false)),
            Message::Call { submission, clerk } => self.hear_call(turn, submission, clerk),
            Message::Seal { batch, tally, .. } => self.hear_seal(turn, peer, batch, tally),
            // Evidence on its way to another ward is not for this log, though it may concern a member here.
            Message::Show { record } if peer.is_some() => _ = self.learn(turn, record),
            Message::Submit { submission } if peer.is_some() => {
                self.hear_paper(turn, Paper::Submission(submission))
            }
            Message::Open { opening } if peer.is_some() => self.hear_paper(turn, Paper::Opening(opening)),
            Message::Compare { closed, question, .. } => {
                peer.inspect(|&peer| self.answer_compare(turn, peer, closed, &question));
            }
            _ => {}
        }
    }

    /// A message of this witness's own that could not be sent on its way to `to`. A tour goes on without that seat.
    pub fn handle_stranded(&mut self, turn: &mut Turn, to: Address, message: &Message) {
        let Some(peer) = self.seat_of(to).filter(|_| self.is_for_this_ward(turn, message)) else { return };
        match message.clone() {
            // One that was given up on long ago has gone on already.
            Message::Tour { step, .. } if self.guests.take_back(step.batch, peer) => {
                self.absences.note_silence(turn.now, peer);
                self.pass_tour(turn, Step { trip: step.trip.past(peer), ..step })
            }
            Message::Inquiry { opening, asker, trip, reports } => {
                self.pass_inquiry(turn, opening, asker, trip.past(peer), reports);
            }
            Message::Sign { draft, route, .. } => self.pass_draft(turn, draft, route, peer),
            Message::Compare { question, .. } => self.hear_stranded_question(turn, peer, question.of),
            _ => {}
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        self.core.heed_date(&mut turn.context());
        self.tend_tours(turn);
        self.ask_for_the_missed(turn);
        self.send_supplies(turn);
        self.tend_catch_up(turn);
        self.tend_history(turn);
        self.tend_checkpoint(turn);
        self.tend_copying(turn);
        self.send_nudges(turn);
        self.send_notice(turn);
        self.name_an_empty_payment(turn);
        self.tend_totals(turn);
        self.tend_checks(turn);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        earliest([
            self.guests.due(),
            self.lobby.due(),
            self.hearsay.due(),
            self.supplies.due(),
            Some(self.catch_up.due()),
            self.history_due(),
            Some(self.checkpointer.due),
            self.copyist.as_ref().map(|copyist| copyist.due),
            self.nudges.due(),
            self.notices.due(),
            self.empty_payments.due(),
            self.totals.due(),
            self.held_checks.due(),
        ])
    }

    fn is_for_this_ward(&self, turn: &Turn, message: &Message) -> bool {
        let ward = match message {
            Message::Submit { submission } | Message::Call { submission, .. } => submission.batch.ward,
            Message::Tour { ward, .. }
            | Message::Seal { ward, .. }
            | Message::Ask { ward, .. }
            | Message::Sign { ward, .. }
            | Message::Signed { ward, .. }
            | Message::Want { ward, .. }
            | Message::Closed { ward, .. }
            | Message::Page { ward, .. }
            | Message::Compare { ward, .. }
            | Message::Fetch { ward, .. }
            | Message::Awake { ward }
            | Message::AskArchive { ward, .. }
            | Message::Archive { ward, .. }
            | Message::Compared { ward, .. } => *ward,
            Message::AskHistory { query, .. } => turn.charter.member(query.member).ward,
            Message::Missed { payer, .. }
            | Message::WantPaper { payer, .. }
            | Message::Holds { payer, .. } => turn.charter.member(*payer).ward,
            Message::Noted { member, .. } => turn.charter.member(*member).ward,
            Message::Inquiry { opening, .. } | Message::Open { opening } => {
                turn.charter.member(opening.payer).ward
            }

            Message::Show { record } => return self.core.books().is_concerned(record, turn.charter),
            _ => return false,
        };
        ward == self.ward
    }

    /// Enters a record in the books if it is new and proves something, and says whether it did.
    fn learn(&mut self, turn: &mut Turn, record: Record) -> bool {
        let verified = self.core.lacks(&record).then(|| record.verify(turn.charter, turn.verifier)).flatten();
        let Some(givers) = verified.and_then(|it| self.core.learn(&mut turn.context(), it)) else {
            return false;
        };
        self.follow_comparisons(turn.now);
        match &record {
            Record::Bypass(bypass) => {
                self.watch(turn, bypass.0.payer);
                bypass.undecided().iter().for_each(|order| ask_payee(turn, order));
            }
            Record::Certificate(Certificate { batch, .. }) if batch.ward == self.ward => {
                if batch.is_from_market() {
                    self.totals.note_markets_batch(turn.now);
                }
                self.lobby.hear_end(batch.reference());
                self.hearsay.note_sealed(turn.now, batch.reference(), record.key());
                batch.orders.iter().for_each(|order| self.watch(turn, order.payer));
                batch.orders.iter().for_each(|order| self.follow_empty_payments(turn, order));
                batch
                    .orders
                    .iter()
                    .filter_map(Order::payment)
                    .for_each(|(payee, _)| self.review_takings(turn, payee));
            }
            Record::Totals(totals) => {
                totals.body.lines.iter().for_each(|&(payee, _)| self.review_takings(turn, payee));
                self.held_checks.note_totals(turn.now);
            }
            _ => {}
        }
        self.take_stock(turn, givers);
        self.resume_tours(turn);
        true
    }

    /// For a member whose takings seem to fall short.
    fn ask_after_undecided(&self, turn: &mut Turn, payee: MemberId) {
        self.core.books().undecided_to(payee).for_each(|order| ask_payee(turn, order));
    }

    /// When it is next this seat's turn at something that the seats do in turn, `gap` apart. The date only deals out the
    /// turns, so that a restart does not put one off.
    fn next_turn(&self, turn: &Turn, gap: Duration) -> Time {
        let (gap_s, round_s) = (gap.as_secs(), gap.as_secs() * SEATS as u64);
        turn.now + Duration::from_secs(round_s - (turn.date().as_secs() + gap_s * self.seat as u64) % round_s)
    }

    fn peers(&self) -> impl Iterator<Item = Seat> + use<> {
        Seats::default().with(self.seat).others().iter()
    }

    fn seat_of(&self, address: Address) -> Option<Seat> {
        (0..SEATS).find(|&seat| seat != self.seat && self.address_of(seat) == address)
    }

    fn address_of(&self, seat: Seat) -> Address {
        Address::Relay(self.seats[seat])
    }
}

/// A payment that is undecided, or has long been open, may have a certificate that only its payee holds.
fn ask_payee(turn: &mut Turn, order: &Order) {
    if let Some((payee, _)) = order.payment().filter(|(payee, _)| turn.charter.is_member(*payee)) {
        let handset = Address::Handset(turn.charter.member(payee).handset);
        turn.send(handset, Urgency::Text, &Message::Missed { payer: order.payer, seq: order.seq });
    }
}
