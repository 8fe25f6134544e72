# The pocket handset's radio, and its board

**Problem.** The node needs a frame on the air within 10 ms of a clear channel, a scan of a few symbols, and exactly one answer to each command. None of this has met a real chip.

## The driver

| option | why |
|---|---|
| `lora-phy`'s `LoRa` type, as its examples use it | Not built. Reading its source (3.0.1) showed the misfits below |
| A driver from nothing | Not built. It would repeat the data sheet's workarounds for the modulator, the amplifier's clamp and inverted IQ |
| **`lora-phy`'s `RadioKind` for the set-up, and eleven commands of our own on the same bus** | Chosen |

| in `lora-phy` | what it would cost | ours |
|---|---|---|
| It passes through `STDBY_RC` before every job, and gives the TCXO 10 ms to start | The whole turnaround, at every retuning | `STDBY_XOSC`, and 5 ms |
| It waits for BUSY after a command | The node could not work while the TCXO starts | Wait before the next command |
| A scan has 8 symbols | 66 ms at SF10, where the simulator has 37 | 2 or 4 symbols |
| A frame with a bad CRC is returned as any other | Work, though the mesh's tags would refuse it | Dropped |
| Sending has no timeout | A hung chip would break the duty cycle | The chip's own timer |
| Asked for 21 dBm it sets 22 | More power than was checked | 20 |
| The SNR is in whole decibels | Coarser than the modem's | Quarters |
| Its set-up indexes an array by a byte that it reads from the chip | A panic, if MISO floats high | A probe first. The model found this one |

A scan ends with the oscillator off, and no setting avoids that. So 5 of the turnaround's 10 ms go on the TCXO. In the model a full frame begins within 6.7 ms of the clear answer, if the node takes no time.

The model was written from memory of the data sheet, which was not at hand. Its opcodes agree with `lora-phy`'s where both have them, and its time on air agrees with `harrow-base`. The scan's thresholds are those that public drivers quote from Semtech's AN1200.48. A mistake that the model and the driver share would not show.

## The board

Stock Rust cannot build for the T-Deck's ESP32-S3. Of the RP2350 boards, the Pico Plus 2 has both 16 MB of flash and 8 MB of PSRAM. Three things would have failed only on the bench:

- The boot ROM's flash routines drop dirty cache lines of the PSRAM and reset its bus. `embassy-rp` 0.10 guards against neither (its pull request 6006 came later), so `memory.rs` does.
- `embassy-rp` sends every atomic to the shared monitor, which as we remember the data sheet covers only the SRAM. Each `Arc` is in the PSRAM, so the board turns that off.
- The PSRAM's timing is counted in system clocks, so nothing may run from it while the clock is slowed for sleep. The sleep is one block of assembly in RAM.

A wrong guess: that a week on 2,000 mAh was a matter of instructions and airtime. They are a small part. The receiver and the sleeping processor are nearly all of it.

## The emulated board

| option | why |
|---|---|
| The real driver in QEMU, with SPI carried to the chip's model | Not built. Some fifteen round trips to the host for each command would make a busy machine miss turnarounds |
| KISS over the emulated UART | Not built. It needs a second KISS driver, without `std` |
| **The board asks its host for each input, through semihosting** | Chosen. It needs no interrupt, takes no processor while it waits, and the host uses the Linux handset's driver |

So QEMU proves the firmware on the processor, in the memory, against real relay processes. It proves no peripheral.

## A week on a charge

By [the estimate below](#the-estimates), listening and sleep take 9 to 12 of the 10 to 16 mA, and computing and sending take 2%. So no change to the node gains a day.
Stopping the crystal in sleep could save up to 3 mA, and cannot be tried without a board. The parts now have an 18650 cell of 3,500 mAh in place of a flat one of 2,000, which makes the case thicker. That is arithmetic, and no current was measured.

## The estimates

**We have measured no current.** This takes every day to be like [the replayed shopper's](pocket-store.md#memory-flash-and-instructions), with 600 keys pressed and the screen lit for 20 minutes.

| mean mA | low | high | source |
|---|--:|--:|---|
| The radio, listening | 5.3 | 5.3 | Waveshare's wiki for this module |
| The processor, asleep | 3.7 | 6.9 | A Pico 2 at 3.3 V, *dormant* and in *sleep*, from `low_power.h` in Raspberry Pi's SDK. Ours sleeps on the crystal with the PLL off, which should lie between |
| The screen and the keyboard | 0.7 | 1.1 | A guess of 50 to 80 mA while lit |
| PSRAM, regulators and lamps | 0.3 | 2.0 | A guess. Remove the boards' lamps |
| Computing | 0.1 | 0.3 | 22,000 million instructions a day, from those counts, at a guess of 30 to 50 mA |
| Sending | 0.06 | 0.06 | 117 s a day, at the wiki's 45 mA for 14 dBm |
| **Together** | **10.2** | **15.7** | |
| **Days on 3,500 mAh** | **12.2** | **7.9** | That 85% of it comes out is a guess |

For a Linux handset:

Each row says where its figure is from. All is at 5 V.

| | low | high | source |
|---|---|---|---|
| The board | 120 mA | 350 mA | Low: measured by CNX Software (9 December 2021), idle, and not as an access point. High: Raspberry Pi's "typical bare-board active current" |
| The modem, listening | 17 mA | 17 mA | RAK4631 data sheet. The SX1262 alone needs about 5 mA |
| The modem, sending | 0.03 mA | 0.75 mA | The same sheet's 92 mA at 17 dBm, which is more power than we use. Low: the mean handset's 48 s on the air in 36 hours, measured in the simulated `market-day`. High: the legal 1% |
| **Together** | **0.7 W** | **1.8 W** | |
| **On 10,000 mAh** | **45 hours** | **17 hours** | 37 Wh on the label. That 85% of it comes out is a guess |

The Linux board takes nine tenths of the power, and sending takes next to none. An access point cannot doze as a Wi-Fi client
does, so expect more than the low figure. Harrow itself needs little: a handset's process peaked at 15 MiB on x86-64, and the busiest handset
computed about 500 pairings in its busiest simulated hour.
