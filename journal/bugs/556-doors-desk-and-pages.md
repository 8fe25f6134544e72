# 556. Cases that the fixes of doors, offices, pages and sheets leave or bring
**State:** open; no fix has been tried, and none has a test yet. **Found by** a model, attacking those fixes on real processes.

| steps | result | cause, by reading | came with |
|---|---|---|---|
| A sell-only phone joins a second stall that it sells for | The page reloads as that till | The refusal does not stay | older |
| A paired phone pairs again, and the answer is lost | It is unpaired | `pair` ends the old pairing at once | 472 |
| A customer pays by the code before the request's text comes | It keeps its button, under a warning | `isEarlier` has no margin | 387 |
| A corrected request is sent again after a reload | The wrong one is not cancelled | `nextRequest` keeps only the last sale | older |
