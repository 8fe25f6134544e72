//! Random histories of trade, audits, admissions, renames and corrected opening balances, held against hledger.

use std::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Steward};
use harrow_charter::{Charter, HandsetId, MemberId, OpeningBalance};
use harrow_daemon::dates::{Almanac, Dates};
use harrow_daemon::journal::journal;
use harrow_daemon::trade_report::Report;
use harrow_steward::desk::{Audit, Books, Entry, Period, reckon};
use jiff::civil::{Date, date};
use jiff::tz::TimeZone;

use super::{CLOCK, DAY, ask_hledger};
use crate::support::steward;

const DAYS: u64 = 45;
/// The wards keep a certificate for so many days.
const KEPT_DAYS: u64 = 5;

struct History {
    dice: blake3::OutputReader,
    charter: Charter,
    payments: Vec<Entry>,
    periods: Vec<Period>,
    last: Option<Audit>,
}

impl History {
    /// Two listed people's balances wait in vacancies.
    fn new(seed: u64, mut charter: Charter) -> Self {
        charter.appoint(Steward { key: steward().enrol().key, handset: HandsetId(0) }, 8);
        let vacancies = Vec::from_iter(charter.vacancies().map(|it| it.0));
        for (&member, (name, hundredths)) in vacancies.iter().zip([("Pat O'Neill", -800), ("Lê Hùng", 800)])
        {
            charter.openings.insert(member, OpeningBalance { hundredths, kept_for: Some(name.into()) });
            charter.members.at_mut(member.index()).credit_limit = 10_000.try_into().unwrap();
        }
        let dice = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        Self { dice, charter, payments: Vec::new(), periods: Vec::new(), last: None }
    }

    fn below(&mut self, bound: u64) -> u64 {
        let mut bytes = [0; 8];
        self.dice.fill(&mut bytes);
        u64::from_le_bytes(bytes) % bound
    }

    fn any(&mut self, members: impl Fn(&Charter) -> Vec<MemberId>) -> Option<MemberId> {
        let all = members(&self.charter);
        all.get(self.below(all.len().max(1) as u64) as usize).copied()
    }

    fn member(&mut self) -> MemberId {
        self.any(|it| it.directory().map(|it| it.0).collect()).unwrap()
    }

    /// The charter may refuse it.
    fn amend(&mut self, day: u64) {
        let (name, member) = (format!("Name {day}x"), self.member());
        let vacancy = self.any(|it| {
            it.kept_vacancies().map(|it| it.0).chain(it.vacancies().map(|it| it.0).take(2)).collect()
        });
        let holder = self.any(|it| it.listed_balances().map(|it| it.0).collect()).unwrap();
        let change = match (self.below(4), vacancy) {
            (0, _) | (_, None) => {
                Change::Rename { member, former: self.charter.member(member).name.into(), name }
            }
            (1, Some(member)) => {
                let (limit, application) = (10_000.try_into().unwrap(), Words([day as u8; 32]).apply());
                Change::Admit { member, name, limit, application }
            }
            (2, Some(to)) => Change::Reassign { from: holder, to },
            _ => Change::Reassign { from: holder, to: member },
        };
        let amendment = Amendment::sign(change, &steward(), &self.charter);
        self.charter = self.charter.amended(&amendment, &Pairings).unwrap_or_else(|_| self.charter.clone());
    }

    fn pay(&mut self, day: u64) {
        let (payer, payee, amount) =
            (self.member(), self.member(), (1 + self.below(500)).try_into().unwrap());
        let at = Time::from_secs(day * DAY + self.below(DAY / 2));
        self.payments.push(Entry { at, payer, seq: self.payments.len() as u32, payee, amount });
    }

    /// One that is incomplete has any of the certificates, and none of the wards' totals.
    fn audit(&mut self, day: u64, is_complete: bool, is_of_earlier_release: bool) {
        let mut audit = reckon(&self.charter, is_complete, &[], &[].into(), [].into_iter());
        (audit.as_of, audit.is_finished) = (Time::from_secs(day * DAY + DAY * 3 / 4), true);
        for payment in self.payments.clone() {
            let is_kept = payment.at.as_secs() / DAY + KEPT_DAYS >= day;
            if is_complete || is_kept && self.below(2) == 0 {
                payment.post(&mut audit.balances);
                if is_kept { audit.payments.push(payment) } else { payment.post(&mut audit.brought_forward) }
            }
        }
        audit.payments.sort();
        audit.basis = audit.basis.filter(|_| !is_of_earlier_release);
        self.periods.push(Period::of(&audit, self.last.as_ref()));
        self.last = Some(audit);
    }

    /// The journal, and the report's sums.
    fn export(&self, dates: Dates) -> (String, i128, Vec<[i128; 2]>) {
        let audit = self.last.as_ref().unwrap();
        let books = Books::until(audit, self.periods.clone(), &self.charter);
        let almanac = Almanac { clock: CLOCK, zone: TimeZone::UTC };
        let report = Report::new(&books, audit.as_of.as_secs_f64(), dates, &self.charter, &almanac);
        let mut sums = Vec::from_iter(
            report.accounts.iter().map(|it| [it.opening, it.closing]).filter(|it| *it != [0; 2]),
        );
        sums.sort();
        assert_eq!(sums.iter().map(|it| it[1]).sum::<i128>(), 0);
        (
            journal((audit, &books), dates, &self.charter, (&CLOCK, &TimeZone::UTC)).unwrap(),
            report.unseen,
            sums,
        )
    }
}

fn date_of(day: u64) -> Option<Date> {
    Some(date(2027, 1, 1) + jiff::Span::new().days(day as i64))
}

/// By the numbers at the ends of the accounts' names, of which no two may have the same.
fn balances_by_hledger(journals: &[&String]) -> Option<BTreeMap<MemberId, i128>> {
    let mut balances = BTreeMap::new();
    for line in ask_hledger(journals, &["--flat"])?.lines() {
        let words = Vec::from_iter(line.split_whitespace());
        let (member, sum) =
            (MemberId(words[words.len() - 1].parse().unwrap()), words[0].replace('.', "").parse().unwrap());
        assert_eq!(balances.insert(member, sum), None, "an account is split: {line}");
    }
    Some(balances)
}

#[test]
fn closed_books_never_change_and_add_up_to_the_balances_whatever_is_amended() {
    let (charter, mut corrections) = (super::charter(), 0);
    for seed in 0..24 {
        println!("seed {seed}");
        let (mut history, mut saved, mut first_open) = (History::new(seed, charter.clone()), Vec::new(), 0);
        // Half of the desks are left off for long enough to miss payments. A third begin under an earlier release.
        let (has_gaps, upgraded_on) = (seed % 2 == 1, if seed % 3 == 0 { 15 } else { 0 });
        for day in 0..=DAYS {
            (0..history.below(4)).for_each(|_| history.pay(day));
            if history.below(2) == 0 {
                history.amend(day);
            }
            let is_due = day == DAYS || !has_gaps && day % 4 == 0;
            if !is_due && history.below(4) > 0 {
                continue;
            }
            let is_complete = is_due || history.below(3) > 0;
            history.audit(day, is_complete, day < upgraded_on);
            if is_complete && first_open < day && upgraded_on <= day {
                let dates = Dates { from: date_of(first_open), to: date_of(day - 1) };
                saved.push((dates, history.export(dates)));
                first_open = day;
            }
            let (whole, unseen, _) = history.export(Dates::default());
            assert!(has_gaps || unseen == 0, "{whole}");
        }
        saved.iter().for_each(|(dates, export)| assert_eq!(history.export(*dates), *export));

        let mut due = history.charter.opening_balances();
        history.payments.iter().for_each(|it| it.post(&mut due));
        due.retain(|_, sum| *sum != 0);
        let [rest, whole] =
            [date_of(first_open), None].map(|from| history.export(Dates { from, to: None }).0);
        let parts = Vec::from_iter(saved.iter().map(|(_, export)| &export.0).chain([&rest]));
        for journals in [&parts[..], &[&whole]] {
            assert!(balances_by_hledger(journals).is_none_or(|it| it == due), "{whole}");
        }
        corrections += whole.matches("corrected").count();
    }
    assert!(corrections > 24, "too few openings were corrected to show anything");
}
