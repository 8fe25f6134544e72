//! The firmware of a pocket handset, around the same `harrow-node` that Linux handsets run. It knows no board.
//!
//! A board gives it a [`Board`], a [`Flash`] and the exchange's [file](Exchange), and then turns it:
//!
//! ```text
//! loop { pocket.handle(next_input_before(pocket.poll_timeout())) }
//! ```
//!
//! The `device` keeps the rule that nothing is shown or sent before the [`store`] has it. The `ui` makes a [`View`] of
//! the device, and the [`Canvas`] turns that into pixels.
#![no_std]

extern crate alloc;

mod board;
mod canvas;
mod device;
mod exchange;
pub mod hand;
pub mod link;
pub mod store;
mod ui;
mod view;

use alloc::boxed::Box;

pub use board::{Board, Flash, FlashError, Input, Key, SECTOR_BYTES, Tune};
pub use canvas::{Canvas, HEIGHT, WIDTH};
use device::Device;
pub use device::{ROWS_FORMAT, Unfit};
pub use exchange::{BadExchange, EXCHANGE_BYTES_MAX, Exchange};
use harrow_base::Time;
pub use harrow_node::continuity::DiskMark;
use ui::Ui;
pub use view::{Row, Style, Tone, View};

pub struct Pocket {
    device: Device,
    ui: Ui,
}

impl Pocket {
    /// A board shows the error with [`View::halt`].
    pub fn start(board: Box<dyn Board>, flash: Box<dyn Flash>, exchange: Exchange) -> Result<Self, Unfit> {
        let device = Device::start(board, flash, exchange)?;
        let mut pocket = Self { ui: Ui::new(&device), device };
        pocket.handle(None);
        Ok(pocket)
    }

    /// `None` says that the timeout has come.
    pub fn handle(&mut self, input: Option<Input>) {
        self.device.tick();
        match input {
            Some(Input::Key(key)) => self.ui.handle_key(&mut self.device, key),
            Some(Input::Heard { bytes, tuning, snr_db }) => self.device.hear(&bytes, tuning, snr_db),
            Some(Input::Answer(answer)) => self.device.handle_answer(answer),
            Some(Input::Radio { is_answering }) => self.device.is_radio_answering = is_answering,
            None => {}
        }
        self.device.turn();
        // A frame must follow a clear channel at once, and drawing takes longer than that.
        if !self.device.is_sensing() {
            self.ui.refresh(&mut self.device);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let screen = self.ui.poll_timeout().filter(|_| !self.device.is_sensing());
        let screen = screen.map(|uptime| self.device.now + uptime.saturating_sub(self.device.uptime));
        screen.into_iter().chain(self.device.poll_timeout()).min().unwrap_or(Time::NEVER)
    }
}
