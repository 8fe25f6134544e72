//! Nobody tells a handset that it has been carried, and nobody tells those who write to it.

use harrow_charter::SiteId;

use crate::Class;
use crate::terrain::{EAST, HAMLET, MARKET, WEST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds};

const WRITER: usize = resident(WEST, 0);
const TRAVELLER: usize = resident(EAST, 0);

fn is_found_at(valley: &mut Valley, spot: SiteId, within_s: u64) -> bool {
    valley.carry(TRAVELLER, spot);
    valley.run(30 * MINUTE);
    let bytes = spot.0.to_be_bytes();
    valley.send(WRITER, address(TRAVELLER), Class::Standard, &bytes);
    valley.run(within_s);
    valley.recipients(&bytes) == [TRAVELLER]
}

#[test]
fn a_handset_is_found_wherever_it_goes() {
    for_seeds(20, |valley| {
        valley.run(10 * MINUTE);
        assert!(is_found_at(valley, MARKET, 10 * MINUTE));
        // A relay that missed the second move sends the parcel to the market, and it waits at home after that.
        assert!(is_found_at(valley, HAMLET, HOUR));
        assert!(is_found_at(valley, EAST, 10 * MINUTE));
    });
}

#[test]
fn a_parcel_follows_a_handset_that_has_just_left() {
    for_seeds(20, |valley| {
        valley.run(10 * MINUTE);
        valley.carry(TRAVELLER, MARKET);
        valley.send(WRITER, address(TRAVELLER), Class::Standard, b"hello");
        valley.run(HOUR);
        assert_eq!(valley.recipients(b"hello"), [TRAVELLER]);
    });
}

#[test]
fn a_handset_that_has_just_been_carried_can_send() {
    for_seeds(20, |valley| {
        valley.run(10 * MINUTE);
        valley.carry(TRAVELLER, MARKET);
        valley.send(TRAVELLER, address(WRITER), Class::Standard, b"hello");
        valley.run(5 * MINUTE);
        assert_eq!(valley.recipients(b"hello"), [WRITER]);
    });
}
