//! Calling out a certificate, for its payers and payees in earshot.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency};

use crate::message::{Message, Spare};
use crate::papers::Certificate;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::bustle::{Bustle, FULL_ORDERS};

/// The pauses between the calls. One call misses about one hearer in ten, and in a rush one in three. So a full batch has
/// a fourth, and only a rush a fifth and a sixth.
const GAPS: [Duration; 5] = [
    Duration::from_millis(1500),
    Duration::from_secs(4),
    Duration::from_secs(10),
    Duration::from_secs(15),
    Duration::from_secs(25),
];

/// For so long it is called again if a payer asks, in case its payees missed it too,
const MEMORY: Duration = Duration::from_secs(600);
/// but only so often, and with this much time between.
const CALLS_MAX: usize = 10;
const AGAIN_GAP: Duration = Duration::from_secs(8);
const CERTIFICATES_MAX: usize = 8;

#[derive(Default)]
pub struct Calls(Vec<Call>);

struct Call {
    certificate: Certificate,
    /// `None` for a certificate that the ward sent whole, whose seal nobody is carrying.
    spare: Option<Spare>,
    called_at: Time,
    due: Option<Time>,
    times: usize,
}

impl Calls {
    pub fn add(&mut self, now: Time, certificate: Certificate, spare: Option<Spare>) {
        self.0.retain(|call| now.since(call.called_at) < MEMORY);
        if self.0.len() >= CERTIFICATES_MAX {
            self.0.remove(0);
        }
        self.0.push(Call { certificate, spare, called_at: now, due: Some(now), times: 0 });
    }

    pub fn due(&self) -> Option<Time> {
        self.0.iter().filter_map(|call| call.due).min()
    }

    /// Says whether the certificate is here.
    pub fn hear_missed(&mut self, turn: &Turn, payer: MemberId, seq: Seq) -> bool {
        let is_wanted = |call: &&mut Call| {
            call.times < CALLS_MAX
                && turn.now.since(call.called_at) < MEMORY
                && call.certificate.batch.entry_of(payer, seq).is_some()
        };
        let Some(call) = self.0.iter_mut().find(is_wanted) else { return false };
        call.due.get_or_insert((call.called_at + AGAIN_GAP).max(turn.now));
        true
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let now = turn.now;
        for call in self.0.iter_mut().filter(|call| call.due.is_some_and(|due| due <= now)) {
            let certificate = call.certificate.clone();
            let spared = if bustle.is_rush(now) {
                0
            } else {
                2 + usize::from(certificate.batch.orders.len() < FULL_ORDERS)
            };
            let spare = call.spare.filter(|_| call.times <= GAPS.len());
            turn.send(Address::Nearby, Urgency::Payment, &Message::Cry { certificate, spare });
            let gaps = &GAPS[..GAPS.len() - spared];
            call.due = gaps.get(call.times).map(|&gap| turn.after_about(gap));
            (call.called_at, call.times) = (now, call.times + 1);
        }
    }
}
