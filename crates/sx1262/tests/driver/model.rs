//! An SX1262 as its host sees it over SPI, after chapters 8, 9 and 13 of its data sheet. It panics at a command that the
//! sheet forbids. It shares no constant with the driver.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use harrow_sx1262::Wiring;

/// At 8 MHz.
const BYTE_US: u64 = 1;
const COMMAND_US: u64 = 10;
const BOOT_US: u64 = 3500;
const CALIBRATION_US: u64 = 3500;
/// From standby with the oscillator on, to sending or receiving.
const SWITCH_US: u64 = 130;

/// The numbers are those of the status byte.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    #[default]
    StandbyRc = 2,
    StandbyXosc = 3,
    Cad = 4,
    Rx = 5,
    Tx = 6,
}

/// A frame on the air.
#[derive(Clone, Debug, PartialEq)]
pub struct Wave {
    pub hz: u32,
    pub sf: u8,
    pub sync_word: [u8; 2],
    pub preamble: u16,
    pub bytes: Vec<u8>,
    pub from_us: u64,
    /// For one that the chip sends, its power. For one that it hears, its SNR.
    pub db: f32,
    pub is_spoilt: bool,
}

impl Wave {
    fn symbol_us(&self) -> u64 {
        (1_000_000 << self.sf) / 125_000
    }

    fn after(&self, symbols: u64) -> u64 {
        self.from_us + symbols * self.symbol_us()
    }

    /// With an explicit header, a CRC and a coding rate of 4/5.
    pub fn until_us(&self) -> u64 {
        let bits = (8 * self.bytes.len() as u64 + 16 + 8 + 20).saturating_sub(4 * u64::from(self.sf));
        self.after(u64::from(self.preamble) + 4 + 8 + 5 * bits.div_ceil(4 * u64::from(self.sf)))
            + self.symbol_us() / 4
    }
}

/// All that a reset loses.
#[derive(Default)]
struct Settings {
    /// The parameters of the latest of each command.
    commands: BTreeMap<u8, Vec<u8>>,
    registers: BTreeMap<u16, u8>,
    buffer: Vec<u8>,
    irqs: u16,
    /// Its length and its SNR.
    received: (u8, i8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// MISO stays at this level, and BUSY low.
    Unplugged(u8),
    StuckBusy,
    /// A frame never ends by itself.
    StuckSending,
}

#[derive(Default)]
pub struct Model {
    pub now_us: u64,
    pub mode: Mode,
    pub air: Vec<Wave>,
    pub sent: Vec<Wave>,
    pub fault: Option<Fault>,
    pub resets: usize,
    settings: Settings,
    busy_until_us: u64,
    /// When the mode's work began, and when it ends by itself.
    began_us: u64,
    ends_us: Option<u64>,
}

impl Model {
    pub fn dio1(&self) -> bool {
        self.settings.irqs & self.word(0x08, 2) != 0
    }

    /// As when its supply dips.
    pub fn reset(&mut self) {
        (self.settings, self.mode, self.ends_us) = (Settings::default(), Mode::StandbyRc, None);
        (self.busy_until_us, self.resets) = (self.now_us + BOOT_US, self.resets + 1);
    }

    pub fn raise(&mut self, bit: u8) {
        self.settings.irqs |= 1 << bit & self.word(0x08, 0);
    }

    fn parameters(&self, opcode: u8) -> &[u8] {
        self.settings.commands.get(&opcode).map_or(&[], Vec::as_slice)
    }

    fn word(&self, opcode: u8, at: usize) -> u16 {
        self.parameters(opcode).get(at..at + 2).map_or(0, |it| u16::from_be_bytes([it[0], it[1]]))
    }

    /// What it would send now.
    fn tuning(&self) -> Wave {
        let steps =
            u64::from(u32::from_be_bytes(self.parameters(0x86).try_into().expect("it has a frequency")));
        let (modulation, packet) = (self.parameters(0x8b), self.parameters(0x8c));
        assert_eq!(self.parameters(0x8a), [1], "it is set to LoRa");
        assert_eq!(modulation[1..], [4, 1, 0], "125 kHz, 4/5, and no optimising for low rates");
        assert_eq!([packet[2], packet[4], packet[5]], [0, 1, 0], "an explicit header, a CRC, and plain IQ");
        assert!(
            self.parameters(0x9d) == [1] && self.parameters(0x97).len() == 4,
            "its switch and its oscillator work"
        );
        assert!(self.parameters(0x98) == [0xd7, 0xdb], "its image is calibrated for 863 to 870 MHz");
        Wave {
            hz: ((steps * 32_000_000) as f64 / f64::from(1 << 25) / 100.0).round() as u32 * 100,
            sf: modulation[0],
            sync_word: [0x740, 0x741].map(|it| self.settings.registers[&it]),
            preamble: self.word(0x8c, 0),
            bytes: self.settings.buffer.iter().copied().take(packet[3].into()).collect(),
            from_us: self.began_us,
            db: 0.0,
            is_spoilt: false,
        }
    }

    /// By the table of optimal settings, each of which gives its power at a nominal 22 dBm.
    fn power_dbm(&self) -> f32 {
        let most = match self.parameters(0x95) {
            [2, 2, 0, 1] => 14.0,
            [2, 3, 0, 1] => 17.0,
            [3, 5, 0, 1] => 20.0,
            [] | [4, 7, 0, 1] => 22.0,
            other => panic!("the amplifier's setting {other:?} is not in the table"),
        };
        most - 22.0 + f32::from(self.parameters(0x8e).first().map_or(22, |it| it.cast_signed()))
    }

    pub fn pass(&mut self, us: u64) {
        let (from_us, to_us) = (self.now_us, self.now_us + us);
        self.now_us = to_us;
        if self.mode == Mode::Rx {
            let (own, is_now) = (self.tuning(), |at_us| from_us < at_us && at_us <= to_us);
            let is_heard = |it: &&Wave| {
                (it.hz, it.sf, it.sync_word) == (own.hz, own.sf, own.sync_word) && it.after(3) >= own.from_us
            };
            for wave in Vec::from_iter(self.air.iter().filter(is_heard).cloned()) {
                [(2, wave.after(6)), (4, wave.after(20))]
                    .into_iter()
                    .filter(|it| is_now(it.1))
                    .for_each(|it| self.raise(it.0));
                if is_now(wave.until_us()) {
                    self.settings.received = (wave.bytes.len() as u8, (wave.db * 4.0) as i8);
                    self.settings.buffer = wave.bytes;
                    [1].into_iter().chain(wave.is_spoilt.then_some(6)).for_each(|it| self.raise(it));
                }
            }
        } else if let Some(ends_us) = self.ends_us.take_if(|it| *it <= to_us) {
            let own = self.tuning();
            if self.mode == Mode::Cad {
                let is_found = |it: &Wave| {
                    (it.hz, it.sf) == (own.hz, own.sf)
                        && it.from_us <= own.from_us
                        && it.until_us() >= ends_us
                };
                [7].into_iter()
                    .chain(self.air.iter().any(is_found).then_some(8))
                    .for_each(|it| self.raise(it));
                self.mode = Mode::StandbyRc;
            } else {
                self.raise(if ends_us == own.until_us() { 0 } else { 9 });
                self.mode = if self.parameters(0x93) == [0x30] { Mode::StandbyXosc } else { Mode::StandbyRc };
            }
        }
    }

    fn enter(&mut self, mode: Mode) {
        let ticks = |it: &[u8]| it.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)) * 1000 / 64;
        if self.mode == Mode::StandbyRc && mode != Mode::StandbyRc {
            self.busy_until_us += ticks(&self.parameters(0x97)[1..]);
        }
        self.busy_until_us += SWITCH_US;
        (self.mode, self.began_us, self.ends_us) = (mode, self.busy_until_us, None);
        match mode {
            Mode::Tx => {
                let wave = Wave { db: self.power_dbm(), ..self.tuning() };
                let limit_us =
                    Some(ticks(self.parameters(0x83))).filter(|&it| it > 0).map(|it| wave.from_us + it);
                let end_us = Some(wave.until_us()).filter(|_| self.fault != Some(Fault::StuckSending));
                self.ends_us = limit_us.into_iter().chain(end_us).min();
                self.sent.push(wave);
            }
            Mode::Cad => {
                let half_symbols = (2 << self.parameters(0x88)[0]) + 1;
                self.ends_us = Some(self.began_us + half_symbols * self.tuning().symbol_us() / 2);
            }
            Mode::Rx => assert_eq!(self.parameters(0x82), [0xff; 3], "it receives without end"),
            Mode::StandbyRc | Mode::StandbyXosc => {}
        }
    }

    fn command(&mut self, opcode: u8, rest: &mut [u8]) {
        let (given, status) = (rest.to_vec(), (self.mode as u8) << 4);
        let address = |given: &[u8]| u16::from_be_bytes([given[0], given[1]])..;
        let mut reply = |skipped: usize, bytes: &[u8]| {
            rest.fill(status);
            rest[skipped..].iter_mut().zip(bytes).for_each(|(out, byte)| *out = *byte);
        };
        let (length, snr) = self.settings.received;
        match (opcode, given.len()) {
            (0x02, 2) => self.settings.irqs &= !u16::from_be_bytes([given[0], given[1]]),
            (0x07, 2..) => {}
            (0x0d, 3..) => self.settings.registers.extend(address(&given).zip(given[2..].iter().copied())),
            (0x0e, 2..) if given[0] == 0 => self.settings.buffer = given[1..].into(),
            (0x11, 2) => reply(1, self.parameters(0x8a).first().map_or(&[0], std::slice::from_ref)),
            (0x12, 3) => reply(1, &self.settings.irqs.to_be_bytes()),
            (0x13, 3) => reply(1, &[length, 0]),
            (0x14, 4) => reply(1, &[200, snr.cast_unsigned(), 200]),
            (0x1d, 4..) => {
                let held = address(&given)
                    .take(given.len())
                    .map(|it| self.settings.registers.get(&it).copied().unwrap_or(0));
                reply(3, &Vec::from_iter(held));
            }
            (0x1e, 2..) if given[0] == 0 => reply(2, &self.settings.buffer),
            (0x80, 1) => self.enter(if given[0] == 0 { Mode::StandbyRc } else { Mode::StandbyXosc }),
            (0x08, 8)
            | (0x82 | 0x83, 3)
            | (0x86 | 0x8b | 0x95 | 0x97, 4)
            | (0x88, 7)
            | (0x8c, 6)
            | (0x8e | 0x8f | 0x98, 2)
            | (0x89 | 0x8a | 0x93 | 0x96 | 0x9d | 0x9f | 0xa0, 1)
            | (0xc5, 0) => {
                let needs_rc = [0x89, 0x8a, 0x96, 0x98].contains(&opcode);
                assert!(
                    self.mode == Mode::StandbyRc || self.mode == Mode::StandbyXosc && !needs_rc,
                    "{opcode:#x} in {:?}",
                    self.mode
                );
                self.settings.commands.insert(opcode, given);
                match opcode {
                    0x82 => self.enter(Mode::Rx),
                    0x83 => self.enter(Mode::Tx),
                    0xc5 => self.enter(Mode::Cad),
                    0x89 | 0x98 => self.busy_until_us += CALIBRATION_US,
                    _ => {}
                }
            }
            _ => panic!("there is no command {opcode:#x} with {given:?}"),
        }
    }
}

#[derive(Clone, Default)]
pub struct Wires(pub Rc<RefCell<Model>>);

impl Wiring for Wires {
    fn transfer(&mut self, bytes: &mut [u8]) {
        let mut model = self.0.borrow_mut();
        if let Some(Fault::Unplugged(level)) = model.fault {
            return bytes.fill(level);
        }
        assert!(model.now_us >= model.busy_until_us, "a command while BUSY is high");
        model.pass(bytes.len() as u64 * BYTE_US);
        model.busy_until_us = model.now_us + COMMAND_US;
        let (opcode, rest) = bytes.split_first_mut().unwrap();
        model.command(*opcode, rest);
    }

    fn is_busy(&mut self) -> bool {
        let model = self.0.borrow();
        model.fault == Some(Fault::StuckBusy) || model.now_us < model.busy_until_us
    }

    fn hold_in_reset(&mut self, is_held: bool) {
        if !is_held {
            self.0.borrow_mut().reset();
        }
    }

    fn delay_us(&mut self, us: u32) {
        self.0.borrow_mut().pass(us.into());
    }
}
