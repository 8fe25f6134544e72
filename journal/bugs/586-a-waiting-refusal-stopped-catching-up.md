# 586. A payment that waited for its refusal kept its handset from catching up
**State:** partly fixed. Found by a model, attacking the fix of [bug 457](457-refused-with-a-new-taking.md) on real processes. That fix caused it.

## How it showed
With a far ward down, Eve's 20.00 waited for `funds`. Three hours after she had paid 3.00 from a guest, her own handset's balance and statement lacked that.

## Cause
The handset made no claim while any request was in line, even one that it could not sign.

## Fix
A claim that is due goes before requests that lack a verdict.

**Left open:** a fence, and the deed that heeds a lower limit, still wait for an empty line. So a replacement does not take over while such a payment waits, and its balance is unchecked meanwhile.
Either would take the number that the request may be bound to. That was not tried, for lack of time. Undoing 457 would refuse affordable payments again, which is worse.

## Tests
`nor_does_it_keep_the_handset_from_learning…` failed before. `a_replacement_takes_over_though_its_first_payment…` is expected to fail.

## Cost
The claim that an idle handset would have made.
