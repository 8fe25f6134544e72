//! Temporary instruments for tuning.
#![allow(clippy::all, clippy::pedantic)]
use harrow_base::radio::Tuning;
use harrow_base::{Duration, count};
use crate::route::paths::Route;
use crate::wire::{End, Frame};
use crate::{Network, Port};

pub fn sent(net: &Network, frame: &Frame, packets: &[(usize, Option<Route>)], tuning: Tuning, airtime: Duration) {
    let (atlas, s, sf) = (&*net.atlas, airtime.as_secs_f64(), tuning.sf as u32);
    harrow_base::trace!("F {} {} {} {} {:?} {:?}", net.site.0, net.is_relay(), tuning.channel, sf, frame.acks.iter().map(|a| a.id.0).collect::<alloc::vec::Vec<_>>(), frame.entries.iter().filter(|e| !e.candidates.is_empty()).map(|e| [crate::wire::AckId::of(e.packet.id(), net.site, e.packet.detours).0 as u64, e.packet.id() >> 30, e.candidates[0].0 as u64, e.packet.port as u64]).collect::<alloc::vec::Vec<_>>());
    if !net.is_relay() { count(if packets.is_empty() { "T handset acks" } else { "T handset data" }, sf, s); }
    let per_bit = (net.airtime_of(tuning.sf, 1600) - net.airtime_of(tuning.sf, 160)).as_secs_f64() / 1440.0;
    let mut rest = s;
    for ((index, route), entry) in packets.iter().zip(&frame.entries) {
        let (held, share) = (&net.queue.0[*index], entry.bits(atlas) as f64 * per_bit);
        let p = &held.packet;
        rest -= share;
        let kind = match (p.port, p.source, p.destination) {
            (Port::Texts, End::Handset(a, _), End::Handset(b, _)) if p.fragment.is_none() => {
                let mut r = harrow_base::bits::Reader::new(&p.payload);
                for h in [a, b] { r.index(atlas.charter().handset(h).members.len()).ok(); }
                match r.fixed(4).unwrap_or(0) { 0..8 => 0, 8..12 => 1, it => it as u32 - 10 }
            }
            (Port::Texts, ..) => 6,
            (Port::Location, ..) => 7,
            _ => 8,
        };
        if held.came_from.is_none() && held.sent.is_empty() { count("T born", kind, p.payload.len() as f64); }
        if !net.is_relay() { count("T handset try", held.tries.min(6), share); continue; }
        count("T kind", kind, share);
        if kind == 8 { continue; }
        count("T header", 0, share - 8.0 * p.payload.len() as f64 * per_bit);
        count("T detours", p.detours.min(6).into(), share);
        let Some(route) = route else { continue };
        let first = route.candidates[0];
        count(if atlas.is_relay(first) { "T to relay try" } else if p.destination.spot() != Some(first) { "T to crowd try" } else if atlas.is_market(first) { "T to market try" } else { "T to last try" }, held.tries.min(5), share);
    }
    if !net.is_relay() { return; }
    let acks = frame.acks.iter().map(|it| if it.repeater.is_some() { 24.0 } else { 16.0 }).sum::<f64>() * per_bit;
    let report = if frame.report.is_some() { 180.0 * per_bit } else { 0.0 };
    count("T riding acks", 0, acks);
    count("T reports", 0, report);
    count(if !packets.is_empty() { "T overhead data" } else if frame.acks.is_empty() { "T overhead beacon" } else { "T overhead ack" }, sf, rest - acks - report);
    count("T total", sf, s);
    harrow_base::trace!("Q {} level {} held {} ready {} n {} acks {} s {:.3} sf{}", net.site.0, net.radio.load.level, net.queue.0.len(), net.queue.0.iter().filter(|h| h.tries == 0).count(), packets.len(), frame.acks.len(), s, sf);
}
