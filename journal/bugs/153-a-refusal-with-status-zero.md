# 153. `harrow pay --wait` exited with status 0 though the payment was refused
**State:** fixed.

## How it showed
A tester of the clients pointed it out. The command printed *refused*, and a script such as `harrow pay … --wait && …` went on as if it had paid. No document said what the status meant.

## Cause
The status said only that the handset had answered.

## Fix
With `--wait` the status is 0 only if the money has moved, which it has for a payment that is completed or unreceipted. It is 3 for one that is refused or released.
For a lapsed one it is 1, and the error says to ask the payee. The answer is printed as before. Without `--wait`, nothing has changed.

## Tests
`a_member_pays_once_texts_is_refused_and_the_audit_agrees` in `crates/cli/tests/real_processes/commands.rs` demanded status 0 of a refusal. It now demands 3, and failed first. So does the story in `deadlock.rs`.
The browser tests' `pays` takes status 3 for an answer, and they demand the same words as before. The status of a released or lapsed payment has no test.

## Cost
A script that stops at any failure now stops at a refusal.
