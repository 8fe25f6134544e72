# 54. A housemate could set another's first PIN, a retired steward's key misled a node, a forged line held a payment, and the phone's link is plain HTTP
**State:** partly fixed. The PINs are fixed. A retired key is erased. A copy still misleads a node that missed the handover, until it is given today's charter. A forged line holds a payment for under an hour, unless the relays at the payer's home are truly pressed. Plain HTTP is [gone](471-plain-http.md).

## How it showed
The documents admitted each of these. In the third, a member tells the square of a long line of batches, and a payer who goes home with a payment pending holds it there for up to two days.

## Cause
A member with no PIN had nothing to prove. The wait after wrong PINs, and a session's end, went by the system clock. `steward.key` kept every
key that it had ever held.
A line is hearsay, and on its word alone a payment waited an hour and a half, or five hours and more on a narrow band. For two days the handset then tried a silent payee only hourly.

## Fix
On a shared handset a first PIN takes the member's recovery words. Waits and sessions go by the time since the start, and a restart begins a wait
again. The handset erases a steward's key within seconds of its handover going out (`daemon/src/retired_keys.rs`).
A charter's file prevails over amendments that came by radio or in an earlier file, so it puts a misled node right with no wipe. A handset now restarts for a file that differs, though it is no longer, and overwrites the rival on its disk.
It refuses a file that would undo a handover that it knows of. Before, such a file misled even a handset that had heard the handover.

Hearsay of a line holds a payment for 40 minutes, which with the longest line that can be told of is within an hour (`wallet/admission.rs`). A longer hold needs the relays' present word that they are pressed, and a forgery of that dies in 15 minutes, or 48 for word of a jam.
On a narrow band, word of a jam anywhere is enough to hold it for five hours, which [69](69-one-channel.md) needs.
Ending every hold at 40 minutes was tried. On `market-day-one-channel --seed 901` it left 1,915 payments unpaid at 36 hours, against 159 before and 200 with the fix (one run each).

## Tests
`cli/tests/real_processes/daily_use.rs`, in `the_demos_suggestion_works…`, for the first PIN and the key, and `tests/browser/household.test.js`.
`a_guesser_gets_sixteen_tries…` in `daemon/tests/secrets.rs` was rewritten, since it let a wait run out across restarts by the system clock.

`overload::a_forged_line_holds_a_payment_that_is_taken_home_for_an_hour_at_most` replaces one that allowed an hour and a half. `narrow_band::one_who_goes_home_from_a_line_pays_within_the_hour_if_the_relays_there_are_at_ease` replaces one that demanded a hold of over an hour and allowed six.
The hourly tries have no test of their own.

`todays_charter_puts_right_a_handset_that_a_retired_key_misled…` and `todays_charter_takes_the_place_of_a_file…` are in `daemon/tests/upgrade.rs`. No test does the same for a relay.

## Cost
A restart lengthens a wait, by a day at most. The recovery words still end it at once. `POST /v1/pin` needs `words` in one more case.
For the shorter hold, see [69](69-one-channel.md). What that costs on `market-day-double`, where a wide band has real lines, was not measured.

## What is left
**A copy of a retired key** can sign a rival to the handover, and a node that has not heard of the handover takes it. That node holds
exactly what it would hold had there been no handover, so no check of its own can tell. Keys that are used once, or that evolve, change nothing, since the copy can work out
whatever the steward could have. Nor does a date on the amendment, which the copy chooses. So any rule that takes an amendment on the steward's word alone takes the rival too.

The only other rule is to want others' signatures on every amendment. Any set that can countersign the rival must then share an honest relay with the set that countersigned the handover.
The reservations of [13](13-forked-charter.md) do not: they are four seats of any ward, and a thief would pick a ward that lags. With two liars it takes five seats of one fixed ward.
With three of those dead, no amendment could ever be made again, not even one that replaces them. A way round for that case, such as `proceed` or a file, is the steward's word alone, and open to the copy.
So either a copy can mislead a node that lags, or three dead relays end the stewardship for good. The first was kept, since a file puts it right.

Nor can hearing the true chain put it right. It then has two logs that part at one number, each signed there by the old key. Either may be the thief's, since the copy can sign a handover too, and then go on under a new key.
Only others' word could decide, such as five seats signing for one log under the keys that they had before it parted. That is a new protocol, with a rollback of whatever was certified under the rival, and was not built.

Destroy every copy of the old `steward.key`. Give a misled node today's charter as a file. Wipe it as well if the rival replaced a relay or handed over.
`a_copy_of_a_retired_key_does_not_mislead…` in `charter/tests/stewardship.rs` shows it.

A second reading looked for a way to wait or ask. A handset now does so before an upgrade ([336](336-a-retired-keys-package.md)). To ask five witnesses before each amendment would cost a check for every handset and amendment,
and a relay that is cut off has only peers to ask who lag with it. Once in reach, they would give it the handover anyway. So it was not built.

A third reading, once [one ward decided the log](../one-ward-decides.md), tried seats' signatures again, since those five seats now exist. The proof holds.
- Five seats' aggregate signature on each amendment would end it. A sheet is decided by one digest, so that costs 48 bytes from each seat for each line, 72 KB for 300, or else no node can take an amendment until it has fetched the whole run.
- A ward with four dead seats can sign nothing, so their replacement is the steward's word alone, and the copy can sign one too. Allowing that only by file means a visit to 3,000 handsets after each such loss.
- No amendment of an earlier release has such a signature, so a node that lags from before the upgrade must take the steward's word anyway.

It is a limit, stated in `docs/steward.md`.

**The phone's link is plain HTTP,** sealed only by the Wi-Fi's password. A browser trusts HTTPS only with a certificate that a public authority keeps renewing,
which a valley with no internet cannot get. A self-signed one brings a warning that members would learn to accept from an impostor too, and encryption in
the page's own script is served over the same link. Keep the Wi-Fi's password within the household, and type recovery words only at home. See `docs/threats.md`.
That was reversed in [471](471-plain-http.md).

**A forged line,** while the relays at home are truly pressed, holds a payment until they ease, as a true line does, for two days at most. The member can release it, or restart the handset.
The handset hears the same frames after a true line as after a forged one, since nobody keeps the line and every member can speak in any name. After a true one the payment must wait, and after a forged one it should go.
So the hold can only be ended for both, or kept for both. Ending it on a wide band was built, with the hourly tries, and undone. On `market-day-double --seed 901` it left 4,115 payments and 8,091 texts at 36 hours,
against 2,391 and 6,522, and the payments' p90 went from 13,240 s to 75,716 s (one run each). On one channel it is worse, as above. A line that clerks must sign was not built: it would lengthen the square's commonest frames, and a member can be a clerk.
`overload::a_forged_line_holds_no_payment_for_over_an_hour_though_the_relays_at_home_are_pressed` is expected to fail.

## Review
A second reader checked the forged line's two replaced tests. Each demands payment sooner than before. Each also demands a shorter hold than before, 30 minutes, which is the fix itself.

`harrow pin` refused every first PIN on a shared handset unless it was told `--forgotten`. It now asks for the words. A handset with one member still needs none.
The rewritten test of the guesser is as strict: sixteen tries in a day, and no restart shortens a wait.

For the retired key, a second reader worked through letting a handover displace a rival amendment, and did not build it. The copy can sign a rival handover as easily, so that rule would
let it take over every node, where today it misleads only one that lags.

Today's charter did not put right a handset that had the rival in its own file, from an upload, a welcome code or a lodger's entry. The handset answered 200 and kept the rival. It now replaces it, unless that would undo a handover.
An older charter rolls nothing back, and nor does an unsigned one: a file displaces an amendment only with another that the steward's key has signed under that number.

That replacement could take away the admission of a lodger whose key the handset held. It answered 200, and would then not have started again.
Such a file is now refused, and the answer names the key to take out of `keys.toml` first: `no_charter_is_taken_that_would_leave_a_handset_with_a_strangers_key` in `daemon/tests/upgrade.rs`.

So could the admission of someone whom the handset had paid or written to. It then did not start again, or took whoever had that number for them. That file is refused too, and the answer says to set the handset up again:
`no_charter_is_taken_that_would_undo_the_admission…`.
