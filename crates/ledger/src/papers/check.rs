//! A ward's word to one of its own members on their account.
//!
//! Only that member need believe it, so each seat authenticates its own view with a tag under the key that the two share.
//! The tags are XORed into one, as an aggregate MAC. The seats need not agree, and the handset weighs what each said.
//!
//! A view's sums give a balance only with the opening balance that the seat goes by. So a tag also covers the amendments that
//! have changed that, and fails at a handset that lacks one. They are not sent, and cost no airtime.

use alloc::collections::BTreeMap;
use alloc::collections::btree_map::Entry;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::{AgreementKey, PublicKey};
use harrow_charter::{Charter, MemberId};

use super::{Nonce, Seat, Seats, Total, Wire};
use crate::rules::Seq;
use crate::wire_fields;

/// One ward's payments to the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credited {
    pub certified: Total,
    /// Those that have votes, and may have a certificate that the ward has not seen. `None` if it had too many to list.
    pub open: Option<Total>,
}
wire_fields!(Credited { certified, open });

impl Credited {
    /// Every payment that may be final.
    pub fn at_most(&self) -> Option<Total> {
        Some(self.certified + self.open?)
    }
}

impl Default for Credited {
    fn default() -> Self {
        Self { certified: Total::ZERO, open: Some(Total::ZERO) }
    }
}

/// What one seat holds of an account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    pub next: Seq,
    /// Whether the seat has a lock at that number.
    pub is_open: bool,
    /// Of the seat's charter.
    pub edition: u32,
    /// By ward.
    pub credited: Vec<Credited>,
}
wire_fields!(View { next, is_open, edition, credited });

/// The other wards' totals lack nothing that was final so many seconds before the seat learnt of the question. `None` if
/// the seat knows of no such moment.
pub type AgeSecs = Option<u32>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Check {
    pub member: MemberId,
    /// The handset's, so that an old answer cannot pass for a new one.
    pub nonce: Nonce,
    pub views: BTreeMap<Seat, (View, AgeSecs)>,
    pub tag: Nonce,
}

impl Check {
    pub fn new(member: MemberId, nonce: Nonce) -> Self {
        Self { member, nonce, views: BTreeMap::new(), tag: Nonce(0) }
    }

    /// Does nothing if the seat's view is there already.
    pub fn add(&mut self, seat: Seat, view: (View, AgeSecs), key: &AgreementKey, charter: &Charter) {
        if let Entry::Vacant(place) = self.views.entry(seat) {
            place.insert(view);
            self.tag.0 ^= self.tag_of(seat, key, charter.member(self.member).key, charter);
        }
    }

    pub fn is_unanimous(&self) -> bool {
        self.views.values().map(|(view, _)| view).is_sorted_by(|one, next| one == next)
    }

    pub fn is_genuine(&self, members_key: &AgreementKey, charter: &Charter) -> bool {
        let relays = charter.witnesses(self.member);
        let tag = |&seat: &Seat| self.tag_of(seat, members_key, &charter.relay(relays[seat]).key, charter);
        self.views.keys().map(tag).reduce(|sum, tag| sum ^ tag) == Some(self.tag.0)
    }

    fn tag_of(&self, seat: Seat, secret: &AgreementKey, other: &PublicKey, charter: &Charter) -> u32 {
        let (view, age) = &self.views[&seat];
        let mut said = ((self.member, self.nonce), (view.clone(), *age)).to_bytes(charter);
        let moves = charter.opening_amendments(self.member).filter(|&number| number <= view.edition);
        said.extend(moves.flat_map(u32::to_be_bytes));
        Nonce::tag(&secret.shared_with(other, "harrow 2027 check"), &[&charter.id[..], &said].concat()).0
    }
}

/// What a view has that the one before it does not: its number, lock and edition, and each ward's payments that differ.
type Changes = (((Seq, bool), u32), Vec<Option<Credited>>);

impl View {
    fn blank(charter: &Charter) -> Self {
        Self {
            next: 0,
            is_open: false,
            edition: 0,
            credited: alloc::vec![Credited::default(); charter.wards.len()],
        }
    }

    fn changes_from(&self, before: &Self) -> Changes {
        let credited = self.credited.iter().enumerate();
        let changed = credited.map(|(ward, &it)| (before.credited.get(ward) != Some(&it)).then_some(it));
        (((self.next, self.is_open), self.edition), changed.collect())
    }

    fn changed_by(&self, (((next, is_open), edition), changed): Changes) -> Result<Self, Malformed> {
        let credited = self.credited.iter().zip(&changed).map(|(&before, it)| it.unwrap_or(before)).collect();
        (changed.len() == self.credited.len())
            .then_some(Self { next, is_open, edition, credited })
            .ok_or(Malformed)
    }
}

/// Several members' checks, which go round the ward together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checks(pub Vec<Check>);

/// Each seat that has added its view, with the age of its totals.
type Ages = Vec<(Seat, AgeSecs)>;

impl Check {
    fn ages(&self) -> Ages {
        self.views.iter().map(|(&seat, &(_, age))| (seat, age)).collect()
    }

    /// Seats nearly always agree, so a view is written only where it differs from the one before. The ages are written only
    /// if they differ from the `usual` ones.
    fn emit_beside(&self, usual: &Ages, to: &mut Writer, charter: &Charter) {
        ((self.member, self.nonce), (self.tag, self.ages() == *usual)).emit(to, charter);
        if self.ages() != *usual {
            Seats::from_iter(self.views.keys().copied()).emit(to, charter);
            self.views.values().for_each(|(_, age)| age.emit(to, charter));
        }
        let mut before = &View::blank(charter);
        for (view, _) in self.views.values() {
            (view != before).then(|| view.changes_from(before)).emit(to, charter);
            before = view;
        }
    }

    fn parse_beside(mut ages: Ages, from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let ((member, nonce), (tag, are_usual)): (_, (_, bool)) = Wire::parse(from, charter)?;
        if !are_usual {
            let seats = Seats::parse(from, charter)?.iter();
            ages = seats.map(|seat| Ok((seat, Wire::parse(from, charter)?))).collect::<Result<_, _>>()?;
        }
        let (mut views, mut view) = (BTreeMap::new(), View::blank(charter));
        for (seat, age) in ages {
            if let Some(changes) = Wire::parse(from, charter)? {
                view = view.changed_by(changes)?;
            }
            views.insert(seat, (view.clone(), age));
        }
        Ok(Self { member, nonce, views, tag })
    }
}

impl Wire for Check {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.emit_beside(&Ages::new(), to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Self::parse_beside(Ages::new(), from, charter)
    }
}

impl Wire for Checks {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let mut usual = Ages::new();
        for check in &self.0 {
            to.flag(true);
            check.emit_beside(&core::mem::replace(&mut usual, check.ages()), to, charter);
        }
        to.flag(false);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let mut checks = Vec::new();
        while from.flag()? {
            checks.push(Check::parse_beside(
                checks.last().map(Check::ages).unwrap_or_default(),
                from,
                charter,
            )?);
        }
        Ok(Self(checks))
    }
}
