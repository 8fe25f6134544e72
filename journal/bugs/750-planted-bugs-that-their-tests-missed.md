# 750. Fourteen planted bugs passed the tests that were recorded as catching them
**State:** fixed. **Found by** planting all 158 at `f137975a`. The product was not at fault.

Most tests had been blunted by a later, second defence, which hid the loss of the first. Only the recorded test was run against each at first, so other tests may have caught more of them than the last row has.

| bug | why it passed | now |
|---|---|---|
| A vote does not sign its objections | The test flipped bits of the form on the air, and read them as the stored form | It flips both forms, and each must first read back |
| A new taking hides a forgotten one | The ceiling stops that story | A test of the core, in which a later check raises the floor |
| A lapse in closed books does not stop a request | The story asked only that it stay unpaid | It must be shown as lapsed |
| A handset keeps to cause that is out of date | The payee had the ward finish the order | It is also played with no payee asked |
| A witness lets a device skip an order | The last payment to a payee is listed anyway | It is also played with a later payment |
| Two that drop a prevote | The story asked only that the rival fail | Each witness must hold the prevote |
| A vote that another payer's move has overtaken | An old image takes it up by another rule | The witnesses are then wiped too |
| Wiped witnesses catch up on each other's word | Peers that are all wiped now count only if all six answer | One wiped witness has three peers |
| A repeated opening is a duplicate for ever | Its story ends without that rule | An opening is repeated until it has drawn every lap |
| Damage to the last commit undoes it unnoticed | `prefer_the_later_commit` now prevents that | It is planted there. The old line stays as *A commit has one phase*, with a test of a torn commit |
| The lower bound of the takings, a wiped peer's word, and two peers' history | Other stories catch them | Those are recorded |

All 159 were planted again at `4ce04b75`. One more had slipped past its story, though another story caught it: *A blank handset that restarts signs before it reads*. It now has a test of the core.
