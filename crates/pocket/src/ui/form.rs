//! What a page is made of: some lines, perhaps a field to type in, and some choices. And how the keys move through it.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;
use alloc::{format, vec};
use core::ops::Range;

use super::Page;
use crate::device::{Device, Refusal};
use crate::view::{ROWS, clip, wrap};
use crate::{Row, Style, Tone, View};

/// Where a choice leads.
pub enum Step {
    /// Back returns to the present page.
    Push(Page),
    Replace(Page),
    /// Back leads home.
    Root(Page),
    Back,
    /// The page stays, with its field emptied.
    Stay,
    /// To the first page, with this member's PIN given, or with none.
    Session(Option<harrow_charter::MemberId>),
}

/// It is given what has been typed.
pub type Action = Box<dyn FnOnce(&mut Device, &str) -> Result<Step, Refusal>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Field {
    /// Of up to so many bytes.
    Text(usize),
    /// A space ends it, as Enter does.
    Word,
    Pin,
}

#[derive(Default)]
pub struct Form {
    title: String,
    tone: Tone,
    lines: Vec<Row>,
    pub field: Option<Field>,
    pub choices: Vec<(String, Action)>,
    /// What Enter does where there are no choices.
    pub submit: Option<Action>,
    pub link: Option<String>,
    /// It changes by itself, and not only by keys.
    pub is_live: bool,
}

/// Where the member is in a form.
#[derive(Default)]
pub struct Place {
    pub typed: String,
    pub cursor: usize,
    /// The first row that is on the screen.
    pub top: usize,
    pub refusal: Option<String>,
}

impl Form {
    pub fn new(title: &str) -> Self {
        Self { title: title.into(), ..Self::default() }
    }

    pub fn tone(self, tone: Tone) -> Self {
        Self { tone, ..self }
    }

    pub fn live(self) -> Self {
        Self { is_live: true, ..self }
    }

    pub fn styled(mut self, style: Style, text: impl AsRef<str>) -> Self {
        self.lines.extend(wrap(style, text.as_ref()));
        self
    }

    pub fn line(self, text: impl AsRef<str>) -> Self {
        self.styled(Style::Plain, text)
    }

    pub fn soft(self, text: impl AsRef<str>) -> Self {
        self.styled(Style::Soft, text)
    }

    pub fn field(self, field: Field) -> Self {
        Self { field: Some(field), ..self }
    }

    pub fn submit(self, action: impl FnOnce(&mut Device, &str) -> Result<Step, Refusal> + 'static) -> Self {
        Self { submit: Some(Box::new(action)), ..self }
    }

    pub fn choice(
        mut self,
        label: impl Into<String>,
        action: impl FnOnce(&mut Device, &str) -> Result<Step, Refusal> + 'static,
    ) -> Self {
        self.choices.push((label.into(), Box::new(action)));
        self
    }

    pub fn open(self, label: impl Into<String>, page: Page) -> Self {
        self.choice(label, |_, _| Ok(Step::Push(page)))
    }

    pub fn when(self, is_so: bool, add: impl FnOnce(Self) -> Self) -> Self {
        if is_so { add(self) } else { self }
    }

    /// All of its rows, and those that the keys act on: the chosen choice's, or else the field's last and what follows.
    fn lay_out(&self, place: &Place) -> (Vec<Row>, Option<Range<usize>>) {
        let (mut rows, mut focus) = (self.lines.clone(), None);
        if let Some(field) = self.field {
            let shown = if field == Field::Pin { "*".repeat(place.typed.len()) } else { place.typed.clone() };
            rows.extend(wrap(Style::Field, &format!("{shown}_")));
            focus = Some(rows.len() - 1);
        }
        rows.extend(place.refusal.iter().flat_map(|it| wrap(Style::Warning, it)));
        let mut focus = focus.map(|first| first..rows.len());
        for (index, (label, _)) in self.choices.iter().enumerate() {
            let (first, is_chosen) = (rows.len(), index == place.cursor);
            rows.extend(wrap(if is_chosen { Style::Chosen } else { Style::Choice }, label));
            focus = if is_chosen { Some(first..rows.len()) } else { focus };
        }
        (rows, focus)
    }

    pub fn shows_focus(&self, place: &Place) -> bool {
        self.lay_out(place).1.is_none_or(|it| it.end <= place.top + ROWS && it.end > place.top)
    }

    pub fn scroll_to_focus(&self, place: &mut Place) {
        if let (_, Some(focus)) = self.lay_out(place) {
            place.top = place.top.min(focus.start).max(focus.end.saturating_sub(ROWS));
        }
    }

    /// Lines that are too many for the screen are scrolled through before the cursor moves.
    pub fn move_down(&self, place: &mut Place) {
        if self.shows_focus(place) && place.cursor + 1 < self.choices.len() {
            place.cursor += 1;
            self.scroll_to_focus(place);
        } else {
            let (rows, focus) = self.lay_out(place);
            let last_top = focus.map_or(rows.len(), |it| it.end).saturating_sub(ROWS).max(place.top);
            place.top = (place.top + ROWS / 2).min(last_top);
        }
    }

    pub fn move_up(&self, place: &mut Place) {
        if place.cursor > 0 {
            place.cursor -= 1;
            self.scroll_to_focus(place);
        } else {
            place.top = place.top.saturating_sub(ROWS / 2);
        }
    }

    pub fn view(&self, place: &mut Place, status: String) -> View {
        let (rows, _) = self.lay_out(place);
        place.top = place.top.min(rows.len().saturating_sub(ROWS));
        let mut hints = vec![];
        hints.extend((self.submit.is_some() || !self.choices.is_empty()).then_some("Enter: OK"));
        hints.push(if rows.len() > place.top + ROWS { "Down: more" } else { "Esc: back" });
        let hint = if self.link.is_some() { self.title.clone() } else { hints.join("  ") };
        let rows = rows.into_iter().skip(place.top).take(ROWS).collect();
        View { title: clip(&self.title), tone: self.tone, rows, hint, status, link: self.link.clone() }
    }
}
