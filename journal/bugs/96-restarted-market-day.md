# 96. A market day on which every handset had restarted jammed
**State:** fixed

## How it showed
In `market-day` with `harrow scale --restarts`, and with `--rough`, where half of the handsets are off until morning. In the second valley (`--seed 2 --valley 6`)
the restarted day left 1,913 payments and 3,311 texts at hour 36, where `c985e28` had left 0 and 20.

## Cause
A bisection found no one commit: `2c74402` jams with one seed and not with another. Counting the relays' airtime by message did find the cause.

A handset that has started cannot refuse a payment until five witnesses' summaries have borne out its disk. Some fifty members an hour key in a payment that they cannot afford.
An earlier fix had such a handset ask for its summaries at a payment's urgency, once a later payment was waiting behind that one. Each question is five parcels each way.
For a stallholder who has just been paid, each of the five witnesses must also ask every other ward. Those few dozen questions took 15 to 20% of the fourteen busiest relays.
That is about what they had been saving for the rush, so the rush ran them dry, and the backlog then fed on its own retries.

Stallholders with little credit were meant to ask first, on starting. But the shared fences of that morning keep the relays from being idle, and a question that was put off once waited for hours.

## Fix
Both rules hold only in a ward of 100 members or more that has a market (`wallet/purse/checking.rs`).
- While the relays are busy, a payment that waits for summaries lets later ones that the disk covers go first, and hurries nothing. That is the rule that [bug 20](20-abandoned-payments.md) already had.
- A member with under a quarter of the usual credit left asks before the market unless the relays are queueing, and looks again within minutes.

Each figure is the payments not yet paid at 11:00, of about 15,500, in one run. About 90 are always on their way. The runs of a cell differ in `harrow sim --seed`.

| build | restarted, second valley | rough | rough, second valley |
|---|---|---|---|
| Before | 1,950 and 2,722 | 1,155 and 706 | not run |
| The second rule alone | 1,119 and 1,707 | 963 | not run |
| The first alone | 104 and 97 | 97, 973 and 329 | 87 |
| **Both** | 59 and 103 | 97, 93 and 90 | 78 |
| Both, and members with ample credit ask hours later (dropped) | 100 and 97 | 88, 81 and 735 | 98 |

Whole days, one run each, give the payments' p99 and the payments and texts left at hour 36. The later builds also have the fixes of bugs 113 and 114.

| scenario | `c985e28` | before this fix | with it (`baa3929`) | `4830781a` |
|---|---|---|---|---|
| Restarted | 883 s | 16,674 s | 718 s | 340 s |
| The same in the second valley | 1,011 s; 0, 20 | never; 1,913, 3,311 | 292 s | 305 s |
| Rough | 1,060 s | 22,012 s | 70,573 s; 0, 9 | 419 s |
| The same in the second valley | 517 s | 1,533 s | 286 s | 798 s |
| In the third | 1,016 s; 0, 1 | not run | 354 s; 0, 10 | 611 s |
| In a fourth (`--seed 14 --valley 21`) | 4,387 s | not run | 64,491 s; 0, 157 | 41,764 s |

So a rough day still has little margin, and in the fourth valley its rush jams worse than it did at `c985e28`. That is left under [bug 58](58-jams.md). There the busiest relays go on tours, of which a quarter make two laps,
and then on lone batches and whole certificates for payers who have gone home. Offering marked orders only every ten minutes was tried, and left as much unpaid in five runs.

## Tests
In `crates/ledger/tests/stories/restarting_handsets.rs`: `at_a_large_market_it_lets_later_payments_pass_and_hurries_nothing`, `and_the_one_that_was_passed_is_paid_once…` and
`a_member_with_little_credit_left_is_checked…`. A whole market day is too long for CI, and `scripts/bench` plays it.

## Cost
A payment that cannot be afforded can stay pending for hours on such a day before it is refused, as at `c985e28`. Those that pass it are marked, and take up to five minutes longer.
If the disk was in truth an old one, and the account can cover either payment but not both, it is the earlier one that is refused. No format changed.

## Review
A second reader played over 300 random stories at a large market, with payments beyond the limit, restarts, backups, running copies, releases, refunds, tills' challenges and closed books.
No request was paid twice, changed its outcome or hung. Two of them are kept as `so_it_does_at_a_large_market…` in `stories/copied_disks.rs`.
Of the three tests above, `and_the_one_that_was_passed…` passed without the fix, since it never checked that the payment had been passed. It does now.
