//! Temporary instruments for tuning.
#![allow(clippy::all, clippy::pedantic)]
use alloc::format;
use alloc::vec::Vec;
use harrow_base::radio::Tuning;
use harrow_base::{Duration, count, trace};
use harrow_charter::parcel::Class;
use crate::route::paths::Route;
use crate::wire::Frame;
use crate::{Network, Port};

pub fn took(net: &Network, what: &str, id: u64, from: harrow_charter::SiteId) {
    trace!("{} {}@{} {:06x} from {}", what, match net.role { crate::Role::Relay(r) => format!("r{}", r.0), crate::Role::Handset { id, .. } => format!("h{}", id.0), _ => "guest".into() }, net.site.0, id >> 40, from.0);
}

pub fn sent(net: &Network, frame: &Frame, packets: &[(usize, Option<Route>)], tuning: Tuning, airtime: Duration) {
    let total: usize = packets.iter().map(|(i, _)| net.queue.0[*i].packet.payload.len() + 7).sum();
    let who = || format!("{}@{}", match net.role { crate::Role::Relay(r) => format!("r{}", r.0), crate::Role::Handset { id, .. } => format!("h{}", id.0), _ => "guest".into() }, net.site.0);
    if packets.is_empty() {
        let kind = if frame.acks.is_empty() { "beacon" } else { "ack" };
        if net.is_relay() { count(if frame.acks.is_empty() { "relay beacon frames" } else { "relay ack frames" }, tuning.sf as u32, airtime.as_secs_f64()); }
        trace!("TX {} {:.3} ch{} sf{} {} {:?}", who(), airtime.as_secs_f32(), tuning.channel, tuning.sf as u8, kind, frame.acks.iter().map(|a| a.id).collect::<Vec<_>>());
    }
    for (index, route) in packets {
        let held = &net.queue.0[*index];
        let p = &held.packet;
        let share = airtime.as_secs_f64() * (p.payload.len() + 7) as f64 / total as f64;
        let kind = if p.port != Port::Payments { 0 } else if p.fragment.is_some_and(|f| f.index > 0) { 98 } else { harrow_base::bits::Reader::new(&p.payload).number(2).unwrap_or(99) as u32 };
        if net.is_relay() {
            let name = match (p.port, p.class, held.tries > 0) {
                (Port::Location, ..) => "R location",
                (Port::Texts, Class::Standard, false) => "R text",
                (Port::Texts, Class::Standard, true) => "R text retry",
                (Port::Texts, _, false) => "R text bulk",
                (Port::Texts, _, true) => "R text bulk retry",
                (_, _, false) => "R pay",
                (_, _, true) => "R pay retry",
            };
            count(harrow_base::probe::label_of(&p.payload), p.class as u32, share);
            count(name, p.class as u32 * 100 + kind, share);
        }
        let label = || format!("{}{}{}{}", &format!("{:?}", p.port)[..1], &format!("{:?}", p.class)[..1], kind, p.fragment.map_or("".into(), |f| format!("/{}of{}", f.index, f.count)));
        trace!("TX {} {:.3} ch{} sf{} {} try{} {:06x} len{} d{} c{} via[{}] {:?}->{:?}", who(), share, tuning.channel, tuning.sf as u8, label(), held.tries, held.id >> 40, p.payload.len(), p.detours, p.congestion.0, route.as_ref().map_or(Vec::<alloc::string::String>::new(), |r| r.candidates.iter().map(|s| format!("{}:{:.0}", s.0, net.atlas.best_snr_db(net.site, *s))).collect()).join(","), p.source, (p.destination, harrow_base::probe::label_of(&p.payload)));
    }
}
