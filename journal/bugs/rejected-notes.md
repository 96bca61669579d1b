# Notes of credit were confirmed although they had not been taken

An independent review of the design at 4c34823a found the first case by reading, and we found the second beside it. No run has shown either.

| Cause | Fix |
|---|---|
| A note that did not fit its credit or its volume was dropped, and the hand-in was confirmed. The extent's pieces would have been deleted as orphans, and the next owner would have served older bytes. Counting it as a broken invariant did not change that | The volume is put in doubt, so it gives errors until `weir volume accept-loss`. Its owner can open no extent and commit no checkpoint, and a seal does not end the doubt |
| A quorum of holders had lost their notebooks, and the gateway had only just renewed again. The credit ended at once, on the grounds that a running gateway hands in its notes. Those came a moment later, and were confirmed like any of an ended credit | Such a credit stays until its gateway has renewed for 2 s without handing in anything new. If the gateway dies before, its volumes are in doubt |

A refusal of the hand-in would not have done. A gateway repeats that call for ever, and the other volumes in it would wait too.
A note puts only a volume of its own gateway in doubt, so no gateway can stop another's.

**Cost.** None within the tolerance.

**What is left.** The 2 s are a matter of timing, since no gateway of 0.3.0 says that it has no more notes. That case lies [beyond the tolerance](../../docs/reference/promises.md#beyond-the-tolerance).

**Tests.** The first and the last in the controller's [`tests/credit.rs`](../../crates/roles/decisions/src/state/tests/credit.rs) failed before.
