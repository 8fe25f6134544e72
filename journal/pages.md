# The members' pages

The users are farmers and shoppers, on a small screen in the sun. The worst thing that a page can do is let
pending pass for paid, and the next worst is to pay twice. Only the till's size and the demo's waits were
measured. The other choices were argued, and their losers were not built.

## Plain modules over the public API

Pages drawn on the server would have needed a second set of routes, which could drift from the API. A framework
would have needed a build step and Node.js to compile the program. So the pages are plain files that call the
same API as the command line. Elements are built from values, and the content policy makes the browser refuse any
string as markup, so there is no escaping to forget.

A page long-polls the feed and then asks again for what it shows. Applying notices one by one would send less, but
a balance and the reason for a wait change without a notice, and a restored disk takes the feed back.

## Pairing payments with sales

The till first paired them by amount and customer, at no airtime. That showed sales as paid that were not: [sale-links.md](sale-links.md).

The pairing is not stored. It is worked out from the sales and takings at each request, so no crash or restore can
leave it disagreeing with the certificates. To see whether that is affordable, 24 handset processes paid one stall 2,000 times (on a band
with no duty limit, to save waiting), with 50 more sales left open. At 5264be6, in a development build on a busy machine, over 21 requests each:

| request | bytes | median | worst |
|---|---|---|---|
| `/v1/till?limit=20`, which the page uses | 8,069 | 4.5 ms | 47 ms |
| `/v1/takings`, which pairing in the browser would need | 747,933 | 11 ms | 20 ms |
| `/v1/statement.csv` | 110,065 | 5.3 ms | 7.2 ms |

Opening the till took 80 to 150 ms (median 82) in Chromium slowed fourfold, with 474 elements on the page.

## A PIN guards the API, and not the keys

Sealing each key under its PIN would protect a stolen disk for as long as four digits take to guess, and would stop a locked handset
from storing texts, sending receipts and finishing payments. So the keys stay usable, and a PIN opens a session.
The folder's token still comes first, and acts for members with no PIN, which is why rehearsals needed no change.

A backup holds the whole household's texts. Under one member's words it would let that member read the rest, so it
is sealed under all their keys together. Only a blank handset takes one, since putting an old disk on a handset in use would
let one member discard another's texts.

A wrong guess: the first version had the words be the handset's own seed, and a request to show them. But the words are
what moves an account away from a thief, so a handset must never hold them. That request was removed before it landed.

## The demo keeps the 1% limit

Waits in the demo's valley at 167a37d, three runs each, played at ten times the speed of life:

| | seconds |
|---|---|
| a payment | 2 to 3 |
| a pending payment, from the heal of a cut | 5, 7, 25 |
| a pending payment, from the restart of three killed witnesses | 386, 546, 671 |
| the first payment on a blank handset | 294, 417, 509 |

A radio that restarts cannot know how much of its hour it has used, and earns its airtime from nothing. The first guide told a
newcomer to kill three witnesses, which would have looked like a hang. A looser band would have hidden that. Instead the
guide uses a cut to show pending, and the page says why a restarted witness is slow.

## Can the browser tests fail?

Six bugs were planted together, and each failed its own test at the line meant for it: a retry under a new id, a formula
left live in the CSV, an inbox shown to a housemate, a receipt's amount left unchecked, a text called delivered once it had left,
and a message set as markup (which the content policy refused, so that the page never drew).

## A test that failed one time in six

The browser test of a stolen handset took 80 to 120 s, and in 2 runs of 12 was not over when its patience of two or three minutes ran out. It was no fault of
the pages. A blank handset asks a relay whether there are amendments, at a payment's urgency. In the square, such a question sent it to wait for the answer on a trunk, as
a clerk does. But that answer comes among the texts, on the common channel. So it asked again, and stayed deaf to its statements too. No reference
scenario has a steward. Since `8ffd18d` upkeep does not leave the common channel, and twelve runs took 44 to 66 s.

The test of a partition failed in 2 runs of 8, for a reason that a member would meet too. A second payment, keyed in behind one that was stuck, could be chained to it and signed at once,
and a cancellation a moment later was then too late. Now it is left unsigned for a minute (`238f82d`), and 24 runs of 24 passed. To an hour after the rush, three market days' p99 was
284, 195 and 191 s, against 255, 213 and 205 s before.

## Paying again after a loss

The benchmark loses about a hundred handsets on `ordinary-day`, and each member pays a second after the blank one starts. In two runs the median wait was 150 s and 143 s. But
2 of 100 and 3 of 97 took over five minutes, and the longest 348 s.
