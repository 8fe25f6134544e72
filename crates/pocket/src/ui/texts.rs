//! Reading, writing and deleting texts, and paying the requests among them.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_charter::{Amount, MemberId};
use harrow_member::groups::Group;
use harrow_member::money;
use harrow_member::requests::{Asked, Dealings, Standing};
use harrow_node::{BODY_BYTES_MAX, Heading, OutboxEntry, PaidFor, Post, Purchase, Request, Text, TextFolder};

use super::form::{Field, Form, Step};
use super::{Page as Any, Page::Texts, age, home, list, paying, sentence};
use crate::Style;
use crate::device::{Device, Refusal};
use crate::view::clip;

/// So many are deleted at a time to make room.
const PRUNED: usize = 200;

#[derive(Clone, Copy)]
pub enum Page {
    /// The conversations, without so many of the latest.
    All(usize),
    With(MemberId, usize),
    Received(u64),
    Sent(RequestId),
    Write(MemberId),
    Prune,
}

impl Page {
    pub fn form(self, device: &mut Device, own: MemberId) -> Option<Form> {
        match self {
            Self::All(skipped) => all(device, own, skipped),
            Self::With(peer, skipped) => conversation(device, own, peer, skipped),
            Self::Received(number) => received(device, own, number),
            Self::Sent(request) => sent(device, own, request),
            Self::Write(peer) => Some(write(device, own, peer)),
            Self::Prune => prune(device, own),
        }
    }
}

fn post(device: &Device) -> Option<&Post> {
    device.handset()?.post()
}

pub fn unread(device: &Device, own: MemberId) -> Vec<Heading> {
    let is_unread = |it: &Heading| it.own == own && it.id >= device.first_unread(own, it.peer);
    post(device).map(|post| post.received(is_unread)).unwrap_or_default()
}

fn all(device: &Device, own: MemberId, skipped: usize) -> Option<Form> {
    let (post, mut latest) = (post(device)?, BTreeMap::<_, (usize, _)>::new());
    for it in post.received(|it| it.own == own).into_iter().chain(post.sent(|it| it.own == own)) {
        let (_, at) = latest.entry(it.peer).or_default();
        *at = it.at.max(*at);
    }
    unread(device, own).iter().for_each(|it| latest.entry(it.peer).or_default().0 += 1);
    let mut peers = Vec::from_iter(latest);
    peers.sort_by_key(|&(_, (unread, at))| (unread > 0, at));
    let add = |form: Form, (peer, (unread, at))| {
        let remark = if unread > 0 { format!("{unread} new") } else { age(device.now, at) };
        form.open(format!("{}  ({remark})", device.name(peer)), Texts(Page::With(peer, 0)))
    };
    let form =
        list(Form::new("Texts").live(), (peers.into_iter().rev(), skipped), add, |it| Texts(Page::All(it)));
    Some(form.open(
        "Write to someone",
        Any::Home(home::Page::Pick("Write to whom?", |peer| Texts(Page::Write(peer)))),
    ))
}

fn progress(entry: &OutboxEntry) -> &'static str {
    match entry {
        OutboxEntry { delivered: true, .. } => "delivered",
        OutboxEntry { overtaken: true, .. } => "not sent",
        OutboxEntry { recipient_left: true, .. } => "they have left",
        OutboxEntry { held: true, .. } => "held",
        _ => "not delivered yet",
    }
}

/// A text to a group is led by its name.
fn words(text: &Text) -> String {
    Group::read(text)
        .map_or_else(|| text.body.clone(), |(group, words)| format!("[{}] {words}", group.name()))
}

fn conversation(device: &mut Device, own: MemberId, peer: MemberId, skipped: usize) -> Option<Form> {
    let is_ours = |it: &Heading| (it.own, it.peer) == (own, peer);
    let received = post(device)?.received(is_ours);
    device.mark_read(own, peer, received.last().map_or(0, |it| it.id + 1));
    let post = post(device)?;
    let (mut received, mut sent) = (received.iter().rev().peekable(), post.sent(is_ours));
    let mut sent = core::iter::from_fn(|| Some(post.outbox_entry(&sent.pop()?))).peekable();
    // By the count of arrivals, which no setting of the clock can upset.
    let newest_first = core::iter::from_fn(|| {
        let number = received.peek().map(|it| it.id);
        Some(match sent.next_if(|it| number < Some(it.written_after)) {
            Some(it) => {
                (words(&it.text), format!("You, {}", progress(&it)), it.written_at, Page::Sent(it.request))
            }
            None => {
                let it = post.inbox_entry(received.next()?);
                (words(&it.text), "Received".into(), it.stored_at, Page::Received(it.number))
            }
        })
    });
    let form = Form::new(&device.name(peer)).live().open("Write", Texts(Page::Write(peer)));
    let add = |form: Form, (body, remark, at, page): (String, _, _, _)| {
        form.open(format!("{}\n  {remark}, {}", clip(&body), age(device.now, at)), Texts(page))
    };
    Some(list(form, (newest_first, skipped), add, |it| Texts(Page::With(peer, it))))
}

fn delete(device: &mut Device, received: BTreeSet<u64>, sent: BTreeSet<RequestId>) -> Result<Step, Refusal> {
    device.ask(|handset, now| {
        handset.move_texts(now, TextFolder::Deleted, &received, &sent);
        Ok(Step::Back)
    })
}

fn received(device: &Device, own: MemberId, number: u64) -> Option<Form> {
    let post = post(device)?;
    let entry = post.inbox_entry(post.received(|it| it.own == own && it.id == number).first()?);
    let (peer, written_at) = (entry.text.sender, entry.stored_at - entry.late_by.unwrap_or_default());
    let mut form = Form::new(&format!("From {}", device.name(peer))).live().line(words(&entry.text));
    let group = Group::read(&entry.text).map(|(group, _)| group);
    if let Some(group) = &group {
        let others =
            group.members().filter(|it| ![own, peer].contains(it) && device.charter().is_member(*it));
        form = form.soft(format!("Also to {}", Vec::from_iter(others.map(|it| device.name(it))).join(", ")));
    }
    form = form.soft(format!("Written: {}", age(device.now, written_at)));
    let mut deletion = "Delete";
    if Asked::read(&entry.text.body).is_some() {
        let dealings = Dealings::of(device.handset()?, device.now, own, peer);
        let standing = dealings.requests().find(|it| it.number == Some(number))?;
        if is_owed_bill(&standing) {
            deletion = "Delete this unpaid bill";
        }
        form = request(form, standing);
    }
    let reply =
        if group.is_some() { format!("Reply to {} alone", device.name(peer)) } else { "Reply".into() };
    let form = form.choice(reply, move |_, _| Ok(Step::Replace(Texts(Page::Write(peer)))));
    Some(form.choice(deletion, move |device, _| delete(device, [number].into(), [].into())))
}

/// A payment that is pending may yet be refused. This handset shows a bill only by its text.
fn is_owed_bill(it: &Standing) -> bool {
    it.asked.is_bill && (it.owed > Amount::ZERO || it.closed.is_none() && it.is_pending)
}

fn request(form: Form, Standing { subject, asked, given, owed: amount, has_lapsed, .. }: Standing) -> Form {
    let (payer, payee) = (subject.own, subject.peer);
    let form = form.when(given > 0, |form| {
        form.styled(Style::Warning, format!("Your payments for it come to {}.", money::show(given)))
    });
    if amount == Amount::ZERO {
        form.when(given == 0, |form| {
            form.styled(Style::Warning, "It is cancelled, or someone else has paid it.")
        })
    } else if has_lapsed {
        form.styled(Style::Warning, "It has lapsed. If you still owe it, pay them by name.")
    } else {
        let purchase =
            Purchase { payer, payee, amount, note: asked.note.into(), paid_for: PaidFor::Sale(asked.sale) };
        form.open(format!("Pay {}", money::show(amount)), Any::Paying(paying::Page::Confirm(purchase)))
    }
}

fn sent(device: &Device, own: MemberId, request: RequestId) -> Option<Form> {
    let post = post(device)?;
    let entry = post.outbox_entry(post.sent(|it| it.own == own && it.id == request.0).first()?);
    let form = Form::new(&format!("To {}", device.name(entry.text.recipient)))
        .live()
        .line(words(&entry.text))
        .soft(format!("Written: {}, {}", age(device.now, entry.written_at), progress(&entry)))
        .choice("Done", |_, _| Ok(Step::Back))
        .when(entry.held, |form| {
            form.choice("Send it all the same", move |device, _| {
                device
                    .ask(|handset, now| {
                        handset.handle_request(now, Request::ConfirmText(request)).map_err(sentence)
                    })
                    .map(|()| Step::Stay)
            })
        });
    let may_go = entry.delivered || entry.overtaken;
    Some(form.when(may_go, |form| {
        form.choice("Delete", move |device, _| delete(device, [].into(), [request].into()))
    }))
}

fn write(device: &Device, sender: MemberId, recipient: MemberId) -> Form {
    Form::new(&format!("To {}", device.name(recipient))).field(Field::Text(BODY_BYTES_MAX)).submit(
        move |device, typed| {
            (!typed.trim().is_empty()).then_some(()).ok_or("Write something first.")?;
            device.check_room()?;
            let request = Request::Text(device.fresh_id(), Text { sender, recipient, body: typed.into() });
            device.ask(|handset, now| handset.handle_request(now, request).map_err(sentence))?;
            Ok(Step::Root(Texts(Page::With(recipient, 0))))
        },
    )
}

/// The oldest that have been read, and the oldest that have been delivered. A bill stays while it is owed.
fn prune(device: &Device, own: MemberId) -> Option<Form> {
    let post = post(device)?;
    let is_read = |it: &Heading| it.own == own && it.id < device.first_unread(own, it.peer);
    let dealings = Dealings::with_billers(device.handset()?, device.now, own);
    let owed = dealings.iter().flat_map(Dealings::requests).filter(is_owed_bill);
    let owed = BTreeSet::from_iter(owed.filter_map(|it| it.number));
    let mut oldest = Vec::from_iter(
        post.received(is_read)
            .into_iter()
            .filter(|it| !owed.contains(&it.id))
            .take(PRUNED)
            .map(|it| (it, true)),
    );
    let sent = post.sent(|it| it.own == own).into_iter().filter(|it| post.outbox_entry(it).delivered);
    oldest.extend(sent.take(PRUNED).map(|it| (it, false)));
    oldest.sort_by_key(|(it, _)| it.at);
    oldest.truncate(PRUNED);

    let form = Form::new("Delete old texts");
    let Some((last, _)) = oldest.last() else {
        return Some(form.line("You have none that is read or delivered."));
    };
    let form = form.line(format!(
        "Your oldest {} will go for good. The newest of them: {}.\n",
        oldest.len(),
        age(device.now, last.at)
    ));
    Some(form.choice("Keep them", |_, _| Ok(Step::Back)).choice("Delete them", move |device, _| {
        let ids = |is_received| oldest.iter().filter(move |it| it.1 == is_received).map(|(it, _)| it.id);
        delete(device, ids(true).collect(), ids(false).map(RequestId).collect())
    }))
}
