//! Frames round-trip, and nothing that a radio can hear makes a node panic.

use std::sync::{Arc, LazyLock};

use harrow_base::radio::{Heard, SpreadingFactor, Tuning};
use harrow_charter::{HandsetId, MemberId, RelayId, SiteId, WardId};
use harrow_network::wire::{
    Ack, AckId, Advertisement, End, Entry, Fragment, Frame, FrameKey, Load, Packet, Report, Speaker,
};
use harrow_network::{Atlas, Port};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::{option, prop_compose};

use crate::terrain::{self, BAND, MARKET, NODES, RELAYS, SITES, SPOTS, WEST};
use crate::valley::{HOUR, Valley};
use crate::{Class, Congestion};

static ATLAS: LazyLock<Arc<Atlas>> = LazyLock::new(|| terrain::atlas(BAND, terrain::survey(0)));

fn site() -> impl Strategy<Value = SiteId> {
    (0..SITES).prop_map(SiteId::at)
}

fn load() -> impl Strategy<Value = Load> {
    prop_oneof![9 => (0..15u8, 0.0..1.0f32).prop_map(|(level, it)| Load::new(level, it)), 1 => Just(Load::DOWN)]
}

fn end() -> impl Strategy<Value = End> {
    let spot = || select(&SPOTS);
    prop_oneof![
        3 => (0..NODES - RELAYS, spot()).prop_map(|(id, spot)| End::Handset(HandsetId::at(id), spot)),
        1 => Just(End::Anyone),
        2 => (0..RELAYS).prop_map(|id| End::Relay(RelayId::at(id))),
        1 => (0..ATLAS.charter().wards.len(), prop_oneof![Just(0), 0..128u8])
            .prop_map(|(ward, seats)| End::Seats(WardId::at(ward), seats)),
        1 => (any::<u16>(), spot()).prop_map(|(number, spot)| End::Guest(number, spot)),
        1 => spot().prop_map(End::Spot),
    ]
}

prop_compose! {
    fn fragment()(parcel in 0..1u16 << Fragment::PARCEL_BITS, count in 2..=Fragment::COUNT_MAX, index: Index) -> Fragment {
        Fragment { parcel, index: index.index(count) as u8, count: count as u8 }
    }
}

prop_compose! {
    fn packet()(
        port in select(&[Port::Payments, Port::Texts, Port::Location]),
        class in select(&[Class::Expedited, Class::Standard, Class::Bulk]),
        (source, destination) in (end(), end()),
        (serial, detours, mark) in (0..Packet::SERIALS, prop_oneof![Just(0), 0..=Packet::DETOURS_MAX], 0..16u8),
        fragment in option::of(fragment()),
        was_missed: bool,
        payload in vec(any::<u8>(), 0..30),
    ) -> Packet {
        // A broadcast has no source or detours on the air, and only an expedited packet has a mark.
        let (source, detours) = if destination == End::Anyone { (End::Anyone, 0) } else { (source, detours) };
        let congestion = Congestion(if class == Class::Expedited { mark } else { 0 });
        Packet { port, class, source, destination, serial, fragment, detours, was_missed, congestion, payload }
    }
}

prop_compose! {
    fn entry()(
        packet in packet(),
        candidates in vec(site(), 0..=Entry::CANDIDATES_MAX),
        repeaters in vec(site(), 0..=Entry::REPEATERS_MAX),
    ) -> Entry {
        Entry { packet, candidates, repeaters }
    }
}

prop_compose! {
    fn advertisement()(
        relay in (0..RELAYS).prop_map(SiteId::at),
        age_minutes: u8,
        links in proptest::collection::btree_map(site(), -60..60i8, 0..8),
    ) -> Advertisement {
        Advertisement { relay, age_minutes, offsets_db: links.into_iter().filter(|it| it.0 != relay).collect() }
    }
}

prop_compose! {
    fn report()(
        time_s: u32,
        is_known: bool,
        loads in vec(option::of(load()), RELAYS - 1),
        advertisements in vec(advertisement(), 0..=Report::ADVERTISEMENTS_MAX),
    ) -> Report {
        Report { date: harrow_network::wire::Date { time_s, is_known }, to_market: (time_s % 2 == 1).then(|| Load::new(time_s as u8 % 15, 0.0)), loads, advertisements }
    }
}

prop_compose! {
    fn frame()(
        site in site(),
        (load, report) in (load(), option::of(report())),
        (listens, solicits) in (select(&SpreadingFactor::ALL), any::<bool>()),
        acks in vec((0..1u16 << 14, option::of(site())), 0..5),
        entries in vec(entry(), 0..4),
    ) -> Frame {
        let is_relay = site.index() < RELAYS;
        let speaker = if is_relay { Speaker::Relay(load) } else { Speaker::Handset { listens, solicits } };
        let acks = acks.into_iter().map(|(id, repeater)| Ack { id: AckId(id), repeater }).collect();
        Frame { site, speaker, report: report.filter(|_| is_relay), acks, entries }
    }
}

/// Has every node hear each frame, and then lets the valley act on them. The harness checks all that it sends.
fn hear_everywhere(frames: impl IntoIterator<Item = Vec<u8>>) {
    let mut valley = Valley::new(0);
    valley.add_guest(MemberId(0), MARKET);
    for (number, bytes) in frames.into_iter().enumerate() {
        let tuning =
            Tuning { channel: number as u8 % BAND.channels, sf: SpreadingFactor::ALL[number / 3 % 4] };
        let heard = Heard { bytes: &bytes, tuning, snr_db: [5.0, -14.0, 30.0][number % 3] };
        (0..=NODES).for_each(|node| _ = valley.with(node, |network, now| network.handle_frame(now, heard)));
        valley.run(number as u64 % 3);
    }
    valley.run(HOUR / 4);
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_frame_round_trips(frame in frame()) {
        let sealed = frame.seal(&ATLAS);
        prop_assert_eq!(sealed.len(), frame.bits(&ATLAS).div_ceil(8));
        prop_assert_eq!(Frame::open(&sealed, &ATLAS).ok(), Some(frame));
    }

    #[test]
    fn a_frame_with_one_bit_changed_is_rejected(frame in frame(), bit: Index) {
        let mut sealed = frame.seal(&ATLAS);
        let bit = bit.index(8 * sealed.len());
        sealed[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(Frame::open(&sealed, &ATLAS).is_err());
    }

    #[test]
    fn arbitrary_bytes_are_parsed_without_a_panic_and_do_not_open(bytes in vec(any::<u8>(), 0..300)) {
        _ = Frame::parse(&bytes, &ATLAS);
        prop_assert!(Frame::open(&bytes, &ATLAS).is_err());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn nodes_survive_any_well_formed_frames(frames in vec(frame(), 1..40)) {
        hear_everywhere(frames.iter().map(|frame| frame.seal(&ATLAS)));
    }

    #[test]
    fn nodes_survive_arbitrary_bytes_under_the_network_key(plain in vec(vec(any::<u8>(), 0..=251), 1..100)) {
        let key = FrameKey::new(&ATLAS.charter().network_key);
        hear_everywhere(plain.into_iter().map(|bytes| key.seal(bytes)));
    }
}

fn beacon_request() -> Frame {
    let speaker = Speaker::Handset { listens: SpreadingFactor::Sf8, solicits: true };
    let acks = vec![Ack { id: AckId(0x1234), repeater: None }];
    Frame { site: WEST, speaker, report: None, acks, entries: Vec::new() }
}

#[test]
fn a_frame_of_another_exchange_or_version_is_ignored() {
    let key = FrameKey::new(&ATLAS.charter().network_key);
    let plain = key.open(&beacon_request().seal(&ATLAS), &mut [0; 256]).unwrap().to_vec();
    assert!(Frame::open(&FrameKey::new(&[8; 32]).seal(plain.clone()), &ATLAS).is_err());

    let in_version = |version| {
        let (mut from, mut to) = (harrow_base::bits::Reader::new(&plain), harrow_base::bits::Writer::new());
        from.number(0).unwrap();
        to.number(version, 0);
        std::iter::from_fn(|| from.flag().ok()).for_each(|bit| to.flag(bit));
        Frame::open(&key.seal(to.finish()), &ATLAS).ok()
    };
    assert_eq!(in_version(harrow_charter::FRAME_VERSION.into()), Some(beacon_request()));
    assert_eq!(in_version(u64::from(harrow_charter::FRAME_VERSION) + 1), None);
}
