# The swarm's count for 0.4.0

**Aim.** 10,000 plain seeds and 2,500 in each other mode, on one commit. It was met in eleven modes of thirteen by count, and two of those had failures. All runs used stand-in signatures.

| mode at `f8fe67ef` | seeds | failed |
|---|---|---|
| Plain | 1 to 10,000 | None |
| `--tills`, `--deaths`, `--deaths --rivals`, `--wrong-clocks`, `--splits`, `--crowd`, `--steward`, `--steward --cold` | 1 to 2,500 each | None |
| `--liars` | 1 to 2,500 | 228 |
| `--growth` | 1 to 2,500 | 532, 1101 |
| `--calamities`, `--days 9`, which cost 30 times a plain seed | 501 to 1,104 each | None |

Another 16,630 seeds were played at `7f786195`, of which three failed.

| seed | what happened | kept as |
|---|---|---|
| `--liars` 228 | A witness missed a certificate, and drew a liar in six routine comparisons in a row. It had it after the seventh, half an hour past the deadline. Taking peers in turn would bound that at three, and was not built | `a_witness_gets_a_missed_certificate_within_five_hours…` |
| `--growth` 532, and 273 at `7f786195` | In a long valley on one channel, the new steward could not sign for hours | [Bug 45](bugs/45-failing-swarm-seeds.md) |
| `--growth` 1101 | In such a valley, the desk had not finished its check of a leaver who stood at zero | The same |
| `--steward` 532 at `7f786195` | In such a valley, two texts came ten minutes past the deadline | The same |
| `--days 9` 459 at `7f786195` | An old image was put back unannounced, after the reader had lost its disk. **A text was stored again, behind later ones** | [Bug 38](bugs/38-texts-from-old-backups.md) |

**The models.** All 28 pass with `HARROW_LONG_MODEL=1`, in 18 minutes on two busy cores.

**Planted bugs.** At `38183f2d` 151 of 152 were caught. The other no longer built, and was caught once its entry was mended.
An earlier pass had missed the one about a copied stamp, since the liars in its story chose their lie by chance.

## At d8b96370, with real signatures
Seeds 1 to 200 in each of ten modes, 1 to 50 with `--crowd`, and 1 to 20 with `--calamities` and with `--days 9`. One failed: `--splits` 121 leaves a payment pending, which is [bug 20](bugs/20-abandoned-payments.md). `--growth` 810085 [still fails](bugs/512-a-new-desk-waits-out-a-jam.md).
