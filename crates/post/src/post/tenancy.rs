//! Texts are ordered by the tenure of the handset that wrote them, which the ledger gives. So only the handset that holds
//! an account writes or reads for it.

use harrow_base::{RequestId, Time};
use harrow_charter::{MemberId, Tenancy};
use rand::Rng;

use super::Post;

impl Post {
    /// Whether [`Self::handle_tenancy`] has news for it.
    pub fn knows_tenancies(&self, tenancy: impl Fn(MemberId) -> Tenancy) -> bool {
        self.tenancies.iter().all(|(&member, &known)| known == tenancy(member))
    }

    pub fn handle_tenancy(&mut self, now: Time, tenancy: impl Fn(MemberId) -> Tenancy) {
        for (&member, known) in &mut self.tenancies {
            let new = tenancy(member);
            let old = core::mem::replace(known, new);
            if old == new {
                continue;
            } else if new == Tenancy::StoodDown {
                self.strangers.rekey(self.dice.random());
            }
            for (_, conversation) in self.conversations.iter_mut().filter(|(pair, _)| pair.own == member) {
                conversation.incoming.handle_tenancy(now, new);
                conversation.outgoing.handle_tenancy(new, &mut self.effects.writes);
                if old.tenure().is_some() {
                    conversation.outgoing.begin_life(now, &mut self.dice, &mut self.effects);
                }
            }
        }
        self.handle_timeout(now);
    }

    /// The handset has learned of another's takeover. That one may have written later than any text which has no tenure
    /// yet, so those get none.
    pub fn handle_other_takeover(&mut self, now: Time, member: MemberId) {
        for (_, conversation) in self.conversations.iter_mut().filter(|(pair, _)| pair.own == member) {
            conversation.outgoing.close_untenured();
            conversation.outgoing.renew_if_spent(now, &mut self.dice, &mut self.effects);
        }
    }

    /// The texts that wait to be confirmed, each conversation's in order.
    pub fn held(&self) -> impl Iterator<Item = RequestId> {
        self.has_held
            .then(|| self.conversations.values())
            .into_iter()
            .flatten()
            .flat_map(|it| it.outgoing.held())
    }

    /// Its member says that a held text is still meant. It then counts as written now, as do the waiting texts that were
    /// written after it or since the same start. Returns that member, unless no such text is held.
    pub fn confirm(&mut self, now: Time, request: RequestId) -> Option<MemberId> {
        let effects = &mut self.effects;
        let mut conversations = self.conversations.iter_mut();
        let pair =
            conversations.find_map(|(&pair, it)| it.outgoing.confirm(request, effects).then_some(pair))?;
        self.handle_timeout(now);
        Some(pair.own)
    }
}
