# One sequential reader
<!-- Volumes: reading ahead far enough to keep several spindles busy, and spreading a stream of writes -->

One read of 1 MiB at a time got 89 MiB/s from 84 spindles. It now gets 456, and one of 128 KiB at a time gets 607.

**Problem.** Read-ahead became wide only once a stream did 320 MiB/s, which a reader that waits for each seek never does. A seek and a transfer of 1 MiB take 14 ms.
An extent of 4+2 lies on four data spindles, so the limit is 290 MiB/s if each unit takes a seek, and 690 if each spindle finds its next read waiting.

**The design.**

- A stream is read ahead of by half its length, and by no more than it has read in the last half to whole second. A reader that waits gets faster with each step, and one that has its own pace takes little memory.
- That stops at 24 MiB, which [is enough for flash](large-requests.md), and grows to 96 MiB while the reader waits as long as a seek.
- A window's runs are sorted by place, so each piece is read from front to back, and near runs share a call.
- A wide window queues behind its own stream, so it is not hedged after 30 ms, which would cost four reads for one. It waits for as long as that queue can take, up to 2 s, unless its node stops answering. A disk that hangs therefore holds a stream up for longer than before.
- The budget of 256 MiB was for each thread, and is now for the gateway. A stream gets no more once it holds as much as is left, which makes equal parts with no list of streams.

Reading further would reach the next extent's spindles only at a gigabyte, so four spindles remain the limit of one stream.

**Figures.** One run, on eight cores of a busy machine. The changes were not measured one by one.

| Reads | MiB/s at 21f389c9 | Now | Bytes from spindles for each, at 21f389c9 | Now |
|---|---|---|---|---|
| One of 1 MiB at a time | 89, in an earlier run | 456 | 2.7, likewise | 1.16 |
| One of 128 KiB | | 607 | | 1.13 |
| One of 16 KiB | 77 | 284 | 2.28 | 1.30 |
| One of 4 MiB | 123 | 549 | 2.11 | 1.21 |
| 32 of 1 MiB | 698 | 667 | 1.14 | 1.18 |
| Eight volumes, with one of 1 MiB each | 49 | 410 | 2.88 | 1.30 |

With sorted runs the spindles read 1.25 to 1.5 bytes for each, and we suspected the read-ahead. It was the scrub, which an idle cell showed: 134 MB/s. Its pace covered a node's *capacity* in two weeks,
so it read the 450 MB on each node of 48 TB every 11 s. It now covers twice what the node holds, or a sixteenth of its capacity if that is more. Reads of 1 MiB and of 128 KiB then took 1.02 and 1.07 bytes for each.

A deep queue gains nothing, and the gateway then takes 342 MiB instead of 90. We did not find out why eight streams get less than one.

**A volume that is held to the [flood limit](floods.md) is not read ahead of.** The limit spaces out requests, but a window arrives in one burst. On a narrow simulated link, quiet volumes' read p99 had become 13.1 ms, with floods reading 177 MB/s.
Narrow windows gave 5.7 ms and 226 MB/s for limited volumes, and 5.5 ms and 208 MB/s for all floods. No windows for any flood gave 3.9 ms and 228 MB/s.
No windows for limited volumes gave 3.4 ms and 235 MB/s, so we chose that. We did not measure what it costs a limited stream from spindles.

**A volume that has been overwritten in 16 KiB writes** is read at 210 MiB/s instead of 56, for 151 ms of a spindle for each MiB instead of 271. That was before the cleaner put blocks back in order.
Read-ahead cannot do much better: the blocks of any 96 MiB lie all over the volume's 2.6 GB, and one pass over those takes 14 s of a spindle, or 150 ms for each MiB. It would take 260 MiB ahead to reach 55 ms, and more for a larger volume.

## One stream of writes

Sixteen writes of 1 MiB at a time got 230 to 270 MiB/s, and now get 545 and 549, in two runs on eight cores of their own. One stand-in flash device moves 477.

**We had thought that this needed a new rule for the log's end,** or writes that bypass the log. It does not. A log has always gone on in its next extent while the last
still had appends under way, and a takeover finds the end of each. It only happened once in a gigabyte. With a window of W and extents of E, a log can reach E / (E - W) times the speed of one device.

These are MiB/s in the simulator, on seven nodes with twelve spindles each, one seed. Each row adds to the one before.

| | MiB/s | Flash reads for each byte | Flash writes |
|---|---|---|---|
| Before | 270 | 2.39 | 3.31 |
| A write buffer of 64 MiB and not 16 | 335 | 0.87 | 3.41 |
| Extents of 32 MiB, each on other nodes than the last | 385 | 0.02 | 3.51 |
| A new extent starts in the bulk lane | 475 | 0.03 | 3.45 |
| A stream's unread blocks are not cached | 550 | 0.10 | 3.04 |
| **Extents of 24 MiB** | 620 | 0.03 | 3.04 |
| Extents of 20 MiB | 685 | 0.02 | 3.04 |

Extents of 32 MiB without the larger buffer gave 305. The third row gained less than the formula says, and a trace showed why: the end of a write began the next extent in the urgent lane,
which then paused until all that was before it had been acknowledged.

**The price is more extents:** 44,000 for each TiB that is streamed. So a stream's extents are half as large again as those that the cleaner would merge, which grow with the number of extents.
By computation a fleet of 750,000 extents gives streams 140 MiB, and so about 450 MiB/s. A stream also has only one extent in hand, so it waits for a controller's failover.
