# 881. A retired steward's key installs software on a handset that missed the handover
**State:** fixed. Found by a model, reading the daemon. It is what [336](336-a-retired-keys-package.md) left.

## How it showed
With no relay in reach, a member who named the former steward got that key's package. So did one whose handset the key had first given rival amendments.

## Cause
The handset and its installer judged a package by the steward's signature and the steward's amendments, and a copy of the retired key can make both.

## Fix
Five relays of the first ward countersign the package's hash (`charter/src/stewardship/countersigning.rs`). A relay does so only when it is awake, and for the steward of its own log. A handover is in force only once five of that ward hold it, so with two liars the old key gets four.
The installer counts by the keys in root's copy of the charter, which no amendment changes unless the countersignatures vouch for it.

- **The first ward, and not the steward's.** A charter forgets the founding steward's handset at the first handover, so a later desk could not tell which ward an old installer expects.
- **No chain of countersigned replacements.** Those from before this release have none, and a desk that is lost would lose the rest. Each upgrade moves root's copy on instead.
- **The countersignatures are a member of the package's archive,** under the steward's signature. So the file has the form that 0.6.0 reads, and dpkg passes the member over.

## Tests
`a_retired_key_installs_nothing…` (two) and `each_upgrade_teaches_the_installer…` (daemon), and `releases::` (sim).
`tests/packages/run` now signs on the running demo. It was not run.

## Cost
Seven questions and answers of 50 to 60 bytes for each package. `harrow sign-release` needs the steward's handset running, and five of those relays.

## What is left
- A handset refuses the file if three of the seven were replaced since its last upgrade, or did not sign. It must then be given today's charter by hand.
- A file that was countersigned while its steward was in office stays good on a handset that has missed the handover, hears no witness, and whose member names that steward.
- A handset on 0.6.0 checks no countersignature.
- The retired key still misleads such a node with amendments ([54](54-admitted-weaknesses.md)).
