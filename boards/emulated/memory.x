/* QEMU's mps2-an505, held to the sizes of the RP2350 board. The heap and the exchange's file are in its PSRAM. */
MEMORY
{
  FLASH : ORIGIN = 0x10000000, LENGTH = 3M
  RAM : ORIGIN = 0x38000000, LENGTH = 512K
}
