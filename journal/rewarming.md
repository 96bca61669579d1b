# Bringing an absent node's hot blocks back to flash
<!-- Nodes: bringing an absent node's hot blocks back to flash, and where slow reads come from -->

An eighth of the hot blocks die with a largest node, and each costs four seeks to decode. A rolling restart did the same sixteen times.
Now the node that will keep them decodes them, a stretch at a time and hottest first, and a node in maintenance hands them over before it stops.
Most of the harm was not the misses themselves, but what the decodes did to destaging and to the busiest volumes' turn at a spindle.

## Where the slow reads came from

We recorded every read that missed or was slow, with its granule's history, and every spindle's time by class. The load was an eighth
of the main job: 15 nodes with 50 spindles, at 37,500 op/s. Misses, in % of reads:

| | First read of the granule | Second | Third or fourth | Hotter | Slow, of these | Spindles busy |
|---|---|---|---|---|---|---|
| Before the kill, at d2df8c6 | 0.35 | 0.23 | 0.20 | 0.16 | | |
| Before the kill, now | 0.35 | 0.37 | 0.10 | 0.02 | 55% | 36% |
| 10 to 20 s after it, now | 0.21 | 0.32 | 0.41 | 0.08 | 67% | 64% |

Readers that only waited a moment for a write to flash are left out. Blocks that were lost by cleaning, encoding or repair are in those figures, and are 0.02% before the kill and 0.1% after it. So heat is carried well.
The hotter misses at d2df8c6 were [parts of granules that had been evicted by themselves](flash-granules.md). What is left is close to what exact
counts with no ageing would give: a model of that misses 0.68% before the kill, and 0.91% with an eighth less room.

Destaging takes 23% of the spindles' time, cleaning 10%, repair 17% and the clients' own misses 4%. The journal is 16% of flash at this scale. By calculation, a quarter
less of it would save 9% of the misses and make 7% more of them slow, so we left it. At true size it is 0.3%.

## The design

| Before | Now | Why |
|---|---|---|
| The gateway read four pieces, decoded, and sent the slots to a substitute | The substitute does it all | The gateway's one thread and its network took five times the hot data at the worst moment |
| Everything was decoded, and then the substitute's cache might refuse it | The cache decides first | Under a flat load the spindles read ten times as much after a kill, for nothing |
| Rewarming began 100 to 500 ms after the kill, a block at a time, 24 at once | It begins at the ejection, a stretch at a time, in order of reads saved for each seek. How many run at once follows their latency | A killed process keeps its sockets for 70 ms, so it looked frozen, and those were given 400 ms more |
| Copies were rewarmed by single reads | By stretches too | They have the hottest blocks, dozens to a stretch |
| The substitutes' copies stayed when the node came back | They are demoted | They were as hot as any, so they stayed for several turnovers of the cache |
| A node that answered with errors had every read decoded | It has substitutes too | |
| Nothing was done before a planned restart | Hot blocks go from flash to flash | It takes no seek |

## What went wrong on the way

- **The substitute reserved its room before it fetched.** Readers of those slots then waited 40 ms for a background call, read the spindle themselves, and could not promote,
  while their reads starved that call. Very hot blocks missed for three seconds. Room is now made first, and taken afterwards.
- **Spans were joined across small gaps,** which saves calls. The gaps were not on the flash of a node in maintenance, so its hand-over needed its spindles and did not finish.
- **Saturated spindles filled the journals.** Writes then waited, a busy volume's 128 requests in flight were soon all writes, and its reads waited in the client. The gateway saw 7% of reads slow in
  the second of the kill, and the client 29%. A full journal's destaging now gets up to 60% of a spindle and not 35%.
- **Fair queueing starved the busiest volumes.** Virtual time stood still while only flows' first requests were served, and after a kill hundreds of volumes each have one. It now advances with every request,
  and a seek is charged as what it costs.

Apart from failures, 0.3% of reads were of hot blocks that had just left the journal and were still being written to the cache, and a tenth of those took over 10 ms. Slots are now offered to the cache when their
write to the spindle begins.

## The settings

On a quiet 32-core VM, two such clusters each lost a largest node twelve times, for three seconds, with the settings changed between kills. Slow reads in the second of the kill, in %:

| Setting | Four kills | Slowest 1% of the slow reads of cold blocks |
|---|---|---|
| **Rewarming is clients' work for 150 ms, and cleaning is put off for 1.5 s** | 3.0, 3.4, 3.5, 4.0 | 230 to 280 ms |
| Cleaning goes on | 2.9, 3.1, 5.0, 8.5 | 270 to 320 ms |
| Destaging's share is at most 35% | 11.4, 12.2, 13.2, 13.4 | 190 to 230 ms |
| Rewarming is always background work | 4.6, 4.8, 5.0, 6.3 | 190 to 230 ms |
| It is clients' work for 400 ms | 3.2, 3.5, 4.2, 9.8 | 280 to 380 ms |
| Readers of cool blocks decode in the background class | 3.1, 3.1, 3.9, 4.0 | 420 to 430 ms |

**The goal that no volume stalls for 100 ms is missed.** In the first 400 ms readers ask for about 250 stretches, which is 1,100 seeks, and the spindles have time for about that many. So a quiet
volume's one read can wait 200 to 500 ms. We thought that a second copy on flash would avoid it, but [it spared hardly a slow read](second-flash-copy.md).

## The scenarios

One run each of f6854b9 on a quiet 32-core VM, but two at a time, so that the host kept the processors waiting for 119 s in all. Slow reads in %:

| | Before the kill | From it | Afterwards | Second of the kill | Longest stall |
|---|---|---|---|---|---|
| `quarter-peak` | 1.04 | 1.94 | 1.42 | 12.0 | 319 ms |
| At Zipf 1.0 | 1.26 | 2.43 | 1.71 | 8.8 | 343 ms |
| With requests of 4 to 64 KiB in batches, and a hot set that moves every 20 s | 0.85 | 1.64 | 1.80 | 6.0 | 272 ms |
| `long-rebuild` with 2 copies and 4+1, on the real disk | 0.60 | 0.93 | 0.44 | 3.7 | 725 ms |

**None of them passes.** The last meets its goal for slow reads, but not that for stalls, and had one later second of 4.5%. The first ran beside it, and had seconds of 2 to 5% at all times, with slow writes too. Its other
seconds had about 0.5% before the kill and 0.8% during repair. So even without the second of the kill, the goal of 0.8% would be met only just. That would take fewer seeks for destaging, or a smaller journal.

At 49aedd4, side by side on the same kind of VM, `restart` passed with 1.32% of reads slow, where it had been 2.12%, and 0.71% after the crash. `long-rebuild` as written had 0.45% before the kill
and 0.73% from it, where it had been 1.47%, but failed on a stall of 463 ms.

## At true size

The same happens more slowly. A gateway plans a million slots at a time, from its read counts and [the locations that it has in memory](wide-volumes.md). A stretch seldom has more than two or three hot granules, so
20,000 spare seeks a second bring back about 400 MB/s. Readers bring back the hottest first, and the plan the next 4 GB for each of a gateway's threads, within minutes. The rest comes back as it is read.
That is calculation, and has not been measured.

## The rules in full

This is the detail behind [the manual's page](../docs/design/flash.md), as it stood at release 0.4.0.

1. As soon as a gateway stops reading from a node, it lists the hot blocks that it was reading there. It groups them into
   stretches of 1 MiB of a piece, since each stretch takes one seek.
2. It asks each stretch's **substitute** to cache them. The substitute is the node of the next copy or, for a stripe, one of
   its other nodes, which decodes the blocks.
3. The stretches that save the most reads for a seek go first, and blocks that were read only once or twice go along with them, or else last. If a
   client's read gets to a stretch first, it has the whole stretch cached.

For the first 150 ms this work has the priority of clients. After that it waits behind destaging and repair.
A substitute fetches only what its cache admits, so under a uniform load it fetches next to nothing. If its misses are
about as quick as its hits, it fetches only what a client is waiting for.

When the piece is rebuilt, its hot slots go to the flash of its new node. If the old node comes back instead, the
substitutes mark what they cached for it to be evicted first.
