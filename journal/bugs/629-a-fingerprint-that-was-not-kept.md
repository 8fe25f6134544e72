# 629. A card had a fingerprint that was never saved (471)
**State:** fixed. **Found by** a model, testing the doors on real processes.

## How it showed
The first start with TLS was on a full disk. A card was printed once there was room, and after a restart the handset had another certificate.

## Cause
The certificate was written once, at the start.

## Fix
An invitation first saves it if the folder lacks it, and is refused with 507 if that fails.

## Tests
`no_card_has_a_fingerprint_that_the_disk_lacks`. It failed before the fix. The finder's script passes.

## Cost
To change the certificate, remove `tls.json` and restart before printing a card.
