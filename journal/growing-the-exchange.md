# Changing an exchange's shape while it runs

[The first design](steward.md) let no amendment change the length of a list, since every field's width came from one. So an exchange could never
gain a relay, outgrow its vacancies, lose a member or change its steward. Nodes hold different editions for days, and a certificate must read the same
for ever. [The guide](../docs/steward.md) says what was built.

## Widths

These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| Put the edition in each frame and certificate, and size fields by it | A node that lags can read nothing at all, not even the amendment that it lacks |
| List every future member as a vacancy, with a ward and a home | Where people will live is not known at the founding, and each vacancy is a key's worth of every handset's memory |
| **Fix a capacity at the founding, and let lists grow at the end within it** | It costs a bit or two in each field that names a handset, and the capacity is a hard limit |

A certificate names a payer by their place in the ward's list, which is safe while the list only grows at its end. It counted payees round modulo the
number of members, which was not: the same bytes would have named another payee after any growth. The modulus is now the capacity.

Relays are different. Relay *n* stands at site *n* and the spots follow, all through the mesh. So spare relay numbers are listed from the start, as vacancies.

A node that lags can meet a number that it does not know. It never misreads one: it drops the message and asks for amendments. A newcomer whose very frames
it drops cannot tell it to, so the newcomer asks a relay to. A household's size is still a width in texts, because a code that allowed for growth would cost every
text a bit for something rare. Either end of such a conversation compares editions first.

## Leaving

The member's own ward cannot say that the balance is zero, since any ward can certify a payment to them. So leaving is a curb that every ward applies, and then a check.

- A signed statement from five witnesses is too weak. The two others and one liar make three votes, and an order with three may be finished against a curb. Six leave two.
- Six equal totals are too weak as well: each of five honest witnesses could lack a different payment of the same amount. They compare a digest of the payments.
- The check is the desk's, and other nodes take the second amendment on the steward's word. It takes no money and can be undone, and every audit checks it.

A witness that restarted used to take up any vote that two peers showed it. With the seventh witness behind and another lying, that made a third vote, and a payment
could reach a member who had left. Two liars could beat a freeze in the same way. `a_restart_adds_no_third_vote…` showed it, and a curbed order now takes three peers' word.
The price is that a wiped witness which hears only two of a curbed order's voters, and cannot reach the others, does not take it up. It then counts as having forgotten,
as the fault envelope already says. Asking all seven before a member leaves was the other option: it would not have mended the freeze, and one dead relay would stop all leaving.

## What the swarm found

`harrow swarm --growth --seeds 1..600`. None of the rows but the last is a commit of its own.

| design | seeds passed | the failures |
|---|---|---|
| The tree that carries amendments is drawn again with the new relay in it | 578 | Sixteen failed first on a relay that lacked amendments. Its neighbour in the new tree was the new relay, whose frames it could not read. In seed 256 six witnesses lagged for 2.4 hours, and certified a payment to a member who was leaving. The desk did not let that member go |
| A new relay hangs from an earlier one as a leaf, and names its next hops without its own list of links | 597 | In seed 485 the heir's handset never heard of the handover. Seeds 236 and 260 did not settle |
| The heir's handset keeps asking while its offer stands, at 0ae6adf, on seeds 1 to 1200 | 1,196 | Below |

None of the four broke a rule about money. In seeds 260 and 622, parcels from the new relay's village never reach a handset that has gone to market.
In 1083 the answers of the new relay and its neighbour never reach the desk. The cause was the guessed links. The new relay's neighbour heard it far more weakly than the guess,
took the difference for weather, and so wrote off all its links: it acknowledged parcels and never sent them on. Guessed links no longer count as a measure of the weather.
In 972 a sound witness had missed one certificate, and fetched it 105 minutes later, after the audit. That seed now passes only because its run differs. `--steward` passed 600 of 600 at the same commit. The cost on a full market day, of wider fields and of a leaver's check, has not been measured.

On real processes, a first text from a household that had just been joined, and whose handset had just restarted, took 80 s to 25 minutes in six timed runs, and over 33 minutes in another.
Probably a parcel was lost or unreadable, and the sender then waits up to 50 minutes before it probes past busy relays.

## Planted bugs

They were planted three at a time.

| bug | caught by |
|---|---|
| A witness answers with a vote open | `a_member_does_not_leave_while_a_payment_to_them_is_half_done` |
| No relay introduces a newcomer | `a_handset_that_missed_the_making_of_room…` |
| Only the household that was joined compares editions | `texts_to_and_from_a_household…` |
| Five witnesses are enough | `a_member_at_zero_leaves_on_the_word_of_six…` |
| Witnesses vote for a payment to a leaver | `witnesses_vote_for_no_new_payment_to…` |
| Payees are counted modulo the number of members | `a_certificate_reads_the_same_after_room_is_made…` |
