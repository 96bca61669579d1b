# Large requests

One volume of 256 MiB, on 12 unthrottled nodes on tmpfs with 3 copies, is fragmented by skewed 4 KiB writes and then
read and written in order, 1 MiB at a time at depth 8. The aim was about 1,800 and 600 MiB/s on a quiet machine.

Everything below was measured on ten shared cores of a machine with a load average of 45 to 130, in runs of three
seconds. Rates swing by a factor of three. The CPU time of the busiest event loop is steadier, and was the guide.

## Before and after

Three alternating pairs, with seven other volumes on other gateways.

| | Before | After |
|---|---|---|
| Reads, MiB/s | 816, 639, 615 | 1,282, 583, 823 |
| Gateway's loop, ms for a MiB read | 1.09, 1.39, 1.49 | 0.62, 0.91, 0.89 |
| Writes, MiB/s | 285, 219, 189 | 635, 197, 377 |
| Gateway's loop, ms for a MiB written | 1.81, 2.38, 2.26 | 0.65, 1.07, 1.00 |
| Busiest node's loop, ms for a MiB written | 1.92, 2.31, 2.12 | 0.50, 1.11, 1.05 |

In the second run after, the gateway's loop waited for a core for a third to a half of the time. **The aim for reads
has not been reached, and that for writes in one run of the three.**

## Attempts, in order

Each figure is from one run. Those marked "alone" had no other large volume in the cluster.

1. **No copies or zeroing in a node.** Cells and bound slots are written as vectors, the drain passes on the journal's
   bytes still bound, and files are read into uninitialised memory. `memmove` and `memset` fell from 15% of the nodes'
   time to about 2%, and their CPU from 18.0 to 15.2 ms a MiB. The rate did not move: 284 to 278.
2. **One `Gather` call to each node.** A call for each piece was the first idea, and was not built: the rewritten blocks
   of one MiB are spread over many extents. The gateway went from 1.45 to 1.24 ms a MiB, far less than expected. Most of
   its time was in the kernel, copying and waking others.
3. **Watching a socket for room only while it is full.** A Unix socket wakes its sender for each buffer that the receiver
   takes, at the receiver's expense: 5% of the gateway's samples, and then none. Reads went from 1.24 to 0.83 ms a MiB,
   some of which must be noise.
4. **Large file transfers in the blocking pool, on tmpfs too.** Alone, writes went from 379 to 499 MiB/s, and the busiest
   node's loop from 0.79 to 0.33 ms a MiB. Now the gateway was the limit, with its three sends.
5. **Rationing each socket's sends and receives. Failed.** At 512 KiB a turn, alone, writes fell from 499 to 422 MiB/s,
   and the median of a small read beside them rose from 1.8 to 4.2 ms: it needs several turns, and each is still long.
6. **Large sends in the blocking pool.** Alone, writes went from 519 to 593 MiB/s, and the gateway's loop from 1.71 to
   1.07 ms a MiB, for a quarter more CPU in all. Reads went from 612 to 851. With that, rations of 256 KiB and 1 MiB for
   receiving could hardly be told from none. 1 MiB was kept, as a bound.

A 4 KiB read through the same gateway as the large writes had a p99 of 26 ms before and 5.4 ms after. Its median rose
from 0.3 to 0.6 ms, beside 722 MiB/s of writes in place of 312.

## Wrong guesses

- **That sharing seeks would help throttled disks.** After 12,000 uniform 4 KiB writes, 256 KiB reads at depth 2 ran at 23
  a second before and 21 after, and 1 MiB reads at depth 8 at 5 and 4. Presumably the seeks are for the rewritten blocks,
  which lie too far apart in the log to share one. Only cleaning, which sorts by address, can mend that.
- **That page faults mattered.** The fault handler had under 1% of the nodes' samples once the copies were gone, so the
  allocator was left alone.
- **That the overwritten volume's cleaner was the waste.** More was cleaned than written (818 MB and 584 MB), but most of
  the gateways' CPU was in the other seven, whose volumes come to rest ten seconds after their last write and are then
  tidied at full speed. Alone, a MiB written cost 13 ms and not 25. Tidying is still not paced.

## What is left

A read's remaining cost in the gateway is receiving, checking, and waking a dozen nodes. A request of many MiB is still
turned into slots in one step, and TLS still encrypts and sends on the loop.
