//! All that is said on the steward's business. It is rare, so it is written plainly, with `postcard`.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::radio::Purpose;
use harrow_charter::keys::{PublicKey, Secret};
use harrow_charter::signature::Signature;
use harrow_charter::stewardship::{Amendment, Release};
use harrow_charter::{
    Address, Charter, Class, HandsetId, MemberId, Parcel, RelayId, SiteId, Urgency, WardId,
};
use harrow_ledger::amending::{Ballot, Proposal, Testimony};
use harrow_ledger::papers::{Checkpoint, Cut, Record, RecordKey, Reference};
use harrow_ledger::witness::{Hold, NetPosition, Position};
use harrow_payments::Turn;
use harrow_payments::message::Nonce;
use serde::{Deserialize, Serialize};

use crate::Notice;
pub use crate::curbs::{Coverage, CurbPage};
use crate::notice::ShortId;
pub use crate::run::Run;
use crate::vitals::{Symptoms, Vitals};

/// The low bits of a serial count the desk's questions. The rest are drawn at its start, and name its session.
pub(crate) const SERIAL_COUNT_BITS: u32 = 24;

/// These messages share the ledger's port, and no message of the ledger's starts with eight zeros.
const LEAD: u8 = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// How many amendments the sender holds.
    Edition {
        edition: u32,
        is_question: bool,
    },
    Want {
        number: u32,
    },
    /// To someone who lacks it, or cried to whoever hears.
    Amendment(Amendment),
    /// To a relay, for it to cry and perhaps pass on.
    Notice(Notice),
    Cried(Notice),
    /// A relay to the desk: it has the notice that was issued then.
    Noted {
        issued_s: u32,
    },
    /// The desk to a relay. Serials grow from a random one at each start, so a question cannot be played again.
    Question {
        serial: u64,
        question: Question,
        tag: u32,
    },
    Answer {
        serial: u64,
        answer: Answer,
        tag: u32,
    },
    /// A newcomer to a relay: call this handset, which may be too far behind to read my number.
    Introduce {
        to: HandsetId,
    },
    /// The desk to a relay: cry this village's notice in the place of a keeper that does not answer.
    StandIn {
        notice: Notice,
        keeper: RelayId,
    },
    StoodIn {
        issued_s: u32,
        keeper: RelayId,
    },
    /// A relay's `Want`, which nobody else can have made. Each nonce is answered once.
    SignedWant {
        number: u32,
        nonce: u32,
        signature: Signature,
    },
    /// In place of the answering `Edition`, from a relay that may be cut off from later amendments.
    UnsureEdition {
        edition: u32,
    },
    Pull(Pull),
    /// Broadcast for a `Pull` that lacked nothing: the date and the village of each current notice to a village.
    VillageNotices(Vec<(u32, SiteId)>),
    /// Broadcast for an urgent `Pull` that lacked nothing, by a relay that is in touch. It counts as a head.
    Level {
        edition: u32,
    },
    /// A relay to a neighbour that it has not overheard for long, or a handset to a witness in a [roll call](crate::RollCall).
    Ping {
        is_repeat: bool,
    },
    Pong {
        /// The relay started so lately that its neighbours, if they did too, may have no airtime to answer.
        has_just_started: bool,
    },
    /// A relay to the desk, unasked.
    Alarm {
        alarm: Alarm,
        tag: u32,
    },
    AlarmHeard {
        tag: u32,
    },
    Circuit(Circuit),
}

/// One question that goes from seat to seat, and then back to the desk with their votes. The desk pays for one frame and
/// one ack in place of five. Each vote has its own tag, so a seat can only drop what it is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circuit {
    pub serial: u64,
    /// It is left off on the way back.
    pub question: Option<Question>,
    /// The seats that are yet to be asked, the next one last, each with the question's tag.
    pub stops: Vec<(RelayId, u32)>,
    pub answers: Vec<(RelayId, Answer, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    pub date_s: u64,
    pub symptoms: Symptoms,
}

impl Alarm {
    pub(crate) fn tag(&self, secret: &Secret, other: &PublicKey) -> u32 {
        tag(secret, other, "alarm", self.date_s, &self.symptoms)
    }

    pub(crate) fn acknowledgement(&self, secret: &Secret, other: &PublicKey) -> u32 {
        tag(secret, other, "alarm heard", self.date_s, &self.symptoms)
    }
}

/// Asks a relay for what its head has shown to be missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// The one that is to answer, of all that hear it.
    pub relay: RelayId,
    pub edition: u32,
    /// The notices to this spot's village are wanted too.
    pub home: Option<SiteId>,
    /// The current ones that the asker holds.
    pub notices: Vec<ShortId>,
    /// A payment waits for the amendments, and no notices are wanted.
    pub is_urgent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Report,
    /// About the ward's certificates in a stretch of the log. With `held`, send some that are not among them.
    Books {
        ward: WardId,
        from: Position,
        until: Position,
        held: Option<Vec<[u8; 4]>>,
    },
    /// For a page of the totals that stand in for the ward's older certificates.
    Totals {
        ward: WardId,
        page: u32,
    },
    /// For what the ward's payments come to for a member who is leaving, since that amendment.
    Position {
        member: MemberId,
        since: u32,
        ward: WardId,
    },
    /// To heed these curbs, and then to report.
    Curbs(CurbPage),
    /// To accept nothing more under an earlier ballot, and to testify to the number after this edition.
    Promise {
        ballot: Ballot,
        edition: u32,
    },
    Accept(Proposal<Run>),
    /// To hold these accounts' payments, until their curbs are decided.
    Holds(Vec<Hold>),
    Countersign(Release),
}

impl Question {
    pub(crate) fn tag(&self, secret: &Secret, other: &PublicKey, serial: u64) -> u32 {
        tag(secret, other, "question", serial, self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// With the holds that stand.
    Report(Report, Vitals, Coverage, Symptoms, Vec<Hold>),
    Books(Page),
    Totals {
        ward: WardId,
        name: Reference,
        page: u32,
        bytes: Vec<u8>,
    },
    Position {
        member: MemberId,
        since: u32,
        ward: WardId,
        position: NetPosition,
    },
    Vote(Vote),
    Held,
    Countersignature(Signature),
}

impl Answer {
    pub(crate) fn tag(&self, secret: &Secret, other: &PublicKey, serial: u64) -> u32 {
        tag(secret, other, "answer", serial, self)
    }
}

/// What a seat says when it is asked to promise or to accept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// With any reservation of an earlier release's desk that lies beyond the asker's edition.
    Promised(Testimony<Run>, Option<LogHead>),
    Accepted,
    /// It has promised another desk, of this term.
    Outbid(u32),
    /// It holds this many amendments. One of the two must catch up with the other first.
    Edition(u32),
    /// It has accepted the run, and an earlier desk's next one. This is what it would say of that if asked to promise again.
    AcceptedBefore(Testimony<Run>, Option<LogHead>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub ward: WardId,
    /// Of the witness's charter. Under an earlier one its books can look wrong.
    pub edition: u32,
    /// Of the certificates in the stretch.
    pub summary: Summary,
    /// Of the orders that they certify and the numbers that are bypassed, for a stretch that starts where the log does. One order can have
    /// several certificates, and a liar can make more, so it is by this that books are judged.
    pub settled: Option<Settled>,
    /// Certificates, and any bypasses, as they go on the air.
    pub records: Vec<Vec<u8>>,
    /// For the same: a place just past its last certificate, if that is later than the stretch.
    pub end: Option<Position>,
    /// The witness's latest, for a stretch that starts where the log does.
    pub checkpoint: Option<Checkpoint>,
    /// It has seen two certificates at one number. It may hold only the order of the first.
    pub has_conflict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub edition: u32,
    /// Shows up a relay that holds other amendments under the same numbers.
    pub log_check: [u8; 2],
    /// In the seat where it has come least far.
    pub recovery: Recovery,
    /// Of the last hour's allowance.
    pub airtime_left_percent: u8,
    /// Pieces that wait to be sent.
    pub queued: u16,
}

/// How far a witness has come since it started. The first two are stored as `false` and `true` are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovery {
    Waking,
    CaughtUp,
    /// It votes, but has yet to fetch some of the records or history that its ward keeps.
    Refilling,
    /// It is waking, and knows that its disk lacks something, as after a wipe.
    Lost,
}

impl Report {
    pub fn is_awake(&self) -> bool {
        matches!(self.recovery, Recovery::CaughtUp | Recovery::Refilling)
    }

    pub fn is_missing_records(&self) -> bool {
        matches!(self.recovery, Recovery::Lost | Recovery::Refilling)
    }

    pub fn has_caught_up(&self) -> bool {
        self.recovery == Recovery::CaughtUp
    }

    /// Whether its amendments are the first of this charter's.
    pub fn agrees_with(&self, charter: &Charter) -> bool {
        log_check(charter, self.edition) == Some(self.log_check)
    }
}

/// The amendments up to some number, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHead {
    pub edition: u32,
    pub check: [u8; 2],
}

impl LogHead {
    pub fn of(charter: &Charter) -> Self {
        let edition = charter.edition();
        Self { edition, check: log_check(charter, edition).unwrap_or_default() }
    }

    /// `None` if the charter has fewer amendments.
    pub(crate) fn at(charter: &Charter, edition: u32) -> Option<Self> {
        Some(Self { edition, check: log_check(charter, edition)? })
    }

    /// Whether those amendments are the first of this charter's.
    pub fn agrees_with(&self, charter: &Charter) -> bool {
        log_check(charter, self.edition) == Some(self.check)
    }
}

/// The numbers that some records end, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settled {
    pub all: Summary,
    /// Those that the checkpoint does not count. Witnesses may differ in which of the others they still hold.
    pub open: Summary,
}

impl Settled {
    pub fn of<'a>(records: impl Iterator<Item = &'a Record> + Clone, closed: &Cut) -> Self {
        Self {
            all: Summary::of_orders(records.clone(), &Cut::default()),
            open: Summary::of_orders(records, closed),
        }
    }
}

/// A stretch of a log, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub count: u32,
    digest: [u8; 8],
}

impl Summary {
    pub fn of<'a>(keys: impl Iterator<Item = &'a RecordKey>) -> Self {
        Self::of_items(keys.map(|key| key.hash))
    }

    pub fn of_orders<'a>(records: impl Iterator<Item = &'a Record>, closed: &Cut) -> Self {
        let mut numbers = BTreeSet::new();
        for record in records {
            match record {
                Record::Certificate(it) => {
                    numbers.extend(it.certified().map(|(_, it)| (it.payer, it.seq, Some(it))))
                }
                Record::Bypass(it) => _ = numbers.insert((it.0.payer, it.0.seq, None)),
                Record::Voucher(_) | Record::Totals(_) => {}
            }
        }
        numbers.retain(|&(payer, seq, _)| seq >= closed.at(payer));
        Self::of_items(numbers.iter().map(|it| postcard::to_allocvec(it).expect("an order is plain data")))
    }

    fn of_items(items: impl Iterator<Item: AsRef<[u8]>>) -> Self {
        let (mut hasher, mut digest) = (blake3::Hasher::new(), [0; 8]);
        let count = items.map(|item| _ = hasher.update(item.as_ref())).count() as u32;
        hasher.finalize_xof().fill(&mut digest);
        Self { count, digest }
    }
}

pub(crate) fn short(&RecordKey { hash: [a, b, c, d, ..], .. }: &RecordKey) -> [u8; 4] {
    [a, b, c, d]
}

/// Of the first `edition` amendments. `None` if the charter has fewer.
fn log_check(charter: &Charter, edition: u32) -> Option<[u8; 2]> {
    let mut hasher = blake3::Hasher::new();
    for amendment in charter.amendments().get(..edition as usize)? {
        hasher.update(amendment.identity());
    }
    hasher.finalize().as_bytes().first_chunk().copied()
}

/// Authenticates what the desk and one relay say to each other. `secret` is either's, and `other` the other.
fn tag(secret: &Secret, other: &PublicKey, role: &str, serial: u64, body: &impl Serialize) -> u32 {
    let message = postcard::to_allocvec(&(role, serial, body)).expect("a message is plain data");
    Nonce::tag(&secret.shared_with(other, "harrow 2027 steward"), &message).0
}

impl Message {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::from([LEAD])).expect("a message is plain data")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (message, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[LEAD])?).ok()?;
        rest.is_empty().then_some(message)
    }

    pub(crate) fn to_parcel(&self, to: Address, urgency: Urgency) -> Parcel {
        // The desk's radio then stays where an urgent answer comes.
        let is_asking = matches!((self, to), (Self::Question { .. } | Self::Circuit(_), Address::Relay(_)));
        let class = if is_asking && urgency == Urgency::Payment { Class::Query } else { Class::Plain };
        Parcel { to, urgency, class, purpose: Purpose::Upkeep, bytes: self.to_bytes() }
    }

    pub fn send(&self, turn: &mut Turn, to: Address, urgency: Urgency) {
        turn.effects.parcels.push(self.to_parcel(to, urgency));
    }
}
