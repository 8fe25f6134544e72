//! The screens and keys. Each [`Page`] is made into a form afresh from the device, so none can show what is not saved.

mod calls;
mod door;
mod form;
mod home;
mod paying;
mod texts;

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::mem;

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_member::pin::DIGITS;
use harrow_node::{Notice, Outcome};

use self::form::{Field, Form, Place, Step};
use crate::device::{Device, Refusal};
use crate::{Key, Tune, View};

/// The screen's light takes more than all the rest.
const LIT_FOR: Duration = Duration::from_secs(30);
/// Longer for the pages that someone copies from or waits at.
const WATCHED_FOR: Duration = Duration::from_secs(300);
/// A handset that nobody has touched for longer may be in anyone's hands.
const LOCK_AFTER: Duration = Duration::from_secs(300);
/// How often a page that changes by itself is looked at.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// The longest of the recovery words, with room for a slip.
const WORD_BYTES_MAX: usize = 12;
/// A list shows so many at a time.
const LIST_LENGTH: usize = 20;

#[derive(Clone)]
enum Page {
    /// The start, the lock or the member's home, as things stand.
    First,
    Door(door::Page),
    Home(home::Page),
    Paying(paying::Page),
    Texts(texts::Page),
}

pub struct Ui {
    /// Whose PIN has been given.
    member: Option<MemberId>,
    page: Page,
    place: Place,
    /// The pages that Back returns to, each as it was left.
    trail: Vec<(Page, Place)>,
    /// What is on the screen, unless that is off. Keys act on this form, and not on a newer one that is unseen.
    shown: Option<(Form, View)>,
    is_stale: bool,
    saves_seen: u64,
    /// These four are uptimes.
    rang_at: Option<Duration>,
    touched_at: Duration,
    lit_at: Option<Duration>,
    looked_at: Duration,
}

impl Ui {
    pub fn new(device: &Device) -> Self {
        Self {
            member: None,
            page: Page::First,
            place: Place::default(),
            trail: Vec::new(),
            shown: None,
            is_stale: true,
            saves_seen: 0,
            rang_at: None,
            touched_at: device.uptime,
            lit_at: Some(device.uptime),
            looked_at: device.uptime,
        }
    }

    pub fn handle_key(&mut self, device: &mut Device, key: Key) {
        self.lock_if_left(device);
        if self.shown.is_some() && self.is_stale {
            self.draw(device);
        }
        (self.touched_at, self.lit_at, self.is_stale) = (device.uptime, Some(device.uptime), true);
        // A key that is pressed in the dark only lights the screen.
        let Some((form, _)) = &mut self.shown else { return };
        let place = &mut self.place;
        let key = if key == Key::Char(' ') && form.field == Some(Field::Word) { Key::Enter } else { key };
        match (key, form.field) {
            (Key::Char(letter), Some(field)) => {
                let (bytes_max, is_fit) = match field {
                    Field::Text(bytes_max) => (bytes_max, !letter.is_control()),
                    Field::Word => (WORD_BYTES_MAX, letter.is_ascii_alphabetic()),
                    Field::Pin => (*DIGITS.end(), letter.is_ascii_digit()),
                };
                let has_room = place.typed.len() + letter.len_utf8() <= bytes_max;
                place.typed.extend((is_fit && has_room).then_some(letter));
                (place.cursor, place.refusal) = (0, (!has_room).then(|| "No more will fit.".into()));
                form.scroll_to_focus(place);
            }
            (Key::Delete, Some(_)) if !place.typed.is_empty() => {
                place.typed.pop();
                (place.cursor, place.refusal) = (0, None);
                form.scroll_to_focus(place);
            }
            (Key::Back, _) | (Key::Delete, None | Some(Field::Word)) => self.take(Step::Back),
            (Key::Up, _) => form.move_up(place),
            (Key::Down, _) => form.move_down(place),
            // Nothing is chosen that has not been seen.
            (Key::Enter, _) if !form.shows_focus(place) => form.move_down(place),
            (Key::Enter, _) => {
                let chosen = (place.cursor < form.choices.len()).then(|| form.choices.remove(place.cursor).1);
                let is_pin = form.field == Some(Field::Pin);
                match form
                    .submit
                    .take_if(|_| chosen.is_none())
                    .or(chosen)
                    .map(|act| act(device, &place.typed))
                {
                    Some(Ok(step)) => {
                        place.refusal = None;
                        place.typed.retain(|_| !is_pin);
                        self.take(step);
                    }
                    Some(Err(Refusal(why))) => {
                        place.refusal = Some(why);
                        place.typed.retain(|_| !is_pin);
                        form.scroll_to_focus(place);
                    }
                    None => {}
                }
                // Its actions are spent.
                self.shown.iter_mut().for_each(|(form, _)| form.choices.clear());
            }
            (Key::Char(_) | Key::Delete | Key::Wake, _) => {}
        }
    }

    fn take(&mut self, step: Step) {
        let place = mem::take(&mut self.place);
        match step {
            Step::Push(page) => self.trail.push((mem::replace(&mut self.page, page), place)),
            Step::Replace(page) => self.page = page,
            Step::Root(page) => (self.page, self.trail) = (page, Vec::new()),
            Step::Back => {
                (self.page, self.place) = self.trail.pop().unwrap_or((Page::First, Place::default()))
            }
            Step::Stay => {}
            Step::Session(member) => (self.member, self.page, self.trail) = (member, Page::First, Vec::new()),
        }
        self.shown.iter_mut().for_each(|(form, _)| form.choices.clear());
    }

    /// A blank handset has nothing to lock, and its member may be slow to copy their words.
    fn lock_if_left(&mut self, device: &Device) {
        let is_left = device.uptime >= self.touched_at + LOCK_AFTER && !device.profile.residents.is_empty();
        if is_left && (self.member.is_some() || !matches!(self.page, Page::First)) {
            self.take(Step::Session(None));
            self.is_stale = true;
        }
    }

    fn dark_at(&self) -> Option<Duration> {
        let is_watched = match &self.page {
            Page::Door(_) => true,
            Page::Paying(_) => self.shown.as_ref().is_some_and(|(form, _)| form.is_live),
            _ => false,
        };
        Some(self.lit_at? + if is_watched { WATCHED_FOR } else { LIT_FOR })
    }

    /// An uptime.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let is_live = self.shown.as_ref().is_some_and(|(form, _)| form.is_live);
        let ring_at = self.rang_at.map(|at| at + calls::RING_GAP);
        is_live.then_some(self.looked_at + LOOK_GAP).into_iter().chain(self.dark_at()).chain(ring_at).min()
    }

    pub fn refresh(&mut self, device: &mut Device) {
        self.lock_if_left(device);
        let tunes = mem::take(&mut device.notices).into_iter().filter_map(|notice| match notice {
            Notice::Stored(_) => Some(Tune::Text),
            Notice::Received(_) | Notice::Shown { outcome: Outcome::Completed, .. } => Some(Tune::Paid),
            Notice::Shown { .. } => Some(Tune::NotPaid),
            Notice::Acked(_) | Notice::Signed { .. } => None,
        });
        if let Some(tune) = tunes.max_by_key(|&it| it as u8) {
            device.board.buzz(tune);
            // A payment's end is worth the light. A text can wait for a key.
            if matches!(self.page, Page::Paying(_)) {
                self.lit_at = Some(device.uptime);
            }
        }
        if !calls::is_ringing(device) {
            self.rang_at = None;
        } else if self.rang_at.is_none_or(|at| at + calls::RING_GAP <= device.uptime) {
            device.board.buzz(Tune::Urgent);
            self.rang_at = Some(device.uptime);
        }
        if self.dark_at().is_none_or(|at| at <= device.uptime) {
            self.lit_at = None;
            if self.shown.take().is_some() {
                device.board.show(None);
            }
            return device.tidy();
        }
        let is_live = self.shown.as_ref().is_none_or(|(form, _)| form.is_live);
        let is_due = device.uptime >= self.looked_at + LOOK_GAP || device.saves != self.saves_seen;
        if self.is_stale || is_live && is_due {
            self.draw(device);
        }
    }

    fn draw(&mut self, device: &mut Device) {
        if let Page::Paying(page) = &self.page
            && let Some(next) = page.advance(device)
        {
            self.take(Step::Replace(Page::Paying(next)));
        }
        let form = self.form(device);
        // The cursor stays on its choice when a list changes under it. A label may end in an age, after a gap.
        let name = |label: &str| String::from(label.split("  ").next().unwrap_or_default());
        let chosen = self.shown.as_ref().and_then(|(old, _)| old.choices.get(self.place.cursor));
        let chosen = chosen.filter(|_| !self.is_stale).map(|(label, _)| name(label));
        let is_there = |index: &usize| form.choices.get(*index).map(|(label, _)| name(label)) == chosen;
        let found = chosen
            .as_ref()
            .and_then(|_| (self.place.cursor..form.choices.len()).chain(0..self.place.cursor).find(is_there));
        let is_lost = chosen.is_some() && found.is_none() || self.place.cursor >= form.choices.len();
        self.place.cursor = if is_lost { 0 } else { found.unwrap_or(self.place.cursor) };

        let view = form.view(&mut self.place, status(device));
        if self.shown.as_ref().is_none_or(|(_, old)| *old != view) {
            device.board.show(Some(&view));
        }
        self.shown = Some((form, view));
        (self.is_stale, self.saves_seen, self.looked_at) = (false, device.saves, device.uptime);
    }

    fn form(&mut self, device: &mut Device) -> Form {
        let (own, typed) = (self.member, &self.place.typed);
        let form = match (&self.page, own) {
            (Page::Door(page), _) => page.form(device, typed),
            (Page::First, Some(own)) => calls::form(device, own).or_else(|| home::home(device, own)),
            (Page::Home(page), Some(own)) => page.form(device, own, typed),
            (Page::Paying(page), Some(own)) => page.form(device, own),
            (Page::Texts(page), Some(own)) => page.form(device, own),
            (_, None) => None,
        };
        form.unwrap_or_else(|| door::first(device, own))
    }
}

fn status(device: &mut Device) -> String {
    let radio = match device.handset() {
        _ if calls::is_ringing(device) => "URGENT CALL",
        _ if !device.is_on_air() => "Off the air",
        _ if !device.is_radio_answering => "Radio fault",
        Some(handset) if !handset.hears_relay(device.now) => "No relay",
        _ => "",
    };
    let battery = device.board.battery_percent().map(|percent| format!(" {percent}%"));
    format!("{radio}{}", battery.unwrap_or_default())
}

/// The handset knows no time zone, so it says how long ago things were.
fn age(now: Time, then: Time) -> String {
    match now.since(then).as_secs() {
        _ if then > now => "?".into(),
        0..60 => "now".into(),
        seconds @ 60..7200 => format!("{} min ago", seconds / 60),
        seconds @ 7200..172_800 => format!("{} h ago", seconds / 3600),
        seconds => format!("{} days ago", seconds / 86_400),
    }
}

/// Adds one screenful of a long list, newest first, and a way to the rest.
fn list<T>(
    form: Form,
    (items, skipped): (impl Iterator<Item = T>, usize),
    add: impl FnMut(Form, T) -> Form,
    older: impl FnOnce(usize) -> Page,
) -> Form {
    let mut items = items.skip(skipped);
    let form = items.by_ref().take(LIST_LENGTH).fold(form, add);
    form.when(items.next().is_some(), |form| form.open("Older", older(skipped + LIST_LENGTH)))
}

/// One of the shared messages, which begin with a small letter, as a sentence.
fn sentence(why: impl core::fmt::Display) -> Refusal {
    let mut words = format!("{why}.");
    words.get_mut(..1).into_iter().for_each(str::make_ascii_uppercase);
    Refusal(words)
}
