# Batches in a node, and what more cores can do for it
<!-- Nodes: one path for all reads of flash, logs that stay in the journal, threads that follow the load, and why a node costs no less -->

The aims were half of a node's processor time, and 400,000 reads of 4 KiB a second or 4 GB/s from one node with eight cores and TLS. **Both are missed.**
A node's time did not change by more than the noise. One node serves 197,000 to 296,000 small reads a second, or 2.1 to 2.9 GB/s. Shards were not built.

What did change is that reads of flash have one path without tasks, that a log which is flushed in time never reaches a spindle, and that a node takes only the threads that it needs.
This entry follows [the node's fast path](node-fast-path.md).

## The budget, and the roofline

A release build of 1f80aa91 was profiled first, with TLS, TCP, real sizes and no cache in the gateways. The kernel had 60% of the nodes' time.
No file of the node or its scheduler had more than 0.6%. So removing tasks and allocations could never give a half. The profile `quick` hides that, since it inlines less.

The figures below are from a quiet VM with 32 cores and no AVX-512, in three runs in turn of the profile `quick`, with sorted runs on both sides.
Eight nodes with journals of 200 MB and two gateways shared 14 cores, and were offered 28,000 op/s of `real-peak`'s mix. **That overloaded them,** and equal runs differ by a fifth or more.

| Median share of the nodes' time, % | Before | After, with the write buffer that lost | Can batches shrink it? |
|---|---|---|---|
| TLS | 15.8 | 17.3 | No, it is by the byte |
| Files in memory | 14.1 | 18.2 | No |
| Copies in user space and in sockets | 14.1 | 14.2 | No |
| Checksums | 6.9 | 9.5 | No |
| Socket calls | 10.9 | 9.5 | Only by waiting longer |
| Sleeping and waking | 9.0 | 5.6 | Likewise |
| Weir's own code, its loop and RPC | 23.2 | 20.1 | Yes |
| The allocator | 1.5 | 1.3 | Yes |
| **µs for an operation, three runs** | **278, 332, 221** | **274, 257, 216** | |

**The floor for this traffic is about three quarters of today's time,** which is what a node with no code of its own would take. The rest must come from moving fewer bytes.
For each byte that a guest wrote, flash got five or six and the spindles five. With requests of 4 KiB at 90,000 op/s, the nodes took 52, 53 and 50 µs before, and 53, 52 and 51 after.
The read p99 there rose from 6 to 8 ms to 13 to 25. The likely cause is that journals were now full enough to ask for flushes, which moved ten times as much in that window.
The final mixture, with the old write buffer and the later changes, has not been timed in this cell.

## Each change by itself

The second to fourth were switched by hand in one running cell, in this order. So the later ones met an older cell.

| Change | Nodes' µs for an operation | Other effects | Verdict |
|---|---|---|---|
| Before | 278, 332, 221 | | |
| Reads as a batch of parts (0ca9194b) | 271, 259, 256 | The node's own thread takes 7.2 to 8.1 µs for a read at depth 16, from 8.4 to 11.2, partly by the last change below | Kept, for its one path |
| Logs stay in the journal (315ce7d7) | 235, 244, 270 | None in this cell, [whose flushes fell behind](#logs-stay-in-the-journal) | Kept |
| The write buffer keeps only streams (5a8efbca) | 305, 285, 241 | Files and checksums rose by 7 points | **Reverted** |
| No sync for a commit of two slices, and no hand-off while cores are short (022308a5) | 274, 257, 216 | Calls of `futex` fell from 9,000 a second to 800, and switches from 8,800 to 3,500 | Kept |
| Threads follow the load (046f8f30) | Not used in that cell | 2.6 cores in place of 3.3 at depth 16, at no lower rate | Kept |

**Reads.** A call is cut into parts that each lie in one place. Devices report them to one queue, one task checks them, and the reply is made of their buffers.
That replaces a fast path for single runs, a general one with a task, and a third for gathered reads. A log is read back without being copied together.
A part that fails is read again by the store, which alone decides what a failure means. Only that, a seek and a wait for a promotion get a task.
A part still allocates its buffer, from the thread's spare blocks. The code is not shorter: the node and its devices grew by about 150 lines with tests.

**Appends and puts** were left as they were. Appends already share a commit and have no task, and all of the commit's bookkeeping is about 3% of the profile. A put has one task for up to 4 MiB.

## Logs stay in the journal

A piece used to leave at 256 slots, unless spindles were busy. It now leaves when the journal is 68% full, when it is old, or when it takes an eighth of the journal in 250 ms, which no flush could follow.
A journal that does not hold a second of writes destages early as before.

| Cell | Guests wrote, MB/s | Flushed | Spindles got | Of that, outputs at 1.5 times their size |
|---|---|---|---|---|
| Eight small nodes at 1,200 op/s, one run on a busy machine | 10.9 | 6.9 | 30.0 | 28.2 |
| The overloaded cell above | About 230 | 110 | 1,240 | 420 |

Three copies of the log would be 33 MB/s in the first row, so over nine tenths of it died in the journal. In the second row flushes fell behind, and the log was destaged after all.
That is why the write buffer stays. Our guess was that it had become useless, and that appends would gain by warm buffers. But each destage then read flash and checked its slots again.

## One node on eight cores

`node_devices direct-reads --tls --connections 8 --node-cores 0-7` over TCP, with 1 GiB on tmpfs. Each cell has the reads a second in thousands, and then the µs of the node's own thread.

| | Before | With batches | And polling threads for files in memory |
|---|---|---|---|
| 4 KiB at depth 512 | 206, 150, 174; 4.9 to 6.7 | 193, 163, 220; 4.6 to 6.1 | **296, 197, 245;** 3.4 to 5.0 |
| 128 KiB at depth 128 | 20, 15, 18; 50 to 66 | 22, 16, 16; 45 to 62 | Not measured |

The thread that has the store is full in every run, while other threads have its sockets. In a profile without them, copying from the file and finding its pages was a third of a small read.
So a full node now hands those reads to the kernel's polling threads, as it does for real disks. That costs 14 to 21 µs for a read in all, against 10 to 13, and is therefore not done while cores are short.

| Design | Verdict |
|---|---|
| Shards, each with its own journal, cache and connections | It would scale, and was not built. Each shard needs its own commits, recovery and share of the spindles, and gateways a link to each. Old disks would have to be cut up. At `real-peak`'s 4,700 op/s for a node, one thread is enough |
| Other threads serve sockets and submit reads | Kept. The store's thread bounds it at about 300,000 reads a second |
| **The thread of a connection reads and checks the parts itself** | **Try this next.** A part now names only a device, an offset and a mask, and a stale one fails its checksum. The store's thread would keep the lookup, and no buffer would cross cores. Devices' windows and health must first be usable from two threads |
| Mapping files in memory | It would save finding their pages, which is about half of their cost. Only benchmarks would gain, so it was not built |

## A pause at the end of an extent

The changes shifted the random numbers of `writes_do_not_wait_out_rare_pauses_of_every_node_and_none_is_found_late`, and 26 of its writes then waited up to 23 ms. So did one of five other seeds.
A node had paused 2 ms before a log's extent filled. The full extent counted against the three that a log may have ahead, so it asked for no way round. It now counts only those with room, and moves after 6 ms in the same scene. The test is unchanged.

## Replaced tests

| Test | Why its successor is as strict |
|---|---|
| `an_open_piece_that_comes_back_with_its_spindle_is_not_intact` | It needed the piece of one particular spindle to come back. On the old code too, that failed in three of twelve seeds, and some piece stayed lost in ten. It now makes the same checks with the same seed for each of the three spindles, and requires that a piece comes back and survives a restart |
| `a_piece_that_is_ready_waits_for_busy_spindles_until_the_journal_is_half_full…` | The policy has changed. `a_piece_stays_until_the_journal_needs_room…` has the exact fills of the new one, and `a_log_that_is_deleted_within_seconds…` checks a whole node |
| `connections_are_lent_once_many_calls_keep_the_thread_busy…` | The rule has changed, and `connections/staffing` tests the new one. The test of moving connections now has up to three threads |
