# A server that ignores `If-None-Match` was accepted at the second try

**Who found it.** An independent test of assumptions about outside things, at 7384e329.

**How it showed.** The first `target add` failed after it had made the label, and the second succeeded. A bucket that had been copied from another server passed at once.

**Cause.** The label itself was the trial, so a place that had one was never tried.

**Fix.** Adding a place creates an object with a random name twice and removes it, before any label is made. A labelled bucket that refuses all writes is accepted, since it can be restored from. Objects are deleted one by one, which every server can do.

**Cost.** Three requests for each `target add`.

**Test.** `a_server_that_ignores_conditions_is_refused_with_or_without_a_label` in [`targets.rs`](../../crates/testing/sim/tests/scenarios/backups/targets.rs).
