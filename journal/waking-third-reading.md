# A third reading of how witnesses wake
A model that had written none of it read the corrected proof in `docs/safety.md` against the code, and the claims that no rule can do better. It then mended what it found, so **the proof as it now stands has had no other reader.**

## The proof
| claim | verdict | since |
|---|---|---|
| The counting of steps 1 and 4, and chains in step 5 | Hold. A peer that wakes between two pages counts at its least, so it is no sure denier | |
| A disk excludes no vote that was cast from it | Broken by three stories | Bug [560](bugs/560-what-a-vote-rests-on.md) |
| A rival gets two votes at most | False: it leaves out votes that signers cast earlier and lost. In bug 430's own story the *second* order meets every condition | A condition of the theorem |
| One of the five "keeps what it knows" | A wiped one that knows nothing would do | It must remember the order |
| Five votes are all that it takes | A rival's clearance in the same round sets them aside, so the prevotes must outlive the losses too. On paper only | A condition |
| A fence stops what was lost before the fifth vote | Not for old images | Bug [561](bugs/561-no-fence-for-old-images.md) |
| | Nor for reports, which bear no stamp. On paper only | Listed as not covered |

## What was said to be impossible
| bug | verdict |
|---|---|
| [442](bugs/442-an-image-from-before-a-wipe.md) | The two histories are alike, but the harmless one is a cheat's and may wait. Mended, but for a lost curb |
| [430](bugs/430-a-restored-witness-kept-no-doubts.md), [1](bugs/01-forgetful-wards.md) | "Only a second lap" is false. Each voter has heard the one before it start, so a vote could name the seats that it must not be counted with. That changes the published certificate and every verifier, and was not built. With today's votes the voter can only refuse, which was tried, and lets one faulty relay halt a ward. The third to start could also wait for six seats, which halts a ward with two dead after three restarts |
| [212](bugs/212-one-dead-link-and-a-power-cut.md) | Holds. So does the wait with one dead and one wiped: those two and three that are put back can be the five signers |
| [27](bugs/27-a-thief-locks-an-account.md) | Histories A, B and C, and both waits for a dead relay, hold |
| [159](bugs/159-a-ward-behind-its-payer.md), [205](bugs/205-a-blank-handset-after-a-revival.md) | Hold for a certificate that nobody in reach has. The handset could say why it waits, and now does |
| [204](bugs/204-caught-up-on-peers-that-lack-it.md), six wiped in haste | Holds for today's checkpoints. A hash of the history in each would mend it. `and_six_get_it_back_from_the_seventh` is expected to fail |
| [20](bugs/20-abandoned-payments.md) | Holds only while a ballot needs its payer's signature. Three reports prove the order, so witnesses could repeat the abandoned opening and finish it. That would not help after an abandoned claim, a freeze or a move, and would let a number be settled with no key, to mend no wrong answer. It was not built |

`harrow swarm --splits --seeds 121` met bug 20 as well. A payment was chained behind a deadlocked one, and its payee's own payment needed it, and so waited.

## The tests that had been weakened
| test | now |
|---|---|
| `a_doubt_ends_once_a_third_peer_is_found…` | Back, with the two seats paused. Another says how it ends if they restart and no keeper comes |
| `a_ward_returns_by_itself…` | Its cases with one dead and some wiped are back, with the same limit, and are expected to fail. They must pass once the seventh relay returns |
| `harrow swarm --splits` | A handset's word no longer excuses anything, unless the votes on the disks are a deadlock. A clone that shows a true one is still excused, since it cannot settle |
