//! What a newcomer shows the steward, and how they know that they have been admitted.

use alloc::format;
use alloc::string::String;
use core::net::Ipv4Addr;

use harrow_charter::keys::{Fingerprint, Secret};
use harrow_charter::{Charter, MemberId};

/// Every Linux handset has this address on its own Wi-Fi. A link to it therefore opens the pages of whichever
/// handset the phone is joined to.
pub const HANDSET_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 168, 72, 1);

/// What follows the handset's address in an application's link.
pub fn application_path(name: &str, edition: u32, slip: &str) -> String {
    let name: String = form_urlencoded::byte_serialize(name.as_bytes()).collect();
    format!("/#/admit?name={name}&edition={edition}&application={}", packed(slip))
}

/// The same slip for a QR code, which packs capitals and digits more tightly than small letters.
pub fn packed(slip: &str) -> String {
    let (kind, digits) = slip.split_once(':').unwrap_or_default();
    format!("{kind}:{}", digits.to_uppercase())
}

/// The member who has the key of this seed. A charter that lets other words move the account is not one to join.
pub fn admitted(seed: &[u8; 32], recovery: Fingerprint, charter: &Charter) -> Option<MemberId> {
    let key = Secret::from_seed(seed).enrol().key;
    let (member, _) = charter.directory().find(|(_, member)| *member.key == key)?;
    (charter.stewardship.recovery.get(member) == Some(recovery)).then_some(member)
}
