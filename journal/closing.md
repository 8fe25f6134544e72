# A market that never closed

**Problem.** On `real-day` in valleys 6 and 7, over 7,000 texts had not arrived by noon on the next day, although the relays had earned airtime all night.

## Cause

A trace of every frame showed the relays round the market at 41% of their budget in valley 6 and 60% in valley 7, at 20:00, with hundreds of texts queued at each. Those are the paces that keep airtime for a rush.
The market was still on. In valley 7 it had also been on since 06:00.

1. A survey has no links between the spots of different villages. So a handset that heard the next village was surprised, and the market fitted better than home.
2. Its neighbours then heard "the market" at full strength, and followed. Up to 670 handsets were wrong about their place.
3. Relays counted them as visitors, and the word of their moves as arrivals. Mail for the villages went on waiting for travellers.
4. A relay's next frame took each of them home again. In valley 7 that made 2,000 to 6,000 words an hour, and acking those took up to half of a relay's budget.

We had guessed at duplicates and retries. They are about a quarter each of the texts' airtime in the evening, and were not what kept the night from draining.

## Mend

| step | texts undelivered at 22:00 / 02:00 / noon, valley 6 | valley 7 | relay seconds, 6 and 7 |
|---|---|---|---|
| 0.2.0 | 7,192 at noon | 7,487 at noon | 44,380; 38,253 |
| A visitor must be louder than from home, and arrivals count only with a crowd. Home is likelier while no market is on, and one fitting frame takes a handset there at the close | 9,293 / 2,355 / 0 | 9,555 / 7,053 / 451 | 44,644; 41,887 |
| Neighbours' frames move nobody to the market, and words back off. With the savings of [text-costs.md](text-costs.md) | 4,668 / 345 / 0 | 5,553 / 738 / 0 | 39,593; 36,571 |

One run each, to the end, with stand-in signatures. The counts before noon include about 75 texts within a household, which never go on the air. The second row already had the wider echoes.
Without its two rules for handsets, valley 7 sent 6,000 words an hour in the evening, and with them 4,500.

Words first backed off by the time between words. That left a visitor whose keeper was dead unreachable for too long, so they go by the time between moves.

## Cost

In valley 7 the phantom market may have helped the rush, since it had relays measure the market's links overnight. Payments overdue at 10:00 were 208, 216, 236, 352 and 373 on 0.2.0.
With the mend, on several bases and with or without the trials of [text-costs.md](text-costs.md), 15 runs ranged from 199 to 858, with a median of 414. Valley 6 gave 47 and 168 before, and 62 to 214 after.
Luck is that wide, and the cause was not shown. Relays' spending in the hour before the opening was about the same.

## What binds now

At the close over 6,000 texts are waiting in valleys 6 and 7. The ledger then takes much of the busy relays' airtime for two hours, and the evening's own texts need about all that the relays in the middle have.
So the backlog stands until 21:00, and is gone by about 04:00. In valley 5 it is gone by midnight.
