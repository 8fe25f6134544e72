//! What follows from a frame's bytes and the charter alone, whoever hears it. Nodes in one process can share it.

use alloc::vec::Vec;

use super::Frame;
use crate::Atlas;

pub struct Opened<'a> {
    /// A node with another edition of the charter has to open the frame for itself.
    pub(crate) atlas: &'a Atlas,
    /// `None` if its seal or its format is wrong.
    pub(crate) frame: Option<Frame>,
    /// The id of each entry's packet.
    pub(crate) ids: Vec<u64>,
}

impl<'a> Opened<'a> {
    pub fn new(sealed: &[u8], atlas: &'a Atlas) -> Self {
        let frame = Frame::open(sealed, atlas).ok();
        let ids = frame.iter().flat_map(|frame| &frame.entries).map(|entry| entry.packet.id()).collect();
        Self { atlas, frame, ids }
    }
}
