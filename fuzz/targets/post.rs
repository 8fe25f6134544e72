//! The post's parcels, with half of all tags let through, heard by a household that is writing too.
#![no_main]

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, RequestId, Start};
use harrow_charter::{Address, HandsetId, MemberId, Tenancy, Tenure};
use harrow_fuzz::{Cast, Stage, VALLEY, fuzz_cast, household};
use harrow_post::{Post, Text};
use rand::{Rng, SeedableRng};

struct Household(Post);

impl Cast for Household {
    fn new(stage: &mut Stage, start: Start) -> Self {
        let (members, dice) = (household(HandsetId(0)), Dice::from_rng(&mut stage.dice));
        let holds = |_| Tenancy::Holds(Tenure::default());
        Self(
            Post::new(VALLEY.charter.clone(), &members, holds, &Disk::new(), start, dice, stage.now).unwrap(),
        )
    }

    fn hear(&mut self, stage: &mut Stage, from: Address, cue: u8, bytes: &[u8]) {
        let (Self(post), now) = (self, stage.now);
        if stage.dice.random_ratio(1, 100) {
            let text =
                Text { sender: MemberId(0), recipient: MemberId(u32::from(cue % 8)), body: "Hello".into() };
            post.write(now, RequestId(stage.dice.random()), text).ok();
        }
        post.handle_parcel(now, from, bytes, (cue % 3 > 0).then(|| Duration::from_secs(cue.into())));
        if stage.is_due(post.poll_timeout()) {
            post.handle_timeout(now);
        }
        post.take_effects().parcels.into_iter().for_each(|parcel| stage.note_said(parcel.bytes));
    }
}

fuzz_cast!(Household);
