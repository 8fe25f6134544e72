//! A freeze or a hold that three seats have binds the whole ward.
//!
//! Three holders leave a payment four votes. Those are enough for the ward to [finish](super::finishing) it, since a holder
//! may be hiding a fifth. So the other seats must not cast them, and each seat tells its peers what it abstains from.
//! One of three is honest, so two liars can stop nothing by this.

use alloc::vec::Vec;

use harrow_charter::Charter;

use super::{Ban, Hold, WitnessCore};
use crate::papers::{Nonce, Seat, Wire};
use crate::rules::VOUCHERS;
use crate::{Context, wire_fields};

/// Of each kind. So many fit in a parcel.
const STATED_MAX: usize = 48;

/// The payments of its ward's members that a seat would not vote for, though its log allows them. It leaves out sheets of
/// limits and leavings, which stop no thief.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Abstentions {
    /// It knows that the desk issued these.
    pub held: Vec<Hold>,
    /// It may have held these before it started, and has only its peers' word.
    pub heeded: Vec<Hold>,
}

wire_fields!(Abstentions { held, heeded });

impl Abstentions {
    /// Leaves out those that the log has ended.
    pub fn follow_log(&mut self, charter: &Charter) {
        self.held.retain(|it| it.stands(charter));
        self.heeded.retain(|it| it.stands(charter));
    }

    fn all(&self) -> impl Iterator<Item = &Hold> {
        self.held.iter().chain(&self.heeded)
    }
}

impl WitnessCore {
    pub fn own_abstentions(&self, charter: &Charter) -> Abstentions {
        let list = |mut holds: Vec<Hold>| {
            let members = &charter.ward(self.ward).members;
            holds.retain(|it| it.ban != Ban::PayingAndBeingPaid && members.binary_search(&it.member).is_ok());
            holds.sort_by_key(|it| (it.ban, it.member, core::cmp::Reverse(it.after)));
            holds.dedup_by(|later, longer| longer.covers(later));
            holds.truncate(STATED_MAX);
            holds
        };
        let stops = charter.curbs_ahead().filter(|it| it.limit.is_none()).map(Hold::from);
        let heeded = self.heeded_curbs().filter(|it| it.limit.is_none()).map(Hold::from);
        Abstentions {
            held: list(self.standing_holds(charter).chain(stops).collect()),
            heeded: list(heeded.collect()),
        }
    }

    /// Authenticates what `speaker` says to the other of the two, and which statement it answers. It needs no challenge:
    /// what the desk has once issued stands until the log ends it.
    pub fn abstentions_tag(
        &self,
        (peer, speaker): (Seat, Seat),
        stated: &Abstentions,
        answers: Option<Nonce>,
        charter: &Charter,
    ) -> Nonce {
        let key = self.secret.shared_with(&charter.relay(self.seats[peer]).key, "harrow 2027 abstentions");
        let heading = ((self.ward, speaker as u8), answers).to_bytes(charter);
        Nonce::tag(&key, &[&charter.id[..], &heading, &stated.to_bytes(charter)].concat())
    }

    /// Says whether the tag is true. The witness keeps as its own each hold that three peers have.
    pub fn hear_abstentions(
        &mut self,
        context: &mut Context,
        peer: Seat,
        (stated, answers): (&Abstentions, Option<Nonce>),
        tag: Nonce,
    ) -> bool {
        if peer == self.seat
            || stated.all().count() > 2 * STATED_MAX
            || tag != self.abstentions_tag((peer, peer), stated, answers, context.charter)
        {
            return false;
        }
        self.peers_abstentions[peer] = stated.clone();
        let own = self.own_abstentions(context.charter).held;
        let lists = || self.peers_abstentions.iter().map(|it| &it.held);
        let is_vouched =
            |hold: &&Hold| lists().filter(|held| held.iter().any(|it| it.covers(hold))).count() >= VOUCHERS;
        let news = lists().flatten().filter(|hold| !own.iter().any(|it| it.covers(hold)));
        Vec::from_iter(news.filter(is_vouched).copied()).into_iter().for_each(|it| self.hold(context, it));
        true
    }

    /// Its own holds, and those for which three peers abstain. No payment against these could get five votes.
    pub(super) fn binding_holds(&self, charter: &Charter) -> Vec<Hold> {
        let is_shared = |hold: &&Hold| {
            let peers = self.peers_abstentions.iter().filter(|it| it.all().any(|it| it.covers(hold)));
            peers.count() >= VOUCHERS && hold.stands(charter)
        };
        let shared = self.peers_abstentions.iter().flat_map(Abstentions::all).filter(is_shared);
        self.standing_holds(charter).chain(shared.copied()).collect()
    }

    /// A peer that starts keeps nothing that it had only heard of.
    pub(super) fn forget_what_was_heeded_by(&mut self, peer: Seat) {
        self.peers_abstentions[peer].heeded.clear();
    }
}
