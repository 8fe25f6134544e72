//! Draws a [`View`] on a colour screen of 320 by 240.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec;
use alloc::vec::Vec;
use core::convert::Infallible;
use core::fmt::Write;

use embedded_graphics::mono_font::mapping::{self, StrGlyphMapping};
use embedded_graphics::mono_font::{self as fonts, MonoFont, MonoTextStyle};
use embedded_graphics::pixelcolor::{Rgb565, Rgb888};
use embedded_graphics::prelude::*;
use embedded_graphics::text::{Baseline, Text};
use qrcode::{EcLevel, QrCode};

use crate::{Style, Tone, View};

pub const WIDTH: usize = 320;
pub const HEIGHT: usize = 240;
const MARGIN: usize = 7;
const BAR_HEIGHT: usize = 24;
const ROW_HEIGHT: usize = 18;
const HINT_TOP: usize = 226;

/// Western, central and north European, Turkish, Romanian, Cyrillic and Greek letters.
const FONTS: [(&StrGlyphMapping, &MonoFont); 7] = [
    (&mapping::ISO_8859_1, &fonts::iso_8859_1::FONT_9X18),
    (&mapping::ISO_8859_2, &fonts::iso_8859_2::FONT_9X18),
    (&mapping::ISO_8859_13, &fonts::iso_8859_13::FONT_9X18),
    (&mapping::ISO_8859_9, &fonts::iso_8859_9::FONT_9X18),
    (&mapping::ISO_8859_16, &fonts::iso_8859_16::FONT_9X18),
    (&mapping::ISO_8859_5, &fonts::iso_8859_5::FONT_9X18),
    (&mapping::ISO_8859_7, &fonts::iso_8859_7::FONT_9X18),
];

fn font_of(letter: char) -> Option<&'static MonoFont<'static>> {
    FONTS.iter().find(|(letters, _)| !letter.is_control() && letters.contains(letter)).map(|it| it.1)
}

/// A letter that no font has becomes its number, so that two names are never drawn alike for want of one.
pub fn drawable(text: &str) -> String {
    text.chars().fold(String::new(), |mut drawn, letter| {
        let _ = match letter {
            ' '..='~' | '\n' => drawn.write_char(letter),
            _ if font_of(letter).is_some() => drawn.write_char(letter),
            _ => write!(drawn, "<{:X}>", u32::from(letter)),
        };
        drawn
    })
}

#[derive(Clone, Copy)]
enum Colour {
    Paper,
    Ink,
    Soft,
    Wash,
    Brand,
    Good,
    Waiting,
    Bad,
}

const PALETTE: [Rgb888; 8] = [
    Rgb888::WHITE,
    Rgb888::BLACK,
    Rgb888::new(80, 84, 80),
    Rgb888::new(224, 232, 240),
    Rgb888::new(32, 60, 104),
    Rgb888::new(16, 124, 48),
    Rgb888::new(168, 96, 0),
    Rgb888::new(184, 28, 24),
];

/// Each pixel is a byte, row by row, which numbers a colour.
pub struct Canvas(pub Box<[u8]>);

impl Canvas {
    pub fn of(view: &View) -> Self {
        let mut canvas = Self(vec![Colour::Paper as u8; WIDTH * HEIGHT].into());
        match view.link.as_ref().and_then(|link| QrCode::with_error_correction_level(link, EcLevel::L).ok()) {
            Some(code) => canvas.draw_code(&code, view),
            None => canvas.draw_rows(view),
        }
        canvas
    }

    /// Three bytes to a pixel.
    pub fn to_rgb(&self) -> Vec<u8> {
        let colours = self.0.iter().map(|&it| PALETTE[usize::from(it) % PALETTE.len()]);
        colours.flat_map(|it| [it.r(), it.g(), it.b()]).collect()
    }

    pub fn colours_565(&self) -> impl Iterator<Item = Rgb565> {
        let palette = PALETTE.map(Rgb565::from);
        self.0.iter().map(move |&it| palette[usize::from(it) % palette.len()])
    }

    fn draw_rows(&mut self, view: &View) {
        let bar = match view.tone {
            Tone::Plain => Colour::Brand,
            Tone::Good => Colour::Good,
            Tone::Waiting => Colour::Waiting,
            Tone::Bad => Colour::Bad,
        };
        self.fill((0, 0), (WIDTH, BAR_HEIGHT), bar);
        self.write((MARGIN, 3), &view.title, Colour::Paper, 1, font_of);
        for (place, row) in view.rows.iter().enumerate() {
            let (ground, ink) = match row.style {
                Style::Plain | Style::Figure => (None, Colour::Ink),
                Style::Soft => (None, Colour::Soft),
                Style::Warning => (None, Colour::Bad),
                Style::Field => (Some(Colour::Wash), Colour::Ink),
                Style::Choice => (None, Colour::Brand),
                Style::Chosen => (Some(Colour::Brand), Colour::Paper),
            };
            let top = BAR_HEIGHT + 2 + place * ROW_HEIGHT;
            ground.into_iter().for_each(|it| self.fill((2, top), (WIDTH - 4, ROW_HEIGHT), it));
            self.write(
                (MARGIN, top),
                &row.text,
                ink,
                if row.style == Style::Figure { 2 } else { 1 },
                font_of,
            );
        }
        self.fill((0, HINT_TOP), (WIDTH, HEIGHT - HINT_TOP), Colour::Wash);
        self.write_small((MARGIN, HINT_TOP + 1), &view.hint);
        self.write_small((WIDTH.saturating_sub(MARGIN + 6 * view.status.len()), HINT_TOP + 1), &view.status);
    }

    /// The code takes the screen's whole height, and the hint stands beside it, a word to a line.
    fn draw_code(&mut self, code: &QrCode, view: &View) {
        let side = HEIGHT / (code.width() + 2);
        let (left, top) = (4 * side, (HEIGHT - side * code.width()) / 2);
        for (place, square) in code.to_colors().into_iter().enumerate() {
            let corner = (left + place % code.width() * side, top + place / code.width() * side);
            self.fill(corner, (side, side), square.select(Colour::Ink, Colour::Paper));
        }
        for (line, word) in view.hint.split(' ').enumerate() {
            self.write_small((HEIGHT + 20, 12 + 14 * line), word);
        }
    }

    fn fill(&mut self, (left, top): (usize, usize), (width, height): (usize, usize), colour: Colour) {
        for row in self.0.chunks_mut(WIDTH).skip(top).take(height) {
            row[left.min(WIDTH)..(left + width).min(WIDTH)].fill(colour as u8);
        }
    }

    fn write_small(&mut self, corner: (usize, usize), text: &str) {
        self.write(corner, text, Colour::Soft, 1, |_| Some(&fonts::ascii::FONT_6X12));
    }

    fn write(
        &mut self,
        (mut left, top): (usize, usize),
        text: &str,
        colour: Colour,
        scale: usize,
        font_of: fn(char) -> Option<&'static MonoFont<'static>>,
    ) {
        for (letter, font) in text.chars().filter_map(|letter| Some((letter, font_of(letter)?))) {
            let (style, mut bytes) = (MonoTextStyle::new(font, Rgb888::BLACK), [0; 4]);
            let text =
                Text::with_baseline(letter.encode_utf8(&mut bytes), Point::zero(), style, Baseline::Top);
            let Ok(_) = text.draw(&mut Pen { canvas: self, corner: (left, top), colour, scale });
            left += font.character_size.width as usize * scale;
        }
    }
}

/// Draws each pixel as a square of one colour.
struct Pen<'a> {
    canvas: &'a mut Canvas,
    corner: (usize, usize),
    colour: Colour,
    scale: usize,
}

impl OriginDimensions for Pen<'_> {
    fn size(&self) -> Size {
        Size::new(WIDTH as u32, HEIGHT as u32)
    }
}

impl DrawTarget for Pen<'_> {
    type Color = Rgb888;
    type Error = Infallible;

    fn draw_iter<I: IntoIterator<Item = Pixel<Rgb888>>>(&mut self, pixels: I) -> Result<(), Infallible> {
        let Self { corner: (left, top), scale, colour, .. } = *self;
        for Pixel(Point { x, y }, _) in pixels {
            self.canvas.fill((left + x as usize * scale, top + y as usize * scale), (scale, scale), colour);
        }
        Ok(())
    }
}
