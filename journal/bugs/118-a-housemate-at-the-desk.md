# 118. A housemate who recovered the steward's handset first could work the steward's desk
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. The steward shared a handset with a child. It was set up again from the founding's `steward-handset`, and the child entered their words first and went on alone,
as `docs/members.md` allows. The child's PIN then worked the desk: they raised their own limit from 10.00 to 9,999.99, and spent 5,000.00. The steward entered their words and was locked out, until the next start.

## Cause
The charter says who a handset's first member is. The API took the first of those whose keys were on the handset, in the order in which they had been entered.
Restoring a backup did likewise, so the same housemate could vouch for the desk's rows, and for the mark on amendments that are withheld ([bug 110](110-a-made-up-backup.md)).

## Fix
`Charter::first_member` is the one rule, and both places ask it. While that member's key is not on the handset nobody can work the desk, and the refusal says whose words are needed.
Members are also listed in the charter's order as soon as they have entered their words, since `harrow keys steward` asks for the PIN of the first in that list.

The tester also read that a blank `steward-handset` takes the words of any other household. It does, but no desk opens for them: a desk is in office only on the handset that the charter names (`Desk::appointed_key`).

## Tests
In `crates/daemon/tests/upgrade.rs`, `the_desk_is_the_stewards_though_a_housemate_is_recovered_first` and `a_housemate_who_is_recovered_first_plants_nothing…` failed before the fix.
`the_stewards_key_opens_no_desk_for_another_household` passed before it too. The first case was run again on real processes: the child is refused, and the steward is not.

## Cost
A backup that a housemate restores alone no longer brings back amendments that were withheld. They come back when the steward restores it. No format has changed.

## What is left
Whoever can read the handset's files has `steward.key`, which no PIN guards.
