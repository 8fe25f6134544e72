//! What relays do so that less is sent twice.

use harrow_charter::SiteId;
use harrow_charter::Urgency::Text;
use harrow_mesh::wire::{self, Hop};

use crate::valley::*;

/// The link is faint in one direction, and its far end has yet to advertise that.
#[test]
fn a_relay_leaves_a_rate_whose_acks_do_not_come() {
    let mut truth = survey();
    let links = truth.sites[1].links.to_mut();
    links.iter_mut().filter(|link| link.to == SiteId(2)).for_each(|link| link.snr_db = -12.0);
    let repeats = (0..10).map(|seed| {
        let valley = &mut Valley::with_links(ATLAS.clone(), &truth, seed);
        for number in 0..20u32 {
            valley.send(1, address(2), Text, &number.to_le_bytes().repeat(6));
            valley.run(120);
        }
        let frames = valley.frames.iter().filter(|(_, node, _)| *node == 1);
        frames.flat_map(|(.., frame)| &frame.purposes).filter(|it| it.is_repeat).count()
    });
    let repeats: usize = repeats.sum();
    assert!(repeats < 850, "{repeats} repeats of 200 texts");
}

#[test]
fn a_backlog_keeps_a_faint_hop_off_the_common_channel_and_names_each_hop_once_in_a_frame() {
    let valley = &mut Valley::of(atlas_of(BAND, with_link(survey(), 3, 4, Some(0.0)), &HOMES), 1);
    for number in 0..600u16 {
        valley.send(3, address([MAX, 4, 2][usize::from(number % 3)]), Text, &number.to_le_bytes().repeat(10));
    }
    valley.run(900);
    let frames = valley.frames.iter().filter(|(_, node, _)| *node == 3);
    let mut on_trunks = 0;
    for (at, _, frame) in frames {
        let Ok(opened) = wire::open(&valley.atlas, *at, &frame.bytes) else { continue };
        let mut hops: Vec<_> = opened.body.pieces.iter().map(|&(hop, _)| hop).collect();
        hops.dedup();
        assert!(hops.iter().enumerate().all(|(index, hop)| !hops[..index].contains(hop)), "{hops:?}");
        if hops.iter().any(|hop| matches!(hop, Hop::Relay { near, .. } if near.0 == 4))
            && opened.body.echo.is_none()
        {
            assert_ne!(frame.tuning.channel, 0);
            on_trunks += 1;
        }
    }
    assert!(on_trunks > 10, "{on_trunks}");
}
