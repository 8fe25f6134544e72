//! Spending takings. A member's witnesses know what their own ward has paid the member, and nothing else
//! until they are shown it. They are shown only when a payment needs it, and only as much as it needs.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Class, MemberId, RelayId, WardId};

use super::drawer::{Drawer, Held};
use super::till::Till;
use crate::message::Message;
use crate::papers::{Certificate, Closing, Record, Stamp, Wire};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};

/// Where more records than this are needed, it is cheaper to have a statement drawn up.
const RECORDS_MAX: usize = 4;
/// An order can overtake its evidence, or reach a seat before the evidence has been passed round. So nothing is shown
/// again for this long.
const IN_TRANSIT: Backoff = Backoff::secs(30, 240);

/// Every so many doubts are of all that was ever shown. An earlier showing may have been lost, and not missed until now.
const DOUBTS_OF_ALL: u32 = 3;

/// What the member's witnesses are believed to have seen of one ward's payments.
#[derive(Clone, Default)]
struct Shown {
    payments: BTreeSet<(MemberId, Seq)>,
    certified: i128,
    stated: i128,
    /// The earliest stamp of the certificates.
    oldest: Option<Stamp>,
}

impl Shown {
    fn total(&self) -> i128 {
        self.certified.max(self.stated)
    }

    /// What one more record can raise this to at best, and that record.
    fn best_step(&self, drawer: &Drawer, turn: &Turn) -> Option<(Self, Record)> {
        // One certificate may hold several payments to the member.
        let mut unshown: BTreeMap<&[u8], Vec<&Held>> = BTreeMap::new();
        for (_, held) in drawer.held.iter().filter(|(payment, _)| !self.payments.contains(payment)) {
            unshown.entry(&held.taking.certificate).or_default().push(held);
        }
        let worth =
            |takings: &[&Held]| takings.iter().map(|held| i128::from(held.taking.amount)).sum::<i128>();
        let by_certificate =
            unshown.iter().max_by_key(|(_, takings)| worth(takings)).and_then(|(bytes, takings)| {
                let certificate = Certificate::from_bytes(bytes, turn.charter).ok()?;
                let (mut after, stamp) = (self.clone(), certificate.batch.stamp);
                after.payments.extend(takings.iter().map(|held| (held.taking.payer, held.taking.seq)));
                after.oldest = Some(after.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
                after.certified += worth(takings);
                Some((after, Record::Certificate(certificate)))
            });
        let by_statement = (drawer.statement.clone()).map(|statement| {
            (Self { stated: statement.figures.least, ..self.clone() }, Record::Statement(statement))
        });
        let steps = by_certificate.into_iter().chain(by_statement);
        steps.filter(|(after, _)| after.total() > self.total()).max_by_key(|(after, _)| after.total())
    }
}

#[derive(Default)]
pub struct Evidence {
    shown: BTreeMap<WardId, Shown>,
    /// What was shown before the last showing, which may not have arrived.
    before: BTreeMap<WardId, Shown>,
    /// How far the ward could have closed its books when anything was last shown.
    closed_until: Stamp,
    shown_at: Time,
    /// How often something has been shown again since a payment last went through.
    doubts: u32,
    /// A witness that has since said that it has not seen the money.
    doubter: Option<RelayId>,
}

impl Evidence {
    /// Shows the ward enough to prove takings of `needed`. If that takes statements which the till does
    /// not have, asks for them and returns false.
    pub fn prove(&mut self, turn: &mut Turn, till: &mut Till, home: WardId, needed: i128) -> bool {
        if needed <= 0 {
            return true;
        }
        self.forget_closed(Closing::latest_at(turn.date));
        let others = || (0..turn.charter.wards.len()).map(WardId::at).filter(|&ward| ward != home);
        let needed = needed - till.drawers[home.index()].at_least();
        let (mut shown, mut records) = (self.shown.clone(), Vec::new());
        let total = |shown: &BTreeMap<WardId, Shown>| shown.values().map(Shown::total).sum::<i128>();
        while total(&shown) < needed {
            let step = |ward: WardId| {
                let now = shown.get(&ward).cloned().unwrap_or_default();
                let (after, record) = now.best_step(&till.drawers[ward.index()], turn)?;
                Some((after.total() - now.total(), ward, after, record))
            };
            let Some((_, ward, after, record)) = others().filter_map(step).max_by_key(|(gain, ..)| *gain)
            else {
                break;
            };
            shown.insert(ward, after);
            records.push(record);
        }

        let certificates = records.iter().filter(|record| matches!(record, Record::Certificate(_))).count();
        if total(&shown) < needed || certificates > RECORDS_MAX {
            let is_understated = |ward: &WardId| {
                let drawer = &till.drawers[ward.index()];
                drawer.at_least() > drawer.statement.as_ref().map_or(0, |statement| statement.figures.least)
            };
            let understated: Vec<_> = others().filter(is_understated).collect();
            understated.into_iter().for_each(|ward| till.hurry(turn, ward));
            return false;
        }
        if !records.is_empty() {
            self.before = core::mem::replace(&mut self.shown, shown);
            self.shown_at = turn.now;
        }
        // A seat passes on only what is news to it, so the nearest may keep it from those that missed it.
        let to = self.doubter.map_or(Address::Ward(home), Address::Relay);
        for record in records {
            turn.send(to, Class::Expedited, &Message::Show { record });
        }
        true
    }

    /// Once the ward has closed its books on a certificate, it adds no new one to it.
    fn forget_closed(&mut self, until: Stamp) {
        if core::mem::replace(&mut self.closed_until, until) < until {
            for shown in self.shown.values_mut().chain(self.before.values_mut()) {
                if shown.oldest.is_some_and(|oldest| oldest < until) {
                    *shown = Shown { stated: shown.stated, ..Shown::default() };
                }
            }
        }
    }

    /// The witnesses have not seen the money. First the last showing is taken back, and in the end all of them.
    pub fn doubt(&mut self, turn: &Turn, doubter: RelayId) {
        self.doubter = Some(doubter);
        if turn.now.since(self.shown_at) >= IN_TRANSIT.after(self.doubts) {
            let before = core::mem::take(&mut self.before);
            self.shown =
                if self.doubts % DOUBTS_OF_ALL == DOUBTS_OF_ALL - 1 { BTreeMap::new() } else { before };
            self.doubts += 1;
        }
    }

    /// The witnesses have voted for a payment.
    pub fn trust(&mut self) {
        (self.doubts, self.doubter) = (0, None);
    }
}
