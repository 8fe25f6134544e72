//! Getting back what a copied checkpoint counts. The witness votes meanwhile, but has not *caught up*.
//!
//! It first fetches the records that its peers keep, by comparing logs, and then copies the history. Archived orders bear
//! no signature of their own, and the witness will sign for them in a reissue. So it believes those that hash to what the
//! checkpoint signs, from any one peer. Older ones take the word of three peers. Two will do where the other four say that
//! they have lost it too: if both lied, the ward would have no sound seat at all.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Charter, QUORUM, SEATS, WardId};

use super::books::{Books, Ending, Found, Span, Stretch};
use super::{Salt, WitnessCore};
use crate::papers::{HistoryHash, Nonce, Seat, Seats, Wire};
use crate::rules::{Seq, VOUCHERS};
use crate::wire_fields;

/// There is a row from the copying of a checkpoint until the seat has caught up.
const REFILLING: Table<WardId, ()> = Table::new(0x0d);

/// So many peers are asked at least: all that a ward has with two seats down.
pub(super) const PEERS_MIN: usize = QUORUM - 1;

pub fn is_refilling(disk: &Disk, ward: WardId) -> Result<bool, Damaged> {
    Ok(REFILLING.load::<BTreeMap<_, _>>(disk)?.contains_key(&ward))
}

/// What a witness has yet to get back.
pub(super) enum Refill {
    /// And then the history.
    Records,
    History(Search),
    /// Orders that too few peers gave, and that the silent ones may hold.
    Remainder,
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveQuery {
    pub salt: Nonce,
    pub spans: Vec<Span>,
}
wire_fields!(ArchiveQuery { salt, spans });

/// What one witness holds of a span.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub held: Stretch,
    /// Of the account's numbers before those.
    pub hash_before: Option<HistoryHash>,
    /// The span's numbers before this were closed by a release that kept no history.
    pub origin: Seq,
    /// It lacks some of the later ones, and is refilling too.
    pub is_lost: bool,
}
wire_fields!(Excerpt { held, hash_before, origin, is_lost });

/// One pass over the gaps in the archive, from the last account's latest number down.
#[derive(Default)]
pub(super) struct Search {
    /// The last that has been dealt with.
    passed: Option<Span>,
    query: Option<ArchiveQuery>,
    answers: BTreeMap<Seat, Vec<Excerpt>>,
    /// Those that fit no answer yet.
    tags: BTreeMap<Seat, Nonce>,
    found: Found,
    leaves_remainder: bool,
}

/// How far the peers have answered the present query.
#[derive(Clone, Copy, Default)]
pub struct Answered {
    pub peers: Seats,
    /// These have sent a tag for something else than any of those gave.
    pub dissenters: Seats,
}

impl WitnessCore {
    /// Whether it is awake, and holds all that its ward keeps: the records and the history.
    pub fn has_caught_up(&self) -> bool {
        self.is_awake() && !self.is_missing_records()
    }

    /// Whether it is awake, and holds the records that its peers keep for members and auditors.
    pub fn has_recent_records(&self) -> bool {
        self.is_awake() && !matches!(self.refill, Refill::Records)
    }

    /// Whether it is awake, and holds all the history that is to be had from the peers in reach.
    pub fn has_sought_history(&self) -> bool {
        self.is_awake() && matches!(self.refill, Refill::Remainder | Refill::Nothing)
    }

    pub(super) fn begin_refill(&mut self, writes: &mut Writes) {
        REFILLING.put(writes, &self.ward, &());
        self.refill = Refill::Records;
    }

    /// What to ask the peers for. `None` while it lacks records, and at the end of a pass.
    pub fn archive_query(&mut self, Salt(salt): Salt, writes: &mut Writes) -> Option<ArchiveQuery> {
        if let Refill::Remainder = self.refill {
            self.refill = Refill::History(Search::default());
        }
        let Refill::History(search) = &mut self.refill else { return None };
        let query = search.query.get_or_insert_with(|| {
            let spans = self.books.gaps_below(search.passed);
            self.books.file(&mut search.found, spans.first(), writes);
            ArchiveQuery { salt, spans }
        });
        if !query.spans.is_empty() {
            return Some(query.clone());
        } else if search.leaves_remainder {
            self.refill = Refill::Remainder;
        } else {
            REFILLING.remove(writes, &self.ward);
            self.refill = Refill::Nothing;
        }
        None
    }

    /// The answer to a peer, and its tag. The tag alone bears out another peer's answer, if that is the same.
    pub fn excerpts(
        &self,
        peer: Seat,
        query: &ArchiveQuery,
        charter: &Charter,
    ) -> Option<(Vec<Excerpt>, Nonce)> {
        (self.is_awake() && Span::fit_a_parcel(&query.spans)).then_some(())?;
        let excerpt = |&span: &Span| {
            let mut held = self.books.held_of(span);
            if let (Some(Ending::Settled(order, stamp)), true) = (held.endings.first_mut(), self.is_lying()) {
                match peer % 2 {
                    0 => order.all_receipted ^= true,
                    _ => stamp.0 ^= 1 << 20,
                }
            }
            let hash_before = self.books.hash_before(span.member, held.first);
            let origin = self.books.history_origin(span.member).clamp(span.from, span.until);
            let is_lost = self.is_missing_records() && (origin..span.until).any(|seq| held.at(seq).is_none());
            Excerpt { held, hash_before, origin, is_lost }
        };
        let excerpts = query.spans.iter().map(excerpt).collect();
        let tag = self.excerpts_tag(peer, self.seat, query, &excerpts, charter);
        Some((excerpts, tag))
    }

    fn excerpts_tag(
        &self,
        peer: Seat,
        answerer: Seat,
        query: &ArchiveQuery,
        excerpts: &Vec<Excerpt>,
        charter: &Charter,
    ) -> Nonce {
        let key = self.secret.shared_with(&charter.relay(self.seats[peer]).key, "harrow 2027 archive");
        Nonce::tag(
            &key,
            &[&[answerer as u8][..], &query.to_bytes(charter), &excerpts.to_bytes(charter)].concat(),
        )
    }

    pub fn answered(&self) -> Answered {
        let Refill::History(Search { answers, tags, .. }) = &self.refill else { return Answered::default() };
        Answered { peers: answers.keys().copied().collect(), dissenters: tags.keys().copied().collect() }
    }

    /// Takes a peer's answer, or with no excerpts its tag.
    pub fn hear_excerpts(&mut self, peer: Seat, excerpts: Vec<Excerpt>, tag: Nonce, charter: &Charter) {
        let Refill::History(Search { query: Some(query), answers, tags, .. }) = &self.refill else { return };
        let borne_out = |(&peer, &tag): (&Seat, &Nonce)| {
            let mut known = answers.values().chain([&excerpts]).filter(|it| it.len() == query.spans.len());
            Some((peer, known.find(|it| tag == self.excerpts_tag(peer, peer, query, it, charter))?.clone()))
        };
        let borne_out = Vec::from_iter(tags.iter().chain([(&peer, &tag)]).filter_map(borne_out));
        let Refill::History(Search { answers, tags, .. }) = &mut self.refill else { return };
        answers.extend(borne_out);
        tags.insert(peer, tag);
        tags.retain(|peer, _| !answers.contains_key(peer));
    }

    /// Ends the present query if more answers could add nothing, or only `silent` peers are left. Says whether it did.
    pub fn conclude_query(&mut self, silent: Seats, writes: &mut Writes) -> bool {
        let absent = self.answered().peers.with(self.seat).others();
        let Refill::History(search) = &mut self.refill else { return false };
        let Some(query) = &search.query else { return false };
        // A span's proof runs through the later ones, which come first.
        let mut known = search.found.clone();
        let weigh = |(place, &span)| {
            let verdict = Verdict::on(
                span,
                search.answers.values().map(|it| &it[place]).collect(),
                &self.books,
                &known,
            );
            known.extend(verdict.found.clone());
            verdict
        };
        let verdicts = Vec::from_iter(query.spans.iter().enumerate().map::<Verdict, _>(weigh));
        let is_last_word = search.answers.len() >= PEERS_MIN && absent.iter().all(|it| silent.contains(it));
        if !is_last_word && verdicts.iter().any(|it| it.shortfall.is_some() || it.is_stamp_disputed) {
            return false;
        }
        for Verdict { span, origin, found, shortfall, anchor, .. } in verdicts {
            anchor.into_iter().for_each(|(seq, hash)| self.books.anchor(span.member, seq, hash, writes));
            search.leaves_remainder |= shortfall.is_some_and(|it| it <= absent.count());
            let is_at_origin = span.from < origin && !found.contains_key(&(span.member, span.from));
            if span.from < origin {
                self.books.raise_origin(span.member, origin, writes);
            }
            search.passed = Some(if is_at_origin { Span { from: 0, ..span } } else { span });
            search.found.extend(found);
        }
        (search.query, search.answers, search.tags) = Default::default();
        true
    }
}

/// What the checkpoint proves of one span, or else what three peers say.
struct Verdict {
    span: Span,
    origin: Seq,
    found: Found,
    /// The first number that is proven, and the hash of all before it.
    anchor: Option<(Seq, HistoryHash)>,
    /// If they agree on no ending for some number, the fewest more that would do. Nobody need have any before the origin.
    shortfall: Option<usize>,
    /// Fewer than three gave some order the stamp that was found, so it may be two liars'.
    is_stamp_disputed: bool,
}

impl Verdict {
    fn on(span: Span, excerpts: Vec<&Excerpt>, books: &Books, known: &Found) -> Self {
        let proofs = excerpts
            .iter()
            .filter_map(|it| Some((books.proves(span, (&it.held, it.hash_before), known)?, it)));
        let proof = proofs.min_by_key(|(first, _)| *first);
        let anchor = proof.and_then(|(first, it)| Some((first, it.hash_before?)));
        let anchor = anchor.filter(|(first, _)| books.signed_since(span.member) < Some(*first));
        let mut origins = Vec::from_iter(excerpts.iter().map(|it| it.origin));
        origins.sort_unstable();
        let origin = origins.iter().nth_back(VOUCHERS - 1).copied().unwrap_or(0);
        let mut verdict =
            Self { span, origin, found: Found::new(), anchor, shortfall: None, is_stamp_disputed: false };
        for seq in span.from..span.until {
            // Sound seats can hold different certificates for one order, so its stamp is the median of theirs.
            let mut given = Vec::from_iter(excerpts.iter().filter_map(|it| it.held.at(seq)));
            let is_like =
                |one: &(i128, Ending), other: &(i128, Ending)| one.0 == other.0 && one.1.is_like(&other.1);
            let proven = proof.filter(|(first, _)| *first <= seq).and_then(|(_, it)| it.held.at(seq));
            given.retain(|it| proven.as_ref().is_none_or(|proven| is_like(proven, it)));
            given.sort();
            let alike = given.chunk_by(is_like);
            let most = alike.max_by_key(|it| it.len()).unwrap_or_default();
            let losers = excerpts.iter().filter(|it| it.is_lost && it.held.at(seq).is_none()).count();
            let is_widely_lost = losers + 1 >= QUORUM;
            let is_signed = books.signed_since(span.member).is_some_and(|since| since <= seq);
            let needed = if is_widely_lost { SEATS - QUORUM } else { VOUCHERS };
            if proven.is_some() || most.len() >= needed {
                let median = &most[most.len() / 2];
                verdict.is_stamp_disputed |= most.iter().filter(|it| *it == median).count() < VOUCHERS;
                verdict.found.insert((span.member, seq), median.clone());
            } else if seq >= origin || !most.is_empty() {
                let more = if is_signed && is_widely_lost { 1 } else { needed - most.len() };
                verdict.shortfall = verdict.shortfall.into_iter().chain([more]).min();
            }
        }
        verdict
    }
}
