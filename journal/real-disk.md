# Sixteen journals on one real disk
<!-- The aim, and how near we are: measurements on a real disk -->

A quarter of the main job ran well in memory, and collapsed on one real disk.
This entry traces the causes in the store of that time, which used the page cache.
The node has since been [rebuilt for direct I/O](node-store.md).

**The problem.** A quarter of the main job ran on tmpfs, and collapsed on the real disk: write p99 of 6 s. `iostat` showed
43,000 writes a second of 18 KiB, on a disk that does about 38,000 synced ones.

The journal leaves a slow piece's cells where they are and steps over them, which saves spindle seeks. But it scatters each
commit over several short runs, and each run became a request to the device.

| Option | Result |
|---|---|
| As it was | 43,300 requests and 770 MB a second |
| Copy live cells forward, so that the head is always contiguous | Not built. It writes the same bytes as the next option, and changes the format |
| **Write the gaps again, up to 26 KiB, in the same request** | 27,000 to 41,000 requests and 740 to 860 MB a second. The collapse went: write p99 145 ms, with other changes in the same run |

The gain in requests is smaller than we expected. A sample showed why: on ext4 without a journal each sync also writes the
inode (6,100 a second) and flushes (4,200), and the embedded store adds 2,200.

The stand-in flash is charged as before, for the runs and not for the gaps: bridging is about the real device under it.

## The wipe

The scenario deletes the dead node's 2 GB at the moment that it kills it. With the two set 12 s apart:

| | Slow reads in the next seconds | Write p99 | The disk |
|---|---|---|---|
| The kill alone | 2,347, 897, 549 | 13 ms | 800 MB/s, 0.5 ms a write |
| The wipe alone | 6,406, 26,848, 27,559, 19,880 | 1.6 s | 530 to 650 MB/s, 4.5 ms a write, while it discards 1 GB a second |

This file system is mounted with `discard`. Writes back up, a hot volume's 128 requests in flight fill with them, and its reads
wait in the client.

**Three wrong guesses.** We blamed duplicate decodes, and the stall stayed. We blamed the disk's bandwidth, but a small C program
pushed 580 MB/s of contiguous synced writes through the same wipe with no wait over 43 ms. We blamed syncs queueing for a shared
inode block, and that is real but small. Sampling the threads' kernel stacks showed `wbt_wait`: during the wipe the kernel lets only about
16 buffered writes be in flight, so the budget is some 10,000 *requests* a second, and a sync takes 20 to 50 ms.

Slow syncs then did the rest themselves. Drained berths are free only after the next commit, so the journal filled. A full journal has
gaps of two berths, so a commit became 500 writes, or with bridging three times the bytes. That slowed the syncs further.

Runs of `quarter-peak` on a quiet machine, one each. The figure is write p99 in the worst second of the wipe.

| Journal | Bridging | |
|---|---|---|
| 12% of flash | none | 2,261 ms |
| 12% | 13 KiB | 1,475 and 1,819 ms |
| 12% | 26 KiB | 1,098 ms |
| 17% | 13 KiB | **46 ms** |

All of these already had idle spindles make room once the journal is 72% full, a drain going on during its last round's sync, and
batches of up to 1,024 slots. Without the first two, and without bridging, a disk hogged for 4 s left the cluster at half its rate for as long as the run lasted.

| Also tried | Result |
|---|---|
| Drain whatever lies a fifth of a lap ahead of the head, as a ring would | Spindles went from 16-19% busy to 32-34%, and the journal still had gaps. Dropped |
| Hot and cold streams in segments, the emptiest first | In a model of one node, no fewer requests than the sweeping head, and two or three times as many once gaps are bridged. Not built |
| Sorting each batch by volume | In the model, 3% fewer bytes for 13% more requests. Not built |
| Preallocating the spindles' files | In the C program the wipe got worse: fewer and longer discards, and waits of 223 ms |

We took **15%** for the journal and 40 KiB for bridging. The larger journal costs the cache 2% of its room, after a smaller table has paid
for the rest, and misses rose from about 425 to 465 a second.

## The spikes that were not the disk

On the quiet machine, every few seconds some thousands of reads were slow, with nothing failing, and only on the real disk. We guessed at the
host's disk, and at the cache's file being written back. A bare probe of the disk showed no wait over 6 ms, and nothing was being written back.

Logging slow requests by gateway showed that it was always *one* gateway, wholly, for most of a second, while no sync was late. The disk has one queue,
whose interrupts take a quarter or more of one core, and this kernel does not tell its scheduler so. Our own runs had been pinned to other cores, and never saw it.
A busy loop now keeps off such a core (`linux/affinity`).

## Holes

Write p99 was still 19 to 27 ms, against a target of 20. We meant to try `O_DIRECT`, which that throttle exempts, and tried it first in a C
program: 16 journals and 88 spindles at the scenario's rates, while 2 GB are deleted. One run each, on a very busy machine.

| In the C program | Commit latency in the wipe, p50 and p99 | Discards |
|---|---|---|
| Buffered, as Weir is | 50 and 437 ms; 450 and 932 ms | 202; 263 |
| Journals direct, each commit's writes in flight at once | 54 and 169 ms | 425 |
| Spindles direct too | 47 and 151 ms | 414 |
| Buffered, each commit in one run | 18 and 56 ms | 127 |
| **Buffered, with a hole after each MiB of the deleted files** | **3 and 6 ms** | 2,196 |
| Holes, and journals direct | 3 and 9 ms | 2,141 |
| Holes, and all direct | 2.5 and 6 ms | 2,156 |

**So the throttle was a fourth wrong guess,** or at least not the cause. ext4 discards one extent at a time, each step of a sync (data, inode, flush) appears to
wait behind one, and what counts is how long the extents are. Preallocation had made things worse for the same reason.
A hole of one page ends an extent and takes no room. That is format 3, and `store/perforated.rs`.

`quarter-peak` cut to 15 s around the wipe, on a VM that ran nothing else, in turn. Each figure is a run.

| Between holes | Extents, mean by bytes | Write p99 | The wipe lasts |
|---|---|---|---|
| No holes | 4.4 to 4.8 MiB | 21.8, 46.6 ms | 2 s |
| **1 MiB** | 0.87 MiB | **15.5, 17.9 ms** | 3 to 4 s |
| 1 MiB, bridging 13 KiB | | 17.2 ms | 3.5 s |
| 512 KiB | 0.47 MiB | 31.0 ms, while the host was short of cores | over 4 s |
| 256 KiB | 0.24 MiB | 18.2 ms, and 24.1 while the host was short of cores | over 4 s |
| 256 KiB, with the journal back at 12% | | 30.0 ms, and 557 in the worst second | over 4 s |

`O_DIRECT` was not built. With holes it gained no latency in the C program, only 0.3 to 0.5 of a core, and it needs a mirror of the journal in memory and
whole-sector writes beside live berths. The price of holes is an extent for each MiB (12 bytes on ext4), and one more request for a transfer that spans one.
It has not been measured on a real spindle.

**That is not yet the target.** Two whole runs followed, on a slower VM (11 cores for what had taken 9.3) whose cores waited 16 and 23 s for the host.
The old build was not run there.

| Write p99 | By second, in the wipe | By second, from 18 s after it began | Slow reads in the three windows |
|---|---|---|---|
| 19.97 ms | 23 to 34 ms | 9 to 23 ms | 0.74, 1.07, 0.80% |
| 28.4 ms | 20 to 50 ms | 12 to 29 ms | 0.44, 1.20, 0.78% |

## The cache's write-back

The cache's file is never synced, and these machines leave dirty pages alone for ten minutes. Linux's usual 30 s were imitated from outside, by starting
the write-back of each node's cache in turn. One whole run each, on that VM.

| | Write p99 | Slow reads in the three windows | Cores waited for the host |
|---|---|---|---|
| Every 30 s | 48 ms | 0.47, 2.8, 2.2% | 30 s |
| The same, and a steady sweep every 10 s | 3.1 s | 12, 32, 0.78% | 126 s, which spoils this run |

The burst that fell in the measurement took 4.5 s, with write p99 of up to 141 ms and some 15,000 more slow reads. Two other spikes in that run were not bursts.
The sweep showed no gain, and was not built. **With usual settings, expect this whenever many nodes share one disk.**

## What is left

A trace of 2 s at peak, on a busy machine. Bridging adds only 105 MB a second to 276, so there are few bytes left to save.

| Each second | Writes | MB | Syncs |
|---|---|---|---|
| Berths | 8,300 | 381 | 8,400 |
| Rows | 1,800 | 12 | the same ones |
| Spindles | 1,700 | 300 | 920 |
| The cache, to memory | 4,600 | 37 | |
| The embedded store | | | 350 |
| The file system's own | 4,500 | 18 | 4,300 flushes |

- A sync is three steps in a row: data, inode, flush. The inode is presumably written because its time has changed, which direct writes would not spare.
- The journal has no holes, since bridging would fill them. One late second of the wipe has a write p99 of 25 to 35 ms, which may be its deletion.
- Fewer and larger commits, when the disk is slow, have not been tried.
