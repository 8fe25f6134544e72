# Slots that follow the modem's turnaround

**Problem.** A contention slot was 15 ms, which left 2 ms to spare with a turnaround of 10 ms. With a slower modem, handsets in neighbouring slots cannot sense each other.
And a resident who waited for an echo's slot listened elsewhere, so a stock modem, which notices only a frame whose start it heard, never found the channel busy.

**Built.** The charter has the turnaround, and every slot is derived from it. A resident listens on the echo's channel while it waits. The later slots are shared by more and more
residents, where those who came after the last slot used to stay out.

`market-day` to 10:00, with stand-in signatures and one run each. Payments' p50 / p90 / p99 are of those keyed in by 09:50. *After* also has [carrying.md](carrying.md).

| | before | after |
|---|---|---|
| `market-day-slow-modems` | 56 / 88 / 136 s | 54 / 84 / 117 s |
| `market-day-stock-modems` | 133 / 1,101 s, and 416 still unpaid | 74 / 179 / 1,438 s, and 50 still unpaid |

The turnaround cannot yet be amended after the founding.
