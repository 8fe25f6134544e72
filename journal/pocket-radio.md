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

By the estimate in [handset.md](../docs/handset.md#battery), listening and sleep take 9 to 12 of the 10 to 16 mA, and computing and sending take 2%. So no change to the node gains a day.
Stopping the crystal in sleep could save up to 3 mA, and cannot be tried without a board. The parts now have an 18650 cell of 3,500 mAh in place of a flat one of 2,000, which makes the case thicker. That is arithmetic, and no current was measured.
