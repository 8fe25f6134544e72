# 586. A payment that waited for its refusal kept its handset from catching up
**State:** fixed. Found by a model, attacking the fix of [bug 457](457-refused-with-a-new-taking.md) on real processes. That fix caused it.

## How it showed
With a far ward down, Eve's 20.00 waited for `funds`. Three hours after she had paid 3.00 from a guest, her own handset's balance and statement lacked that.

## Cause
The handset made no claim while any request was in line, even one that it could not sign.

## Fix
A claim that is due goes before requests that lack a verdict.

So do a fence and the deed that heeds a lower limit. The fence waits about 90 s, so that a payment which is soon decided can still be the takeover.
Either may take the number that a request is bound to. Its order then bears its id, as it does when a later request has passed it.

## Tests
`nor_does_it_keep_the_handset_from_learning…` failed before. `a_replacement_takes_over_though_its_first_payment…` was expected to fail, and passes. `a_lower_limit_is_heeded_before_a_waiting_payment…` was written with the fix.

## Cost
The claim and the fence that an idle handset would have made.
