//! No field on the air caps an exchange below 65,000 members: each thing that is said is written and read
//! back with the last member, handset, relay and ward in it, after ten years of trade.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use harrow_base::Time;
use harrow_base::bits::Reader;
use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::{
    Address, Amount, Charter, Counts, HandsetId, HandsetRow, Link, MemberId, MemberRow, Numbering, Parcel,
    Relay, RelayId, Site, SiteId, Survey, Urgency, Ward, WardId,
};
use harrow_ledger::papers::{
    Batch, Certificate, Checkpoint, Clearance, Deed, Endorsed, Grounds, Height, HistoryAnswer, HistoryPage,
    HistoryQuery, Mark, Memo, NOTE_BYTES_MAX, Opening, Order, PAGE_BYTES, PaidFor, Record, Reports, SaleLink,
    SaleNumber, Seats, Stamp, Submission, Tally, Total, Voucher, Wire,
};
use harrow_ledger::rules::{Objection, Report};
use harrow_ledger::witness::{
    Abstentions, ArchiveQuery, Ban, Ending, Excerpt, Hold, Holding, LOG_END, Lacks, NUMBERS_PER_QUERY,
    Question, Span, Stretch,
};
use harrow_mesh::airtime::Scarcity;
use harrow_mesh::wire::{self, Body, End, Hint, Hop, Piece, Place, Pocket, Speaker};
use harrow_mesh::{Atlas, Port};
use harrow_payments::message::{
    Asker, Draft, Listing, Load, Message, Nonce, Paid, Queue, Request, RollCall, Route, Spare, Step,
    Testimony, Ticket, Trip, Try, Want,
};
use harrow_payments::parts::Part;

/// Beyond sixteen bits, and each with a handset of their own.
const MEMBERS: usize = 66_000;
const WARDS: usize = 165;
const RELAYS: usize = 7 * WARDS;

const MEMBER: MemberId = MemberId(MEMBERS as u32 - 1);
const HANDSET: HandsetId = HandsetId(MEMBER.0);
const RELAY: RelayId = RelayId(RELAYS as u16 - 1);
const WARD: WardId = WardId(WARDS as u16 - 1);
const SPOT: SiteId = SiteId((RELAYS + WARDS) as u16 - 1);
const NOW: Time = Time::from_secs(10 * 366 * 86_400);

fn secret() -> Secret {
    Secret::from_seed(&[1; 32])
}

/// A row of villages, each a ward with seven relays. All share one key, since checking 66,000 takes minutes.
static CHARTER: LazyLock<Arc<Charter>> = LazyLock::new(|| {
    let key = secret().enrol().key;
    let ward_of = |member: usize| member / (MEMBERS / WARDS);
    let site = |index: usize| {
        let ward = index.checked_sub(RELAYS).unwrap_or(index / 7);
        let near = (7 * ward.saturating_sub(1)..RELAYS.min(7 * ward + 14)).chain([RELAYS + ward]);
        let near = near.filter(|&to| index < RELAYS || to >= RELAYS || to / 7 == ward);
        let links = near.map(|to| Link { to: SiteId::at(to), snr_db: 5.0, loss: 0.0 }).collect();
        let (name, village) = (format!("site {index}"), format!("village {ward}"));
        Site {
            name,
            village,
            x_km: ward as f64,
            y_km: 0.0,
            is_market: index >= RELAYS && ward % 10 == 4,
            links,
            market: None,
        }
    };
    let handset = |index| HandsetRow {
        name: String::new(),
        home: SiteId::at(RELAYS + ward_of(index)),
        members: vec![MemberId::at(index)],
    };
    let member = |index| MemberRow {
        name: format!("member {index}"),
        handset: HandsetId::at(index),
        credit_limit: Amount::ZERO,
        ward: WardId::at(ward_of(index)),
        key: key.clone(),
    };
    let ward = |index: usize| Ward {
        market: None,
        seats: std::array::from_fn(|seat| RelayId::at(7 * index + seat)),
        members: (0..MEMBERS).filter(|&member| ward_of(member) == index).map(MemberId::at).collect(),
    };
    Arc::new(Charter {
        language: Default::default(),
        derived: Default::default(),
        turnaround_ms: harrow_base::radio::TURNAROUND_MS,
        name: "Sixteen valleys".into(),
        id: [1; 16],
        network_key: [1; 32],
        band: Band::EU868,
        survey: Survey { sites: (0..RELAYS + WARDS).map(site).collect() },
        relays: vec![Relay { key: key.clone() }; RELAYS].into(),
        handsets: (0..MEMBERS).map(handset).collect::<Vec<_>>().into(),
        members: (0..MEMBERS).map(member).collect::<Vec<_>>().into(),
        wards: (0..WARDS).map(ward).collect(),
        stewardship: Default::default(),
        openings: Default::default(),
        listed: Default::default(),
        turnover: Default::default(),
        numbering: Numbering::fixed(Counts {
            relays: RELAYS,
            sites: RELAYS + WARDS,
            handsets: MEMBERS,
            members: MEMBERS,
        }),
    })
});

fn messages(charter: &Charter) -> Vec<Message> {
    let (ward, payer, member, seq, until) = (WARD, MEMBER, MEMBER, 1_000_000, Stamp::at(NOW));
    let deed = Deed::Pay { payee: MemberId(MEMBER.0 - 1), amount: 1250.try_into().unwrap() };
    let order = Order::plain(payer, seq, deed).sign(&secret(), charter);
    let submission = Submission::gather(&[order], until, charter).unwrap();
    let mut tally = Tally::default();
    (2..7).for_each(|seat| tally.sign(&submission.batch, seat, Default::default(), &secret(), charter));
    let certificate = Certificate { batch: submission.batch.clone(), tally: tally.clone() };
    assert!(certificate.is_genuine(charter, &Pairings));

    let (batch, seats, tag) = (submission.batch.reference(), Seats::default().with(6), Nonce(u32::MAX));
    let (trip, total) = (Trip { visited: seats, lap: 1 }, 1 << 70);
    let voucher = Endorsed::unsigned(ward, Voucher { lines: vec![(member, total)] });
    let opening = Opening::sign(payer, seq, 1, u32::MAX, &secret(), charter);
    let report = Report { promised: 1, vote: Some((0, order.order)), opener: 1 };
    let reports = Reports { payer, seq, by_seat: [(6, report)].into(), signature: Signature::NONE };
    let attempt = Try { number: u16::MAX, is_urgent: true };
    let last_relay = Address::Relay(RelayId::at(charter.relays.len() - 1));
    let route = Route { asker: Asker(last_relay), attempt, visited: seats, redrafts: 3 };
    let takings = Total { sum: total, digest: u64::MAX };
    let height = Height::Count { numbers: 1 << 52, rounds: 1 << 36 };
    let checkpoint = Checkpoint::of(ward, height, &[0; 1 << 20]);
    let holding = Holding {
        salt: tag,
        is_of_tail: true,
        from: LOG_END,
        until: Some(LOG_END),
        sketch: vec![batch],
        locks_from: Some(batch),
    };
    let lacks = Lacks { records: vec![batch], rest: Some(LOG_END), open: vec![batch], ..Lacks::default() };
    let call = RollCall {
        ward,
        clerk: 1,
        orders: 1,
        leaves_in_s: 1,
        is_last: true,
        taken: vec![member],
        successor: Some(member),
        standbys: vec![member],
        queue: Queue::of(3.0),
    };
    let step = Step {
        batch,
        trip,
        is_being_called: true,
        is_from_waking: true,
        spare: Spare::PLENTY,
        takers: vec![6],
        tally: tally.clone(),
        prevotes: Some(tally.clone()),
    };
    let memo = Memo {
        paid_for: harrow_node::PaidFor::Sale(SaleNumber(u16::MAX.into())),
        note: "x".repeat(NOTE_BYTES_MAX),
    };
    let link = SaleLink::make(&order.order, &memo, &Secret::from_seed(&[1; 32]), charter).unwrap();
    let asker = Address::Guest { near: SPOT, number: u16::MAX };
    let part = Part { name: batch, count: Part::COUNT_MAX, index: Part::INDICES - 1, bytes: vec![0xff; 150] };
    vec![
        Message::ShowLinked { certificate: certificate.clone(), links: vec![(u8::MAX, link.clone())] },
        Message::Link { order: order.order, link, wants_receipt: true },
        Message::Roll { call },
        Message::Offer { order, is_reluctant: true, is_addendum: false },
        Message::Departed { ticket: Ticket::of(&certificate.batch), queue: Queue::of(3.0) },
        Message::Missed { payer, seq },
        Message::Lacking { payer, seq },
        Message::Unseen { payments: vec![(payer, seq)] },
        Message::WantReceipt { payer, seq, payee: payer },
        Message::AskHistory {
            query: HistoryQuery {
                member,
                from: seq,
                until: Some(seq),
                all_until: u32::MAX,
                ids: vec![tag],
                alike: vec![(member, 500)],
                sales: vec![(member, SaleNumber::drawn(0))],
                payees: vec![member],
            },
            attempt,
            is_for_three: true,
        },
        Message::Testify {
            testimony: Testimony {
                agreed: Some((HistoryAnswer::default(), vec![tag; 2])),
                ..Testimony::new(HistoryQuery::new(member, seq), asker, attempt)
            },
        },
        Message::History {
            member,
            answer: HistoryAnswer {
                page: Some(HistoryPage {
                    until: seq,
                    spent: total,
                    unreceipted_from: seq,
                    paid_to_leavers: vec![seq],
                    orders: vec![order.order],
                }),
                held_from: seq,
                has_lost: true,
                has_more: true,
                claimed: u16::MAX,
                stamps: vec![Stamp(u32::MAX)],
            },
            tags: vec![tag; 3],
        },
        Message::Delayed { ward, queue: Queue::of(3.0) },
        Message::Holding { ward, queue: Queue::of(3.0), payers: vec![member] },
        Message::Copy { order },
        Message::Submit { submission: submission.clone() },
        Message::WantPaper { payer, seq, round: u16::MAX },
        Message::Paper { submission: submission.clone() },
        Message::Call { submission, clerk: Address::HandsetAt { handset: HANDSET, near: SPOT } },
        Message::Tour { ward, step },
        Message::Cry { certificate: certificate.clone(), load: Some(Load::new(Spare::PLENTY, 3.0)) },
        Message::Seal { ward, batch, tally, spare: Spare::PLENTY },
        Message::Spoiled { batch },
        Message::Part { ward, part: part.clone() },
        Message::CallPart {
            ward,
            clerk: Address::Guest { near: SPOT, number: u16::MAX },
            is_answer: true,
            part: part.clone(),
        },
        Message::CryPart { load: None, part },
        Message::WantParts { batch, count: Part::COUNT_MAX },
        Message::Misdated { batch, stamp: until },
        Message::Ask { ward, request: Request::Reissue((vec![(payer, seq)], None)), attempt },
        Message::Sign { ward, draft: Draft::Reissue(certificate.clone()), route },
        Message::Show { record: Record::Certificate(certificate) },
        Message::Receipt { tag },
        Message::PassOn { paid: vec![Paid { payer, tag }] },
        Message::Deliver { payer, seq },
        Message::Receipts { paid: vec![Paid { payer, tag }] },
        Message::Open { opening },
        Message::Inquiry { opening, asker, trip, reports: Some(reports.clone()) },
        Message::WantReport { payer, seq, cause: Some(reports.clone()) },
        Message::Reported { reports },
        Message::Nudge { payer, seq },
        Message::Notice { member, takings: vec![takings], edition: u32::MAX },
        Message::Noted { member, tag },
        Message::Owed { payer, seq, payee: member },
        Message::Holds { payer, seq, tag },
        Message::Signed { ward, draft: Draft::Challenge((Default::default(), vec![tag])) },
        Message::Listed {
            ward,
            listing: Listing {
                member,
                page: 9,
                total: takings,
                payments: vec![(payer, seq)],
                has_more: true,
                tag,
            },
        },
        Message::Page { ward, name: batch, page: 2000, bytes: vec![255; PAGE_BYTES] },
        Message::Show { record: Record::Voucher(voucher) },
        Message::Want { ward, of: seats, first: seats, want: Want::Account(payer, seq, vec![(ward, total)]) },
        Message::Compare {
            ward,
            closed: Some(batch),
            question: Question {
                is_waking: true,
                started: Some(Stamp(u32::MAX)),
                has_forgotten: true,
                loss: Some(tag),
                wants_pledges: true,
                of: trip.visited,
                holding,
                locks: vec![batch],
            },
        },
        Message::Compared { ward, lacks: Some(lacks), tag },
        Message::Awake { ward },
        Message::Abstaining {
            ward,
            stated: Abstentions {
                held: [Ban::Paying, Ban::PayingBeyond(500.try_into().unwrap()), Ban::PayingAndBeingPaid]
                    .map(|ban| Hold { member, after: seq, ban })
                    .into(),
                heeded: vec![],
            },
            answers: Some(tag),
            tag,
        },
        Message::AskArchive {
            ward,
            query: ArchiveQuery { salt: tag, spans: vec![Span { member, from: seq, until: seq }] },
            in_full: true,
        },
        Message::Archive {
            ward,
            excerpts: vec![Excerpt {
                is_lost: true,
                hash_before: Some(Default::default()),
                held: Stretch {
                    first: seq,
                    spent_before: total,
                    endings: vec![
                        Ending::Settled(order.order, until),
                        Ending::Bypassed { undecided: vec![order.order], held: total },
                    ],
                },
                origin: seq,
            }],
            tag,
        },
        Message::Fetch { ward, is_waking: true, salt: tag, records: vec![batch], papers: vec![batch] },
        Message::Ask { ward, request: Request::Page((batch, 2000)), attempt },
        Message::Sign { ward, draft: Draft::Checkpoint(checkpoint.clone()), route },
        Message::Closed { ward, checkpoint: Some(checkpoint) },
    ]
}

#[test]
fn every_message_about_money_can_name_the_last_of_everything() {
    let mut kinds = BTreeSet::new();
    for message in messages(&CHARTER) {
        let bytes = message.to_bytes(&CHARTER);
        kinds.insert(Reader::new(&bytes).number(2).unwrap());
        assert_eq!(Message::from_bytes(&bytes, &CHARTER), Ok(message));
    }
    assert_eq!(kinds, Message::NUMBERS.iter().copied().collect(), "some kind of message was left out");
}

/// The longest is a ballot, whose grounds hold another batch with its prevotes. A device adds those only if three of
/// seven reports show one rival, so the reports then hold five different orders at most.
#[test]
fn whatever_goes_with_a_batch_fits_in_a_parcel() {
    // Only ballots are prevoted on, and batches were while they were this short.
    const PREVOTED_ORDERS_MAX: u8 = 64;
    const PREVOTED_BYTES_MAX: usize = 360;
    let order = |random| Order {
        payer: MEMBER,
        seq: 1_000_000,
        deed: Deed::Pay { payee: MEMBER, amount: ((1 << 53) - 1).try_into().unwrap() },
        mark: Some(Mark { random, is_guest: true, is_legacy: false, is_derived: true }),
        round: u16::MAX,
        paid_for: PaidFor::Refund(u32::MAX),
        all_receipted: true,
    };
    let (round, signature) = (u16::MAX, Signature::NONE);
    let batch = Batch { ward: WARD, stamp: Stamp::at(NOW), round, orders: vec![order(0)] };
    let objections = |seat: usize| {
        let objection = [Objection::Funds, Objection::Locked][seat % 2];
        (seat, (0..PREVOTED_ORDERS_MAX).map(|place| (place, objection)).collect())
    };
    let tally = Tally { votes: (0..7).map(objections).collect(), signature };
    let report = |seat| {
        (
            seat as usize,
            Report { promised: round, vote: Some((round, order(u32::min(seat, 4)))), opener: seat + 1 },
        )
    };
    let reports = Reports { payer: MEMBER, seq: 1_000_000, by_seat: (0..7).map(report).collect(), signature };
    let padding = PREVOTED_BYTES_MAX - batch.to_bytes(&CHARTER).len();
    let clearance = Some(Clearance { batch: batch.clone(), prevotes: tally });
    let grounds = Some(Grounds { reports, clearance }.into());
    let submission = Submission { batch, signature, grounds, prevotes: None };
    let call = Message::Call { submission, clerk: Address::Guest { near: SPOT, number: u16::MAX } };
    let bytes = call.to_bytes(&CHARTER).len() + padding;
    assert!(bytes <= Parcel::BYTES_MAX, "{bytes}");
}

#[test]
fn the_longest_batch_fits_in_a_parcel_with_any_objections_and_its_payers_signature() {
    for (orders, step) in
        [1, 64, Batch::ORDERS_MAX].into_iter().flat_map(|it| (1..6).map(move |step| (it, step)))
    {
        let objections = |seat: usize| {
            let objection = [Objection::Funds, Objection::Locked][seat % 2];
            (seat, (0..orders as u8).rev().step_by(step).map(|place| (place, objection)).collect())
        };
        let tally = Tally { votes: (0..7).map(objections).collect(), signature: Signature::NONE };
        let bytes = tally.to_bytes(&CHARTER);
        let signature = Signature::NONE.0.len();
        assert!(bytes.len() <= signature + Tally::objection_bytes_max(orders), "{orders}, {step}");
        assert!(Batch::BYTES_MAX + 2 * signature + 16 <= Parcel::BYTES_MAX);
        assert_eq!(Tally::from_bytes(&bytes, &CHARTER), Ok(tally));
    }
}

/// These tests take a refund's order for the longest.
#[test]
fn no_sale_makes_an_order_longer_than_a_refund_can() {
    let order = Order::plain(MEMBER, 0, Deed::Pay { payee: MEMBER, amount: 1.try_into().unwrap() });
    let length = |paid_for| Order { paid_for, ..order }.to_bytes(&CHARTER).len();
    let longest = (0..50).map(|bits| length(PaidFor::Sale(SaleNumber((1 << bits) - 1)))).max();
    assert!(longest <= Some(length(PaidFor::Refund(u32::MAX))));
}

#[test]
fn a_piece_of_history_fits_in_a_parcel() {
    let seq = 1_000_000;
    let order = Order {
        mark: Some(Mark::new(0)),
        round: u16::MAX,
        paid_for: PaidFor::Refund(u32::MAX),
        ..Order::plain(MEMBER, seq, Deed::Pay { payee: MEMBER, amount: ((1 << 53) - 1).try_into().unwrap() })
    };
    let held =
        Stretch { first: seq, spent_before: 1 << 53, endings: vec![Ending::Settled(order, Stamp::at(NOW))] };
    let excerpts = vec![
        Excerpt { is_lost: true, held, hash_before: Some(Default::default()), origin: seq };
        NUMBERS_PER_QUERY
    ];
    let bytes = Message::Archive { ward: WARD, excerpts, tag: Nonce(0) }.to_bytes(&CHARTER).len();
    assert!(bytes <= Parcel::BYTES_MAX, "{bytes}");
}

#[test]
fn every_kind_of_speaker_can_send_a_frame_between_the_last_of_every_kind_of_end() {
    let atlas = Atlas::new(CHARTER.clone());
    let place = Place { spot: SPOT, sf: SpreadingFactor::Sf10 };
    let pockets =
        [Pocket::Handset(HANDSET), Pocket::Guest(u16::MAX)].map(|pocket| End::Pocket(pocket, place));
    let senders = [pockets[0], pockets[1], End::Relay(RELAY)];
    let others = [End::Ward(WARD), End::Room(WARD), End::Around(place), End::Nearby];
    let speakers = [
        Speaker::Relay { id: RELAY, scarcity: Scarcity::from_level(1) },
        Speaker::Handset { id: HANDSET, spot: SPOT, hint: Hint::of(Pocket::Handset(HANDSET)) },
        Speaker::Guest { member: MEMBER, number: u16::MAX, spot: SPOT, hint: Hint::ALL },
    ];
    let (near, far) = (RelayId(RELAY.0 - 1), RelayId(RELAY.0 - 2));
    let hops = [
        Hop::Relay { near, far: Some(far) },
        Hop::Any([near, far].into_iter().collect()),
        Hop::Pocket,
        Hop::All,
    ];
    for (speaker, hop) in speakers.into_iter().flat_map(|speaker| hops.map(|hop| (speaker, hop))) {
        for (from, to) in senders.into_iter().chain(others).flat_map(|to| senders.map(|from| (from, to))) {
            let piece =
                Piece { avoid: vec![RELAY], ..Piece::new(Port::Post, Urgency::Text, from, to, vec![7; 160]) };
            let body = Body { pieces: vec![(hop, piece)], ..Body::default() };
            let (bytes, _) = wire::seal(&atlas, NOW, speaker, &body);
            let opened = wire::open(&atlas, NOW, &bytes).unwrap();
            assert_eq!((opened.speaker, opened.body), (speaker, body));
            assert!(bytes.len() <= CHARTER.band.max_frame_bytes);
        }
    }
}

#[test]
fn a_batch_is_hardly_longer_for_the_last_market_than_for_the_first() {
    let length_with_stalls_from = |first_stall: u32| {
        let order = |(place, &payer): (u32, &MemberId)| {
            // One of the thirty pays somebody at another market.
            let payee = MemberId(if place == 0 { 30_000 } else { first_stall + 4 * place });
            let deed = Deed::Pay { payee, amount: 1250.try_into().unwrap() };
            Order::plain(payer, 3, deed)
        };
        let orders = (0..30).zip(CHARTER.ward(WARD).members.iter()).map(order).collect();
        let batch = Batch { ward: WARD, stamp: Stamp::at(NOW), round: 0, orders };
        let bytes = batch.to_bytes(&CHARTER);
        assert_eq!(Batch::from_bytes(&bytes, &CHARTER), Ok(batch));
        bytes.len()
    };
    assert!(length_with_stalls_from(65_000) <= length_with_stalls_from(0) + 3);
}
