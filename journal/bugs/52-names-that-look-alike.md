# 52. Names that look the same were admitted, so a swapped pay code could show the right payee
**State:** fixed

## How it showed
Beside "René Lee" the desk admitted the same name with a Cyrillic letter, a hidden space, a separate accent, or written backwards behind a direction mark.

## Cause
The desk and the founding compared names only without their capitals.

## Fix
Both use `daemon/src/names.rs`. It compares skeletons by Unicode's TS #39, without capitals, spaces or punctuation, and refuses direction marks and
names with no letter or digit. Names that can be told apart by a careful eye, such as "Rene" and "René", are still allowed. Names that were
admitted earlier stay, since a name cannot be changed.

## Tests
`daemon/tests/forms.rs`: `a_name_that_is_drawn_like_a_members_is_refused`, with the first case's names. In `cli/tests/real_processes`:
`members_whose_names_differ_only…` for the founding, and `the_demos_suggestion_works…` for the desk. The first case was run again on real processes at 2c74402, and passes.

## Cost
One new library, `unicode-security`. Some honest pairs are refused, such as "Tom" and "Torn".

## Review
A second reader read every way in which the desk admits a name, and found that each goes through the comparison. No new case was played.
Another gave a real desk eight more doubles of a name, made with invisible marks, mathematical letters and Cherokee. All were refused.
