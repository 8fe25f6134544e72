//! Members and their handsets, as a charter holds them and as it shows them.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::keys::PublicKey;
use crate::roster::Row;
use crate::{Amount, HandsetId, MemberId, SiteId, WardId};

#[derive(Clone, Debug, Deserialize)]
pub struct MemberRow {
    pub name: String,
    pub handset: HandsetId,
    pub credit_limit: Amount,
    pub ward: WardId,
    pub key: PublicKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Member<'a> {
    pub name: &'a str,
    pub handset: HandsetId,
    pub credit_limit: Amount,
    pub ward: WardId,
    pub key: &'a PublicKey,
}

impl From<Member<'_>> for MemberRow {
    fn from(Member { name, handset, credit_limit, ward, key }: Member) -> Self {
        Self { name: name.into(), handset, credit_limit, ward, key: key.clone() }
    }
}

impl Row for MemberRow {
    type View<'a> = Member<'a>;

    #[inline]
    fn view(&self) -> Member<'_> {
        let Self { ref name, handset, credit_limit, ward, ref key } = *self;
        Member { name, handset, credit_limit, ward, key }
    }

    fn emit(Member { name, handset, credit_limit, ward, key }: Member) -> Vec<u8> {
        let rest = (name, handset, credit_limit, ward);
        postcard::to_extend(&rest, key.as_bytes().to_vec()).expect("a member is plain data")
    }

    fn parse(bytes: &[u8]) -> Option<Member<'_>> {
        let (key, rest) = PublicKey::ref_from_prefix(bytes).ok()?;
        let (name, handset, credit_limit, ward) = postcard::from_bytes(rest).ok()?;
        Some(Member { name, handset, credit_limit, ward, key })
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct HandsetRow {
    pub name: String,
    pub home: SiteId,
    pub members: Vec<MemberId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Handset<'a> {
    pub name: &'a str,
    pub home: SiteId,
    /// The household, in the order in which they joined it.
    pub members: &'a [MemberId],
}

impl From<Handset<'_>> for HandsetRow {
    fn from(Handset { name, home, members }: Handset) -> Self {
        Self { name: name.into(), home, members: members.into() }
    }
}

impl Row for HandsetRow {
    type View<'a> = Handset<'a>;

    #[inline]
    fn view(&self) -> Handset<'_> {
        Handset { name: &self.name, home: self.home, members: &self.members }
    }

    fn emit(Handset { name, home, members }: Handset) -> Vec<u8> {
        let household = [(members.len() as u32).as_bytes(), members.as_bytes()].concat();
        postcard::to_extend(&(name, home), household).expect("a handset is plain data")
    }

    fn parse(bytes: &[u8]) -> Option<Handset<'_>> {
        let (count, rest) = u32::read_from_prefix(bytes).ok()?;
        let (members, rest) = <[MemberId]>::ref_from_prefix_with_elems(rest, count as usize).ok()?;
        let (name, home) = postcard::from_bytes(rest).ok()?;
        Some(Handset { name, home, members })
    }
}
