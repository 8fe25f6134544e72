//! The texts as a member lists them. A long history is sifted by its [`Heading`]s, so that only the words of the texts
//! that are wanted are copied.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};
use harrow_charter::{HandsetId, MemberId};

use super::Post;
use crate::store::Pair;
use crate::{Folder, InboxEntry, OutboxEntry};

/// A text without its words. It holds only until the post next changes.
#[derive(Clone, Copy)]
pub struct Heading {
    /// The member of this household who received or wrote it.
    pub own: MemberId,
    pub peer: MemberId,
    pub folder: Folder,
    pub at: Time,
    /// What a client knows it by: its number in the inbox, or the id of the request that wrote it.
    pub id: u64,
    /// Its number in the inbox, or its index among its conversation's sent texts.
    pub(crate) place: u64,
}

impl Post {
    /// Which member of this household a parcel says that it is for.
    pub fn addressee(&self, from: HandsetId, bytes: &[u8]) -> Option<MemberId> {
        Some(self.read_names(from, bytes)?.0.own)
    }

    /// Oldest first.
    pub fn inbox(&self) -> Vec<InboxEntry> {
        self.inbox.entries().collect()
    }

    /// The last so many of those, one at a time.
    pub fn last_received(&self, count: usize) -> impl Iterator<Item = InboxEntry> {
        self.inbox.last(count)
    }

    /// Whether any text was written under this id, even one that has been deleted.
    pub fn has_request(&self, request: RequestId) -> bool {
        self.requests.contains_key(&request)
    }

    /// Those of the inbox that are marked.
    pub fn unordered(&self) -> Vec<InboxEntry> {
        self.inbox.unordered().collect()
    }

    /// Oldest first.
    pub fn outbox(&self) -> Vec<OutboxEntry> {
        self.sent(|_| true).iter().map(|heading| self.outbox_entry(heading)).collect()
    }

    /// Oldest first.
    pub fn received(&self, is_wanted: impl Fn(&Heading) -> bool) -> Vec<Heading> {
        self.inbox.headings().filter(is_wanted).collect()
    }

    /// Oldest first: by the count of arrivals, and then by time. Each conversation keeps its own order, even where the
    /// clock was set back.
    pub fn sent(&self, is_wanted: impl Fn(&Heading) -> bool) -> Vec<Heading> {
        let mut all = Vec::new();
        for (&Pair { own, peer }, conversation) in &self.conversations {
            let mut latest = Time::ZERO;
            let written = conversation.outgoing.in_order();
            for (place, written) in written.filter(|(_, written)| written.folder != Folder::Deleted) {
                let heading = Heading {
                    own,
                    peer,
                    folder: written.folder,
                    at: written.at,
                    id: written.request.0,
                    place,
                };
                latest = latest.max(written.at);
                if is_wanted(&heading) {
                    all.push(((self.requests[&written.request], latest), heading));
                }
            }
        }
        all.sort_by_key(|(order, _)| *order);
        all.into_iter().map(|(_, heading)| heading).collect()
    }

    /// For one of [`Self::received`].
    pub fn inbox_entry(&self, heading: &Heading) -> InboxEntry {
        self.inbox.entry(heading.place)
    }

    /// For one of [`Self::sent`].
    pub fn outbox_entry(&self, &Heading { own, peer, place, .. }: &Heading) -> OutboxEntry {
        self.entry(Pair { own, peer }, place as usize)
    }
}
