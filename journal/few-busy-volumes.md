# A few busy volumes, beside 0.3.1
<!-- Volumes: why some loads seemed slower than in 0.3.1, flushes that took a small volume's whole log, lone reads, and a flat profile of real requests -->

0.4.0 [had measured](cost-of-small-requests.md#beside-031) a fifth fewer small requests than 0.3.1 on eight volumes, and a quarter less in large random writes.
**Its requests are in fact a tenth to a fifth cheaper. What had grown is the work of flushes, which came in bursts.** A lone read had really become slower. Both have been changed.
Real requests with TLS cost what they did: their profile has nothing large that we could remove.

## How we measured

The cell had twelve nodes without throttles on tmpfs, eight gateways and eight volumes of 256 MiB in three copies. The read cache was off, and the roles used TCP.
It had 10 or 20 cores of a Zen 5 VM whose other cores were compiling. 0.3.1 is a release build of 1f80aa91. Ours had the profile `quick`, unless a line says otherwise.

**This machine's speed changed by half from minute to minute,** with little stolen time to show for it. And in some runs a quarter of all time was in the kernel's `post_alloc_hook`, which we take for the host bringing in fresh memory.
So counts of bytes are good, and single rates are not. We recorded the bytes that were flushed and merged beside every rate, which is what showed the cause.

## Where the difference was

These are release builds of 1f80aa91 and 9c66a668, on 20 cores, in one short run each.

| | 0.3.1 | Before the changes | MiB that each moved meanwhile |
|---|---|---|---|
| 4 KiB on eight volumes, op/s | 245,000 | 277,000 | 0, 0 |
| Real sizes, op/s | 112,000 | 137,000 | 255, 1,456 |
| Random writes of 256 KiB, op/s | 6,990 | 6,850 | 1,435, 2,334 |
| The fill, writes a second | 6,400 | 6,560 | 0, 0 |
| A lone read, ms | 0.117 | **0.148** | 6, **706** |
| A lone write, ms | 0.142 | 0.144 | 112, **1,304** |

In profiles of the first load on ten cores, an operation took 55 µs in 0.3.1 and 44 now, and nearly all of that gain is in the roles' own code.
In one full-length run the lone read took 0.264 ms against 0.122, while 1,714 MiB were being flushed. Which load a burst falls on is a matter of timing, so the columns of a comparison jump about.

| Suspect | What we found |
|---|---|
| The accounting's walks | Not among the functions with 0.1% in the profile of eight volumes |
| A new compressor for each weighed overwrite | By reading, only a swollen volume of a full cell weighs, and on another thread. We left it |
| The looks at the disks' paths in each commit | 2% of real requests. Switching them off changed neither a lone write nor the small requests measurably. They stay, since they guard data |
| Journals that press a log which they have long destaged | Our first guess, from reading, and wrong. The keeper's debug log showed that every such flush was for garbage |
| Pauses | By reading, eight streams are too few for them |

## Flushes for garbage

Once a log was over its allowance, one flush took up to 256 MiB from its oldest sparse extent on. That is a small step for a large volume, and all of a small one's log. It moved the dense extents of the fill, and the young blocks that were about to die.
0.3.1 took only the best extents, and only enough of them.

Such a flush now begins with an extent that has about the log's mean share of garbage or more. It ends once the log is a quarter under its allowance, and the flush is worth the seeks of an output.
A crowded cell, a resting volume, and a log that is no longer than that are flushed as before.

| Bytes moved for each one written | 0.3.1 | Before | After |
|---|---|---|---|
| 4 KiB with a Zipf exponent of 0.99, for 27 s | 0.08 | 0.32 | **0.17** |
| Uniform writes of 256 KiB, for 14 s | 0.13 | 0.28 | **0.16** |
| Real sizes at uniform addresses, for 14 s | 0.15 | 0.47 | **0.25** |
| In the simulator, uniform, with the fill counted as written | | 0.29 | **0.06** |
| The same, with 60% of the writes in a sixteenth | | 0.25 | **0.16** |

Each is one run. The first three had ten cores, and carried 158,000, 196,000 and 199,000 op/s, then 4,300, 4,730 and 5,050, and then 70,000, 84,800 and 84,200. So only the large writes gained in rate, by 7%.
The exception for short logs was added after these runs, and does not apply to their logs.

The cost is that a busy volume now stays near its allowance, so more is left to do when it comes to rest. Its runs are also shorter, which we have not timed in reads.

## The lone read

With no flush under way, the medians of 15 runs of 1 s were 0.114 ms for 0.3.1 and 0.130 for a release build of 9c66a668. The lone write was 0.123 and 0.117.
0.3.1's nodes took twice the processor time for such a read, because they polled. A node gets only a part of one volume's reads, so by calculation silences of over 0.5 ms fill far more than the fifth of its time that polling has allowed since.

A process with a lone stream now polls until such silences fill 70%. Reads that no client waits for no longer count as streams, or any flush would end that.
In 20 runs of 1 s each, while the machine was slow, the medians were 0.276 ms for 0.3.1, 0.228 before this change and **0.189** after it. In those minutes 0.3.1 was the slowest, so only the last two should be compared.
It costs a polling core, while cores are spare, from about 2,200 requests a second on in place of 6,000. Those rates are calculated.

Polling whatever the load gave eight volumes 3% on ten full cores, which is within the noise. That, together with relief up to 70% of the cores, gave one volume 92,000 op/s against 70,000, in three runs that differed by more. We kept neither.

## Together

This is `peers/compare` on 20 cores, once, with its three rounds. The machine was slow for the first three of the six turns.

| | 0.3.1 | With both changes | Ratio of the medians |
|---|---|---|---|
| 4 KiB, thousands of op/s | 142, 133, 217 | 119, 215, 235 | 1.51 |
| The same for each core | 14.1, 14.2, 17.5 | 14.7, 19.0, 20.0 | 1.33 |
| Real sizes, thousands of op/s | 58, 83, 93 | 67, 104, 104 | 1.25 |
| Read p99 at 100,000 op/s, ms | 12.4, 10.5, 3.8 | 15.0, 3.6, 4.0 | 2.65 |
| A lone read, ms | 0.109, 0.136, 0.102 | 0.204, 0.142, 0.103 | **0.77** |
| A lone write, ms | 0.112, 0.150, 0.114 | 0.184, 0.105, 0.140 | **0.81** |
| One volume, thousands of op/s | 57, 63, 71 | 24, 99, 95 | 1.52 |
| Reads of 1 MiB, MiB/s | 1,362, 1,321, 1,466 | 1,300, 1,616, 1,488 | 1.09 |
| Writes of 1 MiB, MiB/s | 1,061, 961, 1,286 | 725, 1,403, 1,325 | 1.25 |

**The large ratios are the machine's doing.** The last round is the fairest, with 1.08 for the small requests, 1.12 for real sizes, 0.99 for the lone read and 0.81 for the lone write.
So this does not show that no load is slower than in 0.3.1. That takes a release build on a quiet machine. Large random writes over NVMe/TCP, and the fill of thousands of small volumes, were not run.

A release build of 00aeb9ed4 then [ran on a quiet Zen 3](../docs/reference/performance.md#a-few-busy-volumes). Seven columns were at 0.98 or more, the lone requests among them. **Small requests were at 0.91, and the read p99 at 0.89.**
The first was lower in all three rounds, while the rate for each core was 1.03. So the new build uses fewer cores there, which suggests that its gateways wait or start fewer threads. That was not traced. The p99's ranges overlap.

## Real requests

This is one profile of 9c66a668 with `real-peak`'s requests, TLS and encryption, at 5,000 op/s on seven throttled nodes. Its cores were shared, so sleeping is overstated.

| µs for an operation | Gateway | Nodes |
|---|---|---|
| Sockets, with their copies and wake-ups | 35 | 27 |
| Sleeping and timers | 5 | 28 |
| Files, with 6 for the looks at paths | | 41 |
| TLS, XTS and signatures | 28 | 14 |
| Copies in user space | 5 | 5 |
| Checksums | 1 | 4 |
| The allocator | 1 | 4 |
| The loop, tasks and RPC | 8 | 22 |
| The roles' code, and the rest | 25 | 40 |
| **Together, without the controller's 13** | **108** | **185** |

The many copies, checksums and allocations are 7% together, and the largest copy [is a wait for memory](wide-ciphers.md) that the cipher would have otherwise. No function of the roles has 0.3%.
We built none of these, whose gains are estimates:

| Idea | At most |
|---|---|
| Watching the disks' paths with inotify, in place of the looks | 2%, for a second mechanism in what guards data |
| Making a tag's mask by two blocks of AES, which give the same bytes as the empty GMAC | 0.5% |
| No checksum for a plain slot that is about to be signed | 0.2%, and it guards the slot in memory |

A tenth can come only from fewer bytes moved in the background, or from fewer turns and messages.
