//! Making a payment, and how it stands. Only the payee's own receipt turns it green.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_member::account::{State, is_spent, payments_of};
use harrow_member::money;
use harrow_member::requests::Dealings;
use harrow_node::{NOTE_BYTES_MAX, Node, Obstacle, PaidFor, Payment, Purchase, Request, Trouble, Waiting};

use super::form::{Field, Form, Step};
use super::{Page::Paying, age, list, sentence};
use crate::device::{Device, Refusal};
use crate::{Style, Tone};

const AMOUNT_BYTES_MAX: usize = 17;
/// The same sum to the same payee within this long may be a slip.
const REPEAT_SPAN: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub enum Page {
    Amount(MemberId),
    Note(MemberId, Amount),
    Confirm(Purchase),
    /// It is not saved yet, since a relay is being asked about the terms that would refuse it. With the uptime at which that began.
    Keying(RequestId, Purchase, Duration),
    NotMade(String),
    One(RequestId),
    /// Without so many of the newest.
    All(usize),
}

impl Page {
    pub fn form(&self, device: &Device, own: MemberId) -> Option<Form> {
        Some(match self.clone() {
            Self::Amount(payee) => amount(device, payee),
            Self::Note(payee, amount) => {
                let form = Form::new("What for?").line("A note for the two of you, or nothing:");
                form.field(Field::Text(NOTE_BYTES_MAX)).submit(move |_, typed| {
                    let (note, paid_for) = (typed.trim().into(), PaidFor::Anything);
                    Ok(Step::Push(Paying(Self::Confirm(Purchase {
                        payer: own,
                        payee,
                        amount,
                        note,
                        paid_for,
                    }))))
                })
            }
            Self::Confirm(purchase) => confirm(device, purchase)?,
            Self::Keying(_, purchase, _) => {
                terms(Form::new("Not made yet").tone(Tone::Waiting).live(), device, &purchase)
                    .line("Asking a relay whether you may spend that.")
            }
            Self::NotMade(why) => {
                Form::new("Not made").tone(Tone::Bad).line(why).choice("Home", |_, _| Ok(Step::Back))
            }
            Self::One(request) => {
                one(device, device.handset()?.payments().into_iter().find(|it| it.request == request)?)
            }
            Self::All(skipped) => all(device, own, skipped)?,
        })
    }

    /// The page that takes this one's place by itself.
    pub fn advance(&self, device: &mut Device) -> Option<Self> {
        let Self::Keying(request, purchase, began) = self else { return None };
        let waited = Some(device.uptime - *began);
        key_in(device, *request, purchase, waited).unwrap_or_else(|why| Some(Self::NotMade(why.0)))
    }
}

/// `None` while the terms are being checked.
fn key_in(
    device: &mut Device,
    request: RequestId,
    purchase: &Purchase,
    waited: Option<Duration>,
) -> Result<Option<Page>, Refusal> {
    device.check_room()?;
    // No relay hears a retired key, so the payment would stay pending for good.
    let retired = Trouble::KeyRetired { name: device.name(purchase.payer) };
    device.ask(|handset, now| {
        if handset.troubles(now).contains(&retired) {
            return Err("Your account has a new key. Enter your words again, under More.".into());
        }
        let dealings = Dealings::behind(handset, now, purchase);
        if let Some(closed) = dealings.and_then(|it| it.request_for(purchase)?.closed) {
            return Err(sentence(closed));
        }
        let Some(terms) = handset.check_terms(now, request, purchase, waited) else { return Ok(None) };
        handset.pay(now, request, purchase.clone(), terms).map_err(sentence)?;
        Ok(Some(Page::One(request)))
    })
}

fn amount(device: &Device, payee: MemberId) -> Form {
    let form = Form::new("How much?")
        .line(format!("To {}", device.name(payee)))
        .field(Field::Text(AMOUNT_BYTES_MAX));
    form.submit(move |_, typed| {
        let amount = Amount::try_from(money::parse(typed.trim()).map_err(sentence)?).map_err(sentence)?;
        (amount > Amount::ZERO).then_some(()).ok_or("Give a sum above nothing.")?;
        Ok(Step::Push(Paying(Page::Note(payee, amount))))
    })
}

fn terms(form: Form, device: &Device, purchase: &Purchase) -> Form {
    form.styled(Style::Figure, money::show(purchase.amount))
        .line(format!("to {}", device.name(purchase.payee)))
        .when(!purchase.note.is_empty(), |form| form.soft(&purchase.note))
}

fn confirm(device: &Device, purchase: Purchase) -> Option<Form> {
    let is_like = |it: &Payment| {
        let is_recent = State::of(it).is_paid() && device.now.since(it.keyed_at) < REPEAT_SPAN;
        it.purchase.payment() == purchase.payment() && (is_recent || State::of(it) == State::Pending)
    };
    let form = terms(Form::new("Pay this?"), device, &purchase).line("");
    let dealings = Dealings::behind(device.handset()?, device.now, &purchase);
    let doubt = if payments_of(device.handset()?, purchase.payer).iter().any(is_like) {
        Some("You have a payment like it already. This would be another.")
    } else {
        let paid_by_name_at = dealings.and_then(|it| it.request_for(&purchase)?.paid_by_name_at);
        paid_by_name_at
            .map(|_| "You have paid them this sum by name since they asked. That may have settled it.")
    };
    let form = form.when(doubt.is_some(), |form| {
        form.styled(Style::Warning, doubt.unwrap_or_default())
            .choice("Do not pay", |_, _| Ok(Step::Root(Paying(Page::All(0)))))
    });
    Some(form.choice("Pay", move |device, _| {
        let (request, began) = (device.fresh_id(), device.uptime);
        let page = key_in(device, request, &purchase, None)?;
        Ok(Step::Root(Paying(page.unwrap_or(Page::Keying(request, purchase, began)))))
    }))
}

fn verdict(payment: &Payment) -> (Tone, &'static str) {
    match (State::of(payment), payment.waiting) {
        (State::Pending, Some(Waiting::Receipt)) => (Tone::Waiting, "Pending, not confirmed yet"),
        (State::Pending, Some(Waiting::Confirmation)) => (Tone::Waiting, "Held, not paid yet"),
        (State::Pending, _) => (Tone::Waiting, "Pending, not paid yet"),
        (State::Completed, _) => (Tone::Good, "Paid"),
        (State::Refused, _) => (Tone::Bad, "Refused, not paid"),
        (State::Released, _) => (Tone::Plain, "Cancelled, not paid"),
        (State::Lapsed, _) => (Tone::Plain, "Too old to trace"),
        (State::Unreceipted, _) => (Tone::Plain, "Paid, not confirmed"),
    }
}

fn reason(payment: &Payment) -> String {
    if let Some(Obstacle::Funds { left }) = payment.obstacle {
        return format!("You had {} left to spend. No money has moved.", money::show(left));
    }
    String::from(match (payment.waiting, payment.obstacle) {
        (Some(Waiting::Receipt), _) => "The money is theirs. They have yet to confirm it.",
        (Some(Waiting::PayeeLeft), _) => "The money has moved, but they left without confirming it.",
        (Some(Waiting::Lapsed | Waiting::LapsedUnpaid), _) => {
            "It will not be paid now. Ask them whether it was paid then."
        }
        (Some(_), _) if payment.is_release_asked && payment.is_unsigned => {
            "You have asked to cancel, and it will not be paid."
        }
        (Some(_), _) if payment.is_release_asked => {
            "You have asked to cancel. It may still be paid, so wait."
        }
        (Some(Waiting::InLine), _) => "It is behind an earlier payment of yours.",
        (Some(Waiting::Market), _) => "The market is too busy. It will go by itself, perhaps in hours.",
        (Some(Waiting::Funds | Waiting::Unlocking), _) => {
            "Asking your witnesses how things stand. Do not pay again."
        }
        (Some(Waiting::Witnesses), _) => "Waiting for five witnesses to sign. Do not pay again.",
        (Some(Waiting::Terms), _) => "It will probably be refused. If you settle up otherwise, cancel it.",
        (Some(Waiting::Steward), _) => "Nothing can be paid until the steward gives you a new key.",
        (Some(Waiting::Confirmation), _) => "Another handset may have paid it. Ask them, and then choose.",
        (None, Some(Obstacle::Frozen)) => "The steward had frozen your key. No money has moved.",
        (None, Some(_)) => "One of you is leaving the exchange. No money has moved.",
        (None, None) if is_spent(payment) && payment.is_release_asked => {
            "It was too late to cancel. They have confirmed it."
        }
        (None, None) if is_spent(payment) => "They have confirmed it.",
        (None, None) => "No money has moved.",
    })
}

fn one(device: &Device, payment: Payment) -> Form {
    let ((tone, title), request) = (verdict(&payment), payment.request);
    let is_pending = State::of(&payment) == State::Pending;
    let say = |word: fn(RequestId) -> Request| {
        move |device: &mut Device, _: &str| {
            device
                .ask(|handset, now| handset.handle_request(now, word(request)).map_err(sentence))
                .map(|()| Step::Stay)
        }
    };
    let cancel = if payment.is_unsigned { "Cancel it" } else { "Try to cancel" };
    terms(Form::new(title).tone(tone).when(is_pending, Form::live), device, &payment.purchase)
        .soft(format!("Made: {}", age(device.now, payment.keyed_at)))
        .line(reason(&payment))
        .choice("Done", |_, _| Ok(Step::Back))
        .when(payment.waiting == Some(Waiting::Confirmation), |form| {
            form.choice("It is still owed: pay it", say(Request::Confirm))
        })
        .when(is_pending && !is_spent(&payment) && !payment.is_release_asked, |form| {
            form.choice(cancel, say(Request::Release))
        })
}

enum Line<'a> {
    Made(&'a Payment),
    /// With whom, how much came in, and a remark.
    Other(MemberId, i128, &'static str),
}

fn all(device: &Device, own: MemberId, skipped: usize) -> Option<Form> {
    let (handset, now) = (device.handset()?, device.now);
    let (payments, today) = (payments_of(handset, own), handset.date(now));
    let mut lines: Vec<(Time, Line)> = payments.iter().map(|it| (it.keyed_at, Line::Made(it))).collect();
    let takings = handset.held_takings().into_iter().map(|held| &held.taking).filter(|it| it.payee == own);
    lines.extend(takings.map(|it| (it.received_at, Line::Other(it.payer, it.amount.into(), "Received"))));
    lines.extend(handset.past_payments(own).into_iter().filter_map(|(order, date)| {
        let (payee, amount) = order.payment()?;
        Some((now - today.since(date), Line::Other(payee, -i128::from(amount), "From another handset")))
    }));
    // A clock that has been set must not hide what is pending.
    lines.sort_by_key(|(at, line)| (matches!(line, Line::Made(it) if State::of(it) == State::Pending), *at));

    let form = Form::new("Payments").when(lines.is_empty(), |form| form.soft("There are none yet."));
    let add = |form: Form, (at, line)| {
        let label = |with, sum: i128, remark| {
            let sign = if sum > 0 { "+" } else { "" };
            format!("{sign}{} {}\n  {remark}, {}", money::show(sum), device.name(with), age(now, at))
        };
        match line {
            Line::Made(it) => {
                let label = label(it.purchase.payee, -i128::from(it.purchase.amount), verdict(it).1);
                form.open(label, Paying(Page::One(it.request)))
            }
            Line::Other(with, sum, remark) => {
                form.open(label(with, sum, remark), super::Page::Texts(super::texts::Page::With(with, 0)))
            }
        }
    };
    Some(list(form.live(), (lines.into_iter().rev(), skipped), add, |skipped| Paying(Page::All(skipped))))
}
