//! What a handset has besides payments and texts: the bulletin, and urgent calls.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::radio::Purpose;
use harrow_base::{Dice, Time};
use harrow_bulletin::{Air, Bulletin, Kind, Line, PostError, Topic};
use harrow_calls::{CallError, Calls};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Class, MemberId, Parcel, Urgency};
use harrow_mesh::Port;
use rand::SeedableRng;

use super::Handset;
use crate::Notice;
use crate::chassis::is_due;

/// The bulletin leaves the rest of a handset's airtime to its payments and texts.
const BULLETIN_SHARE: f32 = 0.5;
const NO_NOTICES: [Notice; 0] = [];

pub(super) struct Swapping {
    bulletin: Bulletin,
    /// The mesh may still hold it.
    last_frame: Vec<u8>,
}

impl Handset {
    /// Straight after the start, on a handset that can afford a pairing and some 200 bytes for each line.
    pub fn open_bulletin(&mut self, now: Time, disk: &Disk) -> Result<(), Damaged> {
        if self.post.is_some() {
            let dice = Dice::from_rng(&mut self.chassis.dice);
            let bulletin = Bulletin::new(self.charter(), self.keys[0].0, disk, dice, now)?;
            self.swapping = Some(Box::new(Swapping { bulletin, last_frame: Vec::new() }));
        }
        Ok(())
    }

    /// Oldest first. `None` until a relay has given the date.
    pub fn lines(&self, topic: Topic, now: Time) -> Option<Vec<&Line>> {
        Some(self.swapping.as_ref()?.bulletin.lines(topic, self.known_date(now)?, self.charter()))
    }

    pub fn post_line(
        &mut self,
        now: Time,
        author: MemberId,
        (kind, days): (Kind, u8),
        body: String,
    ) -> Result<Line, PostError> {
        let secret = self.secret(author).ok_or(PostError::Barred)?.clone();
        let posted =
            self.with_bulletin(now, |it, turn| it.bulletin.post(turn, (author, &secret), kind, days, body));
        posted.unwrap_or(Err(PostError::Barred))
    }

    pub fn withdraw_line(&mut self, now: Time, id: u64, author: MemberId) -> Result<(), PostError> {
        let secret = self.secret(author).ok_or(PostError::Barred)?.clone();
        self.take_down(now, id, Kind::Withdrawn, &secret)
    }

    pub fn remove_line(&mut self, now: Time, id: u64, steward: &Secret) -> Result<(), PostError> {
        self.take_down(now, id, Kind::Removed, steward)
    }

    fn take_down(&mut self, now: Time, id: u64, kind: Kind, key: &Secret) -> Result<(), PostError> {
        let done = self.with_bulletin(now, |it, turn| it.bulletin.take_down(turn, id, kind, key));
        done.unwrap_or(Err(PostError::Unknown))
    }

    fn secret(&self, member: MemberId) -> Option<&Secret> {
        self.keys.iter().find(|it| it.0 == member).map(|it| &it.2)
    }

    fn air(&self, now: Time) -> Air {
        let (mesh, wallet) = (&self.chassis.mesh, &self.wallet);
        if wallet.is_trading() || wallet.is_rush(now) || mesh.load(now).0 > BULLETIN_SHARE {
            Air::Taken
        } else if mesh.is_in_crowd(now) {
            Air::Crowd
        } else if mesh.is_market_day(now) || mesh.is_jammed(now, Port::Ledger) {
            Air::Busy
        } else {
            Air::Free
        }
    }

    fn with_bulletin<T>(
        &mut self,
        now: Time,
        act: impl FnOnce(&mut Swapping, &mut harrow_bulletin::Turn) -> T,
    ) -> Option<T> {
        let mut swapping = self.swapping.take()?;
        let mut writes = Writes::default();
        let mut turn = harrow_bulletin::Turn {
            now,
            date: self.known_date(now),
            air: self.air(now),
            frame_bytes: self.chassis.mesh.one_frame_bytes(),
            charter: self.charter(),
            // A bad line must not have a relay asked for amendments.
            verifier: self.chassis.verifier.unwatched(),
            writes: &mut writes,
        };
        let result = act(&mut swapping, &mut turn);
        self.swapping = Some(swapping);
        self.chassis.take_on(now, Port::Post, writes, NO_NOTICES, []);
        Some(result)
    }

    pub(super) fn hear_bulletin(&mut self, now: Time, bytes: &[u8]) {
        self.with_bulletin(now, |it, turn| it.bulletin.handle_frame(turn, bytes));
    }

    pub fn calls(&self) -> &Calls {
        &self.calls
    }

    pub fn set_wardens(&mut self, now: Time, own: MemberId, all: Vec<MemberId>) -> Result<(), CallError> {
        self.with_calls(now, |calls, turn| calls.set_wardens(turn, own, all))
    }

    pub fn call_wardens(&mut self, now: Time, own: MemberId, id: u64, body: String) -> Result<(), CallError> {
        self.with_calls(now, |calls, turn| calls.call(turn, own, id, body))
    }

    pub fn stop_call(&mut self, now: Time, own: MemberId, id: u64) -> Result<(), CallError> {
        self.with_calls(now, |calls, turn| calls.stop(turn, own, id))
    }

    pub fn answer_call(&mut self, now: Time, own: MemberId, call: (MemberId, u64)) -> Result<(), CallError> {
        self.with_calls(now, |calls, turn| calls.answer(turn, own, call))
    }

    /// A handset that has been replaced takes no call, so that the caller goes on until the new one has it.
    pub(super) fn hear_call(&mut self, now: Time, bytes: &[u8]) {
        let is_for_other = Calls::addressee(bytes).is_some_and(|it| self.elsewhere.contains(&it));
        if !is_for_other && !self.with_calls(now, |calls, turn| calls.handle_parcel(turn, bytes)) {
            self.chassis.verifier.note_unreadable();
        }
    }

    fn with_calls<T>(&mut self, now: Time, act: impl FnOnce(&mut Calls, &mut harrow_calls::Turn) -> T) -> T {
        let (stood_down, keys) = (Vec::from_iter(self.stood_down()), &self.keys);
        let key =
            |member| keys.iter().find(|it| it.0 == member && !stood_down.contains(&member)).map(|it| &it.2);
        let (date, charter) = (self.chassis.mesh.known_date(now), self.chassis.atlas.charter());
        let (writes, parcels) = Default::default();
        let mut turn = harrow_calls::Turn { now, date, charter, keys: &key, writes, parcels };
        let result = act(&mut self.calls, &mut turn);
        let harrow_calls::Turn { writes, parcels, .. } = turn;
        self.chassis.take_on(now, Port::Ledger, writes, NO_NOTICES, parcels);
        result
    }

    pub(super) fn tend_neighbours(&mut self, now: Time) {
        if is_due(self.calls.poll_timeout(), now) {
            self.with_calls(now, |calls, turn| calls.handle_timeout(turn));
        }
        if !is_due(self.swapping.as_ref().map(|it| it.bulletin.poll_timeout()), now) {
            return;
        }
        let speak = |it: &mut Swapping, turn: &mut harrow_bulletin::Turn| {
            let frame = it.bulletin.handle_timeout(turn)?;
            Some((core::mem::replace(&mut it.last_frame, frame.clone()), frame))
        };
        if let Some((last, bytes)) = self.with_bulletin(now, speak).flatten() {
            let (urgency, class, purpose) = (Urgency::Errand, Class::Plain, Purpose::Upkeep);
            self.chassis.mesh.withdraw(Port::Post, &last);
            self.chassis.mesh.send(
                now,
                Port::Post,
                Parcel { to: Address::Nearby, urgency, class, purpose, bytes },
            );
        }
    }

    pub(super) fn neighbours_due(&self) -> Option<Time> {
        self.swapping.iter().map(|it| it.bulletin.poll_timeout()).chain(self.calls.poll_timeout()).min()
    }
}
