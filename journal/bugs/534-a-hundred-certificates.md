# 534. A hundred `Missed` drew a hundred certificates from a stall
**State:** fixed. An old note of the independent check (K31), reproduced as a story.

**Cause.** The till answered each one, from a payer's name or a relay's, and each `Lacking` too.

**Fix.** Each payment has a bucket of eight showings, which earns one in five minutes. While airtime is short, first showings share one more such bucket, and repeats another (`wallet/showings.rs`).
Showings to wards are counted apart from those to the square.

**What failed.** With one shared bucket, a flood about one payment left another payer's first question unanswered.

**Test.** `a_hundred_questions_draw_only_a_few_certificates…` in `market_cheats.rs`, which failed before.

**Cost.** A stall that is short of airtime, and is asked about more than eight payments at once, leaves the rest to be asked again. That was not measured on a market day. `WantReceipt`, `Trace` and `Link` are answered as before.
