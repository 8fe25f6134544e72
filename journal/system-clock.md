# A system clock that jumps

A state machine's time must not go back. The daemon saw to that by adding every backward step of the system clock to an offset, for good.
So a clock that jumped a year ahead and came back a second later left the node a year ahead until it was restarted, and off the air, since
a frame's tag covers its time.

| option | why, or why not |
|---|---|
| Let the offset decay | At half speed, a year takes two to make up |
| Use only the monotonic clock after the start | A node that starts before its clock is set never comes right, and a suspend is lost |
| Restart the node at each backward step | The glitch has by then fired every timer, and dated rows on the disk |
| **Keep time by the monotonic clock, slew offsets of up to 2 s, and step only to one that has lasted 30 s** | Chosen. It is NTP's step threshold and stepout. A lasting step back restarts the state machine from its disk |

Only the last was built (`crates/daemon/src/timekeeper.rs`). The tests in `crates/daemon/tests/driver.rs` wind both clocks by hand.

Since then a frame's tag covers the time by radio, and not the machine's: see [second-time.md](second-time.md).

A jump that outlasts the 30 s is believed, and what is written meanwhile keeps its false date. A witness that signs a closing of the books
under such a date signs no other until that day comes. PIN waits and sessions read the system clock directly.
