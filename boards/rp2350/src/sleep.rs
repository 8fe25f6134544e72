//! Sleeping on the 12 MHz crystal with the PLL off. At 150 MHz the processor would take more asleep than the radio does.

use core::arch::asm;

use embassy_rp::clocks::ClockConfig;
use embassy_rp::pac;

/// Added to a register's address, these set and clear the bits that are written.
const SET: usize = 0x2000;
const CLEAR: usize = 0x3000;
/// The PLL's own power, and its oscillator's.
const PLL_OFF: u32 = 1 | 1 << 5;

/// Nothing uses USB, so its PLL stays off.
pub fn clocks() -> ClockConfig {
    let mut clocks = ClockConfig::crystal(12_000_000);
    clocks.xosc.iter_mut().for_each(|xosc| xosc.usb_pll = None);
    clocks.adc_clk.iter_mut().for_each(|adc| adc.src = embassy_rp::clocks::AdcClkSrc::Xosc);
    clocks.usb_clk = None;
    clocks
}

/// Returns once an interrupt is pending, at full speed again. Interrupts must be masked, so that no handler runs slow.
pub fn deeply() {
    let (source, selected) = (pac::CLOCKS.clk_sys_ctrl().as_ptr(), pac::CLOCKS.clk_sys_selected().as_ptr());
    let (power, lock) = (pac::PLL_SYS.pwr().as_ptr(), pac::PLL_SYS.cs().as_ptr());
    // SAFETY: these are the registers that it asks for.
    unsafe { on_crystal([source as usize, selected as usize, power as usize, lock as usize]) }
}

/// It runs from RAM and touches no memory, since the PSRAM's timing holds only at full speed.
#[unsafe(link_section = ".data.ram_func")]
#[inline(never)]
unsafe fn on_crystal([source, selected, power, lock]: [usize; 4]) {
    // SAFETY: the clock's source changes without a glitch, and is the PLL only while that is locked.
    unsafe {
        asm!(
            "dsb",
            "movs {word}, #1", "str {word}, [{to_crystal}]",
            "2: ldr {word}, [{selected}]", "cmp {word}, #1", "bne 2b",
            "movs {word}, #{off}", "str {word}, [{pll_off}]",
            "wfi",
            "str {word}, [{pll_on}]",
            "3: ldr {word}, [{lock}]", "cmp {word}, #0", "bge 3b",
            "movs {word}, #1", "str {word}, [{to_pll}]",
            "4: ldr {word}, [{selected}]", "cmp {word}, #2", "bne 4b",
            to_crystal = in(reg) source | CLEAR,
            to_pll = in(reg) source | SET,
            pll_off = in(reg) power | SET,
            pll_on = in(reg) power | CLEAR,
            selected = in(reg) selected,
            lock = in(reg) lock,
            off = const PLL_OFF,
            word = out(reg) _,
        );
    }
}
