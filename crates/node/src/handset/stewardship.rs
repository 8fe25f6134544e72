//! A handset's dealings with the steward, and the desk on the steward's own.

use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, RelayId};
use harrow_mesh::Trouble;
use harrow_payments::message::Try;
use harrow_payments::wallet::{Payment, Purchase, Terms, Waiting};
use harrow_steward::desk::{Task, TaskError};
use harrow_steward::message::Message;
use harrow_steward::{Desk, Notice, Reader, RollCall};

use super::Handset;
use crate::chassis::is_due;

/// A relay that is in reach and not jammed has answered within this long.
const ANSWER_WAIT: Duration = Duration::from_secs(8);
/// The longest that a request waits to be keyed in, which is less than its client waits for the reply.
const TERMS_WAIT: Duration = Duration::from_secs(20);

impl Handset {
    /// With every amendment that this handset has heard of.
    pub fn charter(&self) -> &Arc<Charter> {
        self.chassis.atlas.charter()
    }

    /// The steward's notices to this household, oldest first.
    pub fn notices(&self) -> Vec<Notice> {
        self.reader.iter().flat_map(Reader::notices).cloned().collect()
    }

    /// The same with the changes that wait in the desk's queue. It is for judging and showing those, and must not leave the desk.
    pub fn draft_charter(&self) -> &Charter {
        self.desk.as_ref().map_or(self.charter(), |desk| desk.draft(self.charter()))
    }

    /// Asks a relay for any amendments that were missed.
    pub fn refresh_charter(&mut self, now: Time) {
        if let Some(reader) = &mut self.reader {
            self.chassis.with_turn(now, |turn| reader.refresh(turn));
        }
    }

    /// The same, and asks the witnesses too, whose answers nobody can forge. Each further try takes another way.
    pub fn confirm_charter(&mut self, now: Time, earlier_tries: u8) {
        self.refresh_charter(now);
        let attempt = Try { number: earlier_tries.into(), is_urgent: true };
        self.chassis.with_turn(now, |turn| self.wallet.ask_for_editions(turn, attempt));
    }

    /// The latest moment at which the charter is known to have had every amendment that was in force in its ward.
    pub fn charter_confirmed_at(&self) -> Option<Time> {
        self.wallet.level_at(self.charter().edition())
    }

    /// Says by what terms a new request can be keyed in, or `None` if it is worth asking again in a moment. A refusal that a
    /// relay and the witnesses have borne out is given at once, and needs no certificate. `waited` is `None` the first time.
    pub fn check_terms(
        &mut self,
        now: Time,
        request: RequestId,
        purchase: &Purchase,
        waited: Option<Duration>,
    ) -> Option<Terms> {
        let may_refuse = self.chassis.with_turn(now, |turn| self.wallet.may_refuse(turn, request, purchase));
        // Another client may have had it keyed in meanwhile.
        let is_held_up = |it: &Payment| it.request == request && it.waiting == Some(Waiting::Terms);
        if !(may_refuse || waited.is_some() && self.payments().iter().any(is_held_up)) {
            return Some(Terms::MayBeOld);
        }
        if waited.is_none() {
            self.begin_check(now);
            self.chassis.with_turn(now, |turn| self.wallet.announce(turn, purchase));
        }
        let spares_relays = self.press_check(now);
        let awaits_witnesses =
            self.chassis.with_turn(now, |turn| self.wallet.awaits_witnesses(turn, purchase));
        let (longest, terms) = match self.is_charter_behind(now) {
            Some(false) if awaits_witnesses => (TERMS_WAIT, Terms::Current),
            Some(false) => return Some(Terms::Current),
            None if !spares_relays => (ANSWER_WAIT, Terms::MayBeOld),
            _ => (TERMS_WAIT, Terms::MayBeOld),
        };
        (waited > Some(longest)).then_some(terms)
    }

    /// A market day has hundreds of refusals, and a question for each would jam it. So there the handset listens for a head.
    pub(super) fn spares_relays(&mut self, now: Time) -> bool {
        self.chassis.with_turn(now, |turn| self.wallet.is_at_busy_market(turn))
    }

    fn begin_check(&mut self, now: Time) {
        // It will do for any refusal that has been waiting for one.
        self.wallet.take_question_of_terms();
        self.reader.iter_mut().for_each(|reader| reader.begin_check(now));
        if !self.spares_relays(now) {
            self.refresh_charter(now);
        }
    }

    /// Says whether it [spares the relays](Self::spares_relays).
    fn press_check(&mut self, now: Time) -> bool {
        let (spares_relays, is_over) = (self.spares_relays(now), self.is_charter_behind(now) == Some(false));
        if let Some(reader) = self.reader.as_mut().filter(|_| !is_over) {
            self.chassis.with_turn(now, |turn| reader.press_check(turn, spares_relays));
        }
        spares_relays
    }

    /// See [`Reader::is_behind`].
    pub fn is_charter_behind(&self, now: Time) -> Option<bool> {
        self.reader.as_ref().map_or(Some(false), |reader| reader.is_behind(now, self.charter()))
    }

    /// Straight after the start, where the charter's file may one day be an older one.
    pub fn keep_amendments(&mut self, now: Time, disk: &Disk) -> Result<(), Damaged> {
        self.chassis.with_turn(now, |turn| harrow_steward::keep_amendments(turn, disk))
    }

    /// Straight after the start, for each key that is the steward's or has been offered as that.
    pub fn open_desk(&mut self, now: Time, secret: Secret, disk: &Disk, start: Start) -> Result<(), Damaged> {
        let (Some(Address::Handset(own)), Some(reader)) = (self.chassis.own_address, &self.reader) else {
            return Ok(());
        };
        self.chassis.with_turn(now, |turn| {
            match &mut self.desk {
                Some(desk) => desk.add_key(turn, reader, secret),
                None => self.desk = Some(Desk::new(turn, reader, own, secret, disk, start)?),
            }
            Ok(())
        })
    }

    pub fn desk(&self) -> Option<&Desk> {
        self.desk.as_ref()
    }

    /// See [`Desk::discount_questions`].
    pub fn discount_questions(&mut self, before: Time) {
        self.desk.iter_mut().for_each(|desk| desk.discount_questions(before));
    }

    /// See [`Desk::has_news_of`].
    pub fn has_news_of(&self, now: Time, relay: RelayId) -> bool {
        self.desk
            .as_ref()
            .zip(self.reader.as_ref())
            .is_some_and(|(desk, it)| desk.has_news_of(now, it, relay))
    }

    /// On the steward's handset, so that they show without the desk being opened.
    pub(super) fn silent_relays(&self) -> impl Iterator<Item = Trouble> {
        let (desk, charter) = (self.desk().filter(|desk| desk.is_in_office()), self.charter());
        let silent =
            charter.relays_in_service().filter(move |&it| desk.is_some_and(|desk| desk.is_silent(it)));
        silent.map(|relay| Trouble::NeighbourDown { name: charter.relay_name(relay).into() })
    }

    /// False once it has missed several of the beacons that every relay sends.
    pub fn hears_relay(&self, now: Time) -> bool {
        self.reader.as_ref().is_none_or(|reader| reader.in_touch_since(now).is_some())
    }

    /// The task is safe once the `Save` that follows has been carried out.
    pub fn handle_task(&mut self, now: Time, task: Task) -> Result<(), TaskError> {
        let (Some(desk), Some(reader)) = (&mut self.desk, &mut self.reader) else {
            let is_takeover = matches!(task, Task::TakeOver);
            return Err(if is_takeover { TaskError::NotTheDeputy } else { TaskError::NotTheSteward });
        };
        self.chassis.with_turn(now, |turn| desk.handle_task(turn, reader, task))?;
        self.adopt_decisions(now);
        Ok(())
    }

    fn adopt_decisions(&mut self, now: Time) {
        while let (Some(desk), Some(reader)) = (&mut self.desk, &mut self.reader)
            && let Some(charter) = self.chassis.with_turn(now, |turn| desk.poll_amendment(turn, reader))
        {
            self.adopt(now, charter);
        }
    }

    pub(super) fn hear_of_steward(&mut self, now: Time, from: Address, message: &Message) {
        let Some(reader) = &mut self.reader else { return };
        let amended = self.chassis.with_turn(now, |turn| {
            if let Some(desk) = &mut self.desk {
                desk.handle_message(turn, reader, from, message);
            }
            reader.handle_message(turn, from, message)
        });
        amended.into_iter().for_each(|charter| self.adopt(now, charter));
        self.adopt_decisions(now);
    }

    fn adopt(&mut self, now: Time, charter: Charter) {
        self.chassis.adopt(charter);
        self.choose_key();
        let charter = self.charter().clone();
        if let (Some(reader), Some(amendment)) = (&mut self.reader, charter.amendments().last()) {
            reader.note(amendment, &charter);
            self.chassis.met = self.chassis.met.take().or(reader.minds_peers().then(Vec::new));
        }
        if let (Some(desk), Some(reader)) = (&mut self.desk, &self.reader) {
            self.chassis.with_turn(now, |turn| desk.handle_amendment(turn, reader));
        }
        self.with_post(now, |post| post.adopt(charter));
        self.chassis.with_turn(now, |turn| self.wallet.handle_amendment(turn));
    }

    /// Tells the reader of whatever suggests that this handset, or another, lacks an amendment.
    pub(super) fn brief_reader(&mut self, now: Time) {
        if self.wallet.awaits_terms() && self.is_charter_behind(now) == Some(false) {
            self.chassis.with_turn(now, |turn| self.wallet.confirm_terms(turn));
        }
        if let Some(desk) = &self.desk {
            let first = desk.own_ward_lacks(self.chassis.atlas.charter());
            self.chassis.with_turn(now, |turn| self.wallet.note_ward_lacks(turn, first));
        }
        if self.wallet.take_question_of_terms() {
            self.begin_check(now);
        }
        if self.wallet.awaits_terms() {
            self.press_check(now);
        }
        let Some(reader) = &mut self.reader else { return };
        let is_awaited =
            |desk: &Desk| desk.awaits_handover(self.chassis.atlas.charter()) || desk.missing().is_some();
        reader.watch(now, self.desk.as_ref().is_some_and(is_awaited) || !self.wallet.is_settled());
        self.chassis.met.iter_mut().flat_map(|met| met.drain(..)).for_each(|peer| reader.meet(now, peer));
        if self.chassis.verifier.take_failure() | self.wallet.take_want_of_amendment() {
            self.chassis.with_turn(now, |turn| reader.doubt(turn));
        }
    }

    pub(super) fn tend_stewardship(&mut self, now: Time) {
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| is_due(it.poll_timeout(), now)) {
            self.chassis.with_turn(now, |turn| roll_call.handle_timeout(turn));
        }
        if let Some(reader) = self.reader.as_mut().filter(|reader| is_due(reader.poll_timeout(), now)) {
            self.chassis.with_turn(now, |turn| reader.handle_timeout(turn));
        }
        if let Some(desk) = self.desk.as_mut().filter(|desk| is_due(desk.poll_timeout(), now))
            && let Some(reader) = &mut self.reader
        {
            self.chassis.with_turn(now, |turn| desk.handle_timeout(turn, reader));
            self.adopt_decisions(now);
        }
    }

    pub(super) fn stewardship_due(&self) -> Option<Time> {
        let desk = self.desk.as_ref().and_then(Desk::poll_timeout);
        let roll_call = self.roll_call.as_ref().and_then(RollCall::poll_timeout);
        [self.reader.as_ref().and_then(Reader::poll_timeout), desk, roll_call].into_iter().flatten().min()
    }
}
