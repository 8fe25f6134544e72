//! A run of amendments, as a desk proposes it to the seats. [`harrow_ledger::amending`] has the rules.
//!
//! Any node takes an amendment on the steward's signature alone, so a seat is never given one that is not decided: it
//! could let it out. It holds the changes, and any desk that finds the run signs them. A signature is the same each time.

use alloc::vec::Vec;

use harrow_charter::keys::Secret;
use harrow_charter::signature::Signature;
use harrow_charter::stewardship::{Amendment, Change};
use harrow_charter::{Charter, WardId};
use harrow_ledger::amending::{Ballot, Proposal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Of all its amendments. By it a desk knows the run for the one in its own queue.
    digest: [u8; 8],
    /// A sheet of admissions or limits would take hours of airtime, so those may be left out.
    texts: Vec<Text>,
    /// The steward has given up each amendment past this number that has no text.
    lapsed_after: Option<u32>,
    /// Of the whole proposal, under the [`DeskKey`].
    tag: [u8; 8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Text {
    number: u32,
    change: Change,
    /// Masked under the [`DeskKey`]. It is there if a deputy is named, since neither can sign for the other.
    signature: Option<Signature>,
}

/// The ward whose seats decide the next amendment, which is the steward's own.
pub(crate) fn deciding_ward(charter: &Charter) -> Option<WardId> {
    Some(charter.member(*charter.handset(charter.steward()?.handset).members.first()?).ward)
}

/// Whether the change can alter who proposes or who accepts. It ends its run, and the desk then asks for new promises.
pub(crate) fn reconfigures(change: &Change) -> bool {
    matches!(change, Change::HandOver(_) | Change::Deputy(_) | Change::Replace { .. })
}

pub(crate) fn handovers(charter: &Charter) -> u32 {
    charter.amendments().iter().filter(|it| matches!(it.change, Change::HandOver(_))).count() as u32
}

/// A secret of the steward's and the deputy's desks, and of no seat.
pub(crate) struct DeskKey {
    shared: [u8; 32],
    has_deputy: bool,
}

impl DeskKey {
    /// `secret` is the steward's or the deputy's, under this charter.
    pub fn new(secret: &Secret, is_deputys: bool, charter: &Charter) -> Self {
        let deputy = charter.named_deputy().and_then(|it| it.card.key());
        let other = deputy.as_ref().filter(|_| !is_deputys).or(charter.steward().map(|it| &it.key));
        let shared = secret.shared_with(other.expect("a desk has a steward"), "harrow 2027 desks");
        Self { shared, has_deputy: deputy.is_some() }
    }

    fn hash<const BYTES: usize>(&self, role: &str, body: &impl Serialize) -> [u8; BYTES] {
        let (message, mut hash) =
            (postcard::to_allocvec(&(role, body)).expect("it is plain data"), [0; BYTES]);
        blake3::Hasher::new_keyed(&self.shared).update(&message).finalize_xof().fill(&mut hash);
        hash
    }

    /// It masks and unmasks alike.
    fn mask(&self, number: u32, change: &Change, signature: &Signature) -> Signature {
        let mask: [u8; size_of::<Signature>()] = self.hash("mask", &(number, change));
        Signature(core::array::from_fn(|place| signature.0[place] ^ mask[place]))
    }

    fn tag(&self, Proposal { after, ballot, until, value }: &Proposal<Run>) -> [u8; 8] {
        self.hash("proposal", &(after, ballot, until, value.digest, &value.texts, value.lapsed_after))
    }

    pub fn has_made(&self, proposal: &Proposal<Run>) -> bool {
        self.tag(proposal) == proposal.value.tag
    }

    /// The proposal, made under this ballot.
    pub fn propose(&self, ballot: Ballot, proposal: Proposal<Run>) -> Proposal<Run> {
        let mut proposal = Proposal { ballot, ..proposal };
        proposal.value.tag = self.tag(&proposal);
        proposal
    }
}

impl Run {
    /// These consecutive amendments, with the texts that are asked for. It has yet to be [proposed](DeskKey::propose).
    pub(crate) fn of(
        amendments: &[Amendment],
        after: u32,
        has_text: impl Fn(&Amendment) -> bool,
        key: &DeskKey,
    ) -> Proposal<Self> {
        let text = |Amendment { number, change, signature }: &Amendment| Text {
            number: *number,
            change: change.clone(),
            signature: key.has_deputy.then(|| key.mask(*number, change, signature)),
        };
        let texts = amendments.iter().filter(|it| has_text(it)).map(text).collect();
        let value = Self { digest: digest(amendments), texts, lapsed_after: None, tag: [0; 8] };
        Proposal { after, ballot: Ballot::default(), until: after + amendments.len() as u32, value }
    }

    /// Gives up the amendments past this edition that have no text.
    pub(crate) fn lapse_after(&mut self, edition: u32) {
        // No queue's amendments are these any longer.
        (self.lapsed_after, self.digest) = (Some(edition), [0; 8]);
    }

    /// Whether the run alone says what this amendment is.
    pub(crate) fn tells(&self, number: u32) -> bool {
        self.texts.iter().any(|it| it.number == number) || self.lapsed_after.is_some_and(|it| it < number)
    }

    pub(crate) fn has_texts(&self) -> bool {
        !self.texts.is_empty()
    }

    pub(crate) fn is_of(&self, amendments: &[Amendment]) -> bool {
        self.digest == digest(amendments)
    }

    /// The charter's next amendment, if the run [tells](Self::tells) it.
    pub(crate) fn sign_next(&self, secret: &Secret, key: &DeskKey, charter: &Charter) -> Option<Amendment> {
        let number = charter.edition() + 1;
        match self.texts.iter().find(|it| it.number == number) {
            Some(Text { change, signature: Some(masked), .. }) => Some(Amendment {
                number,
                change: change.clone(),
                signature: key.mask(number, change, masked),
            }),
            Some(text) => Some(Amendment::sign(text.change.clone(), secret, charter)),
            None => self.tells(number).then(|| Amendment::sign(Change::Lapse, secret, charter)),
        }
    }
}

fn digest(amendments: &[Amendment]) -> [u8; 8] {
    let (mut hasher, mut digest) = (blake3::Hasher::new(), [0; 8]);
    amendments.iter().for_each(|it| _ = hasher.update(it.identity()));
    hasher.finalize_xof().fill(&mut digest);
    digest
}
