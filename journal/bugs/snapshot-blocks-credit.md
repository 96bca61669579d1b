# A snapshot that was under way stopped writes on credit

Two independent tests at 4c34823a found this. The controllers were lost during `snapshot create`. Scattered writes stopped once the map's cache was full, with most of the credit left.

**Cause.** The cutter holds the checkpoints' lock until its commit is answered, so no changed page could be stored and evicted.

**Fix.** While it waits, the cutter stores checkpoints itself when memory needs them. They delete nothing, and none is committed. An ordinary checkpoint follows the cut's commit.

**Rejected.** Both tests suggested giving the cut up, as an ordinary checkpoint gives way. But its commit may have been carried out with no answer. The next commit would then delete extents that are the snapshot's, and its refusal would close the volume.

**Cost.** There is one more checkpoint after such an outage.

**Test.** `scattered_writes_go_on_at_whatever_moment_of_a_snapshot_the_controllers_are_lost` in [`outage_writes.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs).
