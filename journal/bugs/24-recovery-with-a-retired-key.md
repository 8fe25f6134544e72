# 24. A moved account that was recovered under an older charter was silent, with no word of why
**State:** fixed.

## How it showed
The handset could neither pay nor receive for two hours, showed no trouble, and would not take today's charter.

## Cause
The older charter gave it the retired key. Relays take no parcel under that key, so it could not ask for the amendment that retired it.

## Fix
A relay that overhears such a handset ask for amendments answers it, as it does one that lacks the relay's own new key. That tells a thief only what is cried to everyone.
The handset then shows a trouble. Its member enters their words again, and it takes the new key and keeps its database. A handset in use also takes a charter's file.
It does not make the next key by itself, since a stolen handset could then do the same.

## Tests
`tests/browser/restoring.test.js`: "a moved account that is recovered under an older charter…". The first case was run again, and passes.

## Cost
Each relay that overhears answers, within its allowance for that device. Not measured.

## Review
A second reader read the change and ran its test, and found nothing.
Another moved an account twice on real processes. The handset can learn of the moves one at a time, and then asks for the words again. That found [bug 93](93-a-backup-from-before-a-move.md).
