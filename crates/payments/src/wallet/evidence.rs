//! Spending takings. A member's witnesses know what their own ward has paid the member, and what other wards' totals
//! said when they were last polled. Anything later is shown to them when a payment needs it, by certificates or a voucher.
//! If the paying ward is down and the till lacks its old certificates, the base that the ward signed stands in for those.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, RelayId, Urgency, WardId};
use harrow_ledger::wallet::Held;

use super::bustle::Bustle;
use super::drawer::Drawer;
use super::till::Till;
use super::vouchers::Vouchers;
use crate::message::{BasePage, Message};
use crate::papers::{Certificate, Cut, Endorsed, Record, Stamp, Voucher, Wire};
use crate::parameters::evidence::*;
use crate::rules::Seq;
use crate::turn::{Turn, earliest};

/// What the member's witnesses are believed to have seen of one ward's payments.
#[derive(Clone, Default)]
struct Shown {
    payments: BTreeSet<(MemberId, Seq)>,
    certified: i128,
    stated: i128,
    /// The earliest stamp of the certificates.
    oldest: Option<Stamp>,
}

enum Proof {
    Certificate(Certificate),
    Voucher(Endorsed<Voucher>),
    Base,
}

impl Shown {
    fn total(&self) -> i128 {
        self.certified.max(self.stated)
    }

    /// What the drawer's signed base proves with the later certificates that have been shown, and with all of them.
    fn with_base(&self, drawer: &Drawer, turn: &Turn) -> Option<(i128, i128)> {
        let (paper, cut) = drawer.held.signed_base()?;
        let (base, cut) = (paper.body.total.sum, Cut::from_bytes(cut, paper.ward, turn.charter).ok()?);
        let later = drawer.held.iter().filter(|((payer, seq), _)| *seq >= cut.at(*payer));
        Some(later.fold((base, base), |(shown, all), (payment, held)| {
            let amount = i128::from(held.taking.amount);
            (shown + if self.payments.contains(payment) { amount } else { 0 }, all + amount)
        }))
    }

    /// What one more paper can raise this to at best, and that paper. The base is long, so it is used only with a `goal`,
    /// and comes after the certificates that it takes to reach that.
    fn best_step(
        &self,
        drawer: &Drawer,
        voucher: Option<&Endorsed<Voucher>>,
        goal: Option<i128>,
        turn: &Turn,
    ) -> Option<(Self, Proof)> {
        // One certificate may hold several payments to the member.
        let mut unshown: BTreeMap<&[u8], Vec<&Held>> = BTreeMap::new();
        for (_, held) in drawer.held.iter().filter(|(payment, _)| !self.payments.contains(payment)) {
            unshown.entry(&held.taking.certificate).or_default().push(held);
        }
        let worth =
            |takings: &[&Held]| takings.iter().map(|held| i128::from(held.taking.amount)).sum::<i128>();
        let mut richest = Vec::from_iter(&unshown);
        richest.sort_by_key(|(_, takings)| worth(takings));
        let by_certificate = richest.into_iter().rev().find_map(|(bytes, takings)| {
            // One of several frames costs more than a voucher.
            let is_cheap = |it: &Certificate| it.to_bytes(turn.charter).len() <= turn.carrier.piece_bytes();
            let certificate = Certificate::from_stored(bytes, turn.charter)
                .ok()
                .filter(|it| goal.is_some() || is_cheap(it))?;
            let (mut after, stamp) = (self.clone(), certificate.batch.stamp);
            after.payments.extend(takings.iter().map(|held| (held.taking.payer, held.taking.seq)));
            after.oldest = Some(after.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
            after.certified += worth(takings);
            Some((after, Proof::Certificate(certificate)))
        });
        let by_voucher = voucher.map(|voucher| {
            let stated = voucher.body.sum_for(drawer.held.payee());
            (Self { stated, ..self.clone() }, Proof::Voucher(voucher.clone()))
        });
        // A certificate adds nothing until those shown exceed what is stated, but it is a step towards that.
        let (stated, at_best) = goal.and_then(|_| self.with_base(drawer, turn)).unwrap_or_default();
        let certified = self.certified + unshown.values().map(|it| worth(it)).sum::<i128>();
        let by_certificate = by_certificate.filter(|_| certified.max(at_best) > self.total());
        let by_base = (stated > self.total() && goal.is_some_and(|goal| stated >= goal.min(at_best)))
            .then(|| (Self { stated, ..self.clone() }, Proof::Base));
        let by_voucher = by_voucher.filter(|(after, _)| after.total() > self.total());
        by_base.into_iter().chain(by_certificate).chain(by_voucher).max_by_key(|(after, _)| after.total())
    }
}

#[derive(Default)]
pub struct Evidence {
    vouchers: Vouchers,
    shown: BTreeMap<WardId, Shown>,
    /// What was shown before the last showing, which may not have arrived.
    before: BTreeMap<WardId, Shown>,
    /// How far the ward could have closed its books when anything was last shown.
    closed_until: Stamp,
    shown_at: Time,
    /// The last showing was only a part of what is needed.
    has_more: bool,
    /// How often something has been shown again since a payment last went through.
    doubts: u32,
    /// A witness that has since said that it has not seen the money.
    doubter: Option<RelayId>,
    /// How long a payment waits for one proof, and how much longer if it needs several.
    waits: (Duration, Duration),
    /// Since when the next payment has lacked proof, and until when it is to wait for that.
    lacking: Option<(Time, Option<Time>)>,
}

impl Evidence {
    pub fn handle_timeout(&mut self, turn: &mut Turn, member: MemberId, bustle: &Bustle) {
        let shortfall = bustle.lane(turn.charter.member(member).ward).shortfall(turn.now);
        let longest = PROOF_WAIT * bustle.is_at_market(turn).into();
        self.waits = (longest.mul_f32(shortfall * shortfall), longest.mul_f32(bustle.crowding(turn.now)));
        self.lacking = self.lacking.map(|(since, until)| (since, until.filter(|&it| turn.now < it)));
        self.vouchers.handle_timeout(turn, member);
    }

    pub fn due(&self) -> Option<Time> {
        earliest([self.vouchers.due(), self.lacking.and_then(|(_, until)| until)])
    }

    /// As [`Self::prove`], for a payment that is not signed yet. A proof costs the relays as much as a batch, and serves one
    /// payer. So at a market it waits while they are short. In brisk trade it also waits while no one ward's takings would
    /// do, since the more a stall has taken, the fewer proofs it needs.
    pub fn prove_in_turn(&mut self, turn: &mut Turn, till: &mut Till, home: WardId, needed: i128) -> bool {
        let unproven =
            till.drawers.iter().filter(|it| it.held.ward() != home).map(|it| {
                it.at_least() - self.shown.get(&it.held.ward()).map_or(0, Shown::total).max(it.proven)
            });
        let lacking = needed - till.at_least() + unproven.clone().sum::<i128>();
        let since = self.lacking.map_or(turn.now, |(since, _)| since);
        let until = since + self.waits.0 + self.waits.1 * (unproven.max() < Some(lacking)).into();
        let until = (lacking > 0 && turn.now < until).then_some(until);
        let is_proven = until.is_none() && self.prove(turn, till, home, needed);
        self.lacking = (!is_proven).then_some((since, until));
        is_proven
    }

    /// Shows the ward enough to prove takings of `needed`. If that takes vouchers which the till does
    /// not have, asks for them and returns false.
    pub fn prove(&mut self, turn: &mut Turn, till: &mut Till, home: WardId, needed: i128) -> bool {
        if needed <= 0 {
            return true;
        }
        self.forget_closed(Stamp::horizon(turn.date()));
        let others = || (0..turn.charter.wards.len()).map(WardId::at).filter(|&ward| ward != home);
        let needed = needed - till.drawers[home.index()].at_least();
        for ward in others() {
            let shown = self.shown.entry(ward).or_default();
            shown.stated = shown.stated.max(core::mem::take(&mut till.drawers[ward.index()].proven));
        }
        let (mut shown, mut steps) = (self.shown.clone(), Vec::new());
        let total = |shown: &BTreeMap<WardId, Shown>| shown.values().map(Shown::total).sum::<i128>();
        let mut certificates = 0;
        while total(&shown) < needed && certificates <= CERTIFICATES_MAX {
            let step = |ward: WardId| {
                let now = shown.get(&ward).cloned().unwrap_or_default();
                let is_down = self.vouchers.tries(ward) >= VAIN_TRIES;
                let goal = is_down.then(|| now.total() + needed - total(&shown));
                let (after, record) =
                    now.best_step(&till.drawers[ward.index()], self.vouchers.best(ward), goal, turn)?;
                Some((after.total() - now.total(), ward, after, record))
            };
            // A voucher that has just been asked for will be shown in any case.
            let unasked = others().filter(|&ward| self.vouchers.tries(ward) != 1);
            let Some((_, ward, after, record)) = unasked.filter_map(step).max_by_key(|(gain, ..)| *gain)
            else {
                break;
            };
            certificates += usize::from(!matches!(record, Proof::Voucher(_)));
            shown.insert(ward, after.clone());
            steps.push((ward, after, record));
        }

        let is_whole = total(&shown) >= needed && certificates <= CERTIFICATES_MAX;
        self.has_more &= certificates > CERTIFICATES_MAX;
        if !is_whole {
            // The wards that can prove most come first, and as many are asked as it takes.
            let unproven = |ward: WardId| till.drawers[ward.index()].at_least() - self.shown[&ward].total();
            let mut unproven = BTreeSet::from_iter(others().map(|ward| (unproven(ward), ward)));
            let (mut lacking, mut is_vain) = (needed - total(&self.shown), false);
            while let Some((gain, ward)) = unproven.pop_last().filter(|it| it.0 > 0 && lacking > 0) {
                let tries = self.vouchers.want(turn.now, ward, self.shown[&ward].total());
                is_vain |= tries >= VAIN_TRIES;
                lacking -= if tries >= VAIN_TRIES { 0 } else { gain };
            }
            // Behind queues the voucher is most likely on its way.
            let is_ripe = !turn.is_queueing() && turn.now.since(self.shown_at) >= IN_TRANSIT.first;
            if certificates <= CERTIFICATES_MAX || !is_ripe || !is_vain {
                return false;
            }
            steps.pop();
            self.has_more = true;
        }
        if !steps.is_empty() {
            (self.before, self.shown_at) = (self.shown.clone(), turn.now);
        }
        for (ward, after, record) in steps {
            self.shown.insert(ward, after);
            match record {
                Proof::Certificate(it) => self.show(turn, home, Record::Certificate(it)),
                Proof::Voucher(it) => self.show(turn, home, Record::Voucher(it)),
                Proof::Base => self.show_base(turn, home, &till.drawers[ward.index()]),
            }
        }
        is_whole
    }

    /// Whoever fetched the voucher has shown it to the member's ward. Says whether it proves more than was known.
    pub fn hear_voucher(
        &mut self,
        turn: &mut Turn,
        from: Address,
        till: &Till,
        voucher: &Endorsed<Voucher>,
    ) -> bool {
        let is_news = self.vouchers.hear(turn, from, till.member, voucher);
        if is_news {
            (self.before, self.shown_at) = (self.shown.clone(), turn.now);
            let shown = self.shown.entry(voucher.ward).or_default();
            shown.stated = shown.stated.max(voucher.body.sum_for(till.member));
        }
        is_news
    }

    fn show(&self, turn: &mut Turn, home: WardId, record: Record) {
        self.send(turn, home, &Message::Show { record });
    }

    fn show_base(&self, turn: &mut Turn, home: WardId, drawer: &Drawer) {
        if let Some((paper, cut)) = drawer.held.signed_base() {
            BasePage::messages(home, paper, cut).for_each(|it| self.send(turn, home, &it));
        }
    }

    fn send(&self, turn: &mut Turn, home: WardId, message: &Message) {
        // A seat passes on only what is news to it, so the nearest may keep it from those that missed it.
        let to = self.doubter.map_or(Address::Ward(home), Address::Relay);
        turn.send(to, Urgency::Payment, message);
    }

    /// The one witness that saw the fifth vote for a payment within the ward may have died since. Had its payer
    /// gone on, the others would have been shown it, so only each payer's latest can be missing. The newest go first.
    fn show_own_wards(&self, turn: &mut Turn, drawer: &Drawer, home: WardId, place: usize) {
        let latest: BTreeMap<_, _> = drawer.held.iter().map(|(&(payer, _), held)| (payer, held)).collect();
        let mut latest = Vec::from_iter(latest.into_values());
        latest.sort_by_key(|held| Reverse(held.stamp));
        let held = latest.iter().cycle().nth(place);
        if let Some(Ok(it)) =
            held.map(|held| Certificate::from_stored(&held.taking.certificate, turn.charter))
        {
            self.show(turn, home, Record::Certificate(it));
        }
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

    /// The witnesses have not seen the money. First the last showing is taken back, and then all of them: an earlier one may
    /// have been lost, and not missed until now.
    pub fn doubt(&mut self, turn: &mut Turn, till: &Till, home: WardId, doubter: RelayId) {
        self.doubter = Some(doubter);
        if !self.has_more
            && turn.now.since(self.shown_at) >= turn.allow_for_queues(IN_TRANSIT.after(self.doubts))
        {
            let before = core::mem::take(&mut self.before);
            self.shown = if self.doubts == 0 { before } else { BTreeMap::new() };
            // The first time, the witnesses will have asked each other.
            if let Some(place) = self.doubts.checked_sub(1) {
                self.show_own_wards(turn, &till.drawers[home.index()], home, place as usize);
            }
            self.doubts += 1;
        }
    }

    /// The witnesses have voted for a payment.
    pub fn trust(&mut self) {
        (self.doubts, self.doubter, self.has_more) = (0, None, false);
        self.vouchers.stop_asking();
    }
}
