//! What goes on the air. Fields are packed most significant bit first, and each type has its `emit` and
//! `parse` side by side. `docs/network.md` lists them.

mod frame;
mod opened;
mod packet;
mod report;
mod seal;

pub use frame::{Ack, AckId, Entry, Frame, Speaker};
use harrow_base::bits::{Malformed, Reader, Writer, width};
use harrow_charter::{Charter, SiteId};
pub use opened::Opened;
pub use packet::{End, Fragment, Packet};
pub use report::{Advertisement, Date, Load, Report};
pub use seal::{FrameKey, TAG_BYTES};

use crate::Atlas;

fn emit_site(to: &mut Writer, site: SiteId, atlas: &Atlas) {
    to.index(site.index(), atlas.site_count());
}

fn parse_site(from: &mut Reader, atlas: &Atlas) -> Result<SiteId, Malformed> {
    Ok(atlas.merged(SiteId::at(from.index(atlas.site_count())?)))
}

/// What is left of a frame after the longest header, and one packet's longest fields.
pub(crate) fn payload_bytes_max(charter: &Charter) -> usize {
    let site = width(charter.capacity().sites);
    let frame = 15 + site;
    let end = 4 + site + width(charter.capacity().handsets).max(16);
    let hop = 5 + site * (Entry::CANDIDATES_MAX + Entry::REPEATERS_MAX) as u32;
    let packet = 10 + 2 * end + 12 + 17 + 11;
    charter.band.max_frame_bytes - TAG_BYTES - (frame + hop + packet).div_ceil(8) as usize
}
