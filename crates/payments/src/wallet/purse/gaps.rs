//! A ward that has gone on from one survivor's disk may lack numbers that this device has seen settled, and then votes
//! for nothing of the account's. A witness names one of them, and the device sees to it that the ward is shown it.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Address, Charter, MemberId, Urgency};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{LINE_MAX, NUDGE_GAP, Purse};
use crate::message::Message;
use crate::papers::{Certificate, Record};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::Wallet;
use crate::wallet::attempt::Attempt;

const SPARES: Table<MemberId, Vec<Certificate>> = Table::new(0x5a);

const SPARES_MAX: usize = 16;
const PAYEES_ASKED: usize = 4;
/// One more is drawn from up to a whole line of payments further back, and most often from the nearest.
const FURTHER_DOUBLINGS: u32 = LINE_MAX.ilog2();

pub(super) fn load_spares(
    member: MemberId,
    disk: &Disk,
    charter: &Charter,
) -> Result<Vec<Certificate>, Damaged> {
    let spares = SPARES.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
    let is_sound = spares.iter().flat_map(|it| &it.batch.orders).all(|order| order.is_listed(charter));
    if is_sound { Ok(spares) } else { Err(SPARES.damaged()) }
}

impl Wallet {
    /// The members whose payments wait, by a witness's word, for the certificate of an earlier one.
    pub fn awaiting_lost_records(&self) -> impl Iterator<Item = MemberId> {
        let waits = |it: &&Purse| it.is_stuck() && it.gap_named_at == Some(it.payer.account().next);
        self.purses.iter().filter(waits).map(|it| it.member)
    }
}

impl Purse {
    fn is_stuck(&self) -> bool {
        self.attempt.as_ref().is_some_and(Attempt::is_repeated)
    }

    /// For an order that has no payee, or that is for no request of this device's.
    pub(super) fn keep_spare(&mut self, turn: &mut Turn, certificate: &Certificate) {
        let spares = &mut self.spare_certificates;
        spares.push(certificate.clone());
        spares.drain(..spares.len().saturating_sub(SPARES_MAX));
        SPARES.put(turn.writes(), &self.member, spares);
    }

    /// The witness's word is not authenticated, so it is heeded only while an order is stuck, and as seldom as a nudge.
    pub(super) fn fill_gap(&mut self, turn: &mut Turn, seq: Seq) {
        if !self.is_stuck() || self.nudged_at.is_some_and(|at| turn.now.since(at) < NUDGE_GAP) {
            return;
        }
        (self.nudged_at, self.gap_named_at) = (Some(turn.now), Some(self.payer.account().next));
        self.attempt.iter_mut().for_each(|it| it.await_missing_record(turn));
        let payer = self.member;
        let mut others = BTreeSet::new();
        for spare in &self.spare_certificates {
            for (_, order) in spare.certified().filter(|(_, it)| it.payer == payer && it.seq >= seq) {
                if order.seq == seq {
                    let record = Record::Certificate(spare.clone());
                    return turn.send(Address::Ward(self.ward), Urgency::Text, &Message::Show { record });
                } else if order.payment().is_none() || order.is_from_guest() {
                    others.insert(order.seq);
                }
            }
        }
        // No request keeps its number, so the payee is found by counting back. That can go a little too far.
        let back = (self.payer.account().next.saturating_sub(seq) as usize).saturating_sub(others.len());
        let all = self.payer.payments().oldest_first();
        let paid = all.iter().rev().filter(|(_, keyed)| keyed.is_paid());
        let payees = Vec::from_iter(paid.map(|(_, keyed)| turn.charter.member(keyed.purchase.payee).handset));
        let mut asked = BTreeSet::new();
        let likely = payees.iter().take(back).rev().filter(|&it| asked.insert(it));
        let likely = Vec::from_iter(likely.take(PAYEES_ASKED));
        // A payment that let others go first has a later number than its place suggests. So one more is asked by chance.
        let further = 1 << turn.dice.random_range(0..=FURTHER_DOUBLINGS);
        let others =
            BTreeSet::from_iter(payees.iter().take(back + further).filter(|it| !likely.contains(it)));
        let known = Vec::from_iter(likely.into_iter().chain(others.into_iter().choose(turn.dice)).copied());
        // Another device may have paid anyone, so it also asks all in earshot, and one member by chance.
        let members = turn.charter.wards.iter().flat_map(|ward| ward.members.iter());
        let anyone = members.filter(|&&it| it != payer && turn.charter.is_member(it)).choose(turn.dice);
        let handsets =
            BTreeSet::from_iter(known.into_iter().chain(anyone.map(|&it| turn.charter.member(it).handset)));
        for to in handsets.into_iter().map(Address::Handset).chain([Address::Nearby]) {
            turn.send(to, Urgency::Text, &Message::Lacking { payer, seq });
        }
    }
}
