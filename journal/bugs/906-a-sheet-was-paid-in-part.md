# 906. A sheet beyond the funds was accepted, and paid in part

**State:** fixed.

## How it showed

A model, testing recoveries, had 30.00 left and gave three lines of 20.00 on a handset that had just been recovered. One was paid. A guest's earlier payment did the same.

## Cause

The sheet was weighed against a balance that lacked another disk's payments.

## Fix

A handset that is taking over takes no new line. One that passes another's order holds all its waiting lines if they no longer fit. Waiting for a fresh check before each sheet was rejected: no sheet could then be keyed in out of reach.

## Tests

`stories/pay_sheets.rs`.

## Left

A limit that is lowered, or a guest who pays, while the lines are going out still ends a sheet part of the way.

## Review

A model, attacking the fix, put a payment by hand ahead of the sheet. The rule now weighs every waiting request.
