//! Parts of a certificate, in any order and among any false ones, make nothing but that certificate. Enough true ones make it.
#![no_main]

use harrow_base::Start;
use harrow_charter::{Address, MemberId};
use harrow_fuzz::{Cast, Stage, fuzz_cast};
use harrow_ledger::papers::{Batch, Certificate, Deed, Mark, Order, Stamp, Tally, Wire};
use harrow_payments::message::Message;
use harrow_payments::parts::{Broadcast, Broadcasts, Indices, Part};

struct Parts {
    certificate: Certificate,
    parts: Vec<Part>,
    hearer: Broadcasts,
    /// The true parts that have come since the last that made the whole, and how many others.
    heard: (Indices, usize),
}

impl Cast for Parts {
    fn new(stage: &mut Stage, _: Start) -> Self {
        let ward = stage.charter.member(MemberId(0)).ward;
        let deed = Deed::Pay { payee: MemberId(1), amount: ((1 << 52) + 1).try_into().unwrap() };
        let chain = |&payer| {
            (0..4).map(move |seq| Order {
                mark: Some(Mark::new(seq)),
                ..Order::plain(payer, (1 << 31) + seq, deed)
            })
        };
        let orders = stage.charter.ward(ward).members.iter().flat_map(chain).take(20).collect();
        let certificate =
            Certificate { batch: Batch { ward, stamp: Stamp(1), round: 0, orders }, tally: Tally::default() };
        let mut broadcast = Broadcast::new(certificate.clone());
        let parcels = stage.with_turn(|turn| {
            (0..6).for_each(|_| broadcast.send(turn, None, false));
            core::mem::take(&mut turn.effects.parcels)
        });
        let part = |bytes: &[u8]| match Message::from_bytes(bytes, &stage.charter) {
            Ok(Message::CryPart { part, .. }) => part,
            other => panic!("the certificate is too short for parts: {other:?}"),
        };
        let parts = parcels.iter().map(|it| part(&it.bytes)).collect();
        Self { certificate, parts, hearer: Broadcasts::default(), heard: Default::default() }
    }

    fn hear(&mut self, stage: &mut Stage, _: Address, cue: u8, bytes: &[u8]) {
        let genuine = &self.parts[usize::from(cue % Part::INDICES)];
        let mut part = genuine.clone();
        if cue >= 0xc0 {
            let Ok(any) = Part::from_bytes(bytes, &stage.charter) else { return };
            part = Part { name: part.name, ..any };
        } else if cue >= 0x80 {
            part.bytes.iter_mut().zip(bytes).for_each(|(byte, flip)| *byte ^= flip);
        }
        let (held, others) = self.heard;
        self.heard = if part == *genuine { (held.with(part.index), others) } else { (held, others + 1) };
        match self.hearer.hear(Message::CryPart { load: None, part }, &stage.charter) {
            cry @ Message::Cry { .. } => {
                assert_eq!(cry, Message::Cry { certificate: self.certificate.clone(), load: None });
                self.heard = Default::default();
            }
            _ => {
                let held = (0..Part::INDICES).filter(|&index| self.heard.0.contains(index)).count();
                assert!(held < genuine.count.into() || self.heard.1 > 6);
            }
        }
    }
}

fuzz_cast!(Parts);
