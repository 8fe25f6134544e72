//! QEMU's mps2-an505, with a weighed heap, a count of instructions and a painted stack.
#![no_std]

extern crate alloc;

use alloc::ffi::CString;
use core::alloc::{GlobalAlloc, Layout};
use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cortex_m as _;
use embedded_alloc::TlsfHeap;
use harrow_pocket::link::Usage;
use harrow_pocket::{BadExchange, EXCHANGE_BYTES_MAX, Exchange, Flash, FlashError, SECTOR_BYTES};
use semihosting::fs::{File, OpenOptions};
use semihosting::io::{Read, Seek, SeekFrom, Write};

const HEAP_START: usize = 0x8000_0000;
const HEAP_BYTES: usize = 8 << 20;
/// The emulator loads the file here.
const EXCHANGE_FILE: *const [u8; EXCHANGE_BYTES_MAX] = 0x8080_0000_usize as _;
/// Control, value and reload.
const TIMER: *mut u32 = 0x5000_0000 as _;
/// The timer runs at 20 MHz, and `-icount shift=0` makes an instruction last a nanosecond.
const INSTRUCTIONS_PER_TICK: u64 = 50;
const STACK_TOP: usize = 0x3808_0000;
const PAINT: u32 = 0xcccc_cccc;

struct Scales(TlsfHeap);

#[global_allocator]
static HEAP: Scales = Scales(TlsfHeap::empty());
static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

// SAFETY: both calls are passed on unchanged.
unsafe impl GlobalAlloc for Scales {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        unsafe { self.0.dealloc(block, layout) }
    }
}

/// Counts what the program takes.
pub struct Meter {
    instructions: u64,
}

impl Meter {
    /// It comes before anything else.
    pub fn start() -> Self {
        // SAFETY: nothing else uses that memory or the timer, and the heap refuses a second start.
        unsafe {
            HEAP.0.init(HEAP_START, HEAP_BYTES);
            TIMER.add(2).write_volatile(u32::MAX);
            TIMER.write_volatile(1);
        }
        Self { instructions: 0 }
    }

    /// Returns the instructions that it took, too.
    pub fn count<T>(&mut self, work: impl FnOnce() -> T) -> (T, u64) {
        // SAFETY: reading the timer changes nothing.
        let ticks_left = || unsafe { TIMER.add(1).read_volatile() };
        let before = ticks_left();
        let result = core::hint::black_box(work());
        let instructions = u64::from(before.wrapping_sub(ticks_left())) * INSTRUCTIONS_PER_TICK;
        self.instructions += instructions;
        (result, instructions)
    }

    /// The heap is in bytes asked for, without the allocator's own.
    pub fn usage(&self) -> Usage {
        let mut words = (cortex_m_rt::heap_start() as usize..STACK_TOP).step_by(4);
        // SAFETY: all of that is RAM.
        let touched = words.find(|&at| unsafe { (at as *const u32).read_volatile() } != PAINT);
        let stack_peak_bytes = STACK_TOP - touched.unwrap_or(STACK_TOP);
        Usage { heap_peak_bytes: PEAK.load(Relaxed), stack_peak_bytes, instructions: self.instructions }
    }
}

pub fn exchange() -> Result<Exchange, BadExchange> {
    // SAFETY: all of it is mapped, and nothing writes there.
    Exchange::in_place(unsafe { &*EXCHANGE_FILE })
}

/// A file of the machine that runs the emulator.
pub fn open(path: &str, options: &OpenOptions) -> File {
    options.open(CString::new(path).expect("a path has no NUL")).expect("the file can be opened")
}

/// The file `flash`, in the emulator's folder.
pub struct FlashFile(File);

impl FlashFile {
    pub fn open() -> Self {
        Self(open("flash", OpenOptions::new().read(true).write(true)))
    }

    fn at(&mut self, offset: usize) -> Result<&mut File, FlashError> {
        self.0.seek(SeekFrom::Start(offset as u64)).map(|_| &mut self.0).map_err(|_| FlashError)
    }
}

impl Flash for FlashFile {
    fn sectors(&self) -> usize {
        self.0.metadata().map_or(0, |it| it.len() as usize / SECTOR_BYTES)
    }

    fn read(&mut self, offset: usize, bytes: &mut [u8]) -> Result<(), FlashError> {
        self.at(offset)?.read_exact(bytes).map_err(|_| FlashError)
    }

    fn program(&mut self, offset: usize, bytes: &[u8]) -> Result<(), FlashError> {
        self.at(offset)?.write_all(bytes).map_err(|_| FlashError)
    }

    fn erase(&mut self, sector: usize) -> Result<(), FlashError> {
        self.program(sector * SECTOR_BYTES, &[0xff; SECTOR_BYTES])
    }
}
