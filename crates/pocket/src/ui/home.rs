//! The balance, the directory, and what is wrong.

use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_member::account::{Funds, payments_of};
use harrow_member::{money, names};
use harrow_node::{Node, Request, Trouble};

use super::form::{Field, Form, Step};
use super::{LIST_LENGTH, Page as Any, age, door, paying, sentence, texts};
use crate::device::{Claim, Device};
use crate::{Style, Tone};

/// From here on the member is asked to delete texts.
const NEARLY_FULL_PERCENT: usize = 85;
const SEARCH_BYTES_MAX: usize = 64;

#[derive(Clone)]
pub enum Page {
    /// The directory, and what to do with the one who is picked.
    Pick(&'static str, fn(MemberId) -> Any),
    Warnings,
    Notices,
    More,
    Erase,
}

impl Page {
    pub fn form(&self, device: &Device, own: MemberId, typed: &str) -> Option<Form> {
        match *self {
            Self::Pick(title, next) => pick(device, own, title, next, typed),
            Self::Warnings => warnings(device, own),
            Self::Notices => notices(device),
            Self::Erase => erase(device),
            Self::More => more(device, own),
        }
    }
}

pub fn home(device: &mut Device, own: MemberId) -> Option<Form> {
    // It may start a check with the witnesses. A handset that cannot save shows the balance all the same.
    let _ = device.ask(|handset, now| {
        handset.note_balance_shown(own, now);
        Ok(())
    });
    let handset = device.handset()?;
    let Funds { balance, pending, room, .. } = Funds::of(handset, own, &payments_of(handset, own));
    let (troubles, unread) = (troubles(device).len(), texts::unread(device, own).len());
    let is_checked = handset.is_balance_checked(own);
    let form = Form::new(&device.name(own))
        .live()
        .styled(
            Style::Figure,
            format!("{} {}", money::show(balance), device.charter().stewardship.currency).trim_end(),
        )
        .when(is_checked, |form| form.soft(format!("{} left to spend", money::show(room))))
        .when(!is_checked, |form| form.styled(Style::Warning, "Not checked yet: it may be wrong"))
        .soft(if pending > 0 { format!("{} pending", money::show(pending)) } else { String::new() })
        .when(troubles > 0, |form| {
            form.tone(Tone::Bad).open(format!("Warnings  ({troubles})"), Any::Home(Page::Warnings))
        })
        .open("Pay", Any::Home(Page::Pick("Pay whom?", |payee| Any::Paying(paying::Page::Amount(payee)))))
        .open(
            if unread > 0 { format!("Texts  ({unread} new)") } else { "Texts".into() },
            Any::Texts(texts::Page::All(0)),
        )
        .open("Payments", Any::Paying(paying::Page::All(0)))
        .when(!handset.notices().is_empty(), |form| {
            form.open("The steward's notices", Any::Home(Page::Notices))
        })
        .open("More", Any::Home(Page::More));
    Some(form.choice("Lock", |_, _| Ok(Step::Session(None))))
}

/// Before anything is typed, it lists those whom the member has paid, the latest first.
fn pick(device: &Device, own: MemberId, title: &str, next: fn(MemberId) -> Any, typed: &str) -> Option<Form> {
    let charter = device.charter();
    let mut found = Vec::new();
    if typed.trim().is_empty() {
        for payee in payments_of(device.handset()?, own).iter().rev().map(|it| it.purchase.payee) {
            found.extend((found.len() < LIST_LENGTH && !found.contains(&payee)).then_some(payee));
        }
    } else {
        let all = charter.directory().filter(|&(id, _)| id != own).map(|(id, member)| (id, member.name));
        found.extend(names::search(all, typed).into_iter().map(|it| it.1).take(LIST_LENGTH));
    }
    let form = Form::new(title).soft("Type part of their name:").field(Field::Text(SEARCH_BYTES_MAX));
    let form = found.into_iter().fold(form, |form, it| form.open(device.name(it), next(it)));
    Some(form.submit(|device, _| {
        device.ask(|handset, now| {
            handset.refresh_charter(now);
            Err("Nobody has that name. If they have just joined, try again in a few minutes.".into())
        })
    }))
}

fn troubles(device: &Device) -> Vec<String> {
    let mut all = Vec::from_iter(device.check_flash().err().map(|why| why.0));
    all.extend(match device.percent_full() {
        100.. => Some("The handset is full, and is off the air until you delete old texts. Nothing is lost: senders keep theirs until then.".into()),
        percent @ NEARLY_FULL_PERCENT.. => Some(format!("The handset is {percent}% full. Delete old texts.")),
        _ => None,
    });
    let lost = "The flash was damaged, and some texts and records are gone. The balance comes back from your witnesses.";
    all.extend(device.profile.has_lost_rows.then(|| lost.into()));
    all.extend(
        (!device.is_radio_answering)
            .then(|| "The radio does not answer. Switch the handset off and on.".into()),
    );
    all.extend(device.handset().into_iter().flat_map(|it| it.troubles(device.now)).filter_map(|it| match it {
        // The handset sets its own clock.
        Trouble::ClockWrong { .. } => None,
        Trouble::KeyRetired { name } => Some(format!("The account of {name} has been moved to a new key. Enter its recovery words again, under More.")),
        Trouble::StoodDown { name } => Some(format!("Another handset has taken over the account of {name}, so this one takes no payments or texts. If nobody in the household set that up, tell the steward.")),
        other => Some(other.to_string()),
    }));
    all
}

fn warnings(device: &Device, own: MemberId) -> Option<Form> {
    let form =
        troubles(device).iter().fold(Form::new("Warnings").live(), |form, it| form.line(format!("{it}\n")));
    let form = form
        .choice("Back", |_, _| Ok(Step::Back))
        .when(device.percent_full() >= NEARLY_FULL_PERCENT, |form| {
            form.open("Delete old texts", Any::Texts(texts::Page::Prune))
        })
        .when(device.handset()?.stood_down().any(|it| it == own), |form| {
            form.choice("Use this handset again", move |device, _| {
                device
                    .ask(|handset, now| handset.handle_request(now, Request::TakeBack(own)).map_err(sentence))
                    .map(|()| Step::Back)
            })
        });
    Some(form.when(device.profile.has_lost_rows, |form| {
        form.choice("I have seen that", |device, _| {
            device.change_profile(Default::default(), |it| it.has_lost_rows = false).map(|()| Step::Back)
        })
    }))
}

fn notices(device: &Device) -> Option<Form> {
    let (handset, form) = (device.handset()?, Form::new("The steward's notices"));
    Some(handset.notices().iter().rev().take(LIST_LENGTH).fold(form, |form, notice| {
        form.soft(age(handset.date(device.now), Time::from_secs(notice.issued_s.into()))).line(&notice.body)
    }))
}

fn more(device: &Device, own: MemberId) -> Option<Form> {
    let claim = Claim { member: own, seed: device.profile.residents.get(&own)?.seed, is_new: false };
    let form = Form::new("More")
        .soft(format!("Member {} of {}", own.0, device.charter().name))
        .soft(format!("Harrow {}, {}% full\n", env!("CARGO_PKG_VERSION"), device.percent_full()))
        .choice("Check my balance", move |device, _| {
            device.ask(|handset, now| {
                handset.check_balance(own, now);
                Ok(Step::Back)
            })
        })
        .open("Change my PIN", Any::Door(door::Page::NewPin(claim, None)))
        .open("Enter a housemate's or new words", door::Page::RECOVER);
    Some(
        form.open("Delete old texts", Any::Texts(texts::Page::Prune))
            .open("Erase this handset", Any::Home(Page::Erase)),
    )
}

fn erase(device: &Device) -> Option<Form> {
    let form = Form::new("Erase this handset")
        .tone(Tone::Bad)
        .line("All of the household's keys and texts go. Each member's 24 words bring back their account, but no texts.")
        .when(!device.handset()?.is_settled(), |form| form.styled(Style::Warning, "A payment or a text is still on its way."))
        .line("Type ERASE to go on:");
    Some(form.field(Field::Text(5)).submit(|device, typed| {
        typed.eq_ignore_ascii_case("erase").then_some(()).ok_or("Nothing was erased.")?;
        device.erase().map(|()| Step::Session(None))
    }))
}
