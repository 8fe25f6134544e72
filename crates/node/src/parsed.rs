//! A whole square hears the same bytes. A driver of many handsets lends them the last message, so that only one parses it.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::bits::Malformed;
use harrow_ledger::papers::Wire;
use harrow_mesh::Atlas;
use harrow_payments::message::Message;

use crate::Handset;

/// The bytes that were last parsed, and what they mean by one atlas's charter.
#[derive(Default)]
pub struct Parsed(Option<Reading>);

struct Reading {
    atlas: Arc<Atlas>,
    bytes: Vec<u8>,
    message: Result<Message, Malformed>,
}

impl Handset {
    /// For that driver, to pass it from one hearer to the next.
    pub fn swap_parsed(&mut self, parsed: &mut Option<Box<Parsed>>) {
        core::mem::swap(&mut self.chassis.parsed, parsed);
    }

    pub(crate) fn parse(&mut self, bytes: &[u8]) -> Result<Message, Malformed> {
        let atlas = &self.chassis.atlas;
        let parse = || Message::from_bytes(bytes, atlas.charter());
        let Some(Parsed(last)) = self.chassis.parsed.as_deref_mut() else { return parse() };
        last.take_if(|last| !Arc::ptr_eq(&last.atlas, atlas) || last.bytes != bytes);
        last.get_or_insert_with(|| Reading { atlas: atlas.clone(), bytes: bytes.into(), message: parse() })
            .message
            .clone()
    }
}
