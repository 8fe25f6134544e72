//! A market that is wider than earshot.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::HandsetId;
use harrow_mesh::wire::{self, Body, Hint, Speaker};

use crate::valley::*;

/// Whether Max takes himself to be at the edge, after a minute or two of the crowd's frames at these strengths in turn.
fn is_at_edge_after(valley: &mut Valley, strengths_db: &[f32]) -> bool {
    for &snr_db in strengths_db.iter().cycle().take(200) {
        let speaker = Speaker::Handset { id: HandsetId::at(MEG - RELAYS), spot: MARKET, hint: Hint::NONE };
        let (bytes, _) = wire::seal(&valley.atlas, valley.now, speaker, &Body::default());
        valley.hear(MAX, &bytes, Sf7, snr_db);
    }
    valley.with(MAX, |mesh, _| mesh.is_at_edge()).unwrap()
}

#[test]
fn a_handset_is_at_the_edge_only_while_it_hears_part_of_the_crowd_faintly() {
    let valley = &mut Valley::new(1);
    assert!(!is_at_edge_after(valley, &[13.0, 13.0, 1.0]));
    assert!(is_at_edge_after(valley, &[13.0, 13.0, 13.0, 13.0, 13.0, 13.0, 13.0, -6.0]));
    assert!(!is_at_edge_after(valley, &[13.0]));
}
