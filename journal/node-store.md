# A store for real disks
<!-- Nodes: whole pages, a journal that is compacted, and disks that fail alone -->

The old store relied on the page cache, rewrote sectors in place, and kept its only table on flash, so any dead device cost the whole node.
The new one writes whole pages directly, commits to a segmented journal that it compacts, and keeps each spindle's table on that spindle.
It writes a lone 4 KiB append to flash about three times over, and a 48 TB node serves 1 s after a crash.

The format is in [docs/reference/formats/node.md](../docs/reference/formats/node.md). This entry replaces [the earlier layout](node-disk-layout.md). Options without
numbers were rejected on paper, and not built.

## Slots of 4,112 bytes on pages of 4,096

| Option | Why not, or why |
|---|---|
| Blocks on their own pages, and the 16-byte trailers elsewhere | Two accesses for each read, or 4 GB of memory for each TB |
| Two pages for each slot | Half of the capacity |
| **Slots packed, and pieces starting on a page** | One access of two pages. 256 slots fill exactly 257 pages |

Packing has two prices. A read that crosses a page boundary costs our test disk 1.6 times an aligned one. And when a piece is destaged in
several steps, two steps share a page, which the second must write again although it holds the end of an acknowledged slot.

| To protect that page | Why not, or why |
|---|---|
| Start each step on a new page | Steps average about five slots on a small node, so a fifth of the spindle would be padding |
| Leave each piece's last slot in the journal | The first plan. But every open piece then holds a slot for good, and a small journal stops at a few dozen pieces |
| Keep the partial page in the piece's record | Records of up to 4 KiB, in a table that is sized for 40 bytes |
| **Commit a copy of the last slot just before the rewrite** | One more slot on flash for each step, and only while the step lasts |

Without that copy, the node's random histories lose data within 100 seeds. The whole cluster's simulation passed 170 seeds without it, since
the other copies cover for one torn page. That is why it is not among the planted bugs.

Pieces share no pages, so the controller now counts each in whole pages. Since a piece lies on one spindle, it also counts one largest piece
less for every spindle after a node's first. Whatever it admits then fits. In `skew`, 1.015 times the reported free space was accepted.

## The journal

The old journal gave each slot a fixed place and stepped over those in use. With direct I/O that means several writes for each commit, and
rewriting pages that hold other slots. A commit has to be whole pages at one head. The question is what happens to the few slots that slow
pieces leave behind, since destaging them costs a seek each.

| Option | Why not, or why |
|---|---|
| A plain ring, destaging whatever the head comes round to | By calculation 2.5 times the seeks, as a lone slot takes two pages of the lap |
| A ring that copies live slots forward | One slow spindle blocks the tail, and a run of full segments can use up the room for copying |
| **Segments, with the emptiest compacted first** | Dead segments cost nothing, and compaction always gains room |

The test `hundreds_of_trickling_pieces_...` and three smaller shapes, in the simulator, with single-slot appends at the main job's rates. Each cell
is the share of spindle time, and the bytes written to flash for each byte appended. The old store had 23 to 29% in the first shape, when a sync cost nothing.

| | 12 spindles, 154 MiB | 3 spindles, 39 MiB | 1 spindle, 13 MiB | 1 spindle, 52 MiB |
|---|---|---|---|---|
| Pieces by slots x age alone | 35%, 3.0 | 38%, 3.8 | 46%, 3.5 | 8%, 3.2 |
| Taking along a spindle's pieces of 30% of that worth | 33%, 3.0 | 36%, 3.7 | 49%, 3.3 | 10%, 2.7 |
| The same, of 50% | 33%, 2.9 | 36%, 3.7 | 47%, 3.3 | 9%, 2.8 |
| **The same, and hurrying only from 90% full and not 82%** (measured at 93%) | **30%, 3.2** | **33%, 3.9** | **45%, 3.4** | **9%, 2.8** |
| The same, destaging between 80 and 72% full and not 72 and 60% | 29%, 3.4 | 32%, 4.2 | 42%, 3.4 | 9%, 2.9 |
| The same, between 60 and 50% | 35%, 2.8 | 38%, 3.5 | 52%, 3.0 | 10%, 2.5 |

With the fuller journal, 1 to 2% of appends on the small nodes met a queue of over 5 ms, against under 0.1%. Nearly two of the three bytes are the
slot and its padding, because simulated flash is fast enough to commit almost every append alone. Real commits are larger: in `overwrite`, flash took
5.9 bytes for each client byte, against 4.6 before. Holding commits back to make them larger would save most of the padding and with it most of the compaction,
at the cost of every write's latency. That has not been tried.

Keeping the journal's live slots in memory would save a read of flash for each destaged slot. At test sizes 32 MiB would hold them all, and at true size
almost none, so the gain would exist only in the tests. It was not built then, but [a buffer of 16 MiB](write-path.md#copies-and-reads) was later.

**A wrong first design.** Appends stopped at the number of slots that the journal is sure to take however they are scattered, and a semaphore kept room for the
copies above. In a journal of 1 MiB that number is 110 of 280 pages, and `overwrite` ran at 66% of the old store's rate. A copy that finds no room is now dropped and its
destage tried again, which cannot deadlock, so appends may use every free segment but three. That gave 78%. Both are single runs on a shared, busy 32-core VM.

### Its size

The journal had been capped at 1 GiB because recovery read all of it. Summaries remove that limit. We first gave it 1% of flash more, hoping that
overwritten data would die there. But a piece is destaged whole, dead slots too, so only an extent that is deleted in time is spared. The journal also holds a
recent block once for each copy, where the cache holds it once, and each 1% of flash that the cache lacks costs 4% more misses. So it takes 1 GiB and 0.25%: 7 GB of 2.4 TB.
Half of what it has beyond 1 GiB delays destaging, by up to 40 s.

## The table

| Option | Why not, or why |
|---|---|
| On flash only, as before | Dead flash loses the node |
| A header before each piece | A start would seek to each of 14,000 pieces on a spindle, which takes two minutes |
| On the spindle only | Every put, seal and deletion would cost two more seeks |
| **On the spindle, with the journal as its log** | One write for each spindle every 3 s. Without flash, the same write is the commit |

The price is that a node which loses its flash *and* its memory loses the last 3 s of records. Those pieces are rebuilt like any others.

## Disks that fail

The old store stopped at the first failed write and recovered under a new incarnation. Now the catalog in memory stays the authority: a failure loses only
what was not synced, so a device that passes a check is used again with no recovery. The incarnation does not change, so open extents on the other disks go on.

The trap is takeover. A copy on a missing disk must not look short, or a cell whose machines all boot before their disks appear would cut its logs. So a fence
of such a copy is an error until an operator gives the disk up, and the journal keeps the record of every unsealed piece, so that a node knows which those are.

Random histories with disks that go and come back found two bugs in that, both within 200 seeds:

- A record that no longer fitted was given other pages before all other records had claimed theirs, and took an acknowledged piece's.
- The journal can hold an old record of a piece after its newest has been dropped. With the spindle missing, recovery took it for true, found it in conflict, and
  logged a deletion, which won when the spindle came back. Records of a missing spindle's pieces are now frozen.

A third came with the wiring. Waiting for a store to stop also reset its devices, and the cache waited for that too. It then failed devices under the next store,
which opened without its journal. Waiting and resetting are now two calls.

The simulator found a fourth. `disk add` closes a failed device so that its path can be opened again. When the addition was then refused, as it is while the store is being
opened anew for another disk, the device stayed closed until the next command or restart. Its pieces were intact and out of reach, and with one other node wiped, a 2+1 extent
could not be rebuilt. The command is now refused before it closes anything if the store is not ready, and the node looks for a closed device as it does for a missing one.

### A recovery that never ended

Under load, a node was killed and a table of its was damaged. It then stayed in recovery for minutes, reading 350 MB/s. We had claimed that dropping a copy which finds no room
cannot deadlock. That rested on the reserve of free segments, which a start does not inherit: an older table makes destaged slots live again, in segments that had been freed.
With every segment in use, a destage needs room for its copy, and only a destage can make room.

A first test, with random appends to a few pieces, did not show it, because a piece revives nothing once its oldest slot has been overwritten. With one burst for each of many pieces,
the journal started at up to 1.9 times its nominal fill, and 2 of 40 seeds never left recovery. With intact tables, none failed. A variant of the first test left 1 of 200
nodes recovered but unable to take appends. We did not have the stuck node's disks, so it is an inference that this was its cause.

| Option | Why not, or why |
|---|---|
| Give up the slots in the emptiest segments | A certain loss of acknowledged slots |
| Keep the copy in a spare place on the spindle | No risk at all, but a change of format. It is the next step if the risk below ever matters |
| **Rewrite the page without a copy, only while the journal has been overfull since the start** | It costs a slot only if power fails during that very write, and the next start then reports the piece as damaged |

The second option has since [replaced the third](write-path.md#a-rewrite-in-an-overfull-journal).

Records of unsealed pieces can keep every segment in use in the same way. One segment whose records are all in their tables is then freed before they are logged again.
Without that rule, a history of many seals leaves the node unable to take appends. The three kinds of history now pass, on 180, 500 and 150 seeds. Slots of a spindle that is missing cannot be destaged, so they still keep their segments until it returns or is given up.

## On a real disk

`long-rebuild` does not pass. One run on a quiet 32-core VM, with `restart` running beside it from memory:

| | Result | Goal |
|---|---|---|
| Slow reads before the loss | Under 1% | Under 1% |
| Slow reads in the rebuild | Over 1%. Read p99 was 12.8 ms over the whole measurement | Under 1% |
| Write p99 | 49 ms | Under 20 ms |
| Longest stall | 325 ms | Under 200 ms |
| Rebuilt after | 30 s | The stated 41 s |
| Share of the data in the page cache | 0 | Under 2% |

In a sample of 10 s, the one disk under all sixteen nodes was always busy, with 38,000 reads and 17,000 writes a second, of 344 and 395 MB. We have no figures by second, so the
cause is not established. But the journal is a large part of that traffic: a padded commit for nearly every append, compaction, and a read for each destaged slot. Larger commits, and
a lower fill while the spindles are idle, are what we would try first.

**A pause that we had built in.** Compaction slept for 20 ms after any step that moved nothing, including one whose segment held only slots that were about to be released.
Appends then ran out of segments and waited 15 ms, which the trickle test showed once its random numbers had shifted. It now goes on at once, in steps of half the size.

## True size

`cargo run --release -p weir-node --example true_size -- MIB`: 48 TB and 2.4 TB of flash on stand-in disks, on a shared, busy 32-core VM. The node has crashed with
every segment of its journal written, one slot at a time. Its cache is empty. One run each.

| Pieces | Serving after | Peak memory | Three seconds later |
|---|---|---|---|
| None | 0.2 s | 20 MiB | |
| 169,212 of 256 MiB | 1.0 s | 80 MiB | 80 MiB |
| 2,707,396 of 16 MiB | 8.2 s | 587 MiB | 344 MiB |

So the store takes 1.3 MiB for each TB beyond an empty node at the usual size of piece. With pieces of 16 MiB it takes 7, and a full cache's index on top of that
would exceed the budget of 16. An earlier form of this benchmark left its 2.7 million pieces unsealed, and took 84 s, because the journal then holds all their records too.
A real node has a few thousand unsealed pieces at most.
