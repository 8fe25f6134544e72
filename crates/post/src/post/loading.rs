//! Reading the texts from the disk, at a start.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};

use super::Post;
use crate::store::{
    ACKED, DELIVERED_AS_REPEAT, INBOX, KEYS_SENT, KEYS_STORED, OUTBOX, Pair, REACHED, SET_ASIDE, UNSENT,
    VOUCHED, WRITTEN_AFTER, claim_id,
};

impl Post {
    pub(super) fn load(&mut self, disk: &Disk) -> Result<(), Damaged> {
        // The texts of a member whose key is not here stay on the disk, for the start at which it is.
        let held = Vec::from_iter(self.household.keys().copied());
        let is_kept = |pair: &Pair| held.contains(&pair.own);
        let written_after: BTreeMap<_, _> = WRITTEN_AFTER.load(disk)?;
        let mut taken = BTreeSet::new();
        for row in OUTBOX.sorted(disk)? {
            let ((pair, position), mut written) = row?;
            // A text from before that count was kept is placed by the clock. None is placed before an earlier one.
            let counted = written_after.get(&written.request).copied();
            let after = counted.unwrap_or_else(|| self.inbox.arrived_by(pair.own, written.at));
            // Earlier versions could leave two texts under one id.
            let request = claim_id(&mut taken, written.request);
            if core::mem::replace(&mut written.request, request) != request {
                OUTBOX.put(&mut self.effects.writes, &(pair, position), &written);
                WRITTEN_AFTER.put(&mut self.effects.writes, &request, &after);
            }
            let earlier = self.conversations.get(&pair).and_then(|it| it.outgoing.outbox.last());
            self.requests.insert(request, after.max(earlier.map_or(0, |it| self.requests[&it.request])));
            if !is_kept(&pair) {
                continue;
            }
            let outgoing = self.real_conversation(pair).map(|conversation| &mut conversation.outgoing);
            let outgoing = outgoing.filter(|outgoing| outgoing.outbox.len() as u64 == position);
            outgoing.ok_or(OUTBOX.damaged())?.outbox.push(written);
        }
        for row in SET_ASIDE.sorted(disk)? {
            let ((pair, origin), mut aside) = row?;
            let written = &mut aside.written;
            written.request = claim_id(&mut taken, written.request);
            let after = aside.after.unwrap_or_else(|| self.inbox.arrived_by(pair.own, written.at));
            self.requests.insert(written.request, after);
            if is_kept(&pair) {
                let conversation = self.real_conversation(pair).ok_or(SET_ASIDE.damaged())?;
                conversation.outgoing.aside.push((origin.position, aside));
            }
        }
        self.place_set_aside();
        for (pair, acked) in ACKED.load::<Vec<_>>(disk)?.into_iter().filter(|(pair, _)| is_kept(pair)) {
            let outgoing = self.real_conversation(pair).map(|conversation| &mut conversation.outgoing);
            outgoing.filter(|outgoing| acked <= outgoing.outbox.len() as u64).ok_or(ACKED.damaged())?.acked =
                acked;
        }
        for ((pair, life), run) in
            UNSENT.load::<Vec<_>>(disk)?.into_iter().filter(|((pair, _), _)| is_kept(pair))
        {
            let conversation = self.real_conversation(pair).filter(|_| run.is_sound(life));
            conversation.ok_or(UNSENT.damaged())?.outgoing.add_unsent(run);
        }
        for (pair, vouched) in VOUCHED.load::<Vec<_>>(disk)? {
            if let Some(conversation) = self.conversations.get_mut(&pair) {
                conversation.outgoing.vouched = Some(vouched);
            }
        }
        for ((pair, origin), key) in KEYS_SENT.load::<Vec<_>>(disk)? {
            if let Some(conversation) = self.conversations.get_mut(&pair) {
                conversation.outgoing.keys.insert(origin, key);
            }
        }
        for ((pair, origin), ()) in DELIVERED_AS_REPEAT.load::<Vec<_>>(disk)? {
            if let Some(conversation) = self.conversations.get_mut(&pair) {
                conversation.outgoing.delivered_as_repeat.insert(origin);
            }
        }
        for pair in BTreeSet::from_iter(self.inbox.pairs().filter(is_kept)) {
            self.real_conversation(pair).ok_or(INBOX.damaged())?;
        }
        for (pair, reached) in REACHED.load::<Vec<_>>(disk)?.into_iter().filter(|(pair, _)| is_kept(pair)) {
            self.real_conversation(pair).ok_or(REACHED.damaged())?.incoming.reached = reached;
        }
        for ((pair, origin), (key, tenure)) in
            KEYS_STORED.load::<Vec<_>>(disk)?.into_iter().filter(|((pair, _), _)| is_kept(pair))
        {
            self.real_conversation(pair)
                .ok_or(KEYS_STORED.damaged())?
                .incoming
                .keys
                .note(origin, key, tenure);
        }
        Ok(())
    }

    /// Such a text must not pass one of the outbox, in its place among those received.
    fn place_set_aside(&mut self) {
        for outgoing in self.conversations.values().map(|it| &it.outgoing).filter(|it| !it.aside.is_empty()) {
            let (mut counted, mut floor) = (outgoing.outbox.iter().peekable(), 0);
            for (_, written) in outgoing.in_order() {
                let ceiling = counted.peek().map_or(u64::MAX, |next| self.requests[&next.request]);
                counted.next_if(|next| next.request == written.request);
                floor = self.requests[&written.request].max(floor).min(ceiling);
                self.requests.insert(written.request, floor);
            }
        }
    }
}
