//! How a handset comes by its members' keys, and guards them.

use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;

use harrow_base::disk::Writes;
use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Move, Slip};
use harrow_charter::{Charter, MemberId};
use harrow_member::joining::{HANDSET_ADDRESS, admitted, application_path, packed};
use harrow_node::{continuity, latest_charter, open_account};

use super::profile::{Applicant, Pin, Plea, Resident};
use super::{Device, Refusal};

/// A key that the charter lists, and that waits for its PIN.
#[derive(Clone, Copy, PartialEq)]
pub struct Claim {
    pub member: MemberId,
    pub seed: [u8; 32],
    /// Its words were made here, so no other handset has had the account.
    pub is_new: bool,
}

impl Device {
    /// Takes in the amendments that have been fetched, and sees whether one admits the applicant.
    pub(super) fn look_for_admission(&mut self) {
        if let Some(later) = latest_charter(&self.fetched, &Pairings, [self.store.rows()]) {
            self.fetched = Arc::new(later);
        }
        self.admission = self.profile.applicant.as_ref().and_then(|it| {
            let member = admitted(&it.seed, it.recovery, self.charter())?;
            Some(Claim { member, seed: it.seed, is_new: matches!(it.plea, Plea::Admit(_)) })
        });
    }

    /// `name` is a newcomer's. Without it, they say that they were admitted since the handset's charter was made.
    pub fn apply(&mut self, words: &Words, name: Option<&str>) -> Result<(), Refusal> {
        let path = |name| application_path(name, self.charter().edition(), &words.apply().to_slip());
        let plea = name
            .map_or(Plea::Nothing, |name| Plea::Admit(format!("https://{HANDSET_ADDRESS}{}", path(name))));
        self.set_applicant(Some(Applicant {
            seed: words.seed(0),
            recovery: words.fingerprint(),
            plea,
            number: None,
        }))
    }

    /// The relays hear the new key only once the steward has moved the account to it.
    pub fn ask_for_move(&mut self, member: MemberId, words: &Words) -> Result<(), Refusal> {
        let generation = self.charter().generation(member) + 1;
        let slip = Move::sign(member, generation, words, self.charter()).to_slip();
        let (seed, recovery, plea) =
            (words.seed(generation), words.fingerprint(), Plea::Move(packed(&slip), member));
        self.set_applicant(Some(Applicant { seed, recovery, plea, number: None }))
    }

    pub fn set_applicant(&mut self, applicant: Option<Applicant>) -> Result<(), Refusal> {
        self.change_profile(Writes::default(), |profile| profile.applicant = applicant)?;
        self.restart();
        Ok(())
    }

    /// A member who is here already only gets a new PIN, unless their account has been moved to a new key.
    pub fn settle(&mut self, Claim { member, seed, is_new }: Claim, pin: &str) -> Result<(), Refusal> {
        self.check_household(member)?;
        let pin = Pin::new(pin, self.board.entropy()).ok_or("A PIN has 4 to 12 digits.")?;
        let is_other_key = self.profile.residents.get(&member).is_none_or(|it| it.seed != seed);
        let mut writes = Writes::default();
        if is_other_key {
            continuity::break_off(&mut writes);
        }
        if is_new && is_other_key {
            open_account(member, &mut writes);
        }
        self.change_profile(writes, |profile| {
            profile.residents.insert(member, Resident { seed, pin });
            profile.applicant = None;
        })?;
        if is_other_key {
            self.restart();
        }
        Ok(())
    }

    pub fn check_household(&self, member: MemberId) -> Result<(), Refusal> {
        let household = |own: MemberId| self.charter().members.get(own.index()).map(|it| it.handset);
        let is_stranger = self.profile.residents.keys().any(|&other| household(other) != household(member));
        if is_stranger {
            Err(format!("{} is of another household.", self.name(member)).into())
        } else {
            Ok(())
        }
    }

    pub fn check_pin(&mut self, member: MemberId, guess: &str) -> Result<(), Refusal> {
        let resident = self.profile.residents.get_mut(&member).ok_or("That member has no key here.")?;
        let wait = |left_s: u64| format!("Too many wrong PINs. Try again in {} min.", left_s.div_ceil(60));
        let is_right;
        (is_right, resident.pin) = resident.pin.guess(guess, self.uptime.as_secs()).map_err(wait)?;
        // A flash that has failed cannot count guesses, but its handset can then only be read.
        let _ = self.change_profile(Writes::default(), |_| ());
        if is_right { Ok(()) } else { Err("That is not the PIN.".into()) }
    }

    /// With every amendment that the handset has.
    pub fn charter(&self) -> &Charter {
        self.handset().map_or(&self.fetched, |handset| handset.charter())
    }

    pub fn name(&self, member: MemberId) -> String {
        let is_listed = member.index() < self.charter().members.len();
        if is_listed { self.charter().member(member).name.into() } else { format!("Member {}", member.0) }
    }
}
