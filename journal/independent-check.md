# The independent check

Its first round is under way. [docs/promises.md](../docs/promises.md) says how to run it.
