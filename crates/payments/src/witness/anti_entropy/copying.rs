//! Catching up with a checkpoint. A witness that holds the records does the sums itself. One that does not, such as a
//! wiped one, copies the totals from its peers, page by page, and checks them by their hash.

use harrow_base::Time;
use harrow_charter::{SEATS, Urgency};

use super::AntiEntropy;
use crate::message::{Message, Request, Try};
use crate::papers::{Checkpoint, ClosedBooks, Download, Reference, Seat, Seats, page_of};
use crate::parameters::checkpoints::PAGE_WAIT;
use crate::turn::Turn;
use crate::witness::replica::Replica;

pub struct Copyist {
    checkpoint: Checkpoint,
    download: Download,
    /// Who has been asked for a page of this copy. Nobody else may spoil it.
    asked: Seats,
    last_asked: Seat,
    /// Who gave its pages.
    givers: Seats,
    /// Those that were silent, or gave a false copy.
    passed_over: Seats,
    /// Peers share the airtime of a copy until one has been spoilt. After that each copy is from one peer.
    has_been_spoilt: bool,
    silences: u32,
    pub due: Time,
}

impl AntiEntropy {
    pub fn hear_checkpoint(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        checkpoint: Option<Checkpoint>,
    ) {
        let own = me.core.books().checkpoint();
        if checkpoint.as_ref().map(|it| it.body.height) < own.map(|it| it.body.height) && peer != me.seat {
            me.tell_checkpoint(turn, peer);
        }
        let is_news = |it: &Checkpoint| {
            own.is_none_or(|own| it.may_follow(own))
                && self.checkpointer.turned_down != Some((it.body.totals.digest, turn.charter.edition()))
                && it.ward == me.ward
                && it.is_proof(turn.charter, turn.verifier)
        };
        let Some(checkpoint) = checkpoint.filter(is_news) else { return };
        // Liars can show a checkpoint whose totals nobody gives, and that must not keep the witness from an earlier one.
        let gives_way = |it: &Copyist| {
            checkpoint.body.height > it.checkpoint.body.height
                || it.silences > 1 && checkpoint.body.totals != it.checkpoint.body.totals
        };
        if let Some(closed) = me.core.totals_of(&checkpoint) {
            self.close_books(turn, me, &closed);
        } else if self.copyist.as_ref().is_none_or(gives_way) {
            let (download, due) = (Download::new(checkpoint.body.totals), turn.now);
            let (asked, givers, passed_over, has_been_spoilt, silences) = Default::default();
            self.copyist = Some(Copyist {
                checkpoint,
                download,
                asked,
                last_asked: me.seat,
                givers,
                passed_over,
                has_been_spoilt,
                silences,
                due,
            });
            self.ask_for_page(turn, me);
        }
    }

    /// It gives up once every peer has been silent. A comparison brings the checkpoint up again, if any peer has it.
    pub(super) fn tend_copying(&mut self, turn: &mut Turn, me: &Replica) {
        if let Some(copyist) = self.copyist.as_mut().filter(|copyist| copyist.due <= turn.now) {
            copyist.passed_over = copyist.passed_over.with(copyist.last_asked);
            copyist.silences += 1;
            self.copyist.take_if(|it| it.silences >= SEATS as u32);
            self.ask_for_page(turn, me);
        }
    }

    fn ask_for_page(&mut self, turn: &mut Turn, me: &Replica) {
        let Some(mut copyist) = self.copyist.take() else { return };
        if copyist.passed_over.with(me.seat).count() == SEATS {
            copyist.passed_over = Seats::default();
        }
        let Copyist { last_asked, passed_over, has_been_spoilt, .. } = copyist;
        let stays = has_been_spoilt && !passed_over.contains(last_asked);
        let peer =
            me.cheapest_peer(turn, passed_over.with(last_asked)).filter(|_| !stays).unwrap_or(last_asked);
        (copyist.asked, copyist.last_asked) = (copyist.asked.with(peer), peer);
        copyist.due = turn.after_about(PAGE_WAIT.after(copyist.silences / 2));
        let request = Request::Page((copyist.checkpoint.body.totals.name(), copyist.download.next_page()));
        let ask = Message::Ask { ward: me.ward, request, attempt: Try::default() };
        turn.send(me.address_of(peer), Urgency::Payment, &ask);
        self.copyist = Some(copyist);
    }

    pub fn hear_page(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        name: Reference,
        page: u32,
        bytes: &[u8],
    ) {
        let Some(copyist) = self.copyist.as_mut().filter(|it| it.asked.contains(peer)) else { return };
        if !copyist.download.add(name, page, bytes) {
            return;
        }
        (copyist.givers, copyist.silences) = (copyist.givers.with(peer), 0);
        if copyist.download.is_whole() {
            let bytes = copyist.download.finish().unwrap_or_default();
            if let Ok(closed) = (copyist.checkpoint.clone(), bytes).try_into() {
                return self.close_books(turn, me, &closed);
            } else if core::mem::take(&mut copyist.givers).count() == 1 {
                copyist.passed_over = copyist.passed_over.with(peer);
            }
            (copyist.asked, copyist.has_been_spoilt) = (Seats::default(), true);
        }
        self.ask_for_page(turn, me);
    }

    fn close_books(&mut self, turn: &mut Turn, me: &mut Replica, closed: &ClosedBooks) {
        self.copyist.take_if(|it| !it.checkpoint.may_follow(&closed.checkpoint));
        let verified = closed.verify(turn.charter, turn.verifier);
        if verified.is_some_and(|it| me.core.close_books(&mut turn.context(), it)) {
            self.checkpointer.note_checkpoint();
            self.watch_all(turn, me);
            self.catch_up.follow_comparisons(me, turn.now);
            if !me.core.has_recent_records() {
                self.catch_up.suspect_gap(turn);
            }
        } else {
            self.checkpointer.turned_down =
                Some((closed.checkpoint.body.totals.digest, turn.charter.edition()));
            self.checkpointer.is_forked |=
                verified.is_some() && !me.core.books().totals().follow(closed.totals());
        }
    }
}

pub fn give_page(turn: &mut Turn, me: &Replica, peer: Seat, name: Reference, page: u32) {
    let Some(closed) = me.core.books().closed().filter(|it| it.checkpoint.body.totals.name() == name) else {
        return me.tell_checkpoint(turn, peer);
    };
    let mut bytes = page_of(closed.bytes(), page);
    bytes.iter_mut().filter(|_| me.core.is_lying()).for_each(|byte| *byte ^= 1);
    turn.send(me.address_of(peer), Urgency::Payment, &Message::Page { ward: me.ward, name, page, bytes });
}
