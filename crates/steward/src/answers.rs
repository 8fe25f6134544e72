//! A relay's answers to the desk: how it is, and what its books hold.

use alloc::vec::Vec;

use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, Class};
use harrow_ledger::message::Position;
use harrow_ledger::papers::Wire;
use harrow_ledger::{Turn, Witness};

use crate::message::{Answer, Message, Page, Question, Report, Summary, log_check, short};
use crate::pace::if_idle;
use crate::vitals::Vitals;

/// An answer to the auditor stops at the certificate that takes it past this: about three frames.
const PAGE_BYTES: usize = 320;

/// How hard the relay's radio is working, and on how much charge.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub airtime_left_percent: u8,
    pub queued: u16,
    pub battery_percent: Option<u8>,
}

pub struct Answerer {
    secret: Secret,
    last_serial: u64,
}

impl Answerer {
    pub fn new(secret: Secret) -> Self {
        Self { secret, last_serial: 0 }
    }

    /// Whether the question is the steward's and new. If so, it is the one that the next answer is to.
    pub fn admits(&mut self, charter: &Charter, serial: u64, question: &Question, tag: u32) -> bool {
        let is_stewards =
            || charter.steward().is_some_and(|it| tag == question.tag(&self.secret, &it.key, serial));
        let admits = serial > self.last_serial && is_stewards();
        if admits {
            self.last_serial = serial;
        }
        admits
    }

    pub fn answer(&self, turn: &mut Turn, question: &Question, witnesses: &[Witness], load: Load) {
        let (Some(steward), Some(answer)) =
            (turn.charter.steward(), look_up(turn, question, witnesses, load))
        else {
            return;
        };
        let class = if *question == Question::Report { Class::Standard } else { if_idle(turn) };
        let (serial, tag) = (self.last_serial, answer.tag(&self.secret, &steward.key, self.last_serial));
        Message::Answer { serial, answer, tag }.send(turn, Address::Handset(steward.handset), class);
    }
}

fn look_up(turn: &Turn, question: &Question, witnesses: &[Witness], load: Load) -> Option<Answer> {
    let charter = turn.charter;
    let witness_of = |ward| witnesses.iter().find(|witness| witness.ward() == ward);
    Some(match *question {
        Question::Report => {
            Answer::Report(report(charter, witnesses, load), Vitals::own(turn.now, load.battery_percent))
        }
        Question::Books { ward, from, until, ref held } => {
            Answer::Books(page(charter, witness_of(ward)?, from, until, held.as_deref()))
        }
        Question::Totals { ward, page } => {
            let closed = witness_of(ward)?.closed_books()?;
            Answer::Totals { ward, until: closed.closing.until, page, bytes: closed.page(page) }
        }
        Question::Position { member, since, ward } => {
            let witness = witness_of(ward).filter(|_| charter.leavers().any(|it| it == (member, since)))?;
            Answer::Position { member, since, ward, position: witness.net_position(member, charter)? }
        }
    })
}

fn report(
    charter: &Charter,
    witnesses: &[Witness],
    Load { airtime_left_percent, queued, .. }: Load,
) -> Report {
    let (edition, is_awake) = (charter.edition(), witnesses.iter().all(Witness::is_awake));
    let log_check = log_check(charter, edition).unwrap_or_default();
    Report { edition, log_check, is_awake, airtime_left_percent, queued }
}

fn page(
    charter: &Charter,
    witness: &Witness,
    from: Position,
    until: Position,
    held: Option<&[[u8; 4]]>,
) -> Page {
    let stretch = || witness.certificates(from, until);
    let is_wanted = |key| held.is_some_and(|held| !held.contains(&short(key)));
    let (mut certificates, mut bytes) = (Vec::new(), 0);
    for certificate in stretch().filter(|(key, _)| is_wanted(key)).map(|(_, it)| it.to_bytes(charter)) {
        bytes += certificate.len();
        certificates.push(certificate);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    Page {
        ward: witness.ward(),
        summary: Summary::of(stretch().map(|(key, _)| key)),
        settled: (from == 0).then(|| Summary::of_orders(stretch().map(|(_, it)| it))),
        certificates,
        closing: witness.closed_books().filter(|_| from == 0).map(|it| it.closing.clone()),
    }
}
