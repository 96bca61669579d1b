# A node's brief pause threw away a whole flush, and fills stood still

**How it showed.** The [run on 97 machines](../where-the-time-goes.md) found it at 9c66a668, with no fault. Once the cell had no room for more copies, its fill depended on flushes. On one set of machines gateways then read 6.2 GB/s
to flush 0.46. On another, guests wrote under 10 MB/s for 85 s. Two or three of the 64 nodes were on hosts that paused them often, for a tenth of a second or so.

**Cause.** A gateway goes around a node that has been silent for some tens of milliseconds, which suits a guest's read. Flushes and merges went by the same verdict. An output has six pieces, so it often met one of those nodes,
and the flush then dropped the output and all of the up to 256 MiB that it had read. Their reads were decoded for the same reason, which reads four times the bytes.
The list of a piece's hot slots was awaited for only 100 ms, and without it those blocks left flash when they were rewritten. The simulator's jittery cell had only readers, so it never showed this.

**Fix.** Work that no client waits for goes by `Node::has_stopped`. That holds once a node has been unresponsive for a second, or the controller misses it too. A refusal or a broken connection still fails an output at once.

| On the same 97 machines, one run each | Before | After |
|---|---|---|
| The fill of 120 GiB, s | 343 | 63 |
| Its write p99 at the median gateway, s | 101 | 4.8 |

In the run before the fix, gateways that had finished went on to the next phase from 170 s on, which slowed the others further. [A later pair of runs](../where-the-time-goes.md#the-third-run-before-and-after) with all changes had 173 and 55 s.

**Not built.** A flush could keep its entries and send only the failed piece elsewhere. That needs a new call to the controller, and would only gain when a node really dies.

**What it cost.** A flush or merge that meets a frozen node now waits a second, where it had waited about 50 ms.

**Test.** `flushes_and_merges_do_nothing_twice_for_nodes_that_keep_pausing`, in [`pauses.rs`](../../crates/testing/sim/tests/scenarios/slowness/pauses.rs).
