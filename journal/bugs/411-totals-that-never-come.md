# 411. Questions for other wards' totals kept a jam going for days (HA1, K17)
**State:** fixed. **Found by** a model tracing jammed days in the simulator.

## How it showed
At c831c287, `real-day-forked` with seed 70 had 5,815 payments pending at hour 24, 4,648 at hour 36 and 4,086 at hour 62, with no load after hour 24.
From hour 30 to about 40, drafts of totals and the questions for them took 42% of the three relays with the longest queues, before their acks. Certificates for payees had 2%.

## Cause
After a market a page of totals is 400 to 850 bytes, and goes to five seats and back across the valley at a payment's urgency. The asker repeated its question after 30 s, up to four times, and each began another draft.
Among relays with no airtime no answer came. Then each of the seven seats made its own refresh, ten minutes after the last, since a demand that has been scheduled does not look at the token bucket again.
Late payments wait for unstrained relays, and texts' queues have only their floor, so both stood nearly still.

## Fix
While there is word of a jam, a ward is asked again only after two of the bucket's intervals, and a refresh follows the last only after eight. Both are looked at again each interval, so they end with the jam.
A demand that has waited for seven refreshes goes ahead, so that a liar's challenges cannot put it off for good.

The first form let a demand through once six challenges had passed it. In the story that still made 51 questions, against 36 now.

## Tests
`in_a_jam_a_ward_whose_totals_do_not_come_is_seldom_asked_again` counted 169 questions in six hours before the fix. [416](416-what-still-jams.md) has whole days.

## Cost
In a jam with 4,000 members, a refusal or a checked balance that needs fresh totals can wait about five hours for a refresh.
