# 491. After an upgrade, a refund of an earlier day came off today's total
**State:** fixed. **Found by** a model, testing upgrades.

## How it showed
A day under 0.4.0 had a refund and no taking. Two days later the upgraded till counted that refund.

## Cause
Such a refund borrowed its day's last tick. A day with no takings has none, so it got a new one.

## Fix
Every refund that an earlier release saved goes by its date, held within the day in which that release put it.

## Tests
`an_upgrade_leaves_a_refund_in_its_day…`, seen to fail. The seeded test's upgrades keep the counter of ticks, and so would not have shown this case.

## Cost
None.
