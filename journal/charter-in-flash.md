# The charter in flash

**Problem.** On the emulated Cortex-M4 a shopper's heap was 1,516 kB, of which the charter and the atlas took 1,416. The aim is 200.

| option | why |
|---|---|
| Read the charter's file in place | Not built. Its numbers have no fixed width, so by arithmetic an index, the links and the wards' lists would still take 100 kB, and the atlas 175 |
| A new file format, with the atlas in it | Not built. Every change to routing would then change a stored format |
| Work the atlas's rows out when they are wanted | Not built. Routing reads them in the simulator's inner loop |
| **An image that is made from the file, by and for one release** | Chosen: 25 kB |

Members and handsets are read through views, and an amendment copies only the rows that it changes. The atlas is still worked out at each start and each amendment.
Each of its tables is then looked up in the image by its content, and dropped from the heap if it is there. So a stale image costs memory, and never gives a wrong route.

| a shopper's peak, kB | until 09:00 | to the market's close |
|---|--:|--:|
| With the image | 123 | 241 |
| With less slack in the bag, the carried certificates, the conversations and the purses | | 199 |

Both rows replayed tapes of 0.3.0's protocol, frame for frame. The four trims were not measured apart. With that day's other changes to the transport the peak is 179 kB.
The simulator's record was the same byte for byte, on `real-day` until 08:30 and on a small storm. On a busy machine the former took 89, 84 and 76 s of processor time before, and 85, 80 and 100 s after.

The peak differs from run to run: it was 214 kB at `8e3b57f5`, and 198 at `831f9772`. A heap profile of the former, on x86-64, showed nothing large to trim.
The bag and its notes had 31 kB, the frames seen 28, and an aggregator's offers 15.

**A stall is not bounded:** 365 kB at 464 takings, and 1,088 at 1,942. Its takings could leave the heap only if the machine could read its disk during a turn, since it compares a repeated
certificate with the one that it holds. A start also takes the whole disk as one value. Both need a flash store, which waits for a board. Archiving takings sooner was not tried: it needs
a check by radio, and a payee that has dropped a certificate cannot show it to a ward that lacks it.
