# A text is given up only on proof of a later one

## The problem
A reader had two answers for a text that it could not order, *forked* and *overtaken*, and the writer's next text turned the first into the second. Bugs [840](bugs/840-a-cut-lineage-was-read-as-a-fork.md) to [846](bugs/846-a-backup-set-a-readers-record-back.md) reached that by plain use.
The random plays demanded order, and took any text as rightly overtaken once anything else had been stored.

## The rule
**Stored only on proof that it is later than the reader's latest. Overtaken only on proof that a later one is stored. Otherwise the reader names its latest, and asks.** The sender answers from its whole outbox, from its timer, or from its member.

`whatever_either_end_restores_a_text_arrives_unless_a_later_one_was_stored` was written first. An early form of it failed 40 of 1,000 seeds on 0.6.0.

| option | verdict |
|---|---|
| Longer proofs, or a proof in pages | Every handshake pays, or the reader must find its place in a list. Naming the latest takes one round |
| Compare a text's date with the takeover's stamp | A stamp is an aggregator's word, and dates were wrong in bugs 670 and 732 |
| Compare two waits, each by its own handset's timer | Chosen. The question's transit only counts against the text, and a replayed question more so |
| Save that a text was confirmed | Unsound: an image with that mark can come back after another copy has written. So the mark names the reader's latest |
| Append a backup's waiting texts to the outbox | They lose their origins, so one that had been stored is doubled, and they go behind later ones |
| Send them only where the disk has not written to that reader | Leaves the usual case, "I have a new handset" to the same reader |

## What failed
- A text behind a repeat was at first stored if the reader's *latest* was that repeat. A new text before the repeat was then passed. All that the blank handset had stored must be repeats.
- A backup's run at first took its ancestors for delivered unless the disk said otherwise. A ruined page then had one acknowledged that was never stored. Now only a known delivery counts.
- Runs were at first sent by their block's name, which two backups can share. They go by the list.
- A repeated text that had gone looked new in the next backup, and hid the text that was. Seed 6675 found that.
- Keeping the sure tenure only in the reader's record let a repair forget it. A repair rebuilds it from the inbox.

## What remains
*Later* means later in time on one handset, and between two handsets that both think that they hold the account, later in tenure. A confirmed text counts as written when it was confirmed.

1. **A text behind a stored later one never arrives.** To store it breaks the order, so no rule can keep both halves of the promise. Its writer has the words.
2. **A text can be held.** Take two histories. In one, disk X writes *x* and is switched off, and then disk Y writes *y*, which is stored. In the other Y comes first. X and Y have one tenure, or X has none, and X has restarted since it wrote.
   Both disks and the reader's are the same in the two, but for clocks, which may be wrong by any amount across a restart. Storing *x* breaks the order in the first, and giving it up loses it in the second. Only the member knows. It is delayed, and not lost.
   The same holds if X has run throughout and the reader has restarted since *x* was written: it cannot say how long it was off.
3. **A text that is written on an image from before a takeover is outranked,** if the member takes the account back without confirming it, and either handset restarts before it is judged. Both disks are then as if a lost handset had been found, whose text is truly the older. By tenure it is. By the clock it is not.
   It could be held instead, at the price of a question for the member whenever a lost handset or an old backup comes back. `a_text_that_is_written_on_an_old_image_outlasts…` is expected to fail.
4. **A text that is on no disk is gone:** its writer's handset was lost with no backup of it, or both of its copies were ruined. In the second case the rest of its life's run goes back too.
5. **Two replacements' texts from 0.5.0** have [no order](bugs/842-the-upgrade-gave-up-a-text.md).

## A second reading
A model found a way round part of points 2 and 3, which is not built. A reader could save how long it has run since it stored its latest text. That is a true lower bound on any image, and often proves the order after the reader's restart. And a text with no tenure could save the highest takeover that its disk had passed.
