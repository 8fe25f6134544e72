//! A ward that has gone on from one survivor's disk may lack numbers that this device has seen settled, and then votes
//! for nothing of the account's. A witness names one of them, and the device sees to it that the ward is shown it.
//! A witness also nudges a device about one number that it has not seen settled.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::{Address, Charter, MemberId, Urgency};
use harrow_ledger::wallet::Payer;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::LINE_MAX;
use crate::message::Message;
use crate::papers::{Certificate, Record};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::attempt::Attempt;

const SPARES: Table<MemberId, Vec<Certificate>> = Table::new(0x5a);

const SPARES_MAX: usize = 16;
const PAYEES_ASKED: usize = 4;
/// One more is drawn from up to a whole line of payments further back, and most often from the nearest.
const FURTHER_DOUBLINGS: u32 = LINE_MAX.ilog2();
/// A nudge is not authenticated, so it is heeded only this often.
const NUDGE_GAP: Duration = Duration::from_secs(240);
/// In a jam the nudges of all seven seats come hours late, and a certificate that reaches one seat serves them all. So the
/// same one is shown only this often.
const JAM_SHOW_GAP: Duration = Duration::from_secs(12 * 3600);

pub(super) struct Gaps {
    member: MemberId,
    /// The latest that no payee can be asked for, oldest first.
    spare_certificates: Vec<Certificate>,
    /// The account's next number when a witness last said that it lacks an earlier one.
    named_at: Option<Seq>,
    nudged_at: Option<Time>,
    /// When a nudge was last answered with a certificate, and the account's next number then.
    shown_for_nudge: Option<(Time, Seq)>,
}

pub fn show_last(turn: &mut Turn, payer: &Payer, to: Address, urgency: Urgency) {
    for record in payer.last_records() {
        turn.send(to, urgency, &Message::Show { record });
    }
}

impl Gaps {
    pub fn load(member: MemberId, disk: &Disk, charter: &Charter) -> Result<Self, Damaged> {
        let spare_certificates = SPARES.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
        if !spare_certificates.iter().flat_map(|it| &it.batch.orders).all(|order| order.is_listed(charter)) {
            return Err(SPARES.damaged());
        }
        Ok(Self { member, spare_certificates, named_at: None, nudged_at: None, shown_for_nudge: None })
    }

    /// Whether a witness has said that it lacks a number before the open one.
    pub fn is_named(&self, payer: &Payer) -> bool {
        self.named_at == Some(payer.account().next)
    }

    /// Says whether a witness's word is to be heeded now, and if so notes that one was.
    fn heeds(&mut self, now: Time) -> bool {
        let is_heeded = self.nudged_at.is_none_or(|at| now.since(at) >= NUDGE_GAP);
        if is_heeded {
            self.nudged_at = Some(now);
        }
        is_heeded
    }

    /// Says whether it takes a claim to put the ward at rest.
    pub fn hear_nudge(&mut self, turn: &mut Turn, payer: &Payer, witness: Address, seq: Seq) -> bool {
        let account = payer.account();
        if !self.heeds(turn.now) {
            return false;
        } else if seq >= account.next {
            // A device that is at work on that number already will hear of any rival from the ward.
            return seq > account.next || payer.in_hand().is_none();
        }
        let is_recent = |(at, next)| next == account.next && turn.now.since(at) < JAM_SHOW_GAP;
        let is_in_queue = turn.is_any_jam_on() && self.shown_for_nudge.is_some_and(is_recent);
        if !matches!(witness, Address::Relay(_)) || is_in_queue {
            return false;
        }
        let follows_guest = account.last_order(self.member).is_some_and(|it| it.is_from_guest());
        if self.shown_for_nudge.take_if(|(_, next)| follows_guest && *next == account.next).is_some() {
            // Showing did not help, so a guest has claimed the open number since, and gone.
            return true;
        }
        self.shown_for_nudge = Some((turn.now, account.next));
        show_last(turn, payer, witness, Urgency::Errand);
        false
    }

    /// For an order that has no payee, or that is for no request of this device's.
    pub fn keep_spare(&mut self, turn: &mut Turn, certificate: &Certificate) {
        let spares = &mut self.spare_certificates;
        spares.push(certificate.clone());
        spares.drain(..spares.len().saturating_sub(SPARES_MAX));
        SPARES.put(turn.writes(), &self.member, spares);
    }

    /// The witness's word is not authenticated, so it is heeded only while an order is stuck, and as seldom as a nudge.
    pub fn fill(&mut self, turn: &mut Turn, own: &Payer, attempt: &mut Attempt, seq: Seq) {
        if !attempt.is_repeated() || !self.heeds(turn.now) {
            return;
        }
        self.named_at = Some(own.account().next);
        attempt.await_missing_record(turn);
        let (payer, ward) = (self.member, turn.charter.member(self.member).ward);
        let mut others = BTreeSet::new();
        for spare in &self.spare_certificates {
            for (_, order) in spare.certified().filter(|(_, it)| it.payer == payer && it.seq >= seq) {
                if order.seq == seq {
                    let record = Record::Certificate(spare.clone());
                    return turn.send(Address::Ward(ward), Urgency::Text, &Message::Show { record });
                } else if order.payment().is_none() || order.is_from_guest() {
                    others.insert(order.seq);
                }
            }
        }
        // No request keeps its number, so the payee is found by counting back. That can go a little too far.
        let back = (own.account().next.saturating_sub(seq) as usize).saturating_sub(others.len());
        let all = own.payments().oldest_first();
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
