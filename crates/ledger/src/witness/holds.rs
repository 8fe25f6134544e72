//! A *hold* stops an account's payments while the curb that will forbid them is still in the desk's queue.
//!
//! That curb may never be decided, so the witness only abstains, which signs nothing and refuses no payment. A hold ends
//! with the log's next word on its member, which as a rule is the curb itself. Failing that it runs out, by the time that
//! the witness has been running, so that no date can end or prolong it.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::stewardship::Curb;
use harrow_charter::{Amount, Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::WitnessCore;
use crate::Context;
use crate::papers::Order;

/// Time for a steward whose desk was lost with its queue to set up another. A desk that is running renews its holds.
pub const HOLD_LIFE: Duration = Duration::from_secs(2 * 86_400);
/// A restart prolongs a hold by no more than this.
const SAVE_GAP: Duration = Duration::from_secs(600);

const HOLDS: Table<(WardId, Hold), Lease> = Table::new(0x98);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hold {
    pub member: MemberId,
    /// The log's last word on the member before the curb, so that a thaw which arrives late does not end the hold.
    pub after: u32,
    pub ban: Ban,
}

/// Which of the member's payments a hold stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ban {
    /// For a freeze or a move.
    Paying,
    /// For a lower limit.
    PayingBeyond(Amount),
    /// For a leaving.
    PayingAndBeingPaid,
}

impl Hold {
    fn is_overtaken(&self, charter: &Charter) -> bool {
        charter.last_word_on(self.member, charter.edition()) > self.after
    }
}

/// Names one of a desk's messages.
#[derive(Clone, Copy, Debug)]
pub struct Serial {
    pub session: u64,
    /// It grows within a session.
    pub count: u64,
}

/// It is kept once it has run out, so that a recording cannot bring the hold back.
#[derive(Default, Serialize, Deserialize)]
struct Lease {
    left_s: u64,
    /// The last count that has renewed it, by session.
    renewals: BTreeMap<u64, u64>,
}

pub struct Holds {
    ward: WardId,
    /// Each with the time from which its `left_s` counts.
    leases: BTreeMap<Hold, (Lease, Time)>,
}

impl Holds {
    pub fn load(now: Time, ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let own = HOLDS.load::<BTreeMap<_, _>>(disk)?.into_iter().filter(|((it, _), _)| *it == ward);
        Ok(Self { ward, leases: own.map(|((_, hold), lease)| (hold, (lease, now))).collect() })
    }

    fn standing(&self, context: &Context) -> impl Iterator<Item = Hold> {
        let stands = |(hold, (lease, since)): &(&Hold, &(Lease, Time))| {
            context.now.since(*since).as_secs() < lease.left_s && !hold.is_overtaken(context.charter)
        };
        self.leases.iter().filter(stands).map(|(&hold, _)| hold)
    }

    /// The curbs that they amount to for the payer of this order.
    pub fn curbs_on(&self, order: &Order, context: &Context) -> impl Iterator<Item = Curb> {
        let curb = |Hold { member, ban, .. }| {
            let is_paid =
                ban == Ban::PayingAndBeingPaid && order.payment().is_some_and(|(payee, _)| payee == member);
            let limit = if let Ban::PayingBeyond(limit) = ban { Some(limit) } else { None };
            (order.payer == member || is_paid).then_some(Curb {
                number: u32::MAX,
                member: order.payer,
                limit,
            })
        };
        self.standing(context).filter_map(curb)
    }
}

impl WitnessCore {
    /// The caller has made sure that the steward's desk sent it to this relay under this serial. A waking witness takes it too.
    pub fn hold(&mut self, context: &mut Context, hold: Hold, Serial { session, count }: Serial) {
        if hold.is_overtaken(context.charter) {
            return;
        }
        let (lease, since) = self.holds.leases.entry(hold).or_default();
        if lease.renewals.get(&session) < Some(&count) {
            tracing::info!(?hold, "holding an account's payments");
            lease.renewals.insert(session, count);
            (lease.left_s, *since) = (HOLD_LIFE.as_secs(), context.now);
            HOLDS.put(context.writes, &(self.ward, hold), lease);
        }
    }

    /// For the desk, which may have lost their curbs.
    pub fn standing_holds(&self, context: &Context) -> impl Iterator<Item = Hold> {
        self.holds.standing(context)
    }

    /// Every few minutes: saves how long each hold has left, and drops those that the log has overtaken.
    pub fn age_holds(&mut self, context: &mut Context) {
        let Holds { ward, leases } = &mut self.holds;
        leases.retain(|&hold, (lease, since)| {
            if hold.is_overtaken(context.charter) {
                HOLDS.remove(context.writes, &(*ward, hold));
                return false;
            }
            let passed = context.now.since(*since);
            if lease.left_s > 0 && passed >= SAVE_GAP {
                (lease.left_s, *since) = (lease.left_s.saturating_sub(passed.as_secs()), context.now);
                HOLDS.put(context.writes, &(*ward, hold), lease);
                if lease.left_s == 0 {
                    tracing::warn!(?hold, "a hold has run out, and its curb never came");
                }
            }
            true
        });
    }
}
