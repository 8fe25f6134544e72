# 54. A housemate could set another's first PIN, a retired steward's key misled a node, and the phone's link is plain HTTP
**State:** partly fixed. The PINs are fixed. A retired key is erased, but a copy still misleads. Plain HTTP stays.

## How it showed
The documents admitted each of these. The forged frame that held a payment, which was listed with them, has [its own record](54-forged-line.md).

## Cause
A member with no PIN had nothing to prove. The wait after wrong PINs, and a session's end, went by the system clock. `steward.key` kept every
key that it had ever held.

## Fix
On a shared handset a first PIN takes the member's recovery words. Waits and sessions go by the time since the start, and a restart begins a wait
again. The handset erases a steward's key within seconds of its handover going out (`daemon/src/retired_keys.rs`).

## Tests
`cli/tests/real_processes/daily_use.rs`, in `the_demos_suggestion_works…`, for the first PIN and the key, and `tests/browser/household.test.js`.
`a_guesser_gets_sixteen_tries…` in `daemon/tests/secrets.rs` was rewritten, since it let a wait run out across restarts by the system clock.

## Cost
A restart lengthens a wait, by a day at most. The recovery words still end it at once. `POST /v1/pin` needs `words` in one more case.

## What is left
**A copy of a retired key** can sign a rival to the handover, and a node that has not heard of the handover takes it and must be wiped. That node holds
exactly what it would hold had there been no handover, so no check of its own can tell. Having four witnesses countersign each amendment would
do it, but then no amendment could go by hand to a ward that is down, which is how its relays are replaced. Destroy every copy of the old `steward.key`.
`a_copy_of_a_retired_key_does_not_mislead…` in `charter/tests/stewardship.rs` shows it.

**The phone's link is plain HTTP,** sealed only by the Wi-Fi's password. A browser trusts HTTPS only with a certificate that a public authority keeps renewing,
which a valley with no internet cannot get. A self-signed one brings a warning that members would learn to accept from an impostor too, and encryption in
the page's own script is served over the same link. Keep the Wi-Fi's password within the household, and type recovery words only at home. See `docs/threats.md`.
