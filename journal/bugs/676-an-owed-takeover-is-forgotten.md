# 676. A restored handset that restarts just after a release stays unchecked
**State:** fixed. **Found by** a model, running the outside check's `tills_that_lose_their_disks` at speed 200. 0.4.0 does not have it.

## How it showed
An old image is put back, a refund is keyed in again and held, and its member releases it. The handset restarts soon after. Its balance is right, but stays unchecked until the member next pays.

## Cause
An order that may be a repeat is no takeover, so a fence follows it. A restart lost the epoch that the fence needs, and a fence that was signed before the start does not count.
The disk still said that the handset was behind, but only `must_read_first` made a claim due, and the release had cleared that.

## Fix
A handset that is behind, and has nothing in hand, always has a claim due. Keeping `must_read_first` would have mended only disks that are saved from now on, and only at a start.

## Tests
`a_restored_handset_takes_over_though_it_restarts_just_after_a_release` failed before. Stories that restart it any later pass, since their network certifies the fence at once. This one loses the fence.
`tills_that_lose_their_disks` at speed 200 did not come to rest before, and does now, in one run each.

## Cost
The claim and the fence that were owed.
