//! Catching up with a closing. A witness that holds the old records does the sums itself. One that does not,
//! such as an emptied one, copies the totals from its peers, page by page, and checks them against the closing.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{SEATS, Urgency};

use super::Witness;
use crate::message::Message;
use crate::papers::{ClosedBooks, Closing, Copying, Seat, Seats, Stamp};
use crate::turn::{Backoff, Turn};

/// A page takes 1.3 s on the air, which a spent relay earns in about two minutes.
const PAGE_WAIT: Backoff = Backoff::secs(120, 1800);

pub struct Copyist {
    copying: Copying,
    asked: Seat,
    /// Who gave the pages so far.
    givers: Seats,
    /// Those among whom is one that gave a false page.
    suspects: Seats,
    silences: u32,
    pub due: Time,
}

impl Witness {
    pub(super) fn peers(&self) -> impl Iterator<Item = Seat> + use<> {
        Seats::default().with(self.seat).others().iter()
    }

    pub(super) fn tell_closing(&self, turn: &mut Turn, peer: Seat) {
        let closing = self.core.books().closed().map(|closed| closed.closing.clone());
        turn.send(self.address_of(peer), Urgency::Text, &Message::Closed { ward: self.ward, closing });
    }

    pub(super) fn hear_closing(&mut self, turn: &mut Turn, peer: Seat, closing: Option<Closing>) {
        let (until, own) = (closing.as_ref().map(|closing| closing.until), self.core.books().closed_until());
        if until < own && peer != self.seat {
            self.tell_closing(turn, peer);
        }
        // Dates do not say which of two closings is the later if one was made under a false date, so the other is tried.
        let is_premature =
            |until: Option<Stamp>| until.is_some_and(|it| Closing::is_premature(it, turn.date()));
        self.copyist
            .take_if(|it| it.asked == peer && until == own && is_premature(Some(it.copying.closing.until)));
        let awaited = self.copyist.as_ref().map(|copyist| copyist.copying.closing.until);
        let is_news = |closing: &Closing| {
            [own, awaited].into_iter().all(|known| until > known || until != known && is_premature(known))
                && self.closer.outdated != Some(closing.digest)
                && closing.ward == self.ward
                && closing.is_proof(turn.charter, turn.verifier)
        };
        let Some(closing) = closing.filter(is_news) else { return };
        let totals = self.core.books().totals_until(closing.until, turn.charter).to_bytes();
        if let Some(closed) = ClosedBooks::read(&closing, &totals) {
            return self.close_books(turn, closed);
        }
        let (givers, suspects) = Default::default();
        let copying = Copying::new(closing);
        self.copyist = Some(Copyist { copying, asked: peer, givers, suspects, silences: 0, due: turn.now });
        self.ask_for_page(turn);
    }

    pub(super) fn tend_copying(&mut self, turn: &mut Turn) {
        if let Some(copyist) = self.copyist.as_mut().filter(|copyist| copyist.due <= turn.now) {
            (copyist.asked, copyist.silences) = (copyist.asked + 1, copyist.silences + 1);
            // Those who were passed over may be the only ones left.
            if copyist.silences.is_multiple_of(SEATS as u32) {
                copyist.suspects = Seats::default();
            }
            self.ask_for_page(turn);
        }
    }

    fn ask_for_page(&mut self, turn: &mut Turn) {
        let Some(copyist) = &mut self.copyist else { return };
        let mut in_turn = (copyist.asked..copyist.asked + SEATS).map(|seat| seat % SEATS);
        let peer = in_turn.find(|&seat| !copyist.suspects.with(self.seat).contains(seat));
        copyist.due = turn.after_about(PAGE_WAIT.after(copyist.silences / 2));
        let Some(peer) = peer else { return };
        copyist.asked = peer;
        let (until, page) = (copyist.copying.closing.until, copyist.copying.next_page());
        turn.send(
            self.address_of(peer),
            Urgency::Text,
            &Message::WantTotals { ward: self.ward, until, page },
        );
    }

    pub(super) fn give_page(&self, turn: &mut Turn, peer: Seat, until: Stamp, page: u32) {
        match self.core.books().closed() {
            Some(closed) if closed.closing.until == until => {
                let mut bytes: Vec<_> = closed.page(page);
                bytes.iter_mut().filter(|_| self.core.is_lying()).for_each(|byte| *byte ^= 1);
                let totals = Message::Totals { ward: self.ward, until, page, bytes };
                turn.send(self.address_of(peer), Urgency::Text, &totals);
            }
            _ => self.tell_closing(turn, peer),
        }
    }

    pub(super) fn hear_page(&mut self, turn: &mut Turn, peer: Seat, until: Stamp, page: u32, bytes: &[u8]) {
        // A peer that was asked earlier may still answer, but nobody else may spoil the copy.
        let is_heeded = |copyist: &&mut Copyist| copyist.asked == peer || copyist.givers.contains(peer);
        let Some(copyist) = self.copyist.as_mut().filter(is_heeded) else { return };
        if !copyist.copying.add(until, page, bytes) {
            return;
        }
        (copyist.givers, copyist.silences) = (copyist.givers.with(peer), 0);
        if copyist.copying.is_whole() {
            if let Some(closed) = copyist.copying.finish() {
                return self.close_books(turn, closed);
            }
            copyist.suspects = copyist.suspects.iter().chain(copyist.givers.iter()).collect();
            copyist.givers = Seats::default();
        }
        self.ask_for_page(turn);
    }

    fn close_books(&mut self, turn: &mut Turn, closed: ClosedBooks) {
        self.copyist = None;
        let verified = closed.verify(turn.charter, turn.verifier);
        if verified.is_some_and(|it| self.core.close_books(&mut turn.context(), it)) {
            self.watch_all(turn);
            self.follow_comparisons(turn.now);
        } else {
            self.closer.outdated = Some(closed.closing.digest);
        }
    }
}
