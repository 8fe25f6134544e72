# 556. Ten cases that the fixes of doors, offices, pages and sheets leave or bring
**State:** open; no fix has been tried, and none has a test yet. **Found by** a model, attacking those fixes on real processes.

| steps | result | cause, by reading | came with |
|---|---|---|---|
| A handover on one handset, with a backup saved between the slip and the handover | The new key is sealed for the old steward | It goes to whoever holds the desk then | 510 |
| A former steward leaves a shared handset | A housemate reads the audits | `books.rs` asks only for `desk_holder` | 267 |
| Three or four of a ward's folders are copied late | `harrow audit` accuses an honest member | `behind` takes one disk's word, and `attested` three | older |
| A sheet has `Balance (owing)` or `Limit (1000s)` | Its sums are taken as plain | `has_other_unit` lists the bad units, where it should list the good | older |
| A sell-only phone joins a second stall that it sells for | The page reloads as that till | The refusal does not stay | older |
| A modem reports a wrong tuning, with no error | It gets every frame | Only an error counts | older |
| A paired phone pairs again, and the answer is lost | It is unpaired | `pair` ends the old pairing at once | 472 |
| The disk is full at the first start with TLS | The card's fingerprint is not kept | `Identity::of` tries to save once | 471 |
| A customer pays by the code before the request's text comes | It keeps its button, under a warning | `isEarlier` has no margin | 387 |
| A corrected request is sent again after a reload | The wrong one is not cancelled | `nextRequest` keeps only the last sale | older |

The upgrade also leaves the old `watch-button` counting port 80 until a reboot. The changelog has that step, and the package should restart it.
