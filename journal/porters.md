# Handsets that forward, or none

**Problem.** Handsets have 43 times the relays' airtime. A linear programme of texts to and from the market, with perfect routing and no
acks, said that forwarding handsets would cut the busiest relay's load by 30 to 41% in three valleys. Figures are for texts alone, as in
`routing.md`.

## Set aside on paper

- *A porter in the market.* It would send for a fifth of the time, and be deaf to the relays meanwhile.
- *An echo with no election*, in which residents take turns to repeat a relay's frame. They listen on the common channel, so it cannot
  work near a market, which is where it is needed.

## Built

| morning, three valleys | p90 | late | relay airtime | handset airtime |
|---|---|---|---|---|
| No porters (17d4aee, switched off) | 832, 911, 867 s | 116, 52, 182 | 4,997, 5,267, 4,949 s | 9,116, 10,102, 9,658 s |
| Porters (17d4aee) | 855, 789, 933 s | 76, 100, 250 | 5,041, 5,207, 4,984 s | 15,744, 14,677, 14,709 s |
| Their airtime priced at 0.025 of a relay's, not 0.06 | 1,014, 1,007, 1,161 s | 123, 181, 319 | 4,991, 5,223, 5,020 s | 19,844, 18,072, 18,187 s |
| Fewer twins, and more saved up (964c16f) | 760, 906, 888 s | 90, 150, 220 | 4,950, 5,198, 4,881 s | 14,793, 14,162, 13,523 s |

| whole day (3b86060) | p50 | p90 | p99 | relay airtime | handset airtime |
|---|---|---|---|---|---|
| No porters | 12 s | 49 min | 3.7 h | 27,568 s | 49,461 s |
| Porters | 12 s | 49 min | 5.1 h | 28,556 s | 94,566 s |

**For texts they gain nothing.** They cut a text's relay hops from 4.56 to 4.07, and gave it all back: retries rose from 1.27 to 1.57 and
twins' hops from 0.27 to 0.57. The programme left out two things. A relay that a porter reaches at SF10 cannot afford to ack it, so another
must stand by. And naming a far relay, which needs no porter, had already taken the easy gain.

## Choice

**They are gone.** From 1d065fd they stood only while trade was brisk, and no run showed a gain there either. They took some 500 lines
and a part of every frame's format. ff6c086 is the last commit that holds them.
