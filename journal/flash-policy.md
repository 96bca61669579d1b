# What goes to flash, tried on real traces
<!-- Nodes: what goes to flash, in what size, and who keeps the heat, tried on real traces -->

Admission by frequency alone gave real disks up to four times the slow reads of a plain LRU cache.
The choice of eviction policy turned out to matter least. What matters is keeping writes, prefetching, and knowing when to do neither.
Each node now measures whether newcomers are read more than its victims, and each volume shows its own prefetch size.

The old policy is described in [flash-admission](flash-admission.md). It is in commit 5a1a03f, and f437a51 replaced it.

## Where the slow reads came from

The three traces are a VMware disk (`vm`), a workstation that only reads, and a build server. Each has a footprint of 1.3 times flash.
Before changing anything we played them through a throwaway LRU cache of 70% of flash with our read-ahead, and sorted the slow reads by cause:

| Slow reads, % of all reads | First use of the block | Written before | Read before |
|---|---|---|---|
| `vm` | 3.9 | **16.6** | 3.3 |
| `vm`, if writes are kept | 3.9 | 1.0 | 3.2 |
| And if read-ahead follows requests that share a block | 2.4 | 1.2 | 1.7 |
| And with lines of 256 KiB | 1.4 | 0.5 | 1.1 |
| Workstation | 2.8 | | 1.8 |
| With lines of 256 KiB | 1.1 | | **2.6** |
| Build server | 5.0 | | 1.7 |
| With lines of 256 KiB | 1.9 | | 0.7 |

We had blamed recency. But most of `vm`'s slow reads were of data that it had written and never read, which no policy for reads can see. Its partition starts at
sector 63, so each request began in the block in which the last one ended, and we never noticed its sweeps. Large lines cut first uses, but they push out
data that will be read again. Prefetching forwards, and evicting unread prefetches early, took the workstation from 3.7% to 2.7%.

## The well-known policies

`crates/logic/cache/examples/model` runs the real code in a small cluster of unequal nodes with logs, journals and encoding. The others are one ideal
cache of 32 KiB lines in the same room, without prefetching or read-ahead. Misses in %, one seed each. Where two figures are given, the second is with writes kept.

| | `vm` | Workstation | Build server | Main job | At Zipf 1.0 | Flat | Loop | Drift | Reads beside a backup's writes |
|---|---|---|---|---|---|---|---|---|---|
| LRU | 62.6, 18.4 | 9.6 | 67.6 | 0.92, 2.78 | 2.25, 5.16 | 36.1 | 100 | 27.6 | 6.8, 20.0 |
| ARC | 57.6, 22.1 | 9.5 | 77.5 | 0.79, 2.60 | 2.16, 4.77 | 36.1 | 100 | 27.8 | 6.6, 6.4 |
| S3-FIFO | 57.4, 26.2 | 9.6 | 77.5 | 0.82, 2.31 | 1.91, 4.28 | 36.0 | 54.5 | 29.4 | 6.2, 7.0 |
| W-TinyLFU, adaptive window | 44.8, 25.2 | 9.8 | 66.5 | 0.91, 2.47 | 2.36, 4.35 | 36.0 | 46.4 | 29.8 | 6.7, 8.8 |
| **Weir** | **7.4** | **5.0** | **7.5** | 0.92 | 1.93 | 36.2 | **37.3** | 28.9 | 6.3 |

Keeping writes helps `vm` up to threefold and hurts the main job threefold, under every one of them. All four also write every miss to flash: 0.72 bytes for each byte read
under the flat load, against our 0.018. And their lists take 16 bytes or more for each entry, where we have eight in all. So we took none of them.
ARC and S3-FIFO are 11 to 14% better than us on the main job, but they do not pay for a log that splits granules among extents, or for unequal nodes.

## Measuring instead of guessing

A node samples the misses, the writes and the prefetches that it is offered, and its own coldest runs, and compares how often each sample is read (`probes.rs`).
It watches slots that it refused as well, so a verdict does not feed on itself. Runs are ordered by one number that decays (`priority.rs`).

| Tried | What happened |
|---|---|
| One half-life for the heat, of one cache's worth of offers | Drift missed 34%, because what had been hot lingered. A third of that gave 29%, but made the victims under a flat load look cold. The half-life is now short while newcomers are favoured, and long otherwise |
| Watching victims for longer than misses | The flat load churned, at 0.18 to 0.30 bytes for each byte read. Slots that nobody reads pile up in a longer watch, so victims looked colder than they were |
| Skipping a probe of a slot that is already watched | The same bias on small nodes, at 0.12. Starting the probe again gave 0.018 |
| Changing the verdict only on evidence | A loop gives none, since nothing is read again in time, and missed 70%. Victims are now presumed to have a few hits |
| That presumption, with prefetching only beside an admitted miss | The build server went from 6.5% to 8.5%. Prefetching is now judged by itself |
| Always admitting | The workstation is up to a tenth better, and the flat load writes 40 times as much |
| Counting every small read within a granule | `vm` 9.1% against 7.4%, and the build server 9.8% against 6.4%, mostly because it hid their locality |
| No hints from the gateway | The main job 1.03% against 0.93%, and 2.5% against 2.0% at Zipf 1.0 |

The verdict is for a whole node. A tenant whose writes are read back loses them on a node where most tenants' are not. And writes that come while nobody reads at all give no
evidence, so they are kept, and after about twice the cache's size they have replaced everything. Requests of 256 KiB or more evict nothing, which covers copies and restores. (They no longer replace [what was read often](flash-granules.md#writes-while-nobody-reads).)

## Prefetching

Each volume tries five sizes on paper, on the reads that nobody has made lately, and uses the cheapest (`volume/locality.rs`). Without it the traces miss 10.6, 9.4 and 19.4%.
The main job and the flat load choose none. The client waits only for its own part of the read, and the rest follows without a seek.

On a small cluster most extents are 1 MiB, so a stripe's piece has only 256 KiB in a row. Prefetching from up to two other pieces as well took the traces from 7.6, 5.4 and 9.5% to
7.4, 5.0 and 7.1%. Doing it after every miss too gained under 2%, and was not built. Doing it for the main job's granules that rewrites have split gained nothing.

## Who keeps the heat

At true size the gateway's sketch took 32 to 99% of unread granules for hot. The nodes now keep the heat of what they cache. We wanted to drop the gateway's altogether, but
a dead node cannot say what it had, and a rewritten block should not wait for an answer to keep its place. So a gateway keeps exact counts of its hottest granules, in the same 16 MiB, as a hint.
What it has forgotten, the node tells it when the old version is invalidated.

## At true size

`crates/logic/cache/examples/full_cache.rs` has 2.4 TB of flash, a working set of 1.3 times that, and a gateway's 16 MiB of counts. It starts with what LRU would hold, and makes 72 million reads.

| Zipf | LRU's misses | Ours, as a multiple | At 1/200 of the size, after 30 times as many reads for its size |
|---|---|---|---|
| 0.99 | 2.10% | 1.06 | 0.91 |
| 1.2 | 0.174% | 1.08 | 0.91 |
| 1.4 | 0.0079% | 1.10 | 0.86 |

The start is worse than LRU because all runs begin equal, so the first evictions are random. Peak memory was 14.2 MiB for each TB of the node. A read took 4.6 µs on a shared, busy 32-core VM,
nearly all of it waiting for memory. This load only reads. Rewrites split granules into short runs, and then the index fills before flash does. [flash-granules](flash-granules.md) has measured that.

**One unit test lost ground.** Under Zipf 0.99 the old policy had to hit more than 95.5% of reads. The new one hits 95.2%, in a test that no longer gives it a gateway's counts, and the
limit was lowered to 94.5% after it failed. That is at least 7% more misses on a steady skewed load, and is the price of admitting by recency as well.
The test has since been given a gateway's counts again, and passes at 95.5%. The one without them is kept beside it.

## On a cluster

Slow reads as a multiple of those of an LRU cache in front of idle spindles, with every byte checked. The goal was 1, and then 0.6.

| Trace | Before | Now | |
|---|---|---|---|
| `vm` | 4.0 | 0.69 to 0.78 | Three runs on a quiet 32-core VM, before the last changes to read-ahead and prefetching |
| `vm`, shifted by a sector | 2.2 | 0.72 to 0.73 | The same |
| Workstation | 2.2 | 0.90 | One run on a shared, busy 32-core VM. It was 1.16 to 2.3 on earlier builds, while the cleaner was moving the fill |
| Build server | 0.31 | 0.23 and 0.26 | The first on a quiet VM with other replays beside it, and the second on the busy one |

On the busy VM `vm` has been at 1.3 to 2.3, with a fifth to two fifths of its writes slow too. A miss is slow about half of the time, where an idle spindle's would be a third.

With every process restarted in turn, 2.3% of reads were slow, against 8% before and a goal of 2%. After a crash of them all it was 1.1%, against 15%.

**A quarter of the main job failed** at this build, with 12% of reads slow before the kill and 5 to 8% after it. Only 1.8% of the nodes' reads missed flash, and writes were slow as well,
and the host took 3.4 cores. At 4debd44 on a quiet VM the three windows had 0.61, 1.38 and 0.64%, so that run was mostly noise, but the window from the kill is a real miss.
We have not tried flatter loads on a cluster. At that commit the four traces gave 0.74, 0.75, 0.72 and 0.14, side by side on a quiet VM.

One wrong guess showed late. Large writes are not probed, so after a fill nothing showed them to be useless, and misses that were out of favour could not replace them. A flat load
then went on promoting long after it should have settled: 9% of the bytes that it read, against 1.7% before. A miss may now always replace slots that were never read, and it is 1.7% again.

## The rules in full

This is the detail behind [the manual's page](../docs/design/flash.md), as it stood at release 0.4.0.

Anything that is offered may take free space. Once the cache is full, new data must evict a **victim**, which is drawn
from the coldest 3% of the cache. Whether it may depends on where it comes from:

| Source | What is cached | When it may evict |
|---|---|---|
| A read that misses | Its granule | While misses are favoured (see below). Otherwise only if the victim was never read, or is less than half as hot |
| Prefetching | Up to 512 KiB of neighbouring blocks, if the volume tends to read them soon afterwards | While prefetched slots are favoured |
| A write of a block that nobody has read | The block, when it leaves the journal | While writes are favoured, if the request is under 256 KiB and the victim is no hotter than one recent read |
| A hot block that is rewritten, flushed, merged or repaired | The block | If it is hotter than the victim |
| A hot block of a node that is away | Its granule | If it is about twice as hot as the victim, since it takes several seeks |
| A sequential reader | Nothing, once read-ahead has begun | |

No fixed rule suits every load, so each node measures. It watches a sample of the slots from each of the first three
sources, whether or not it admitted them, and a sample of its coldest slots. A source is **favoured** until its slots
prove to be read less than 1.25 times as often as the coldest ones. Slots from a source that is not favoured may still
replace older slots that were never read.

A node keeps the heat of everything that it caches, and that survives a restart of any process. A gateway counts the
reads of its four million most read granules. It sends the counts with reads and writes as hints, and uses them to get a
dead node's hot blocks cached elsewhere.

When a gateway overwrites a block, it tells the node that had the old version. That node frees the cache space, and
answers with the block's heat. If the gateway did not know that the block was hot, it now asks for the new version to be
cached. So a VM that migrates to another gateway keeps its cache, unless another copy is nearer to that gateway.
Flushes, merges and repair likewise ask the nodes for the heat of what they move. A hot block's page of its extent's index
is kept on flash too. An overwrite leaves a slot there if other compressed blocks share it.

### Templates

A template is a snapshot with many clones. What one clone reads only once may be read by hundreds, so a gateway counts
reads under the volume that *created* the extent. For extents that a clone has inherited:

- Sequential reads are promoted like any others, up to 1 GiB an hour for each clone. So are the pages of the block map.
- Clones on one gateway thread share a read of the same slots, and a read of more than 32 KiB is not hedged.
- An overwrite leaves the old version on flash, for the other clones.
- All gateways read the same copy, and not the nearest.

### Trying the policy

These run the real cache code on synthetic loads or a trace, at the size of a 48 TB node, and in a cell that loses a node:

    cargo run --release -p weir-cache --example model -- --textbook main-job flat loop drift path/to/trace.xz
    cargo run --release -p weir-cache --example full_cache -- --skew 0.99
    cargo run --release -p weir-sim --example flash_at_peak
