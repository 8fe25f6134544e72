# Curbs go ahead of the log

**Problem.** Amendments apply in order, so a freeze waited for every admission before it: 18 hours behind a hundred.

Refusing a payment is always safe, so it needs no agreement on order. Since `de21a26d` the desk adds what an amendment forbids to the question that reserves its number, and witnesses heed that until their log reaches it.
The signed amendment still leaves only once its number is reserved, so the log cannot fork. A test holds a freeze to five minutes behind a hundred admissions, and `crates/sim/examples/curb_delay.rs` measures other cases.

**What failed.** A sheet of lower limits still spent the desk's airtime on repeated questions and on calls to each member. `a3b4cc21` and `2f89b23a` mended that: [log-head.md](log-head.md).
