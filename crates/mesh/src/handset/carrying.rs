//! Store-carry-forward between a village and its market. A handset that comes to either sends a *query* that lists what it has
//! brought, and delivers what the answer says is new. *Reports* tell all who have a copy that a piece has been delivered.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{HandsetId, SiteId, Urgency};
use rand::Rng;

use super::bag::Fate;
use super::{Handset, Name};
use crate::Port;
use crate::hop::{Held, Lodging};
use crate::parameters::carrying::{
    ANSWER_LIFE, ANSWER_SPREAD, BROUGHT_LIFE, QUERY_DIGESTS, RESPONDERS, SETTLING, TASK_LIFE, TRIED_MEMORY,
};
use crate::wire::{Digest, End, Piece, Pocket, Sharing, Summary};

/// Where a handset is, as far as its village's mail goes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stop {
    #[default]
    Home,
    Market,
    Elsewhere,
}

#[derive(Default)]
pub struct Journey {
    pub stop: Stop,
    /// When it came there.
    pub since: Time,
    query: Option<Query>,
}

#[derive(Clone, Copy)]
struct Query {
    due: Time,
    /// How often it has been asked.
    rounds: u8,
}

impl Journey {
    pub fn due(&self) -> Option<Time> {
        self.query.map(|query| query.due)
    }
}

impl Handset {
    /// Where a summary for this handset's own village goes.
    pub(super) fn village_end(&self) -> Option<End> {
        self.end().home(&self.core.atlas).map(End::Around)
    }

    /// The handset has found that it is at another spot. One who lives in a market's town is at home in its square.
    pub(super) fn note_stop(&mut self, now: Time) {
        let (atlas, spot) = (self.core.atlas.clone(), self.locator.place().spot);
        let stop = match self.village {
            Some(village) if village == atlas.village(spot) => Stop::Home,
            Some(_) if self.square().is_some() => Stop::Market,
            _ => Stop::Elsewhere,
        };
        if stop == self.journey.stop {
            return;
        }
        let query = (stop != Stop::Elsewhere && self.core.jams.is_market_on(self.journey.since))
            .then_some(Query { due: now + SETTLING, rounds: 0 });
        self.journey = Journey { stop, since: now, query };
        self.core.custody.let_go(|held| {
            held.piece.port == Port::Post && (held.is_for_earshot || held.piece.is_shared() && !held.own)
        });
        if query.is_some() {
            let village = self.village;
            let of_use = |piece: &Piece| {
                piece.is_text() && (stop == Stop::Market || piece.to.village(&atlas) == village)
            };
            let taken = self.bag.latest_brought(Summary::digests_max(&atlas));
            if let Some(to) = self.village_end().filter(|_| stop == Stop::Home && !taken.is_empty()) {
                self.say_summary(now, now + 4 * SETTLING..now + TASK_LIFE, to, &Summary::Taken(taken));
            }
            let news = self.bag.arrive(now, stop, of_use);
            self.report(now, SETTLING, self.village_end().filter(|_| !news.is_empty()), &[], &news);
        }
    }

    /// The handset has `left` a spot, so its mail's readers may now be in earshot. But what it has shared with another village in
    /// the square, nine times in ten, was heard though the answer was not. That waits as if it had been.
    pub(super) fn reconsider_mail(&mut self, now: Time, left: SiteId) {
        let (atlas, village) = (&self.core.atlas, self.village);
        for held in self.core.custody.waiting.iter_mut().filter(|held| held.piece.is_mail()) {
            let to = held.piece.to;
            let is_for_other_village = to.village(atlas) != village && !to.is_of_market_town(atlas);
            let was_shared = held.own && held.piece.sharing == Sharing::Carry && held.pocket_misses > 1;
            let was_in_square = atlas.markets.contains(&left) || held.lodging == Lodging::WithNeighbours;
            if is_for_other_village && was_shared && was_in_square {
                held.lodging = Lodging::WithNeighbours;
            } else {
                held.try_afresh(now);
            }
        }
    }

    pub(super) fn tend_query(&mut self, now: Time) {
        let Some(query) = self.journey.query.take_if(|query| query.due <= now) else { return };
        if self.is_trading && self.was_in_crowd(now) {
            // It would not hear the answers.
            self.journey.query = Some(Query { due: now + ANSWER_LIFE, rounds: 0 });
        } else if usize::from(query.rounds) == RESPONDERS.len() {
            self.deliver_listed(now, None);
        } else if let Some(to) = self.village_end() {
            let carried = self.bag.list(QUERY_DIGESTS.min(Summary::digests_max(&self.core.atlas)));
            self.journey.query =
                (!carried.is_empty()).then_some(Query { due: now + TASK_LIFE, rounds: query.rounds + 1 });
            self.say_summary(now, now..now + TASK_LIFE, to, &Summary::Query { round: query.rounds, carried });
        }
    }

    /// Delivers what is wanted of the copies that were listed, and asks about older ones. The market's air is dear, so there it
    /// stops once most of a list was known.
    fn deliver_listed(&mut self, now: Time, wanted: Option<&[Digest]>) {
        let Name::Household(id) = self.name else { return };
        let mut copies = self.bag.take_listed();
        let listed = copies.len();
        copies.retain(|copy| {
            let (digest, is_first) = (copy.digest(), self.bag.note_bringer(now, copy.digest(), id));
            // Two who come together hear each other's queries. Only the answer says which of them the village heard first.
            wanted.map_or(is_first, |wanted| wanted.contains(&digest) && self.bag.fate(now, digest).is_none())
        });
        let goes_on =
            self.bag.has_unlisted() && (self.journey.stop == Stop::Home || 8 * copies.len() >= listed);
        self.journey.query = goes_on.then_some(Query { due: now, rounds: 0 });
        self.core.wake_at(now);
        copies.into_iter().for_each(|copy| self.forward(now, now..now + BROUGHT_LIFE, copy));
    }

    /// A summary of this handset's is going on the air.
    pub(super) fn note_summary_sent(&mut self, now: Time, bytes: &[u8]) {
        let wait = if self.was_in_crowd(now) { ANSWER_LIFE } else { 4 * ANSWER_SPREAD };
        if let (Some(query), Ok(Summary::Query { .. })) = (&mut self.journey.query, Summary::parse(bytes)) {
            query.due = now + wait;
        }
    }

    fn say_summary(&mut self, now: Time, span: core::ops::Range<Time>, to: End, summary: &Summary) {
        let piece = Piece::new(Port::Post, Urgency::Text, self.end(), to, summary.emit());
        let mut held = Held { is_for_earshot: true, stale: span.end, ..Held::new(now, piece) };
        held.put_off(span.start);
        self.core.hold(now, held);
    }

    /// Sends a report after `wait`, as part of one that is waiting if there is room.
    pub(super) fn report(
        &mut self,
        now: Time,
        wait: Duration,
        to: Option<End>,
        tried: &[Digest],
        done: &[Digest],
    ) {
        let (Some(to), most) = (to, Summary::digests_max(&self.core.atlas)) else { return };
        let (mut all_tried, mut all_done) = (tried.to_vec(), done[..done.len().min(most)].to_vec());
        for held in self.core.custody.waiting.iter_mut().filter(|held| held.piece.to == to) {
            if let Some(Summary::Report { tried, done }) = held.summary()
                && tried.len() + done.len() + all_tried.len() + all_done.len() <= most
            {
                all_tried.retain(|digest| !tried.contains(digest));
                all_done.retain(|digest| !done.contains(digest));
                let (tried, done) = ([tried, all_tried].concat(), [done, all_done].concat());
                held.piece.bytes = Summary::Report { tried, done }.emit();
                held.stale = held.stale.max(now + wait + ANSWER_LIFE);
                return;
            }
        }
        let report = Summary::Report { tried: all_tried, done: all_done };
        self.say_summary(now, now + wait..now + wait + ANSWER_LIFE, to, &report);
    }

    /// Whether this handset is among the few who answer a question that has been asked so often before.
    fn is_responder(&mut self, round: u8) -> bool {
        self.is_among(RESPONDERS[usize::from(round).min(RESPONDERS.len() - 1)])
    }

    /// Draws a lot that about so many of its village's handsets win.
    pub(super) fn is_among(&mut self, winners: f32) -> bool {
        self.echoes.may_give() && self.core.dice.random::<f32>() * (self.villagers as f32) < winners
    }

    /// Says that a piece which has been shared here is kept, or has been delivered, if it is among those who answer.
    pub(super) fn confirm(&mut self, now: Time, round: u8, digest: Digest) {
        if self.is_responder(round) {
            let digests = [digest];
            let (done, tried) = digests.split_at((self.bag.fate(now, digest) == Some(Fate::Done)).into());
            let wait = self.core.jitter(ANSWER_SPREAD);
            self.report(now, wait, self.village_end(), tried, done);
        }
    }

    /// All who hear a query note what it lists, so even one who missed a delivery knows that the piece is not new.
    fn hear_query(&mut self, now: Time, asker: HandsetId, round: u8, mut carried: Vec<Digest>) {
        let may_answer = !carried.is_empty() && self.journey.query.is_none();
        carried.truncate(QUERY_DIGESTS);
        carried.retain(|&digest| self.bag.note_bringer(now, digest, asker));
        if let Some(to) = self.village_end().filter(|_| may_answer && self.is_responder(round)) {
            let (due, answer) = (
                now + self.core.jitter(ANSWER_SPREAD),
                Summary::Wanted { asker: asker.0 as u8, wanted: carried },
            );
            self.say_summary(now, due..due + ANSWER_LIFE, to, &answer);
        }
    }

    /// The first answer to a query suppresses the rest.
    fn hear_wanted(&mut self, now: Time, asker: u8, wanted: &[Digest]) {
        self.core.custody.let_go(
            |held| matches!(held.summary(), Some(Summary::Wanted { asker: ours, .. }) if ours == asker),
        );
        let is_awaited = self.journey.query.is_some_and(|it| it.rounds > 0 && it.due <= now + ANSWER_LIFE);
        if is_awaited && matches!(self.name, Name::Household(id) if id.0 as u8 == asker) {
            self.deliver_listed(now, Some(wanted));
        }
    }

    pub(super) fn hear_summary(&mut self, now: Time, piece: &Piece) {
        let is_ours =
            matches!(piece.to, End::Around(it) if Some(self.core.atlas.village(it.spot)) == self.village);
        match (Summary::parse(&piece.bytes), piece.from.pocket()) {
            (Ok(Summary::Query { round, carried }), Some(Pocket::Handset(newcomer))) if is_ours => {
                self.hear_query(now, newcomer, round, carried);
                self.welcome(now, newcomer);
            }
            (Ok(Summary::Wanted { asker, wanted }), _) if is_ours => self.hear_wanted(now, asker, &wanted),
            (Ok(Summary::Taken(digests)), _) => {
                digests.into_iter().for_each(|digest| self.core.custody.lodge(digest))
            }
            (Ok(Summary::Report { tried, done }), _) => {
                self.let_go_of(now, &tried, &done);
                if is_ours {
                    self.hear_report(now, &tried, &done);
                }
            }
            _ => {}
        }
    }

    /// One for whom mail waits here has been heard at first hand.
    pub(super) fn retry_mail_for(&mut self, reader: Pocket, due: Time) {
        let waits = |held: &&mut Held| {
            held.piece.is_mail() && held.piece.to.pocket() == Some(reader) && held.due > due
        };
        for held in self.core.custody.waiting.iter_mut().filter(waits) {
            held.pocket_misses = 0;
            held.put_off(due);
        }
    }

    /// Tries again what waits for one who has just come.
    fn welcome(&mut self, now: Time, id: HandsetId) {
        let (newcomer, home) = (Pocket::Handset(id), self.core.atlas.home(id));
        let due = now + SETTLING + self.core.jitter(SETTLING);
        self.retry_mail_for(newcomer, due);
        let is_in_crowd = self.was_in_crowd(now);
        if !is_in_crowd || self.is_responder(1) {
            for copy in self.bag.copies_for(newcomer) {
                let wait = if is_in_crowd {
                    Some(self.core.jitter(ANSWER_LIFE))
                } else {
                    self.turn_to_help(home, id.0, false)
                };
                // The newcomer's news comes first, and may name this very piece.
                if let Some(wait) = wait {
                    self.forward(
                        now,
                        now + SETTLING / 4 + wait..now + TASK_LIFE,
                        Held { lodging: Lodging::Elsewhere, ..copy },
                    );
                }
            }
        }
    }

    fn let_go_of(&mut self, now: Time, tried: &[Digest], done: &[Digest]) {
        tried.iter().for_each(|&digest| self.core.custody.lodge(digest));
        let is_handed_over = |held: &&Held| {
            !held.own
                && held.piece.is_shared()
                && !self.is_neighbour(held.piece.to)
                && [tried, done].iter().any(|it| it.contains(&held.digest()))
        };
        let handed_over = Vec::from_iter(self.core.custody.all().filter(is_handed_over).map(Held::digest));
        for &digest in &handed_over {
            self.bag.note(digest, Fate::Done);
            self.report(now, Duration::ZERO, self.village_end(), &[], &[digest]);
        }
        self.core.custody.let_go(|held| held.piece.is_mail() && done.contains(&held.digest()));
    }

    fn hear_report(&mut self, now: Time, tried: &[Digest], done: &[Digest]) {
        // Whoever told the village first tells the relay too.
        self.core.custody.waiting.retain(|held| match (held.piece.to, held.summary()) {
            (End::Relay(_), Some(Summary::Report { tried, done: ours })) if held.due > now => {
                !tried.is_empty() || ours.iter().any(|digest| !done.contains(digest))
            }
            _ => true,
        });
        self.core.custody.waiting.retain_mut(|held| {
            let (Some(Summary::Report { tried: mut ours, done: mut our_done }), End::Around(_)) =
                (held.summary(), held.piece.to)
            else {
                return held.own
                    || held.sendings > 0
                    || !(held.piece.is_shared() && tried.contains(&held.digest()));
            };
            ours.retain(|digest| !tried.contains(digest) && !done.contains(digest));
            our_done.retain(|digest| !done.contains(digest));
            let is_news = ours.len() + our_done.len() > 0;
            held.piece.bytes = Summary::Report { tried: ours, done: our_done }.emit();
            is_news
        });
        for &digest in tried {
            let fate = self.bag.fate(now, digest).unwrap_or(Fate::Tried(now - TRIED_MEMORY / 2));
            self.bag.note(digest, fate);
        }
        done.iter().for_each(|&digest| self.bag.note(digest, Fate::Done));
    }
}
