# 942. A private browser moved the valley's midnight

**State:** fixed.

## How it showed

A model, trying what the public would, passed on `UTC` in a valley that was founded in London's winter. A payment of 1 July left July's statement.

## Cause

Any zone that had a midnight at the founding replaced the one in hand.

## Fix

Of two zones that fit equally, one that names a place prevails. UTC names none, and nor does Iceland's zone, which some private browsers give, unless the handset is set to it.

## Tests

`a_private_browser_does_not_move_the_midnight…`.

## Cost

In Iceland the handset's own zone should be set, or a visitor's from London stays.

## What is left

A visitor whose zone also fits the founding still moves it, until the next member's phone connects.
