//! The wires to the chip, shared by `lora-phy` and by the commands that it lacks. Nothing here ever yields.

use alloc::rc::Rc;
use alloc::vec::Vec;
use core::cell::RefCell;

use embedded_hal_async::delay::DelayNs;
use embedded_hal_async::spi::{ErrorKind, ErrorType, Operation, SpiDevice};
use lora_phy::mod_params::RadioError;
use lora_phy::mod_traits::InterfaceVariant;

/// Its slowest job is to start its oscillator and calibrate, in about 15 ms.
const BUSY_MAX_US: u32 = 50_000;
const BUSY_LOOK_US: u32 = 5;

/// A module on which DIO2 drives the antenna's switch, and DIO3 powers a TCXO. DIO1 is the board's to watch.
pub trait Wiring {
    /// Exchanges the bytes in place, with NSS low throughout.
    fn transfer(&mut self, bytes: &mut [u8]);
    fn is_busy(&mut self) -> bool;
    fn hold_in_reset(&mut self, is_held: bool);
    fn delay_us(&mut self, us: u32);
}

#[derive(Clone)]
pub struct Bus(Rc<RefCell<dyn Wiring>>);

impl Bus {
    pub fn new(wiring: impl Wiring + 'static) -> Self {
        Self(Rc::new(RefCell::new(wiring)))
    }

    /// It waits for BUSY before a command and not after, so the node can work while the oscillator starts.
    fn exchange(&self, bytes: &mut [u8]) -> Result<(), RadioError> {
        let mut wiring = self.0.borrow_mut();
        for _ in 0..BUSY_MAX_US / BUSY_LOOK_US {
            // BUSY rises up to 600 ns after the last command.
            wiring.delay_us(BUSY_LOOK_US);
            if !wiring.is_busy() {
                wiring.transfer(bytes);
                return Ok(());
            }
        }
        Err(RadioError::Busy)
    }

    pub fn write(&self, opcode: u8, parameters: &[u8]) -> Result<(), RadioError> {
        self.exchange(&mut [&[opcode], parameters].concat())
    }

    /// Returns the status byte too.
    pub fn read<const N: usize>(&self, opcode: u8) -> Result<(u8, [u8; N]), RadioError> {
        let mut bytes = [&[opcode, 0][..], &[0; N]].concat();
        self.exchange(&mut bytes)?;
        Ok((bytes[1], core::array::from_fn(|place| bytes[2 + place])))
    }
}

impl ErrorType for Bus {
    type Error = ErrorKind;
}

impl SpiDevice for Bus {
    async fn transaction(&mut self, operations: &mut [Operation<'_, u8>]) -> Result<(), ErrorKind> {
        let mut bytes = Vec::new();
        for operation in operations.iter() {
            match operation {
                Operation::Write(written) => bytes.extend(*written),
                Operation::Read(read) => bytes.resize(bytes.len() + read.len(), 0),
                _ => return Err(ErrorKind::Other),
            }
        }
        self.exchange(&mut bytes).map_err(|_| ErrorKind::Other)?;
        let mut rest = &bytes[..];
        for operation in operations {
            match operation {
                Operation::Write(written) => rest = &rest[written.len()..],
                Operation::Read(read) => {
                    read.copy_from_slice(rest.split_off(..read.len()).ok_or(ErrorKind::Other)?)
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl DelayNs for Bus {
    async fn delay_ns(&mut self, ns: u32) {
        self.0.borrow_mut().delay_us(ns.div_ceil(1000));
    }
}

impl InterfaceVariant for Bus {
    async fn reset(&mut self, delay: &mut impl DelayNs) -> Result<(), RadioError> {
        for is_held in [true, false] {
            self.0.borrow_mut().hold_in_reset(is_held);
            delay.delay_ms(1).await;
        }
        Ok(())
    }

    async fn wait_on_busy(&mut self) -> Result<(), RadioError> {
        Ok(())
    }

    /// The driver is called when DIO1 rises, and never waits for it.
    async fn await_irq(&mut self) -> Result<(), RadioError> {
        Err(RadioError::Irq)
    }

    async fn enable_rf_switch_rx(&mut self) -> Result<(), RadioError> {
        Ok(())
    }

    async fn enable_rf_switch_tx(&mut self) -> Result<(), RadioError> {
        Ok(())
    }

    async fn disable_rf_switch(&mut self) -> Result<(), RadioError> {
        Ok(())
    }
}
