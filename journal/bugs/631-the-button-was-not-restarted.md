# 631. An upgrade left the old `watch-button` running (471)
**State:** fixed. **Found by** a model, testing the upgrade on real processes.

## How it showed
It counted traffic on port 80, and so lowered the Wi-Fi under an open till until the next boot.

## Cause
The package restarts neither the Wi-Fi's unit nor the button's.

## Fix
On an upgrade, `postinst` restarts the button's if it is running.

## Tests
A case in `tests/services`, with a stand-in for systemd, failed before the fix. No package was installed. The finder's script starts the old script by itself, and so cannot show this fix.

## Cost
The restart raises the Wi-Fi again, so a phone may lose it for a moment.
