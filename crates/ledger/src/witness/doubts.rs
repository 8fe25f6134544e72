//! What a witness may have pledged before it started, and could not take up again.
//!
//! Its peers may be evenly split between two orders, a cheat may have hidden a paper behind another's name, the steward
//! may have overtaken the order, or the proof of its funds may be gone. So the peers also state their locks in full.
//! A pledge that enough seats [deny](Denials) has no quorum behind it. Any other that the witness does not hold is a
//! *doubt*: it signs nothing that would go against one. That goes for every start, since an old image looks like the latest.
//!
//! A pledge that its own lock excludes is only a *reservation*. The witness keeps to the lock, but does not deny the pledge
//! for sure, since the disk may be an image from before an earlier loss.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, QUORUM, WardId};

use super::catch_up::{Memory, includes_a_signer};
use crate::papers::{Order, Pledge, Seat, Seats};
use crate::rules::{Objection, Report, Round, Seq};

/// With the witness's own seat, if its disk has no trace of the pledge and is not known to be old.
const DOUBTS: Table<(WardId, Pledge), Seats> = Table::new(0x1e);
const RESERVATIONS: Table<(WardId, Pledge), ()> = Table::new(0x09);

/// What a peer has said of the open numbers since the witness started.
pub struct Testimony<'a> {
    pub peer: Seat,
    pub memory: Memory,
    /// What it holds, or doubts after a loss of memory.
    pub pledges: &'a [Pledge],
    /// What it doubts, or has reservations about, only because its disk may be an old image.
    pub untraced: &'a [Pledge],
}

/// What the seats have said of one pledge.
#[derive(Clone, Copy, Default)]
pub struct Denials {
    /// Those that know that they never gave it.
    sure: Seats,
    /// Those too that are current, and would know that if they could trust their disks.
    current: Seats,
    /// Those too that have no trace of it, and have not lost their memory as far as they know.
    traceless: Seats,
    /// The others, but for those that have yet to wake from a loss of memory.
    pub bearers: Seats,
}

impl Denials {
    /// Those that a witness begins with.
    pub fn own(seat: Seat, memory: Memory) -> Self {
        Self { traceless: (memory != Memory::Lost).then_some(seat).into_iter().collect(), ..Self::default() }
    }

    pub fn with(mut self, pledge: &Pledge, testimonies: &[Testimony]) -> Self {
        let is_among = |stated: &[Pledge]| stated.iter().any(|it| it.bears_out(pledge));
        for it in testimonies.iter().filter(|it| it.memory != Memory::Lost) {
            if is_among(it.pledges) {
                self.bearers = self.bearers.with(it.peer);
                continue;
            }
            self.traceless = self.traceless.with(it.peer);
            if it.memory >= Memory::Current {
                self.current = self.current.with(it.peer);
            }
            if it.memory >= Memory::Current && !is_among(it.untraced) {
                self.sure = self.sure.with(it.peer);
            }
        }
        self
    }

    pub fn rule_out_a_quorum(self) -> bool {
        includes_a_signer(self.sure.count(), self.traceless.count())
    }

    /// Whether they would rule it out if the current seats could trust their disks.
    pub fn lack_only_certainty(self) -> bool {
        includes_a_signer(self.current.count(), self.traceless.count())
    }
}

pub struct Doubts {
    ward: WardId,
    seat: Seat,
    /// Denials are not saved. After a start, those that are on the disk may be older than the pledge.
    denials: BTreeMap<Pledge, Denials>,
    /// The peers' denials of the votes that doubted ones hang on, at numbers that are still open.
    conditions: BTreeMap<Order, Denials>,
    reservations: BTreeSet<Pledge>,
    /// Doubted votes that it has since been free to cast, but for its promises.
    castable: BTreeSet<Order>,
}

impl Doubts {
    pub fn load(ward: WardId, seat: Seat, disk: &Disk) -> Result<Self, Damaged> {
        let rows = DOUBTS.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == ward);
        let memory = |seats: Seats| if seats.contains(seat) { Memory::Unchecked } else { Memory::Lost };
        let denials = rows.map(|((_, pledge), seats)| (pledge, Denials::own(seat, memory(seats)))).collect();
        let rows = RESERVATIONS.load::<Vec<_>>(disk)?.into_iter();
        let reservations = rows.filter_map(|((of, pledge), ())| (of == ward).then_some(pledge)).collect();
        Ok(Self { ward, seat, denials, conditions: BTreeMap::new(), reservations, castable: BTreeSet::new() })
    }

    pub fn reservations(&self) -> impl Iterator<Item = &Pledge> {
        self.reservations.iter()
    }

    /// As it wakes.
    pub fn reserve(&mut self, pledges: Vec<Pledge>, writes: &mut Writes) {
        for pledge in pledges.into_iter().filter(|&it| self.reservations.insert(it)) {
            RESERVATIONS.put(writes, &(self.ward, pledge), &());
        }
    }

    pub fn pledges(&self) -> impl Iterator<Item = &Pledge> {
        self.denials.keys()
    }

    /// Those that it has only because its disk may be an old image.
    pub fn untraced(&self) -> impl Iterator<Item = &Pledge> {
        self.pledges().filter(|it| self.denials[it].traceless.contains(self.seat))
    }

    /// The others.
    pub fn after_a_loss(&self) -> impl Iterator<Item = &Pledge> {
        self.pledges().filter(|it| !self.denials[it].traceless.contains(self.seat))
    }

    /// Asked before every vote and prevote.
    pub fn allow(&self, round: Round, order: &Order, is_cleared: bool) -> Result<(), Objection> {
        let is_forbidden = self.pledges().any(|it| it.forbids(round, order, is_cleared));
        if is_forbidden { Err(Objection::Locked) } else { Ok(()) }
    }

    /// Asked before a claim is backed, which says that the witness has neither voted nor granted that round.
    pub fn allow_claim(&self, claim: &Order) -> Result<(), Objection> {
        let mut here = self.pledges().filter(|it| it.number() == (claim.payer, claim.seq));
        let is_forbidden = here.any(|it| it.vote().is_some() || it.round() >= claim.round);
        if is_forbidden { Err(Objection::Locked) } else { Ok(()) }
    }

    /// The votes that it doubts at this number, and the peers that bear them out.
    fn votes_at(&self, number: (MemberId, Seq)) -> BTreeMap<Pledge, Seats> {
        let mut votes = BTreeMap::<_, Seats>::new();
        for (pledge, denials) in
            self.denials.iter().filter(|(it, _)| it.vote().is_some() && it.number() == number)
        {
            let bearers = votes.entry(pledge.unchained()).or_default();
            *bearers = core::cmp::max_by_key(*bearers, denials.bearers, |it| it.count());
        }
        votes
    }

    /// The only vote that it doubts at this number, if that is a direct one.
    pub fn sole_vote(&self, number: (MemberId, Seq)) -> Option<(Order, Seats)> {
        match Vec::from_iter(self.votes_at(number))[..] {
            [(Pledge::DirectVote(order), bearers)] => Some((order, bearers)),
            _ => None,
        }
    }

    /// Whether it reports that vote as its own. It does if four peers bear it out, since no three are then left to end
    /// the doubt, or if it could have cast it just now. A report signs no vote, and rules no certified order out.
    pub fn owns_to(&self, (order, bearers): &(Order, Seats)) -> bool {
        bearers.count() >= QUORUM - 1 || self.castable.contains(order)
    }

    pub fn note_castable(&mut self, order: Order) {
        self.castable.insert(order);
    }

    /// What to report at this number, given what its lock says. `None` if it cannot say what it has voted for.
    pub fn amend(&self, payer: MemberId, seq: Seq, report: Report<Order>) -> Option<Report<Order>> {
        if self.votes_at((payer, seq)).is_empty() {
            return Some(report);
        }
        let (order, _) =
            self.sole_vote((payer, seq)).filter(|it| report.vote.is_none() && self.owns_to(it))?;
        Some(Report { vote: Some((order.round, order)), ..report })
    }

    /// As it wakes. A doubt from a loss of memory stays one.
    pub fn raise(&mut self, new: Vec<Pledge>, memory: Memory, writes: &mut Writes) {
        let own = Denials::own(self.seat, memory);
        self.conditions.clear();
        let new = new.into_iter().filter(|it| !self.denials.contains_key(it));
        for pledge in Vec::from_iter(new.chain(self.untraced().copied())) {
            self.denials.insert(pledge, own);
            DOUBTS.put(writes, &(self.ward, pledge), &own.traceless);
        }
    }

    pub fn weigh(&mut self, testimonies: &[Testimony], is_open: impl Fn(&Order) -> bool) {
        self.denials.iter_mut().for_each(|(pledge, it)| *it = it.with(pledge, testimonies));
        let weigh = |order: &Order| {
            let so_far = self.conditions.get(order).copied().unwrap_or_default();
            (*order, so_far.with(&Pledge::DirectVote(*order), testimonies))
        };
        self.conditions =
            self.pledges().flat_map(Pledge::conditions).filter(|it| is_open(it)).map(weigh).collect();
    }

    /// Drops those that are moot, or that enough seats deny, or that hang on a vote that enough deny.
    pub fn end(&mut self, is_moot: impl Fn(&Pledge) -> bool, writes: &mut Writes) {
        for pledge in self.reservations.extract_if(.., |it| is_moot(it)) {
            RESERVATIONS.remove(writes, &(self.ward, pledge));
        }
        let is_denied = |it: &Order| self.conditions.get(it).is_some_and(|it| it.rule_out_a_quorum());
        let is_moot = |it: &Pledge| is_moot(it) || it.conditions().any(is_denied);
        for (pledge, _) in
            self.denials.extract_if(.., |it, denials| denials.rule_out_a_quorum() || is_moot(it))
        {
            DOUBTS.remove(writes, &(self.ward, pledge));
            pledge.vote().map(|order| self.castable.remove(order));
        }
    }
}
