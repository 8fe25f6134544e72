//! A batch of several frames at its ward. Each part comes to whichever seat is nearest, which calls it out at once.
//! The seat that got the latest part is *in charge*: it asks for what it lacks, and begins the vote collection.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::bits::Reader;
use harrow_base::{Duration, Time};
use harrow_charter::{Address, Urgency};

use super::Votes;
use super::guests::HOLD;
use crate::message::{Message, Want};
use crate::papers::{Reference, Seats, Submission, Wire};
use crate::parts::{Assembly, Coded, Indices, Part, is_first_round};
use crate::turn::Turn;
use crate::witness::replica::Replica;
use crate::witness::{Event, Events};

const BATCHES_MAX: usize = 32;
/// The next part of a batch nearly always follows within this.
const PART_WAIT: Duration = Duration::from_secs(20);
/// Signatures that one part can have checked. Only a false part in the place of the signature makes it more than one.
const CHECKS_MAX: usize = 3;

#[derive(Default)]
pub struct Gathering {
    parts: Assembly<128>,
    batches: BTreeMap<Reference, Arrival>,
    /// The last batch whose parts made a false signature.
    spoiled: Option<Reference>,
}

struct Arrival {
    /// When a part last reached the ward, and its index.
    latest: (Time, u8),
    count: u8,
    clerk: Address,
    called: Indices,
    /// `None` unless this seat is in charge.
    charge: Option<Charge>,
}

#[derive(Clone, Copy)]
enum Charge {
    /// It asks its peers then, if the batch is not whole,
    Peers(Time),
    /// and after them the aggregator.
    Aggregator(Time),
    HasAsked,
}

impl Charge {
    fn due(self) -> Option<Time> {
        if let Self::Peers(due) | Self::Aggregator(due) = self { Some(due) } else { None }
    }
}

/// How a part came to this seat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Addressed,
    /// By the seat that it was addressed to.
    Called,
    /// On its way to the ward.
    Overheard,
    Answered,
}

impl Gathering {
    pub fn due(&self) -> Option<Time> {
        self.batches.values().filter_map(|it| it.charge?.due()).min()
    }

    pub fn held(&self, batch: Reference) -> Indices {
        self.parts.indices(batch)
    }

    /// Returns whether the part has yet to be called out.
    fn note_arrival(&mut self, now: Time, part: &Part, clerk: Address, is_here: bool) -> bool {
        if self.batches.len() >= BATCHES_MAX && !self.batches.contains_key(&part.name) {
            let oldest = self.batches.iter().min_by_key(|(_, it)| it.latest).map(|(batch, _)| *batch);
            oldest.map(|batch| self.batches.remove(&batch));
        }
        let (count, called) = (part.count, Indices::default());
        let fresh = Arrival { latest: (now, 0), count, clerk, called, charge: None };
        let arrival = self.batches.entry(part.name).or_insert(fresh);
        let is_new = !arrival.called.contains(part.index);
        // Parts can pass each other. Of two seats that get one at about the same time, only one must be in charge.
        if is_new && part.index >= arrival.latest.1 || now.since(arrival.latest.0) > PART_WAIT {
            let is_last = part.index + 1 >= count;
            let charge =
                if is_last { Charge::Peers(now + HOLD / 2) } else { Charge::Aggregator(now + PART_WAIT) };
            let charge = is_here.then_some(charge);
            *arrival = Arrival { latest: (now, part.index), count, clerk, charge, ..*arrival };
        }
        arrival.called = arrival.called.with(part.index);
        is_new
    }

    /// A peer has begun on the batch, or ended it.
    pub fn stand_down(&mut self, batch: Reference) -> bool {
        self.batches.get_mut(&batch).and_then(|it| it.charge.take()).is_some()
    }

    pub fn was_called(&self, batch: Reference) -> bool {
        self.batches.contains_key(&batch)
    }
}

impl Votes {
    pub fn hear_part(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        part: Part,
        clerk: Address,
        way: Way,
    ) -> Events {
        let batch = part.name;
        let is_source = |it: &Submission, turn: &Turn| {
            Coded::of_batch(turn, it).is_some_and(|coded| coded.part(part.index) == part)
        };
        let is_known = self.hearsay.submission(batch).is_some_and(|(it, _)| is_source(it, turn));
        let mut events = if is_known { Vec::new() } else { self.assemble(turn, me, &part, clerk) };
        let whole = self.hearsay.submission(batch).map(|(it, _)| Submission::clone(it));
        if whole.as_ref().is_some_and(|it| !is_source(it, turn)) {
            return events;
        }
        if matches!(way, Way::Addressed | Way::Called) {
            self.hearsay.note_part_called(turn.now, batch);
            let is_new = self.gathering.note_arrival(turn.now, &part, clerk, way == Way::Addressed);
            if is_new && way == Way::Addressed && self.hearsay.certificate(batch, me.core.books()).is_none() {
                let call = Message::CallPart { ward: me.ward, clerk, is_answer: false, part };
                turn.send(Address::Seats(me.ward), Urgency::Payment, &call);
            }
        }
        if whole.is_some() && way == Way::Overheard {
            // The seat that this is on its way to will begin, unless it is lost there.
            let charge = self.gathering.batches.get_mut(&batch).and_then(|it| it.charge.as_mut());
            charge.into_iter().for_each(|it| *it = Charge::Peers(turn.now + HOLD * 2));
        } else if let Some(submission) = whole.filter(|_| self.gathering.stand_down(batch)) {
            events.push(Event::Submitted { submission: submission.into(), clerk });
        }
        events
    }

    fn assemble(&mut self, turn: &mut Turn, me: &mut Replica, part: &Part, clerk: Address) -> Events {
        let mut spoiled = Vec::new();
        let read = |bytes: &[u8]| {
            let submission = Submission::parse(&mut Reader::new(bytes), turn.charter).ok()?;
            let is_named = submission.batch.reference() == part.name && submission.batch.ward == me.ward;
            let is_untried = spoiled.len() < CHECKS_MAX && !spoiled.contains(&submission);
            (is_named && is_first_round(&submission) && is_untried).then_some(())?;
            self.hearsay.admit(turn, &submission).or_else(|| {
                spoiled.push(submission);
                None
            })
        };
        if let Some(submission) = self.gathering.parts.add(part, read) {
            return self.keep_batch(turn, me, submission, clerk);
        }
        if !spoiled.is_empty() {
            self.gathering.spoiled = Some(part.name);
        }
        Vec::new()
    }

    pub fn ask_for_parts(&mut self, turn: &mut Turn, me: &Replica) -> Events {
        let (Gathering { parts, batches, spoiled }, mut events) = (&mut self.gathering, Vec::new());
        for (&batch, arrival) in batches {
            if let Some((submission, _)) = self.hearsay.submission(batch)
                && arrival.charge.take_if(|it| it.due().is_some_and(|due| due <= turn.now)).is_some()
            {
                events.push(Event::Submitted {
                    submission: Submission::clone(submission).into(),
                    clerk: arrival.clerk,
                });
            }
            let held = parts.indices(batch);
            arrival.charge = Some(match arrival.charge {
                Some(Charge::Peers(due)) if due <= turn.now => {
                    let peer = me.cheapest_peer(turn, Seats::default());
                    peer.into_iter().for_each(|peer| me.want(turn, peer, Want::Batch(batch, held)));
                    Charge::Aggregator(turn.now + HOLD * 2)
                }
                Some(Charge::Aggregator(due)) if due <= turn.now => {
                    let message = match spoiled.take_if(|it| *it == batch) {
                        Some(_) => Message::Spoiled { batch },
                        None => Message::WantParts { batch, count: held.short_of(arrival.count) },
                    };
                    turn.send(arrival.clerk, Urgency::Payment, &message);
                    Charge::HasAsked
                }
                _ => continue,
            });
        }
        events
    }

    /// What a peer that holds these parts of a batch needs besides.
    pub(super) fn calls(&self, turn: &Turn, me: &Replica, batch: Reference, held: Indices) -> Vec<Message> {
        let call = |part, clerk| Message::CallPart { ward: me.ward, clerk, is_answer: true, part };
        let Some((submission, clerk)) = self.hearsay.submission(batch) else {
            let Some(arrival) = self.gathering.batches.get(&batch) else { return Vec::new() };
            let others = self.gathering.parts.under(batch).rev().filter(|it| !held.contains(it.index));
            let wanted = held.short_of(arrival.count).into();
            return others.take(wanted).map(|it| call(it.clone(), arrival.clerk)).collect();
        };
        let Some(coded) = Coded::of_batch(turn, submission) else {
            return [Message::Call { submission: Submission::clone(submission), clerk: *clerk }].into();
        };
        // From the top down, since those are new to every seat that lacks any.
        let fresh = (0..Part::INDICES).rev().filter(|&index| !held.contains(index));
        fresh.take(held.short_of(coded.count).into()).map(|index| call(coded.part(index), *clerk)).collect()
    }
}
