# 335. Root installed whatever package the node left
**State:** fixed. Found by a model, reading the installer.

## How it showed
`tests/services` gave the installer a package that nobody had signed, and it was installed.

## Cause
Only the node checked the signature, so any flaw in it gave root.

## Fix
The node leaves the signature and its charter beside the package. The installer checks its own copy of the package by a charter that root saved at the first start, and by the amendments that follow on from that.

## Tests
`tests/services`. In `crates/daemon/tests/nodes/releases.rs`: `the_installer_follows_a_handover…`. The units were not run under systemd: `tests/packages` does that.

## Cost
A handset that goes to another exchange needs root's copy removed. A subverted node can still hide a handover, which helps only one who has the retired key.
