//! A talkative member's every day: ten texts each way, three payments made and one taken.

use harrow_base::Duration;
use harrow_node::{PaidFor, Purchase, Request};
use harrow_pocket::hand::{Hand, Stuck};

use crate::valley::{PIN, Valley};

const DAY: Duration = Duration::from_secs(86_400);
/// They average 60 bytes.
const CHAT: [&str; 5] = [
    "Are you coming to the market on Saturday?",
    "Thanks, see you later",
    "Can I get a lift home at noon? The bridge is shut until Friday, they say",
    "Rain on the way, bring the washing in",
    "We have more eggs than we can eat this week, so come by and take a dozen or two if you want them, and bring the boxes back",
];

pub fn live_a_day(valley: &mut Valley, day: usize) -> Result<(), Stuck> {
    let began = valley.now();
    for turn in 0..10 {
        valley.run_for(Duration::from_secs(3600));
        valley.stall_writes("Ada", CHAT[(day + turn) % CHAT.len()]);
        valley.enter(PIN)?;
        valley.write_text("Bruno", CHAT[turn % CHAT.len()])?;
        if turn % 3 == 1 {
            valley.key_in_payment("Bruno", &format!("{}.{:02}", turn, day % 100), "cheese")?;
            valley.choose("Pay")?;
            valley.wait_for("[Paid]")?;
        }
    }
    let (payer, payee) = (valley.member("Bruno"), valley.member("Ada"));
    let amount = (1200 + 3 * (day as u64 % 100)).try_into().unwrap();
    let purchase = Purchase { payer, payee, amount, note: "eggs".into(), paid_for: PaidFor::Anything };
    let (now, id) = (valley.now(), valley.fresh_id());
    valley.stall.handle_request(now, Request::Pay(id, purchase)).unwrap();
    valley.run_for((began + DAY).since(now));
    Ok(())
}
