# 172. A disk that is put back by hand shows its old balance, as unchecked, for hours while relays are busy
**State:** fixed, but for [the late ack](#a-late-ack).

## How it showed
The simulator found it. At `a69042d9`, the reference `hamlet-rush` with seed 8 broke "an unchecked balance catches up in the end" for two members.
Each had paid, had the handset put back to a copy from before that payment, and paid nothing more. Their balances were too high by that payment when the run ended, and were shown as unchecked.

## Cause
A handset cannot tell an old disk from a restart, and its check waits until the relays in earshot have spent under half of their airtime and there is no word of a jam ([58](58-jams.md)).
In a ward of 80 it looks again within 22 minutes, and gives up waiting after thirty looks, which is about six hours.
In that run the relays near those handsets were above half until about 25 minutes before the end. When the same run was played for longer, the two caught up 5 and 8 minutes after that end, and every promise was kept.

It is not a regression. The run is the same as at `112b4948`, frame for frame, until second 2,447, when a guest asks one more question before it pays. All later luck differs.

| `hamlet-rush` | seeds | runs with a broken promise | runs with balances unchecked at the end |
|---|---|--:|--:|
| `112b4948` | 21 to 60 | 0 | 2 |
| `2db30efe` | 21 to 60 | 0 | 1 |
| `2db30efe` | 1 to 20 | 0 | 2 |
| `fb185a94` | 1 to 20 | 1 | 3 |

So seed 8 passes at `2db30efe`, but by luck: ten balances are unchecked there, and none of those happens to be stale.

## A late ack
At `fb185a94`, seed 18 breaks "a stored text is acknowledged" for three texts of one conversation. Its relays too were above half until about 20 minutes before the end.
The recipient's handset had been replaced, and stored the texts 19 minutes before the end. No ack reached the sender, whose timeout grows with the relays' load, so it probed 16 minutes later.
When the run was played for longer, the ack came 27 s after that end, and every promise was kept. Where the first ack went was not traced.

## Tests
`a_lost_ack_is_made_good_within_twenty_minutes…`, in `crates/post/tests/stories.rs`, is expected to fail. It first checks that the ack does come.
In `crates/payments/tests/stories/jams.rs`, `an_old_disk_catches_up_though_the_relays_are_never_idle` holds the bound, and `and_does_so_within_two_hours…` now passes.

## Fix
A check makes its first three tries among busy relays, and the seats shed what they have no airtime for: [fresh-checks.md](../fresh-checks.md).
