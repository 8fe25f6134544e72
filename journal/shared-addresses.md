# Two handsets at one address

## Problem
An address names a household, and tenancy is of an account. So two running handsets can have one address: a replaced one and its replacement, or two that hold different housemates' accounts.
Whichever a piece met first acked it, and every retry went the same way (bugs [822](bugs/822-a-handset-that-stood-down-swallowed-parcels.md) and [823](bugs/823-housemates-on-two-handsets.md)).

## Options
Only the last was built.

| option | against it |
|---|---|
| An address for each member, or a tenure in each label | More bits in every piece of every day, and senders do not know the tenure |
| A handset that has stood down becomes a guest | It does nothing for housemates, who both need the address |
| One handset keeps the address, and forwards to the other | A member would depend on a handset that may be lost |
| A handset that lacks an account acks nothing | Every piece for such a household costs eight frames and a detour, for good |
| **It acks only what it can keep** | Chosen. The mesh already searches for a handset that does not answer, and nothing changes where a household has one handset |

The mesh still reads no parcel: the node lends it a test. Answers name nobody and are always acked, since they go to where the question came from.

A piece from an address to itself then finds the other handset with two small rules at the relays, and that is how a replacement tells the handset that it replaced ([824](bugs/824-a-replaced-handset-acknowledged-texts.md)).
