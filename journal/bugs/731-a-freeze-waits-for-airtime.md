# 731. A freeze can wait over five minutes for the desk's airtime
**State:** fixed, in [880](880-a-curb-waits-to-be-decided.md). **Found by** promise W14 of `tests/outside`, once in four plays on an overloaded machine.

## How it showed
A faster clock overloads the machine at will. Of the plays of W14's two stories, 0 of 2 broke it at speed 50, 0 of 4 at 300, 3 of 4 at 600, and 2 of 2 at 1,000.

## Cause
By the air's diary of `freeze_behind_a_hundred_admissions`, the desk has no airtime in hand when the freeze is signed. Frames were told apart by size, and not decoded.

| speed | the desk's airtime in the hour before | in the five minutes after |
|--:|--:|--:|
| 50 | 14.6 s | 4.9 s, all in 72 s |
| 300 to 1,000 | 21 to 25 s | 1.7 to 2.2 s |

In two of its three failures the desk spent most of that on frames of 172 to 199 bytes, the size of an admission's pieces.
By reading: `RoutineBudget` is charged once for each amendment, and not for the mesh's repeats, which late acks cause. A queued amendment is also as urgent as a curb's question. So a lossy link may do the same.

## Fix
None was tried. A curb's question should pass the amendments in the radio's queue, and repeats should count against the budget.

With [one ward deciding the log](../one-ward-decides.md) a freeze waits for one run at most, but that does not end this: 3 of 4 plays still broke it at speed 600, and one at speed 50 kept it.

Before 0.6.0, at speed 50 on a busy machine, the second of two freezes was late in 3 of 5 plays with a restart of the relays and 3 of 5 without, and the first in 2 of 10. So no restart loses a curb.
The second is decided in a run of its own, and so costs a second page to each witness.

Holding a page back, for 25 s at most, while another curb waits to be decided was tried and taken out ("Send two curbs that are keyed in together on one page"). In the simulator, behind 100 admissions,
all seven witnesses held both freezes within a minute where the second had taken six, and the desk sent 27 frames for 39. On real processes at speed 50 the *first* freeze was late in 3 of 4 plays.
The machine had a load of 200 on 32 cores, and there was no control beside them, so the hold may or may not be the cause. It should be played again on a quiet machine.

## In the swarm
`--steward --cold --marks` 393 shows it at its worst. The freeze is keyed in at 2,552 s, behind a replacement and an admission, and is decided at 9,040 s. The desk then sends a frame of about 190 bytes every 50 s,
the size of a proposal's pieces, and few of its pages of curbs. No witness holds a curb when the thief pays at 10,278 s, so none was shown in force. The desk is then put back to a backup, and the freeze reaches the witnesses' logs at about 14,000 s.

## Tests
`a_desk_that_is_short_of_airtime…` in `sim/tests/swarm.rs` replays that seed, and is expected to fail. Play the story above with `--speed 600`.
