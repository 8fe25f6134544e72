# 151. A handset whose clock was over two days ahead never showed the steward's notices
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes and in a browser. A handset whose clock was three days ahead listed a notice in its API, and not on its home page.

## Cause
The page held the handset's own clock against the notice's date, which is the relays'. So a clock that was behind also kept old notices there. And the page took the two with the latest dates, so that two which were dated ahead hid every later one.

## Fix
`GET /v1/notices` gives each notice's `age_s` by the relays' date, and the page goes by that. Until a relay has given the date there is no age, and the page shows the newest two, each with its date.
Notices that are dated ahead are shown below the others, and take none of their places.

## Tests
`a notice is shown whatever the handset's clock says` and `a notice goes after two days…`, in `tests/browser/steward.test.js`, failed first. The first case was run again, and passes.

## Cost
A handset that has restarted out of reach shows its last two notices, however old, until it hears a relay.

## What is left
A handset does not record the order in which notices came. Once the date has reached two that were dated ahead, they count as the newest, and `harrow notices` has the others.
