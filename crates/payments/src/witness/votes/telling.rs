//! Telling members how their numbers were settled. A whole certificate costs the way what three seals do, and when a
//! seal goes astray all the payers of its batch ask at once. One answer does for a market, where it is called out.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, HandsetId, MemberId, Urgency};

use super::Votes;
use crate::message::Message;
use crate::papers::{Certificate, Order, Record, RecordKey};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::witness::replica::Replica;
use rand::seq::IndexedRandom;

/// An answer that left so lately may still be on its way.
const ON_ITS_WAY: Duration = Duration::from_secs(20);
const REMEMBERED_MAX: usize = 32;
/// Whoever is told may keep it to themselves. So a handset is passed over only this often for answers to others.
const PASSES_MAX: u8 = 2;
/// A gap is drawn from the first so many.
const GAPS_MAX: usize = 8;

#[derive(Default)]
pub struct Told {
    /// The latest answers, oldest first.
    answers: VecDeque<(RecordKey, Address, Time)>,
    /// What each handset was last passed over for, and how often.
    passes: BTreeMap<HandsetId, (RecordKey, u8)>,
}

impl Told {
    /// Counts a pass, unless it is this handset's turn for an answer of its own.
    fn passes_over(&mut self, handset: HandsetId, key: RecordKey) -> bool {
        let passes = self.passes.remove(&handset).filter(|it| it.0 == key).map_or(0, |it| it.1);
        if passes < PASSES_MAX {
            self.passes.insert(handset, (key, passes + 1));
        }
        passes < PASSES_MAX
    }
}

impl Votes {
    /// Shows a chain to its payees, which saves the payer's handset a frame for each.
    pub fn deliver(&mut self, turn: &mut Turn, me: &Replica, from: Address, payer: MemberId, seq: Seq) {
        let (books, charter) = (me.core.books(), turn.charter);
        let is_payer = from.handset() == Some(charter.member(payer).handset);
        let Some(key) = books.settling(payer, seq).next().filter(|_| is_payer) else { return };
        let Some(Record::Certificate(certificate)) = books.record(&key) else { return };
        let chain = certificate.backed().filter(|(_, it)| it.payer == payer && it.seq >= seq);
        for (payee, _) in chain.filter_map(|(_, it)| it.payment()) {
            self.tell(turn, me, Address::Handset(charter.member(payee).handset), [key]);
        }
    }

    pub fn tell(
        &mut self,
        turn: &mut Turn,
        me: &Replica,
        to: Address,
        keys: impl IntoIterator<Item = RecordKey>,
    ) {
        for key in keys {
            let Some(record) = me.core.books().record(&key) else { continue };
            let is_called_out = matches!(record, Record::Certificate(it) if it.batch.is_from_market());
            let would_reach = |earlier: Address| match (earlier, to) {
                (Address::HandsetAt { near: there, .. }, Address::HandsetAt { near, .. })
                    if is_called_out =>
                {
                    there == near
                }
                _ => false,
            };
            let wait = turn.allow_for_queues(ON_ITS_WAY);
            let recent =
                self.told.answers.iter().filter(|&&(it, _, at)| it == key && turn.now.since(at) < wait);
            let mut recent = recent.map(|&(_, earlier, _)| earlier);
            if recent.clone().any(|earlier| earlier == to)
                || recent.any(would_reach) && to.handset().is_some_and(|it| self.told.passes_over(it, key))
            {
                continue;
            }
            let told = &mut self.told.answers;
            if told.len() >= REMEMBERED_MAX {
                told.pop_front();
            }
            told.push_back((key, to, turn.now));
            turn.send(to, Urgency::Payment, &Message::Show { record: record.clone() });
        }
    }
}

/// A payer shows its last certificate again, so the numbers before it may be lost to the whole ward.
pub fn hear_shown_again(turn: &mut Turn, me: &Replica, from: Address, shown: &Certificate) {
    if shown.batch.ward == me.ward
        && me.core.books().record(&Record::Certificate(shown.clone()).key()).is_some()
    {
        name_a_gap(turn, me, from, &shown.batch.orders);
    }
}

/// Tells a payer of a number that was settled and is missing, as when the ward has gone on from one survivor's disk.
/// Its payee holds the certificate, and the payer's handset is best placed to find that payee.
pub fn name_a_gap(turn: &mut Turn, me: &Replica, from: Address, orders: &[Order]) {
    // In a rush it has most likely only missed a seal. At other times the stuck payers' own tries may be the load.
    let is_rush = me.is_market_on(turn.now) && (turn.is_queueing() || turn.is_any_jam_on());
    if !me.is_awake() || is_rush {
        return;
    }
    let (books, charter) = (me.core.books(), turn.charter);
    for payer in
        orders.iter().map(|it| it.payer).filter(|&it| from.handset() == Some(charter.member(it).handset))
    {
        let gaps = (books.account(payer).next..books.last_beyond_a_gap(payer).unwrap_or(0))
            .filter(|&it| books.settled(payer, it).is_none());
        // By chance, since one that nobody holds must not hide the rest.
        if let Some(&seq) = Vec::from_iter(gaps.take(GAPS_MAX)).choose(turn.dice) {
            return turn.send(from, Urgency::Payment, &Message::Lacking { payer, seq });
        }
    }
}
