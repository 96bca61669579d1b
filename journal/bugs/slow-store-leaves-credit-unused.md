# A slow store held writes up where a dead one did not

An independent test of the control plane at 4c34823a showed this. With an etcd that took 3.5 s for each request, a guest waited for 2.6 to 6 s in every 10 s, with all of its credit left.

**Cause.** Renewals were still answered, though seconds late, and any answer kept the gateway from its credit.

**An attempt that failed.** Counting only answers with a lease made the longest waits go from 4.9, 6.0 and 6.7 s to 7.0, 8.3 and 10.0 s. That run was not traced.
A trace of the unmended code shows the likely reason: the leader ended the credit as soon as it had been used, and only a prompt renewal could have brought the next.

**Fix.** An answer counts only if it comes within 2 s. The leader leaves a used credit alone until its store has been prompt for 2 s, unless little of it is left or something else calls for another. The two were not tried apart.

**Cost.** Such a store now uses credit up, as a dead one does.

**Test.** The last of [`outage_writes.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs), which was expected to fail before.
