# Every route is safe to repeat

## The problem

When an answer was lost, every page said "it is safe to try again". That was true of payments, texts, sales and refunds, which bear an `id`.
It was false of the rest: a second *Broadcast* sent two notices, and a second *Make room* made twenty places. A new PIN was then refused as wrong, and at the founding a second *Add* made a second relay.

## Options

| design | for | against |
|---|---|---|
| An `id` in each form, saved with what it does | Exact, even across a crash | Some 40 routes keep their state in eight kinds of file. Each needs its own code and migration, and a new route is unsafe until someone remembers |
| Compare with the last thing done | No storage | It guesses: the same notice twice may be meant |
| **One layer, with the header `Idempotency-Key`** | Written once. A new route is covered unless it is listed. Programs that send no key are unchanged | Two synced writes for each request. It does not share the handler's transaction, so a crash between the two leaves the outcome unknown |

We built the third. The key is synced before the handler runs, and the answer after. A key with no answer gets 409 and "look first", so the layer is at most once and never guesses.
Payments, texts, sales and refunds pass it by. Their `id` also survives a replaced disk, their repeats tell the present state, and the main job gains no write.

A key adds 17 ms to `POST /v1/muted`: its median went from 11 to 28 ms, and a replay took 1 ms. That is 200 requests of each kind, in turn, to a debug build on a busy machine.

## What the first sketch got wrong

- The server drops a handler when its client hangs up, which is the very case. So the handler runs as a task of its own.
- Answers hold sessions and pairing codes, and a hash of a request would give its PIN away. So a record is named and sealed by the client's key.
- A browser that keeps a hash of each request has the same leak. It keeps one key for each path instead, and the node says (412) when the request differs.
  That also stops "freeze, thaw, freeze" with lost answers from replaying the first freeze.
- A backup is too large to buffer, so the body is hashed as the handler reads it.
- The founding's pages read, edit and write the whole plan, so a retry was a different request. They now repeat the edit on the copy that they had.

## Limits

The last 100 answers are kept, and a page keeps a key for a day. Two ways in which a request was still done twice are closed in [bug 925](bugs/925-a-keyed-request-was-done-twice.md).
A replay says so on the page, since someone else may have undone the request meanwhile.
