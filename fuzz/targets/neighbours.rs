//! The bulletin's frames, urgent calls and groups' headings, heard by a household that posts and calls too.
#![no_main]

use harrow_base::disk::{Disk, Writes};
use harrow_base::{Dice, Start};
use harrow_charter::{Address, MemberId};
use harrow_fuzz::{Cast, Credulous, Stage, fuzz_cast, member_secret};
use harrow_member::groups::Group;
use harrow_node::bulletin::{self, Air, Bulletin, Kind};
use harrow_node::calls::{self, Calls};
use harrow_node::Text;
use rand::SeedableRng;

const OWN: MemberId = MemberId(0);
const WARDEN: MemberId = MemberId(3);

/// The two hear each other's calls and replies by way of the echoes.
struct Neighbours(Bulletin, [(MemberId, harrow_charter::keys::Secret, Calls); 2]);

impl Cast for Neighbours {
    fn new(stage: &mut Stage, _: Start) -> Self {
        let (dice, Stage { charter, now, .. }) = (Dice::from_rng(&mut stage.dice), &*stage);
        let calls = |own| (own, member_secret(own), Calls::new(charter, &[own], &Disk::new(), *now).unwrap());
        Self(Bulletin::new(charter, OWN, &Disk::new(), dice, *now).unwrap(), [OWN, WARDEN].map(calls))
    }

    fn hear(&mut self, stage: &mut Stage, _: Address, cue: u8, bytes: &[u8]) {
        let (Self(bulletin, households), now, charter) = (self, stage.now, &stage.charter);
        let (air, date) = ([Air::Free, Air::Busy, Air::Crowd, Air::Taken][usize::from(cue % 4)], Some(now));
        let (verifier, writes) = (&Credulous, &mut Writes::default());
        let turn = &mut bulletin::Turn { now, date, air, frame_bytes: 170, charter, verifier, writes };
        let body = String::from_utf8_lossy(bytes).into_owned();
        if cue == 255 {
            bulletin.post(turn, (OWN, &households[0].1), Kind::Talk, 7, body.clone()).ok();
        }
        bulletin.handle_frame(turn, bytes);
        let mut said = Vec::from_iter((bulletin.poll_timeout() <= now).then(|| bulletin.handle_timeout(turn)).flatten());
        for (own, secret, calls) in households {
            let (keys, (writes, parcels)) = (&|it| (it == *own).then_some(&*secret), Default::default());
            let mut turn = calls::Turn { now, date, charter, keys, writes, parcels };
            if cue == 254 && calls.set_wardens(&mut turn, *own, [WARDEN].into()).is_ok() {
                calls.call(&mut turn, *own, now.as_secs(), body.clone()).ok();
            }
            calls.handle_parcel(&mut turn, bytes);
            calls.handle_timeout(&mut turn);
            said.extend(turn.parcels.into_iter().map(|it| it.bytes));
        }
        said.into_iter().for_each(|bytes| stage.note_said(bytes));
        let text = Text { sender: OWN, recipient: WARDEN, body };
        assert!(Group::read(&text).is_none_or(|(group, words)| group.text(OWN, WARDEN, words) == text));
    }
}

fuzz_cast!(Neighbours);
