# 297. Mending two damaged files left a housemate with no PIN
**State:** fixed.

## How it showed
A model, testing the fix for damaged small files, emptied both `later-charter.bin` and `pins.json`, and then paid as a member who had joined later.

## Cause
Only the members whom the remaining charter listed were locked.

## Fix
The PINs are replaced only once the charter lists every key. Until then the handset does not start in any case.

## Tests
`damaged_pins_are_not_replaced_while_the_charter_lacks_one_of_the_household`

## Cost
None.
