//! A storm in a ward of over a hundred members. Only so large a ward shares claims, and its scrubs are so rare that
//! a restarted handset's balance rests on summaries alone.

use harrow_scenario::Draft;
use harrow_scenario::draft::{HandsetRow, MemberRow};
use harrow_scenario::draw::STALLHOLDER;

/// A storm lasts so many times as long, so that its faults meet the hourly appointments for claims.
pub const STRETCH: u32 = 6;
const HOUSEHOLDS: usize = 25;
const HOUSEHOLD_MEMBERS: usize = 4;

/// They live beside the stallholder, and neither trade nor fail. So the storm's faults fall as thickly as without them.
pub fn add_bystanders(draft: &mut Draft) {
    for household in 0..HOUSEHOLDS {
        let (handset, home) = (format!("house{household}"), draft.handsets[STALLHOLDER].home.clone());
        draft.members.extend((0..HOUSEHOLD_MEMBERS).map(|place| MemberRow {
            member: format!("bystander{household}-{place}"),
            handset: handset.clone(),
            credit_limit: 0,
        }));
        draft.handsets.push(HandsetRow { handset, home });
    }
}
