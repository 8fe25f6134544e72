//! A burst of payments from home, which only neighbours in earshot of each other can gather.

use harrow_charter::{Charter, MemberId};
use harrow_scenario::Draft;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::verdict::{Outlook, Verdict};

use crate::forecast::SETTLED;

/// So many pay their dues at one moment, and then so many pay one seller, each this long after the last.
/// A ward with fewer members has them all do both.
const DUES: usize = 20;
const PURCHASES: usize = 30;
const PURCHASE_GAP_S: f64 = 10.0;
/// What has not arrived by then is taken never to.
const CATCH_UP_S: f64 = 4.0 * 3600.0;
const PRICE: u64 = 100;

/// The draft's valley with nothing in it but the burst, which comes from its largest ward.
pub fn in_valley(draft: &Draft, charter: &Charter) -> Draft {
    let mut wards = vec![Vec::new(); charter.wards.len()];
    for (number, row) in draft.members.iter().enumerate() {
        wards[charter.member(MemberId::at(number)).ward.index()].push(&row.member);
    }
    let ward = wards.into_iter().max_by_key(Vec::len).unwrap_or_default();
    let (payees, payers) = ward.split_at(ward.len().saturating_sub(1).min(2));
    let some = |count: usize| payers.iter().step_by((payers.len() / count).max(1)).take(count);
    let dues = some(DUES).map(|payer| (payer, payees.first(), 0.0));
    let purchases = some(PURCHASES)
        .rev()
        .zip(0..)
        .map(|(payer, turn)| (payer, payees.last(), PURCHASE_GAP_S * f64::from(turn)));
    let events = dues.chain(purchases).enumerate().filter_map(|(number, (payer, payee, after_s))| {
        let (id, payer, payee) = (format!("p{number}"), payer.to_string(), payee?.to_string());
        let verb = Verb::Pay { id, payer, payee, amount: PRICE, handset: None };
        Some(Line { t: SETTLED.as_secs_f64() + after_s, verb })
    });
    let mut burst = Draft { events: events.collect(), ..draft.clone() };
    burst.settings.end_s = SETTLED.as_secs_f64() + CATCH_UP_S;
    burst.members.iter_mut().for_each(|row| row.credit_limit = 2 * PRICE);
    burst
}

/// A valley that copes with its trade and not with a burst is tight.
pub fn add_verdict(trade: Verdict, burst: Verdict, count: usize) -> Verdict {
    let found = burst.reasons.join(" ");
    let reason = format!("Then {count} payments were made from home in five minutes. {found}");
    Verdict::new(burst.outlook.min(Outlook::Tight), [trade.reasons, vec![reason]].concat())
}
