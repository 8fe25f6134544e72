#![cfg_attr(any(), rustfmt::skip)]
use alloc::{string::String, vec::Vec};
use harrow_base::{probe::{format, log, is_on}, radio::Tuning};
use harrow_charter::Urgency;
use crate::{wire::*, route::Route, hop::Held};
fn end(end: End) -> String {
    match end {
        End::Pocket(Pocket::Handset(id), place) => format!("h{}@{}", id.0, place.spot.0),
        End::Relay(id) => format!("r{}", id.0),
        End::Ward(id) => format!("w{}", id.0),
        End::Around(place) => format!("a@{}", place.spot.0),
        _ => "n".into(),
    }
}
pub fn frame(reserve: f32, speaker: Speaker, tuning: Tuning, bytes: usize, body: &Body, taken: &[(Route, Held)]) {
    if !is_on() { return; }
    let (who, level) = match speaker {
        Speaker::Relay { id, scarcity } => (format!("r{}", id.0), scarcity.level()),
        Speaker::Handset { id, .. } if taken.iter().any(|it| it.0.hop.relays().next().is_some()) => (format!("h{}", id.0), 0),
        _ => return,
    };
    let pieces: Vec<_> = taken.iter().map(|(route, it)| {
        let p = &it.piece;
        let kind = harrow_base::probe::kind(&p.bytes).unwrap_or_else(|| format!("{:?}", p.purpose()));
        let hop = match route.hop { Hop::Relay { .. } => "R", Hop::Any(_) => "A", Hop::Pocket => "P", Hop::All => "B" };
        let to: Vec<_> = route.hop.relays().map(|it| format!("{}", it.0)).collect();
        format!("{kind} {} {}.{} {} {} {hop}{} {} {} {:.2} {}", it.urgency as u8, it.gist >> 28, p.serial, end(p.from), end(p.to), to.join("/"), p.bytes.len(), it.sendings, route.chance, p.avoid.len())
    }).collect();
    let echo = body.echo.map_or(String::new(), |it| format!("{}/{}x{}{}", it.spot.0, it.sf as u8, it.copies, if it.is_ack { "T" } else { "V" }));
    log("f", format_args!("{who},{},{},{bytes},{},{level},{reserve:.1},{echo},{}", tuning.sf as u8, tuning.channel, body.acks.len(), pieces.join(";")));
}
pub fn arrive(p: &Piece) {
    if is_on() && p.urgency == Urgency::Payment && matches!((p.from, p.to), (End::Relay(_), End::Pocket(..)) | (_, End::Relay(_) | End::Ward(_))) {
        log("a", format_args!("{}.{}", p.gist() >> 28, p.serial));
    }
}
