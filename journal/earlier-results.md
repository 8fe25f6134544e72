# The figures of earlier releases

[results.md](../docs/results.md) has the method, and the present figures.

## 0.6.0

Release 0.6.0, one run each to noon on the next day. The valleys are the reference generator's, each drawn with its own number as seed, and nothing was tuned on them.
Every payment is for a sale at the payee's till, if that is on. Every affordable payment was made.

| day | payments' p50 / p90 / p99 | roofline, p50 / p99 | payer told, p90 | texts' p50 / p90 | relays' airtime, s |
|---|---|---|--:|---|--:|
| `market-day`, valley 17 | 44 / 73 / 106 | 7.5 / 12 | 109 | 184 / 5,782 | 26,874 |
| valley 18 | 44 / 83 / 539 | 8 / 13 | 140 | 150 / 5,124 | 26,255 |
| valley 19 | 44 / 70 / 104 | 8 / 13 | 98 | 139 / 4,766 | 26,573 |
| `real-day`, valley 17 | 52 / 346 / 1,429 | 7.5 / 12 | 446 | 780 / 13,914 | 36,477 |
| valley 18 | 50 / 104 / 412 | 8 / 13 | 161 | 556 / 10,152 | 30,235 |
| valley 19 | 49 / 90 / 226 | 8 / 13 | 149 | 899 / 14,734 | 38,244 |

In `real-day` 17, 596 texts were still on their way at the end, and 186 balances had not been checked. The other runs kept every promise.
The slowest payment of a day takes 1.5 to 10 hours. Some are a stall's, keyed in before it had the money.

### Against earlier releases

The same six days with seeds 101, 102 and 103, to ten minutes after the close. Luck moves a p99 severalfold. *Never* means that over 1% were then unpaid.

| p50 / p99 | 0.4.0 | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `market-day` 17 | 54 / 129, 127, 126 | 59–62 / 193, 225, 408 | 44 / 95, 107, 111 |
| 18 | 57–58 / 146, 145, 142 | 72–74 / 1,206, 1,281, 1,648 | 44 / 196, 248, 219 |
| 19 | 54–56 / 128, 129, 130 | 59–61 / 282, 191, 182 | 44 / 110, 115, 105 |
| `real-day` 17 | 82–86 / never | 88–89 / never | 49–50 / 428, 310, 339 |
| 18 | 70–82 / 1,168, 865, 2,659 | 417–825 / never | 52 / 502, 751, 531 |
| 19 | 65–67 / 235, 263, 255 | 82–96 / 6,200, never, never | 48–50 / 191, 182, 310 |

0.4.0 has the shorter p99 in `market-day` 18. **On `market-day` the slowest texts are slower than before.** Counting those still on their way as last, their p90 was 5,100 to 8,700 s under those two, and is 7,400 to 10,200 s.
[The first working version](first-working.md) made 11 or 12 payments of each `market-day`.

### Harder days

The same method as the main job, with seed 17. What is left at the end is pending, and not lost.

| day | payments' p50 / p90 / p99 | texts' p50 / p90 | left at the end |
|---|---|---|---|
| `real-day-dales` | 39 / 66 / 121 | 262 / 10,090 | Nothing |
| `real-day-spread` | 48 / 82 / 163 | 630 / 9,365 | Nothing |
| `real-day-forked` | 62 / 187 / 762 | 397 / 8,632 | Nothing |
| `real-day-shuffled` | 47 / 82 / 156 | 681 / 9,031 | Nothing |
| `real-day-two-rushes` | 47 / 82 / 141 | 674 / 10,359 | Nothing |
| `real-day-failure` | 62 / 4,120 / 63,586 | 987 / 44,282 | **22 payments and 10,734 texts** |
| The same, in valley 18 | 87 / 2,332 / 12,728 | 941 / 18,880 | Nothing |
| The same, in valley 19 | 57 / 206 / 1,466 | 1,010 / 17,566 | 9 texts |
| `market-day-storm` | 1,827 / 57,238 / never | 805 / 34,703 | **448 payments and 4,936 texts** |
| `market-day-double` | 50 / 113 / 592 | 1,135 / 10,443 | Nothing |
| `market-day-mended-modems` | 44 / 72 / 110 | 155 / 5,373 | Nothing |
| `market-day-one-channel` | 285 / 1,171 / 18,472 | 4,686 / 32,039 | Nothing |
| `market-hour`, which opens as its radios start | 6,482 / never / never | 3,079 / 7,766 | **2,207 payments,** after four hours |
| `ordinary-day` | 7 / 18 / 36 | 2 / 61 | Nothing |
| `burst`, seeds 17 to 19 | 22–32 / 42–56 / 59, 67, 281 | | Nothing |
| `wages`, seeds 17 to 19 | 39–44 / 76–82 / 88, 95, 122 | | Nothing |
| `dues` | 9,540 / 25,557 / 45,097 | 4 / 7,629 | **37 payments,** and 2,000 receipts |

## With offers by carrier sense

    harrow sim SCENARIO --out RUN

`7e262c9a`, one run each to noon on the next day. The valleys are the reference generator's, each drawn with its own number as seed, and nothing was tuned on them. Luck can move a p99 severalfold.
Every payment is for a sale at the payee's till, if that is on. Every affordable payment was made.

| day | payments' p50 / p90 / p99 | payer told, p90 | texts' p50 / p90 | relays' airtime, s |
|---|---|--:|---|--:|
| `market-day`, valley 14 | 42 / 68 / 102 | 100 | 190 / 5,136 | 28,143 |
| valley 15 | 50 / 88 / 155 | 128 | 130 / 4,952 | 28,659 |
| valley 16 | 44 / 76 / 111 | 105 | 136 / 4,111 | 27,435 |
| `real-day`, valley 14 | 47 / 82 / 145 | 129 | 700 / 8,595 | 34,202 |
| valley 15 | 58 / 112 / 326 | 182 | 751 / 11,579 | 36,537 |
| valley 16 | 61 / 110 / 235 | 165 | 859 / 10,363 | 34,219 |

In `real-day` 15, 20 texts were still on their way at the end, and 144 balances had not been checked. The other runs kept every promise.

**Against 0.4.0,** the fastest earlier release: it and `7e262c9a` played those six days in turn, on 32 cores of an AMD EPYC, with seeds 101 to 103, to ten minutes after the close. The geometric mean of the six p99s was
237, 189 and 205 s under 0.4.0, and is 172, 165 and 156 s. The p50 is lower in all 18 pairs, and the p99 in 16. **Texts on `market-day` are slower,** by 14 to 76% at p90.
Under 0.5.0 the p99 was 151 to 21,285 s, in three other valleys.

### Harder days

The same method, with seed 14. What is left at the end is pending, and not lost.

| day | payments' p50 / p90 / p99 | texts' p50 / p90 | left at the end |
|---|---|---|---|
| `real-day-dales` | 39 / 66 / 114 | 400 / 10,448 | Nothing |
| `real-day-spread` | 49 / 91 / 201 | 573 / 12,280 | 179 texts |
| `real-day-forked` | 48 / 206 / 1,675 | 478 / 10,671 | Nothing |
| `real-day-shuffled` | 49 / 99 / 413 | 597 / 11,383 | 163 texts |
| `real-day-two-rushes` | 49 / 96 / 473 | 592 / 11,460 | 73 texts |
| `real-day-failure` | 62 / 34,617 / never | 900 / 18,833 | **935 payments and 7,718 texts** |
| The same, in valley 15 | 86 / 1,954 / 14,017 | 1,023 / 17,572 | 10 texts |
| `market-day-double` | 49 / 163 / 662 | 1,452 / 9,892 | Nothing |
| `market-day-storm` | 94 / 1,016 / 3,693 | 570 / 11,469 | Nothing |
| `market-day-one-channel` | 283 / 2,040 / 29,784 | 7,247 / 37,094 | 31 checks of balances |
| `market-hour`, which opens as its radios start | 2,623 / never / never | 2,885 / 5,464 | 1,089 payments, after four hours |
| `ordinary-day` | 6 / 14 / 47 | 1 / 45 | Nothing |

## With long batches and disk marks

    harrow sim SCENARIO --out RUN

`aa61ca83`, one run each to noon on the next day. The valleys are the reference generator's, each drawn with its own number as seed, and nothing was tuned on them. Luck can move a p99 severalfold.
Every payment is for a sale at the payee's till, if that is on. Every affordable payment was made.

| day | payments' p50 / p90 / p99 | under 0.5.0 | texts' p50 / p90 | under 0.5.0 | relays' airtime, s | under 0.5.0 |
|---|---|---|---|---|--:|--:|
| `market-day`, valley 11 | 47 / 85 / 156 | 71 / 556 / 1,353 | 167 / 5,429 | 199 / 5,200 | 29,712 | 27,988 |
| valley 12 | 44 / 78 / 134 | 62 / 121 / 734 | 138 / 4,123 | 128 / 3,665 | 29,600 | 27,329 |
| valley 13 | 38 / 65 / 99 | 56 / 93 / 151 | 127 / 3,787 | 113 / 3,052 | 29,184 | 28,017 |
| `real-day`, valley 11 | 58 / 178 / 938 | 238 / 1,284 / 8,991 | 727 / 10,211 | 1,396 / 20,389 | 36,887 | 43,214 |
| valley 12 | 49 / 89 / 132 | 71 / 287 / 1,983 | 590 / 9,859 | 725 / 13,371 | 31,812 | 35,201 |
| valley 13 | 52 / 94 / 159 | 153 / 1,216 / 21,285 | 654 / 8,667 | 1,254 / 17,128 | 31,985 | 40,113 |

In `real-day` 11, 19 texts were still on their way at the end. In that valley and the next, 130 and 1,638 balances had not been checked. The other runs kept every promise.

**0.4.0 still has the shorter tail.** It and `5412effd` played those six days in turn, with seeds 101 to 103, to ten minutes after the close. The geometric mean of the six p99s was 164, 178 and 163 s under 0.4.0, and 204, 202 and 186 s.
Valley 11 makes the difference. The p50 is now lower in all 18 pairs.

### Harder days

The same method, at `1c41df35`, with seed 11. What is left at the end is pending, and not lost.

| day | payments' p50 / p90 / p99 | texts' p50 / p90 | left at the end |
|---|---|---|---|
| `real-day-dales` | 39 / 72 / 121 | 341 / 8,897 | 28 texts |
| `real-day-spread` | 66 / 178 / 780 | 610 / 10,081 | Nothing |
| `real-day-forked` | 486 / 80,640 / never | 1,046 / 18,881 | 1,813 payments and 4,251 texts |
| `real-day-shuffled` | 48 / 98 / 199 | 863 / 10,205 | 273 texts |
| `real-day-two-rushes` | 45 / 90 / 192 | 815 / 10,006 | 434 texts |
| `real-day-failure` | 101 / 1,432 / 3,351 | 1,604 / 14,672 | Nothing |
| The same, in valley 12 | 67 / 807 / 3,934 | 728 / 14,126 | Nothing |
| `market-day-double` | 1,527 / 5,685 / 56,389 | 5,855 / 41,667 | 180 texts |
| `market-day-storm` | 1,462 / 55,166 / never | 2,195 / 53,467 | 650 payments, and over 1% of the texts |
| `market-day-one-channel` | 2,251 / 38,024 / never | 5,386 / 69,936 | 288 payments, and over 1% of the texts |
| `market-hour`, which opens as its radios start | never | 3,137 / 9,552 | 3,895 of 5,428 payments, after four hours |
| `market-day` in Russian, with [a sample](../docs/founding.md#another-language) of 200 kB | 47 / 92 / 224 | 159 / 4,931 | Nothing |
| The same with no sample | 49 / 98 / 214 | 501 / 13,758 | 1,085 texts |
| `ordinary-day` | 7 / 14 / 31 | 2 / 50 | Nothing |

In the forked valley the checker also put one account below its limit. That was [a false alarm](hard-valleys.md).

## With leases, and batches of one frame

    harrow sim SCENARIO --out RUN

`2ee61694`, one run each to noon on the next day. Valleys 5, 6 and 7 are the reference generator's, drawn with seeds 1, 2 and 3. Luck can move a p99 fivefold.
Every payment is for a sale at the payee's till, if that is on. In all twelve runs every promise was kept, and every affordable payment was made.

| day | payments' p50 / p90 / p99 | under 0.5.0 | texts' p50 / p90 | under 0.5.0 | relays' airtime, s | under 0.5.0 |
|---|---|---|---|---|--:|--:|
| `market-day`, valley 5 | 63 / 135 / 453 | 77 / 696 / 1,819 | 112 / 3,335 | 176 / 4,659 | 27,638 | 26,847 |
| valley 6 | 72 / 205 / 921 | 75 / 411 / 2,079 | 152 / 5,608 | 201 / 6,848 | 27,606 | 28,250 |
| valley 7 | 60 / 106 / 170 | 67 / 155 / 811 | 109 / 3,838 | 150 / 5,983 | 26,002 | 25,489 |
| `real-day`, valley 5 | 71 / 143 / 389 | 89 / 657 / 1,429 | 755 / 7,542 | 1,101 / 10,548 | 33,795 | 34,961 |
| valley 6 | 73 / 159 / 713 | 93 / 1,080 / 13,915 | 663 / 11,804 | 1,074 / 18,076 | 38,126 | 41,652 |
| valley 7 | 61 / 117 / 215 | 73 / 511 / 1,280 | 400 / 8,461 | 620 / 10,976 | 32,551 | 33,916 |

**A market that opens as its radios start is slower than under 0.5.0,** since its tills have no leases yet. After four hours `market-hour` had made 1,854 payments, against 2,428, in one run each. Both jam.

### On real processes

    harrow draw hour --day market-hour-warm-outage --seed 2
    harrow cluster hour --out RUN --speed 15 --real-time 11628..11988

That is 1,000 processes, with three relays killed as the rush begins. It was played once, shortly after `14b2ae41`, on 32 busy cores. All 5,429 affordable payments were made, in 75 / 152 / 329 s, and all 8,000 texts arrived.
No promise was broken, but **one balance was still unchecked at the end.** Outside the rush 6% of deliveries were late, so the waits are not the radio's alone.

## 0.5.0

`24ef712b`, one run each to noon on the next day, with the scenario's own seed. Every payment bears a sale's tag. Every affordable payment was made.

    harrow sim SCENARIO --out RUN

| day | payments' p50 / p90 / p99 | texts' p50 / p90 | relays' airtime, s | at the end |
|---|---|---|--:|---|
| `market-day`, valley 5 | 78 / 705 / 1,781 | 168 / 4,260 | 26,585 | clean |
| valley 6 | 72 / 408 / 1,671 | 196 / 6,684 | 28,382 | clean |
| valley 7 | 67 / 149 / 853 | 146 / 5,153 | 25,239 | clean |
| `real-day`, valley 5 | 90 / 543 / 1,521 | 1,135 / 10,574 | 33,980 | clean |
| valley 6 | 97 / 1,109 / 11,466 | 1,242 / 19,426 | 42,326 | clean |
| valley 7 | 86 / 931 / 8,807 | 693 / 12,563 | 35,488 | clean |

In valley 5, 0.4.0 and `3f6d15bc` ran alternately with seeds 1 to 3 and `--stop 51000`, on 32 cores.

| day | p50, 0.4.0 | `3f6d15bc` | p99, 0.4.0 | `3f6d15bc` |
|---|---|---|---|---|
| `market-day` | 56, 55, 54 | 77, 79, 80 | 148, 129, 130 | 1,819, 1,543, 1,564 |
| `real-day` | 65, 64, 66 | 89, 89, 93 | 201, 181, 215 | 1,429, 1,215, 1,717 |

### Jammed days, to their end

`231634d5` ran against `9476575b` on `harrow draw --day DAY --seed 72`, with a later end and stand-in signatures, one run each. Nothing was tuned on that valley.
Each pair is the hour at which the last payment had ended, and the last text was acknowledged. The aim is 12 hours after the last request.

| day | aim | before | now |
|---|--:|---|---|
| `market-hour` | 13 | 15.1, 16.0 | 9.7, 11.4 |
| The same in valley 73 | 13 | 15.4, 17.7 | 8.9, 10.4 |
| `market-day` | 36 | 21.3, 24.3 | 19.2, 24.3 |
| `real-day`, which stops at hour 36 | 36 | 67 payments and 229 texts had not ended | **4 payments and 774 texts had not ended** |
| `real-day-forked` | 36 | 45.3, 65.1 | 33.0, **40.2** |
| `market-day-double` | 36 | not played | **40.6, 42.4** |
| `market-day-storm` | 36 | Stopped at hour 48, with 15,057 payments overdue | **61.6, 61.5** |

The sections below were measured on 0.4.0, whose simulated sales had no tags, and have not been measured since.

## Against 0.1.0, to the market's close

`d44d5b49` and `831f9772` ran alternately with seeds 1 to 3, on 32 cores of an AMD EPYC, until ten minutes after the last payment:

    harrow sim SCENARIO --out RUN --seed N --stop 51000

The numbered valleys are the reference generator's, and 5 is the reference valley. Valleys 70 to 73 had never been played before.

| `market-day` | p50, 0.1.0 | 0.4.0 | p99, 0.1.0 | 0.4.0 | texts' p50, 0.1.0 | 0.4.0 |
|---|---|---|---|---|---|---|
| valley 5 | 61–62 | 54–55 | 179, 165, 204 | 147, 129, 129 | 1,554–1,657 | 106–114 |
| valley 6 | 65–67 | 61 | 148, 169, 172 | **168, 217, 194** | 1,522–1,577 | 155–161 |
| valley 7 | 63–64 | 56–58 | 173, 194, 205 | 142, 139, 144 | 1,325–1,394 | 120–132 |
| valley 70 | 56–60 | 53–55 | 160, 145, 303 | 121, 124, 125 | 1,410–1,687 | 100–102 |
| valley 71 | 61–62 | 52–53 | 156, 174, 179 | 127, 124, 127 | 1,391–1,600 | 107–108 |
| valley 72 | 56–57 | 51–52 | 154, 169, 153 | 116, 116, 115 | 1,256–1,371 | 98–102 |

On every `real-day` below, 0.1.0's p99 and its texts' p50 were *never*.

| `real-day` | p50, 0.1.0 | 0.4.0 | p99, 0.4.0 | unpaid, 0.1.0 | 0.4.0 | texts' p50, 0.4.0 |
|---|---|---|---|---|---|---|
| valley 5 | 520–802 | 63–65 | 201, 180, 215 | 2,677–3,351 | 3–4 | 926–942 |
| valley 6 | 632–1,810 | 67–70 | 418, 210, 374 | 5,407–8,969 | 1–5 | 851–869 |
| valley 7 | 1,705–2,390 | 58–59 | 214, 175, 179 | 4,513–6,343 | 3–6 | 468–527 |
| valley 50 | 1,739–1,949 | 75–99 | **never, 870, 811** | 5,974–6,233 | 27–260 | 735–909 |
| valley 70 | 1,131–1,553 | 60–89 | 239, 232, **1,879** | 4,265–4,957 | 1–36 | 861–1,201 |
| valley 71 | 1,280–1,867 | 66–78 | **1,579**, 389, **933** | 5,186–6,129 | 3–77 | 895–1,067 |
| valley 72 | 3,417–4,715 | 58–59 | 167, 155, 165 | 9,368–10,569 | 1–2 | 417–449 |
| valley 73 | 3,699–6,476 | 62–65 | 215, 211, 237 | 8,525–10,220 | 3–9 | 673–715 |

### Other valleys

`f8fe67ef` ran against 0.1.0 in the same way, on `harrow draw --day DAY --seed 70` with the reference texts. None had been played before. Except in the outage, 0.1.0's p99 was *never*.

| day | p50, 0.1.0 | 0.4.0 | p99, 0.4.0 | unpaid, 0.1.0 | 0.4.0 |
|---|---|---|---|---|---|
| `real-day-two-towns` | 67–87 | 42–44 | 147, 133, 152 | 1,526–2,470 | 0–2 |
| `real-day-dales` | 683–1,352 | 51–52 | 158, 166, 147 | 3,955–7,134 | 1–2 |
| `real-day-two-rushes` | 661–842 | 72–75 | **841**, 530, 309 | 4,098–6,257 | 8–14 |
| `real-day-shuffled` | 1,385–1,682 | 80–81 | **3,020, 1,918, 3,331** | 5,495–6,341 | 78–125 |
| `real-day-spread` | 927–1,482 | 75 | **never, never, 7,608** | 4,887–5,507 | 222–356 |
| `real-day-forked` | 1,524–3,025 | **1,039–1,988** | **never** | 9,336–10,038 | 6,627–8,085 |
| `real-day-failure` | 1,827–2,536 | 101–110 | **7,375, never, never** | 5,507–5,981 | 175–420 |
| `market-day-outage` | 67–75 | 58–59 | 143, 145, 139, against 619, 288, 771 | 0–3 | 0–1 |

## To noon on the next day

`831f9772`, one run each, with the scenario's own seed. Every payment and text came, and no promise was broken.

| day | payments' p50 / p90 / p99 | payer told, p90 | texts' p50 / p90 / p99 | relays' airtime, s |
|---|---|--:|---|--:|
| `market-day`, valley 5 | 55 / 91 / 147 | 186 | 2 min / 1.1 h / 4.0 h | 23,986 |
| valley 6 | 61 / 111 / 217 | 187 | 3 min / 1.6 h / 4.8 h | 25,160 |
| valley 7 | 58 / 97 / 144 | 189 | 2 min / 1.2 h / 4.4 h | 23,173 |
| `real-day`, valley 5 | 65 / 117 / 201 | 214 | 16 min / 2.6 h / 6.8 h | 33,725 |
| valley 6 | 67 / 123 / 210 | 212 | 14 min / 3.8 h / 9.0 h | 37,681 |
| valley 7 | 58 / 111 / 179 | 219 | 8 min / 2.6 h / 7.0 h | 31,860 |
| `ordinary-day` | 7 / 15 / 33 | 17 | 1 / 50 / 191 | 19,868 |

A prompt payment costs the relays about 0.2 s. On `real-day` a late one costs 3.8 to 5.5 s. No handset checks more than 253 signatures in an hour.

### With trouble

`f8fe67ef` in valley 5, one run each, to the end. The aim is that nothing is left, and for the first two a p99 of 1,500 s. Both miss that.

| day | payments' p50 / p90 / p99 | texts' p50 | payments and texts that never came |
|---|---|--:|---|
| `real-day` with its failure | 79 / 620 / **5,134** | 1,250 | None |
| `market-day-outage` | 60 / 498 / **2,187** | 170 | None |
| `market-day-one-channel` | 611 / 2,442 / 37,741 | 5,082 | None |
| `market-day-storm` | 413 / 3,681 / 59,789 | 673 | **One text** |
| `market-day-double` | 1,040 / 3,681 / 70,937 | 2,545 | **165 payments, 51 texts** |
| `market-hour`, which opens as the radios start | 5,276 / never / never | 2,335 | **2,283 payments, 12 texts** |

## With real modems' timing

`harrow draw --day market-day-KIND-modems --seed 50` and the like, played to 11:00 with stand-in signatures. The 250th slowest payment stands for the day's p99.
The aim is to stay within a quarter of the plain day, and with stock firmware not to jam. `real-day`'s slowest miss the quarter.

| modems | `market-day` p50 | 250th slowest | `real-day` p50 | 250th slowest |
|---|---|---|---|---|
| plain | 54–56 | 131, 120 | 58–60 | 165, 194, 146 |
| `mended` | 60 | 142, 143 | 63–64 | **242, 176, 238** |
| `slow`, with 20 ms of turnaround | 58 | 143, 139 | 63–66 | **344, 224, 267** |
| `stock` | 60–62 | 167, 146 | 65–69 | 234, 421, 237 |

[real-processes.md](real-processes.md#the-market-in-real-time) compares 1,000 real processes with the simulator.

## Checks

| check | result |
|---|---|
| From outside | At `f137975a` with seed 4101, 103 plays showed bug 38, bug 676, which is mended since, and a refund that was released unasked in a storm with an upgrade. [PROMISES.md](../tests/outside/PROMISES.md) has each promise's verdict |
| The ordeal, at `f137975a` with `--seed 1 --sales 30` | All 22 checks held |
| The swarm, at `d8b96370` | 2,090 seeds in 13 modes, each from seed 1. `--splits` 121 left a payment pending, and `--growth` 810085 also fails: see [the journal](swarm-count.md). At `7f786195`, `--days 9` 459 broke a promise of safety: it [stored a text again, out of order](../docs/texts.md#limits) |
| Models and planted bugs | All 28 long models pass at `f137975a`, and all 159 planted bugs are caught at `4ce04b75` |
| Fuzzers, at `f8fe67ef` | No crash in any of the seven, in 60 s each |
