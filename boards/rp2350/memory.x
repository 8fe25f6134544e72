/* The first 3 MB of flash. The exchange's file has the next 2, and the store the other 11. The heap is in the PSRAM. */
MEMORY
{
  FLASH : ORIGIN = 0x10000000, LENGTH = 3M
  RAM : ORIGIN = 0x20000000, LENGTH = 512K
}

/* The boot ROM looks for the image's definition in the first 4 kB. */
SECTIONS
{
  .start_block : ALIGN(4) { KEEP(*(.start_block)); } > FLASH
} INSERT AFTER .vector_table;

_stext = ALIGN(ADDR(.start_block) + SIZEOF(.start_block), 8);
