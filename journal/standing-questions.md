# A question for the history that stands

**Problem.** A device that is behind names every pending request in its query for the history, and an answer counts only for that very query. Each new request changed it.
Where the ward answered more slowly than payments were keyed in, no answer ever counted. At a jammed market that lasted over 90 minutes.

| option | verdict |
|---|---|
| Take the old answer for new requests too | Unsafe. The question can wait in a queue while a copy of the disk pays the new request, and the page would skip that order |
| Ask for every order once a query has been overtaken | Up to 72 pages, in a jam |
| Let the first question stand | A payment that is keyed in just after a recovery would always cost a second round trip |
| **Let the second question stand, and trace later requests among the numbers that its answer skips** | Chosen. Tracing was there for repeats. Its own queries had the same fault, and stand by the same rule |

A request that is traced so is still held for a skipped payment to its payee. The rule costs no airtime unless a third request is keyed in before the first answer, and then at most one more query for all such requests.
It was tested in stories and storms, and not measured at a market.
