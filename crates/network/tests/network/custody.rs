//! When a node may let go of a packet. Frames are injected, since the radio's luck seldom brings these cases about.

use harrow_charter::{RelayId, SiteId};
use harrow_network::Port;
use harrow_network::wire::{Ack, AckId, End, Entry, Packet};

use crate::terrain::{EAST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds, numbered, parcel};
use crate::{Class, Congestion, Key, Parcel};

/// Whether a relay that nobody can hear lets go of its parcel on an ack with the right name. The speaker is chosen
/// from the packet's first candidate, and is heard this long after the latest try.
fn is_released_by(speaker: impl Fn(SiteId) -> SiteId, after_s: u64) -> bool {
    let (mut valley, holder) = (Valley::new(0), SiteId(4));
    valley.medium.cut(&[holder]);
    let keyed = Parcel { key: Some(Key(1)), ..parcel(address(resident(EAST, 0)), Class::Standard, b"held") };
    valley.send_parcel(holder.index(), keyed);
    // By then it rests for many minutes between tries.
    valley.run(HOUR);
    let tries = valley.senders(b"held").len();
    while valley.senders(b"held").len() == tries {
        valley.run(1);
    }
    let own = valley.transmissions.iter().filter(|it| it.node == holder.index());
    let entry = own.flat_map(|it| &it.frame.entries).next_back().unwrap().clone();
    valley.run(after_s);

    let ack = Ack { id: AckId::of(entry.packet.id(), holder, entry.packet.detours), repeater: None };
    valley.inject(holder.index(), speaker(entry.candidates[0]), vec![ack], Vec::new());
    !valley.with(holder.index(), |network, _| network.holds(Key(1)))
}

#[test]
fn only_a_timely_ack_from_a_node_that_was_asked_ends_custody() {
    assert!(is_released_by(|candidate| candidate, 1));
    assert!(!is_released_by(|candidate| SiteId(u16::from(candidate == SiteId(0))), 1));
    assert!(!is_released_by(|candidate| candidate, 5 * MINUTE));
}

fn packet(bytes: &[u8]) -> Packet {
    Packet {
        port: Port::Payments,
        class: Class::Expedited,
        source: End::Relay(RelayId(0)),
        destination: End::Relay(RelayId(10)),
        serial: 0,
        fragment: None,
        detours: 0,
        was_missed: false,
        congestion: Congestion::default(),
        payload: bytes.into(),
    }
}

#[test]
fn a_candidate_that_stood_down_still_forwards_the_packet_when_it_is_handed_over() {
    for_seeds(5, |valley| {
        let naming = |candidates: &[u16]| {
            let candidates = candidates.iter().copied().map(SiteId).collect();
            vec![Entry { packet: packet(b"vote"), candidates, repeaters: Vec::new() }]
        };
        // Relay 8 stands by behind relay 10, and then hears a second copy from further back.
        valley.inject(8, SiteId(7), Vec::new(), naming(&[10, 8]));
        valley.inject(8, SiteId(6), Vec::new(), naming(&[8, 9]));
        valley.run(MINUTE);
        assert_eq!(valley.recipients(b"vote"), [10]);
    });
}

#[test]
fn packets_whose_acks_share_a_name_on_one_hop_seldom_do_on_the_next() {
    let ids: Vec<_> = (0..2000).map(|number| packet(&numbered(number, 8)).id()).collect();
    let shares = |(one, other), site| AckId::of(one, SiteId(site), 0) == AckId::of(other, SiteId(site), 0);
    let pairs =
        ids.iter().enumerate().flat_map(|(place, &one)| ids[..place].iter().map(move |&other| (one, other)));
    let alike: Vec<_> = pairs.filter(|&pair| shares(pair, 2)).collect();
    assert!(alike.len() > 50);
    assert!(alike.iter().filter(|&&pair| shares(pair, 3)).count() <= 1);
}
