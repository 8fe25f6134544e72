//! What is on the screen, as words. The [`Canvas`](crate::Canvas) draws it.

use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};

use crate::canvas::drawable;

pub const COLUMNS: usize = 34;
pub const ROWS: usize = 11;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub title: String,
    /// Only the firmware can colour the title's bar, so no text can pass for a payment.
    pub tone: Tone,
    pub rows: Vec<Row>,
    /// What the keys do.
    pub hint: String,
    /// The battery, and what is wrong with the radio.
    pub status: String,
    /// A QR code with this link takes the place of the rows.
    pub link: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tone {
    #[default]
    Plain,
    Good,
    Waiting,
    Bad,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub style: Style,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Style {
    Plain,
    Soft,
    Warning,
    /// It is twice the size, and so takes the next row too.
    Figure,
    Field,
    Choice,
    Chosen,
}

impl View {
    /// For a handset that cannot go on.
    pub fn halt(why: &dyn fmt::Display) -> Self {
        Self {
            title: "Stopped".into(),
            tone: Tone::Bad,
            rows: wrap(Style::Plain, &why.to_string()),
            ..Self::default()
        }
    }
}

/// The title and the rows as one line, as someone would read them aloud.
impl fmt::Display for View {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "[{}]", self.title)?;
        self.rows.iter().filter(|row| !row.text.is_empty()).try_for_each(|row| write!(out, " {}", row.text))
    }
}

/// Breaks lines between words where it can. Nothing is left out.
pub fn wrap(style: Style, text: &str) -> Vec<Row> {
    let text = drawable(text);
    if style == Style::Figure && text.chars().count() <= COLUMNS / 2 {
        return [Row { style, text }, Row { style: Style::Plain, text: String::new() }].into();
    }
    let (style, mut rows) = (if style == Style::Figure { Style::Plain } else { style }, Vec::new());
    for mut rest in text.split('\n') {
        while let Some((end, next)) = rest.char_indices().nth(COLUMNS) {
            let gap = if next == ' ' { Some(end) } else { rest[..end].rfind(' ').filter(|&at| at > 0) };
            rows.push(Row { style, text: rest[..gap.unwrap_or(end)].into() });
            rest = &rest[gap.map_or(end, |at| at + 1)..];
        }
        rows.push(Row { style, text: rest.into() });
    }
    rows
}

/// As much as fits in one row.
pub fn clip(text: &str) -> String {
    let text = drawable(text).replace('\n', " ");
    if text.chars().count() <= COLUMNS {
        text
    } else {
        text.chars().take(COLUMNS - 2).chain("..".chars()).collect()
    }
}
