//! The flash and the PSRAM, which share one bus and one cache.

use embassy_rp::flash::{self, Blocking};
use embassy_rp::peripherals::{FLASH, PIN_47, QMI_CS1};
use embassy_rp::psram::{self, Psram};
use embassy_rp::qmi_cs1::QmiCs1;
use embassy_rp::{Peri, pac};
use embedded_alloc::TlsfHeap;
use harrow_pocket::{EXCHANGE_BYTES_MAX, Flash, FlashError, SECTOR_BYTES};

const FLASH_BYTES: usize = 16 << 20;
const EXCHANGE_FILE: *const [u8; EXCHANGE_BYTES_MAX] = (0x1000_0000 + (3 << 20)) as _;
const STORE_START: usize = 5 << 20;
/// A write here cleans one line of the cache. They are the top of the maintenance window, which avoids erratum RP2350-E11.
const CLEAN_LINES: core::ops::Range<usize> = 0x1bff_c001..0x1c00_0000;
const LINE_BYTES: usize = 8;
const ACTLR_EXTEXCLALL: u32 = 1 << 29;

#[global_allocator]
static HEAP: TlsfHeap = TlsfHeap::empty();

/// It comes before anything is allocated.
pub fn start_heap(qmi: Peri<'static, QMI_CS1>, select: Peri<'static, PIN_47>) {
    let config = psram::Config { clock_hz: embassy_rp::clocks::clk_sys_freq(), ..psram::Config::aps6404l() };
    let psram = Psram::new(QmiCs1::new(qmi, select), config).expect("the board has PSRAM");
    // SAFETY: nothing else uses the PSRAM. Only one core runs, so its own monitor will do for atomics, and the shared
    // one does not cover the PSRAM.
    unsafe {
        (*cortex_m::peripheral::ICB::PTR).actlr.modify(|bits| bits & !ACTLR_EXTEXCLALL);
        HEAP.init(psram.base_address() as usize, psram.size());
    }
}

pub fn exchange_file() -> &'static [u8] {
    // SAFETY: all of it is mapped, and the store lies beyond it.
    unsafe { &*EXCHANGE_FILE }
}

pub struct Store(flash::Flash<'static, FLASH, Blocking, FLASH_BYTES>);

impl Store {
    pub fn new(flash: Peri<'static, FLASH>) -> Self {
        Self(flash::Flash::new_blocking(flash))
    }
}

/// The boot ROM's routines drop what the cache has yet to write to the PSRAM, and reset the PSRAM's bus. embassy-rp 0.10
/// guards against neither. `write` must not touch the heap.
fn sparing_psram(write: impl FnOnce() -> Result<(), flash::Error>) -> Result<(), FlashError> {
    cortex_m::interrupt::free(|_| {
        // SAFETY: a clean changes no memory.
        CLEAN_LINES.step_by(LINE_BYTES).for_each(|line| unsafe { (line as *mut u8).write_volatile(0) });
        cortex_m::asm::dsb();
        let bus = pac::QMI.mem(1);
        let saved =
            (bus.timing().read(), bus.rfmt().read(), bus.rcmd().read(), bus.wfmt().read(), bus.wcmd().read());
        let written = write();
        bus.timing().write_value(saved.0);
        bus.rfmt().write_value(saved.1);
        bus.rcmd().write_value(saved.2);
        bus.wfmt().write_value(saved.3);
        bus.wcmd().write_value(saved.4);
        cortex_m::asm::dsb();
        written.map_err(|_| FlashError)
    })
}

impl Flash for Store {
    fn sectors(&self) -> usize {
        (FLASH_BYTES - STORE_START) / SECTOR_BYTES
    }

    fn read(&mut self, offset: usize, bytes: &mut [u8]) -> Result<(), FlashError> {
        self.0.blocking_read((STORE_START + offset) as u32, bytes).map_err(|_| FlashError)
    }

    fn program(&mut self, offset: usize, bytes: &[u8]) -> Result<(), FlashError> {
        let mut on_stack = [0; SECTOR_BYTES];
        let on_stack = on_stack.get_mut(..bytes.len()).ok_or(FlashError)?;
        on_stack.copy_from_slice(bytes);
        sparing_psram(|| self.0.blocking_write((STORE_START + offset) as u32, on_stack))
    }

    fn erase(&mut self, sector: usize) -> Result<(), FlashError> {
        let start = STORE_START + sector * SECTOR_BYTES;
        sparing_psram(|| self.0.blocking_erase(start as u32, (start + SECTOR_BYTES) as u32))
    }
}
