//! Who shares the handset, and which of them a request may read and spend for.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use harrow_charter::{Charter, MemberId};
use harrow_node::Handset;

use super::Problem;
use super::phone_guard::is_selling;
use super::phones::{Actor, Asker};
use crate::driver::Handle;
use crate::names::{Fit, search};
use crate::pins::Pins;
use crate::{Clock, Folder, hold};

pub const SESSION_HEADER: &str = "harrow-session";
/// Whose till a page shows. All handsets have one address, so its phone may since have joined another.
const SELLER_HEADER: &str = "harrow-seller";
const IDLE_HEADER: &str = "harrow-idle";

/// What a handset's handlers share.
pub struct Household {
    pub handle: Handle<Handset>,
    /// As the node had it at the last request.
    pub charter: Mutex<Arc<Charter>>,
    /// Those whose keys are on this handset.
    pub members: Mutex<Vec<MemberId>>,
    /// Each key that a member has had, if they have entered their words since the start. A backup may be sealed with any.
    pub past_seeds: Mutex<BTreeMap<MemberId, Vec<[u8; 32]>>>,
    /// That of the steward's key which was last made at random since the start.
    pub offered_seed: Mutex<BTreeMap<MemberId, [u8; 32]>>,
    pub unkeyed: super::steward::Unkeyed,
    /// Held from the check of a new name until it has been signed for.
    pub naming: tokio::sync::Mutex<()>,
    pub is_guest: bool,
    pub folder: Folder,
    pub clock: Clock,
    pub pins: Mutex<Pins>,
}

impl Household {
    pub(super) fn charter(&self) -> Arc<Charter> {
        hold(&self.charter).clone()
    }

    /// Takes the node's charter. It comes before anything that shows or resolves a name.
    pub(super) async fn catch_up(&self) -> Result<(), Problem> {
        if self.charter().steward().is_some() {
            let latest = self.handle.ask(|turn| turn.node.charter().clone()).await?;
            *hold(&self.charter) = latest;
        }
        Ok(())
    }

    pub(super) fn members(&self) -> Vec<MemberId> {
        hold(&self.members).clone()
    }

    pub(super) fn pins(&self) -> MutexGuard<'_, Pins> {
        hold(&self.pins)
    }

    pub(super) fn name(&self, member: MemberId) -> String {
        self.charter().member(member).name.to_owned()
    }

    /// The member whom the request's `field` names.
    pub(super) fn anyone(&self, field: &str, name: &str) -> Result<MemberId, Problem> {
        let charter = self.charter();
        charter.named(name).ok_or_else(|| {
            let alike = search(charter.directory().map(|(id, member)| (id, member.name)), name);
            let if_new =
                "If they have just joined, press “Ask the network for new members” or run `harrow refresh`";
            let cure = match alike.as_slice() {
                [(fit, _, same), ..] if *fit <= Fit::Letters => format!("write it as {same:?}"),
                [] => format!("check the spelling. {if_new}"),
                [(.., nearest), ..] => format!("give the whole name, such as {nearest:?}. {if_new}"),
            };
            Problem::invalid(format!("{field}: no member is called {name:?}: {cure}"))
        })
    }

    /// The member of this handset whom `field` names. A handset with one member needs no name.
    pub(super) fn resident(&self, field: &str, name: Option<&str>) -> Result<MemberId, Problem> {
        let named = name.map(|name| self.charter().named(name));
        match (named, self.members().as_slice()) {
            (Some(Some(member)), members) if members.contains(&member) => Ok(member),
            (None, &[only]) => Ok(only),
            (_, members) => {
                let names: Vec<_> = members.iter().map(|&own| self.name(own)).collect();
                Err(Problem::invalid(format!(
                    "{field}: name a member of this handset: {}",
                    names.join(" or ")
                )))
            }
        }
    }
}

/// Whom a request acts for: the holder of its session or, without one, whoever has no PIN.
pub struct Caller {
    home: Arc<Household>,
    unlocked: Vec<MemberId>,
    session: Option<MemberId>,
    pub(super) phone: Option<Asker>,
    /// Its phone is paired only to sell, or its page has been left.
    pub(super) sells_only: bool,
}

impl Caller {
    /// Whether a member's things may be shown. It can be sent to the node's thread.
    pub fn sees(&self) -> impl Fn(MemberId) -> bool + Send + use<> {
        let unlocked = self.unlocked.clone();
        move |member| unlocked.contains(&member)
    }

    /// The member whom `field` names, or the only one that it can mean.
    pub fn own(&self, field: &str, name: Option<&str>) -> Result<MemberId, Problem> {
        let member = match (name, self.session) {
            (None, Some(holder)) => holder,
            _ => self.resident(field, name)?,
        };
        self.unlocked.contains(&member).then_some(member).ok_or_else(locked)
    }

    /// The same, for what a guest cannot do.
    pub fn own_at_home(&self, field: &str, name: Option<&str>) -> Result<MemberId, Problem> {
        match self.is_guest {
            true => Err(Problem::invalid("a guest can only pay: do that on the member's own handset")),
            false => self.own(field, name),
        }
    }
}

impl Deref for Caller {
    type Target = Household;

    fn deref(&self) -> &Household {
        &self.home
    }
}

impl FromRequestParts<Arc<Household>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, home: &Arc<Household>) -> Result<Self, Problem> {
        home.catch_up().await?;
        let pins = home.pins();
        let holder = |key: &[u8]| pins.holder(key, pins.uptime_s()).ok_or_else(locked);
        let phone = request.extensions.get::<Asker>().cloned();
        let sells_for = phone.as_ref().and_then(|phone| phone.sells_for);
        let shown =
            request.headers.get(SELLER_HEADER).and_then(|it| form_urlencoded::parse(it.as_bytes()).next());
        let is_elsewhere = |name: &str| match sells_for {
            Some(seller) => home.charter().named(name) != Some(seller),
            None => !request.headers.contains_key(SESSION_HEADER),
        };
        if shown.is_some_and(|(name, _)| is_elsewhere(&name)) {
            let sentence = "this phone no longer reaches that till: join the stall's Wi-Fi again";
            return Err(Problem(StatusCode::LOCKED, sentence.into()));
        }
        let is_left = |key: &[u8]| pins.note_idleness(key, idle_s(&request.headers), pins.uptime_s());
        let sells_only = sells_for.is_some()
            || request.headers.get(SESSION_HEADER).is_some_and(|key| is_left(key.as_bytes()));
        if sells_only && !is_selling(request.uri.path(), request.method == Method::GET) {
            return Err(locked());
        }
        let session = match sells_for {
            Some(seller) => Some(seller),
            None => request.headers.get(SESSION_HEADER).map(|key| holder(key.as_bytes())).transpose()?,
        };
        let is_unlocked = |&own: &MemberId| session.map_or(!pins.has(own), |holder| holder == own);
        let unlocked: Vec<_> = home.members().into_iter().filter(is_unlocked).collect();
        if let [only] = unlocked[..] {
            request.extensions.insert(Actor(only));
        }
        if unlocked.is_empty() {
            Err(locked())
        } else {
            Ok(Self { home: home.clone(), unlocked, session, phone, sells_only })
        }
    }
}

/// How long ago the page that sent a request was touched. What cannot be read counts as long.
pub(super) fn idle_s(headers: &HeaderMap) -> Option<u64> {
    Some(headers.get(IDLE_HEADER)?.to_str().ok().and_then(|it| it.parse().ok()).unwrap_or(u64::MAX))
}

fn locked() -> Problem {
    Problem(StatusCode::LOCKED, "the handset is locked: enter that member's PIN".into())
}
