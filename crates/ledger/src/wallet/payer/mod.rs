//! One member's account, as their device walks along it one number at a time.
//!
//! The device may be an old backup, or one of several with the key, and cannot tell. Four rules make that harmless:
//!
//! - It only ever signs at the first number that it has not seen settled. If that number is in fact taken,
//!   the ward answers with the certificate, and the device moves on by one (`settling.rs`). One that is far behind reads
//!   the history (`catching_up.rs`).
//! - It chooses an order for a direct round only while it holds an [`Epoch`], which takes a certified claim after every start that is not resumed
//!   (`claiming.rs`). So no two devices split such a round.
//! - If the ward is locked on something else, it opens a later round and hears five reports (`rounds.rs`).
//! - Once a request is on disk as pending, only a certificate ends it: a payment, or a void that bears its
//!   id. So a backup that brings the request back also finds out what became of it.
//!
//! Of the member's own handsets only one holds the account (`device.rs`).
//! Where the member may have made a request again on another device, this one asks them (`holding.rs`).
//! A client's repeat of a request that the disk has lost is found in the history (`tracing.rs`).

pub(super) mod again;
mod bypassing;
mod catching_up;
mod claiming;
mod device;
mod holding;
mod leasing;
mod past;
mod rounds;
mod settling;
mod signing;
mod spending;
mod terms;
mod tracing;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Start};
use harrow_charter::keys::{AgreementKey, Secret};
use harrow_charter::{Amount, Charter, MemberId};
use rand::Rng;
use serde::{Deserialize, Serialize};

pub use self::catching_up::CaughtUp;
use self::device::Device;
pub use self::device::DeviceState;
pub(super) use self::device::{TITLES, choose, load_title};
use self::past::{Past, own_rows};
pub use self::rounds::Need;
use self::rounds::Phase;
pub use self::settling::Settled;
pub use self::signing::Verdict;
pub use self::terms::{Inquiry, TakingsBounds};
pub(super) use self::tracing::Trace;
use super::epoch::HeldEpoch;
use super::payments::{Payments, Stage};
use super::receipts::ReceiptTags;
use super::{Binding, Context, Deliveries, Epoch, HistoryReader, Leases, Outcome, Purchase, Receipted};
use crate::papers::{Bypass, Certificate, Nonce, Order, Record};
use crate::rules::{Round, Seq};

pub(super) const ACCOUNTS: Table<MemberId, Account> = Table::new(0x21);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub next: Seq,
    /// All that was paid at the numbers before `next`.
    pub spent: i128,
    /// Whether some other device, or forgotten life, signed the last order.
    pub last_was_foreign: bool,
    /// The certificate of the number before `next`, for witnesses that missed it.
    pub last: Option<Certificate>,
    /// What this device signed at `next`.
    pub signed: Option<Order>,
    /// And at the numbers after that, for the next payments in line, to go in the same batch.
    pub ahead: Vec<Order>,
    /// The last round that it has claimed or opened at `next`.
    pub round: Round,
    /// That of the order before `next`.
    pub epoch: Epoch,
    /// The certificate of its last claim at `next`, for witnesses that missed it.
    pub claimed: Option<Certificate>,
}

impl Account {
    pub(super) fn forget_signed(&mut self) {
        (self.signed, self.ahead) = (None, Vec::new());
    }

    /// The order that the number before `next` was settled by.
    pub fn last_order(&self, member: MemberId) -> Option<&Order> {
        Some(self.last.as_ref()?.order_of(member, self.next.checked_sub(1)?)?.1)
    }
}

/// Sets up the first handset of a member who has never had one. It is then like a backup from the day that the
/// account was opened, and is trusted no further. Without this a handset is blank, and takes the account over.
pub fn open_account(member: MemberId, writes: &mut Writes) {
    ACCOUNTS.put(writes, &member, &Account::default());
}

pub struct Payer {
    member: MemberId,
    /// It is never lent, so all that the member's key signs is signed here.
    secret: Secret,
    /// The device has the member's key, and is not their handset.
    is_guest: bool,
    opening_balance: i128,
    account: Account,
    payments: Payments,
    /// The requests that the member has confirmed since the start.
    confirmed: BTreeSet<RequestId>,
    deliveries: Deliveries,
    /// See [`Payer::found_paid`].
    found: BTreeMap<Seq, Option<RequestId>>,
    past: Past,
    leases: Leases,
    /// While it is catching up.
    reader: Option<HistoryReader>,
    /// While it is tracing requests.
    tracer: Option<HistoryReader>,
    /// How the signed order is being put to the witnesses. `None` until that begins.
    phase: Option<Phase>,
    /// The latest that this device has met.
    bypass: Option<Bypass>,
    /// The last amendment that the account was seen to heed, and its limit.
    heeded: Option<(u32, Amount)>,
    /// The number at which a curb has overtaken the payment that was signed.
    curbed_at: Option<Seq>,
    pub inquiry: Inquiry,
    device: Device,
    /// The claim that awaits its certificate.
    claim: Option<Order>,
    held: HeldEpoch,
    /// The mark of the latest order since the start that stands for no request.
    fence_mark: Option<u32>,
    #[cfg(feature = "lying")]
    skips_claims: bool,
}

impl Payer {
    pub fn load(
        cx: &mut Context,
        member: MemberId,
        secret: Secret,
        is_guest: bool,
        disk: &Disk,
        start: Start,
    ) -> Result<Self, Damaged> {
        let (is_restart, mut held) =
            (start != Start::Founding || is_guest, HeldEpoch::load(member, disk, start)?);
        if !is_restart {
            held.begin(cx.writes, Epoch::First, 0);
        }
        let saved = ACCOUNTS.load::<BTreeMap<_, _>>(disk)?.remove(&member);
        let payments = Payments::load(member, disk)?;
        let bypass = bypassing::load_bypass(member, disk)?;
        let last = saved.iter().flat_map(|it| it.last.iter().chain(&it.claimed));
        let mut shown =
            last.flat_map(|it| it.batch.orders.clone()).chain(bypass.iter().flat_map(Bypass::voted));
        if payments.oldest_first().iter().any(|(_, keyed)| !cx.charter.is_member(keyed.purchase.payee))
            || shown.any(|order| !order.is_listed(cx.charter))
        {
            return Err(ACCOUNTS.damaged());
        }
        let title = match is_restart && saved.is_none() && !is_guest {
            true => choose(member, disk, cx.writes)?,
            false => load_title(member, disk)?,
        };
        let state = match saved {
            _ if held.epoch().is_some() => DeviceState::Current,
            None if payments.first_in_line().is_none() => DeviceState::Blank,
            _ => DeviceState::Claiming,
        };
        let mut payer = Self {
            member,
            is_guest,
            opening_balance: cx.charter.opening_balance(member),
            account: saved.unwrap_or_default(),
            payments,
            confirmed: BTreeSet::new(),
            deliveries: Deliveries::load(member, &secret, disk, cx.charter)?,
            secret,
            found: own_rows(member, catching_up::FOUND.load(disk)?),
            past: Past::load(member, disk)?,
            leases: Leases::load(member, disk, start)?,
            reader: None,
            tracer: None,
            phase: None,
            bypass,
            heeded: terms::load_heeded(member, disk)?,
            curbed_at: None,
            inquiry: Inquiry::default(),
            device: Device::load(member, disk, title, state)?,
            claim: None,
            held,
            fence_mark: None,
            #[cfg(feature = "lying")]
            skips_claims: false,
        };
        payer.review_key(cx);
        payer.drop_baseless_heed(cx.charter);
        Ok(payer)
    }

    /// The charter has changed, and with it perhaps the opening balance, the member's key or a payee's.
    pub fn handle_amendment(&mut self, cx: &mut Context) {
        self.opening_balance = cx.charter.opening_balance(self.member);
        self.deliveries.rekey(&self.secret, cx.charter);
        self.review_key(cx);
    }

    /// Puts a new request in line, or refuses it.
    pub fn key_in(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        purchase: Purchase,
        takings: TakingsBounds,
    ) {
        // Another device may have had takings that only its orders tell of. A void is certified only behind those.
        let is_in_doubt = self.doubts_disk() || self.has_stood_down();
        let is_refused = !is_in_doubt && self.refuses_at_once(&purchase, takings, cx.charter);
        let mark = cx.dice.random();
        let stage = is_refused.then_some(Stage::Done(Outcome::Refused)).or(self.first_stage(&purchase, None));
        let binding = if stage.is_some() || is_in_doubt { Binding::Id } else { self.bind(cx) };
        self.take(cx, request, purchase, mark, binding);
        // A refusal is saved with the request itself, so no backup can hold one without the other.
        if let Some(stage) = stage {
            self.payments.move_to(cx, request, stage);
        }
    }

    fn take(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        purchase: Purchase,
        mark: u32,
        binding: Binding,
    ) {
        assert!(
            purchase.payer == self.member && self.payments.get(request).is_none(),
            "a request is keyed in once"
        );
        self.payments.key_in(cx, request, purchase, mark, binding);
    }

    fn refuses_at_once(&mut self, purchase: &Purchase, takings: TakingsBounds, charter: &Charter) -> bool {
        self.is_surely_refused(purchase.payee, purchase.amount.into(), takings, charter)
            && self.seek_terms_for(self.payments.count(), charter)
            && self.knows_takings_for(self.payments.count(), purchase.payee, charter)
    }

    /// Notes the wish to cancel a request. Says whether the open number now has to be unlocked afresh.
    pub fn release(&mut self, cx: &mut Context, request: RequestId) -> bool {
        let stage = self.payments.get(request).and_then(|keyed| self.stage_for_release(request, keyed));
        let must_unlock = self.payments.ask_release(cx, request) && self.wish() != self.account.signed;
        stage.inspect(|&stage| self.payments.move_to(cx, request, stage));
        if must_unlock {
            self.phase = Some(Phase::Unlocking(None));
        }
        self.rejoin(cx);
        must_unlock
    }

    /// Only a payee's true receipt completes a payment. `None` if the tag is no receipt for anything that is owed.
    pub fn hear_receipt(&mut self, cx: &mut Context, tag: Nonce) -> Option<Receipted> {
        let receipted = self.deliveries.hear_receipt(cx, tag)?;
        if let Some(request) = receipted.request {
            self.payments.move_to(cx, request, Stage::Done(Outcome::Completed));
        }
        Some(receipted)
    }

    /// The signed order, if this is its receipt: the payee has heard the certificate, and this device has missed it.
    pub fn receipted_unseen(&self, tag: Nonce, charter: &Charter) -> Option<Order> {
        let order = self.account.signed?;
        ReceiptTags::of(&order, &self.secret, order.payment()?.0, charter).contains(tag).then_some(order)
    }

    /// Lets go of a delivery, if its payee has left. A member leaves only at a balance of zero, which counted the payment.
    /// Should they come back, the witnesses have kept the certificate.
    pub fn give_up_on_leaver(&mut self, cx: &mut Context, seq: Seq) {
        if self.deliveries.get(&seq).is_some_and(|it| cx.charter.has_left(it.payee))
            && let Some(owed) = self.deliveries.remove(cx, seq)
        {
            match owed.request {
                Some(request) => self.payments.move_to(cx, request, Stage::PayeeLeft),
                None => self.past.forsake(cx, seq),
            }
        }
    }

    fn save(&self, cx: &mut Context) {
        ACCOUNTS.put(cx.writes, &self.member, &self.account);
    }

    /// The half of the member's key that makes tags, and cannot sign.
    pub fn key(&self) -> &AgreementKey {
        &self.secret
    }

    pub fn account(&self) -> &Account {
        &self.account
    }

    pub fn payments(&self) -> &Payments {
        &self.payments
    }

    /// The certificates and links that payees have yet to acknowledge.
    pub fn deliveries(&self) -> &Deliveries {
        &self.deliveries
    }

    /// What shows a witness that the number before the open one is over, and that this device has claimed the open one.
    pub fn last_records(&self) -> impl Iterator<Item = Record> + use<> {
        let bypass =
            || self.bypass.clone().filter(|it| it.0.seq + 1 == self.account.next).map(Record::Bypass);
        let last = self.account.last.clone().map(Record::Certificate).or_else(bypass);
        last.into_iter().chain(self.account.claimed.clone().map(Record::Certificate))
    }
}
