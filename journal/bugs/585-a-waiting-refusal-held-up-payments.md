# 585. A payment that waited for its refusal held up affordable ones for an hour
**State:** fixed. Found by a model, attacking the fix of [bug 457](457-refused-with-a-new-taking.md) on real processes. That fix caused it.

## How it showed
Eve keyed in more than she had, at a market or with a far ward down. After *Check now* or a restart, her next payment of 0.05 took from 28 to over 72 minutes.

## Cause
Both make the handset forget its upper bound on takings. The large payment then seemed only to wait for the check, and kept its place for eight tries.

## Fix
A payment that needs unproven takings gives way once another is keyed in two minutes or more after it. That goes by saved times, so it holds across a start.

## Tests
`it_still_lets_others_pass_after_a_restart` failed before.

## Cost
The later payment may use up what the earlier one needed. Payments that are keyed in within two minutes of each other still keep their order for eight tries.

## The finder's scripts, afterwards
With a far ward down the 0.05 took 93 s. At the market it passed the waiting payment, but then waited for its witnesses: 60, 223, 343, 463, 604, 785, 1,570 and 2,844 s in eight runs.
So four missed the script's ten minutes. Four controls took 60 to 101 s. The machine was overloaded, and plain payments before the trigger took over 500 s in some of the same runs. The rest was not traced, so a second cause is not ruled out.

## A second cause
A market holds a payment on its handset while the queue is long, and goes by the first in line. One that needs takings accepts a shorter queue, and waits up to 30 minutes more for dry relays.
A waiting refusal is such a one, and nothing passed it while it was held. It now gives way first. `a_payment_that_waits_for_its_refusal_holds_no_other_on_the_handset` failed before.

That does not explain a wait for the witnesses. On real processes before this fix, 12 small payments that each followed one beyond the funds were paired with a neighbour's in the same second.
Eleven ended within 61 s of the neighbour's. One took 1,417 s, and the neighbour's 1,014 s. So long waits at a market befall handsets with no refusal too. In ten of the 12 the refusal was already over, so the finder's case was not reached.

A heavier market was played once after the fix, and there the large payment was still waiting all three times. The small one passed it within 142 s, and took 259, 119 and 913 s against the neighbour's 315, 111 and 404.
Before any refusal, both had taken 35 minutes. So a wait of that length needs no refusal, and is the backlog of [bug 416](416-what-still-jams.md).
