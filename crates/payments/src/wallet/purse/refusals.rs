//! Why each payment was refused. The reason is saved then, since the balance and the terms move on.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Stage;

use super::Purse;
use crate::turn::Turn;
use crate::wallet::client::{Obstacle, Outcome};

const OBSTACLES: Table<(MemberId, RequestId), Obstacle> = Table::new(0x45);

pub(super) fn load(member: MemberId, disk: &Disk) -> Result<BTreeMap<RequestId, Obstacle>, Damaged> {
    let own = OBSTACLES.load::<Vec<_>>(disk)?.into_iter().filter(|((payer, _), _)| *payer == member);
    Ok(own.map(|((_, request), obstacle)| (request, obstacle)).collect())
}

impl Purse {
    /// For a request that has just ended. If it was refused and nothing stands in its way any more, no reason is kept.
    pub(super) fn note_obstacle(&mut self, turn: &mut Turn, request: RequestId) {
        let refused =
            self.payer.payments().get(request).filter(|it| it.stage == Stage::Done(Outcome::Refused));
        let Some(purchase) = refused.map(|keyed| &keyed.purchase) else { return };
        let left = (self.credit_left(turn) + self.till.at_least()).max(0);
        let obstacle = if turn.charter.is_frozen(self.member) {
            Obstacle::Frozen
        } else if turn.charter.bars(self.member, purchase.payee) {
            Obstacle::Leaving
        } else if i128::from(purchase.amount) > left {
            Obstacle::Funds { left }
        } else {
            return;
        };
        OBSTACLES.put(turn.writes(), &(self.member, request), &obstacle);
        self.obstacles.insert(request, obstacle);
    }
}
