# Bulk work in a node, and what guests waited for
<!-- Nodes: a thread for jobs, bulk bytes off the store's thread, appends that waited for compaction, and 4 GB/s from one node -->

In [`real-peak`](real-peak.md), repair took the busiest node's thread to 92%, and a tenth to a third of all reads were slow while it ran.
The aims were that no bulk work holds up a guest, that a node costs less, and that one node with eight cores serves 4 GB/s or 400,000 small reads a second over TLS.

## What guests waited for

We counted every call, turn and device request of one 48 TB node, in `real-peak` at 0.4 of its rate. The counters were a temporary patch.

| Place | How we knew | What was done |
|---|---|---|
| The store's thread ran the jobs | In a profile of a repair, they took 80 of its 433 µs for an operation, without their sockets | Jobs have a thread of their own |
| It checked, copied and encrypted merges' and repairs' megabytes | While cores were short it kept all transfers under 2 MiB, and it checked and read all by itself | Whatever exceeds 256 KiB goes to the pool |
| A guest's decoded read shared its links with repair's replies of 3 MiB | From the code | The jobs' thread has its own links |
| A loop that woke up waited for a thread of the pool | From the scheduler's rules. Not measured by itself | Those threads ask for slices of 10 ms, so Linux 6.12 lets a loop interrupt them |
| **Appends waited for room in the journal** | Of the node's appends, 7% took over 16 ms before the loss and 20% in the repair, while flash answered in under 1 ms | [See below](#appends-waited-for-compaction) |
| All flows over 3 MB/s shared 60 slots of a commit | 15% of commits left slots behind, and 28% in the repair | Each such flow adds 10 slots, which made it 8% and 17%. The change was switched every two seconds. Its effect on latency was lost among the waits for room |
| Flash's own queue | Guests' reads took 0.6 ms there on average, and 1.0 in the repair | Nothing |
| Deleting | A node punches no holes and discards nothing | Nothing |

The pace of repair needed no change. Guests were affected, so it stayed at its floor, and took 30 s of a stated 37.

## Each change by itself

A quarter of the cell ran at 5,500 op/s on eight cores of a busy machine, once for each build, from the same aged disks.

| Cores | Before the loss | In the repair |
|---|---|---|
| The stores' threads, at first | 1.59 | 1.95 |
| With the jobs' thread and the hand-offs | 1.22 | 1.34 |
| All of the nodes' threads, at first | 1.71 | 2.19 |
| With them | 1.56 | 2.28 |

So the work has moved, and has not shrunk by more than the noise. Hand-offs cost about what the cheaper decoding saves.

**Decoding.** A job verified each slot as it arrived, again to compare the spare piece, and again to rebuild, and then copied the result. One pass now does all of that a slot at a time, for any number of wanted pieces.
Checksums fell from 7.4% to 5.0% of the nodes' time in a repair, while the check on arrival was still made. Its removal was not measured. A repair still reads five pieces for one, since it [believes no single node](security.md).

**Memory.** A busy process returned its free memory every ten seconds, and faulted it in again at once. It now does so once a minute. The nodes had 2.2 faults for an operation, and have 0.5 between two such returns.

## Appends waited for compaction

In a crowded cell, a node with busy spindles let its journal fill to 85%, in the hope that logs would be flushed first. At 110 MB/s a journal of 150 MB lasts under two seconds, so they were not.
Segments that full must be compacted, a step waits for a read and a commit, and on a busy thread that fell behind. Heavy flows then stopped, since they must leave a reserve.

One simulated node showed this only once each completion came a millisecond late, as it does on a busy thread. It is `tests/node/peak.rs`, with spindles that are 90% busy. Each row is one run.

| Destaging begins at | Appends over 10 ms, % | Flash's bytes for each | Destaging's share of the spindles, % |
|---|---|---|---|
| 85%, as it was | 21 | 1.38 | 11 |
| 85%, with a reserve of 1,024 slots in place of a tenth | 6.7 | 1.43 | 12 |
| 85%, and compaction begins with 10 free segments in place of 7 | 7.7 | 1.52 | 16 |
| 68% | 42 | 1.61 | 12 |
| 50% | 0.9 | 1.22 | 14 |
| 40% | 0.09 | 1.11 | 14 |
| **33% once compaction is costly and pieces are long, with the smaller reserve** | **0.0 to 0.14** | **1.05 to 1.07** | 15 to 16 |

At half the rate, flash's bytes fell from 1.53 to 1.07, and destaging rose from 5.0% to 6.4%. At 155 MB/s the old rule refused appends, and the new one has 1.4% that are slow.
With three copies, flash is spared 1 to 1.4 bytes for each that a guest writes.

Compaction counts as costly when the emptiest segments are over a tenth live. So a journal whose logs die in time, and which only moves a few stragglers, stays as full as before. So does one with hundreds of short pieces, where each destage is all seek.

A heavy flow could also take the last free segment in one commit, on the strength of what compaction would free. Light flows then waited 25 to 45 ms in a small journal. It now leaves that segment.
The scenario of a guest beside a backup had failed 15 of 48 shifts of its seed. It now passes 24 of 24, though other changes came in between.

## One node on eight cores

The store's thread was full at 3 GB/s, although other threads had its sockets, because it read and checked every byte. A node that lends its connections now hands off reads and checks from 32 KiB on.

[A later entry](reads-on-borrowed-threads.md) has the figures, and the design that followed.

| Design | Verdict |
|---|---|
| Hand-offs from 32 KiB on | Kept. It is the path that long transfers take anyway |
| The connection's thread reads and checks | Not built. It would save two crossings of cores for each byte. But calls are decoded on the store's thread, and a failed check must be able to take back a reply |
| Small checks in batches on the pool | Not built. Checksums are only 9% of the store's thread at 4 KiB, and nothing else there has over 7% |
| Shards | Not built. Only they would give 400,000 small reads with room to spare |

## What a node still costs

At 0.4 of the rate, nodes took 341 µs for an operation before the loss, and 538 in the repair. The rest of this section is from that run, which had later-removed ciphers (c0b69fb1) and lacked the journal's new rule.

- The store's thread spent 24% on sending, 15% on receiving and 10% on reading flash. No function of Weir's own had 1%.
- The pool moves about 5 GB/s through one stage or another, at 0.6 ns a byte, which is the price of memory that is in no cache. Only fewer bytes make that cheaper.
- Repair took 5.6 cores for about 1.1 GB/s of reads, whatever the guests' rate.
- A third of flash's requests are the cache's fills, and the reads of their first and last pages.

| Idea | Why not |
|---|---|
| Mapping files in memory | Only tmpfs would gain |
| Heaps on huge pages | [Tried before](turns.md), for no gain |
| A source does not check what a job reads | It would save about a twelfth of a repair, and the source would no longer learn of its own damage |
| A job's put to its own node skips the socket | About a twelfth too, for a second path past the check of who is meant |
| Commits of up to 1 MiB without a sync | Tried and taken back. Only three commits a second are long enough to gain |
