//! A refusal is final, so before one a handset makes sure that it lacks no amendment. It takes the word of one relay that
//! is in touch, or else of a quorum of its own witnesses. Only what they have said since the check began counts.

use core::ops::Range;

use harrow_base::{Duration, Start, Time};
use harrow_charter::RelayId;

use crate::head::Editions;

/// The part of a check in which a client is still waiting for the answer.
const PROMPTING: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(17);
/// A handset that has listened for a head this long in vain asks, however busy the relays are.
const LISTENING_MAX: Duration = Duration::from_secs(240);
/// The same for one that is pulling what a head has shown to be missing. That head may be forged.
const PULLING_MAX: Duration = Duration::from_secs(1800);

pub struct Check {
    editions: Editions,
    /// Of the latest check.
    began: Option<Time>,
    /// A head has only an edition's low bits, so none ends a check until a relay has given a whole one since the start.
    has_whole_edition: bool,
    /// The edition that ends the check, once the handset holds it.
    vouched: Option<u32>,
}

impl Check {
    pub fn new(start: Start) -> Self {
        Self {
            editions: Editions::default(),
            began: None,
            has_whole_edition: start == Start::Founding,
            vouched: None,
        }
    }

    pub fn begin(&mut self, now: Time) {
        (self.began, self.vouched) = (Some(now), None);
    }

    /// `own` is this handset's edition, here and below.
    pub fn is_open(&self, own: u32) -> bool {
        self.began.is_some() && self.vouched.is_none_or(|it| it > own)
    }

    /// `None` while no relay has said.
    pub fn is_behind(&self, now: Time, own: u32) -> Option<bool> {
        self.vouched.map(|it| it > own).or_else(|| self.editions.is_any_ahead(own, now).then_some(true))
    }

    pub fn is_overdue(&self, now: Time, own: u32) -> bool {
        let longest = if self.editions.is_any_ahead(own, now) { PULLING_MAX } else { LISTENING_MAX };
        self.began.is_some_and(|began| now.since(began) >= longest)
    }

    /// Whether to ask for a head by broadcast. A request that hears one in time is refused with no round of votes.
    pub fn wants_prompt(&self, now: Time) -> bool {
        self.began.is_some_and(|began| PROMPTING.contains(&now.since(began)))
    }

    pub fn hear_head(&mut self, own: u32, relay: RelayId, edition: u32, is_in_touch: bool, said_at: Time) {
        self.editions.hear(relay, edition, said_at);
        if is_in_touch
            && edition == own
            && self.has_whole_edition
            && self.vouched.is_none()
            && self.began.is_some_and(|began| said_at >= began)
            && !self.editions.is_any_ahead(own, said_at)
        {
            self.vouched = Some(own);
        }
    }

    /// From a relay that is in touch. It outweighs any head.
    pub fn hear_answer(&mut self, now: Time, own: u32, relay: RelayId, edition: u32) {
        self.editions.hear(relay, edition, now);
        self.has_whole_edition |= edition <= own;
        self.vouched = Some(edition);
    }

    /// From one that is not. Returns those of the handset's `seats` that are still worth asking.
    pub fn hear_unsure_answer<'a>(
        &'a mut self,
        now: Time,
        own: u32,
        (relay, edition): (RelayId, u32),
        seats: &'a [RelayId],
    ) -> impl Iterator<Item = RelayId> {
        self.editions.hear(relay, edition, now);
        self.has_whole_edition |= edition <= own;
        if self.began.is_some_and(|began| self.editions.is_quorum_level(seats, own, began)) {
            self.vouched = Some(own);
        }
        let (began, editions) = (self.began.filter(|_| self.is_open(own)), &self.editions);
        seats.iter().copied().filter(move |&seat| began.is_some_and(|began| !editions.has_heard(seat, began)))
    }
}
