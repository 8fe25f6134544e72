# Storms in the second design

The second design is not in service ([second-payments.md](second-payments.md)). The commits here are on its line of history.

## `hamlet-rush`

**Problem.** Eight of 20 seeds were not clean. Airtime by message, for each seat, showed that votes were a sixth of it. The rest went on inquiries, lone
orders, batches sent again, nudges and the certificates that answered them. Restarted witnesses took 12 to 45 minutes to wake, or never did, because
trips that could not find five seats used the airtime that catching up needed.

Each row adds to the one above. The figures are the medians of 20 seeds, and move by a third with any change.

| | p50 / p99 | not clean |
|---|---|---|
| The first design, at `33ec9ac` | 881 / 4,402 s | 1 |
| The second, at `3d601cc` | 1,742 / 8,445 s | 8 |
| A batch leaves a fixed time after its first order | 1,051 / 7,577 s | 4 |
| A seat admits trips by its airtime in hand; timeouts follow the ward's fifth best seat; nudges wait | 1,240 / 7,208 s | 4 |
| No payer goes alone while the ward is congested, with the interval held at 200 s | 746 / 6,205 s | 3 |
| Large batches first, prompt offers after a lease, and a nudge answered in bulk, at 200 s | 704 / 6,410 s | 0 |
| A restarted handset finds its bearings before it orders, at 200 s | 472 / 4,845 s | 0 |
| As landed, with the adaptive interval and other changes to texts and multicast (`07f7eb5`) | 1,006 / 4,900 s | 4 |
| With the later interval, measured links and admission of texts | 434 / 5,451 s | 5 |

`hamlet-storm` 1 to 40 were clean at `3d601cc`, and again just before `07f7eb5`.

**Not kept.** Two sendings of a batch in place of four, and shorter leases, were no better. Ending every inquiry at five reports made it impossible to release an
order with two votes, so it ends there only if they hold no vote.

## The swarm

With measured links, 10 of 600 seeds failed, and the ones that were traced were all handsets that could not be reached.

| cause | mend | failures of 600 |
|---|---|---|
| A relay gave up on a faint last hop and sent the packet back home | Try the spot's loudest relay first (`34c8ff4`) | 11, with a change to texts |
| A market had no such relay. A handset that had moved believed for hours that it was at home | Silence from the relay at home counts against it (`9338419`) | 4 |
| Evidence faded, and the priors drew a handset home again | Move only on evidence (`310857b`) | 1 |

Seed 549 still fails. Earlier, at `07f7eb5`, 6 of 1,000 failed with `--deaths`, 5 with `--steward` and 18 with `--growth`. The ordeal and the browser tests were not run.

## `market-day-storm`

Without texts, from a real start, near `ce6b157`: 15,996 affordable payments were never made. The plain day collapsed as well, with over 9,000 unpaid, so this says little about faults.
Of the relays' 60,900 s, 15,800 s carried whole certificates that handsets sent as expedited. Sending those in bulk, and leaving an order with its payee, were not built.
