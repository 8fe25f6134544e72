//! Comparing logs with peers.
//!
//! A relay cannot tell that its disk was put back, so after every start it is *waking*: it neither votes
//! nor swears until it holds every record, and has weighed every open lock, of four peers. A certificate
//! has four other signers among the six, so two of them are among those four. Waking witnesses answer
//! each other, so a ward that lost power all at once comes back.
//!
//! Once awake it makes the same comparison with one peer now and then, to pick up what it did not overhear.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::{Duration, Start, Time};
use harrow_charter::{QUORUM, SEATS, Urgency};
use rand::Rng;

use super::books::{Books, position};
use super::locks::Paper;
use super::terms::Footing;
use super::{RECORDS_PER_ANSWER, Witness};
use crate::message::{Holding, Message, Nonce, Position, Want};
use crate::papers::{Order, RecordKey, Reference, Seat, Seats, Wire};
use crate::turn::{Backoff, Turn};

const PEERS_NEEDED: usize = QUORUM - 1;
/// A stretch with more records than this is cut into parts rather than listed.
const LIST_MAX: usize = 12;
const RECORDS_PER_COMPARISON: usize = 6;
const QUESTIONS_KEPT: usize = 6;
/// So many records go to a waking peer as fast as payments, which may all be waiting for it. More are a whole log.
const BRISK_RECORDS: usize = 60;
const OPEN_PAPERS_MAX: usize = 300;
const ANSWER_WAIT: Backoff = Backoff::secs(30, 240);
/// Records follow an answer, and the next question should not ask for them again.
const RECORDS_WAIT: Duration = Duration::from_secs(6);
/// After so many questions it is a whole log that is being fetched, and that must not crowd out texts.
const BRISK_QUESTIONS: u32 = 60;
const PATIENT_ANSWER_WAIT: Duration = Duration::from_secs(120);
/// A peer that keeps finding differences and sends nothing new is passed over for another.
const FRUITLESS_MAX: u32 = 16;
const ROUTINE_GAP: Duration = Duration::from_secs(3600);
const SUSPICION_GAP: Duration = Duration::from_secs(120);
/// How long a peer is taken to be waking after it said so.
const WAKING_MEMORY: Duration = Duration::from_secs(120);

type Stretch = (Position, Option<Position>);

/// A comparison with one peer.
#[derive(Default)]
struct Comparison {
    /// What may still differ, the last first.
    stretches: Vec<Stretch>,
    /// What has been asked about the first of those.
    questions: Questions,
    /// Whether the logs have been compared, and only papers are still to come.
    awaits_papers: bool,
}

/// The latest askings of one thing. An answer that has stood in a queue is as good as a prompt one.
#[derive(Default)]
struct Questions(Vec<(Nonce, Holding)>);

impl Questions {
    fn add(&mut self, nonce: Nonce, holding: &Holding) {
        self.0.insert(0, (nonce, holding.clone()));
        self.0.truncate(QUESTIONS_KEPT);
    }
}

pub struct CatchUp {
    waking: Option<Waking>,
    comparisons: BTreeMap<Seat, Comparison>,
    /// The peer whose answer is awaited.
    asked: Option<Seat>,
    /// Peers that have not answered since the last time that all were tried.
    silent: Seats,
    silences: u32,
    questions: u32,
    /// Answers since the log last grew.
    fruitless: u32,
    due: Time,
    last_began: Time,
    peers_waking_until: [Time; SEATS],
    /// The records that each peer has been sent since it was last heard to be awake.
    supplied: [usize; SEATS],
}

#[derive(Default)]
struct Waking {
    done: Seats,
    /// Questions about the whole log, which any peer may have overheard.
    aloud: Questions,
    /// What each peer first listed as open, and still does.
    listed: BTreeMap<Seat, Vec<Reference>>,
    /// Genuine papers behind the peers' locks, and who holds each.
    papers: BTreeMap<Reference, (Paper, Seats)>,
}

impl CatchUp {
    pub fn new(turn: &mut Turn, start: Start) -> Self {
        let waking = (start == Start::Restart).then(Waking::default);
        Self {
            due: if waking.is_some() { turn.now } else { turn.after_about(ROUTINE_GAP) },
            waking,
            comparisons: BTreeMap::new(),
            asked: None,
            silent: Seats::default(),
            silences: 0,
            questions: 0,
            fruitless: 0,
            last_began: turn.now,
            peers_waking_until: [Time::ZERO; SEATS],
            supplied: [0; SEATS],
        }
    }

    pub fn is_awake(&self) -> bool {
        self.waking.is_none()
    }

    pub fn due(&self) -> Time {
        self.due
    }

    pub fn note_record(&mut self) {
        self.fruitless = 0;
    }

    /// Peers that would not compare logs until this witness had their closing now will.
    pub fn note_closing(&mut self, now: Time) {
        if !self.is_awake() {
            (self.asked, self.silent, self.silences, self.due) = (None, Seats::default(), 0, now);
        }
    }

    /// Brings the next routine comparison forward.
    pub fn suspect_gap(&mut self, turn: &Turn) {
        if self.is_awake() && self.comparisons.is_empty() {
            self.due = self.due.min(turn.now.max(self.last_began + turn.allow_for_queues(SUSPICION_GAP)));
        }
    }

    pub fn note_waking(&mut self, turn: &Turn, peer: Seat, is_waking: bool) {
        if is_waking {
            self.peers_waking_until[peer] = turn.now + turn.allow_for_queues(WAKING_MEMORY);
        } else {
            (self.peers_waking_until[peer], self.supplied[peer]) = (Time::ZERO, 0);
        }
    }

    pub fn is_waking(&self, now: Time, peer: Seat) -> bool {
        now < self.peers_waking_until[peer]
    }
}

impl Witness {
    /// Asks the next question: of the same peer if it answered the last, or else of another.
    pub(super) fn tend_catch_up(&mut self, turn: &mut Turn) {
        let state = &mut self.catch_up;
        if turn.now < state.due {
            return;
        }
        if let Some(peer) = state.asked.take() {
            state.silent = state.silent.with(peer);
            if state.is_awake() {
                state.comparisons.clear();
            }
        }
        let done = state.waking.as_ref().map_or(Seats::default(), |waking| waking.done).with(self.seat);
        if done.others().iter().all(|seat| state.silent.contains(seat)) {
            (state.silent, state.silences) = (Seats::default(), state.silences + 1);
            if state.is_awake() {
                state.due = turn.after_about(ROUTINE_GAP);
                return;
            }
        }
        let except: Seats = done.iter().chain(state.silent.iter()).collect();
        let under_way = state.comparisons.keys().copied().find(|&peer| !except.contains(peer));
        let peer = if state.is_awake() {
            let peers: Vec<_> = except.others().iter().collect();
            under_way.or(Some(peers[turn.dice.random_range(0..peers.len())]))
        } else {
            under_way.or_else(|| self.cheapest_peer(turn, except))
        };
        if let Some(peer) = peer {
            self.ask(turn, peer);
        }
    }

    fn ask(&mut self, turn: &mut Turn, peer: Seat) {
        let address = self.address_of(peer);
        let state = &mut self.catch_up;
        let (is_waking, is_first) = (!state.is_awake(), !state.comparisons.contains_key(&peer));
        if is_first {
            state.last_began = turn.now;
        }
        let comparison = state.comparisons.entry(peer).or_default();
        let stretch = comparison.stretches.last().copied().unwrap_or((0, None));
        let nonce = Nonce(turn.dice.random());
        // Most routine comparisons find nothing, and one digest is enough to learn that.
        let holding = holding(&self.books, stretch, nonce, is_first && !is_waking);
        comparison.questions.add(nonce, &holding);
        state.asked = Some(peer);
        if let Some(waking) = state.waking.as_mut().filter(|_| holding.is_whole()) {
            waking.aloud.add(nonce, &holding);
        }
        state.questions += 1;
        let (urgency, wait) = match state.questions {
            ..=BRISK_QUESTIONS if is_waking => (Urgency::Payment, ANSWER_WAIT.after(state.silences)),
            ..=BRISK_QUESTIONS => (Urgency::Text, ANSWER_WAIT.after(state.silences)),
            // An errand can take longer than the wait, and then every answer is to a question that is forgotten.
            _ if is_waking => (Urgency::Text, ANSWER_WAIT.after(state.silences).max(PATIENT_ANSWER_WAIT * 2)),
            _ => (Urgency::Errand, ANSWER_WAIT.after(state.silences).max(PATIENT_ANSWER_WAIT)),
        };
        let least = turn.allow_for_queues(if is_waking { ANSWER_WAIT.first } else { PATIENT_ANSWER_WAIT });
        state.due = turn.after_about(wait.max(least));
        let closed = self.books.closed_until();
        turn.send(address, urgency, &Message::Compare { ward: self.ward, closed, nonce, is_waking, holding });
    }

    /// A waking peer has little airtime to ask with. So whoever overhears its question, and has nothing
    /// that it lacks, says so unasked.
    pub(super) fn overhear_compare(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        nonce: Nonce,
        is_waking: bool,
        holding: &Holding,
    ) {
        self.catch_up.note_waking(turn, peer, is_waking);
        let is_short = self.locks.papers().len() <= RECORDS_PER_ANSWER;
        if is_waking && is_short && holding.is_whole() && !self.differences(nonce, holding).0.contains(&true)
        {
            self.answer_compare(turn, peer, nonce, is_waking, holding);
        }
    }

    /// Which parts of a stretch hold something that the asker lacks, and where it is a list, the first such records.
    fn differences(&self, nonce: Nonce, holding: &Holding) -> (Vec<bool>, Vec<RecordKey>) {
        if self.is_lying {
            Default::default()
        } else if holding.is_list {
            let is_lacking = |key: &&RecordKey| !holding.digests.contains(&digest([*key], nonce));
            let stretch = self.books.stretch(holding.from, holding.until);
            let lacking: Vec<_> = stretch.filter(is_lacking).take(RECORDS_PER_COMPARISON).copied().collect();
            ([!lacking.is_empty()].into(), lacking)
        } else {
            let differs = |((from, until), theirs): (Stretch, &Reference)| {
                digest(self.books.stretch(from, until), nonce) != *theirs
            };
            (parts(holding).zip(&holding.digests).map(differs).collect(), Vec::new())
        }
    }

    pub(super) fn answer_compare(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        nonce: Nonce,
        is_waking: bool,
        holding: &Holding,
    ) {
        self.catch_up.note_waking(turn, peer, is_waking);
        if is_waking && !self.is_awake() && self.catch_up.silent.contains(peer) {
            // That peer is back, so there is no need to sit out a long wait.
            self.catch_up.silences = 0;
            self.catch_up.due = self.catch_up.due.min(turn.now + turn.allow_for_queues(ANSWER_WAIT.first));
        }
        let (differing, lacking) = self.differences(nonce, holding);
        // The locks are listed first. Listed last, one could turn into a record behind the comparison's back.
        let lists_open = is_waking && !self.is_lying && holding.is_whole();
        let open: Vec<_> =
            self.locks.papers().keys().copied().take(if lists_open { OPEN_PAPERS_MAX } else { 0 }).collect();
        let tag = self.answer_tag(turn, peer, self.seat, (nonce, is_waking, holding), &differing, &open);
        let to = self.address_of(peer);
        // The answer follows the records, so that the next question is not asked before they have come.
        let supplied = &mut self.catch_up.supplied[peer];
        *supplied = supplied.saturating_add(lacking.len());
        let is_brisk = lacking.is_empty() || *supplied <= BRISK_RECORDS;
        let urgency = if is_waking && is_brisk { Urgency::Payment } else { Urgency::Text };
        self.send_records(turn, to, urgency, lacking);
        turn.send(to, urgency, &Message::Compared { ward: self.ward, differing, open, tag });
    }

    fn answer_tag(
        &self,
        turn: &Turn,
        peer: Seat,
        answerer: Seat,
        (nonce, is_waking, holding): (Nonce, bool, &Holding),
        differing: &[bool],
        open: &[Reference],
    ) -> Nonce {
        let key =
            self.secret.shared_with(&turn.charter.relay(self.seats[peer]).key, "harrow 2027 log comparison");
        // Locks are listed only for a waking witness, so the tag must show that the question said so.
        // The log says nothing of what has been dropped from it, so the two must have dropped the same.
        let closed = self.books.closed_until();
        let question =
            Message::Compare { ward: self.ward, closed, nonce, is_waking, holding: holding.clone() };
        let answer =
            Message::Compared { ward: self.ward, differing: differing.into(), open: open.into(), tag: nonce };
        // Only peers with the same amendments agree on the tag, so nobody wakes having forgotten a freeze.
        let speaker = [&[answerer as u8][..], &turn.charter.edition().to_be_bytes()].concat();
        Nonce::tag(&key, &[speaker, question.to_bytes(turn.charter), answer.to_bytes(turn.charter)].concat())
    }

    pub(super) fn hear_compared(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        differing: &[bool],
        open: Vec<Reference>,
        tag: Nonce,
    ) {
        let state = &self.catch_up;
        let asked = state.comparisons.get(&peer).map(|comparison| &comparison.questions);
        let aloud = state
            .waking
            .as_ref()
            .filter(|waking| !waking.done.contains(peer))
            .filter(|_| state.comparisons.get(&peer).is_none_or(|it| it.stretches.is_empty()))
            .map(|waking| &waking.aloud);
        let is_answered = |(nonce, holding): &&(Nonce, Holding)| {
            tag == self.answer_tag(turn, peer, peer, (*nonce, !self.is_awake(), holding), differing, &open)
        };
        let mut questions = asked.into_iter().chain(aloud).flat_map(|questions| &questions.0);
        let Some((_, holding)) = questions.find(is_answered).cloned() else { return };
        if holding.is_whole() {
            self.want_papers(turn, peer, open);
        }
        let lacks_papers = !self.missing_papers(peer).is_empty();

        let state = &mut self.catch_up;
        let comparison = state.comparisons.entry(peer).or_default();
        comparison.questions = Questions::default();
        comparison.stretches.truncate(if holding.is_whole() {
            0
        } else {
            comparison.stretches.len().saturating_sub(1)
        });
        let parts = parts(&holding).zip(differing).filter(|(_, differs)| **differs);
        comparison.stretches.extend(parts.map(|(part, _)| part));
        comparison.awaits_papers = comparison.stretches.is_empty() && lacks_papers;
        let awaits_papers = comparison.awaits_papers;
        let is_finished = comparison.stretches.is_empty() && !lacks_papers;
        state.silent = state.silent.without(peer);
        if state.asked.is_none_or(|asked| asked == peer) {
            (state.asked, state.silences, state.fruitless) = (None, 0, state.fruitless + 1);
            // Records, or others' answers to the same question, may be on their way.
            let expects_more = is_finished || holding.is_list && differing.contains(&true);
            state.due = turn.now
                + match (awaits_papers, expects_more) {
                    (true, _) if turn.is_queueing() => turn.allow_for_queues(ANSWER_WAIT.first),
                    (false, false) => Duration::ZERO,
                    _ => turn.allow_for_queues(RECORDS_WAIT),
                };
        }
        if state.fruitless > FRUITLESS_MAX {
            (state.silent, state.fruitless) = (state.silent.with(peer), 0);
        }
        if is_finished {
            self.finish_comparison(turn, peer);
        }
        self.tend_catch_up(turn);
    }

    /// Notes which papers a peer holds locks on, and asks for those not yet seen.
    fn want_papers(&mut self, turn: &mut Turn, peer: Seat, open: Vec<Reference>) {
        let Some(waking) = &mut self.catch_up.waking else { return };
        // A paper that the peer has taken up since its first answer is newer than anything forgotten here.
        let first = waking.listed.entry(peer).or_insert_with(|| open.clone());
        first.retain(|paper| open.contains(paper));
        for paper in self.missing_papers(peer).into_iter().take(RECORDS_PER_COMPARISON) {
            let want =
                Message::Want { ward: self.ward, of: Seats::default().with(peer), want: Want::Paper(paper) };
            turn.send(self.address_of(peer), Urgency::Payment, &want);
        }
    }

    /// Counts a peer among the holders of each paper that it listed and that is at hand, and returns the rest.
    fn missing_papers(&mut self, peer: Seat) -> Vec<Reference> {
        let Some(waking) = &mut self.catch_up.waking else { return Vec::new() };
        let listed = waking.listed.get(&peer).into_iter().flatten().copied();
        let mut missing = Vec::new();
        for paper in listed.filter(|paper| !self.locks.papers().contains_key(paper)) {
            if let Some((submission, _)) = self.hearsay.submission(paper) {
                waking
                    .papers
                    .entry(paper)
                    .or_insert_with(|| (Paper::Submission(submission.clone()), Seats::default()));
            }
            match waking.papers.get_mut(&paper) {
                Some((_, holders)) => *holders = holders.with(peer),
                None => missing.push(paper),
            }
        }
        missing
    }

    pub(super) fn hear_paper(&mut self, turn: &mut Turn, paper: Paper) {
        let Some(waking) = &mut self.catch_up.waking else { return };
        let is_genuine = paper.was_genuine(self.ward, turn.charter, turn.verifier);
        if is_genuine && waking.papers.len() < OPEN_PAPERS_MAX * SEATS {
            waking.papers.entry(paper.reference()).or_insert((paper, Seats::default()));
        }
        for peer in 0..SEATS {
            let awaits_papers = self.catch_up.comparisons.get(&peer).is_some_and(|it| it.awaits_papers);
            if awaits_papers && self.missing_papers(peer).is_empty() {
                self.catch_up.due = self.catch_up.due.min(turn.now + RECORDS_WAIT);
                self.catch_up.asked.take_if(|asked| *asked == peer);
                self.finish_comparison(turn, peer);
            }
        }
    }

    fn finish_comparison(&mut self, turn: &mut Turn, peer: Seat) {
        let state = &mut self.catch_up;
        state.comparisons.remove(&peer);
        state.fruitless = 0;
        if let Some(waking) = &mut state.waking {
            waking.done = waking.done.with(peer);
            if waking.done.count() < PEERS_NEEDED {
                return;
            }
        }
        state.comparisons.clear();
        (state.asked, state.silent, state.questions) = (None, Seats::default(), 0);
        state.due = turn.after_about(ROUTINE_GAP);
        if let Some(waking) = state.waking.take() {
            self.take_peers_locks(turn, waking);
        }
    }

    /// This witness may have voted with its peers and forgotten. So it votes now, by the usual rules, for
    /// what they voted for: round by round, and within a round for what most of them hold.
    fn take_peers_locks(&mut self, turn: &mut Turn, waking: Waking) {
        let mut papers: Vec<_> = waking.papers.into_values().collect();
        papers.sort_by_key(|(paper, holders)| (paper.turn(), Reverse(holders.count())));
        // Peers may have voted for one order in different batches.
        let mut voters: BTreeMap<Order, Seats> = BTreeMap::new();
        for (paper, holders) in &papers {
            let Paper::Submission(submission) = paper else { continue };
            for order in &submission.batch.orders {
                let known = voters.entry(*order).or_default();
                *known = known.iter().chain(holders.iter()).collect();
            }
        }
        for (paper, _) in papers {
            let alone = if paper.is_genuine(turn.charter, turn.verifier) {
                Footing::Signed
            } else {
                Footing::Hearsay
            };
            let footing = |order: &Order| if voters[order].count() > 1 { Footing::Recalled } else { alone };
            match paper {
                Paper::Opening(opening) => _ = self.locks.promise(&opening, &self.books, turn.writes()),
                Paper::Submission(it) => {
                    self.locks.vote(&it, footing, &mut self.books, turn.charter, &mut turn.effects.writes);
                }
            }
        }
        self.locks.payers().collect::<Vec<_>>().into_iter().for_each(|payer| self.watch(turn, payer));
    }
}

/// Salted afresh for each question, so that nobody can make two different stretches look alike.
fn digest<'a>(keys: impl IntoIterator<Item = &'a RecordKey>, salt: Nonce) -> Reference {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&salt.0.to_be_bytes());
    keys.into_iter().for_each(|key| _ = hasher.update(&key.hash));
    Reference::of(hasher.finalize().as_bytes())
}

fn parts(holding: &Holding) -> impl Iterator<Item = Stretch> {
    let starts = [holding.from].into_iter().chain(holding.cuts.iter().copied());
    starts.zip(holding.cuts.iter().copied().map(Some).chain([holding.until]))
}

fn holding(books: &Books, (from, until): Stretch, salt: Nonce, in_one_part: bool) -> Holding {
    let keys: Vec<_> = books.stretch(from, until).collect();
    let count = keys.len();
    let mut cuts = Vec::new();
    if count > LIST_MAX && !in_one_part {
        // What is missing is usually recent, so the last parts are the smallest.
        let places = [count / 3, count * 2 / 3, count.saturating_sub(2 * LIST_MAX), count - LIST_MAX / 2];
        cuts.extend(
            places.map(|place| position(keys[place])).into_iter().filter(|&cut| cut > position(keys[0])),
        );
        cuts.sort_unstable();
        cuts.dedup();
    }
    let mut holding =
        Holding { from, until, is_list: cuts.is_empty() && !in_one_part, cuts, digests: Vec::new() };
    holding.digests = if holding.is_list {
        keys.into_iter().map(|key| digest([key], salt)).collect()
    } else {
        parts(&holding).map(|(from, until)| digest(books.stretch(from, until), salt)).collect()
    };
    holding
}
